"""A failed disk is rebuilt by all other disks, without a client error."""

from bench.load_generator import MIXED_LOAD
from bench.local_cluster import MIB
from bench.rebuild_measurement import compute_shares, read_settled_disks, time_rebuild
from inspection import wait_for_disk_state
from support import assert_fully_redundant, create_filled_load, verify_without_four_machines


def test_24_machines_share_rebuild_under_load(start_cluster):
    cluster = start_cluster(machine_count=24, disks_per_machine=4, disk_size_bytes=128 * MIB, gateway_count=2)
    load = create_filled_load(cluster, 8, 512 * MIB)
    cluster.set_throttle(25 * MIB, 125 * MIB)
    with load.start("--rate", 500, *MIXED_LOAD) as run:
        run.wait_for_increase("write_count")
        disks_before = read_settled_disks(cluster)
        victim = max(disks_before.values(), key=lambda disk: disk["used_bytes"])
        time_rebuild(cluster, victim["id"], "fail", timeout_seconds=300)
        shares = compute_shares(disks_before, read_settled_disks(cluster))
        run.stop()

    assert len(shares) == 95
    assert [share for share in shares if share.read_bytes + share.written_bytes == 0] == []
    assert [share for share in shares if share.share_ratio > 2] == []
    assert 0.7 < sum(share.written_bytes for share in shares) / victim["used_bytes"] < 1.2
    cluster.set_throttle(0, 0)
    assert_fully_redundant(cluster)

    # With four more machines gone, a stripe that the rebuild missed would have only seven fragments.
    verify_without_four_machines(cluster, load, [victim["machine"]])


def test_disk_that_fails_on_idle_cluster_is_detected_and_rebuilt(start_cluster):
    cluster = start_cluster(machine_count=13)
    load = create_filled_load(cluster, 2, 64 * MIB)
    time_rebuild(cluster, min(cluster.get_disks()), "fail", timeout_seconds=120)
    assert_fully_redundant(cluster)
    load.verify_volumes()


def test_verify_fails_while_no_disk_can_take_lost_fragments(cluster):
    load = create_filled_load(cluster, 1, 64 * MIB)
    assert_fully_redundant(cluster)
    disk_id = min(cluster.get_disks())
    cluster.inject_fault(disk_id, "fail")
    wait_for_disk_state(cluster, disk_id, "failed")
    assert cluster.get_health() == "degraded"
    assert cluster.try_command("verify").returncode == 1
    load.verify_volumes()
