"""Each rule passes a correct hand-made record, and fails a wrong one."""

import pytest

from tests.system.acceptance import (
    availability_rules, checker, consistency_rules, content, coverage_rules, repair_rules, status_rules)
from tests.system.acceptance.record import Fault, Record, Report


def make_history(name="v", origin=None):
    return "history", dict(name=name, volume=name, unit_count=2, unit_bytes=4096, origin=origin)


def make_request(command, start, end, value=0, result="ok", first=0, history="v"):
    fields = {"runs": [[value, 1]]} if command == "read" else {"value": value}
    return "request", dict(history=history, gateway="g", command=command, start=start, end=end, result=result,
                           first=first, count=1, **fields)


def make_command(start, end, *arguments):
    return "command", dict(arguments=arguments, history="v", start=start, end=end, is_ok=True)


def make_sample(start, health="ok", failed_id=None, written=(), read=(), **fields):
    """12 machines with one disk each. Disk 1 is on machine n1, and so on."""
    disks = [dict(id=index, machine=f"n{index}", state="failed" if index == failed_id else "up", weight=1,
                  used_bytes=110, repair_written_bytes=dict(written).get(index, 0),
                  repair_read_bytes=dict(read).get(index, 0)) for index in range(1, 13)]
    return "sample", dict(start=start, end=start, health=health, repair_state="idle", rebalance_state="idle",
                          disks=disks, stored_bytes={}, problems=[], term=1, tolerated_failure_count=0,
                          progress=1, unknown_fields=[], leader="c0") | fields


def stop_machines(count):
    return [Fault("kill", "node", f"n{index + 1}", 0, 100) for index in range(count)]


def find_violations(check_rule, events, faults=()):
    report = Report()
    check_rule(Record([make_history(), *events], faults), report)
    return " | ".join(rule for rule, _ in report.violations)


def assert_violation(expected, actual):
    assert expected in actual if expected else not actual


@pytest.mark.parametrize("expected, result, faults", [
    ("stays listed", "ok", []),
    ("stays listed", "ok", [Fault("kill", "gateway", "g", 0, 10), Fault("kill", "node", "n1", 50, 60)]),
    ("", "ok", [Fault("kill", "gateway", "g", 52, 53)]),
    ("", "closed", []),
])
def test_client_record_needs_a_disconnect(expected, result, faults):
    events = [make_request("read", 50, 51, result=result), ("stale_clients", dict(volume="v", start=55, end=58))]
    assert_violation(expected, find_violations(availability_rules.check_client_records, events, faults))


@pytest.mark.parametrize("expected, connect_start, client", [
    ("", 5, "clients that connected while no controller answered"),
    ("stays listed", 5, "host 127.0.0.1 on gateway g"),
    ("stays listed", 50, "clients that connected while no controller answered"),
])
def test_client_flag_needs_a_connection_in_a_control_outage(expected, connect_start, client):
    events = [make_request("connect", connect_start, connect_start + 1),
              ("stale_clients", dict(volume="v", clients=[client], start=100, end=103))]
    faults = [Fault("kill", "controller", "c", 0, 10)]
    assert_violation(expected, find_violations(availability_rules.check_client_records, events, faults))


def test_damaged_and_misplaced_units_decode_as_corrupt():
    first, second = content.encode_unit(7, 0, 4096), content.encode_unit(8, 0, 4096)
    assert content.decode_units(first + bytes(4096) + first, 0, 4096) == [[7, 1], [0, 1], [content.CORRUPT, 1]]
    for torn in (first[:512] + second[512:], bytes(512) + first[512:], first[:-1] + b"x"):
        assert content.decode_unit(torn, 0) == content.CORRUPT


@pytest.mark.parametrize("expected, requests", [
    ("", [("write", 1, 9, 1), ("read", 2, 3, 0), ("read", 4, 5, 1), ("trim", 10, 11), ("read", 12, 13, 0)]),
    ("", [("write", 1, 2, 1, "ENOSPC"), ("read", 3, 4, 0), ("read", 5, 6, 1)]),
    ("", [("write", 1, 2, 1, "timeout"), ("write", 3, 4, 2), ("read", 5, 6, 1)]),
    ("", [("trim", 1, 20), ("trim", 1, 20), ("write", 2, 3, 1), ("read", 4, 5, 0), ("write", 6, 7, 2)]),
    ("P2", [("write", 1, 2, 1), ("read", 3, 4, 0)]),
    ("P2", [("write", 1, 2, 1), ("trim", 3, 4), ("read", 5, 6, 1)]),
    ("P2", [("write", 1, 2, 1, "closed"), ("write", 3, 4, 2), ("read", 5, 6, 1)]),
    ("P3 torn", [("read", 1, 2, content.CORRUPT)]),
    ("P3 value", [("read", 1, 2, 1), ("write", 3, 4, 1)]),
    ("P3 value", [("write", 1, 2, 1, "ok", 1), ("read", 3, 4, 1)]),
    ("P3 not linearizable", [("write", 1, 9, 1), ("read", 2, 3, 1), ("read", 4, 5, 0)]),
    ("P3 not linearizable", [("write", 1, 3, 1), ("write", 2, 4, 2), ("read", 5, 6, 1), ("read", 7, 8, 2)]),
    ("P3 not linearizable", [("write", 1, 2, 1, "ENOSPC"), ("write", 3, 9, 2), ("read", 4, 5, 2), ("read", 6, 7, 1)]),
    ("P3 not linearizable", [("trim", 1, 2), ("trim", 1, 2), ("write", 3, 9, 1), ("read", 4, 5, 1), ("read", 6, 7, 0)]),
])
def test_register_rules(expected, requests):
    events = [make_request(*request) for request in requests]
    assert_violation(expected, find_violations(consistency_rules.check_consistency, events))


