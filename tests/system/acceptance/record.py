"""The checker's input: the recorder's file and a fault log. Both have one JSON object per line, and Unix times."""

import collections
import json
from dataclasses import dataclass, field
from types import SimpleNamespace

# The time of a fault is known only this exactly.
FAULT_MARGIN_SECONDS = 1
WRITE_COMMANDS = ("write", "trim", "zero")
FAULT_ROLES = ("node", "gateway", "controller", "etcd")
STOPPING_KINDS = ("kill", "power_loss", "pause", "erase", "isolation")
DESTRUCTIVE_KINDS = ("erase", "disk_fail", "disk_corrupt")


@dataclass(slots=True, eq=False)
class Request:
    history: str
    gateway: str
    command: str
    start: float
    end: float
    result: str
    first: int = 0
    count: int = 0
    value: int = 0  # What a write, trim or zero stores.
    runs: list | tuple = ()  # What a read returned, as [value, unit count].


@dataclass(frozen=True)
class Fault:
    """`kind` is one of the kinds above, or partition (partial or one-way), disk_pause or disk_slow.

    `role` is node, gateway, controller or etcd. Role "operator" marks a change of membership, which is no fault.
    """
    kind: str
    role: str
    target: str
    start: float
    end: float
    disk_id: int | None = None
    transition_seconds: tuple = (0, 0)  # How long the target may still run after `start`, and again before `end`.

    def affects_disk(self, disk):
        return self.role == "node" and self.target == disk["machine"] and self.disk_id in (None, disk["id"])


@dataclass
class Report:
    violations: list = field(default_factory=list)  # Of (rule, evidence).
    figures: dict = field(default_factory=collections.Counter)

    def add_violation(self, rule, evidence):
        self.violations.append((rule, evidence))


def read_events(path, event_type=None):
    with open(path) as lines:
        for fields in map(json.loads, lines):
            if (line_type := fields.pop("type")) == event_type or event_type is None:
                yield line_type, fields


class Record:
    def __init__(self, events, faults):
        """`events` has pairs of type and fields."""
        self.faults = sorted(faults, key=lambda fault: fault.start)
        self.events = collections.defaultdict(list)
        for event_type, fields in events:
            self.events[event_type].append((Request if event_type == "request" else SimpleNamespace)(**fields))
        self.requests, self.samples = self.events["request"], self.events["sample"]
        self.histories = {history.name: history for history in self.events["history"]}

    def find_commands(self, *prefix):
        return [command for command in self.events["command"] if tuple(command.arguments[:len(prefix)]) == prefix]

    def find_faults(self, start, end, *roles):
        """Returns the faults that may overlap the interval."""
        return [fault for fault in self.faults if fault.role in roles
                and fault.start - FAULT_MARGIN_SECONDS <= end and start <= fault.end + FAULT_MARGIN_SECONDS]

    def count_impaired_machines(self, start, end):
        """Returns the most machines that may have had a fault at one instant of the interval."""
        instants = [max(start, fault.start) for fault in self.find_faults(start, end, "node")]
        return max((len({fault.target for fault in self.find_faults(instant, instant, "node")})
                    for instant in instants), default=0)

    def list_stopped_intervals(self):
        """Returns (start, end, stopped count, running count) of intervals in which machines certainly did not run."""
        stops = [(fault.start + fault.transition_seconds[0] + FAULT_MARGIN_SECONDS,
                  fault.end - fault.transition_seconds[1] - FAULT_MARGIN_SECONDS, fault.target)
                 for fault in self.faults if fault.role == "node" and fault.kind in STOPPING_KINDS]
        instants = sorted({instant for start, end, _ in stops for instant in (start, end)})
        intervals = []
        for start, end in zip(instants, instants[1:]):
            if stopped := {target for first, last, target in stops if first <= start and end <= last}:
                # Machines are only added, so a later sample has all that existed.
                sample = next((sample for sample in self.samples if sample.start > end), self.samples[-1])
                running = {disk["machine"] for disk in sample.disks} - stopped
                intervals.append((start, end, len(stopped), len(running)))
        return intervals
