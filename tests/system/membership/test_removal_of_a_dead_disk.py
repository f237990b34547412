"""The manual's steps for a dead disk work as a script, and a removed disk can be used again."""

from bench.load_generator import MIXED_LOAD
from inspection import wait_for_disk_state
from support import assert_fully_redundant, assert_refused, create_filled_load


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


def test_addition_of_a_removed_disk_is_refused_with_advice_that_works(start_cluster):
    cluster = start_cluster(disks_per_machine=2, disk_size_bytes=64 << 20)
    disk = cluster.get_disks()[1]
    cluster.run_command("disk", "drain", 1, "--wait")
    cluster.run_command("disk", "remove", 1)
    assert_refused(cluster, "it is the removed disk 1; to use it as a new disk, write zeros to its first 128 KiB",
                   "disk", "add", disk["machine"], disk["path"])
    with open(disk["path"], "r+b") as device:
        device.write(bytes(128 << 10))
    assert cluster.query_object("disk", "add", disk["machine"], disk["path"])["id"] == 25
    assert not any("cannot use" in problem for problem in cluster.get_status()["problems"])
