"""Once `volume revoke` has succeeded, a gateway that is cut off from the controllers refuses the credentials too."""

from bench.local_cluster import BLOCK_BYTES, MIB
from cluster_control import CONTROLLERS, heal_partition, poll_until, run_until_success, start_partition
from known_defect import assert_promise
from support import connect_nbd
from volume_io import make_data, read_with_retries, try_read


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
