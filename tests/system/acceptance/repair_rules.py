"""P6, P7, F1, F2 and F3, from the samples of `strew disk list` and `strew status`."""

import collections
from dataclasses import dataclass

from tests.system.acceptance.record import DESTRUCTIVE_KINDS, FAULT_ROLES

REBUILD_TIMEOUT_SECONDS = 15 * 60
# A disk's counters reach the controller with its next report.
COUNTER_DELAY_SECONDS = 2
MACHINE_GRACE_SECONDS = 300
DISK_GRACE_SECONDS = 60


@dataclass
class Episode:
    """Disk faults in an otherwise healthy cluster, from the sample before them to one after their repair."""
    faults: list
    before: object
    restored: object
    after: object

    def get_increases(self, counter):
        """Maps the IDs of the disks without a fault to the increase of their counter."""
        initial = {disk["id"]: disk[counter] for disk in self.before.disks if disk["state"] == "up"}
        return {disk["id"]: disk[counter] - initial[disk["id"]] for disk in self.after.disks
                if disk["id"] in initial and not any(fault.affects_disk(disk) for fault in self.faults)}

    def get_affected_bytes(self):
        return sum(disk["used_bytes"] for disk in self.before.disks
                   if any(fault.affects_disk(disk) for fault in self.faults))


def find_restored_sample(record, fault, is_restored):
    detected = fault.end if fault.kind != "disk_fail" else next(
        (sample.start for sample in record.samples
         if any(disk["id"] == fault.disk_id and disk["state"] == "failed" for disk in sample.disks)), float("inf"))
    return next((sample for sample in record.samples if sample.start >= detected and is_restored(sample)), None)


def find_episodes(record, kind):
    """Under load, health is often `degraded` for recent writes alone, so an episode ends with the repair instead."""
    for fault in record.faults:
        restored = (fault.role, fault.kind) == ("node", kind) and find_restored_sample(
            record, fault, lambda sample: sample.repair_state == "idle")
        if not restored:
            continue
        before = next((sample for sample in reversed(record.samples) if sample.end < fault.start), None)
        after = next((sample for sample in record.samples if sample.start > restored.end + COUNTER_DELAY_SECONDS), None)
        if before and after and before.rebalance_state == "idle":
            faults = record.find_faults(before.start, after.end, "operator", *FAULT_ROLES)
            if faults[0] is fault and all((other.role, other.kind) == ("node", kind) for other in faults):
                yield Episode(faults, before, restored, after)


def check_rebuild_times(record, report):
    for fault in record.faults:
        if fault.kind == "disk_fail":
            restored = find_restored_sample(record, fault, lambda sample: sample.health == "ok")
            if not restored or restored.end - fault.start > REBUILD_TIMEOUT_SECONDS:
                report.add_violation("P6 redundancy did not return in 15 minutes", fault)


def check_balance(episode, report):
    """A fair share is the disk's part of the surviving weight, without a minimum and for any number of machines."""
    disks = {disk["id"]: disk for disk in episode.before.disks}
    written, read = episode.get_increases("repair_written_bytes"), episode.get_increases("repair_read_bytes")
    if not sum(written.values()) or not sum(read.values()):
        return report.add_violation("P6 health is ok without a rebuild", episode.faults)
    machine_reads, machine_weights = collections.Counter(), collections.Counter()
    for disk_id in written:
        machine_reads[disks[disk_id]["machine"]] += read[disk_id]
        machine_weights[disks[disk_id]["machine"]] += disks[disk_id]["weight"]
    write_ratio = max(count / disks[disk_id]["weight"] for disk_id, count in written.items()) \
        * machine_weights.total() / sum(written.values())
    read_ratio = max(machine_reads.values()) * len(machine_weights) / machine_reads.total()
    amplification = sum(read.values()) / sum(written.values())
    summary = (f"{len(machine_weights)} machines, {sum(written.values()) >> 20} MiB in "
               f"{episode.restored.end - episode.faults[0].start:.1f} s, busiest disk wrote {write_ratio:.2f} shares, "
               f"busiest machine read {read_ratio:.2f} shares, {amplification:.2f} bytes read per byte")
    report.figures[f"rebuild of disk {episode.faults[0].disk_id}"] = summary
    report.figures["single disk rebuilds"] += 1
    report.figures["rebuilds that read less than Reed-Solomon"] += amplification < 6
    if write_ratio > 2:
        report.add_violation("P7 disk took more than twice its share", f"{summary}: {written}")
    if read_ratio > 2:
        report.add_violation("F1 machine read more than twice its share", f"{summary}: {machine_reads}")


def check_moved_bytes(episode, limit_ratio, report):
    moved_bytes = sum(episode.get_increases("repair_written_bytes").values())
    affected_bytes = episode.get_affected_bytes()
    name = f"{episode.faults[0].kind} of {[fault.disk_id or fault.target for fault in episode.faults]}"
    report.figures[f"bytes moved per byte held, {name}"] = round(moved_bytes / affected_bytes, 3)
    if moved_bytes > limit_ratio * affected_bytes:
        report.add_violation("F2 needless data movement", f"{name}: {moved_bytes} bytes for {affected_bytes} held")


def check_episodes(record, report):
    for episode in find_episodes(record, "disk_fail"):
        check_moved_bytes(episode, 1.25, report)
        if len(episode.faults) == 1:
            check_balance(episode, report)
        else:
            report.figures["double disk failures"] += 1
    for episode in (*find_episodes(record, "disk_pause"), *find_episodes(record, "pause")):
        check_moved_bytes(episode, 0.1, report)
        report.figures["isolated pauses"] += 1


def may_fail_disk(fault, disk):
    grace_seconds = DISK_GRACE_SECONDS if fault.disk_id else MACHINE_GRACE_SECONDS
    return fault.affects_disk(disk) and (fault.kind in DESTRUCTIVE_KINDS or fault.end - fault.start > grace_seconds)


def check_disk_states(record, report):
    previous_disks = {}
    for sample in record.samples:
        for disk in sample.disks:
            previous = previous_disks.get(disk["id"], disk | {"state": "up"})
            previous_disks[disk["id"]] = disk
            if disk["state"] == "failed" != previous["state"] and not any(
                    fault.start < sample.end and may_fail_disk(fault, disk) for fault in record.faults):
                report.add_violation("F2 intact disk was failed", f"{disk} at {sample.start}")
            if any(disk[counter] < previous[counter] for counter in ("repair_read_bytes", "repair_written_bytes")):
                report.add_violation("repair counter decreased", f"from {previous} to {disk} at {sample.start}")


def check_rebuild_latency(record, report):
    for episode in find_episodes(record, "disk_fail"):
        latencies = sorted(request.end - request.start for request in record.requests
                           if episode.faults[0].start < request.start < episode.restored.end)
        p99_seconds = latencies[len(latencies) * 99 // 100] if latencies else float("inf")
        report.figures[f"client p99 (s) in the rebuild of disk {episode.faults[0].disk_id}"] = round(p99_seconds, 3)
        # This explains a miss on an overloaded test machine, and does not excuse it.
        report.figures[f"delay (s) of the recorder in the rebuild of disk {episode.faults[0].disk_id}"] = round(sum(
            delay.end - delay.start for delay in record.events["recorder_delay"]
            if episode.faults[0].start < delay.end and delay.start < episode.restored.end), 3)
        if p99_seconds >= 1:
            report.add_violation("F3 rebuild starves clients", f"p99 is {p99_seconds} s after {episode.faults}")
