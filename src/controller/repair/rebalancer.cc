#include "controller/repair/rebalancer.h"

#include <algorithm>
#include <ranges>

namespace strew {
namespace {

constexpr Duration kPollInterval = 100ms;
// A range stays over the rack limit while the other racks lack space.
constexpr Duration kRackRetryInterval = 60s;
constexpr size_t kRangesPerMeasurement = 8192;
// Enough to keep every node's task slots full between two polls.
constexpr size_t kMaxQueuedRangeCount = 4096;

// Below this, a machine that is emptier than the others is the only target for much of the next rebuild, which would
// break P7. So a disk that returns in the middle of its rebuild is filled again.
constexpr size_t kMinMachinesForUnevenFill = 16;
constexpr uint64_t kFullDiskFreeBytes = 2 * kBlockBytes * kMaxFragmentBlocks;

uint64_t count_moved_bytes(const MeasuredRange& range, const Layout& targets) {
  return range.stored_bytes * (kFragmentCount - std::ranges::count(targets, DiskId{}));
}

}  // namespace

Rebalancer::Rebalancer(const PlacementContext& context, RepairQueue& queue, RepairPlanning& planning,
                       const RepairScanner& scanner, std::function<PlacementSummary()> get_summary)
    : context_(context),
      queue_(queue),
      planning_(planning),
      scanner_(scanner),
      get_summary_(std::move(get_summary)),
      unsettled_disks_(context.store, "placement/unsettled/"),
      set_request_(context.store, "placement/set-request/"),
      changed_at_(context.runtime.now()) {}

Task<Result<>> Rebalancer::load() {
  CO_RETURN_IF_ERROR(co_await set_request_.load());
  co_return co_await unsettled_disks_.load();
}

void Rebalancer::observe_disk(const DiskEntry* previous, const DiskEntry& current) {
  if (!context_.placement.has_map()) return;
  // The last partial round skipped the ranges of this disk.
  if (previous != nullptr && previous->is_silent && !current.is_silent) has_finished_partial_round_ = false;
  const bool needs_refill = previous != nullptr && previous->state == wire::DISK_FAILED && accepts_data(current) &&
                            context_.disk_table.get_machines().size() < kMinMachinesForUnevenFill;
  if (previous == nullptr || needs_refill || previous->get_weight_bytes() != current.get_weight_bytes() ||
      previous->rack != current.rack || (previous->is_draining && !current.is_draining)) {
    mark_disk(current.id);
  } else if (accepts_data(*previous) != accepts_data(current) || previous->machine != current.machine) {
    note_change();
  }
}

void Rebalancer::mark_all_disks() {
  for (const auto& [id, disk] : context_.disk_table.get_disks()) {
    if (accepts_data(disk)) mark_disk(id);
  }
}

void Rebalancer::request_machine_sets() {
  mark_all_disks();
  set_request_.insert(DiskId{});
}

void Rebalancer::mark_disk(DiskId disk) {
  unsettled_disks_.insert(disk);
  note_change();
}

void Rebalancer::note_change() {
  changed_at_ = context_.runtime.now();
  may_have_unused_disk_ = is_plan_outdated_ = true;
  postponed_range_count_ = SIZE_MAX;
  has_finished_partial_round_ = false;
}

// These have joined while the first map was being built, or have returned after all their fragments were rebuilt.
void Rebalancer::mark_unused_disks() {
  for (const auto& [id, disk] : context_.disk_table.get_disks()) {
    if (accepts_data(disk) && !context_.placement.is_disk_referenced(id)) unsettled_disks_.insert(id);
  }
}

// A rebuild exceeds the limit if it has no other target.
void Rebalancer::enforce_rack_limit() {
  if (scanner_.count_ranges_over_rack_limit() == 0) {
    rack_retry_time_ = TimePoint::min();
  } else if (unsettled_disks_.get_disks().empty() && context_.runtime.now() >= rack_retry_time_ &&
             is_fully_redundant()) {
    rack_retry_time_ = context_.runtime.now() + context_.settings.rebalance_delay + kRackRetryInterval;
    mark_all_disks();
  }
}

std::string_view Rebalancer::get_state_name() const {
  if (unsettled_disks_.get_disks().empty()) return "idle";
  return is_moving_ && (is_round_partial_ || is_fully_redundant()) ? "moving" : "waiting";
}

// Added disks take no writes until they are in ranges, and a maintenance may last for days.
bool Rebalancer::is_partial_round_due() const {
  const auto is_full = [](const DiskEntry& disk) {
    return disk.state == wire::DISK_UP && get_free_bytes(disk, wire::TRAFFIC_CLIENT) <= kFullDiskFreeBytes;
  };
  const auto disks = std::views::values(context_.disk_table.get_disks());
  return !has_finished_partial_round_ && std::ranges::any_of(disks, &DiskEntry::is_silent) &&
         std::ranges::any_of(disks, is_full);
}

Task<> Rebalancer::run() {
  for (;; co_await sleep_for(kPollInterval)) {
    if (std::exchange(may_have_unused_disk_, false)) mark_unused_disks();
    enforce_rack_limit();
    const bool is_due = context_.runtime.now() >= changed_at_ + context_.settings.rebalance_delay;
    if (unsettled_disks_.get_disks().empty() || !is_due) continue;
    is_round_partial_ = is_partial_round_due();
    if (!is_round_partial_ && !is_fully_redundant()) continue;
    is_plan_outdated_ = false;
    // Set before the round, so that observe_disk() can clear it if a disk returns during the round.
    if (is_round_partial_) has_finished_partial_round_ = true;
    const bool is_complete = co_await run_round() && !is_plan_outdated_;
    is_moving_ = false;
    remaining_bytes_ = 0;
    if (is_round_partial_) {
      if (is_complete) continue;
      has_finished_partial_round_ = false;
    }
    context_.runtime.count_event(is_complete ? "rebalance.finished" : "rebalance.interrupted");
    if (!is_complete) {
      changed_at_ = context_.runtime.now();
      continue;
    }
    set_request_.erase(DiskId{});
    for (const DiskId disk : std::set(unsettled_disks_.get_disks())) unsettled_disks_.erase(disk);
    context_.runtime.get_logger().info("rebalance_finished");
  }
}

Ring Rebalancer::make_ring() const {
  std::vector<RingDisk> disks;
  for (const auto& [id, disk] : context_.disk_table.get_disks()) {
    if (accepts_data(disk)) disks.push_back(disk.get_ring_disk());
  }
  return Ring(std::move(disks));
}

Task<bool> Rebalancer::run_round() {
  // A drain changes the loads that the plan depends on, and a silent disk can take no move.
  const auto is_unready = [&](const auto& entry) {
    const DiskEntry& disk = entry.second;
    if (disk.state == wire::DISK_FAILED) return false;
    if (disk.is_draining) return context_.placement.is_disk_referenced(disk.id);
    return disk.is_silent && !is_round_partial_;
  };
  const Ring ring = make_ring();
  if (ring.get_machine_count() < kFragmentCount || std::ranges::any_of(context_.disk_table.get_disks(), is_unready)) {
    co_return false;
  }
  std::vector<MeasuredRange> ranges;
  if (!co_await measure_map(ranges)) co_return false;
  MapRebalancePlanner::Request request = make_request(ring);
  // The copies of an interrupted plan end first, because this plan could not change their ranges.
  if (request.creates_sets && !std::ranges::all_of(ranges, &MeasuredRange::is_movable)) co_return false;
  RebalancePlan plan;
  {
    MapRebalancePlanner planner(ring, ranges, std::move(request));
    while (planner.run_step()) {
      co_await yield_to_io();
      if (is_plan_outdated_) co_return false;
    }
    plan = planner.take_plan();
  }
  for (const auto& [index, targets] : plan.moves) remaining_bytes_ += count_moved_bytes(ranges[index], targets);
  context_.runtime.get_logger().info("rebalance_planned range_count={} total_bytes={} postponed_range_count={}",
                                     plan.moves.size(), remaining_bytes_, plan.postponed_range_count);
  is_moving_ = true;
  if (!co_await execute_plan(ranges, plan)) co_return false;
  if (is_round_partial_ || is_plan_outdated_) co_return true;
  const size_t previous_count = std::exchange(postponed_range_count_, plan.postponed_range_count);
  co_return plan.postponed_range_count == 0 || plan.postponed_range_count >= previous_count;
}

MapRebalancePlanner::Request Rebalancer::make_request(const Ring& ring) const {
  MapRebalancePlanner::Request request{.unsettled_disks = unsettled_disks_.get_disks(),
                                       .creates_sets = !set_request_.get_disks().empty() && !is_round_partial_,
                                       .seed = context_.runtime.generate_random()};
  // A change to sets would otherwise fill every disk, because its moves free their space only afterwards.
  const double write_margin = ring.has_rack_limit() || ring.get_machine_count() >= kMinMachineCountForSets
                                  ? get_write_margin(context_.disk_table)
                                  : 0;
  for (const RingDisk& disk : ring.get_disks()) {
    const DiskEntry& entry = *context_.disk_table.find_disk(disk.id);
    const uint64_t free_bytes = entry.is_silent ? 0 : get_free_bytes(entry, wire::TRAFFIC_REBALANCE);
    const auto margin_bytes = static_cast<uint64_t>(write_margin * static_cast<double>(entry.capacity_bytes));
    request.free_bytes.push_back(free_bytes - std::min(free_bytes, margin_bytes));
    // A disk that was failed at the time of the request has no marker.
    if (request.creates_sets) request.unsettled_disks.insert(disk.id);
  }
  return request;
}

Task<bool> Rebalancer::measure_map(std::vector<MeasuredRange>& measured_ranges) {
  measured_ranges.reserve(context_.placement.get_map().get_range_count());
  for (uint64_t position = 0; position < kRingPositionCount;) {
    const std::vector<Range> ranges =
        context_.placement.get_map().list_ranges(static_cast<RingPosition>(position), kRangesPerMeasurement);
    position = uint64_t{ranges.back().last} + 1;
    const std::vector<std::optional<IntervalUsage>> usages = co_await planning_.measure_ranges(ranges, false);
    for (size_t index = 0; index < ranges.size(); ++index) {
      const Range& range = ranges[index];
      const std::optional<IntervalUsage>& usage = usages[index];
      if (!usage || is_plan_outdated_) co_return false;
      const bool is_movable =
          range.former_homes.empty() && (!is_round_partial_ || assess_range(range, context_.disks).reachable.all());
      measured_ranges.push_back(
          {range.first, range.last, range.version, range.layout, usage->stored_bytes, is_movable});
    }
  }
  co_return true;
}

Task<bool> Rebalancer::execute_plan(const std::vector<MeasuredRange>& ranges, const RebalancePlan& plan) {
  bool is_complete = true;
  std::deque<RebalancePlan::Move> queued_moves;
  auto next = plan.moves.begin();
  while (next != plan.moves.end() || !queued_moves.empty()) {
    if (is_plan_outdated_) co_return false;
    const bool may_queue = is_round_partial_ || is_fully_redundant();
    for (; may_queue && next != plan.moves.end() && queued_moves.size() < kMaxQueuedRangeCount; ++next) {
      const MeasuredRange& measured = ranges[next->range_index];
      const std::optional<Range> range = context_.placement.get_map().find_range(measured.first);
      if (range && range->version == measured.version) queue_.add_copies(*range, next->targets, measured.stored_bytes);
      queued_moves.push_back(*next);
    }
    co_await sleep_for(kPollInterval);
    is_complete &= collect_moves(ranges, queued_moves);
  }
  co_return is_complete;
}

bool Rebalancer::collect_moves(const std::vector<MeasuredRange>& ranges, std::deque<RebalancePlan::Move>& moves) {
  bool has_all_moves = true;
  std::erase_if(moves, [&](const RebalancePlan::Move& move) {
    const MeasuredRange& measured = ranges[move.range_index];
    const RepairItem* item = queue_.find_item(measured.first);
    if (item != nullptr && !item->is_held && (item->planned_copies | item->incoming).any()) return false;
    const Layout& targets = move.targets;
    const std::optional<Range> range = context_.placement.get_map().find_range(measured.first);
    for (size_t index = 0; range && index < kFragmentCount; ++index) {
      has_all_moves &= targets[index] == DiskId{} || targets[index] == range->layout[index];
    }
    remaining_bytes_ -= count_moved_bytes(measured, targets);
    return true;
  });
  return has_all_moves;
}

}  // namespace strew
