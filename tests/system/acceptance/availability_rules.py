"""P1, P4, P5 and the documented availability: which requests must fail, which may fail, and what status must say."""

import dataclasses

from tests.system.acceptance.record import FAULT_ROLES, WRITE_COMMANDS

WRITE_QUORUM = 10
# A takeover ends, and has closed connections, this long after the fault that caused it.
TAKEOVER_SECONDS = 10
# The gateway's timeouts are 20 s and 25 s.
REPLY_TIMEOUT_SECONDS = 35
DETECTION_SECONDS = 4


def check_write_quorum(record, report):
    for start, end, stopped_count, running_count in record.list_stopped_intervals():
        for request in record.requests:
            if request.command == "write" and request.result == "ok" and running_count < WRITE_QUORUM:
                report.figures["writes that waited for 10 machines"] += request.start < end < request.end
            if not start < request.start <= request.end < end:
                continue
            if request.command == "write" and request.result == "ok" and running_count < WRITE_QUORUM:
                report.add_violation("P1 acknowledged without 10 machines", f"{running_count} ran: {request}")
            elif request.command == "write" and request.result == "ok" and running_count == WRITE_QUORUM:
                report.figures["writes acknowledged with exactly 10 machines"] += 1
            elif request.command == "read" and request.result == "ok" and stopped_count == 4:
                report.figures["reads with 4 machines stopped"] += 1


def find_documented_cause(record, request):
    """Returns the limit in docs/guarantees.md or docs/nbd.md that allows the request to fail, or None."""
    impaired_count = record.count_impaired_machines(request.start, request.end)
    gateway_faults = record.find_faults(request.start - TAKEOVER_SECONDS, request.end, "gateway")
    own_faults = [fault for fault in gateway_faults if fault.target == request.gateway]
    has_control_outage = any(
        len({fault.target for fault in record.find_faults(request.start, request.end, role)}) >= count
        for role, count in (("controller", 3), ("etcd", 2)))
    may_be_detached = record.histories[request.history].origin is not None
    if impaired_count > 4:
        return "more than 4 machines are impaired"
    if request.command in WRITE_COMMANDS and request.result != "closed" and impaired_count > 2:
        return "more than 2 machines are impaired"
    if request.result == "closed":
        return "a gateway has a fault" if gateway_faults else None
    if own_faults and (request.command == "connect" or any(fault.end - fault.start > 15 for fault in own_faults)):
        return "its gateway has a fault"
    if has_control_outage and (gateway_faults or may_be_detached):
        return "a takeover or attach needs the control plane"
    if impaired_count > 2 and record.find_faults(request.start - 60, request.end, "gateway"):
        return "a takeover with more than 2 impaired machines may be undecidable"
    return None


def check_errors(record, report):
    for request in record.requests:
        if request.result == "ok":
            continue
        if request.result in ("timeout", "malformed"):
            report.add_violation("request without a valid reply", request)
        elif request.command in WRITE_COMMANDS and request.result not in ("ENOSPC", "closed"):
            report.add_violation("P5 write error is not retryable", request)
        elif cause := find_documented_cause(record, request):
            result = "failed" if request.command == "connect" else request.result
            report.figures[f"allowed: {request.command} {result}, {cause}"] += 1
            report.figures["writes refused with ENOSPC"] += request.result == "ENOSPC"
        elif request.command == "read" and request.result != "closed":
            report.add_violation("P4 read failed", request)
        else:
            report.add_violation("request failed within the tolerated faults", request)


