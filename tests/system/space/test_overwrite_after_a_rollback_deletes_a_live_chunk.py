"""After a rollback to a compacted snapshot, a chunk stays while either the index base or a run refers to it."""

import pytest

from bench.local_cluster import BLOCK_BYTES, MIB, wait_until
from cluster_control import poll_until, run_until_success
from inspection import get_event_count
from snapshot_space import write_blocks
from support import assert_fully_redundant
from volume_io import assert_content, make_data, open_uri, try_read, write_volume

BASE_OFFSET, RUN_OFFSET, SCATTERED_OFFSET = 0, 8 * MIB, 16 * MIB
WRITTEN_BYTES, KEPT_BYTES = 4 * MIB, MIB // 2


def wait_for_event(cluster, event, min_count=1):
    wait_until(lambda: get_event_count(cluster, "gateway0", event) >= min_count, f"{event} is {min_count}")


def create_compacted_snapshot(cluster, uri):
    """The snapshot `new` has KEPT_BYTES at both offsets in one chunk."""
    write_volume(cluster, "data", make_data(f"{BASE_OFFSET}", WRITTEN_BYTES), BASE_OFFSET)
    write_blocks(uri, [SCATTERED_OFFSET // BLOCK_BYTES + 2 * index for index in range(9000)])
    cluster.run_command("snapshot", "create", "data", "flush")
    wait_for_event(cluster, "checkpoint.merged")
    write_volume(cluster, "data", make_data(f"{RUN_OFFSET}", WRITTEN_BYTES), RUN_OFFSET)
    cluster.run_command("snapshot", "create", "data", "old")
    cluster.run_command("snapshot", "delete", "data", "flush")
    for offset in (BASE_OFFSET, RUN_OFFSET):
        write_volume(cluster, "data", make_data("rest", WRITTEN_BYTES - KEPT_BYTES), offset + KEPT_BYTES)
    cluster.run_command("snapshot", "create", "data", "new")
    cluster.run_command("snapshot", "delete", "data", "old")
    wait_for_event(cluster, "snapshot.compacted")


@pytest.mark.parametrize("kept_offset, overwritten_offset", [(BASE_OFFSET, RUN_OFFSET), (RUN_OFFSET, BASE_OFFSET)],
                         ids=["base", "run"])
def test_overwrite_after_a_rollback_keeps_other_addresses(cluster, kept_offset, overwritten_offset):
    uri = cluster.create_volume("data", 128 * MIB)
    create_compacted_snapshot(cluster, uri)
    run_until_success(cluster, "snapshot", "rollback", "data", "new")
    cluster.run_command("snapshot", "delete", "data", "new")
    expected = make_data(f"{kept_offset}", WRITTEN_BYTES)[:KEPT_BYTES]
    assert_content(uri, [expected], kept_offset)

    with open_uri(uri) as handle:
        def is_data_lost():
            return try_read(handle, KEPT_BYTES, kept_offset) != expected

        poll_until(is_data_lost, 2)  # The gateway deletes no chunk until it has listed the snapshots.
        handle.pwrite(make_data("overwrite", KEPT_BYTES), overwritten_offset)
        poll_until(is_data_lost, 4)
    assert_content(uri, [expected], kept_offset, timeout_seconds=5)
    assert_fully_redundant(cluster)
