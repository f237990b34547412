"""Checks repair.pml with spin: the built rules hold in every state, and each weakened rule has a counterexample."""

import pytest

from tests.model.spin_search import check_model_holds, list_violations

MODEL_NAME = "repair.pml"


def make_configuration(member_count, data_count, write_quorum, move_count):
    """The faults are as many as an acknowledged chunk tolerates."""
    return {
        "MEMBER_COUNT": member_count,
        "DATA_COUNT": data_count,
        "WRITE_QUORUM": write_quorum,
        "FENCE_QUORUM": member_count - data_count + 1,
        "MAX_FAULT_COUNT": write_quorum - data_count,
        "MAX_MOVE_COUNT": move_count,
    }


SCALED = make_configuration(5, 3, 4, move_count=2)


@pytest.mark.parametrize("macros", [
    pytest.param(SCALED, id="scaled"),
    pytest.param(make_configuration(12, 8, 10, move_count=1), id="full_size", marks=pytest.mark.long),
    pytest.param(make_configuration(5, 3, 4, move_count=3), id="three_moves", marks=pytest.mark.long),
])
def test_built_rules_hold(macros, tmp_path):
    check_model_holds(MODEL_NAME, macros, tmp_path)


@pytest.mark.parametrize("macro, value", [
    ("FENCE_QUORUM", SCALED["FENCE_QUORUM"] - 1),
    ("WEAKEN_FORMER_HOMES_ARE_OPTIONAL", 1),
    ("WEAKEN_LISTING_SETS_NO_FENCE", 1),
    ("WEAKEN_COMMIT_IS_NEVER_HELD", 1),
])
def test_weakened_rule_has_counterexample(macro, value, tmp_path):
    assert list_violations(MODEL_NAME, SCALED | {macro: value}, tmp_path) == ["is_acknowledged_fragment_missing"]
