"""Shows that the tests can fail: plants one bug at a time in a copy of the source, and requires a test to catch it.

A test or seed counts only if it passes on the unchanged source. Fails if a bug survives or no longer applies.
"""

import argparse
import contextlib
import dataclasses
import filecmp
import os
import pathlib
import re
import shutil
import subprocess
import sys

ROOT = pathlib.Path(__file__).resolve().parent.parent
SOURCE_COPY = ROOT / "build-planted"
BINARY_DIRECTORY = SOURCE_COPY / "build/bin"
UNCHANGED_BINARY_DIRECTORY = SOURCE_COPY / "unchanged"
COPIED_PATHS = [path.name for path in ROOT.iterdir() if not path.name.startswith((".", "build"))]
PROGRAMS = ("strew_simulate", "simulation_test", "linux_test", "node_test", "repair_worker_test")


@dataclasses.dataclass(frozen=True)
class Bug:
    name: str
    path: str
    original_text: str
    planted_text: str
    test_filter: str = "Takeover*:DiskRollback*:RepairRace*:StaleWriter*"
    test_program: str = "simulation_test"
    seed_options: tuple[str, ...] = ()
    required_output: str = ""  # A failure counts only if it prints this.
    further_edits: tuple[tuple[str, str, str], ...] = ()  # Each is a path, its original text and the planted text.


def make_status_bug(name: str, path: str, original_text: str, planted_text: str,
                    *further_edits: tuple[str, str, str]) -> Bug:
    """Returns a bug that StatusMonitor must report. A test's own assertions do not count."""
    return Bug(name, path, original_text, planted_text, "*RedundancyTest*", required_output="but status is",
               further_edits=further_edits)


