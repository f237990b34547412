"""A snapshot that overlaps a resize has the size and the content of the same instant."""

import time

import pytest

from bench.local_cluster import KIB, MIB
from cluster_control import start_command
from known_defect import assert_promise
from support import connect_nbd
from volume_io import describe_data, make_data, open_uri, run_requests


@pytest.mark.parametrize("is_concurrent", [False, True], ids=["control", "concurrent"])
def test_snapshot_with_the_new_size_has_the_writes_from_before_the_resize(start_cluster, is_concurrent):
    cluster, filler = start_cluster(), make_data("filler", 16 * KIB)
    handle = connect_nbd(cluster.create_volume("db", 64 * MIB))
    for attempt in range(4):
        name, new_size_bytes = f"snapshot{attempt}", (65 + attempt) * MIB
        handle.pwrite(make_data("old"), 0)
        # The capture must copy these blocks from the memtable.
        assert run_requests(handle, lambda index: handle.aio_pwrite(filler, index * 32 * KIB), range(1, 200))
        cluster.set_throttle(256 * KIB, 0)
        with start_command(cluster, "snapshot", "create", "db", name) as creation:
            time.sleep(0.6) if is_concurrent else creation.wait()
            handle.pwrite(make_data("before the resize"), 0)
            cluster.run_command("volume", "resize", "db", "--size", new_size_bytes)
            assert creation.wait() == 0, creation.stdout.read()
        cluster.set_throttle(0, 0)
        cluster.run_command("volume", "clone", "db", name, name)
        with open_uri(cluster.get_uri(name)) as clone:
            size_bytes, data = clone.get_size(), bytes(clone.pread(4 * KIB, 0))
        print(f"has_new_size={size_bytes == new_size_bytes}, {describe_data(data)}")
        assert_promise(size_bytes < new_size_bytes or data == make_data("before the resize"),
                       f"the snapshot has the size from after the resize, but {describe_data(data)}")
