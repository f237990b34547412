"""A forwarding gateway that is cut off from the controllers follows its volume to the next owner."""

import signal
import time

import pytest

from bench.local_cluster import BLOCK_BYTES, MIB, wait_until
from cluster_control import CONTROLLERS, get_volume, start_partition
from support import connect_nbd
from volume_io import make_data


@pytest.mark.parametrize("is_owner_stopped", [False, True])
def test_client_of_a_gateway_without_controllers_is_served_after_a_release(start_cluster, is_owner_stopped):
    cluster, data = start_cluster(gateway_count=3), make_data("acknowledged")
    first_handle = connect_nbd(cluster.create_volume("vm", 64 * MIB, "gateway0"))
    first_handle.pwrite(make_data("first"), 0)
    handle = connect_nbd(cluster.get_uri("vm", "gateway1"))
    start_partition(cluster, ["gateway1"], CONTROLLERS)
    time.sleep(6)  # gateway1 then declines handoffs.
    handle.pwrite(data, 0)

    if is_owner_stopped:
        cluster.end_processes(["gateway0"], signal.SIGTERM)
    else:
        reader = connect_nbd(cluster.get_uri("vm", "gateway2"))
        wait_until(lambda: reader.pread(BLOCK_BYTES, 0) and get_volume(cluster, "vm")["gateway"] == "gateway2",
                   "the volume is handed off")
    assert handle.pread(BLOCK_BYTES, 0) == data
    handle.pwrite(data, BLOCK_BYTES)
