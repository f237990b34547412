"""P2, P3 and the snapshot guarantees: which values a read or a snapshot may show.

Each unit is a register, and each write has a unique value, so linearizability needs no search (Gibbons and Korach): a
value holds from the earliest end to the latest start of its requests, and no two values may each precede the other.
Only zeros are ambiguous. A read of zeros with several possible sources is checked against the most favorable one.
"""

import bisect
import collections
import itertools
import math

from tests.system.acceptance.content import CORRUPT, ZERO
from tests.system.acceptance.record import WRITE_COMMANDS, Request


class Register:
    """The writes of one unit."""

    def __init__(self, initial_value, writes):
        initial_write = Request("", "", "write", -math.inf, -math.inf, "ok", value=initial_value)
        self.writes = [initial_write, *sorted(writes, key=lambda write: write.start)]
        self.acknowledged = [write for write in self.writes if write.result == "ok"]
        self._starts = [write.start for write in self.acknowledged]
        ends = (write.end for write in reversed(self.acknowledged))
        self._earliest_ends = list(itertools.accumulate(ends, min, initial=math.inf))[::-1]
        self._by_value = {write.value: write for write in self.writes}
        self._zero_writes = [write for write in self.writes if write.value == ZERO]
        self._latest_zero_expiries = list(itertools.accumulate(map(self.get_expiry, self._zero_writes), max))

    def get_expiry(self, write):
        """Returns when a write that was sent after the end of `write` was first acknowledged.

        This also bounds a write that got an error or whose connection the gateway closed.
        """
        return math.inf if write.result == "timeout" else self._earliest_ends[bisect.bisect(self._starts, write.end)]

    def find_sources(self, value, start, end):
        """Returns the writes of `value` that may be current at some instant of the interval."""
        if value == ZERO:
            candidates = self._zero_writes[bisect.bisect_left(self._latest_zero_expiries, start):
                                           bisect.bisect(self._zero_writes, end, key=lambda write: write.start)]
        else:
            candidates = [self._by_value[value]] if value in self._by_value else []
        return [write for write in candidates if write.start <= end and self.get_expiry(write) >= start]

    def explain_value(self, value, read):
        """Returns the rule that a value without a source violates, and the evidence."""
        if value == CORRUPT:
            return "P3 torn or corrupt data", ""
        write = self._by_value.get(value)
        if write is None or (value != ZERO and write.start > read.end):
            return "P3 value that was not written", ""
        newest = [other for other in self.acknowledged if other.end < read.start][-1]
        return "P2 acknowledged write is missing", f"from {write} instead of {newest}"


def get_acknowledgement_time(write):
    return write.end if write.result == "ok" else math.inf


def find_inversion(zones, probes):
    """A zone is (earliest end, latest start, request). Returns the requests of two that each precede the other.

    `probes` are compared with the zones of other values than zero, and not with each other.
    """
    def find_conflict(sorted_zones, queries):
        ends = [zone[0] for zone in sorted_zones]
        latest = list(itertools.accumulate(sorted_zones, lambda left, right: left if left[1] > right[1] else right))
        for limit, (end, start, request) in queries:
            count = min(limit, bisect.bisect_left(ends, start))
            if count and latest[count - 1][1] > end:
                return latest[count - 1][2], request

    zones = sorted(zones, key=lambda zone: zone[0])
    return find_conflict(zones, enumerate(zones)) or find_conflict(
        [zone for zone in zones if zone[2].value != ZERO], ((math.inf, probe) for probe in probes))


def find_late_failed_write(zones):
    """Returns a failed write and a later acknowledged one whose value was current first."""
    for _, latest_start, failed in zones:
        if failed.result not in ("ok", "timeout"):
            for earliest_end, _, write in zones:
                if write.result == "ok" and write.start > failed.end and earliest_end < latest_start:
                    return failed, write
    return None


