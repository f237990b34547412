"""Writes labelled data to volumes, and checks what reads return."""

import collections
import contextlib
import random

import nbd
import pytest

from bench.local_cluster import KIB, MIB, CommandError
from cluster_control import poll_until
from known_defect import assert_promise
from support import connect_nbd, wait_for_command

LABEL_BYTES = 24
# One extent fills one chunk, and each of its fragments holds FRAGMENT_BYTES of consecutive addresses.
EXTENT_BYTES = 4 * MIB
FRAGMENT_BYTES = EXTENT_BYTES // 8
# The journal copies the first into each slice, may code the second 3+9, and codes the third 8+4.
JOURNAL_WRITE_SIZES = pytest.mark.parametrize("write_bytes", [4 * KIB, 64 * KIB, 128 * KIB],
                                              ids=["4KiB", "64KiB", "128KiB"])
# For a test whose faults would not endanger a batch that is coded 3+9.
WITHOUT_LOW_RATE = "gateway.max_low_rate_batch=0"


def make_data(label, size_bytes=4 * KIB):
    return label.encode().ljust(LABEL_BYTES) + random.Random(label).randbytes(size_bytes - LABEL_BYTES)


def describe_data(data):
    if data is None:
        return "an error"
    return f"data that starts with {bytes(data[:LABEL_BYTES]).rstrip()}" if any(data) else "zeros"


@contextlib.contextmanager
def open_uri(uri):
    """Unlike open_volume, it tolerates a connection that the gateway has closed."""
    handle = connect_nbd(uri)
    try:
        yield handle
    finally:
        with contextlib.suppress(nbd.Error):
            handle.shutdown()


def write_volume(cluster, name, data, offset=0, gateway=None):
    with open_uri(cluster.get_uri(name, gateway)) as handle:
        handle.pwrite(data, offset)


def try_request(request, *arguments):
    """Returns whether `request(*arguments)` succeeded without an NBD error."""
    try:
        request(*arguments)
    except nbd.Error as error:
        print(error)
        return False
    return True


def try_read(handle, size_bytes, offset=0):
    """Returns None after an error."""
    with contextlib.suppress(nbd.Error):
        return bytes(handle.pread(size_bytes, offset))


def poll_for_reply(handle, cookie, timeout_seconds):
    """Returns whether the request has completed within `timeout_seconds`. Raises its error."""
    def is_complete():
        handle.poll(100)
        return handle.aio_command_completed(cookie)

    return poll_until(is_complete, timeout_seconds, interval_seconds=0)


def wait_for_uri(cluster, name, gateway=None):
    """`volume uri` fails while no gateway is up."""
    def has_uri():
        with contextlib.suppress(CommandError):
            return cluster.get_uri(name, gateway)

    poll_until(has_uri, 60)
    return cluster.get_uri(name, gateway)


def read_with_retries(uri, size_bytes, offset=0, timeout_seconds=20):
    """Returns the data of the first read that succeeds, or None if all fail for `timeout_seconds`."""
    results = [None]

    def read_once():
        with contextlib.suppress(nbd.Error), open_uri(uri) as handle:
            results.append(bytes(handle.pread(size_bytes, offset)))
        return results[-1] is not None

    poll_until(read_once, timeout_seconds, interval_seconds=0.5)
    return results[-1]


def assert_content(uri, allowed_contents, offset=0, timeout_seconds=20):
    """None among `allowed_contents`, after the first, allows every read to fail."""
    data = read_with_retries(uri, len(allowed_contents[0]), offset, timeout_seconds)
    assert_promise(data in allowed_contents, f"the read of {uri} at offset {offset} returned {describe_data(data)}; "
                                             f"expected {' or '.join(map(describe_data, allowed_contents))}")


def run_requests(handle, submit_request, arguments, queue_depth=128):
    """Calls `submit_request(argument)`, which returns a cookie, until the first error. Returns whether none failed."""
    cookies, is_successful = collections.deque(), True
    for argument in arguments:
        cookies.append(submit_request(argument))
        if len(cookies) >= queue_depth and not try_request(wait_for_command, handle, cookies.popleft()):
            is_successful = False
            break
    return all([try_request(wait_for_command, handle, cookie) for cookie in cookies]) and is_successful


def write_extents(uri, extent_count):
    with open_uri(uri) as handle:
        for index in range(extent_count):
            handle.pwrite(make_data(f"extent{index}", EXTENT_BYTES), index * EXTENT_BYTES)


def list_unreadable_offsets(uri, extent_count):
    """Returns the offsets of the fragments of write_extents whose read fails. Wrong data fails the test."""
    offsets = set()
    with open_uri(uri) as handle:
        buffers = {offset: nbd.Buffer(FRAGMENT_BYTES) for offset in range(0, extent_count * EXTENT_BYTES,
                                                                          FRAGMENT_BYTES)}
        cookies = {offset: handle.aio_pread(buffer, offset) for offset, buffer in buffers.items()}
        for index in range(extent_count):
            extent = make_data(f"extent{index}", EXTENT_BYTES)
            for start in range(0, EXTENT_BYTES, FRAGMENT_BYTES):
                offset = index * EXTENT_BYTES + start
                try:
                    wait_for_command(handle, cookies[offset])
                except nbd.Error:
                    offsets.add(offset)
                    continue
                is_correct = buffers[offset].to_bytearray() == extent[start:start + FRAGMENT_BYTES]
                assert is_correct, f"the read of {uri} at offset {offset} returned wrong data"
    return offsets


def list_lost_offsets(uri, extent_count):
    """Like list_unreadable_offsets, but ignores a read that fails only once, such as by a short read timeout."""
    offsets = list_unreadable_offsets(uri, extent_count)
    return offsets and offsets & list_unreadable_offsets(uri, extent_count)


def assert_extents_readable(uri, extent_count):
    offsets = list_lost_offsets(uri, extent_count)
    assert_promise(not offsets, f"{len(offsets)} fragments of {extent_count} extents are unreadable")


def fragment_index(uri, first_block, end_block):
    """Trims every second block, so that the volume merges its index into a new base once it is idle."""
    with open_uri(uri) as handle:
        assert run_requests(handle, lambda block: handle.aio_trim(4 * KIB, block * 4 * KIB),
                            range(first_block + 1, end_block, 2), queue_depth=256)
