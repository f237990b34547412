"""A forwarding gateway that is cut off from the controllers keeps serving after the owner's last client has left."""

import time

from bench.local_cluster import BLOCK_BYTES, MIB
from cluster_control import CONTROLLERS, poll_until, start_partition
from known_defect import assert_promise
from support import connect_nbd
from volume_io import make_data, try_request


def test_migration_destination_without_controllers_keeps_writing(start_cluster):
    cluster = start_cluster(gateway_count=3, settings=("gateway.write_timeout=10s",))
    source, data = connect_nbd(cluster.create_volume("volume", 16 * MIB, "gateway0")), make_data("acknowledged")
    source.pwrite(data, 0)
    destination = connect_nbd(cluster.get_uri("volume", "gateway1"))
    start_partition(cluster, ["gateway1"], CONTROLLERS)
    for _ in range(30):
        source.pwrite(data, 0)
        assert destination.pread(BLOCK_BYTES, 0) == data
        time.sleep(0.1)

    source.shutdown()
    assert_promise(not poll_until(lambda: not try_request(destination.pwrite, data, 0), 15, interval_seconds=0.05),
                   "a write of the destination failed")
