"""The manual's steps for a dead disk work as a script."""

from bench.load_generator import MIXED_LOAD
from inspection import wait_for_disk_state
from support import assert_fully_redundant, create_filled_load


def test_dead_disk_of_a_journal_is_removed_as_soon_as_health_is_ok(start_cluster):
    cluster = start_cluster(disks_per_machine=4, disk_size_bytes=64 << 20)
    load = create_filled_load(cluster, 1, 16 << 20)
    with load.start("--rate", 300, *MIXED_LOAD) as run:
        run.wait_for_increase("write_count")
        disk_id = cluster.list_lane_disks()[0]["id"]
        cluster.inject_fault(disk_id, "fail")
        wait_for_disk_state(cluster, disk_id, "failed")
        cluster.wait_for_health("ok")
        assert "removed" in cluster.try_command("disk", "remove", disk_id).stdout
        run.stop()
    assert_fully_redundant(cluster)
