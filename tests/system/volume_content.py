"""Reads whole volumes and snapshots."""

import contextlib
import hashlib

import nbd

from bench.local_cluster import MIB
from support import connect_nbd


@contextlib.contextmanager
def open_volume(cluster, name, gateway=None):
    handle = connect_nbd(cluster.get_uri(name, gateway))
    yield handle
    handle.shutdown()


def is_readable(handle):
    try:
        handle.pread(1, 0)
    except nbd.Error:
        return False
    return True


def read_volume(cluster, name, gateway=None):
    with open_volume(cluster, name, gateway) as handle:
        size_bytes = handle.get_size()
        return b"".join(handle.pread(min(4 * MIB, size_bytes - offset), offset)
                        for offset in range(0, size_bytes, 4 * MIB))


def hash_volume(cluster, name, gateway=None):
    return hashlib.sha256(read_volume(cluster, name, gateway)).hexdigest()


def hash_snapshot(cluster, volume_name, snapshot_name):
    cluster.run_command("volume", "clone", volume_name, snapshot_name, "hashed")
    digest = hash_volume(cluster, "hashed")
    cluster.run_command("volume", "delete", "hashed", "--force", "--permanent")
    return digest
