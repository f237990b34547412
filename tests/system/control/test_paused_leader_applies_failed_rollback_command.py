"""A `snapshot rollback` that failed because its leader paused does not run when that controller resumes."""

import time

from bench.fault_injection import pause_processes
from bench.local_cluster import MIB
from cluster_control import elect_first_controller, run_until_success, start_command
from volume_io import assert_content, make_data, write_volume

ROLLBACK_COMMAND = ("snapshot", "rollback", "db", "nightly")


def test_rollback_that_failed_at_a_paused_leader_discards_no_later_write(start_cluster):
    cluster = start_cluster(gateway_count=2)
    elect_first_controller(cluster)
    cluster.create_volume("db", 16 * MIB)
    write_volume(cluster, "db", make_data("snapshot"), gateway="gateway0")
    cluster.run_command("snapshot", "create", "db", "nightly")
    write_volume(cluster, "db", make_data("discarded"), gateway="gateway0")
    cluster.wait_for_health("ok")
    data = make_data("after the rollback")

    cluster.kill_processes(["gateway0"])
    with start_command(cluster, *ROLLBACK_COMMAND) as rollback:
        time.sleep(1)  # The request waits for the takeover.
        with pause_processes(cluster, ["controller0"]):
            rollback.communicate(timeout=180)
            run_until_success(cluster, *ROLLBACK_COMMAND)
            write_volume(cluster, "db", data, gateway="gateway1")
    time.sleep(8)  # A client would make the controller refuse the rollback.
    assert_content(cluster.get_uri("db", "gateway1"), [data])
