"""Deleting an unused volume fails no write of another volume on a gateway that is cut off from the controllers."""

import time

from bench.local_cluster import MIB
from cluster_control import CONTROLLERS, poll_until, start_command, start_partition
from known_defect import assert_promise
from support import connect_nbd
from volume_io import make_data, try_request, write_volume


def test_deletion_leaves_the_other_volumes_of_a_partitioned_gateway_working(start_cluster):
    cluster, data = start_cluster(gateway_count=2), make_data("acknowledged")
    cluster.create_volume("unused", MIB)
    write_volume(cluster, "unused", data, gateway="gateway0")
    handle = connect_nbd(cluster.create_volume("vm", MIB, "gateway0"))
    handle.pwrite(data, 0)
    time.sleep(1)  # The gateway reports its clients.
    start_partition(cluster, ["gateway0"], CONTROLLERS)

    with start_command(cluster, "volume", "delete", "unused", "--force") as deletion:
        assert_promise(not poll_until(lambda: not try_request(handle.pwrite, data, 0), 20), "a write of vm failed")
        assert_promise(deletion.wait() == 0, f"the deletion failed: {deletion.stdout.read()}")
