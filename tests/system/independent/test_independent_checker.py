"""Feeds the checker histories with known violations, and valid histories that resemble them."""

import dataclasses
import itertools
import json
import random
import time

import pytest

from tests.system.acceptance.record import Fault
from tests.system.independent import checker, history_file
from tests.system.independent.fair_share import FRAGMENT_SIZE, LostFragment, Rebuild
from tests.system.independent.history_file import ABANDONED, CORRUPT_ID, DISCONNECTED, MIB, Operation, Window
from tests.system.independent.linearizability import check_linearizability


def make_write(write_id, start, end, first_sector=0, sector_count=8, error=None, kind="write"):
    return Operation("volume", kind, first_sector, [[sector_count, write_id]], start, end, error)


def make_read(runs, start, end, error=None, kind="read"):
    """`runs` is a list of runs from sector 0, or the write ID of the whole first block."""
    return Operation("volume", kind, 0, runs if isinstance(runs, list) else [[8, runs]], start, end, error)


INVALID_HISTORIES = {
    "lost_write": [make_write(1, 0, 1), make_read(0, 2, 3)],
    "stale_read": [make_write(1, 0, 1), make_write(2, 2, 3), make_read(1, 4, 5)],
    "read_before_write": [make_read(1, 0, 1), make_write(1, 2, 3)],
    "data_of_another_volume": [make_write(1, 0, 1), make_read(7, 2, 3)],
    "older_value_after_newer": [make_write(1, 0, 1), make_write(2, 2, 9), make_read(2, 3, 4), make_read(1, 5, 6)],
    "torn_block": [make_write(1, 0, 9), make_write(2, 0, 9), make_read([[4, 1], [4, 2]], 1, 10)],
    "torn_failed_write": [make_write(1, 0, 1, error="ENOSPC"), make_read([[4, 1], [4, 0]], 2, 3)],
    "sector_write_undone": [make_write(1, 0, 2, 0, 1), make_write(2, 0, 2, 1, 1),
                            make_read([[1, 0], [1, 2], [6, 0]], 3, 4)],
    "sector_writes_in_two_orders": [make_write(1, 0, 9, 0, 4), make_write(2, 0, 9, 4, 4),
                                    make_read([[4, 1], [4, 0]], 1, 8), make_read([[4, 0], [4, 2]], 1, 8)],
    "trim_undone": [make_write(1, 0, 1), make_write(0, 2, 3, kind="trim"), make_read(1, 4, 5)],
    "trim_applied_twice": [make_write(0, 0, 9, kind="trim"), make_write(1, 1, 2), make_read(0, 3, 4),
                           make_write(2, 5, 6), make_read(0, 7, 8)],
    "failed_write_replaces_later_write": [make_write(1, 0, 1, error="ENOSPC"), make_write(2, 2, 3), make_read(1, 4, 5)],
    "disconnected_trim_replaces_later_write": [make_write(0, 0, 1, error=DISCONNECTED, kind="trim"),
                                               make_write(2, 2, 3), make_read(0, 4, 5)],
    "failed_write_disappears": [make_write(1, 0, 1, error="ENOSPC"), make_read(1, 2, 3), make_read(0, 4, 5)],
    "one_block_of_large_write_lost": [make_write(1, 0, 1, 0, 800), make_read([[400, 1], [8, 0], [392, 1]], 2, 3)],
    "snapshot_has_later_write": [make_read(1, 0, 1, kind="snapshot"), make_write(1, 2, 3)],
}

VALID_HISTORIES = {
    "concurrent_writes_in_either_order": [make_write(1, 0, 3), make_write(2, 1, 4), make_read(1, 5, 6)],
    "old_then_new_during_write": [make_write(1, 0, 9), make_read(0, 1, 2), make_read(1, 3, 4)],
    "large_write_is_not_atomic": [make_write(1, 0, 9, 0, 16), make_read([[8, 0], [8, 1]], 1, 2)],
    "failed_write_has_no_effect": [make_write(1, 0, 1, error="ENOSPC"), make_read(0, 2, 3)],
    "failed_write_takes_effect_late": [make_write(1, 0, 1, error="ENOSPC"), make_read(0, 2, 3), make_read(1, 4, 5)],
    "abandoned_write_replaces_later_write": [make_write(1, 0, 1, error=ABANDONED), make_write(2, 2, 3),
                                             make_read(1, 4, 5)],
    "failed_read_has_no_content": [make_write(1, 0, 1), make_read(0, 2, 3, error="EIO")],
}


@pytest.mark.parametrize("name", INVALID_HISTORIES)
def test_invalid_history_is_rejected(name):
    (violation,) = check_linearizability(INVALID_HISTORIES[name])
    assert "not linearizable" in violation


