"""Checks control_log.pml with spin: the built rules hold, and each weakened rule has a counterexample."""

import pytest

from tests.model.spin_search import check_model_holds, list_violations

MODEL_NAME = "control_log.pml"

# As with 12, 5 and 8, the quorums overlap in one holder, and all but one holder of a write quorum may be erased.
SCALED = {
    "HOLDER_COUNT": 4,
    "WRITE_QUORUM": 2,
    "READ_QUORUM": 3,
    "MAX_FAULT_COUNT": 1,
    "HAS_ROLLBACKS": 0,
    "REPLACED_COUNT": 0,
    "TERM_COUNT": 2,
    "MAX_CHANGE_COUNT": 2,
    "MAX_ETCD_LOSS_COUNT": 1,
}
THREE_HOLDERS = SCALED | {"HOLDER_COUNT": 3, "READ_QUORUM": 2}
REPLACEMENT = THREE_HOLDERS | {"REPLACED_COUNT": 1, "MAX_CHANGE_COUNT": 1, "MAX_FAULT_COUNT": 0}
# A holder that is rolled back answers like an intact one, so one more answer is needed for each.
ROLLBACK = SCALED | {"HAS_ROLLBACKS": 1, "READ_QUORUM": 4}


@pytest.mark.parametrize("macros", [
    pytest.param(SCALED, id="scaled"),
    pytest.param(REPLACEMENT, id="replacement"),
    pytest.param(ROLLBACK, id="rollback"),
    pytest.param(THREE_HOLDERS | {"TERM_COUNT": 3, "MAX_FAULT_COUNT": 0}, id="three_terms", marks=pytest.mark.long),
    pytest.param(REPLACEMENT | {"MAX_FAULT_COUNT": 1}, id="replacement_and_erasure", marks=pytest.mark.long),
])
def test_built_rules_hold(macros, tmp_path):
    check_model_holds(MODEL_NAME, macros, tmp_path)


@pytest.mark.parametrize("macros", [
    pytest.param(SCALED | {"WRITE_QUORUM": 1}, id="write_quorum"),
    pytest.param(SCALED | {"READ_QUORUM": 2}, id="read_quorum"),
    pytest.param(SCALED | {"WEAKEN_LEADER_SKIPS_PROOF": 1}, id="leader_skips_proof"),
    pytest.param(SCALED | {"WEAKEN_HOLDERS_IGNORE_TERMS": 1}, id="holders_ignore_terms"),
    pytest.param(SCALED | {"WEAKEN_ERASED_HOLDER_COUNTS": 1}, id="erased_holder_counts"),
    pytest.param(REPLACEMENT | {"WEAKEN_NO_JOINT_QUORUM": 1}, id="no_joint_quorum", marks=pytest.mark.long),
    pytest.param(ROLLBACK | {"READ_QUORUM": 3}, id="running_holders_are_not_awaited"),
])
def test_weakened_rule_has_counterexample(macros, tmp_path):
    assert list_violations(MODEL_NAME, macros, tmp_path) == ["is_history_forked"]
