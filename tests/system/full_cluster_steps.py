"""Fills a cluster, and checks that writes resume."""

import time

from bench.local_cluster import BLOCK_BYTES, GIB
from cluster_control import poll_until
from known_defect import assert_promise
from support import connect_nbd
from volume_io import EXTENT_BYTES, make_data, open_uri, run_requests, try_request


class Filler:
    """A volume that takes all free space."""

    def __init__(self, cluster):
        self._handle, self._offset = connect_nbd(cluster.create_volume("filler", 4 * GIB)), 0
        self._data = make_data("filler", EXTENT_BYTES)
        for _ in range(3):  # GC frees what it can in between.
            time.sleep(3)
            assert not self._write_until(4 * GIB)

    def assert_writes_resume(self, size_bytes):
        end_offset = self._offset + size_bytes
        assert_promise(poll_until(lambda: self._write_until(end_offset), 90), "writes do not resume after the deletion")

    def _write_until(self, end_offset):
        while self._offset < end_offset and try_request(self._handle.pwrite, self._data, self._offset):
            self._offset += len(self._data)
        return self._offset >= end_offset


def trim_blocks(uri, blocks):
    with open_uri(uri) as handle:
        assert run_requests(handle, lambda block: handle.aio_trim(BLOCK_BYTES, block * BLOCK_BYTES), blocks, 512)


def create_snapshots_with_distinct_bases(cluster, snapshot_count, trimmed_blocks):
    """The volume `data` merges its index before each, given `gateway.idle_timeout=1s`."""
    uri = cluster.get_uri("data")
    for index in range(snapshot_count):
        trim_blocks(uri, trimmed_blocks)
        time.sleep(1.6)
        cluster.run_command("snapshot", "create", "data", f"daily{index}")
