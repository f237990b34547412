"""The automatic rebalance for the rack limit is not repeated while the only eligible disks are full."""

from bench.local_cluster import MIB
from cluster_control import poll_until, wait_for_stable_health
from inspection import find_disk, find_log_events, wait_for_problem
from known_defect import assert_promise
from volume_io import EXTENT_BYTES, write_extents

EXTENT_COUNT = 130


def test_rack_rebalance_is_not_repeated_on_a_full_rack(start_cluster):
    def count_plans():
        return len(find_log_events(cluster, "controller", "rebalance_planned"))

    cluster = start_cluster(machine_count=17, disks_per_machine=2, disk_size_bytes=64 * MIB,
                            settings=("local.racks=6",))
    write_extents(cluster.create_volume("vm", EXTENT_COUNT * EXTENT_BYTES), EXTENT_COUNT)
    wait_for_stable_health(cluster)
    cluster.inject_fault(find_disk(cluster, "node5")["id"], "fail")  # Its rack has only 2 machines.
    wait_for_problem(cluster, "it holds no data")

    previous_count = count_plans()
    assert_promise(not poll_until(lambda: count_plans() >= previous_count + 4, 35), "4 rebalances started in 35 s")
