#include "journal/lane_replacer.h"

#include <algorithm>

#include "protocol/journal_methods.h"

namespace strew {
namespace {

constexpr size_t kMaxLaneCount = 8;  // An urgent addition may exceed it.
constexpr Duration kUpdateInterval = 100ms;
constexpr Duration kReplacementDelay = 2s;
// An update that timed out may add a lane at any later time. Only a lane that the owner knows is ever retired.
constexpr Duration kRecordRefreshInterval = 20s;

}  // namespace

Task<> LaneReplacer::run() {
  TimePoint refresh_time = services_.runtime.now() + kRecordRefreshInterval;
  while (true) {
    co_await sleep_for(kUpdateInterval);
    lanes_.observe_restarts();
    lanes_.select_active();
    const wire::UpdateLanesRequest request = plan_update();
    if (request.retired_lanes().empty() && request.min_up_count() == 0 && services_.runtime.now() < refresh_time)
      continue;
    refresh_time = services_.runtime.now() + kRecordRefreshInterval;
    const Result<wire::JournalRecord> record = co_await services_.controller.call(kUpdateLanes, request);
    if (record && record->revision() >= revision_) adopt_record(*record);
    if (has_error(record, ErrorCode::kFenced)) lanes_.fence();
    lanes_.select_active();
  }
}

void LaneReplacer::adopt_record(const wire::JournalRecord& record) {
  revision_ = record.revision();
  std::set<LaneId> still_retiring;
  for (const wire::Lane& recorded : record.lanes()) {
    if (retiring_.contains(LaneId{recorded.id()})) {
      still_retiring.insert(LaneId{recorded.id()});
    } else {
      lanes_.add_lane(recorded);
    }
  }
  retiring_ = std::move(still_retiring);
  lanes_.observe_restarts();
}

wire::UpdateLanesRequest LaneReplacer::plan_update() {
  for (const LaneId id : lanes_.remove_surplus_lanes()) retiring_.insert(id);
  wire::UpdateLanesRequest request;
  request.set_journal(std::to_underlying(lanes_.get_journal()));
  request.set_revision(revision_);
  lanes_.copy_truncation_to(request);
  for (const LaneId id : retiring_) request.add_retired_lanes(std::to_underlying(id));
  plan_addition(request);
  return request;
}

void LaneReplacer::plan_addition(wire::UpdateLanesRequest& request) {
  const TimePoint now = services_.runtime.now();
  const std::vector<std::shared_ptr<Lane>>& lanes = lanes_.get_all();
  const Lane& active = *lanes_.get_active();
  const Lane& weakest = *lanes[std::min(kPreferredLaneCount, lanes.size()) - 1];
  const size_t weakest_count = lanes_.count_healthy(weakest);
  if (lanes_.get_quality(weakest) == kBestLaneQuality) last_healthy_time_ = now;
  const bool is_urgent = active.count_failed(services_.view) > 0 || lanes_.count_healthy(active) < kWriteQuorum;
  if ((lanes.size() >= kMaxLaneCount && !is_urgent) ||
      now - last_healthy_time_ < (is_urgent ? kUpdateInterval : kReplacementDelay)) {
    return;
  }
  last_healthy_time_ = now;
  request.set_min_up_count(std::clamp(weakest_count + 1, kDataFragmentCount, kFragmentCount));
  if (weakest_count == kFragmentCount && !weakest.has_damaged_member()) {
    request.set_requires_rack_limit(true);
    if (!weakest.exceeds_rack_limit) request.set_min_fast_count(weakest.count_fast(services_.view) + 1);
  }
  for (const std::shared_ptr<Lane>& lane : lanes) {
    for (const Lane::Member& member : lane->members) {
      const wire::DiskInfo* disk = member.find_disk(services_.view);
      const bool is_outdated = disk != nullptr && disk->incarnation() > member.target.incarnation();
      if (now < member.unhealthy_until && !is_outdated) request.add_avoided_disks(member.target.disk());
    }
  }
}

}  // namespace strew
