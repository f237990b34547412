"""A drain keeps all fragments, so status reports no lack of redundancy."""

from bench.local_cluster import MIB, wait_until
from cluster_control import wait_for_stable_health
from disk_damage import list_machine_disks
from known_defect import assert_promise
from volume_io import EXTENT_BYTES, write_extents

EXTENT_COUNT = 48


def test_status_reports_full_redundancy_throughout_a_machine_drain(start_cluster):
    def is_drained():
        problems = cluster.api.get("/v1/status")["problems"]
        redundancy_problems = [problem for problem in problems if "full redundancy" in problem]
        has_other_cause = any("is drain" not in problem for problem in problems if problem not in redundancy_problems)
        assert_promise(has_other_cause or not redundancy_problems, f"status reports {problems}")
        return all(disk["state"] == "drained" for disk in list_machine_disks(cluster, ["node0"]))

    cluster = start_cluster(machine_count=14, disks_per_machine=2, disk_size_bytes=128 * MIB)
    write_extents(cluster.create_volume("vm", EXTENT_COUNT * EXTENT_BYTES), EXTENT_COUNT)
    wait_for_stable_health(cluster, 3)
    cluster.set_throttle(2 * MIB, 0)
    cluster.run_command("machine", "drain", "node0")
    wait_until(is_drained, "the machine is drained")
