"""Once `volume revoke` has succeeded, a gateway that is cut off from the controllers refuses the credentials too."""

import time

from bench.local_cluster import BLOCK_BYTES, MIB
from cluster_control import CONTROLLERS, heal_partition, list_nodes, poll_until, run_until_success, start_partition
from known_defect import assert_promise
from support import connect_nbd
from volume_io import make_data, read_with_retries, try_read, try_request


def test_revoked_credentials_read_nothing_through_a_partitioned_gateway(start_cluster):
    cluster = start_cluster(gateway_count=2, settings=("local.nbd_transport=tls", "gateway.read_timeout=5s"))
    uri = cluster.create_volume("vm", 16 * MIB, "gateway0")
    handle = connect_nbd(uri)
    handle.pwrite(make_data("secret"), 0)
    cluster.wait_for_health("ok")

    start_partition(cluster, ["gateway0"], CONTROLLERS)
    if cluster.try_command("volume", "revoke", "vm").returncode != 0:
        heal_partition(cluster)
        run_until_success(cluster, "volume", "revoke", "vm")
    assert_promise(read_with_retries(uri, BLOCK_BYTES, timeout_seconds=0) is None, "a new connection read the volume")
    assert_promise(poll_until(lambda: try_read(handle, BLOCK_BYTES) is None, 15), "the open connection still reads")


def test_owner_refuses_revoked_credentials_of_a_gateway_that_reaches_only_gateways(start_cluster):
    cluster = start_cluster(gateway_count=2, settings=("local.nbd_transport=tls", "gateway.read_timeout=5s"))
    owner_handle, data = connect_nbd(cluster.create_volume("vm", 16 * MIB, "gateway0")), make_data("secret")
    owner_handle.pwrite(data, 0)
    uri = cluster.get_uri("vm", "gateway1")
    reader, writer = connect_nbd(uri), connect_nbd(uri)
    start_partition(cluster, ["gateway1"], [*CONTROLLERS, *list_nodes(12)])
    time.sleep(8)  # It loses its lease, and declines a handoff.
    assert try_read(reader, BLOCK_BYTES) == data

    run_until_success(cluster, "volume", "revoke", "vm")
    assert_promise(try_read(reader, BLOCK_BYTES) is None, "an open connection still reads")
    assert_promise(not try_request(writer.pwrite, make_data("revoked"), 0), "an open connection still writes")
    assert_promise(read_with_retries(uri, BLOCK_BYTES, timeout_seconds=0) is None, "a new connection read the volume")
