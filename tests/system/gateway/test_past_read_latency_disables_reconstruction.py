"""One paused node or hung disk delays no read, also if the previous reads took more than 30 ms."""

import time

import nbd
import pytest

from bench.fault_injection import inject_disk_fault, pause_processes
from bench.local_cluster import BLOCK_BYTES, KIB
from cluster_control import list_nodes, wait_for_stable_health
from disk_damage import get_disk_path
from disk_decryption import read_decrypted_disk
from known_defect import assert_promise
from support import connect_nbd, wait_for_command
from volume_io import EXTENT_BYTES, FRAGMENT_BYTES, make_data, write_extents

EXTENT_COUNT = 8
# The target is 0.1 s. The margin is for a loaded host and for the adaptive hedge delay, which is 0.3 s here.
MAX_LATENCY_SECONDS = 1.5


def find_node_with_data(cluster, data):
    (node,) = [node for node in list_nodes(12) if data in read_decrypted_disk(get_disk_path(cluster, node))]
    return node


def read_all_fragments(handle, size_bytes):
    offsets = range(FRAGMENT_BYTES // 2, EXTENT_COUNT * EXTENT_BYTES, FRAGMENT_BYTES)
    for cookie in [handle.aio_pread(nbd.Buffer(size_bytes), offset) for offset in offsets]:
        wait_for_command(handle, cookie)


@pytest.mark.parametrize("fault", ["paused_node", "hung_disk"])
@pytest.mark.parametrize("earlier_delay", ["40ms", "1ms"])
def test_read_is_reconstructed_after_a_latency_spike_has_ended(start_cluster, earlier_delay, fault):
    cluster = start_cluster(disk_size_bytes=16 * EXTENT_BYTES)
    uri = cluster.create_volume("volume", EXTENT_COUNT * EXTENT_BYTES)
    write_extents(uri, EXTENT_COUNT)
    handle, expected = connect_nbd(uri), make_data("extent0", EXTENT_BYTES)[:BLOCK_BYTES]
    wait_for_stable_health(cluster)
    node = find_node_with_data(cluster, expected[:KIB])
    disk_paths = [get_disk_path(cluster, name) for name in list_nodes(12)]
    for path in disk_paths:
        cluster.run_command("local", "fault", cluster.directory, path, "slow", "--delay", earlier_delay)
    read_all_fragments(handle, BLOCK_BYTES)
    for path in disk_paths:
        cluster.inject_fault(path, "resume")
    wait_for_stable_health(cluster, 3)

    with (pause_processes(cluster, [node]) if fault == "paused_node"
          else inject_disk_fault(cluster, get_disk_path(cluster, node), "pause")):
        start_time = time.monotonic()
        assert handle.pread(BLOCK_BYTES, 0) == expected
        latency_seconds = time.monotonic() - start_time
    print(f"latency_seconds={latency_seconds:.3f}")
    assert_promise(latency_seconds < MAX_LATENCY_SECONDS, f"a read took {latency_seconds:.3f} s with one {fault}")
