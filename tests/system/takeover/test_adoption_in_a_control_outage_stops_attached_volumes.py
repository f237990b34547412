"""A gateway's own volume stays writable while its adoptions wait for a controller."""

import time

from bench.local_cluster import BLOCK_BYTES, GIB, KIB, MIB, wait_until
from cluster_control import CONTROLLERS, heal_partition, list_nodes, start_partition
from inspection import find_log_events
from support import connect_nbd
from volume_io import make_data

DEAD_GATEWAYS = [f"gateway{index}" for index in range(1, 5)]


def test_recoverer_writes_while_its_adoptions_are_not_recorded(start_cluster):
    cluster, data = start_cluster(gateway_count=5, disk_size_bytes=256 * MIB), make_data("write", 256 * KIB)
    handles = {name: connect_nbd(cluster.create_volume(name, GIB, name)) for name in ["gateway0", *DEAD_GATEWAYS]}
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

    for index in range(400):
        handles["gateway0"].pwrite(data, index * BLOCK_BYTES)
