#include "placement/rebalance_planner.h"

#include <algorithm>
#include <numeric>

#include "placement/shares.h"

namespace strew {
namespace {

// Bounds the work for a range that the least loaded disks cannot take.
constexpr size_t kMaxCandidateCount = 64;

double count_positions(const MeasuredRange& range) { return static_cast<double>(range.last - range.first) + 1; }

}  // namespace

RebalancePlanner::RebalancePlanner(const Ring& ring, const std::set<DiskId>& unsettled_disks, uint64_t seed)
    : ring_(ring), seed_(seed) {
  const std::vector<double> shares = compute_disk_shares(ring);
  for (uint32_t index = 0; index < shares.size(); ++index) {
    const DiskId id = ring.get_disks()[index].id;
    disks_.push_back({.share = shares[index], .is_unsettled = unsettled_disks.contains(id)});
    disk_indexes_[id] = index;
  }
}

void RebalancePlanner::add_range(MeasuredRange range) {
  total_bytes_ += static_cast<double>(range.stored_bytes);
  for (const DiskId id : range.layout) {
    const auto found = disk_indexes_.find(id);
    if (found == disk_indexes_.end()) {
      range.is_movable = false;
    } else {
      add_load(found->second, range, 1);
    }
  }
  ranges_.push_back(range);
}

// A pass visits the ranges in a pseudorandom order, so that successive new disks do not share most of their ranges.
bool RebalancePlanner::run_step() {
  if (phase_ == Phase::kFinished || ranges_.empty()) return false;
  if (phase_ == Phase::kNotStarted) {
    stride_ = hash_pair(seed_, 0) % ranges_.size();
    while (std::gcd(stride_, ranges_.size()) != 1) ++stride_;
    begin_phase(ring_.has_rack_limit() ? Phase::kRacks : Phase::kBytes);
  }
  has_pass_moved_ |= move_one_fragment((seed_ % ranges_.size() + step_index_ * stride_) % ranges_.size());
  if (++step_index_ < ranges_.size()) return true;
  step_index_ = 0;
  if (std::exchange(has_pass_moved_, false)) return true;
  is_relaxed_ = !is_relaxed_ && phase_ != Phase::kRacks;
  if (is_relaxed_) return true;
  // Moves for the rack limit disregard the load of their source, so any disk may need a correction.
  if (phase_ == Phase::kRacks && !targets_.empty()) {
    for (Disk& disk : disks_) disk.is_unsettled = true;
  }
  begin_phase(static_cast<Phase>(std::to_underlying(phase_) + 1));
  return true;
}

void RebalancePlanner::begin_phase(Phase phase) {
  phase_ = phase;
  disks_by_load_.clear();
  unsettled_disks_by_load_.clear();
  for (uint32_t index = 0; index < disks_.size(); ++index) index_disk(index, true);
}

double RebalancePlanner::get_size(const MeasuredRange& range) const {
  if (phase_ != Phase::kEmptyRanges) return static_cast<double>(range.stored_bytes);
  return range.stored_bytes == 0 ? count_positions(range) : 0;
}

double RebalancePlanner::get_surplus(uint32_t disk_index) const {
  const Disk& disk = disks_[disk_index];
  // In the rack phase, positions spread the empty ranges, whose moves do not change the bytes.
  if (phase_ == Phase::kBytes) return disk.bytes - disk.share * total_bytes_;
  return disk.position_count - disk.share * static_cast<double>(kRingPositionCount);
}

void RebalancePlanner::index_disk(uint32_t disk_index, bool is_added) {
  const std::pair key(get_relative_surplus(disk_index), disk_index);
  if (is_added) {
    disks_by_load_.insert(key);
    if (disks_[disk_index].is_unsettled) unsettled_disks_by_load_.insert(key);
  } else {
    disks_by_load_.erase(key);
    unsettled_disks_by_load_.erase(key);
  }
}

void RebalancePlanner::add_load(uint32_t disk_index, const MeasuredRange& range, double sign) {
  disks_[disk_index].bytes += sign * static_cast<double>(range.stored_bytes);
  disks_[disk_index].position_count += sign * count_positions(range);
}

bool RebalancePlanner::is_within_rack_limit(const Layout& layout, size_t fragment_index, MachineId machine) const {
  if (!ring_.has_rack_limit()) return true;
  std::array<MachineId, kFragmentCount> other_machines{};
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (index != fragment_index) other_machines[index] = get_ring_disk(layout[index]).machine;
  }
  return ring_.is_within_rack_limit(machine, other_machines);
}

