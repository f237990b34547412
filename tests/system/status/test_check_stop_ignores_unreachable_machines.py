"""`machine check-stop` approves no stop after which a gateway's writes fail."""

import signal
import time

import pytest

from bench.local_cluster import KIB, MIB
from cluster_control import degrade_nodes, list_nodes, start_partition
from known_defect import assert_promise
from support import connect_nbd
from volume_io import EXTENT_BYTES, make_data, try_read, try_request, write_volume


@pytest.mark.parametrize("drops_large_packets", [False, True], ids=["partition", "mtu"])
def test_writes_succeed_after_an_approved_stop(start_cluster, drops_large_packets):
    cluster = start_cluster(gateway_count=2, settings=("gateway.write_timeout=5s",))
    cluster.create_volume("image", 64 * MIB)
    write_volume(cluster, "image", make_data("image", EXTENT_BYTES), gateway="gateway0")
    cluster.run_command("snapshot", "create", "image", "golden")
    cluster.run_command("volume", "clone", "image", "golden", "vm")
    handle = connect_nbd(cluster.get_uri("vm", "gateway1"))
    handle.pread(EXTENT_BYTES, 0)
    cluster.wait_for_health("ok")

    if drops_large_packets:
        degrade_nodes(cluster, list_nodes(2), "--max-packet-size", 1500)
    else:
        start_partition(cluster, ["gateway1"], list_nodes(2))
    for _ in range(8):  # The volume is only read.
        time.sleep(1)
        try_read(handle, EXTENT_BYTES)
    if cluster.try_command("machine", "check-stop", "node2").returncode == 0:
        cluster.end_processes(["node2"], signal.SIGTERM)
        assert_promise(try_request(handle.pwrite, make_data("write", 64 * KIB), 0), "a write failed after the stop")
