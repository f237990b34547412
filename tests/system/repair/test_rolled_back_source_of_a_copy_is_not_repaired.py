"""The rollback of a disk that is the source of a pending rebalance copy is repaired, or counts in health."""

from bench.fault_injection import kill_and_restart
from bench.local_cluster import MIB
from cluster_control import heal_partition, list_nodes, poll_until, wait_for_redundancy_claim
from disk_damage import restore_disk_copies, save_disk_copies
from rebalance_steps import stall_rebalance
from volume_io import EXTENT_BYTES, assert_extents_readable, write_extents

EXTENT_COUNT = 100


def test_four_failures_after_the_rollback_of_a_copy_source_lose_nothing(start_cluster):
    cluster = start_cluster(disk_size_bytes=128 * MIB, settings=("gateway.read_timeout=5s",))
    uri = cluster.create_volume("volume", EXTENT_COUNT * EXTENT_BYTES)
    cluster.wait_for_health("ok")
    save_disk_copies(cluster, ["node11"])
    write_extents(uri, EXTENT_COUNT)
    stall_rebalance(cluster)

    with kill_and_restart(cluster, ["node11"]):
        restore_disk_copies(cluster, ["node11"])
    poll_until(lambda: cluster.get_health() != "ok", 5)
    wait_for_redundancy_claim(cluster, lambda: heal_partition(cluster), 90)
    cluster.kill_processes(list_nodes(4))
    assert_extents_readable(uri, EXTENT_COUNT)
