"""`machine maintain` succeeds while a script repeats `machine resume` of another machine."""

from cluster_control import poll_until, start_command, wait_for_stable_health
from known_defect import assert_promise


def test_maintenance_starts_beside_frequent_membership_requests(cluster):
    def resume_and_check_exit():
        cluster.try_command("machine", "resume", "node5")
        return command.poll() is not None

    wait_for_stable_health(cluster)
    with start_command(cluster, "machine", "maintain", "node0") as command:
        assert_promise(poll_until(resume_and_check_exit, 40, interval_seconds=0.05), "the command has not ended")
        assert_promise(command.returncode == 0, f"the command failed: {command.stdout.read()}")
