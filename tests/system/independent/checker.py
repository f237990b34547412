"""Checks a recorded history against the promises. The exit status is 1 if any is violated."""

import argparse
import collections
import concurrent.futures
import json
import sys
import urllib.parse

import numpy

from tests.system.acceptance.availability_rules import find_documented_cause
from tests.system.acceptance.record import Fault, Record, Request
from tests.system.independent.history_file import (
    ABANDONED, CORRUPT_ID, DISCONNECTED, READ_KINDS, SECTOR_SIZE, ZERO_ID, expand_runs, load_history)
from tests.system.independent.linearizability import check_linearizability

MAX_PRINTED_VIOLATIONS = 10


def count_sectors(operation):
    return sum(sector_count for sector_count, _ in operation.runs)


def describe_operation(operation):
    return (f"{operation.kind} of {count_sectors(operation)} sectors at sector {operation.first_sector} of volume "
            f"{operation.volume}, {operation.start:.3f}..{operation.end:.3f}, {operation.uri}")


def check_contents(operations):
    return [f"P3: corrupt or misplaced data in the {describe_operation(operation)}" for operation in operations
            if operation.kind == "read" and any(write_id == CORRUPT_ID for _, write_id in operation.runs)]


def list_overlapping_windows(operation, windows):
    return [window for window in windows if window.start <= operation.end and operation.start <= window.end]


def check_write_stalls(operations, windows, max_seconds):
    """A write takes at most `max_seconds`, except during a fault that permits errors.

    There, only the gateway's write timeout bounds it, because a takeover or a paused gateway adds its own time.
    """
    return [f"progress: over {max_seconds} s for the {describe_operation(operation)}" for operation in operations
            if operation.kind in ("write", "trim", "zero") and operation.end - operation.start > max_seconds
            and not any(window.permitted_errors for window in list_overlapping_windows(operation, windows))]


def has_documented_cause(operation, faults, gateway_names):
    """Whether the external `faults` allow the error. `gateway_names` maps HOST:PORT to a fault's target."""
    uri = urllib.parse.urlsplit(operation.uri)
    gateway = gateway_names.get(uri.netloc.rpartition("@")[2], uri.hostname)
    record = Record([("history", {"name": operation.volume, "origin": None})], faults)
    start, end = operation.start + operation.unix_time_offset, operation.end + operation.unix_time_offset
    result = "closed" if operation.error == DISCONNECTED else operation.error
    return bool(find_documented_cause(record, Request(operation.volume, gateway, operation.kind, start, end, result)))


def check_errors(operations, windows, faults=(), gateway_names=None):
    """A read fails only with EIO and a write only with ENOSPC, and only during a fault that permits it."""
    violations = []
    for operation in operations:
        if not operation.error:
            continue
        promise, documented_error = ("P4", "EIO") if operation.kind == "read" else ("P5", "ENOSPC")
        overlapping = list_overlapping_windows(operation, windows)
        is_permitted = (any(operation.error in window.permitted_errors for window in overlapping)
                        or has_documented_cause(operation, faults, gateway_names or {}))
        if not is_permitted or operation.error not in (documented_error, DISCONNECTED, ABANDONED):
            violations.append(f"{promise}: error {operation.error} in the {describe_operation(operation)}, during "
                              f"{[window.name for window in overlapping]}")
    return violations


def check_refusals(operations, windows):
    return [f"P1/P5: acknowledged with fewer than 10 machines: {describe_operation(operation)}"
            for window in windows if window.is_below_write_quorum for operation in operations
            if operation.kind == "write" and not operation.error
            and window.start <= operation.start and operation.end <= window.end]


