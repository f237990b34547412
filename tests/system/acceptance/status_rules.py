"""Status agrees with what the clients experienced, and with the faults."""

import bisect
import itertools
import math

from tests.system.acceptance.availability_rules import DETECTION_SECONDS
from tests.system.acceptance.record import FAULT_MARGIN_SECONDS, WRITE_COMMANDS

# A gateway reports a wait of 3 s within another 1.25 s, and a failure for 5 s.
WAIT_REPORT_SECONDS = 5
FAILURE_REPORT_SECONDS = (2, 4)
# A gateway that is writable again reports that within this time.
RECOVERY_REPORT_SECONDS = 5
# A leader is new for 4 s, and may be cut off until 3 s after the machines have reconnected.
RECONNECT_SECONDS = 5
# Two rounds of probes, of which each can time out for two members.
PROCESS_DETECTION_SECONDS = 10
PROCESS_PROBLEMS = {"gateway": "gateway {} is silent", "controller": "the controller at", "etcd": "the etcd member at"}
FRAGMENT_COUNT = 12
DATA_FRAGMENT_COUNT = 8


def list_samples(record, start, end):
    first_index = bisect.bisect(record.samples, start, key=lambda sample: sample.start)
    return record.samples[first_index:bisect.bisect(record.samples, end, key=lambda sample: sample.end)]


def has_problem(sample, text):
    return any(text in problem for problem in sample.problems)


def check_hidden_symptoms(record, report):
    """While a request waits, and after one has failed, health is not `ok` or a problem names its gateway."""
    for request in record.requests:
        samples = list_samples(record, request.start + WAIT_REPORT_SECONDS, request.end)
        if request.result in ("ENOSPC", "EIO"):
            samples += list_samples(record, *(request.end + seconds for seconds in FAILURE_REPORT_SECONDS))
        for sample in samples:
            report.figures["samples compared with a waiting or failed request"] += 1
            if sample.health == "ok" and not has_problem(sample, f"gateway {request.gateway} "):
                report.add_violation("status hides a waiting or failed request", f"at {sample.start}: {request}")


def is_outage_disproved(record, start, end):
    nearby = [write for write in record.requests if write.command in WRITE_COMMANDS
              and write.end > start - RECOVERY_REPORT_SECONDS and write.start < end + 1]
    has_both_sides = any(write.end < start - 1 for write in nearby) and any(write.start > end for write in nearby)
    return has_both_sides and all(write.result == "ok" and write.end - write.start < 1 for write in nearby)


def may_leader_lack_heartbeats(record, sample):
    """Whether the leader of `sample` is new, or a fault may have cut it off from the machines."""
    start = sample.start - RECONNECT_SECONDS
    previous_samples = list_samples(record, -math.inf, start)
    is_new = not previous_samples or previous_samples[-1].term != sample.term
    return is_new or any(fault.target == sample.leader for fault in record.find_faults(start, sample.end, "controller"))


def check_false_outages(record, report):
    """Health denies writes only near a write that failed or took over a second, or is unknown for a listed cause."""
    for sample in record.samples:
        if sample.health in ("ok", "degraded") or not is_outage_disproved(record, sample.start, sample.end):
            continue
        if "health" not in sample.unknown_fields:
            report.add_violation("status reports an outage that no client had", f"at {sample.start}: {sample.problems}")
        elif may_leader_lack_heartbeats(record, sample):
            report.figures["samples of a new or cut-off leader with unknown health"] += 1
        else:
            report.add_violation("health is unknown without a cause", f"at {sample.start}: {sample.problems}")


def check_stopped_processes(record, report):
    for fault in record.faults:
        if fault.role not in PROCESS_PROBLEMS or fault.kind not in ("kill", "pause"):
            continue
        # Each leader detects the fault anew.
        samples = list_samples(record, fault.start + fault.transition_seconds[0],
                               fault.end - fault.transition_seconds[1] - FAULT_MARGIN_SECONDS)
        for _, (first, *others) in itertools.groupby(samples, lambda sample: sample.term):
            for sample in others:
                if sample.start > first.end + PROCESS_DETECTION_SECONDS and not has_problem(
                        sample, PROCESS_PROBLEMS[fault.role].format(fault.target)):
                    report.add_violation("status hides a stopped process", f"at {sample.start}: {fault}")


def check_tolerated_failures(record, report):
    for start, end, _, running_count in record.list_stopped_intervals():
        max_count = max(0, min(running_count, FRAGMENT_COUNT - 1) - DATA_FRAGMENT_COUNT)
        for _, (first, *others) in itertools.groupby(list_samples(record, start, end), lambda sample: sample.term):
            for sample in others:
                if sample.start > first.end + DETECTION_SECONDS and sample.tolerated_failure_count > max_count:
                    report.add_violation("status overstates the redundancy",
                                         f"{sample.tolerated_failure_count} at {sample.start}, {running_count} ran")


def check_progress(record, report):
    def list_rebuilds(sample):
        return {problem for problem in sample.problems if "not all rebuilt yet" in problem}

    for earlier, later in itertools.pairwise(record.samples):
        if set() < list_rebuilds(later) <= list_rebuilds(earlier) and later.progress < earlier.progress:
            report.add_violation("progress fell without a new failure",
                                 f"from {earlier.progress} to {later.progress} at {later.start}")