@pytest.mark.parametrize("name", VALID_HISTORIES)
def test_valid_history_is_accepted(name):
    assert check_linearizability(VALID_HISTORIES[name]) == []


def is_legal_order(order):
    content = [0] * 8
    for index, operation in enumerate(order):
        for later in order[index + 1:]:
            overlaps = (later.first_sector < operation.first_sector + operation.runs[0][0]
                        and operation.first_sector < later.first_sector + later.runs[0][0])
            is_ordered = not later.error or (operation.kind != "read" and not operation.error and overlaps)
            if is_ordered and later.end < operation.start:
                return False
        values = history_file.expand_runs(operation.runs).tolist()
        sectors = slice(operation.first_sector, operation.first_sector + len(values))
        if operation.kind == "read" and content[sectors] != values:
            return False
        content[sectors] = values
    return True


def has_legal_order(operations):
    choices = [([operation], []) if operation.error else ([operation],) for operation in operations]
    return any(is_legal_order(order) for choice in itertools.product(*choices)
               for order in itertools.permutations(sum(choice, [])))


def test_search_agrees_with_enumeration_of_all_orders():
    generator = random.Random(1)
    verdicts = []
    for _ in range(1500):
        intervals = [sorted((generator.random(), generator.random())) for _ in range(5)]
        operations = [make_write(write_id, *intervals.pop(), *generator.choice(((0, 8), (0, 4), (4, 4))),
                                 error=generator.choice((None, None, "ENOSPC"))) for write_id in (0, 1, 2)]
        operations += [make_read([[4, generator.randrange(3)], [4, generator.randrange(3)]], *interval)
                       for interval in intervals]
        verdicts.append(has_legal_order(operations))
        assert (check_linearizability(operations) == []) == verdicts[-1], operations
    assert 100 < sum(verdicts) < 1400


def test_each_changed_byte_and_each_wrong_address_decodes_as_corrupt():
    payload = history_file.encode_payload(5, 100, 2) + bytes(512)
    assert history_file.decode_payload(payload, 100) == [[2, 5], [1, 0]]
    assert history_file.decode_payload(payload, 101) == [[2, CORRUPT_ID], [1, 0]]
    for offset in range(512, len(payload)):
        changed = bytearray(payload)
        changed[offset] ^= 0x80
        assert checker.check_contents([make_read(history_file.decode_payload(changed, 100), 0, 1)]), offset


def test_errors_need_a_fault_and_the_documented_errno():
    windows = [Window("fault", 10, 20, ["ENOSPC", "EIO"])]
    assert not checker.check_errors([make_write(1, 9, 11, error="ENOSPC"), make_read(0, 19, 21, "EIO")], windows)
    for operation in (make_write(1, 1, 2, error="ENOSPC"), make_write(1, 11, 12, error="EIO"),
                      make_write(1, 11, 12, error=DISCONNECTED), make_read(0, 21, 22, "EIO")):
        assert checker.check_errors([operation], windows), operation


def test_stalled_write_needs_a_fault_that_permits_errors():
    windows = [Window("two machines down", 0, 100, []), Window("gateway faults", 50, 60, [DISCONNECTED])]
    assert checker.check_write_stalls([make_write(1, 1, 12)], windows, 10)
    assert not checker.check_write_stalls([make_write(1, 1, 10), make_write(2, 55, 70)], windows, 10)


def test_acknowledgement_below_write_quorum_is_rejected():
    windows = [Window("nine machines", 10, 20, [], is_below_write_quorum=True)]
    assert checker.check_refusals([make_write(1, 11, 12)], windows)
    assert not checker.check_refusals([make_write(1, 9, 12), make_write(2, 19, 21)], windows)


def test_snapshot_that_skips_an_earlier_write_is_rejected():
    writes = [make_write(1, 0, 1, 0, 16), make_write(2, 3, 4), make_write(3, 5, 6, 8)]
    assert checker.check_snapshot_order(writes + [make_read([[8, 1], [8, 3]], 2, 9, kind="snapshot")])
    assert not checker.check_snapshot_order(writes + [make_read([[8, 2], [8, 1]], 2, 9, kind="snapshot")])


@pytest.mark.parametrize("first_id, other_start, is_valid", [(1, 2, False), (2, 2, True), (1, 2.5, True)],
                         ids=["group_lacks_write", "group_has_write", "separate_snapshots"])
def test_snapshots_of_a_group_need_one_instant(first_id, other_start, is_valid):
    operations = [make_write(1, 0, 1), make_write(2, 3, 4), make_read(first_id, 2, 9, kind="snapshot"),
                  *(dataclasses.replace(operation, volume="other")
                    for operation in (make_write(3, 5, 6), make_read(3, other_start, 9, kind="snapshot")))]
    assert (checker.check_snapshot_order(operations) == []) == is_valid


