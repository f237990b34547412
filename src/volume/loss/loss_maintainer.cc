#include "volume/loss/loss_maintainer.h"

#include "protocol/loss_limits.h"
#include "protocol/loss_report.h"
#include "volume/loss/loss_reports.h"
#include "volume/loss/loss_rewrite.h"

namespace strew {
namespace {

constexpr size_t kMaxConcurrentAudits = 4;
constexpr Duration kInterval = 500ms;
constexpr Duration kIntervalPerVolume = 100us;  // A round visits every volume.
// A loss is audited again, because fragments may return or be lost, clients overwrite lost blocks, and clones go.
constexpr Duration kRepeatInterval = 30s;
// Audits read chunks and delay deletes, so a repetition also waits this many times the duration of the last one.
constexpr int kPauseRatio = 10;
// The delay after an audit that failed or left work doubles this many times.
constexpr uint32_t kMaxBackoffCount = 6;

// An unresolved chunk keeps its entry, unless the audit has proven more damage.
// The entries bound an acceptance. An audit with has_unavailable_index has not listed all addresses of its lost chunks,
// so it adds and raises none.
void list_damage(const wire::LossReport& previous, const LossFindings& findings, wire::LossReport& report) {
  std::map<uint64_t, uint32_t> block_counts;
  for (const wire::LossReport::ChunkDamage& damage : previous.damage()) {
    if (findings.is_unresolved(damage.serial()) ||
        (findings.has_unavailable_index && findings.chunks.contains(damage.serial()))) {
      block_counts[damage.serial()] = damage.unreadable_block_count();
    }
  }
  for (const auto& [serial, lost] : findings.chunks) {
    if (findings.has_unavailable_index || (lost.is_readable() && !lost.has_unreadable_copy)) continue;
    block_counts[serial] = std::max(block_counts[serial], lost.count_unreadable_blocks());
  }
  for (const auto& [serial, block_count] : block_counts) {
    if (report.damage_size() == 2 * kMaxListedLostChunks) break;
    wire::LossReport::ChunkDamage& damage = *report.add_damage();
    damage.set_serial(serial);
    damage.set_unreadable_block_count(block_count);
  }
}

void list_serials(const wire::LossReport& previous, const LossFindings& findings, wire::LossReport& report) {
  std::map<uint64_t, google::protobuf::RepeatedField<uint64_t>*> lists;  // By serial.
  // Only the return of its fragments ends a chunk's loss without an acceptance. Overwriting its blocks does not.
  for (const uint64_t serial : previous.lost_serials()) {
    if (findings.probed_serials.contains(serial) && !findings.is_unresolved(serial)) continue;
    lists[serial] = report.mutable_lost_serials();
  }
  for (const uint64_t serial : previous.accepted_serials()) {
    if (findings.is_unresolved(serial)) lists[serial] = report.mutable_accepted_serials();
  }
  for (const uint64_t serial : previous.unrepairable_serials()) {
    if (findings.is_unresolved(serial)) lists[serial] = report.mutable_unrepairable_serials();
  }
  for (const auto& [serial, lost] : findings.chunks) {
    if (lost.is_readable()) {
      lists[serial] = report.mutable_unrepairable_serials();
    } else {
      lists[serial] = lost.is_accepted ? report.mutable_accepted_serials() : report.mutable_lost_serials();
    }
  }
  for (const auto& [serial, list] : lists) {
    if (list->size() < kMaxListedLostChunks) list->Add(serial);
  }
}

struct AuditResult {
  wire::LossReport report;
  BlockSet lost_blocks;
  BlockSet unavailable_blocks;
};

// Each audit replaces this part of the report. An address or a snapshot with a proven loss is listed only as lost.
void list_unavailable_data(const LossFindings& findings, uint64_t volume_bytes, AuditResult& result) {
  for (const auto& [first, end] : findings.unavailable_blocks.get_intervals()) {
    result.lost_blocks.visit_gaps({first, end}, [&](BlockRange gap) { result.unavailable_blocks.add(gap); });
  }
  wire::LossReport& report = result.report;
  report.set_unavailable_bytes(
      list_byte_ranges(result.unavailable_blocks, volume_bytes, *report.mutable_unavailable_ranges()));
  for (const std::string& name : findings.unavailable_snapshot_names) {
    if (std::ranges::count(report.snapshots(), name) == 0) report.add_unavailable_snapshots(name);
  }
}

AuditResult make_audit_result(const LossState& loss, const LossFindings& findings) {
  const wire::LossReport& previous = loss.get_recorded().report();
  AuditResult result{.lost_blocks = findings.lost_blocks};
  wire::LossReport& report = result.report;
  list_serials(previous, findings, report);
  list_damage(previous, findings, report);
  // A partial audit only adds addresses and snapshots.
  const wire::LossReport& kept = findings.is_partial() ? previous : wire::LossReport::default_instance();
  for (const wire::LossReport::ByteRange& range : kept.ranges()) {
    result.lost_blocks.add(
        {range.offset() / kBlockBytes, divide_rounding_up(range.offset() + range.size_bytes(), kBlockBytes)});
  }
  if (const BlockSet* reported = loss.get_reported_blocks(LossRangeKind::kLost);
      reported != nullptr && findings.is_partial()) {
    for (const auto& [first, end] : reported->get_intervals()) result.lost_blocks.add({first, end});
  }
  const uint64_t lost_bytes = list_byte_ranges(result.lost_blocks, loss.get_volume_bytes(), *report.mutable_ranges());
  report.set_lost_bytes(std::max(lost_bytes, kept.lost_bytes()));
  *report.mutable_snapshots() = kept.snapshots();
  for (const std::string& name : findings.snapshot_names) {
    if (std::ranges::count(kept.snapshots(), name) == 0) report.add_snapshots(name);
  }
  list_unavailable_data(findings, loss.get_volume_bytes(), result);
  return result;
}

AuditScope make_audit_scope(const wire::VolumeLoss& recorded, const SerialSet& suspects) {
  const wire::LossReport& report = recorded.report();
  AuditScope scope{.candidates = suspects};
  scope.unrepairable.insert(recorded.suspect_serials().begin(), recorded.suspect_serials().end());
  scope.unrepairable.insert(report.unrepairable_serials().begin(), report.unrepairable_serials().end());
  scope.candidates.insert(scope.unrepairable.begin(), scope.unrepairable.end());
  // A read has shown the damage of these, and so shows the return of their fragments too.
  for (const wire::LossReport::ChunkDamage& damage : report.damage()) scope.unrepairable.erase(damage.serial());
  scope.candidates.insert(report.lost_serials().begin(), report.lost_serials().end());
  scope.candidates.insert(report.accepted_serials().begin(), report.accepted_serials().end());
  // A full list may have left chunks out.
  scope.includes_all_chunks = scope.candidates.size() >= kMaxListedLostChunks ||
                              std::ranges::any_of(recorded.suspect_serials(), is_full_audit_serial);
  return scope;
}

// A chunk that was deleted during the audit would look lost, so none is.
Task<Result<LossFindings>> audit_without_deletes(Volume& volume, const AuditScope& scope) {
  LossState& loss = volume.get_loss();
  uint64_t retained_serial = loss.get_local_retention();
  loss.set_local_retention(UINT64_MAX);
  const ScopeExit end_retention([&] { loss.set_local_retention(retained_serial); });
  volume.get_runtime().count_event("loss.audit_started");
  Result<LossFindings> findings = co_await audit_volume(volume, scope);
  if (findings && findings->has_unaccepted_loss()) {
    retained_serial = volume.get_next_serial();
  } else if (findings && !findings->is_partial()) {
    retained_serial = 0;
  }
  co_return findings;
}

}  // namespace

Task<Result<>> LossMaintainer::maintain_volume(std::shared_ptr<Volume> volume, AuditHistory& history) {
  LossState& loss = volume->get_loss();
  const SerialSet suspects = loss.get_suspects();
  const wire::VolumeLoss recorded = loss.get_recorded();
  const AuditScope scope = make_audit_scope(recorded, suspects);
  const bool is_serving = volume->get_phase() == Volume::Phase::kServing;
  CO_ASSIGN_OR_RETURN(LossFindings findings, co_await audit_without_deletes(*volume, scope));
  // The rewrite may be unable to write, and the loss is reported all the same.
  if (is_serving && !findings.is_partial() && needs_rewrite(findings) &&
      co_await rewrite_lost_chunks(volume, snapshots_, findings)) {
    CO_ASSIGN_OR_RETURN(findings, co_await audit_without_deletes(*volume, scope));
  }
  const auto is_checked = [&](uint64_t serial) {
    if (is_full_audit_serial(serial)) return !findings.is_partial();
    return findings.chunks.contains(serial) || !findings.is_unresolved(serial);
  };
  if (!findings.chunks.empty() || findings.is_partial() || loss.get_recorded().ByteSizeLong() > 0) {
    wire::ReportLossRequest request;
    request.set_revision(recorded.revision());
    AuditResult result = make_audit_result(loss, findings);
    *request.mutable_report() = std::move(result.report);
    // These precede the record, so that no page is older than the record whose ranges it continues.
    loss.set_reported_blocks(LossRangeKind::kLost, std::move(result.lost_blocks));
    loss.set_reported_blocks(LossRangeKind::kUnavailable, std::move(result.unavailable_blocks));
    // The audit of a volume that is still loading has not seen its snapshots.
    for (const uint64_t serial : recorded.suspect_serials()) {
      if (!is_serving || !is_checked(serial)) continue;
      request.add_checked_serials(serial);
      if (serial == kLostWritesSerial) request.set_has_lost_writes(findings.has_marked_blocks);
    }
    CO_RETURN_IF_ERROR(co_await send_loss_report(*volume, request));
    if (loss.get_recorded().report().SerializeAsString() != request.report().SerializeAsString()) {
      co_return make_error(ErrorCode::kConflict, "the loss record has changed since revision {}", recorded.revision());
    }
  }
  if (!findings.is_partial()) loss.set_local_retention(0);
  history.was_serving = is_serving;
  if (is_serving)
    absl::erase_if(loss.get_suspects(),
                   [&](uint64_t serial) { return suspects.contains(serial) && is_checked(serial); });
  history.is_complete = !findings.is_partial() && (!is_serving || !needs_rewrite(findings));
  co_return {};
}

Task<> LossMaintainer::run_job(std::shared_ptr<Volume> volume) {
  Runtime& runtime = context_.services.runtime;
  AuditHistory& history = histories_[volume->get_id()];
  history = {.volume = volume, .is_busy = true, .incomplete_count = history.incomplete_count};
  history.start_snapshot_revision = volume->get_loss().get_snapshot_revision();
  const TimePoint start_time = runtime.now();
  if (const Result<> result = co_await maintain_volume(volume, history); !result) {
    runtime.count_event("loss.audit_failed");
    runtime.get_logger().debug("loss_audit_failed volume={} cause=\"{}\"", volume->get_id(), result.error().message);
  }
  history.is_busy = false;
  history.end_revision = volume->get_loss().get_recorded().revision();
  history.incomplete_count = history.is_complete ? 0 : history.incomplete_count + 1;
  history.end_time = runtime.now();
  history.duration = history.end_time - start_time;
}

bool LossMaintainer::is_audit_due(const std::shared_ptr<Volume>& volume) {
  LossState& loss = volume->get_loss();
  const wire::VolumeLoss& recorded = loss.get_recorded();
  const bool has_unaccepted_loss = recorded.retained_serial() != 0;
  const bool has_open_damage =
      !loss.get_suspects().empty() || has_unaccepted_loss || !recorded.report().accepted_serials().empty() ||
      !recorded.report().unrepairable_serials().empty() || has_unavailable_data(recorded.report());
  if (!has_open_damage && !has_lost_blocks(recorded.report())) return false;
  const bool is_serving = volume->get_phase() == Volume::Phase::kServing;
  // Without a write quorum a volume stays in kRecovered, and only an audit lists the addresses of its lost writes.
  const bool is_recovered_with_loss = volume->get_phase() == Volume::Phase::kRecovered && recorded.has_lost_writes();
  if (!is_serving && !volume->has_unread_runs() && !is_recovered_with_loss) return false;
  const auto entry = histories_.find(volume->get_id());
  if (entry == histories_.end()) return true;
  const AuditHistory& history = entry->second;
  const Duration elapsed = context_.services.runtime.now() - history.end_time;
  if (history.is_busy || elapsed < history.duration) return false;
  if (history.volume.lock() != volume || history.was_serving != is_serving) return true;
  if (history.end_revision != recorded.revision()) return true;
  if (!history.is_complete)
    return elapsed >= kInterval * (1U << std::min(history.incomplete_count - 1, kMaxBackoffCount));
  // A new snapshot may have copied blocks that are marked as lost, and a deleted one may have had the last of them.
  if (history.start_snapshot_revision != loss.get_snapshot_revision()) return true;
  if (!has_open_damage) return false;
  if (elapsed >= std::max(kRepeatInterval, kPauseRatio * history.duration)) return true;
  if (!is_serving) return !has_unaccepted_loss;
  return !loss.get_suspects().empty();
}

Task<> LossMaintainer::run() {
  TaskScope jobs(context_.services.runtime);
  while (true) {
    co_await sleep_for(std::max<Duration>(kInterval, kIntervalPerVolume * volumes_.size()));
    std::erase_if(histories_, [](const auto& entry) { return entry.second.volume.expired(); });
    std::multimap<TimePoint, std::shared_ptr<Volume>> due_by_last_audit;
    co_await visit_volumes(volumes_, [&](const std::shared_ptr<Volume>& volume) {
      volume->delete_chunks(volume->get_loss().take_due_deletes());
      if (!is_audit_due(volume)) return;
      const auto history = histories_.find(volume->get_id());
      due_by_last_audit.emplace(history != histories_.end() ? history->second.end_time : TimePoint::min(), volume);
    });
    for (const auto& [time, volume] : due_by_last_audit) {
      if (jobs.get_task_count() < kMaxConcurrentAudits) jobs.spawn(run_job(volume));
    }
  }
}

}  // namespace strew
