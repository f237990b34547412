"""Checks journal.pml with spin: the built rules hold in every state, and each weakened rule has a counterexample."""

import pathlib

import pytest

from tests.model.spin_search import check_model_holds, list_violations

MODEL_NAME = "journal.pml"
SOURCE_DIRECTORY = pathlib.Path(__file__).parents[2] / "src"

ACKNOWLEDGED_WRITE_MISSING = "is_acknowledged_write_missing"
READ_VALUE_DISAPPEARED = "has_read_value_disappeared"
STALE_READ = "is_read_stale"
DECODABLE_BATCH_LOST = "is_decodable_batch_lost"
TAKEOVER_BLOCKED = "is_takeover_blocked"
KEPT_BATCH_FRAGILE = "is_kept_batch_fragile"
LOSS_REPORTED_WITHOUT_DAMAGE = "is_loss_reported_without_damage"


def make_quorums(member_count, data_count, write_quorum):
    """Derives the other quorums by the formulas that the product's constants satisfy."""
    return {
        "MEMBER_COUNT": member_count,
        "DATA_COUNT": data_count,
        "WRITE_QUORUM": write_quorum,
        "ABSENCE_QUORUM": member_count - write_quorum + 1,
        "LEASE_QUORUM": data_count,
        "FENCE_QUORUM": member_count - data_count + 1,
    }


FULL = make_quorums(12, 8, 10)
SCALED = make_quorums(5, 3, 4)
MINIMAL = make_quorums(3, 2, 2)


def make_configuration(quorums, lanes=1, batches=1, faults=0, recoverers=1, truncation=False, resending=True,
                       spares=False, detected=True, undetected=False, power_loss=False):
    """Without resending, batch s is sent only on lane s. detected and undetected select the kinds of disk faults."""
    return quorums | {
        "LANE_COUNT": lanes,
        "BATCH_COUNT": batches,
        "MAX_FAULT_COUNT": faults,
        "MAX_RECOVERER_COUNT": recoverers,
        "HAS_TRUNCATION": int(truncation),
        "HAS_RESENDING": int(resending),
        "HAS_SPARES": int(spares),
        "HAS_DETECTED_FAULTS": int(detected),
        "HAS_UNDETECTED_ROLLBACKS": int(undetected),
        "HAS_POWER_LOSS": int(power_loss),
    }


CONFIGURATIONS = {
    "full_size": make_configuration(FULL, recoverers=2),
    "disk_faults": make_configuration(SCALED, faults=2, recoverers=2),
    "kept_batches": make_configuration(make_quorums(6, 3, 5), faults=1, recoverers=2),
    "undetected_rollbacks": make_configuration(SCALED, faults=4, recoverers=2, detected=False, undetected=True),
    "power_loss": make_configuration(SCALED, faults=1, undetected=True, power_loss=True),
    "spare_slices": make_configuration(make_quorums(3, 2, 3), faults=1, recoverers=2, spares=True),
    "two_batches": make_configuration(SCALED, batches=2, recoverers=2),
    "truncation": make_configuration(MINIMAL, batches=2, faults=1, recoverers=2, truncation=True),
    "two_lanes": make_configuration(SCALED, lanes=2),
    "lane_retirement": make_configuration(MINIMAL, lanes=2, batches=2, truncation=True, resending=False),
}
DEEP_CONFIGURATIONS = {
    "full_size_rollbacks": make_configuration(FULL, faults=4, detected=False, undetected=True),
    "mixed_faults": make_configuration(SCALED, faults=2, recoverers=2, undetected=True),
    "truncation_with_rollbacks": make_configuration(MINIMAL, batches=2, faults=2, recoverers=2, truncation=True,
                                                    detected=False, undetected=True),
    "two_lanes_with_rollback": make_configuration(MINIMAL, lanes=2, faults=1, detected=False, undetected=True),
    "full_size_disk_faults": make_configuration(FULL, faults=2, recoverers=2),
    "many_disk_faults": make_configuration(SCALED, faults=5, recoverers=2),
    "full_size_two_batches": make_configuration(FULL, batches=2),
    "truncation_with_fault": make_configuration(SCALED, batches=2, faults=1, recoverers=2, truncation=True),
    "three_batches": make_configuration(MINIMAL, batches=3, recoverers=2, truncation=True),
    "two_lanes_with_fault": make_configuration(MINIMAL, lanes=2, faults=1, recoverers=2),
}

