#include "placement/map_rebalance_planner.h"

namespace strew {
namespace {

constexpr size_t kExaminedRangesPerStep = 256;

}  // namespace

MapRebalancePlanner::MapRebalancePlanner(const Ring& ring, const std::vector<MeasuredRange>& ranges, Request request)
    : ring_(ring), ranges_(ranges), request_(std::move(request)) {
  if (ring.get_machine_count() >= kMinMachineCountForSets) {
    set_planner_.emplace(ring, ranges, request_.unsettled_disks, request_.free_bytes, request_.creates_sets);
    steps_.add_loop([this] { return set_planner_->run_step(); });
  }
  steps_.add_call([this] {
    if (!set_planner_ || !set_planner_->has_sets()) add_range_planner_steps();
  });
}

void MapRebalancePlanner::add_range_planner_steps() {
  set_planner_.reset();
  range_planner_.emplace(ring_, request_.unsettled_disks, request_.seed);
  for (size_t index = 0; index < request_.free_bytes.size(); ++index) {
    range_planner_->set_free_bytes(ring_.get_disks()[index].id, request_.free_bytes[index]);
  }
  steps_.add_pass(ranges_, kExaminedRangesPerStep, [this](size_t index) { range_planner_->add_range(ranges_[index]); });
  steps_.add_loop([this] {
    size_t count = 0;
    while (count < kExaminedRangesPerStep && range_planner_->run_step()) ++count;
    return count == kExaminedRangesPerStep;
  });
}

RebalancePlan MapRebalancePlanner::take_plan() {
  if (set_planner_) return set_planner_->take_plan();
  RebalancePlan plan;
  for (const auto& [range_index, targets] : range_planner_->get_targets()) plan.moves.push_back({range_index, targets});
  return plan;
}

}  // namespace strew
