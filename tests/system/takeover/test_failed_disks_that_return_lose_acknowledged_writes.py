"""A takeover discards nothing because disks give errors, however long they do: they may return intact."""

import signal
import time

from bench.local_cluster import BLOCK_BYTES, KIB, MIB, wait_until
from cluster_control import list_nodes
from disk_damage import list_machine_disks
from support import connect_nbd
from volume_io import WITHOUT_LOW_RATE, assert_content, make_data

FAULT_SECONDS = 75  # The takeover starts within 10 s, and took 60 s of errors for a removal.


def test_acknowledged_writes_survive_disks_that_fail_for_over_a_minute(start_cluster):
    cluster = start_cluster(gateway_count=2, settings=(WITHOUT_LOW_RATE, "gateway.read_timeout=10s"))
    handle = connect_nbd(cluster.create_volume("volume", 16 * MIB, "gateway0"))
    data = make_data("acknowledged", MIB)
    for start, end, write_bytes in ((0, MIB // 2, BLOCK_BYTES), (MIB // 2, MIB, 64 * KIB)):
        for offset in range(start, end, write_bytes):
            handle.pwrite(data[offset:offset + write_bytes], offset)
    cluster.wait_for_health("ok")
    uri, nodes = cluster.get_uri("volume", "gateway1"), list_nodes(5)
    disks = list_machine_disks(cluster, nodes)

    for disk in disks:
        cluster.inject_fault(disk["path"], "fail")
    cluster.kill_processes(["gateway0"])
    time.sleep(FAULT_SECONDS)
    for disk in disks:
        cluster.inject_fault(disk["path"], "resume")
    cluster.restart_processes(nodes, signal.SIGTERM)
    wait_until(lambda: all(disk["state"] == "up" for disk in cluster.get_disks().values()), "all disks are up")
    assert_content(uri, [data], timeout_seconds=30)
