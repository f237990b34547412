"""A client that half-closes its unix socket without NBD_CMD_DISC has closed its connection itself."""

import os
import socket

from bench.local_cluster import MIB, wait_until
from cluster_control import get_volume
from support import connect_nbd


def test_client_is_not_listed_after_a_half_close(start_cluster):
    cluster = start_cluster(nbd_transport="unix")
    handle = connect_nbd(cluster.create_volume("disk", MIB))
    assert get_volume(cluster, "disk")["clients"] != []
    with socket.socket(fileno=os.dup(handle.aio_get_fd())) as connection:
        connection.shutdown(socket.SHUT_WR)
        wait_until(lambda: get_volume(cluster, "disk")["clients"] == [], "the volume has no client", 10)
