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
FENCE_BLOCKED = "is_fence_blocked"
INTACT_BLOCK_UNREADABLE = "is_intact_block_unreadable"
LATER_WRITE_UNREADABLE = "is_later_write_unreadable"
LOSS_REPORTED_WITHOUT_DAMAGE = "is_loss_reported_without_damage"


def make_quorums(member_count, data_count, write_quorum):
    """Derives the other quorums by the formulas that the product's constants satisfy."""
    return {
        "MEMBER_COUNT": member_count,
        "DATA_COUNT": data_count,
        "WRITE_QUORUM": write_quorum,
        "MARKER_QUORUM": write_quorum,
        "ABSENCE_QUORUM": member_count - write_quorum + 1,
        "CONFIRMATION_QUORUM": member_count - data_count + 1,
        "FENCE_QUORUM": data_count,
        "LEASE_QUORUM": data_count,
        "LOW_RATE_DATA_COUNT": member_count - write_quorum + 1,
        "LOW_RATE_QUORUM": member_count,
    }


def use_released_quorums(macros):
    """A journal of batch formats 1 to 3 has no quorums in its record, and keeps those of its writer."""
    return macros | {"CONFIRMATION_QUORUM": macros["DATA_COUNT"],
                     "FENCE_QUORUM": macros["MEMBER_COUNT"] - macros["DATA_COUNT"] + 1}


FULL = make_quorums(12, 8, 10)
SCALED = make_quorums(5, 3, 4)
MINIMAL = make_quorums(3, 2, 2)
SIX_MEMBERS = make_quorums(6, 4, 5)
FOUR_MEMBERS = make_quorums(4, 3, 3)
UNANIMOUS = make_quorums(3, 2, 3)


def make_configuration(quorums, lanes=1, batches=1, faults=0, recoverers=1, truncation=False, resending=True,
                       spares=False, detected=True, undetected=False, power_loss=False):
    """Batch formats 1 and 2.

    Without resending, batch s is sent only on lane s. detected and undetected select the kinds of disk faults.
    """
    return use_released_quorums(quorums) | {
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
        "DATA_BATCH_COUNT": batches,
        "HAS_HIGH_RATE": 1,
        "STOPPED_CLOCK_COUNT": quorums["MEMBER_COUNT"],
    } | dict.fromkeys(["HAS_MARKERS", "HAS_SELF_CONTAINED", "CHECKS_AVAILABILITY", "HAS_LOW_RATE",
                       "HAS_READ_CONFIRMATION", "HAS_ONLY_EFFECTIVE_FAULTS", "IS_SEQUENTIAL",
                       "MAX_WRONG_REMOVAL_COUNT"], 0)


def make_marker_configuration(quorums, batches=2, data_batches=1, self_contained=False, effective=False,
                              sequential=False, reads=False, **options):
    """Batch format 3.

    effective omits rollbacks that remove no slice. With sequential, appends precede faults, and those answers.
    """
    return make_configuration(quorums, batches=batches, **({"detected": False} | options)) | {
        "HAS_MARKERS": 1,
        "CHECKS_AVAILABILITY": 1,
        "DATA_BATCH_COUNT": data_batches,
        "HAS_SELF_CONTAINED": int(self_contained),
        "HAS_ONLY_EFFECTIVE_FAULTS": int(effective),
        "IS_SEQUENTIAL": int(sequential),
        "HAS_READ_CONFIRMATION": int(reads),
    }


