// The faults of FaultSchedule that return disks to an earlier state of any age.
#include "tests/simulation/harness/fault_schedule.h"

namespace strew {
namespace {

using Role = ClusterMember::Role;

constexpr size_t kMaxRolledBackMachineCount = 4;
constexpr Duration kCompletionTimeout = 2s;

}  // namespace

// A rollback matters to a journal only in a takeover.
void FaultSchedule::interrupt_gateways() {
  for (ClusterMember& gateway : cluster_.list_members(Role::kGateway)) {
    if (random_.generate_bool(0.5)) {
      crash_process(gateway);
    } else if (random_.generate_bool(0.5)) {
      pause_process(gateway);
    }
  }
}

bool FaultSchedule::roll_back_disk(ClusterMember& /*member*/) {
  ClusterMember& node = choose_data_loss_node();
  SimulatedDisk& disk = SimulatedCluster::get_disk(node, choose_disk_index());
  if (!disk_snapshots_.contains(&disk) || !reserve_member(node)) return false;
  // The copy is from the start of the phase, or is taken now and ages under the faults that follow.
  const bool is_recent = random_.generate_bool(0.5);
  if (is_recent) disk_snapshots_[&disk] = disk.take_snapshot();
  schedule_end(is_recent ? generate_duration() : Duration::zero(), [this, &node, &disk] {
    cluster_.crash(node, true);
    disk.restore_snapshot(disk_snapshots_.at(&disk));
    schedule_restart(node, generate_duration());
    if (random_.generate_bool(0.5)) interrupt_gateways();
  });
  return true;
}

void FaultSchedule::roll_back_four_disks() {
  std::vector<ClusterMember*> nodes(data_loss_nodes_.begin(), data_loss_nodes_.end());
  while (nodes.size() < kMaxRolledBackMachineCount) {
    ClusterMember* node = &cluster_.get_node(random_.generate_below(cluster_.get_settings().machine_count));
    if (std::ranges::count(nodes, node) == 0) nodes.push_back(node);
  }
  const Duration age = generate_duration();
  if (random_.generate_bool(0.3)) {
    for (ClusterMember& controller : cluster_.list_members(Role::kController)) {
      stop_temporarily(controller, false, age + kCompletionTimeout);
    }
  }
  std::vector<std::pair<SimulatedDisk*, SimulatedDisk::Snapshot>> copies;
  for (const ClusterMember* node : nodes) {
    SimulatedDisk& disk = SimulatedCluster::get_disk(*node, choose_disk_index());
    copies.emplace_back(&disk, disk.take_snapshot());
  }
  simulator_.run_for(age);
  const auto check_complete = [this] {
    return cluster_.get_durability_monitor().check_stripes_complete(phase_start_time_);
  };
  if (!cluster_.wait_until(check_complete, kCompletionTimeout, 10ms)) return;
  cluster_.get_admin().get_logger().info("fault.four_disk_rollback age={:.3f}", to_seconds(age));
  cluster_.get_admin().count_event("fault.four_disk_rollback");
  for (ClusterMember* node : nodes) stop_temporarily(*node, true, random_.generate_duration({1ms, 4s}));
  for (const auto& [disk, copy] : copies) disk->restore_snapshot(copy);
  interrupt_gateways();
}

}  // namespace strew
