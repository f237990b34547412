"""Forwarded writes that queue for longer than `gateway.write_timeout` on slow disks succeed, as local ones do."""

import time
from concurrent.futures import ThreadPoolExecutor

from bench.local_cluster import BLOCK_BYTES, KIB, MIB
from known_defect import assert_promise
from support import connect_nbd
from volume_io import make_data, open_uri, run_requests, try_read

CONNECTION_COUNT, WRITE_COUNT = 2, 32


def test_forwarded_writes_succeed_under_overload(start_cluster):
    def write_range(connection_index):
        offsets = range(connection_index * WRITE_COUNT * MIB, (connection_index + 1) * WRITE_COUNT * MIB, MIB)
        with open_uri(forwarder_uri) as handle:
            return run_requests(handle, lambda offset: handle.aio_pwrite(data, offset), offsets)

    cluster = start_cluster(gateway_count=2)
    reader = connect_nbd(cluster.create_volume("volume", 256 * MIB, "gateway0"))
    forwarder_uri, data = cluster.get_uri("volume", "gateway1"), make_data("write", MIB)
    cluster.wait_for_health("ok")
    cluster.set_throttle(256 * KIB, 0)  # The writes take about 35 s.
    with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
        writers = [pool.submit(write_range, index) for index in range(CONNECTION_COUNT)]
        while not all(writer.done() for writer in writers):
            try_read(reader, BLOCK_BYTES, 255 * MIB)  # This keeps the volume on gateway0.
            time.sleep(0.2)
    assert_promise(all(writer.result() for writer in writers), "writes failed on a healthy cluster")
