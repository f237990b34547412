"""Health is not `ok` while a chunk lacks the fragment that a disk lost by a rollback during a paused flush."""

import time

from bench.fault_injection import kill_and_restart, pause_processes
from bench.local_cluster import BLOCK_BYTES, KIB, MIB
from cluster_control import heal_partition, list_nodes, start_partition, wait_for_stable_health
from disk_damage import restore_disk_copies, save_disk_copies
from support import connect_nbd
from volume_io import assert_content, make_data

PAUSE_SECONDS = 36  # Beyond the second check of a restarted disk, which was after 30 s.


def write_blocks(handle, data):
    for offset in range(0, len(data), BLOCK_BYTES):
        handle.pwrite(data[offset:offset + BLOCK_BYTES], offset)


def test_four_failures_after_a_disk_rollback_in_a_paused_flush_lose_nothing(start_cluster):
    def sleep_until(seconds_after_write):
        time.sleep(max(0, write_time + seconds_after_write - time.monotonic()))

    cluster = start_cluster(disk_size_bytes=64 * MIB, settings=("gateway.idle_timeout=2s", "gateway.read_timeout=5s"))
    uri = cluster.create_volume("volume", 8 * MIB)
    handle, data = connect_nbd(uri), make_data("acknowledged", 256 * KIB)
    write_blocks(handle, make_data("old", len(data)))
    time.sleep(5)  # The first flush opens the gateway's background connections.
    wait_for_stable_health(cluster)

    write_blocks(handle, data)
    write_time = time.monotonic()
    sleep_until(0.5)
    save_disk_copies(cluster, ["node0"])
    sleep_until(1.7)
    start_partition(cluster, ["gateway0"], list_nodes(1, 12))  # Only node0 stores its fragment of the idle flush.
    sleep_until(3.6)
    with pause_processes(cluster, ["gateway0"]):
        with kill_and_restart(cluster, ["node0"]):
            restore_disk_copies(cluster, ["node0"])
        time.sleep(PAUSE_SECONDS)
        heal_partition(cluster)

    wait_for_stable_health(cluster, 8)
    cluster.kill_processes(list_nodes(4, 8))
    assert_content(uri, [data])