def check_client_records(record, report):
    """A client stays listed after its last connection only if it was disconnected, or its close was not reported.

    One that connected in a control outage leaves the volume's flag, and no record of its own.
    """
    for stale in record.events["stale_clients"]:
        histories = {name for name, history in record.histories.items() if history.volume == stale.volume}
        requests = [request for request in record.requests if request.history in histories and request.end < stale.end]
        first_start = min((request.start for request in requests), default=stale.start)
        was_disconnected = any(request.result in ("closed", "timeout")
                               or request.command == "connect" and request.result != "ok" for request in requests)
        has_connected_in_outage = any(request.command == "connect"
                                      and record.find_faults(request.start, request.end, "controller", "etcd")
                                      for request in requests)
        if has_connected_in_outage and all("while no controller answered" in client for client in stale.clients):
            report.figures["allowed: a client of a control outage leaves a flag"] += 1
        elif (was_disconnected or record.find_faults(first_start - TAKEOVER_SECONDS, stale.end, "gateway")
              or record.find_faults(stale.start - DETECTION_SECONDS, stale.end, "controller", "etcd")):
            report.figures["allowed: a disconnected client stays listed"] += 1
        else:
            report.add_violation("a client that closed its connections stays listed", stale)


def check_recovery(record, report):
    """After the faults, nothing has crashed, all data is readable, volumes take writes and `strew verify` passes."""
    for failure in record.events["failure"]:
        report.add_violation("no progress or unexpected exit", failure.message)
    if not any(command.is_ok for command in record.find_commands("verify")):
        report.add_violation("strew verify did not pass", record.find_commands("verify"))
    scan_starts = [scan.start for scan in record.events["final_scan"]] or [float("inf")]
    final_requests = [request for request in record.requests
                      if request.start > scan_starts[0] and request.result == "ok"]
    for history in record.histories.values():
        requests = [request for request in final_requests if request.history == history.name]
        read_units = {unit for request in requests if request.command == "read" and request.start > scan_starts[-1]
                      for unit in range(request.first, request.first + request.count)}
        if not history.origin and len(read_units) < history.unit_count:
            report.add_violation("P2 final scan is incomplete", f"{history.name}: {len(read_units)} units")
        if not history.origin and not any(request.command == "write" for request in requests):
            report.add_violation("P5 writes did not resume", history.name)


def check_health(record, report):
    report.figures.update(f"samples without a fault, health {sample.health}" for sample in record.samples
                          if not record.find_faults(sample.start - TAKEOVER_SECONDS, sample.end, *FAULT_ROLES))
    for start, end, stopped_count, running_count in record.list_stopped_intervals():
        forbidden = ("ok", "degraded") if running_count < WRITE_QUORUM else ("ok",)
        for sample in record.samples:
            if start + DETECTION_SECONDS < sample.start and sample.end < end and sample.health in forbidden:
                report.add_violation("status hides a fault",
                                     f"{sample.health} at {sample.start} with {stopped_count} machines stopped")


def has_own_gateway_fault(record, request):
    return any(fault.target == request.gateway for fault in record.find_faults(request.start, request.end, "gateway"))


def may_stall(record, request):
    """A stall needs a cause in its first 10 s: one that allows an error, or a takeover that awaits an election."""
    request = dataclasses.replace(request, end=request.start + TAKEOVER_SECONDS, result="ok")
    roles = {fault.role for fault in record.find_faults(request.start, request.end, *FAULT_ROLES)}
    return has_own_gateway_fault(record, request) or find_documented_cause(record, request) or (
        "gateway" in roles and roles & {"controller", "etcd"})


def check_reply_times(record, report):
    for request in record.requests:
        seconds = request.end - request.start
        if seconds > TAKEOVER_SECONDS and not may_stall(record, request):
            report.add_violation(f"stall of over {TAKEOVER_SECONDS} s", request)
        if seconds < 0.1 or has_own_gateway_fault(record, request):
            continue
        if seconds > REPLY_TIMEOUT_SECONDS and request.command != "connect":
            report.add_violation("reply after the gateway's timeout", request)
        # The 100 ms target assumes idle processors and an idle client, so it is reported and not judged.
        faults = record.find_faults(request.start, request.end, *FAULT_ROLES)
        if len(faults) <= 1 and not record.histories[request.history].origin:
            name = f"longest request (s) with {f'{faults[0].role} {faults[0].kind}' if faults else 'no fault'}"
            report.figures[name] = max(report.figures[name], round(seconds, 2))
