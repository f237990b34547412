"""A rebuild beside a pending rebalance copy keeps the 12 fragments of each stripe on 12 machines."""

from bench.local_cluster import MIB
from cluster_control import heal_partition, list_nodes, wait_for_redundancy_claim
from inspection import find_disk, wait_for_disk_state
from rebalance_steps import stall_rebalance
from volume_io import EXTENT_BYTES, assert_extents_readable, write_extents

EXTENT_COUNT = 48


def test_four_failures_after_a_rebuild_beside_a_stalled_copy_lose_nothing(start_cluster):
    cluster = start_cluster(disks_per_machine=2, disk_size_bytes=128 * MIB, settings=("gateway.read_timeout=5s",))
    uri = cluster.create_volume("volume", EXTENT_COUNT * EXTENT_BYTES)
    write_extents(uri, EXTENT_COUNT)
    stall_rebalance(cluster)

    disk_id = find_disk(cluster, "node11")["id"]
    cluster.inject_fault(disk_id, "fail")
    wait_for_disk_state(cluster, disk_id, "failed")
    wait_for_redundancy_claim(cluster, lambda: heal_partition(cluster), 60)
    cluster.kill_processes(list_nodes(4))
    assert_extents_readable(uri, EXTENT_COUNT)
