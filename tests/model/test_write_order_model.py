"""Checks write_order.pml with spin: the built rules always hold, and each weakened rule has a counterexample."""

import pytest

from tests.model.spin_search import check_model_holds, list_violations

MODEL_NAME = "write_order.pml"
TWO_WRITES = {"WRITE_COUNT": 2, "HAS_CLOSES": 1, "HAS_CREDIT": 1, "HAS_UNKNOWN_RANGES": 1}
WITH_CLOSES = {"WRITE_COUNT": 3, "HAS_CLOSES": 1, "HAS_CREDIT": 0, "HAS_UNKNOWN_RANGES": 0}
WITH_CREDIT = {"WRITE_COUNT": 3, "HAS_CLOSES": 0, "HAS_CREDIT": 1, "HAS_UNKNOWN_RANGES": 0}
WEAKENED_RULES = [
    ("client_is_not_checked", TWO_WRITES, "is_later_write_replaced"),
    ("lapsed_position_stays", WITH_CLOSES, "is_later_write_replaced"),
    ("overtaking_is_not_recorded", TWO_WRITES, "is_later_write_replaced"),
    ("started_write_is_not_awaited", TWO_WRITES, "is_later_write_replaced"),
    ("payload_awaits_no_turn", TWO_WRITES, "is_deadlocked"),
    ("turn_awaits_only_arrivals", WITH_CREDIT, "is_deadlocked"),
]


@pytest.mark.parametrize("macros", [TWO_WRITES, WITH_CLOSES, WITH_CREDIT], ids=["two_writes", "closes", "credit"])
def test_built_rules_hold(macros, tmp_path):
    check_model_holds(MODEL_NAME, macros, tmp_path)


@pytest.mark.parametrize("rule, macros, violation", [pytest.param(*rule, id=rule[0]) for rule in WEAKENED_RULES])
def test_weakened_rule_has_counterexample(rule, macros, violation, tmp_path):
    assert list_violations(MODEL_NAME, macros | {f"WEAKEN_{rule.upper()}": 1}, tmp_path) == [violation]
