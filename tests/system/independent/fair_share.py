"""Checks P7 for one rebuild, from the disks' counters and from the catalogs in their files.

A fragment may be rebuilt only on a machine that holds no other fragment of its chunk. From 16 machines
on, every disk counts as eligible and the bound has no exception. With fewer, a disk may exceed twice its fair share
only if the check proves that no choice of targets keeps all disks one fragment below its ratio, or within twice.
"""

import collections
import itertools

import numpy

from tests.system.disk_catalog import list_fragments

FRAGMENT_COUNT = 12
FRAGMENT_SIZE = 128 * (4096 + 4)  # The repair counters include a CRC32C per block.
MAX_SHARE_RATIO = 2
MIN_UNCONDITIONAL_MACHINE_COUNT = 16

LostFragment = collections.namedtuple("LostFragment", ["size", "eligible_machines"])


def list_lost_fragments(disks, failed_disk):
    """Returns the fragments in the failed disk's file whose chunks have all other fragments on the other disks."""
    survivors = [disk for disk in disks if disk["id"] != failed_disk["id"] and disk["state"] != "failed"]
    holders = collections.defaultdict(dict)
    for disk in survivors:
        for chunk_id, index in list_fragments(disk["path"]):
            holders[chunk_id][index] = disk["machine"]
    machines = {disk["machine"] for disk in survivors}
    lost_fragments = []
    for (chunk_id, lost_index), size in list_fragments(failed_disk["path"]).items():
        occupied_machines = {machine for index, machine in holders[chunk_id].items() if index != lost_index}
        if len(occupied_machines) == FRAGMENT_COUNT - 1:
            lost_fragments.append(LostFragment(size, sorted(machines - occupied_machines)))
    return lost_fragments


def sum_over_subsets(values):
    """`values` has one axis of length 2 for each machine, so that an index is a set of machines."""
    for axis in range(values.ndim):
        values = values.cumsum(axis)
    return values


class Rebuild:
    """`disks_before` and `disks_after` are the output of `strew disk list --json`."""

    def __init__(self, disks_before, disks_after, lost_fragments):
        written_before = {disk["id"]: disk["repair_written_bytes"] for disk in disks_before}
        survivors = [disk for disk in disks_after if disk["state"] != "failed"]
        written = {disk["id"]: disk["repair_written_bytes"] - written_before[disk["id"]] for disk in survivors}
        self.lost_fragments = lost_fragments
        self.is_unconditional = len({disk["machine"] for disk in disks_before}) >= MIN_UNCONDITIONAL_MACHINE_COUNT
        self.machines = sorted({*itertools.chain.from_iterable(lost.eligible_machines for lost in lost_fragments),
                                *(disk["machine"] for disk in survivors
                                  if self.is_unconditional or written[disk["id"]])})
        self.eligible_disks = [disk for disk in survivors if disk["machine"] in self.machines]
        total_weight = sum(disk["weight"] for disk in self.eligible_disks)
        self.fair_shares = {disk["id"]: max(sum(written.values()) * disk["weight"] / total_weight, FRAGMENT_SIZE)
                            for disk in self.eligible_disks}
        self.written_bytes = {disk_id: written[disk_id] for disk_id in self.fair_shares}

    def get_max_ratio(self):
        return max((self.written_bytes[disk_id] / share for disk_id, share in self.fair_shares.items()), default=0)

    def is_impossible(self, ratio):
        """Returns whether some set of machines cannot take the fragments that only it may take, within `ratio` shares.

        It compares the bytes, and for each size the number of fragments that are at least as large.
        """
        def exceeds_capacity(get_demand, get_capacity):
            excess = numpy.zeros([2] * len(self.machines))
            for lost in self.lost_fragments:
                excess[tuple(int(machine in lost.eligible_machines) for machine in self.machines)] += get_demand(lost)
            for disk in self.eligible_disks:
                index = tuple(int(machine == disk["machine"]) for machine in self.machines)
                excess[index] -= get_capacity(ratio * self.fair_shares[disk["id"]])
            return sum_over_subsets(excess).max() > 0

        if self.is_unconditional:
            return False
        return exceeds_capacity(lambda lost: lost.size, lambda capacity: capacity) or any(
            exceeds_capacity(lambda lost: lost.size >= size, lambda capacity: capacity // size)
            for size in {lost.size for lost in self.lost_fragments})

    def check_fair_share(self):
        if not any(self.written_bytes.values()):
            return ["P6: health is ok after a disk failure, but no disk reports rebuilt bytes"]
        if not self.lost_fragments and not self.is_unconditional:
            return ["coverage: the catalogs list no lost fragment, so the eligible disks are unknown"]
        violations = []
        for disk_id, share in self.fair_shares.items():
            ratio = self.written_bytes[disk_id] / share
            if ratio > MAX_SHARE_RATIO and not self.is_impossible(max(MAX_SHARE_RATIO, ratio - FRAGMENT_SIZE / share)):
                violations.append(f"P7: disk {disk_id} wrote {ratio:.2f} times its fair share")
        return violations