BUGS = (
    Bug("request-data-before-the-token", "src/gateway/routing/routed_session.cc",
        "Task<Result<>> RoutedSession::write_deferred(WriteBounds bounds, WriteSource& source) {",
        "Task<Result<>> RoutedSession::write_deferred(WriteBounds bounds, WriteSource& source) {"
        " if (bounds.size_bytes > 0) return Session::write_deferred(bounds, source);", test_filter="*Nvme*"),
    Bug("detach-without-waiting-for-the-journal", "src/gateway/routing/forwarding_service.cc",
        "if (request.awaits_revoked_writes()) {", "if (request.awaits_revoked_writes() && owner == nullptr) {",
        test_filter="*Nvme*"),
    Bug("start-writes-during-a-hold", "src/volume/volume_writer.cc",
        "if (volume.get_write_hold().is_active())",
        "if (volume.get_write_hold().is_active() && request.size_bytes == 0)", test_filter="*GroupSnapshot*"),
    Bug("capture-after-an-expired-hold", "src/volume/snapshot/snapshot_capture.cc",
        "if (!is_hold_intact) {", "if (!is_hold_intact && hold_id == 0) {", test_filter="*GroupSnapshot*"),
    Bug("apply-stale-binding", "src/controller/http/command.cc",
        "if (!is_binding_stale_) return {};", "is_binding_stale_ = false; if (is_bound()) return {};",
        test_filter="-*", seed_options=("--operator",)),
    Bug("resolve-name-at-each-attempt", "src/controller/http/command.cc",
        "find_volume_by_id(state_, get_volume_id());",
        'state_.catalog.find_volume(parameters_.volume.value_or(""));',
        test_filter="-*", seed_options=("--operator",)),
    Bug("free-chunks-of-a-lost-index", "src/volume/snapshot/snapshot_maintainer.cc",
        "snapshot.is_cloned() && index.has_lost_part()", "false",
        test_filter="LossAcceptanceTest*", seed_options=("--operator",)),
    Bug("delete-a-chunk-that-the-other-index-layer-needs", "src/volume/index/volume_loader.cc",
        "index.set_split_end_serial(root.split_end_serial());", "", test_filter="-*"),
    Bug("reply-before-holders-have-the-change", "src/controller/store/leader_store.cc",
        "copied_version_ >= *required_version && confirmed_round_ >= round", "true", test_filter="ControlRecovery*"),
    Bug("trust-seven-holders", "src/protocol/control_log.cc",
        "excluded_count < std::min(", "excluded_count <= std::min(", test_filter="ControlRecovery*"),
    make_status_bug("ignore-unchecked-volumes", "src/controller/volumes/volume_catalog.cc",
                    "  if (record.has_unchecked_chunks()) {", "if (move.from_journal() && move.to_journal()) {"),
    make_status_bug("trust-unreported-writes", "src/controller/http/redundancy_bound.cc",
                    "kFragmentCount - kWriteQuorum;", "0;"),
    make_status_bug("ignore-exceeded-rack-limit", "src/controller/membership/rack_limit.cc",
                    "can_meet_rack_limit(usable_disks)", "false"),
    make_status_bug("take-held-chunk-for-garbage", "src/controller/repair/repair_queue.cc",
                    "  if (response) {", "if (response && response->unreachable_disks().empty()) {"),
    make_status_bug("forget-unverified-corruption", "src/node/repair/repair_chunk.cc",
                    "DiskId{disk.id()}) result_.outcome.present.reset(index);", "DiskId{disk.id()}) (void)index;"),
    make_status_bug("ignore-machine-of-copy-source", "src/controller/repair/repair_queue.cc",
                    "assessment.colocated | assessment.colocated_sources;", "assessment.colocated;",
                    ("src/placement/repair_planner.cc", "avoids_sources = true;", "avoids_sources = false;")),
    make_status_bug("ignore-rollback-of-copy-source", "src/controller/repair/repair_scanner.cc",
                    "rolled_back_disks.contains(home.disk)", "home.disk == DiskId{}",
                    ("src/controller/repair/restart_checker.cc", "find_running_check(home.disk);", "nullptr;")),
    make_status_bug("skip-check-of-slow-write", "src/chunk/write/chunk_writer.cc",
                    " || attempt->may_have_missed_restart_check()", ""),
    make_status_bug("hide-restart-from-gateways", "src/controller/membership/disk_registry.cc",
                    ".start_id = disk.record.start_id() +", ".start_id = 1 +"),
    make_status_bug("hide-corrupt-slice-from-controller", "src/node/lanes/lane_store.cc",
                    "++corrupt_slice_count_;", ""),
    Bug("count-unverified-machines-as-up", "src/controller/http/redundancy_bound.cc",
        " + state.detector.count_unverified_machines()", "", test_filter="RedundancyTest.NewLeader*"),
    Bug("ignore-slices-of-unacknowledged-batches", "src/journal/journal.cc",
        "max_count = count_missing_unacknowledged_slices();", "max_count = 0;",
        test_filter="RedundancyTest.BatchWithTenSlices*"),
    Bug("acknowledge-batch-at-9", "src/journal/commit_state.h",
        "count_machines() >= kWriteQuorum", "count_machines() >= kWriteQuorum - 1"),
    Bug("acknowledge-without-marker", "src/journal/commit_state.cc", "? marked_end_ :", "? quorum_end_ :"),
    Bug("acknowledge-low-rate-at-10", "src/journal/commit_state.cc", " && slices.is_complete()", "",
        test_filter="LowRateBatchTest*"),
    Bug("acknowledge-chunk-at-9", "src/chunk/write/write_attempt.cc",
        "while (count_machines() < kWriteQuorum)", "while (count_machines() < kWriteQuorum - 1)"),
    Bug("skip-slice-sync", "src/node/lanes/lane_store.cc",
        "CO_RETURN_IF_ERROR(co_await log_.flush(ticket));", "if (ticket != 0) co_return {};"),
    Bug("skip-fragment-sync", "src/node/fragments/fragment_store.cc",
        "CO_RETURN_IF_ERROR(co_await catalog_.sync(catalog_.append(record)));", "catalog_.append(record);",
        test_filter="CrashTest*", test_program="node_test"),
    Bug("skip-device-sync", "src/runtime/linux/linux_device.cc",
        ", RWF_DSYNC);", ");", test_filter="DeviceSyncTest*", test_program="linux_test"),
    Bug("skip-commit-sync", "src/node/catalog/catalog.cc",
        "if (batch.has_fragment) CO_RETURN_IF_ERROR(co_await io_.sync());", "",
        test_filter="CrashTest*", test_program="node_test"),
    Bug("skip-checkpoint-sync", "src/node/catalog/catalog.cc",
        "CO_RETURN_IF_ERROR(co_await io_.sync());  // Also", "//", test_filter="CrashTest*", test_program="node_test"),
    Bug("skip-replacement-sync", "src/node/fragments/fragment_store.cc",
        "if (get_index().find(key)) CO_RETURN_IF_ERROR(co_await io_.sync());", "",
        test_filter="PowerLossTest*", test_program="node_test"),
    Bug("trust-last-commit", "src/node/catalog/incomplete_fragments.cc",
        "current->is_incomplete = true;", "", test_filter="PowerLossTest*", test_program="node_test"),
    Bug("discard-allocatable-sectors", "src/node/catalog/space_discarder.cc",
        "co_await io_.discard({*extent});\n    allocator_.release({*extent});",
        "co_await (allocator_.release({*extent}), io_.discard({*extent}));",
        test_filter="*DuringADiscard*", test_program="node_test"),
    Bug("skip-read-confirmation", "src/journal/read_barrier.h",
        "CO_RETURN_IF_ERROR(co_await wait_for_confirmation(round, deadline));", "(void)round;"),
    Bug("fence-one-member-fewer", "src/protocol/journal_quorums.h", "return kFragmentCount + 1 -",
        "return kFragmentCount -", test_filter="ReadConfirmationTest*"),
    Bug("five-confirm-without-a-lease", "src/journal/read_barrier.h", "? quorum_ : kLeaseQuorum", "? quorum_ : quorum_",
        test_filter="ReadConfirmationTest*"),
    Bug("earlier-append-confirms", "src/journal/journal.cc", "record_acceptances(*attempt.round,",
        "record_acceptances(read_barrier_.start_round(),", test_filter="ReadConfirmationTest*"),
    Bug("erased-disk-counts-as-absent", "src/journal/recovery/journal_scanner.cc",
        "const Result<Message<wire::RecoverLaneResponse>> page = co_await request_slices(request, kPageTimeout);",
        "auto page = co_await request_slices(request, kPageTimeout);"
        "if (has_error(page, ErrorCode::kIo)) { page = Message<wire::RecoverLaneResponse>();"
        "page->body.set_is_complete(true); page->body.set_first_sequence_since_open(0); }"),
    Bug("restarted-disk-proves-absence", "src/journal/recovery/recovery_decision.cc",
        "sequence >= member.first_sequence_since_open", "true"),
    Bug("registration-restores-no-fence", "src/node/lanes/lane_store.cc",
        "find_or_create_lane(LaneId{id})) lane->record.is_fenced = true;",
        "find_or_create_lane(LaneId{id})) (void)lane;"),
    Bug("lost-write-returns-old-data", "src/volume/index/volume_loader.cc",
        "records.back().sequence = kNoSequence;", "", test_filter="LossTest*"),
    Bug("undecided-overwrite-ends-no-entry", "src/volume/volume_state.cc",
        "(has_payload || !record.is_tentative)", "has_payload", test_filter="OutageHistoryTest*"),
    Bug("ignore-resolved-rewrite", "src/volume/loss/lost_records.cc",
        "!(record.is_rewrite && record.is_tentative)", "!record.is_rewrite", test_filter="OutageHistoryTest*"),
    Bug("tentative-trim-releases-journal", "src/volume/loss/loss_reports.cc",
        "journals.insert(recorded.begin(), recorded.end());", "(void)recorded;", test_filter="OutageHistoryTest*"),
    Bug("snapshot-copies-undecided-blocks", "src/controller/http/volume_capture.cc",
        "record.loss().has_undecided()", "false", test_filter="*UndecidedBlocksTest*"),
    Bug("chunk-list-is-not-confirmed", "src/gateway/routing/forwarding_service.cc",
        "volume.get_context().journal.get_read_barrier().run_read(", "[](auto read, TimePoint) { return read; }(",
        test_filter="*SuspendedGatewayTest*"),
    Bug("loss-retains-no-chunk", "src/volume/volume.cc",
        "id.get_serial() < loss_.get_retained_serial()", "false", test_filter="LossTest*"),
    Bug("gc-overwrites-newer-write", "src/volume/gc/relocation.cc",
        "current.kind == Extent::Kind::kUnknown || current == source.slice(current.blocks)", "true"),
    Bug("gc-resumes-with-stale-references", "src/volume/gc/collection_pass.cc",
        "victim.references.clear();", "continue;", test_filter="GcDuringMergeTest*"),
    Bug("sweep-ignores-snapshots", "src/volume/index/index_scan.cc",
        "add_chunk(entry.usage.chunk);", "(void)entry;"),
    Bug("sweep-ignores-segments", "src/volume/index/index_scan.cc",
        "append_stream_chunks(base->get_segment(index).chunks(), chunks);", "", test_filter="IndexTest*"),
    Bug("listing-hides-capture", "src/controller/volumes/snapshot_catalog.cc",
        "response.set_is_capturing(captures_.contains(id));", ""),
    Bug("attach-forgets-snapshots", "src/gateway/ownership/journal_owner.cc",
        "owned->get_volume().get_shared_chunks().set_unknown(owned->get_volume().get_next_serial());", ""),
    Bug("execute-abandoned-write", "src/gateway/routing/routed_session.cc",
        "if (client_->get_peer_state() != PeerState::kConnected) {", "if (false) {"),
    Bug("bad-sector-fails-disk", "src/node/disk/disk_io.cc",
        "record_read_error(extent) >= kMaxReadErrorCount", "record_read_error(extent) > 0",
        test_filter="RebuildDamageTest*"),
    Bug("skip-restart-check", "src/controller/repair/repair_coordinator.cc",
        "restart_checker_.add_restarted_disk(current.id);", "", test_filter="DiskDamageTest.ChunksLost*"),
    Bug("forget-failed-scrub", "src/controller/repair/scrub_scheduler.cc",
        "co_await sleep_for(interval);", "co_await sleep_for(interval); pending_.clear();",
        test_filter="ScrubDamageTest*"),
    Bug("skip-repair-fence", "src/node/repair/repair_inventory.cc",
        "request.set_disk(disk.id());", "request.set_disk(disk.id()); request.set_list_only(true);"),
    Bug("count-repair-write-before-its-reply", "src/node/repair/repair_task.cc",
        "co_await writes.join();\n  scope_->partial_bytes -= result.partial_bytes;\n"
        "  ledger_.finish_chunk(chunk.id, outcome);",
        "ledger_.finish_chunk(chunk.id, {.acknowledged = ~FragmentSet()}); co_await writes.join();",
        test_filter="*RunningTaskReports*", test_program="repair_worker_test"),
    Bug("count-failed-repair-write", "src/node/repair/repair_task.cc",
        "outcome.acknowledged[index] = is_durable;", "(void)is_durable; outcome.acknowledged[index] = true;",
        test_filter="*RunningTaskReports*", test_program="repair_worker_test"),
)


