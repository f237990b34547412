"""On a full cluster, one waiting write of a connected TCP client does not block trims."""

import time

import nbd
import pytest

from bench.local_cluster import BLOCK_BYTES, GIB, MIB
from known_defect import assert_promise
from support import connect_nbd
from volume_io import make_data, poll_for_reply, try_request


@pytest.mark.parametrize("case", ["overlap", "overlap_without_probe", "probe", "third_probe", "control"])
def test_trim_is_answered_while_a_write_waits(start_cluster, case):
    cluster = start_cluster(disk_size_bytes=64 * MIB, settings=("gateway.write_timeout=2s",))
    uri, data, refusal_count = cluster.create_volume("vm", GIB), make_data("filler", 4 * MIB), 0
    writer, other = connect_nbd(uri), connect_nbd(uri)
    for offset in range(0, GIB, len(data)):
        refusal_count = 0 if try_request(other.pwrite, data, offset) else refusal_count + 1
        if refusal_count == 3:
            break
    cluster.wait_for_health("read_only")
    cluster.run_command("volume", "limit", "vm", "--wait-without-limit")
    time.sleep(2)
    if case == "overlap_without_probe":
        writer.trim(BLOCK_BYTES, GIB - BLOCK_BYTES)
    cookie = writer.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(make_data("waiting"))), 0)
    assert not poll_for_reply(writer, cookie, 1)

    if case == "probe":
        other.trim(BLOCK_BYTES, GIB - BLOCK_BYTES)
    if case == "third_probe":
        for offset in (BLOCK_BYTES, 2 * BLOCK_BYTES):
            other.trim(BLOCK_BYTES, GIB - BLOCK_BYTES)
            cookie = writer.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(make_data("waiting"))), offset)
            assert not poll_for_reply(writer, cookie, 4)
        other.trim(BLOCK_BYTES, GIB - BLOCK_BYTES)
    handle, offset = (other, 0) if case.startswith("overlap") else (writer, MIB)
    assert_promise(poll_for_reply(handle, handle.aio_trim(GIB - 2 * MIB, offset), 25),
                   f"the trim has no reply after 25 s, and health is {cluster.get_health()}")
