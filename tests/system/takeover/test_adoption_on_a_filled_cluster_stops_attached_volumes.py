"""A gateway's own volume stays writable while its adoptions wait for a controller, also on a filled cluster."""

import time

from bench.local_cluster import BLOCK_BYTES, GIB, KIB, MIB, wait_until
from cluster_control import CONTROLLERS, heal_partition, list_nodes, start_partition
from inspection import find_log_events
from known_defect import assert_promise
from support import connect_nbd
from volume_io import make_data, try_request

DEAD_GATEWAYS = [f"gateway{index}" for index in range(1, 5)]


def test_recoverer_writes_on_a_filled_cluster_while_its_adoptions_are_not_recorded(start_cluster):
    cluster, data = start_cluster(gateway_count=5, disk_size_bytes=256 * MIB), make_data("write", 256 * KIB)
    handles = {name: connect_nbd(cluster.create_volume(name, GIB, name)) for name in ["gateway0", *DEAD_GATEWAYS]}
    filler, extent = connect_nbd(cluster.create_volume("filler", 2 * GIB, "gateway0")), make_data("filler", 4 * MIB)
    for offset in range(0, 1400 * MIB, len(extent)):
        filler.pwrite(extent, offset)
    for name in DEAD_GATEWAYS:
        for offset in range(0, 12 * MIB, len(data)):
            handles[name].pwrite(data, offset)
    cluster.wait_for_health("ok")
    start_partition(cluster, ["gateway0"], list_nodes(3))  # This delays the adoptions.
    cluster.kill_processes(DEAD_GATEWAYS)
    wait_until(lambda: len(find_log_events(cluster, "gateway", "journal_recovered")) >= len(DEAD_GATEWAYS),
               "the journals are recovered")
    cluster.kill_processes(CONTROLLERS)
    heal_partition(cluster)
    time.sleep(5)  # gateway0 copies the memtables.

    start_time = time.monotonic()
    for index in range(400):
        is_written = try_request(handles["gateway0"].pwrite, data, index * BLOCK_BYTES)
        elapsed_seconds = time.monotonic() - start_time
        assert_promise(is_written and elapsed_seconds < 20,
                       f"write {index} of 400 ended after {elapsed_seconds:.1f} s, is_written={is_written}")