def make_current_configuration(quorums, batches=1, high_rate=False, **options):
    """Batch format 4, with the quorums of a new journal. high_rate adds 8+4 batches to those that are coded 3+9."""
    return make_marker_configuration(quorums, batches=batches, **options) | quorums | {
        "HAS_LOW_RATE": 1,
        "HAS_HIGH_RATE": int(high_rate),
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
    "marker_rollbacks": make_marker_configuration(SIX_MEMBERS, faults=2, undetected=True, effective=True),
    "marker_two_recoverers": make_marker_configuration(SIX_MEMBERS, faults=1, detected=True, recoverers=2),
    "marker_power_loss": make_marker_configuration(SIX_MEMBERS, power_loss=True, self_contained=True, recoverers=2),
    "writes_after_undecided_batch": make_marker_configuration(SIX_MEMBERS, data_batches=2, self_contained=True,
                                                              recoverers=2),
    "marker_truncation": make_marker_configuration(FOUR_MEMBERS, batches=3, data_batches=2, truncation=True,
                                                   self_contained=True),
    "marker_two_lanes": make_marker_configuration(FOUR_MEMBERS, faults=1, undetected=True, lanes=2, resending=False,
                                                  effective=True),
    "marker_resending": make_marker_configuration(UNANIMOUS, faults=1, undetected=True, lanes=2, effective=True),
    "released_confirmed_reads": make_marker_configuration(FULL, batches=1, data_batches=0, reads=True, recoverers=2),
    "confirmed_reads": make_current_configuration(FULL, data_batches=0, reads=True, recoverers=2),
    "confirming_appends": make_current_configuration(SIX_MEMBERS, reads=True),
    "confirmation_two_lanes": make_current_configuration(FOUR_MEMBERS, data_batches=0, reads=True, lanes=2),
    "removed_disks": make_current_configuration(FULL, data_batches=0, faults=2, detected=True, undetected=True),
    "wrong_removals": make_current_configuration(FULL, data_batches=0, recoverers=2) | {
        "MAX_WRONG_REMOVAL_COUNT": 7, "STOPPED_CLOCK_COUNT": 4},
    "wrong_removals_without_clocks": make_current_configuration(FULL, data_batches=0, recoverers=2) | {
        "MAX_WRONG_REMOVAL_COUNT": 4},
    "destroyed_disks": make_current_configuration(SIX_MEMBERS, data_batches=0, faults=4, detected=True) | {
        "MAX_WRONG_REMOVAL_COUNT": 2},
    "low_rate_rollbacks": make_current_configuration(FULL, faults=5, undetected=True, effective=True, sequential=True),
    "low_rate_two_recoverers": make_current_configuration(SIX_MEMBERS, faults=1, detected=True, recoverers=2),
    "low_rate_two_lanes": make_current_configuration(FOUR_MEMBERS, faults=1, undetected=True, lanes=2, effective=True,
                                                     sequential=True),
    "low_rate_with_marker": make_current_configuration(SIX_MEMBERS, batches=2, faults=2, undetected=True,
                                                       effective=True, sequential=True),
}
DEEP_CONFIGURATIONS = {
    "marker_full_size_rollbacks": make_marker_configuration(FULL, faults=5, undetected=True, effective=True,
                                                            sequential=True),
    "marker_full_size_mixed_faults": make_marker_configuration(FULL, faults=2, detected=True, undetected=True,
                                                               effective=True, sequential=True),
    "marker_full_size_power_loss": make_marker_configuration(FULL, power_loss=True),
    "marker_three_batches": make_marker_configuration(FOUR_MEMBERS, batches=3, data_batches=2, recoverers=2,
                                                      self_contained=True),
    "confirmed_reads_with_faults": make_current_configuration(FULL, data_batches=0, reads=True, faults=2,
                                                              detected=True, undetected=True, recoverers=2),
    "confirming_appends_with_fault": make_current_configuration(SIX_MEMBERS, reads=True, faults=1, detected=True,
                                                                undetected=True),
    "low_rate_full_size_power_loss": make_current_configuration(FULL, power_loss=True, recoverers=2),
    "low_rate_full_size_mixed_faults": make_current_configuration(FULL, faults=4, detected=True, undetected=True,
                                                                  effective=True, sequential=True),
    "low_rate_full_size_with_marker": make_current_configuration(FULL, batches=2, faults=5, undetected=True,
                                                                 effective=True, sequential=True),
    "all_batch_kinds": make_current_configuration(FOUR_MEMBERS, batches=3, data_batches=2, high_rate=True,
                                                  self_contained=True, truncation=True),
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
    ("released_fence_one_fewer", "full_size", {"FENCE_QUORUM": 4, "LEASE_QUORUM": 9}, STALE_READ),
    ("acknowledge_one_fewer", "full_size", {"WRITE_QUORUM": 9}, ACKNOWLEDGED_WRITE_MISSING),
    ("absent_one_fewer", "full_size", {"ABSENCE_QUORUM": 2}, ACKNOWLEDGED_WRITE_MISSING),
    ("no_markers", "undetected_rollbacks", {"WEAKEN_NO_MARKERS": 1}, ACKNOWLEDGED_WRITE_MISSING),
    ("no_markers_in_power_loss", "marker_power_loss", {"HAS_MARKERS": 0, "HAS_SELF_CONTAINED": 0},
     INTACT_BLOCK_UNREADABLE),
    ("marker_one_fewer", "marker_rollbacks", {"MARKER_QUORUM": 4}, ACKNOWLEDGED_WRITE_MISSING),
    ("marker_absent_from_one_lane", "marker_two_lanes", {"WEAKEN_ABSENT_FROM_ONE_LANE": 1}, ACKNOWLEDGED_WRITE_MISSING),
    ("released_confirmation_one_fewer", "released_confirmed_reads", {"CONFIRMATION_QUORUM": 7}, STALE_READ),
    ("confirmation_one_fewer", "confirmed_reads", {"CONFIRMATION_QUORUM": 4}, STALE_READ),
    ("fence_one_fewer", "confirmed_reads", {"FENCE_QUORUM": 7}, STALE_READ),
    ("fence_one_more", "confirmed_reads", {"FENCE_QUORUM": 9}, FENCE_BLOCKED),
    ("released_recoverer_of_new_journal", "confirmed_reads", {"FENCE_QUORUM": 5}, STALE_READ),
    ("one_stopped_clock_more", "wrong_removals", {"STOPPED_CLOCK_COUNT": 5}, STALE_READ),
    ("one_wrong_removal_more", "wrong_removals", {"MAX_WRONG_REMOVAL_COUNT": 8}, STALE_READ),
    ("low_rate_one_slice_fewer", "low_rate_rollbacks", {"LOW_RATE_QUORUM": 11}, ACKNOWLEDGED_WRITE_MISSING),
    ("low_rate_one_data_slice_more", "low_rate_rollbacks", {"LOW_RATE_DATA_COUNT": 4}, ACKNOWLEDGED_WRITE_MISSING),
    ("low_rate_one_rollback_more", "low_rate_rollbacks", {"MAX_FAULT_COUNT": 6}, ACKNOWLEDGED_WRITE_MISSING),
] + [
    (rule, configuration, {f"WEAKEN_{rule.upper()}": 1}, violation)
    for rule, configuration, violation in [
        ("earlier_renewal_confirms", "confirmed_reads", STALE_READ),
        ("marker_is_commit_watermark", "marker_three_batches", READ_VALUE_DISAPPEARED),
        ("readable_at_quorum", "marker_power_loss", ACKNOWLEDGED_WRITE_MISSING),
        ("no_min_end", "writes_after_undecided_batch", LATER_WRITE_UNREADABLE),
        ("min_end_is_no_marker", "writes_after_undecided_batch", READ_VALUE_DISAPPEARED),
        ("truncate_at_quorum", "marker_truncation", ACKNOWLEDGED_WRITE_MISSING),
        ("end_is_recorded_before_copies", "marker_two_recoverers", INTACT_BLOCK_UNREADABLE),
        ("markers_across_lanes", "marker_resending", ACKNOWLEDGED_WRITE_MISSING),
        ("earlier_append_confirms", "confirming_appends", STALE_READ),
        ("append_passes_fence", "confirming_appends", STALE_READ),
        ("confirmation_across_lanes", "confirmation_two_lanes", STALE_READ),
        ("removed_disk_is_not_counted", "destroyed_disks", FENCE_BLOCKED),
        ("removed_disk_counts_as_fenced", "wrong_removals_without_clocks", STALE_READ),
        ("only_owner_times_lease", "wrong_removals", STALE_READ),
        ("no_lease_wait_after_removal", "wrong_removals", STALE_READ),
        ("low_rate_across_lanes", "low_rate_two_lanes", ACKNOWLEDGED_WRITE_MISSING),
        ("low_rate_has_one_spare_fewer", "low_rate_two_recoverers", INTACT_BLOCK_UNREADABLE),
        ("erased_counts_as_absent", "disk_faults", ACKNOWLEDGED_WRITE_MISSING),
        ("rolled_back_counts_as_absent", "disk_faults", ACKNOWLEDGED_WRITE_MISSING),
        ("corrupt_counts_as_absent", "disk_faults", ACKNOWLEDGED_WRITE_MISSING),
        ("rolled_back_disk_accepts", "disk_faults", STALE_READ),
        ("restarted_disk_proves_absence", "undetected_rollbacks", ACKNOWLEDGED_WRITE_MISSING),
        ("registration_restores_no_fence", "undetected_rollbacks", STALE_READ),
        ("old_data_needs_no_operator", "disk_faults", ACKNOWLEDGED_WRITE_MISSING),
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
    built_macros = (CONFIGURATIONS | DEEP_CONFIGURATIONS)[configuration]
    assert list_violations(MODEL_NAME, built_macros | macros, tmp_path) == [violation]


@pytest.mark.parametrize("rule, configuration, violations", [
    ("discard_always_needs_proof", "power_loss", {LOSS_REPORTED_WITHOUT_DAMAGE, TAKEOVER_BLOCKED}),
    ("silent_counts_as_destroyed", "disk_faults", {DECODABLE_BATCH_LOST, STALE_READ, ACKNOWLEDGED_WRITE_MISSING}),
])
def test_weakened_rule_violates_several_properties(rule, configuration, violations, tmp_path):
    macros = CONFIGURATIONS[configuration] | {f"WEAKEN_{rule.upper()}": 1}
    assert violations <= set(list_violations(MODEL_NAME, macros, tmp_path, is_exhaustive=True))


@pytest.mark.parametrize("header, constant, value", [
    ("erasure/geometry.h", "kDataFragmentCount", FULL["DATA_COUNT"]),
    ("erasure/geometry.h", "kWriteQuorum", FULL["WRITE_QUORUM"]),
    ("erasure/low_rate_code.h", "kLowRateDataCount", FULL["LOW_RATE_DATA_COUNT"]),
    ("protocol/journal_quorums.h", "kConfirmationQuorum", FULL["CONFIRMATION_QUORUM"]),
    ("protocol/journal_quorums.h", "kLeaseQuorum", FULL["LEASE_QUORUM"]),
    ("protocol/journal_quorums.h", "kLegacyConfirmationQuorum", use_released_quorums(FULL)["CONFIRMATION_QUORUM"]),
])
def test_full_size_quorum_equals_source_constant(header, constant, value):
    assert f" {constant} = {value};" in (SOURCE_DIRECTORY / header).read_text()