def copy_source() -> None:
    """Rewrites only the files that differ, so that a second run builds incrementally."""
    def list_files(root: pathlib.Path) -> set[pathlib.Path]:
        paths = [path for name in COPIED_PATHS for path in (root / name, *(root / name).rglob("*"))]
        return {path.relative_to(root) for path in paths if path.is_file()}

    files = list_files(ROOT)
    for path in list_files(SOURCE_COPY) - files:
        (SOURCE_COPY / path).unlink()
    for path in files:
        destination = SOURCE_COPY / path
        if not destination.exists() or not filecmp.cmp(ROOT / path, destination, shallow=False):
            destination.parent.mkdir(parents=True, exist_ok=True)
            shutil.copyfile(ROOT / path, destination)


def run_cmake(*arguments: str) -> None:
    result = subprocess.run(["cmake", *arguments], cwd=SOURCE_COPY, capture_output=True, text=True)
    if result.returncode != 0:
        sys.exit(f"cmake {' '.join(arguments)} failed:\n{result.stdout}{result.stderr}")


def build_programs(job_count: int) -> None:
    run_cmake("--build", "build", "--parallel", str(job_count), "--target", *PROGRAMS)


def run_program(directory: pathlib.Path, name: str, *arguments: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([directory / name, *arguments], capture_output=True, text=True, errors="replace")


def find_failing_test(bug: Bug) -> str | None:
    output = run_program(BINARY_DIRECTORY, bug.test_program, f"--gtest_filter={bug.test_filter}").stdout
    for name, test_output in re.findall(r"^\[ RUN      \] (\S+)$(.*?)(?=^\[ RUN|\Z)", output, re.MULTILINE | re.DOTALL):
        if f"[  FAILED  ] {name}" not in test_output or bug.required_output not in test_output:
            continue
        if run_program(UNCHANGED_BINARY_DIRECTORY, bug.test_program, f"--gtest_filter={name}").returncode == 0:
            return f"{bug.test_program} {name}"
    return None


def find_failing_seed(bug: Bug, seed_count: int, job_count: int) -> str | None:
    output = run_program(BINARY_DIRECTORY, "strew_simulate", f"--seed-count={seed_count}", f"--jobs={job_count}",
                         "--stop-on-failure", "--quiet", *bug.seed_options).stdout
    failures = re.findall(r"^seed (\d+) failed: (.*)", output, re.MULTILINE)
    for seed, error in sorted(failures, key=lambda failure: int(failure[0])):
        if bug.required_output not in error:
            continue
        if run_program(UNCHANGED_BINARY_DIRECTORY, "strew_simulate", f"--seed={seed}",
                       *bug.seed_options).returncode == 0:
            return f"strew_simulate --seed {seed}: {error[:120]}"
    return None


def check_bug(bug: Bug, options: argparse.Namespace) -> bool:
    """Returns whether the bug applied and was caught."""
    with contextlib.ExitStack() as restorations:
        for name, original_text, planted_text in ((bug.path, bug.original_text, bug.planted_text), *bug.further_edits):
            path = SOURCE_COPY / name
            source = path.read_text()
            if (match_count := source.count(original_text)) != 1:
                print(f"{bug.name}: DOES NOT APPLY: {name} has {match_count} matches of {original_text!r}")
                return False
            restorations.callback(path.write_text, source)
            path.write_text(source.replace(original_text, planted_text))
        build_programs(options.jobs)
    detection = None if options.seeds_only else find_failing_test(bug)
    detection = detection or find_failing_seed(bug, options.seed_count, options.jobs)
    print(f"{bug.name}: caught by {detection}" if detection else f"{bug.name}: SURVIVED", flush=True)
    return detection is not None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bug", action="append", choices=[bug.name for bug in BUGS], help="default: all")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--seed-count", type=int, default=300, help="seeds after which a bug has survived")
    parser.add_argument("--seeds-only", action="store_true", help="skip the scripted tests")
    options = parser.parse_args()

    copy_source()
    run_cmake("--preset", "release")
    build_programs(options.jobs)
    UNCHANGED_BINARY_DIRECTORY.mkdir(exist_ok=True)
    for name in PROGRAMS:
        shutil.copy(BINARY_DIRECTORY / name, UNCHANGED_BINARY_DIRECTORY)
    results = [check_bug(bug, options) for bug in BUGS if not options.bug or bug.name in options.bug]
    print(f"{sum(results)} of {len(results)} planted bugs were caught")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
