#include "controller/http/space_summary.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "controller/repair/repair_assessment.h"
#include "controller/repair/repair_space.h"
#include "protocol/space_reserve.h"

namespace strew {
namespace {

// No rack holds this many storage machines.
constexpr size_t kMinMultiRackMachineCount = 50;

using FreeBytesByMachine = std::map<std::pair<RackId, MachineId>, uint64_t>;

// Disks fill in proportion to their weights, so one with a reduced weight is not full when the others are.
FreeBytesByMachine sum_machine_free_bytes(const std::vector<const DiskEntry*>& disks) {
  double max_weight_ratio = 0;
  for (const DiskEntry* disk : disks) {
    max_weight_ratio = std::max(
        max_weight_ratio, static_cast<double>(disk->get_weight_bytes()) / static_cast<double>(disk->capacity_bytes));
  }
  FreeBytesByMachine machines;
  for (const DiskEntry* disk : disks) {
    const uint64_t reserved_bytes = get_reserved_bytes(disk->capacity_bytes, wire::TRAFFIC_CLIENT);
    const auto share_bytes = static_cast<uint64_t>(static_cast<double>(disk->get_weight_bytes()) / max_weight_ratio);
    const uint64_t limit_bytes =
        std::min(share_bytes, disk->capacity_bytes - std::min(disk->capacity_bytes, reserved_bytes));
    machines[{disk->rack, disk->machine}] += limit_bytes - std::min(limit_bytes, disk->used_bytes);
  }
  return machines;
}

// A stripe has one fragment on a machine, so a machine's space counts only as far as the others can match it.
uint64_t compute_stripe_free_bytes(const FreeBytesByMachine& machines, bool has_rack_limit) {
  const uint64_t stripe_width = std::min<uint64_t>(machines.size(), kFragmentCount);
  const auto can_store = [&](uint64_t bytes_per_index) {
    std::map<RackId, uint64_t> racks;
    for (const auto& [key, free_bytes] : machines) racks[key.first] += std::min(free_bytes, bytes_per_index);
    uint64_t total_bytes = 0;
    for (const auto& [rack, free_bytes] : racks) {
      const bool is_limited = has_rack_limit && rack != RackId{};
      total_bytes += is_limited ? std::min(free_bytes, kMaxFragmentsPerRack * bytes_per_index) : free_bytes;
    }
    return total_bytes >= stripe_width * bytes_per_index;
  };
  uint64_t max_bytes = 0;
  for (const auto& [key, free_bytes] : machines) max_bytes += free_bytes;
  const auto candidates = std::views::iota(uint64_t{1}, max_bytes / stripe_width + 2);
  return (*std::ranges::partition_point(candidates, can_store) - 1) * stripe_width;
}

}  // namespace

std::vector<std::string> list_rack_notices(const ControlState& state) {
  struct RackSpace {
    std::set<MachineId> machines;
    uint64_t used_bytes = 0;
    uint64_t free_bytes = 0;
  };
  std::map<RackId, RackSpace> racks;
  RackSpace total;
  for (const auto& [id, disk] : state.disks.get_disks()) {
    if (disk.is_removed || disk.state == wire::DISK_FAILED || disk.is_draining) continue;
    const uint64_t free_bytes = get_free_bytes(disk, wire::TRAFFIC_CLIENT);
    for (RackSpace* space : {&racks[disk.rack], &total}) {
      space->machines.insert(disk.machine);
      space->used_bytes += disk.used_bytes;
      space->free_bytes += free_bytes - std::min(free_bytes, get_overwrite_slack_bytes(disk));
    }
  }
  racks.erase(RackId{});
  if (racks.empty()) {
    if (total.machines.size() < kMinMultiRackMachineCount) return {};
    return {
        fmt::format("none of the {} machines has a rack label, so the loss of a rack can make data unreadable: "
                    "start the nodes with --rack",
                    total.machines.size())};
  }
  // The other racks lack the most space for the rack that has the most, whether it is used or free.
  const RackSpace& largest = std::ranges::max_element(racks, {}, [](const auto& rack) {
                               return rack.second.used_bytes + rack.second.free_bytes;
                             })->second;
  const uint64_t other_free_bytes = total.free_bytes - largest.free_bytes;
  const bool is_rebuilt = total.machines.size() - largest.machines.size() >= kFragmentCount;
  if (!is_rebuilt || largest.used_bytes <= other_free_bytes) return {};
  return {
      fmt::format("free space does not cover the rebuild of rack {}, which holds {} bytes while the others have "
                  "{} free: {}",
                  state.registry.get_machines().at(*largest.machines.begin()).record.rack(), largest.used_bytes,
                  other_free_bytes, describe_space_remedies(state))};
}

bool can_trash_make_room(const ControlState& state) {
  uint64_t used_bytes = 0;
  double required_fraction = 0;  // Of each disk's data.
  for (const auto& [id, disk] : state.disks.get_disks()) {
    if (disk.state == wire::DISK_FAILED || disk.used_bytes == 0) continue;
    used_bytes += disk.used_bytes;
    const uint64_t required_bytes = disk.used_bytes + get_reserved_bytes(disk.capacity_bytes, wire::TRAFFIC_CLIENT) +
                                    get_write_headroom_bytes(disk.capacity_bytes);
    const uint64_t missing_bytes = required_bytes - std::min(required_bytes, disk.capacity_bytes);
    required_fraction =
        std::max(required_fraction, static_cast<double>(missing_bytes) / static_cast<double>(disk.used_bytes));
  }
  const uint64_t purgeable_bytes = state.trash.sum_purgeable_bytes();
  return required_fraction > 0 &&
         static_cast<double>(purgeable_bytes) >= required_fraction * static_cast<double>(used_bytes);
}

std::string describe_space_remedies(const ControlState& state) {
  return fmt::format("{}trim volumes, delete volumes with --permanent, or add disks",
                     state.catalog.get_trash().empty() ? "" : "run `strew trash purge`, ");
}

SpaceSummary summarize_space(const ControlState& state) {
  SpaceSummary summary;
  uint64_t draining_bytes = 0;
  std::vector<const DiskEntry*> writable_disks;
  std::vector<RingDisk> ring_disks;
  for (const auto& [id, disk] : state.disks.get_disks()) {
    if (disk.is_removed || disk.state == wire::DISK_FAILED) continue;
    const uint64_t used_bytes = disk.used_bytes - state.registry.get_disks().at(id).progress.control_log_bytes();
    summary.used_bytes += used_bytes;
    if (disk.is_draining) {
      if (state.placement.holds_data(id)) draining_bytes += used_bytes;
      continue;
    }
    summary.capacity_bytes += disk.capacity_bytes;
    if (!is_reachable(disk) || disk.capacity_bytes == 0) continue;
    writable_disks.push_back(&disk);
    ring_disks.push_back(disk.get_ring_disk());
  }
  const FreeBytesByMachine machines = sum_machine_free_bytes(writable_disks);
  if (machines.size() < kWriteQuorum) return summary;
  const uint64_t free_bytes = compute_stripe_free_bytes(machines, can_meet_rack_limit(ring_disks));
  summary.free_bytes = free_bytes - std::min(free_bytes, draining_bytes);
  return summary;
}

}  // namespace strew
