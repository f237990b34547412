"""Membership in the gateway's group, which each QEMU needs, does not open another guest's volume."""

import os
import stat
from pathlib import Path

from bench.local_cluster import MIB
from known_defect import assert_promise, mark_known_defect


@mark_known_defect("each vhost-user socket is writable by the gateway's group, and needs no credentials")
def test_vhost_socket_is_closed_to_the_group_of_the_gateway(start_cluster):
    previous_umask = os.umask(0o007)  # As in the package's service.
    try:
        cluster = start_cluster(settings=("local.nbd_transport=tls",))
    finally:
        os.umask(previous_umask)
    cluster.create_volume("vm", 16 * MIB)
    status = Path(cluster.get_vhost_uri("vm").removeprefix("vhost:")).stat()
    assert_promise(not (status.st_gid == os.getegid() and status.st_mode & stat.S_IWGRP),
                   f"the socket has the gateway's group and the mode {stat.filemode(status.st_mode)}")