def check_register(register, reads, location, report):
    """`reads` has pairs of request and value."""
    zones = {write: [write.end, write.start, write] for write in register.acknowledged}
    probes = []
    for read, value in reads:
        sources = register.find_sources(value, read.start, read.end)
        if not sources:
            rule, evidence = register.explain_value(value, read)
            report.add_violation(rule, f"{location}: {read} returned {value} {evidence}")
        elif len(sources) == 1:
            zone = zones.setdefault(sources[0], [math.inf, sources[0].start, sources[0]])
            zone[0], zone[1] = min(zone[0], read.end), max(zone[1], read.start)
        else:
            probes.append((min(read.end, max(map(get_acknowledgement_time, sources))), read.start, read))
    if inversion := find_inversion(zones.values(), probes) or find_late_failed_write(zones.values()):
        report.add_violation("P3 not linearizable", f"{location}: the reads give no order for {inversion}")


def list_runs(request):
    """Yields (first unit, end unit, value)."""
    first = request.first
    for value, count in request.runs or [(request.value, request.count)]:
        yield first, first + count, value
        first += count


def extract_content(history, requests):
    """Returns the value that each unit had in its first read, or None for a unit that was not read."""
    values = [None] * history.unit_count
    for request in reversed(requests):
        if request.command == "read":
            for first, end, value in list_runs(request):
                values[first:end] = [value] * (end - first)
    return values


def narrow_instants(instants, register, value, command):
    """Returns the parts of the intervals `instants` in which a snapshot may have captured `value`."""
    sources = register.find_sources(value, command.start, command.end)
    parts = {(max(start, write.start), min(end, register.get_expiry(write)))
             for start, end in instants for write in sources}
    return [(start, end) for start, end in parts if start <= end]


def check_history(history, requests, contents, snapshot_commands, report):
    """Adjacent units with the same requests and values are checked once."""
    initial = contents[history.origin] if history.origin else [ZERO] * history.unit_count
    snapshots = {command.arguments[3]: command for command in snapshot_commands if command.arguments[3] in contents}
    boundaries = {0} | {unit for request in requests for run in list_runs(request) for unit in run[:2]}
    for values in (initial, *(contents[name] for name in snapshots)):
        boundaries.update(unit for unit in range(1, len(values)) if values[unit] != values[unit - 1])
    units = sorted(boundaries - {history.unit_count})
    writes, reads = [[] for _ in units], [[] for _ in units]
    for request in requests:
        for first, end, value in list_runs(request):
            lists, entry = (reads, (request, value)) if request.command == "read" else (writes, request)
            for unit_entries in lists[bisect.bisect_left(units, first):bisect.bisect_left(units, end)]:
                unit_entries.append(entry)
    instants = {name: [(command.start, command.end)] for name, command in snapshots.items()}
    for unit, unit_writes, unit_reads in zip(units, writes, reads):
        register, location = Register(initial[unit], unit_writes), f"{history.name} unit {unit}"
        check_register(register, unit_reads, location, report)
        for name, previous in instants.items():
            if previous and (value := contents[name][unit]) is not None:
                instants[name] = narrow_instants(previous, register, value, snapshots[name])
                if not instants[name]:
                    report.add_violation("snapshot is not of one instant",
                                         f"{location}: {name} has {value}; the lower units allow {previous}")
    report.figures["snapshots checked"] += len(snapshots)


def check_consistency(record, report):
    """A snapshot's content is what its first clone or rollback showed. All later ones must start from that."""
    requests = collections.defaultdict(list)
    for request in record.requests:
        if request.command in WRITE_COMMANDS or (request.command == "read" and request.result == "ok"):
            requests[request.history].append(request)
    contents = {}
    for history in record.histories.values():
        if history.origin and history.origin not in contents:
            contents[history.origin] = extract_content(history, requests[history.name])
    snapshot_commands = [command for command in record.find_commands("snapshot", "create") if command.is_ok]
    for history in record.histories.values():
        commands = [command for command in snapshot_commands if command.history == history.name]
        check_history(history, requests[history.name], contents, commands, report)
