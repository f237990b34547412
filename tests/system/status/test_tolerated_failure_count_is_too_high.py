"""`tolerated_failure_count` holds for the writes of a gateway that cannot report to the controllers."""

import time

import pytest

from bench.local_cluster import KIB, MIB
from cluster_control import CONTROLLERS, heal_partition, list_nodes, start_partition
from support import connect_nbd
from volume_io import WITHOUT_LOW_RATE, assert_content, make_data


@pytest.mark.parametrize("write_bytes", [64 * KIB, MIB], ids=["journal", "chunk"])
def test_tolerated_failures_lose_no_write_of_an_unreported_gateway(start_cluster, write_bytes):
    cluster = start_cluster(gateway_count=2, settings=(WITHOUT_LOW_RATE, "gateway.read_timeout=10s"))
    uri = cluster.create_volume("volume", 16 * MIB, "gateway0")
    handle, data = connect_nbd(uri), make_data("acknowledged", write_bytes)
    handle.pwrite(data, 8 * MIB)
    cluster.wait_for_health("ok")

    start_partition(cluster, ["gateway0"], [*CONTROLLERS, "node0", "node1"])
    handle.pwrite(data, 0)
    time.sleep(8)  # Far beyond the delay that status may have.
    cluster.kill_processes(list_nodes(2, 2 + cluster.get_status()["tolerated_failure_count"]))
    if write_bytes < MIB:
        cluster.kill_processes(["gateway0"])  # It has the write in memory.
    heal_partition(cluster)
    cluster.start_processes(["gateway0"])
    assert_content(uri, [data], timeout_seconds=30)
