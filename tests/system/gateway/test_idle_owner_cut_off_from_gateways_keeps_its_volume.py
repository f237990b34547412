"""A volume leaves an owner without clients that the gateway of its only client cannot reach."""

from bench.local_cluster import BLOCK_BYTES, MIB
from cluster_control import start_partition
from known_defect import assert_promise
from support import connect_nbd
from volume_io import make_data, open_uri, try_read, try_request


def test_client_is_served_while_its_gateway_is_cut_off_from_the_idle_owner(start_cluster):
    cluster, data = start_cluster(gateway_count=2), make_data("acknowledged")
    with open_uri(cluster.create_volume("vm", 16 * MIB, "gateway0")) as first_handle:
        first_handle.pwrite(data, 0)
        handle = connect_nbd(cluster.get_uri("vm", "gateway1"))

    start_partition(cluster, ["gateway0"], ["gateway1"])
    assert_promise(try_read(handle, BLOCK_BYTES) == data, "the read failed")
    assert_promise(try_request(handle.pwrite, data, 0), "the write failed")
