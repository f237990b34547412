"""On a full cluster, a forwarded write gets ENOSPC and its connection stays usable, whatever is trimmed meanwhile."""

import time

import nbd
import pytest

from bench.local_cluster import BLOCK_BYTES, GIB, MIB
from known_defect import assert_promise
from support import connect_nbd
from volume_io import make_data, try_request

TRIM_SECONDS = 33


@pytest.mark.long
def test_connection_stays_open(start_cluster):
    cluster = start_cluster(disk_size_bytes=64 * MIB, gateway_count=2, settings=("gateway.write_timeout=5s",))
    local = connect_nbd(cluster.create_volume("vm", GIB, "gateway0"))
    data, refusal_count = make_data("filler", 4 * MIB), 0
    for offset in range(0, GIB, len(data)):
        refusal_count = 0 if try_request(local.pwrite, data, offset) else refusal_count + 1
        if refusal_count == 3:
            break
    cluster.wait_for_health("read_only")
    writer, trimmer = (connect_nbd(cluster.get_uri("vm", "gateway1")) for _ in range(2))
    local.pread(BLOCK_BYTES, 0)
    # Each write waits for the previous one, and the forwarded trims postpone its deadline meanwhile.
    for _ in range(32):
        writer.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data[:MIB])), 0)
    deadline = time.monotonic() + TRIM_SECONDS
    while time.monotonic() < deadline:
        local.pread(BLOCK_BYTES, 8 * MIB)  # Keeps the volume at gateway0.
        trimmer.trim(BLOCK_BYTES, GIB - BLOCK_BYTES)
        writer.poll(100)
    assert cluster.query_object("volume", "show", "vm")["gateway"] == "gateway0"
    try_request(local.trim, BLOCK_BYTES, 0)
    try:
        writer.pread(BLOCK_BYTES, 8 * MIB)
    except nbd.Error as error:
        assert_promise(False, f"the connection of the waiting writes is closed: {error}")
