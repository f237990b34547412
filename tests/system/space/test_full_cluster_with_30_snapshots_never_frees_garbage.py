"""On a full cluster, deleting a snapshot frees its space, also if the volume has 30 other snapshots."""

import random
import time

from bench.local_cluster import GIB, MIB
from cluster_control import poll_until
from known_defect import assert_promise
from snapshot_space import BLOCK_COUNT, create_fragmented_volume, write_blocks
from support import connect_nbd
from volume_io import EXTENT_BYTES, make_data, try_request


def test_writes_resume_after_a_snapshot_deletion_beside_30_snapshots(start_cluster):
    def fill_until(end_offset):
        nonlocal offset
        while offset < end_offset and try_request(filler.pwrite, data, offset):
            offset += len(data)
        return offset >= end_offset

    cluster = start_cluster(settings=("gateway.write_timeout=3s",))
    uri, _ = create_fragmented_volume(cluster)
    generator = random.Random(2)
    write_blocks(uri, generator.sample(range(BLOCK_COUNT), BLOCK_COUNT * 6 // 10))
    for index in range(30):
        write_blocks(uri, generator.sample(range(BLOCK_COUNT), 4))
        cluster.run_command("snapshot", "create", "data", f"daily{index}")
    filler, data, offset = connect_nbd(cluster.create_volume("filler", 4 * GIB)), make_data("filler", EXTENT_BYTES), 0
    for _ in range(3):  # GC frees what it can in between.
        time.sleep(3)
        assert not fill_until(4 * GIB)

    cluster.run_command("snapshot", "delete", "data", "old")  # This makes 614 MiB garbage.
    end_offset = offset + 64 * MIB
    assert_promise(poll_until(lambda: fill_until(end_offset), 90), "writes do not resume after the deletion")
