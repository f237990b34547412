"""A volume leaves an owner that reaches under 10 machines and sends no heartbeats."""

import time

import pytest

from bench.local_cluster import BLOCK_BYTES, MIB, wait_until
from cluster_control import CONTROLLERS, get_volume, list_nodes, start_partition
from volume_io import make_data, open_uri


@pytest.mark.parametrize("has_lease", [False, True])
def test_volume_moves_to_the_gateway_of_its_client(start_cluster, has_lease):
    cluster, data = start_cluster(gateway_count=2), make_data("acknowledged")
    with open_uri(cluster.create_volume("vm", 16 * MIB, "gateway0")) as first_handle:
        first_handle.pwrite(data, 0)
    if has_lease:
        start_partition(cluster, ["gateway0"], [*list_nodes(3), *CONTROLLERS])
    else:
        cluster.kill_processes(["node4"])
        start_partition(cluster, ["gateway0"], list_nodes(4))
    time.sleep(10)  # A gateway stops its heartbeats 6 s after its last lease.

    with open_uri(uri := cluster.get_uri("vm", "gateway1")):
        wait_until(lambda: get_volume(cluster, "vm")["gateway"] == "gateway1", "the volume has moved")
    with open_uri(uri) as handle:  # A takeover may end the connections from before it.
        assert handle.pread(BLOCK_BYTES, 0) == data
        handle.pwrite(data, BLOCK_BYTES)
