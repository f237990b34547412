"""Checks handoff.pml with spin: the built rules hold in every state, and each weakened rule has a counterexample."""

import pytest

from tests.model.spin_search import check_model_holds, list_violations

MODEL_NAME = "handoff.pml"
TWO_GATEWAYS = {"GATEWAY_COUNT": 2, "MAX_EPOCH": 5, "MAX_WRITE_COUNT": 2}
THREE_GATEWAYS = {"GATEWAY_COUNT": 3, "MAX_EPOCH": 3, "MAX_WRITE_COUNT": 2}
WITH_FENCE = TWO_GATEWAYS | {"MAX_EPOCH": 4, "HAS_FENCE": 1}
WEAKENED_RULES = [
    ("fence_awaits_no_writes", WITH_FENCE, "is_fenced_write_applied"),
    ("adoption_ignores_fence", WITH_FENCE, "is_fenced_write_applied"),
    ("fence_ignores_epoch", WITH_FENCE, "is_fenced_write_applied"),
    ("move_ignores_epoch", TWO_GATEWAYS, "has_second_writer"),
    ("used_epoch_is_installed_again", TWO_GATEWAYS, "is_read_stale"),
    ("releasing_volume_is_readable", TWO_GATEWAYS, "is_read_stale"),
    ("writes_are_not_drained", TWO_GATEWAYS, "has_second_writer"),
    ("unanswered_release_is_abandoned", TWO_GATEWAYS, "has_second_writer"),
    ("replay_ignores_epoch", TWO_GATEWAYS | {"MAX_EPOCH": 6}, "is_read_stale"),
    ("adoption_carries_nothing", THREE_GATEWAYS, "is_read_stale"),
    ("recoverer_is_replaced_at_once", THREE_GATEWAYS, "is_read_stale"),
]


@pytest.mark.parametrize("macros", [TWO_GATEWAYS, THREE_GATEWAYS, WITH_FENCE],
                         ids=["two_gateways", "three_gateways", "fence"])
def test_built_rules_hold(macros, tmp_path):
    check_model_holds(MODEL_NAME, macros, tmp_path)


@pytest.mark.parametrize("rule, macros, violation", [pytest.param(*rule, id=rule[0]) for rule in WEAKENED_RULES])
def test_weakened_rule_has_counterexample(rule, macros, violation, tmp_path):
    assert list_violations(MODEL_NAME, macros | {f"WEAKEN_{rule.upper()}": 1}, tmp_path) == [violation]