@pytest.mark.parametrize("expected, command_start, first_clone, second_clone", [
    ("", 0, (0, 0), (0, 0)), ("", 0, (1, 0), (1, 0)), ("", 0, (1, 2), (1, 2)),
    ("one instant", 0, (0, 2), (0, 2)), ("one instant", 5, (1, 0), (1, 0)), ("one instant", 0, (3, 2), (3, 2)),
    ("P3 value", 0, (1, 0), (1, 2)),
])
def test_snapshot_rules(expected, command_start, first_clone, second_clone):
    events = [make_command(command_start, 6, "snapshot", "create", "v", "s"), make_request("write", 1, 2, 1),
              make_request("write", 3, 4, 2, first=1), make_request("write", 7, 8, 3)]
    for name, values in (("a", first_clone), ("b", second_clone)):
        events += [make_history(name, "s"), *(make_request("read", 9, 10, value, first=unit, history=name)
                                              for unit, value in enumerate(values))]
    assert_violation(expected, find_violations(consistency_rules.check_consistency, events))


@pytest.mark.parametrize("expected, stopped_count, event", [
    ("", 2, make_request("write", 10, 11)), ("P1", 3, make_request("write", 10, 11)),
    ("", 5, make_request("read", 10, 11, result="EIO")), ("P4", 4, make_request("read", 10, 11, result="EIO")),
    ("", 3, make_request("write", 10, 30, result="ENOSPC")), ("P5", 3, make_request("write", 10, 30, result="EIO")),
    ("within the tolerated", 2, make_request("write", 10, 30, result="ENOSPC")),
    ("within the tolerated", 2, make_request("read", 10, 11, result="closed")),
    ("without a valid reply", 5, make_request("read", 10, 11, result="malformed")),
    ("after the gateway's timeout", 3, make_request("write", 10, 50, result="ENOSPC")),
    ("stall", 1, make_request("read", 10, 21)),
    ("", 2, make_sample(50, "degraded")), ("status hides", 1, make_sample(50)),
    ("status hides", 3, make_sample(50, "degraded")),
])
def test_availability_rules(expected, stopped_count, event):
    rules = (availability_rules.check_write_quorum, availability_rules.check_errors, *checker.TIMED_RULES)
    assert_violation(expected, "".join(
        find_violations(rule, [event, make_sample(200)], stop_machines(stopped_count)) for rule in rules))


@pytest.mark.parametrize("expected, omitted_index", [("", 5), ("verify", 0), ("P5", 2), ("P2", 3), ("exit", None)])
def test_recovery_rules(expected, omitted_index):
    events = [make_command(8, 9, "verify"), ("final_scan", {"start": 1}), make_request("write", 2, 3),
              make_request("read", 4, 5), make_request("read", 6, 7, first=1), ("failure", {"message": ""})]
    events = [event for index, event in enumerate(events) if index != omitted_index]
    assert_violation(expected, find_violations(availability_rules.check_recovery, events))


EVEN = {index: 10 for index in range(2, 13)}


@pytest.mark.parametrize("expected, kind, changes", [
    ("", "disk_fail", {}), ("P6 redundancy", "disk_fail", {"start": 1000}), ("P6 health", "disk_fail", {"written": {}}),
    ("P7", "disk_fail", {"written": EVEN | {2: 25}}), ("F1", "disk_fail", {"read": EVEN | {2: 25}}),
    ("F2 needless", "disk_fail", {"written": dict.fromkeys(EVEN, 20)}),
    ("", "disk_pause", {"failed_id": None, "written": {1: 50}}), ("F2 needless", "disk_pause", {"failed_id": None}),
    ("F2 intact", "disk_pause", {"written": {}}), ("decreased", "disk_fail", {"written": EVEN | {2: -1}}),
    ("F3", "disk_fail", {"latency": 2}),
])
def test_repair_rules(expected, kind, changes):
    fields = {"start": 40, "failed_id": 1, "written": EVEN, "read": EVEN, "latency": 0.01} | changes
    events = [make_request("read", 20, 20 + fields.pop("latency")), make_sample(0), make_sample(**fields),
              make_sample(**fields | {"start": fields["start"] + 5})]
    rules = (repair_rules.check_rebuild_times, repair_rules.check_episodes, repair_rules.check_disk_states,
             repair_rules.check_rebuild_latency)
    assert_violation(expected, "".join(
        find_violations(rule, events, [Fault(kind, "node", "n1", 10, 30, 1)]) for rule in rules))


