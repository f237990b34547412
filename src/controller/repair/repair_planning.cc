#include "controller/repair/repair_planning.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "runtime/task_scope.h"

namespace strew {
namespace {

// More than the ranges of a machine with 12 disks, so that one plan balances them all.
constexpr size_t kMaxPlanningBatchSize = 65'536;
constexpr size_t kPlanningStepsPerYield = 512;
// Ranges are never merged, so a small plan must not cut them far below their usual size.
constexpr uint64_t kMaxPiecesPerDisk = 16'384;
// A range that is not measured is planned as an empty one, which can overload its target.
constexpr size_t kMeasureAttemptCount = 5;
// These bound the size of a reply, and the requests in flight.
constexpr size_t kMeasuredIntervalsPerRequest = 64;
constexpr size_t kMaxConcurrentRequests = 2048;

// Prefers the disks most likely to hold every chunk of the range, and to answer quickly. A disk that has failed to
// answer is still a candidate, because a stall of the controller makes all requests in flight time out.
std::optional<DiskId> choose_measured_disk(const Range& range, const RepairItem* item, const DiskIndex& disks,
                                           const std::multiset<DiskId>& unresponsive_disks) {
  const FragmentSet moving = assess_range(range, disks).moving;
  std::optional<DiskId> best;
  std::pair<size_t, bool> best_cost;
  for (size_t step = 0; step < kFragmentCount; ++step) {
    const size_t index = (hash_pair(range.first, 0) % kFragmentCount + step) % kFragmentCount;
    const DiskEntry& disk = disks.get_disk(range.layout[index]);
    if (!is_reachable(disk) || moving[index]) continue;
    const std::pair cost(unresponsive_disks.count(disk.id),
                         is_impaired(disk) || (item != nullptr && item->lost[index]));
    if (best && cost >= best_cost) continue;
    best = disk.id;
    best_cost = cost;
  }
  return best;
}

}  // namespace

void RepairPlanning::update_ring() {
  std::vector<RingDisk> disks;
  for (const auto& [id, disk] : context_.disk_table.get_disks()) {
    if (disk.capacity_bytes != 0 && !disk.is_removed) disks.push_back(disk.get_ring_disk());
  }
  if (disks != ring_.get_disks()) ring_ = Ring(std::move(disks));
}

Task<> RepairPlanning::plan_batch() {
  std::vector<RingPosition> positions = queue_.list_unplanned(kMaxPlanningBatchSize);
  if (positions.empty()) co_return;
  const bool accepts_slow_targets = queue_.find_item(positions.front())->accepts_impaired_target;
  std::erase_if(positions, [&](RingPosition first) {
    return queue_.find_item(first)->accepts_impaired_target != accepts_slow_targets;
  });
  const TimePoint start_time = context_.runtime.now();
  std::vector<MoveRequest> requests;
  uint64_t total_bytes = 0;
  co_await measure_items(positions);
  for (size_t index = 0; index < positions.size(); ++index) {
    if (index % kPlanningStepsPerYield == kPlanningStepsPerYield - 1) co_await yield_to_io();
    std::optional<MoveRequest> request = make_request(positions[index]);
    if (!request) continue;
    total_bytes += request->stored_bytes * request->fragments.count();
    requests.push_back(std::move(*request));
  }
  if (requests.empty()) co_return;

  const RebuildHeadroom headroom(context_.estimate_garbage_fraction(), queue_.get_rebuilt_bytes());
  if (headroom.fits_in_reserve_of_full_cluster(context_.disk_table, total_bytes)) {
    for (MoveRequest& request : requests) request.may_take_headroom = true;
  }
  update_ring();
  for (const PieceSize piece_size : {PieceSize::kNormal, PieceSize::kFine}) {
    RepairPlanner planner(ring_, get_target_states(requests, headroom, accepts_slow_targets), total_bytes,
                          get_min_piece_bytes(requests), piece_size);
    co_await add_chunk_lists(requests, planner.get_max_piece_bytes());
    for (size_t index = 0; index < requests.size(); ++index) {
      planner.add_request(requests[index]);
      requests[index].chunks = {};
      if (index % kPlanningStepsPerYield == kPlanningStepsPerYield - 1) co_await yield_to_io();
    }
    for (size_t count = 1; planner.assign_next_piece(); ++count) {
      if (count % kPlanningStepsPerYield == 0) co_await yield_to_io();
    }
    while (planner.reduce_max_load()) {
      context_.runtime.count_event("repair.max_load_reduced");
      co_await yield_to_io();
    }
    if (piece_size == PieceSize::kNormal && planner.needs_finer_pieces()) continue;
    for (size_t index = 0; index < requests.size(); ++index) {
      queue_.apply_plan(requests[index].range, requests[index].fragments, planner.get_pieces(index));
      if (index % kPlanningStepsPerYield == kPlanningStepsPerYield - 1) co_await yield_to_io();
    }
    break;
  }
  context_.runtime.count_event("repair.batch_planned");
  context_.runtime.get_logger().debug("repair_planned range_count={} total_bytes={} seconds={:.3f}", requests.size(),
                                      total_bytes, to_seconds(context_.runtime.now() - start_time));
}

Task<> RepairPlanning::retry_placements() {
  std::vector<RingPosition> positions;
  for (const auto& [first, item] : queue_.get_items()) {
    if (item.unplaceable.any()) positions.push_back(first);
  }
  for (size_t index = 0; index < positions.size(); ++index) {
    queue_.retry_placement(positions[index]);
    if (index % kPlanningStepsPerYield == kPlanningStepsPerYield - 1) co_await yield_to_io();
  }
}

Task<> RepairPlanning::reassess_targets() {
  std::vector<RingPosition> positions;
  for (const auto& [first, item] : queue_.get_items()) positions.push_back(first);
  for (size_t index = 0; index < positions.size(); ++index) {
    queue_.reassess_targets(positions[index]);
    if (index % kPlanningStepsPerYield == kPlanningStepsPerYield - 1) co_await yield_to_io();
  }
}

Task<> RepairPlanning::measure_items(const std::vector<RingPosition>& positions) {
  std::vector<Range> ranges;
  for (const RingPosition first : positions) {
    const RepairItem& item = *queue_.find_item(first);
    if (!item.stored_bytes) ranges.push_back(item.range);
  }
  const std::vector<std::optional<IntervalUsage>> usages = co_await measure_ranges(ranges, false);
  for (size_t index = 0; index < ranges.size(); ++index) {
    queue_.set_measurement(ranges[index], usages[index]);
    if (index % kPlanningStepsPerYield == kPlanningStepsPerYield - 1) co_await yield_to_io();
  }
}

Task<> RepairPlanning::add_chunk_lists(std::vector<MoveRequest>& requests, uint64_t max_piece_bytes) {
  std::vector<MoveRequest*> large_requests;
  std::vector<Range> ranges;
  for (MoveRequest& request : requests) {
    if (request.stored_bytes <= max_piece_bytes) continue;
    large_requests.push_back(&request);
    ranges.push_back(request.range);
  }
  std::vector<std::optional<IntervalUsage>> usages = co_await measure_ranges(ranges, true);
  for (size_t index = 0; index < ranges.size(); ++index) {
    if (usages[index]) large_requests[index]->chunks = std::move(usages[index]->chunks);
  }
}

Task<std::vector<std::optional<IntervalUsage>>> RepairPlanning::measure_ranges(const std::vector<Range>& ranges,
                                                                               bool includes_chunks) {
  std::vector<std::optional<IntervalUsage>> usages(ranges.size());
  std::multiset<DiskId> unresponsive_disks;  // One entry for each failed request.
  const auto measure_group = [&](DiskId disk, std::vector<size_t> indexes) -> Task<> {
    std::vector<Interval> intervals;
    intervals.reserve(indexes.size());
    for (const size_t index : indexes) intervals.push_back({ranges[index].first, ranges[index].last});
    auto result =
        co_await measure_intervals(context_, disk, intervals, includes_chunks, context_.settings.measure_timeout);
    if (!result) {
      context_.runtime.count_event("repair.measure_failed");
      unresponsive_disks.insert(disk);
      co_return;
    }
    for (size_t offset = 0; offset < indexes.size(); ++offset) usages[indexes[offset]] = std::move((*result)[offset]);
  };
  TaskScope scope(context_.runtime);
  for (size_t attempt = 0; attempt < kMeasureAttemptCount; ++attempt) {
    std::map<DiskId, std::vector<std::vector<size_t>>> groups;
    for (size_t index = 0; index < ranges.size(); ++index) {
      if (usages[index]) continue;
      if (index % kPlanningStepsPerYield == kPlanningStepsPerYield - 1) co_await yield_to_io();
      const std::optional<DiskId> disk = choose_measured_disk(ranges[index], queue_.find_item(ranges[index].first),
                                                              context_.disks, unresponsive_disks);
      if (!disk) continue;
      std::vector<std::vector<size_t>>& disk_groups = groups[*disk];
      if (disk_groups.empty() || disk_groups.back().size() == kMeasuredIntervalsPerRequest) disk_groups.emplace_back();
      disk_groups.back().push_back(index);
    }
    for (size_t count = 1; auto& [disk, disk_groups] : groups) {
      for (std::vector<size_t>& indexes : disk_groups) scope.spawn(measure_group(disk, std::move(indexes)));
      if (count++ % kPlanningStepsPerYield == 0) co_await yield_to_io();
      co_await scope.join(kMaxConcurrentRequests);
    }
    co_await scope.join();
  }
  co_return usages;
}

// An item is planned as a whole, so the new targets replace any that it has.
std::optional<MoveRequest> RepairPlanning::make_request(RingPosition first) const {
  const RepairItem* item = queue_.find_item(first);
  if (item == nullptr || !item->stored_bytes || item->to_move.none()) return std::nullopt;
  MoveRequest request{.range = item->range,
                      .fragments = item->to_move,
                      .is_rebalance = !item->is_degraded,
                      .may_take_headroom = item->may_take_headroom,
                      .stored_bytes = *item->stored_bytes};
  if (!request.is_rebalance && (request.fragments | assess_range(item->range, context_.disks).impaired).count() == 1) {
    request.read_amplification = item->read_amplification;
  }
  for (size_t index = 0; index < kFragmentCount; ++index) {
    request.machines[index] = context_.disks.get_disk(item->range.layout[index]).machine;
  }
  // The first former home of an index has its older chunks.
  for (const FormerHome& home : std::views::reverse(item->range.former_homes)) {
    const DiskEntry& disk = context_.disks.get_disk(home.disk);
    request.source_machines[home.fragment_index] = is_reachable(disk) ? disk.machine : MachineId{};
  }
  return request;
}

uint64_t RepairPlanning::get_min_piece_bytes(const std::vector<MoveRequest>& requests) const {
  std::set<DiskId> vacated_disks;
  for (const MoveRequest& request : requests) {
    for (size_t index = 0; index < kFragmentCount; ++index) {
      if (request.fragments[index]) vacated_disks.insert(request.range.layout[index]);
    }
  }
  uint64_t max_used_bytes = 0;
  for (const DiskId id : vacated_disks) {
    // A failed disk keeps its last usage.
    const DiskEntry* disk = context_.disk_table.find_disk(id);
    if (disk != nullptr) max_used_bytes = std::max(max_used_bytes, disk->used_bytes);
  }
  return max_used_bytes / kMaxPiecesPerDisk;
}

std::vector<TargetState> RepairPlanning::get_target_states(const std::vector<MoveRequest>& requests,
                                                           const RebuildHeadroom& headroom,
                                                           bool accepts_slow_targets) const {
  std::vector<uint64_t> assigned_bytes(context_.disks.get_id_limit());
  absl::btree_set<RingPosition> replanned;
  for (const MoveRequest& request : requests) replanned.insert(request.range.first);
  for (const auto& [first, item] : queue_.get_items()) {
    const bool keeps_targets = item.targets != Layout{} && !replanned.contains(first);
    for (size_t index = 0; index < kFragmentCount; ++index) {
      DiskId disk = item.incoming[index] ? item.range.layout[index] : DiskId{};
      if (keeps_targets && item.targets[index] != DiskId{}) disk = item.targets[index];
      if (disk != DiskId{} && std::to_underlying(disk) < assigned_bytes.size()) {
        assigned_bytes[std::to_underlying(disk)] += item.stored_bytes.value_or(0);
      }
    }
  }
  std::vector<TargetState> states;
  const double write_margin = get_write_margin(context_.disk_table);
  for (const RingDisk& ring_disk : ring_.get_disks()) {
    const DiskEntry& disk = *context_.disk_table.find_disk(ring_disk.id);
    states.push_back(
        {.is_eligible = disk.state == wire::DISK_UP && (accepts_slow_targets || !disk.is_slow),
         .assigned_bytes = assigned_bytes[std::to_underlying(disk.id)],
         .rebuilt_bytes = queue_.get_rebuilt_bytes().get_bytes(disk.id),
         .repair_free_bytes = get_free_bytes(disk, wire::TRAFFIC_REPAIR_1_LOST),
         .rebalance_free_bytes = get_free_bytes(disk, wire::TRAFFIC_REBALANCE),
         .write_margin_bytes = static_cast<uint64_t>(write_margin * static_cast<double>(disk.capacity_bytes)),
         .headroom_bytes = headroom.get_headroom_bytes(disk)});
  }
  return states;
}

}  // namespace strew
