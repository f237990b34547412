"""A client that does not read its replies does not keep a stopping gateway from releasing its volumes."""

import signal
import time

from bench.local_cluster import MIB
from cluster_control import get_volume
from raw_nbd import READ, RawNbdClient
from support import connect_nbd
from volume_io import make_data


def test_stopping_gateway_releases_the_neighbor_of_a_slow_client(start_cluster):
    cluster = start_cluster()
    neighbor = connect_nbd(cluster.create_volume("neighbor", 64 * MIB))
    neighbor.pwrite(make_data("acknowledged"), 0)
    client = RawNbdClient(cluster.create_volume("slow", 64 * MIB))
    client.send_request(READ, 0, 32 * MIB)
    time.sleep(0.5)

    cluster.end_processes(["gateway0"], signal.SIGTERM)
    assert not get_volume(cluster, "neighbor")["gateway"]