# The name, a configuration in which the built rules hold, the changed macros, and the first violation found.
WEAKENED_RULES = [
    ("fence_one_fewer", "full_size", {"FENCE_QUORUM": 4}, STALE_READ),
    ("lease_one_fewer", "full_size", {"LEASE_QUORUM": 7}, STALE_READ),
    ("acknowledge_one_fewer", "full_size", {"WRITE_QUORUM": 9}, ACKNOWLEDGED_WRITE_MISSING),
    ("absent_one_fewer", "full_size", {"ABSENCE_QUORUM": 2}, ACKNOWLEDGED_WRITE_MISSING),
    ("discard_always_needs_proof", "power_loss", {"WEAKEN_DISCARD_ALWAYS_NEEDS_PROOF": 1, "MAY_BLOCK_TAKEOVER": 1},
     LOSS_REPORTED_WITHOUT_DAMAGE),
] + [
    (rule, configuration, {f"WEAKEN_{rule.upper()}": 1}, violation)
    for rule, configuration, violation in [
        ("no_lease_wait", "full_size", STALE_READ),
        ("erased_counts_as_absent", "disk_faults", ACKNOWLEDGED_WRITE_MISSING),
        ("rolled_back_counts_as_absent", "disk_faults", ACKNOWLEDGED_WRITE_MISSING),
        ("corrupt_counts_as_absent", "disk_faults", ACKNOWLEDGED_WRITE_MISSING),
        ("rolled_back_disk_accepts", "disk_faults", STALE_READ),
        ("restarted_disk_proves_absence", "undetected_rollbacks", ACKNOWLEDGED_WRITE_MISSING),
        ("registration_restores_no_fence", "undetected_rollbacks", STALE_READ),
        ("old_data_needs_no_operator", "disk_faults", ACKNOWLEDGED_WRITE_MISSING),
        ("silent_counts_as_destroyed", "disk_faults", STALE_READ),
        ("end_is_recorded_before_spares", "spare_slices", KEPT_BATCH_FRAGILE),
        ("silent_disk_has_no_spares", "spare_slices", DECODABLE_BATCH_LOST),
        ("decision_is_not_recorded", "full_size", READ_VALUE_DISAPPEARED),
        ("recoverer_is_replaced_at_once", "full_size", STALE_READ),
        ("undecided_bounds_are_not_recorded", "two_batches", READ_VALUE_DISAPPEARED),
        ("undecided_blocks_are_readable", "two_batches", READ_VALUE_DISAPPEARED),
        ("truncated_counts_as_absent", "truncation", TAKEOVER_BLOCKED),
        ("truncate_before_acknowledgement", "truncation", ACKNOWLEDGED_WRITE_MISSING),
        ("quorum_across_lanes", "two_lanes", ACKNOWLEDGED_WRITE_MISSING),
        ("absent_from_one_lane", "two_lanes", ACKNOWLEDGED_WRITE_MISSING),
        ("lanes_are_not_frozen", "two_lanes", STALE_READ),
        ("retired_lane_is_adopted_again", "two_lanes", STALE_READ),
        ("retire_needed_lane", "two_lanes", ACKNOWLEDGED_WRITE_MISSING),
        ("truncation_is_not_recorded", "lane_retirement", TAKEOVER_BLOCKED),
    ]
]


@pytest.mark.parametrize(
    "name", [*CONFIGURATIONS, *(pytest.param(name, marks=pytest.mark.long) for name in DEEP_CONFIGURATIONS)])
def test_built_rules_hold(name, tmp_path):
    check_model_holds(MODEL_NAME, (CONFIGURATIONS | DEEP_CONFIGURATIONS)[name], tmp_path)


@pytest.mark.parametrize("configuration, macros, violation",
                         [pytest.param(*rule[1:], id=rule[0]) for rule in WEAKENED_RULES])
def test_weakened_rule_has_counterexample(configuration, macros, violation, tmp_path):
    assert list_violations(MODEL_NAME, CONFIGURATIONS[configuration] | macros, tmp_path) == [violation]


@pytest.mark.parametrize("header, constant, macro", [
    ("erasure/geometry.h", "kDataFragmentCount", "DATA_COUNT"),
    ("erasure/geometry.h", "kWriteQuorum", "WRITE_QUORUM"),
    ("journal/lane_set.h", "kLeaseQuorum", "LEASE_QUORUM"),
    ("protocol/volume_constants.h", "kFenceQuorum", "FENCE_QUORUM"),
])
def test_full_size_quorum_equals_source_constant(header, constant, macro):
    assert f" {constant} = {FULL[macro]};" in (SOURCE_DIRECTORY / header).read_text()