def check_snapshot_order(operations):
    """A snapshot that has a write also has each write that was acknowledged before that one was sent.

    The snapshots of a group, which have the same start and end, count as one.
    """
    writes = [operation for operation in operations if operation.kind == "write"]
    writes_by_id = {write.runs[0][1]: write for write in writes}
    snapshots = [operation for operation in operations if operation.kind == "snapshot"]
    violations = []
    for snapshot in snapshots:
        write_ids = expand_runs(snapshot.runs)
        included = [writes_by_id[write_id] for member in snapshots
                    if (member.start, member.end) == (snapshot.start, snapshot.end)
                    for _, write_id in member.runs if write_id in writes_by_id]
        newest_start = max((write.start for write in included), default=0)
        # Writes that ended before the command started are covered by the linearizability check.
        for write in writes:
            if write.volume != snapshot.volume or write.error or not snapshot.start <= write.end < newest_start:
                continue
            covered_ids = numpy.unique(write_ids[write.first_sector:write.first_sector + count_sectors(write)])
            stored = [writes_by_id[write_id] for write_id in covered_ids.tolist() if write_id in writes_by_id]
            if any(not older.error and older.end < write.start for older in stored):
                violations.append(f"snapshot: the {describe_operation(snapshot)} has a write sent at "
                                  f"{newest_start:.6f}, but lacks the earlier {describe_operation(write)}")
    return violations


def check_coverage(volume, operations):
    """A history proves durability only if every written sector was read after the last write had finished."""
    writes = [operation for operation in operations if operation.kind not in READ_KINDS]
    if not any(not write.error and any(write_id != ZERO_ID for _, write_id in write.runs) for write in writes):
        return [f"coverage: volume {volume} has no acknowledged write"]
    last_write_end = max(write.end for write in writes)
    is_unread = numpy.zeros(max(write.first_sector + count_sectors(write) for write in writes), dtype=bool)
    for write in writes:
        is_unread[write.first_sector:write.first_sector + count_sectors(write)] = True
    for read in operations:
        if read.kind == "read" and not read.error and read.start >= last_write_end:
            is_unread[read.first_sector:read.first_sector + count_sectors(read)] = False
    if is_unread.any():
        return [f"coverage: {is_unread.sum()} sectors of volume {volume} were not read after the last write"]
    return []


def check_volume(volume, operations):
    return check_contents(operations) + check_linearizability(operations) + check_coverage(volume, operations)


def check_history(operations, windows, faults=(), gateway_names=None):
    """Returns the messages of all violations."""
    if not operations:
        return ["coverage: the history has no operations"]
    operations_by_volume = collections.defaultdict(list)
    for operation in operations:
        operations_by_volume[operation.volume].append(operation)
    with concurrent.futures.ProcessPoolExecutor(min(4, len(operations_by_volume))) as executor:
        results = executor.map(check_volume, operations_by_volume.keys(), operations_by_volume.values())
        violations = [violation for result in results for violation in result]
    return (violations + check_snapshot_order(operations) + check_refusals(operations, windows)
            + check_errors(operations, windows, faults, gateway_names))


def print_report(operations, violations):
    outcomes = collections.Counter((operation.kind, operation.error or "ok") for operation in operations)
    written_bytes = SECTOR_SIZE * sum(
        count_sectors(operation) for operation in operations if operation.kind == "write" and not operation.error)
    print(f"{len(operations)} operations, {written_bytes >> 20} MiB written:",
          ", ".join(f"{kind} {outcome} {count}" for (kind, outcome), count in sorted(outcomes.items())))
    counts = collections.Counter()
    for violation in violations:
        promise = violation.partition(":")[0]
        counts[promise] += 1
        if counts[promise] <= MAX_PRINTED_VIOLATIONS:
            print("VIOLATION", violation)
    print(f"FAILED: violations by promise: {dict(counts)}" if violations else "PASSED: no violation", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history_directory")
    parser.add_argument("--faults", type=argparse.FileType(), default=[],
                        help="the log of externally injected faults, in the format of the acceptance check")
    parser.add_argument("--gateway", action="append", default=[], metavar="NAME=HOST:PORT",
                        help="the name in the fault log of the gateway at this address, if it is not HOST")
    arguments = parser.parse_args()
    gateway_names = {address: name for name, _, address in (option.partition("=") for option in arguments.gateway)}
    operations, windows = load_history(arguments.history_directory)
    faults = [Fault(**json.loads(line)) for line in arguments.faults]
    violations = check_history(operations, windows, faults, gateway_names)
    print_report(operations, violations)
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
