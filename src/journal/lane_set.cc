#include "journal/lane_set.h"

#include <algorithm>
#include <set>

#include "protocol/journal_methods.h"
#include "protocol/node_methods.h"

#include "protocol/truncation.h"

namespace strew {
namespace {

// From this many on, the batches of the inactive lanes are rewritten, so that those can be retired.
constexpr size_t kEvacuationLaneCount = 6;
// As for a range, no grace period applies from this many unavailable members on.
constexpr size_t kUrgentUnavailableCount = 3;

// So many unreachable machines indicate a network or power fault, for which nothing is repaired.
bool is_mass_outage(const ClusterView& view) {
  std::set<uint32_t> machines;
  for (const auto& [id, disk] : view.get_disks()) {
    if (disk.state() == wire::DISK_SUSPECT) machines.insert(disk.machine());
    if (machines.size() > kParityFragmentCount) return true;
  }
  return false;
}

}  // namespace

LaneSet::LaneSet(ClusterServices services, const wire::JournalRecord& record, std::function<void()> on_fence)
    : services_(services), journal_(JournalId{record.id()}), on_fence_(std::move(on_fence)) {
  STREW_CHECK(!record.lanes().empty());
  for (const wire::Lane& recorded : record.lanes()) add_lane(recorded);
  observe_restarts();
  active_ = lanes_.front();
  select_active();
}

bool LaneSet::contains_lane(LaneId id) const {
  return std::ranges::any_of(lanes_, [&](const auto& lane) { return lane->id == id; });
}

void LaneSet::add_lane(const wire::Lane& recorded) {
  if (contains_lane(LaneId{recorded.id()})) return;
  Lane& lane = *lanes_.emplace_back(std::make_shared<Lane>(LaneId{recorded.id()}));
  for (size_t index = 0; index < kFragmentCount; ++index) {
    lane.members[index].target = make_lane_target(std::to_underlying(journal_), recorded, index);
  }
}

std::vector<LaneId> LaneSet::remove_surplus_lanes() {
  // Health depends on the clock, and a sort whose keys change reads out of bounds.
  std::map<LaneId, LaneQuality> qualities;
  for (const std::shared_ptr<Lane>& lane : lanes_) qualities[lane->id] = get_quality(*lane);
  std::ranges::stable_sort(lanes_, std::greater(), [&](const auto& lane) { return qualities.at(lane->id); });
  std::vector<LaneId> removed_ids;
  for (size_t index = lanes_.size(); index-- > kPreferredLaneCount;) {
    if (lanes_[index] == active_ || lanes_[index]->end_sequence > truncation_) continue;
    removed_ids.push_back(lanes_[index]->id);
    lanes_.erase(lanes_.begin() + static_cast<ptrdiff_t>(index));
    services_.runtime.count_event("journal.lane_retired");
  }
  STREW_CHECK(contains_lane(active_->id));
  return removed_ids;
}

void LaneSet::record_reopening(Lane::Member& member, uint64_t end_sequence) {
  member.reopened_end_sequence = std::max(member.reopened_end_sequence, end_sequence);
  reopened_end_sequence_ = std::max(reopened_end_sequence_, end_sequence);
}

void LaneSet::observe_restarts() {
  for (const std::shared_ptr<Lane>& lane : lanes_) {
    for (Lane::Member& member : lane->members) {
      const wire::DiskInfo* disk = member.find_disk(services_.view);
      if (disk == nullptr || std::exchange(member.start_id, disk->start_id()) == disk->start_id()) continue;
      record_reopening(member, lane->end_sequence);
    }
  }
}

void LaneSet::set_lanes_over_rack_limit(std::span<const uint64_t> lane_ids) {
  for (const std::shared_ptr<Lane>& lane : lanes_) {
    lane->exceeds_rack_limit = std::ranges::count(lane_ids, std::to_underlying(lane->id)) != 0;
  }
}

LaneQuality LaneSet::get_quality(const Lane& lane) const {
  return {count_healthy(lane), !lane.exceeds_rack_limit && !lane.has_damaged_member(), lane.count_fast(services_.view)};
}

void LaneSet::select_active() {
  const auto get_rank = [&](const Lane& lane) { return std::pair(lane.has_write_quorum(), get_quality(lane)); };
  auto best_rank = get_rank(*active_);
  if (best_rank == std::pair(true, kBestLaneQuality)) return;
  for (const std::shared_ptr<Lane>& lane : lanes_) {
    const auto rank = get_rank(*lane);
    if (rank <= best_rank) continue;
    best_rank = rank;
    active_ = lane;
    switched_.notify_all();
    services_.runtime.count_event("journal.lane_switched");
  }
}

void LaneSet::report_failure(Lane& lane, size_t index, ErrorCode code) {
  lane.members[index].unhealthy_until = services_.runtime.now() + kUnhealthyPeriod;
  if (code == ErrorCode::kFenced && contains_lane(lane.id)) fence();
  select_active();
}

bool LaneSet::is_isolated() const {
  const auto is_up = [&](const Lane::Member& member) {
    const wire::DiskInfo* disk = member.find_disk(services_.view);
    return disk != nullptr && disk->state() == wire::DISK_UP;
  };
  return services_.runtime.now() > std::max(lease_expiry_, renewal_progress_time_.load()) + kLeaseDuration &&
         static_cast<size_t>(std::ranges::count_if(active_->members, is_up)) >= kLeaseQuorum;
}

void LaneSet::fence() {
  fenced_.set();
  on_fence_();
}

void LaneSet::set_truncation(uint64_t truncation) {
  STREW_CHECK(truncation >= truncation_);
  truncation_ = truncation;
  truncation_checksum_ = compute_truncation_checksum(std::to_underlying(journal_), truncation);
}

uint64_t LaneSet::get_evacuation_target() const {
  const ClusterView& view = services_.view;
  const size_t active_failed_count = active_->count_failed(view);
  // The replacement takes several seconds, after which the view shows all machines of a mass outage.
  const auto are_lanes_replaced = [&] {
    const size_t required_count = std::max(count_healthy(*active_), kWriteQuorum);
    const auto is_replacement = [&](const auto& lane) { return count_healthy(*lane) >= required_count; };
    return std::cmp_greater_equal(std::ranges::count_if(lanes_, is_replacement), kPreferredLaneCount);
  };
  uint64_t target = 0;
  for (const std::shared_ptr<Lane>& lane : lanes_) {
    if (lane->end_sequence <= truncation_) continue;
    const bool is_surplus =
        lanes_.size() >= kEvacuationLaneCount && lane != active_ && count_healthy(*active_) >= count_healthy(*lane);
    const bool is_urgent =
        lane->count_unavailable(view) >= kUrgentUnavailableCount && are_lanes_replaced() && !is_mass_outage(view);
    if (is_surplus || is_urgent || lane->count_failed(view) > active_failed_count ||
        (lane->exceeds_rack_limit && !active_->exceeds_rack_limit && count_healthy(*active_) == kFragmentCount)) {
      target = std::max(target, lane->end_sequence);
    }
  }
  return target;
}

std::map<DiskId, uint64_t> LaneSet::get_needed_disks() const {
  std::map<DiskId, uint64_t> disks;
  for (const std::shared_ptr<Lane>& lane : lanes_) {
    if (lane->end_sequence <= truncation_) continue;
    for (const Lane::Member& member : lane->members) {
      uint64_t& start_id = disks.try_emplace(DiskId{member.target.disk()}, member.start_id).first->second;
      if (member.reopened_end_sequence > truncation_) start_id = 0;
    }
  }
  return disks;
}

bool LaneSet::has_damaged_lane() const { return std::ranges::any_of(lanes_, &Lane::has_damaged_member); }

uint64_t LaneSet::get_min_disk_capacity() const {
  uint64_t capacity_bytes = UINT64_MAX;
  for (const Lane::Member& member : active_->members) {
    const wire::DiskInfo* disk = member.find_disk(services_.view);
    if (disk != nullptr && disk->capacity_bytes() > 0)
      capacity_bytes = std::min(capacity_bytes, disk->capacity_bytes());
  }
  return capacity_bytes;
}

}  // namespace strew
