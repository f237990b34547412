"""P7 without its exception for unequal weights. journal/rebuild-balance.md shows that no choice of targets meets it."""

from bench.local_cluster import MIB
from bench.rebuild_measurement import compute_shares, read_settled_disks, time_rebuild
from cluster_control import wait_for_stable_health
from inspection import find_disk
from known_defect import assert_promise, mark_known_defect
from volume_io import EXTENT_BYTES, write_extents

EXTENT_COUNT = 96


@mark_known_defect("most stripes leave out the same machine, which is then their only target", depends_on_timing=True)
def test_no_disk_takes_over_twice_its_share_beside_a_small_machine(start_cluster):
    cluster = start_cluster(machine_count=13)
    cluster.run_command("disk", "reweight", find_disk(cluster, "node0")["id"], "--weight", 128 * MIB)
    cluster.run_command("disk", "rebalance", "--wait")
    write_extents(cluster.create_volume("vm", EXTENT_COUNT * EXTENT_BYTES), EXTENT_COUNT)
    wait_for_stable_health(cluster)

    disks_before = read_settled_disks(cluster)
    time_rebuild(cluster, find_disk(cluster, "node1")["id"], "fail", timeout_seconds=120)
    max_ratio = max(share.share_ratio for share in compute_shares(disks_before, read_settled_disks(cluster)))
    assert_promise(max_ratio <= 2, f"a disk wrote {max_ratio:.1f} times its fair share")
