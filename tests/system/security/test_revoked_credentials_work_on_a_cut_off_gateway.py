"""After `volume revoke` has succeeded, a gateway that was cut off serves nothing for the credentials."""

import time

import pytest

from bench.local_cluster import BLOCK_BYTES, MIB
from cluster_control import CONTROLLERS, heal_partition, list_nodes, poll_until, run_until_success, start_partition
from known_defect import assert_promise
from support import connect_nbd
from volume_io import make_data, read_with_retries, try_read, try_request, write_volume


@pytest.mark.parametrize("node_count", [12, 0], ids=["lost_lease", "control"])
def test_owner_that_regains_its_lease_refuses_revoked_credentials(start_cluster, node_count):
    cluster = start_cluster(settings=("local.nbd_transport=tls",))
    uri = cluster.create_volume("vm", 16 * MIB)
    handle = connect_nbd(uri)
    handle.pwrite(make_data("secret"), 0)
    start_partition(cluster, ["gateway0"], [*CONTROLLERS, *list_nodes(node_count)])
    time.sleep(8)
    if cluster.try_command("volume", "revoke", "vm").returncode != 0:
        heal_partition(cluster)
        run_until_success(cluster, "volume", "revoke", "vm")
    start_partition(cluster, ["gateway0"], CONTROLLERS)
    time.sleep(3)
    has_written = try_request(handle.pwrite, make_data("revoked"), 0)
    has_read = read_with_retries(uri, BLOCK_BYTES, timeout_seconds=0) is not None
    assert_promise(not has_written and not has_read,
                   f"the open connection wrote: {has_written}; a new connection read: {has_read}")


def test_other_gateway_that_reaches_the_nodes_again_stops_serving_a_snapshot(start_cluster):
    cluster, data = start_cluster(gateway_count=2, settings=("local.nbd_transport=tls",)), make_data("secret")
    cluster.create_volume("vm", 16 * MIB, "gateway0")
    write_volume(cluster, "vm", data, gateway="gateway0")
    cluster.run_command("snapshot", "create", "vm", "nightly")
    uri = cluster.get_uri("vm", "gateway1").replace("?", "@nightly?", 1)
    handle = connect_nbd(uri)
    assert try_read(handle, BLOCK_BYTES) == data
    start_partition(cluster, ["gateway1"], [*CONTROLLERS, *list_nodes(12)])
    run_until_success(cluster, "volume", "revoke", "vm")
    start_partition(cluster, ["gateway1"], CONTROLLERS)

    def is_closed():
        try_read(handle, BLOCK_BYTES)
        return handle.aio_is_closed() or handle.aio_is_dead()

    assert_promise(poll_until(is_closed, 20), "the connection to the snapshot is still open")
    assert_promise(read_with_retries(uri, BLOCK_BYTES, timeout_seconds=0) is None, "a new connection read the snapshot")
