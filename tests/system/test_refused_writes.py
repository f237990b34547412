"""What clients that cannot retry a refused write see of an outage."""

import errno
import time

import nbd
import pytest

from bench.fault_injection import kill_and_restart
from bench.load_generator import LoadGenerator
from bench.local_cluster import KIB, MIB
from support import connect_nbd, wait_for_command

WRITE_TIMEOUT_SECONDS = 2


def test_only_a_volume_that_waits_without_limit_outlasts_the_write_timeout(start_cluster):
    cluster = start_cluster(gateway_count=2, settings=(f"gateway.write_timeout={WRITE_TIMEOUT_SECONDS}s",))
    for name in ("waiting", "refusing"):
        cluster.run_command("volume", "create", name, "--size", "8Mi", "--wait-without-limit")
    assert not cluster.query_object("volume", "limit", "refusing", "--wait-without-limit=false")["waits_without_limit"]
    assert cluster.query_object("volume", "limit", "waiting", "--bandwidth", "0MB/s")["waits_without_limit"]
    refusing = [connect_nbd(cluster.get_uri("refusing", gateway)) for gateway in ("gateway0", "gateway1")]
    waiting = [connect_nbd(cluster.get_uri("waiting", gateway)) for gateway in ("gateway0", "gateway1")]
    writes = [(waiting[0], 0, b"a" * 4 * KIB), (waiting[1], MIB, b"b" * 4 * KIB), (waiting[0], 2 * MIB, b"c" * MIB)]
    with kill_and_restart(cluster, ["node0", "node1", "node2"]):
        cookies = [handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), offset)
                   for handle, offset, data in writes]
        while waiting[0].aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
            waiting[0].poll(-1)
        for handle, data in [(refusing[0], b"d" * 4 * KIB), (refusing[0], b""), (refusing[1], b"")]:
            handle.set_strict_mode(0)
            with pytest.raises(nbd.Error) as refusal:
                handle.pwrite(data, 0)
            assert refusal.value.errnum == errno.ENOSPC
        time.sleep(WRITE_TIMEOUT_SECONDS)
    for cookie, (handle, offset, data) in zip(cookies, writes):
        wait_for_command(handle, cookie)
        assert handle.pread(len(data), offset) == data


def test_fill_ends_at_the_first_refused_writes(start_cluster, data_directory):
    cluster = start_cluster(disk_size_bytes=16 * MIB, settings=(f"gateway.write_timeout={WRITE_TIMEOUT_SECONDS}s",))
    load = LoadGenerator([cluster.create_volume("volume", 1024 * MIB)], data_directory / "load")
    assert 0 < load.run("--preset", "fill", "--depth", 8, allow_errors=True)["error_count"] <= 8