// The surplus of the settled disks can be less than half a range on each. So the last passes let a settled disk end
// further from its share, if the error of the unsettled disk falls by more.
bool RebalancePlanner::is_improvement(uint32_t source, uint32_t target, double size) const {
  const double surplus = get_surplus(source);
  const double deficit = -get_surplus(target);
  const auto allows_move = [&](uint32_t disk_index, double error) {
    return error > size / 2 || (is_relaxed_ && !disks_[disk_index].is_unsettled);
  };
  return surplus + deficit > size && allows_move(source, surplus) && allows_move(target, deficit);
}

bool RebalancePlanner::move_one_fragment(size_t range_index) {
  const MeasuredRange& range = ranges_[range_index];
  if (!range.is_movable || (phase_ != Phase::kRacks && get_size(range) == 0)) return false;
  const auto earlier_targets = targets_.find(range_index);
  Layout planned = range.layout;
  for (size_t index = 0; earlier_targets != targets_.end() && index < kFragmentCount; ++index) {
    if (earlier_targets->second[index] != DiskId{}) planned[index] = earlier_targets->second[index];
  }
  std::vector<std::pair<double, size_t>> sources;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    const uint32_t source = disk_indexes_.at(planned[index]);
    const bool should_move = phase_ == Phase::kRacks
                                 ? !is_within_rack_limit(planned, index, ring_.get_disks()[source].machine)
                                 : get_surplus(source) > (is_relaxed_ ? 0 : get_size(range) / 2);
    if (should_move && planned[index] == range.layout[index]) sources.emplace_back(get_relative_surplus(source), index);
  }
  std::ranges::sort(sources, std::greater());
  for (const auto& [relative_surplus, index] : sources) {
    const std::optional<uint32_t> target = find_target(range, planned, index);
    if (!target) continue;
    for (const auto& [disk_index, sign] : {std::pair(disk_indexes_.at(planned[index]), -1), std::pair(*target, 1)}) {
      index_disk(disk_index, false);
      add_load(disk_index, range, sign);
      index_disk(disk_index, true);
    }
    disks_[*target].free_bytes -= range.stored_bytes;
    targets_[range_index][index] = ring_.get_disks()[*target].id;
    return true;
  }
  return false;
}

std::optional<uint32_t> RebalancePlanner::find_target(const MeasuredRange& range, const Layout& planned,
                                                      size_t fragment_index) const {
  const bool is_forced = phase_ == Phase::kRacks;
  const uint32_t source = disk_indexes_.at(planned[fragment_index]);
  const bool allows_any_disk = is_forced || disks_[source].is_unsettled;
  size_t candidate_count = 0;
  for (const auto& [relative_surplus, disk_index] : allows_any_disk ? disks_by_load_ : unsettled_disks_by_load_) {
    if (!is_forced && (relative_surplus >= 0 || ++candidate_count > kMaxCandidateCount)) break;
    if (disks_[disk_index].free_bytes <= range.stored_bytes) continue;
    if (!is_forced && !is_improvement(source, disk_index, get_size(range))) continue;
    const RingDisk& disk = ring_.get_disks()[disk_index];
    bool is_allowed = is_within_rack_limit(planned, fragment_index, disk.machine);
    for (size_t index = 0; is_allowed && index < kFragmentCount; ++index) {
      is_allowed = index == fragment_index || (get_ring_disk(planned[index]).machine != disk.machine &&
                                               get_ring_disk(range.layout[index]).machine != disk.machine);
    }
    if (is_allowed) return disk_index;
  }
  return std::nullopt;
}

}  // namespace strew
