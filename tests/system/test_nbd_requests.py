"""The semantics of single NBD requests, against a byte array as the model."""

import errno
import random

import nbd
import pytest

from bench.local_cluster import GIB, KIB, MIB, wait_until
from inspection import get_used_bytes
from support import assert_fully_redundant, connect_nbd, wait_for_command

SECTOR_BYTES = 512
MAX_REQUEST_BYTES = 32 * MIB


def assert_contents(handle, expected):
    for offset in range(0, len(expected), MAX_REQUEST_BYTES):
        part = expected[offset:offset + MAX_REQUEST_BYTES]
        is_equal = handle.pread(len(part), offset) == part
        assert is_equal, f"{len(part)} bytes at offset {offset} differ"


def list_data_extents(handle, size_bytes):
    """Returns merged (start, end) pairs of all that is not reported as a hole of zeros."""
    extents = []
    offset = 0
    while offset < size_bytes:
        entries = []
        handle.block_status(min(size_bytes - offset, GIB), offset, lambda *arguments: entries.extend(arguments[2]))
        for length, flags in zip(entries[::2], entries[1::2]):
            if flags != nbd.STATE_HOLE | nbd.STATE_ZERO:
                start = extents.pop()[0] if extents and extents[-1][1] == offset else offset
                extents.append((start, offset + length))
            offset += length
    return extents


def test_requests_from_512_bytes_to_32_mib_round_trip(cluster):
    handle = connect_nbd(cluster.create_volume("volume", 64 * MIB))
    model = bytearray(64 * MIB)
    generator = random.Random(1)
    for size_bytes in [512, 3584, 4 * KIB, 4608, 64 * KIB, MIB + 512, 4 * MIB, 4 * MIB + 512, MAX_REQUEST_BYTES]:
        for offset in [0, SECTOR_BYTES, len(model) - size_bytes]:
            model[offset:offset + size_bytes] = generator.randbytes(size_bytes)
            handle.pwrite(model[offset:offset + size_bytes], offset, nbd.CMD_FLAG_FUA)
        assert_contents(handle, model)
    handle.flush()
    assert_fully_redundant(cluster)


def test_random_writes_trims_and_zeros_survive_restart(cluster):
    uri = cluster.create_volume("volume", 48 * MIB)
    handle = connect_nbd(uri)
    model = bytearray(48 * MIB)
    generator = random.Random(2)
    for _ in range(1500):
        operation = generator.choice(["write", "write", "trim", "zero", "read"])
        unit_bytes = 4 * KIB if operation == "trim" else SECTOR_BYTES
        size_bytes = unit_bytes * generator.randint(1, generator.choice([8, 64, 1024, 4 * MIB // unit_bytes]))
        offset = generator.randrange(0, len(model) - size_bytes, unit_bytes)
        span = slice(offset, offset + size_bytes)
        if operation == "read":
            is_equal = handle.pread(size_bytes, offset) == model[span]
            assert is_equal, f"{size_bytes} bytes at offset {offset} differ"
        elif operation == "write":
            model[span] = generator.randbytes(size_bytes)
            handle.pwrite(model[span], offset)
        else:
            model[span] = bytes(size_bytes)
            getattr(handle, operation)(size_bytes, offset)
    assert_contents(handle, model)
    cluster.stop()
    cluster.start()
    assert_contents(connect_nbd(uri), model)
    assert_fully_redundant(cluster)


def test_concurrent_sector_writes_to_one_block_all_persist(cluster):
    uri = cluster.create_volume("volume", MIB)
    handles = [connect_nbd(uri) for _ in range(4)]
    generator = random.Random(3)
    for _ in range(20):
        expected = generator.randbytes(16 * KIB)
        commands = []
        for index, offset in enumerate(range(0, len(expected), SECTOR_BYTES)):
            handle = handles[index % len(handles)]
            buffer = nbd.Buffer.from_bytearray(bytearray(expected[offset:offset + SECTOR_BYTES]))
            commands.append((handle, handle.aio_pwrite(buffer, offset), buffer))
        for handle, cookie, _ in commands:
            wait_for_command(handle, cookie)
        for handle in handles:
            assert_contents(handle, expected)


def test_block_status_follows_writes_and_trims(cluster):
    handle = connect_nbd(cluster.create_volume("volume", 4 * GIB))
    assert list_data_extents(handle, 4 * GIB) == []
    handle.pwrite(b"a" * 4 * KIB, 8 * KIB)
    handle.pwrite(b"b" * 8 * MIB, 3 * GIB)
    assert list_data_extents(handle, 4 * GIB) == [(8 * KIB, 12 * KIB), (3 * GIB, 3 * GIB + 8 * MIB)]
    handle.trim(MIB, 0)
    handle.trim(MIB, 3 * GIB + MIB)
    assert list_data_extents(handle, 4 * GIB) == [(3 * GIB, 3 * GIB + MIB), (3 * GIB + 2 * MIB, 3 * GIB + 8 * MIB)]


def test_volume_larger_than_cluster_uses_space_only_for_its_data(cluster):
    size_bytes = 1024 * GIB
    data_bytes = 256 * MIB
    empty_bytes = get_used_bytes(cluster)
    handle = connect_nbd(cluster.create_volume("volume", size_bytes))
    assert handle.pread(MIB, size_bytes - MIB) == bytes(MIB)
    data = random.Random(4).randbytes(4 * MIB)
    for offset in range(size_bytes - data_bytes, size_bytes, len(data)):
        handle.pwrite(data, offset)
    wait_until(lambda: get_used_bytes(cluster) - empty_bytes >= 1.4 * data_bytes, "the data counts as used space")
    assert get_used_bytes(cluster) - empty_bytes < 2 * data_bytes
    handle.trim(data_bytes, size_bytes - data_bytes)
    wait_until(lambda: get_used_bytes(cluster) - empty_bytes < data_bytes / 4, "the trimmed space is free")
    assert handle.pread(MIB, size_bytes - MIB) == bytes(MIB)


def test_request_beyond_end_fails_and_connection_stays_usable(cluster):
    handle = connect_nbd(cluster.create_volume("volume", MIB))
    handle.set_strict_mode(0)
    with pytest.raises(nbd.Error) as read_error:
        handle.pread(4 * KIB, MIB - SECTOR_BYTES)
    assert read_error.value.errnum == errno.EINVAL
    with pytest.raises(nbd.Error) as write_error:
        handle.pwrite(b"x" * 4 * KIB, MIB - SECTOR_BYTES)
    assert write_error.value.errnum in (errno.EINVAL, errno.ENOSPC)
    assert_contents(handle, bytes(MIB))
