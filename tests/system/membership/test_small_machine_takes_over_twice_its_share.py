"""Beside a small machine, a rebuild meets P7, or else no choice of targets has a lower maximum share."""

import math
from collections import Counter

from bench.local_cluster import MIB
from bench.rebuild_measurement import compute_shares, read_settled_disks, time_rebuild
from cluster_control import wait_for_stable_health
from disk_catalog import list_fragments
from disk_damage import list_machine_disks
from inspection import find_disk
from known_defect import assert_promise, mark_known_defect
from volume_io import EXTENT_BYTES, FRAGMENT_BYTES, write_extents

EXTENT_COUNT = 192
SINGLE_DISK_EXTENT_COUNT = 96  # For the cluster with one disk per machine.


def list_data_chunks(disk):
    return {chunk_id for (chunk_id, _), size in list_fragments(disk["path"]).items() if size >= FRAGMENT_BYTES}


def test_rebuild_beside_a_small_machine_is_balanced_optimally(start_cluster):
    cluster = start_cluster(machine_count=13, disks_per_machine=2)
    for disk in list_machine_disks(cluster, ["node0"]):
        cluster.run_command("disk", "reweight", disk["id"], "--weight", 128 * MIB)
    cluster.run_command("disk", "rebalance", "--wait")
    write_extents(cluster.create_volume("vm", EXTENT_COUNT * EXTENT_BYTES), EXTENT_COUNT)
    wait_for_stable_health(cluster)
    disks, failed_disk = cluster.get_disks(), find_disk(cluster, "node1")
    chunks_by_disk = {disk_id: list_data_chunks(disk) for disk_id, disk in disks.items()}
    lost_chunks = chunks_by_disk[failed_disk["id"]]
    machines = {disk["machine"] for disk in disks.values()}
    omission_counts = Counter(machine for chunk_id in lost_chunks for machine in machines - {
        disk["machine"] for disk_id, disk in disks.items() if chunk_id in chunks_by_disk[disk_id]})
    del disks[failed_disk["id"]]
    total_weight = sum(disk["weight"] for disk in disks.values())
    shares = {disk_id: len(lost_chunks) * disk["weight"] / total_weight for disk_id, disk in disks.items()}

    def is_ratio_feasible(ratio):
        """A fragment goes to the machine that its stripe omits, or to the machine of the failed disk."""
        capacities = Counter()
        for disk_id, disk in disks.items():
            capacities[disk["machine"]] += math.floor(ratio * shares[disk_id])
        return (omission_counts - capacities).total() <= capacities[failed_disk["machine"]]

    time_rebuild(cluster, failed_disk["id"], "fail", timeout_seconds=120)
    counts = {disk_id: len(list_data_chunks(disk) - chunks_by_disk[disk_id]) for disk_id, disk in disks.items()}
    assert sum(counts.values()) == len(lost_chunks)
    max_ratio = max(counts[disk_id] / shares[disk_id] for disk_id in disks)
    print(f"{max_ratio=:.2f}")
    assert max_ratio <= 2 or not is_ratio_feasible(max_ratio - 1e-6), f"{counts=} {omission_counts=}"


@mark_known_defect("most stripes leave out the same machine, which is then their only target", depends_on_timing=True)
def test_no_disk_takes_over_twice_its_share_beside_a_small_machine(start_cluster):
    """P7 without its exception for unequal weights. No plan meets it: journal/design/rebuild-balance.md."""
    cluster = start_cluster(machine_count=13)
    cluster.run_command("disk", "reweight", find_disk(cluster, "node0")["id"], "--weight", 128 * MIB)
    cluster.run_command("disk", "rebalance", "--wait")
    write_extents(cluster.create_volume("vm", SINGLE_DISK_EXTENT_COUNT * EXTENT_BYTES), SINGLE_DISK_EXTENT_COUNT)
    wait_for_stable_health(cluster)

    disks_before = read_settled_disks(cluster)
    time_rebuild(cluster, find_disk(cluster, "node1")["id"], "fail", timeout_seconds=120)
    max_ratio = max(share.share_ratio for share in compute_shares(disks_before, read_settled_disks(cluster)))
    assert_promise(max_ratio <= 2, f"a disk wrote {max_ratio:.1f} times its fair share")
