#include "controller/repair/placement_report.h"

#include <set>

#include "placement/loss_risk.h"
#include "placement/machine_sets.h"

namespace strew {

size_t count_data_machines(const DiskTable& disks) {
  std::set<MachineId> machines;
  for (const auto& [id, disk] : disks.get_disks()) {
    if (accepts_data(disk)) machines.insert(disk.machine);
  }
  return machines.size();
}

std::pair<uint64_t, uint64_t> PlacementReport::get_input_version() const {
  return {context_.placement.get_map().get_version(), context_.disk_table.get_change_count()};
}

Task<nlohmann::json> PlacementReport::describe_map() {
  const std::pair requested_version = get_input_version();
  const Semaphore::Permit permit = co_await pass_lock_.acquire();
  if (reported_version_ >= requested_version) co_return report_;
  const std::pair version = get_input_version();
  const PlacementMap& map = context_.placement.get_map();
  LossRiskEstimator estimator(map.get_range_count());
  co_await visit_ranges(map, [&](const Range& range) {
    LossRiskEstimator::Machines machines{};
    std::ranges::transform(range.layout, machines.begin(),
                           [&](DiskId id) { return context_.disks.get_disk(id).machine; });
    estimator.add_range(machines);
  });
  while (estimator.run_step()) co_await yield_to_io();
  const uint32_t target_count =
      choose_machine_set_count(count_data_machines(context_.disk_table), map.get_range_count());
  report_ = {{"machine_count", estimator.get_machine_count()},
             {"range_count", map.get_range_count()},
             {"machine_set_count", estimator.get_set_count()},
             {"target_machine_set_count", target_count == 0 ? nlohmann::json() : nlohmann::json(target_count)},
             {"five_machine_loss_probability", estimator.get_loss_probability()}};
  reported_version_ = version;
  co_return report_;
}

}  // namespace strew