def check_rebuild(written_counts, eligible_machines):
    """Each machine has one disk. `eligible_machines` has one entry for each lost fragment."""
    before = [{"id": index, "machine": index, "weight": 1, "state": "up", "repair_written_bytes": MIB}
              for index in range(len(written_counts))]
    after = [{**disk, "repair_written_bytes": MIB + count * FRAGMENT_SIZE}
             for disk, count in zip(before, written_counts)]
    return Rebuild(before, after, [LostFragment(FRAGMENT_SIZE, each) for each in eligible_machines]).check_fair_share()


def test_disk_above_twice_its_fair_share_is_rejected():
    assert not check_rebuild([6, 2, 2, 2], 12 * [[0, 1, 2, 3]])
    assert check_rebuild([7, 2, 2, 2], 13 * [[0, 1, 2, 3]])
    assert check_rebuild([0, 0, 0, 0], [])


def test_disk_may_exceed_twice_its_fair_share_only_if_no_assignment_avoids_it():
    assert not check_rebuild([7, 2, 2, 2], 7 * [[0]] + 6 * [[1, 2, 3]])
    assert check_rebuild([7, 2, 2, 2], 6 * [[0]] + 7 * [[0, 1, 2, 3]])
    assert check_rebuild([10, 1, 1, 1], 7 * [[0]] + 6 * [[0, 1, 2, 3]])


def test_fair_share_is_at_least_one_fragment_with_its_checksums():
    assert not check_rebuild([2, 0, 0, 0], 2 * [[0, 1, 2, 3]])
    assert check_rebuild([2 + 1 / 128, 0, 0, 0], 3 * [[0, 1, 2, 3]])


def test_bound_has_no_exception_from_16_machines():
    assert not check_rebuild([3, *14 * [0]], 3 * [[0]])
    assert check_rebuild([3, *15 * [0]], 3 * [[0]])


def test_rebuild_without_listed_fragments_is_rejected():
    assert check_rebuild([12, 0, 0, 0], [])


def test_only_eligible_disks_count_for_the_fair_share():
    assert not check_rebuild([6, 6, 0, 0, 0, 0], 12 * [[0, 1]])
    assert check_rebuild([6, 6, 0, 0, 0, 0], 12 * [[0, 1, 2, 3, 4, 5]])


@pytest.mark.parametrize("operations, expected_status", [
    ([make_write(1, 0, 1), make_read(1, 2, 3)], 0),
    (INVALID_HISTORIES["stale_read"], 1),
    ([make_read(0, 0, 1), make_write(1, 2, 3)], 1),
    ([make_write(1, 0, 1, error="ENOSPC"), make_read(0, 2, 3)], 1),
    ([], 1),
], ids=["valid", "stale_read", "no_final_read", "no_acknowledged_write", "empty"])
def test_exit_status_of_stored_history(operations, expected_status, tmp_path, monkeypatch):
    assert run_checker(operations, [(0, 1)] * 3, tmp_path, monkeypatch) == expected_status


@pytest.mark.parametrize("node_outages, expected_status", [
    ([(20, 30)] * 3, 0), ([(20, 30)] * 2, 1), ([(0, 10)] * 3, 1), ([], 1)])
def test_refused_write_needs_a_lost_write_quorum(node_outages, expected_status, tmp_path, monkeypatch):
    operations = [make_write(1, 0, 1), make_write(2, 22, 23, error="ENOSPC"), make_read(1, 40, 41)]
    assert run_checker(operations, node_outages, tmp_path, monkeypatch) == expected_status


@pytest.mark.parametrize("uri, is_permitted", [
    ("nbd://10.0.2.1:10809/vm", True), ("nbds://vm@paused:10809/vm", True), ("nbd://10.0.2.1:10810/vm", False),
    ("nbd://running/vm", False)])
def test_refused_write_is_excused_only_by_a_pause_of_its_own_gateway(uri, is_permitted):
    write = dataclasses.replace(make_write(1, 22, 23, error="ENOSPC"), uri=uri, unix_time_offset=0)
    faults = [Fault("pause", "gateway", "paused", 0, 30)]
    assert (checker.check_errors([write], [], faults, {"10.0.2.1:10809": "paused"}) == []) == is_permitted


def run_checker(operations, node_outages, directory, monkeypatch):
    """`node_outages` has one interval per machine, in the time of the operations."""
    writer = history_file.HistoryWriter(directory)
    for operation in operations:
        writer.append(operation)
    offset = time.time() - time.monotonic()
    fault_log = directory / "faults.log"
    fault_log.write_text("".join(
        json.dumps({"kind": "kill", "role": "node", "target": f"store{index}", "start": start + offset,
                    "end": end + offset}) + "\n" for index, (start, end) in enumerate(node_outages)))
    monkeypatch.setattr("sys.argv", ["checker", str(directory), "--faults", str(fault_log)])
    return checker.main()
