"""Lists the fragments in a disk file's catalog (docs/formats/disk.md), also while its node runs or is dead.

Checksums are not verified. A commit counts once all of its units have the region's nonce and the same tag.
"""

import collections
import io
import os
import struct

SECTOR_BYTES = 4096
STORED_BLOCK_BYTES = {1: 4100, 2: 4120, 3: 4128}  # By chunk format.
SUPERBLOCK_SECTORS = (0, 4)
FIRST_LOG_SECTOR = 8
# Update count, sector count, checkpoint slot, is_other_log_in_use, the checkpoint's nonce and length, the logs' nonces.
SUPERBLOCK = struct.Struct("<96xQQ24xIIQQQ8xQ8x")
UNIT = struct.Struct("<QI2x494s4x")  # Nonce, tag, payload.
SECTOR_PAYLOAD_BYTES = 8 * 494

FRAGMENT_RECORD, DELETED_FRAGMENT_RECORD = 0, 1
# By record type: the fixed fields, of which the last is the length of a list, and the size of a list item.
RECORD_FORMATS = {0: ("<16sHBB4xH", 8), 1: ("<16sB", 0), 2: ("<72xB", 5), 3: ("<9xH", 8), 4: ("<17xB", 0),
                  5: ("<8xH", 8), 6: ("<Q", 0), 7: ("<16xH", 8)}

# extents has pairs of a first sector and a sector count.
Fragment = collections.namedtuple("Fragment", "block_count format_version extents")


def read_superblock(descriptor):
    return max(SUPERBLOCK.unpack(os.pread(descriptor, SUPERBLOCK.size, sector * SECTOR_BYTES))
               for sector in SUPERBLOCK_SECTORS)


def read_commits(descriptor, first_sector, sector_count, nonce):
    """Yields the payload of each complete commit of a region."""
    sector = first_sector
    while sector < first_sector + sector_count:
        first_nonce, tag, payload = UNIT.unpack(os.pread(descriptor, UNIT.size, sector * SECTOR_BYTES))
        if first_nonce != nonce or nonce == 0:
            return
        end_offset = 4 + int.from_bytes(payload[:4], "little")
        commit_sector_count = -(-end_offset // SECTOR_PAYLOAD_BYTES)
        units = list(UNIT.iter_unpack(os.pread(descriptor, commit_sector_count * SECTOR_BYTES, sector * SECTOR_BYTES)))
        if any(unit[:2] != (nonce, tag) for unit in units):
            return
        yield b"".join(unit[2] for unit in units)[4:end_offset]
        sector += commit_sector_count


def read_catalog(descriptor, superblock):
    """Returns the records of the checkpoint and of the logs in use."""
    _, sector_count, slot, is_other_log_in_use, checkpoint_nonce, checkpoint_length, *log_nonces = superblock
    log_sectors = min(max(sector_count // 4096, 32), 65536)
    checkpoint_sectors = log_sectors + sector_count // 512 + min(sector_count // 64, 128)
    # The parity that follows a checkpoint can look like the start of a commit of gigabytes.
    regions = [(FIRST_LOG_SECTOR + 2 * log_sectors + slot * checkpoint_sectors, checkpoint_length, checkpoint_nonce)]
    regions += [(FIRST_LOG_SECTOR + index * log_sectors, log_sectors, log_nonces[index])
                for index in ([slot, 1 - slot] if is_other_log_in_use else [slot])]
    return b"".join(payload for region in regions for payload in read_commits(descriptor, *region))


def replay_records(records):
    fragments = {}
    stream = io.BytesIO(records)
    while type_byte := stream.read(1):
        field_format, item_bytes = RECORD_FORMATS[type_byte[0]]
        fields = struct.unpack(field_format, stream.read(struct.calcsize(field_format)))
        items = stream.read(fields[-1] * item_bytes)
        if type_byte[0] == FRAGMENT_RECORD:
            chunk_id, block_count, encoding, fragment_index, _ = fields
            extents = [divmod(value, 1 << 16) for (value,) in struct.iter_unpack("<Q", items)]
            fragments[chunk_id, fragment_index] = Fragment(-(-block_count // 8), encoding // 2 + 1, extents)
        elif type_byte[0] == DELETED_FRAGMENT_RECORD:
            fragments.pop(fields, None)
    return fragments


def list_fragments(path):
    """Maps (chunk ID, fragment index) to the fragment's stored bytes."""
    return {key: fragment.block_count * STORED_BLOCK_BYTES[fragment.format_version]
            for key, fragment in read_fragment_records(path).items()}


def read_fragment_records(path):
    """Maps (chunk ID, fragment index) to a Fragment."""
    with open(path, "rb") as file:
        while True:
            superblock = read_superblock(file.fileno())
            records = read_catalog(file.fileno(), superblock)
            if read_superblock(file.fileno()) == superblock:  # Otherwise a checkpoint may have reused a region.
                return replay_records(records)