FAST_WRITES = [make_request("write", start, start + 0.1) for start in (47, 49, 50.5)]
REBUILDS = [f"disk {disk_id} has failed: its fragments are not all rebuilt yet" for disk_id in (1, 2)]
GATEWAY_PROBLEMS = ["gateway g is silent"]
UNKNOWN_HEALTH = [*FAST_WRITES, make_sample(1), make_sample(50, "unavailable", unknown_fields=["health"])]
LEADER_PARTITION = [Fault("partition", "controller", "c0", 40, 48)]


@pytest.mark.parametrize("expected, faults, events", [
    ("waiting or failed", [], [make_request("read", 40, 60), make_sample(50)]),
    ("waiting or failed", [], [make_request("read", 47, 47, result="EIO"), make_sample(50)]),
    ("", [], [make_request("read", 40, 60), make_sample(42), make_sample(50, "degraded")]),
    ("", [], [make_request("read", 40, 60), make_sample(50, problems=GATEWAY_PROBLEMS)]),
    ("no client had", [], [*FAST_WRITES, make_sample(50, "read_only")]),
    ("", [], [*FAST_WRITES, make_request("write", 40, 47), make_sample(50, "read_only")]),
    ("no client had", LEADER_PARTITION, [*FAST_WRITES, make_sample(50, "unavailable", unknown_fields=["free_bytes"])]),
    ("", LEADER_PARTITION, UNKNOWN_HEALTH),
    ("", [], [make_sample(0, term=0), *FAST_WRITES, UNKNOWN_HEALTH[-1]]),
    ("unknown without a cause", [], UNKNOWN_HEALTH),
    ("unknown without a cause", [Fault("partition", "controller", "c0", 30, 40)], UNKNOWN_HEALTH),
    ("unknown without a cause", [Fault("partition", "controller", "c1", 40, 60)], UNKNOWN_HEALTH),
    ("stopped process", [Fault("kill", "etcd", "etcd0", 0, 100)], [make_sample(1), make_sample(50)]),
    ("", [Fault("kill", "etcd", "etcd0", 0, 100)], [make_sample(1), make_sample(50, term=2)]),
    ("", [Fault("pause", "gateway", "g", 0, 100)], [make_sample(1), make_sample(50, problems=GATEWAY_PROBLEMS)]),
    ("overstates", stop_machines(2), [make_sample(2), make_sample(50, tolerated_failure_count=3)]),
    ("", stop_machines(2), [make_sample(2, tolerated_failure_count=4), make_sample(50, tolerated_failure_count=2)]),
    ("progress fell", [], [make_sample(1, problems=REBUILDS), make_sample(2, problems=REBUILDS[:1], progress=0)]),
    ("", [], [make_sample(1, problems=REBUILDS[:1]), make_sample(2, problems=REBUILDS, progress=0)]),
])
def test_status_rules(expected, faults, events):
    rules = [rule for rule in checker.UNTIMED_RULES + checker.TIMED_RULES if rule.__module__ == status_rules.__name__]
    assert_violation(expected, "".join(find_violations(rule, events, faults) for rule in rules))


def make_page(start, health="ok", writes="idle"):
    return "page", dict(start=start, end=start, health=health, problems="", reads="idle", writes=writes)


def make_alerts(start, *names, gateway="g"):
    return "alerts", dict(start=start, end=start, alerts=[{"alertname": name, "gateway": gateway} for name in names])


REFUSED_WRITE = make_request("write", 47, 48, result="ENOSPC")
WAITING_READ = make_request("read", 30, 60)


@pytest.mark.parametrize("expected, events", [
    ("", [REFUSED_WRITE, make_page(50, "degraded", "1 failed"), make_alerts(50, "StrewWritesRefused")]),
    ("page hides a failed", [REFUSED_WRITE, make_page(50, "degraded"), make_alerts(50, "StrewWritesRefused")]),
    ("no alert for a failed", [REFUSED_WRITE, make_alerts(50, "StrewWritesRefused", gateway="other")]),
    ("", [WAITING_READ, make_page(50, "unknown"), make_alerts(50, "StrewClientsWaiting")]),
    ("page hides a waiting", [WAITING_READ, make_page(50)]),
    ("no alert for a waiting", [WAITING_READ, make_alerts(50)]),
    ("no client had", [WAITING_READ, make_alerts(80, "StrewClientsWaiting")]),
    ("no client had", [*FAST_WRITES, make_alerts(50, "StrewClientErrors")]),
    ("no client had", [make_request("write", 45, 45.1), *FAST_WRITES, make_page(50, "read_only")]),
])
def test_monitor_rules(expected, events):
    assert_violation(expected, "".join(find_violations(rule, events) for rule in checker.MONITOR_RULES))


def test_idle_run_exercises_nothing():
    report = checker.check_record(Record([make_history(), make_sample(0)], []), rules=())
    assert [evidence for _, evidence in report.violations] == list(coverage_rules.FULL_FIGURES)
