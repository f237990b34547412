"""A forwarding gateway finds the new owner, also while it reaches the former one, which is cut off from the rest."""

import pytest

from bench.local_cluster import BLOCK_BYTES, MIB, wait_until
from cluster_control import CONTROLLERS, get_volume, list_nodes, poll_until, start_partition
from known_defect import assert_promise
from support import connect_nbd
from volume_io import make_data, try_read, try_request, write_volume

FORWARDERS = ["gateway1", "gateway2"]


@pytest.mark.parametrize("operation", ["read", "write"])
def test_forwarded_requests_reach_the_new_owner(start_cluster, operation):
    cluster = start_cluster(gateway_count=3, settings=("gateway.read_timeout=12s", "gateway.write_timeout=12s"))
    owner_handle, data = connect_nbd(cluster.create_volume("vm", 16 * MIB, "gateway0")), make_data("second")
    owner_handle.pwrite(make_data("first"), 0)
    handles = {name: connect_nbd(cluster.get_uri("vm", name)) for name in FORWARDERS}
    start_partition(cluster, ["gateway0"], [*list_nodes(12), *CONTROLLERS])
    wait_until(lambda: get_volume(cluster, "vm")["gateway"] in FORWARDERS, "another gateway has the volume")
    owner = get_volume(cluster, "vm")["gateway"]
    assert_promise(poll_until(lambda: try_request(write_volume, cluster, "vm", data, 0, owner), 40),
                   "writes through the new owner keep failing")

    handle = next(handle for name, handle in handles.items() if name != owner)
    if operation == "read":
        assert_promise(try_read(handle, BLOCK_BYTES) == data, "the forwarded read failed")
    else:
        assert_promise(try_request(handle.pwrite, data, 0), "the forwarded write failed")
