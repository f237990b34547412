"""The history checker accepts what the promises allow, and rejects each kind of violation."""

import pytest

from history import BLOCK_BYTES, TORN_VALUE, Operation, decode_blocks, find_violations


def make_write(value, start_time, end_time, error=""):
    return Operation(True, 0, [value], start_time, end_time, error)


def make_read(value, start_time, end_time):
    return Operation(False, 0, [value], start_time, end_time)


LEGAL_HISTORIES = {
    "concurrent_writes": [make_write(1, 0, 5), make_write(2, 1, 2), make_read(1, 6, 7)],
    "read_during_write": [make_write(1, 0, 5), make_read(0, 1, 2), make_read(1, 3, 4)],
    "failed_write_without_effect": [make_write(1, 0, 1, "ENOSPC"), make_read(0, 2, 3)],
    "failed_write_with_late_effect": [make_write(1, 0, 1, "ENOSPC"), make_read(0, 2, 3), make_read(1, 4, 5)],
}
ILLEGAL_HISTORIES = {
    "lost_write": [make_write(1, 0, 1), make_read(0, 2, 3)],
    "stale_read": [make_write(1, 0, 1), make_write(2, 2, 3), make_read(1, 4, 5)],
    "older_than_returned": [make_write(1, 0, 9), make_read(1, 1, 2), make_read(0, 3, 4)],
    "future_value": [make_read(1, 0, 1), make_write(1, 2, 3)],
    "torn_block": [make_write(1, 0, 3), make_read(TORN_VALUE, 1, 2)],
    "failed_write_over_later_write": [make_write(1, 0, 1, "disconnected"), make_write(2, 2, 3), make_read(1, 4, 5)],
}


@pytest.mark.parametrize("name", LEGAL_HISTORIES)
def test_legal_history_is_accepted(name):
    assert find_violations(LEGAL_HISTORIES[name]) == []


@pytest.mark.parametrize("name", ILLEGAL_HISTORIES)
def test_illegal_history_is_rejected(name):
    assert find_violations(ILLEGAL_HISTORIES[name]) != []


def test_block_with_halves_of_two_writes_decodes_as_torn():
    assert decode_blocks(bytes(BLOCK_BYTES + 512) + b"\1" * (BLOCK_BYTES - 512)) == [0, TORN_VALUE]
