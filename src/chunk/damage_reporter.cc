#include "chunk/damage_reporter.h"

#include <algorithm>

#include "protocol/conversions.h"
#include "protocol/view_methods.h"

namespace strew {
namespace {

constexpr size_t kMaxBatchReports = 256;
// Each report may cost the controller a write to its store, so reports are batched.
constexpr Duration kBatchInterval = 100ms;
constexpr Duration kRetryDelay = 500ms;
constexpr Duration kUsualReportDelay = 500ms;
// Divides the ring into 65,536 intervals.
constexpr RingPosition kPositionsPerInterval = 1 << 16;

bool is_interval_key(const ChunkId& id) { return id.volume == VolumeId{}; }

}  // namespace

DamageReporter::DamageReporter(Runtime& runtime, ControllerClient& controller, const ChunkClientSettings& settings)
    : runtime_(runtime), controller_(controller), settings_(settings), tasks_(runtime) {
  tasks_.spawn(send_reports());
}

void DamageReporter::add_damage(const ChunkId& id, const Damage& added) {
  const bool is_over_limit = unreported_.size() >= settings_.max_unreported_chunks && !unreported_.contains(id);
  if (is_over_limit) runtime_.count_event("chunk.damage_report_merged");
  Damage& damage = unreported_[is_over_limit ? ChunkId{.position = id.position / kPositionsPerInterval} : id];
  damage.fragments |= added.fragments;
  damage.is_corrupt |= added.is_corrupt;
  damage.needs_check |= added.needs_check;
  damage.start_time = damage.revision == 0 ? added.start_time : std::min(damage.start_time, added.start_time);
  damage.first = std::min(damage.first, id.position);
  damage.last = std::max(damage.last, id.position);
  damage.revision = ++last_revision_;
  damage_added_.notify_all();
}

bool DamageReporter::has_overdue_damage() const {
  const TimePoint max_start_time = runtime_.now() - kUsualReportDelay;
  return std::ranges::any_of(unreported_, [&](const auto& entry) { return entry.second.start_time < max_start_time; });
}

uint64_t DamageReporter::get_first_unreported_serial(VolumeId volume) const {
  if (!unreported_.empty() && is_interval_key(unreported_.begin()->first)) return 0;
  const auto first = unreported_.lower_bound({.volume = volume});
  return first != unreported_.end() && first->first.volume == volume ? first->first.get_serial() : UINT64_MAX;
}

Task<> DamageReporter::send_reports() {
  while (true) {
    while (unreported_.empty()) co_await damage_added_.wait();
    co_await defer_until_idle();
    if (!co_await send_batch()) {
      runtime_.count_event("chunk.damage_report_failed");
      co_await sleep_for(kRetryDelay);
    } else if (unreported_.size() < kMaxBatchReports) {
      co_await sleep_for(kBatchInterval);
    }
  }
}

Task<Result<>> DamageReporter::send_batch() {
  wire::ReportDamageRequest request;
  std::vector<std::pair<ChunkId, uint64_t>> sent_revisions;
  auto next = unreported_.lower_bound(cursor_);
  while (sent_revisions.size() < std::min(kMaxBatchReports, unreported_.size())) {
    if (next == unreported_.end()) next = unreported_.begin();
    const auto& [id, damage] = *next++;
    wire::DamageReport& report = *request.add_reports();
    report.set_position(damage.first);
    report.set_last_position(damage.last);
    report.set_needs_check(damage.needs_check);
    report.set_needs_scrub(damage.is_corrupt && is_interval_key(id));
    report.set_fragment_mask(damage.fragments.to_ulong());
    if (damage.is_corrupt && !is_interval_key(id)) *report.add_corrupt_chunks() = to_wire(id);
    sent_revisions.emplace_back(id, damage.revision);
  }
  if (sent_revisions.empty()) co_return {};
  cursor_ = sent_revisions.back().first;

  CO_RETURN_IF_ERROR(co_await controller_.call(kReportDamage, std::move(request)));
  runtime_.count_event("chunk.damage_reported", sent_revisions.size());
  for (const auto& [id, revision] : sent_revisions) {
    const auto entry = unreported_.find(id);
    if (entry != unreported_.end() && entry->second.revision == revision) unreported_.erase(entry);
  }
  co_return {};
}

}  // namespace strew
