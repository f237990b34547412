"""A write with 10 slices never reverts to old data after 3 of its disks are rolled back or destroyed."""

import pytest

from bench.local_cluster import MIB
from cluster_control import heal_partition, kill_on_exit, list_nodes, start_partition, wait_for_stable_health
from disk_damage import list_machine_disks, remove_disks, restore_disk_copies, save_disk_copies
from support import connect_nbd
from volume_io import JOURNAL_WRITE_SIZES, assert_content, make_data

DAMAGED_NODES = list_nodes(2, 5)


@JOURNAL_WRITE_SIZES
@pytest.mark.parametrize("copy_count", [3, 1], ids=["three_copies", "one_copy"])
def test_acknowledged_write_is_not_discarded_after_disks_return_as_copies(start_cluster, copy_count, write_bytes):
    cluster = start_cluster(disk_size_bytes=64 * MIB, gateway_count=2, settings=("gateway.read_timeout=10s",))
    uri = cluster.create_volume("volume", 8 * MIB, "gateway0")
    handle, data = connect_nbd(uri), make_data("acknowledged", write_bytes)
    handle.pwrite(make_data("old", write_bytes), 0)
    wait_for_stable_health(cluster)
    restored_nodes, destroyed_nodes = DAMAGED_NODES[:copy_count], DAMAGED_NODES[copy_count:]
    destroyed_disks = list_machine_disks(cluster, destroyed_nodes)

    with kill_on_exit(cluster, ["gateway0", *list_nodes(5)]):
        save_disk_copies(cluster, restored_nodes)
        start_partition(cluster, ["gateway0"], list_nodes(2))
        handle.pwrite(data, 0)
    restore_disk_copies(cluster, restored_nodes)
    heal_partition(cluster)
    cluster.start_processes(["gateway0", *list_nodes(2), *restored_nodes])
    remove_disks(cluster, destroyed_disks)
    assert_content(uri, [data, None], timeout_seconds=10)  # 7 slices need not restore the write.
