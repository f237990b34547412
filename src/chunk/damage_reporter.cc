#include "chunk/damage_reporter.h"

#include "protocol/conversions.h"

namespace strew {
namespace {

constexpr size_t kMaxBatchReports = 256;
// Each report may cost the controller a write to its store, so reports are batched.
constexpr Duration kBatchInterval = 100ms;
constexpr Duration kRetryDelay = 500ms;

}  // namespace

DamageReporter::DamageReporter(Runtime& runtime, ControllerClient& controller, const ChunkClientSettings& settings)
    : runtime_(runtime), controller_(controller), settings_(settings), tasks_(runtime) {
  tasks_.spawn(send_reports());
}

void DamageReporter::add_damage(const ChunkId& id, FragmentSet fragments, bool is_corrupt) {
  if (unreported_.size() >= settings_.max_unreported_chunks && !unreported_.contains(id)) {
    return runtime_.count_event("chunk.damage_report_dropped");
  }
  Damage& damage = unreported_[id];
  damage.fragments |= fragments;
  damage.is_corrupt |= is_corrupt;
  damage.revision = ++last_revision_;
  damage_added_.notify_all();
}

uint64_t DamageReporter::get_first_unreported_serial(VolumeId volume) const {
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
    report.set_position(id.position);
    report.set_fragment_mask(damage.fragments.to_ulong());
    if (damage.is_corrupt) *report.add_corrupt_chunks() = to_wire(id);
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
