"""A gateway that is cut off from the controllers does not open a deleted volume under the name of its successor."""

import time

from bench.local_cluster import BLOCK_BYTES, MIB, wait_until
from cluster_control import CONTROLLERS, get_volume, start_partition
from volume_io import assert_content, make_data, open_uri


def test_plain_name_does_not_open_a_deleted_volume(start_cluster):
    cluster = start_cluster(gateway_count=2, settings=("gateway.read_timeout=10s",))
    plain_uri = cluster.create_volume("vm", 16 * MIB, "gateway0").split("~")[0]
    with open_uri(plain_uri) as handle:
        handle.pwrite(make_data("deleted"), 0)
    wait_until(lambda: not get_volume(cluster, "vm")["clients"], "the client has disconnected")
    time.sleep(1)  # The gateway reports that it has no connection.

    start_partition(cluster, ["gateway0"], CONTROLLERS)
    if cluster.try_command("volume", "delete", "vm").returncode == 0:
        cluster.run_command("volume", "create", "vm", "--size", 16 * MIB)
        assert_content(plain_uri, [bytes(BLOCK_BYTES), None], timeout_seconds=0)
