"""Releases up to 0.2.0 refuse this one's disks and connections, by the checks that they apply.

LeaderStoreTest covers the control state.
"""

import socket
import struct

import pytest

from bench.local_cluster import BLOCK_BYTES, wait_until
from cluster_image import run_restored_image

MAX_RELEASED_DISK_FORMAT = 2
MAX_RELEASED_RPC_VERSION = 3
SUPERBLOCK_OFFSETS = (0, 4 * BLOCK_BYTES)
SUPERBLOCK_CHECKSUM_OFFSET = 508
GREETING_BYTES = 32


def compute_crc32c(data):
    checksum = 0xffffffff
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0x82f63b78 if checksum & 1 else 0)
    return checksum ^ 0xffffffff


def count_newer_superblocks(disk_path):
    """A copy with another magic number or checksum would count as foreign data, which `--force` formats."""
    with disk_path.open("rb") as disk:
        content = disk.read(SUPERBLOCK_OFFSETS[-1] + BLOCK_BYTES)
    copies = [content[offset:offset + BLOCK_BYTES] for offset in SUPERBLOCK_OFFSETS]
    return sum(copy.startswith(b"STREWDSK") and struct.unpack_from("<I", copy, 8)[0] > MAX_RELEASED_DISK_FORMAT
               and struct.unpack_from("<I", copy, SUPERBLOCK_CHECKSUM_OFFSET)[0]
               == compute_crc32c(copy[:SUPERBLOCK_CHECKSUM_OFFSET]) for copy in copies)


@pytest.mark.parametrize("version", ["0.1.0", "df37df9"])
def test_disk_is_refused_before_its_node_can_register(strew_binary, data_directory, version):
    with run_restored_image(version, strew_binary, data_directory / "cluster") as cluster:
        disk_path = cluster.directory / "node0" / "disk0"
        assert count_newer_superblocks(disk_path) == 0
        cluster.start_processes(["node0"])
        wait_until(lambda: "disk_opened" in cluster.get_log_path("node0").read_text(), "the disk is open")
        assert count_newer_superblocks(disk_path) == 2


def test_new_disks_and_every_role_are_refused(cluster):
    cluster.stop()
    assert [count_newer_superblocks(path) for path in cluster.directory.glob("node*/disk0")] == [2] * 12
    cluster.start()
    addresses = [cluster.cluster_settings["controller_addresses"][0], cluster.api.get("/v1/machines")[0]["address"],
                 cluster.api.get("/v1/gateways")[0]["address"]]
    for host, port in (address.split(":") for address in addresses):
        with socket.create_connection((host, int(port))) as connection:
            greeting = connection.recv(GREETING_BYTES, socket.MSG_WAITALL)
            assert greeting.startswith(b"STREWRPC")
            assert struct.unpack_from("<I", greeting, 8)[0] > MAX_RELEASED_RPC_VERSION
            connection.sendall(struct.pack("<8sI20x32x", b"STREWRPC", MAX_RELEASED_RPC_VERSION))
            try:
                assert connection.recv(1) == b"", "the server sends its proof only to a peer of its version"
            except ConnectionResetError:  # It has closed the connection with the client's proof unread.
                pass
