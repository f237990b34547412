"""A read succeeds if each of its blocks is decodable, also with corrupt fragments and machines down."""

import pytest

from bench.local_cluster import BLOCK_BYTES, MIB
from cluster_control import list_nodes, wait_for_stable_health
from disk_damage import corrupt_data, get_disk_path
from known_defect import assert_promise
from support import connect_nbd
from volume_io import EXTENT_BYTES, FRAGMENT_BYTES, make_data, try_read


@pytest.mark.parametrize("down_count", [1, 2])
def test_large_read_of_decodable_blocks_succeeds(start_cluster, down_count):
    cluster = start_cluster(disk_size_bytes=32 * MIB, settings=("gateway.read_timeout=5s",))
    handle, data = connect_nbd(cluster.create_volume("vm", 16 * MIB)), make_data("extent", EXTENT_BYTES)
    handle.pwrite(data, 0)
    wait_for_stable_health(cluster)
    intact_nodes = list_nodes(12)
    for index in range(3):
        offset = index * FRAGMENT_BYTES + (23 * index + 3) * BLOCK_BYTES
        intact_nodes.remove(next(node for node in intact_nodes
                                 if corrupt_data(get_disk_path(cluster, node), data[offset:offset + 64])))
    cluster.kill_processes(intact_nodes[:down_count])

    actual_data = try_read(handle, FRAGMENT_BYTES)
    for offset in range(0, FRAGMENT_BYTES, BLOCK_BYTES):
        assert try_read(handle, BLOCK_BYTES, offset) == data[offset:offset + BLOCK_BYTES]
    assert_promise(actual_data == data[:FRAGMENT_BYTES], "a read of 512 KiB fails, but each of its blocks is readable")
