"""A takeover with an undecided batch serves the other blocks without waiting for a hung disk."""

import time

import pytest

from bench.local_cluster import BLOCK_BYTES, KIB, MIB
from cluster_control import heal_partition, list_nodes, start_partition
from disk_damage import get_disk_path
from known_defect import assert_promise
from support import connect_nbd
from volume_io import WITHOUT_LOW_RATE, make_data, read_with_retries

# The target is 10 s. The margin is for a loaded host.
MAX_TAKEOVER_SECONDS = 16
INTACT_OFFSET = 8 * MIB


@pytest.mark.parametrize("fault", ["pause", "fail"])
def test_other_blocks_are_served_while_a_disk_of_an_undecided_batch_hangs(start_cluster, fault):
    cluster = start_cluster(disk_size_bytes=64 * MIB, gateway_count=2, settings=(WITHOUT_LOW_RATE,))
    handle = connect_nbd(cluster.create_volume("volume", 16 * MIB, "gateway0"))
    uri, expected = cluster.get_uri("volume", "gateway1"), make_data("intact")
    handle.pwrite(expected, INTACT_OFFSET)
    cluster.wait_for_health("ok")
    start_partition(cluster, ["gateway0"], list_nodes(2))
    handle.pwrite(make_data("10 slices", 64 * KIB), 0)
    cluster.kill_processes(["gateway0", "node2", "node3"])
    start_time = time.monotonic()
    cluster.inject_fault(get_disk_path(cluster, "node4"), fault)
    heal_partition(cluster)

    assert read_with_retries(uri, BLOCK_BYTES, INTACT_OFFSET, timeout_seconds=60) == expected
    elapsed_seconds = time.monotonic() - start_time
    print(f"elapsed_seconds={elapsed_seconds:.1f}")
    assert_promise(elapsed_seconds < MAX_TAKEOVER_SECONDS, f"an intact block was served after {elapsed_seconds:.1f} s")
