"""Corrupts single journal slices in the disk files of a local cluster."""

import os
import struct

from bench.local_cluster import KIB, MIB
from cluster_control import poll_until
from disk_catalog import SECTOR_BYTES
from disk_damage import get_disk_path

JOURNAL_CLUSTER_SHAPE = {"disk_size_bytes": 64 * MIB, "gateway_count": 2}
# Too large for a batch that each slice restores. A slice takes most of one sector.
WRITE_BYTES = 24 * KIB
# The first unit of a commit (docs/formats/disk.md): its index, and the size of the first record's slice.
FIRST_UNIT = struct.Struct("<12xH20xQ")


def list_slice_sectors(disk_path):
    """Returns the offset and the content of each sector that starts with a slice of a write of WRITE_BYTES."""
    content, sectors = disk_path.read_bytes(), set()
    for offset in range(0, len(content), SECTOR_BYTES):
        unit_index, slice_bytes = FIRST_UNIT.unpack_from(content, offset)
        is_commit = unit_index == 0 and content[offset:offset + 12] == content[offset + 512:offset + 524]
        if is_commit and 0 < slice_bytes - WRITE_BYTES // 8 < 512:
            sectors.add((offset, content[offset:offset + SECTOR_BYTES]))
    return sectors


def write_and_corrupt_slice(cluster, handle, data, node, sector_offset=300):
    """Writes WRITE_BYTES of `data` at offset 0, and flips one bit in the sector of their slice on `node`."""
    disk_path = get_disk_path(cluster, node)
    previous_sectors = list_slice_sectors(disk_path)
    for _ in range(5):  # The slice may share its commit with an earlier record.
        handle.pwrite(data, 0)
        if poll_until(lambda: list_slice_sectors(disk_path) - previous_sectors, 5):
            break
    new_sectors = list_slice_sectors(disk_path) - previous_sectors
    assert new_sectors, f"{node} has stored no slice of the write"
    with disk_path.open("r+b") as disk:
        for offset, sector in new_sectors:
            os.pwrite(disk.fileno(), bytes([sector[sector_offset] ^ 1]), offset + sector_offset)
