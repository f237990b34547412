"""A cluster restarts with one machine down, also if holders of its control state are on added devices."""

from bench.local_cluster import MIB, wait_until
from cluster_control import list_nodes, poll_until, wait_for_stable_health
from disk_damage import list_machine_disks
from known_defect import assert_promise


def test_new_leader_reads_the_holders_on_added_devices(start_cluster):
    cluster, machines = start_cluster(machine_count=12), list_nodes(4)
    for disk in list_machine_disks(cluster, machines):
        path = cluster.directory / f"added-{disk['machine']}"
        with path.open("wb") as device:
            device.truncate(256 * MIB)
        cluster.run_command("disk", "add", disk["machine"], path)
        cluster.run_command("disk", "drain", disk["id"])
    wait_until(lambda: [disk["state"] for disk in list_machine_disks(cluster, machines)].count("drained") == 4,
               "the original disks are drained")
    wait_for_stable_health(cluster)
    names = list(cluster.get_pids())
    cluster.kill_processes(names)
    cluster.start_processes(name for name in names if name != "node11")
    assert_promise(poll_until(lambda: cluster.try_command("volume", "list").returncode == 0, 30), "no leader starts")
