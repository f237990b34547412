"""A command that gives up redundancy or space applies its check in every state."""

from bench.local_cluster import wait_until
from support import assert_refused


def test_drain_that_would_end_the_rack_limit_is_refused(start_cluster):
    cluster = start_cluster(machine_count=13, settings=("local.racks=6",))
    assert_refused(cluster, "a rack would hold over 2 fragments", "machine", "drain", "node1")
    cluster.run_command("machine", "drain", "node0")  # Its rack has three machines.


def test_repeated_maintain_checks_until_the_machines_have_stopped(start_cluster):
    cluster = start_cluster(settings=("local.racks=6",))
    cluster.run_command("rack", "maintain", "rack0", "--wait")
    cluster.kill_processes(["node1"])
    wait_until(lambda: cluster.get_health() != "ok", "the node is silent")
    commands = [("machine", "maintain", "node0"), ("rack", "maintain", "rack0")]
    for command in commands:
        assert_refused(cluster, "cannot be stopped safely", *command)
    cluster.kill_processes(["node0", "node6"])
    wait_until(lambda: sum(machine["state"] == "silent" for machine in cluster.api.get("/v1/machines")) == 3,
               "the rack is silent")
    for command in commands:
        cluster.run_command(*command)
