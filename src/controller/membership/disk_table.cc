#include "controller/membership/disk_table.h"

#include <optional>

namespace strew {

const DiskEntry* DiskTable::find_disk(DiskId id) const {
  return std::to_underlying(id) < disks_by_id_.size() ? disks_by_id_[std::to_underlying(id)] : nullptr;
}

wire::DiskInfo DiskTable::get_disk_info(DiskId id) const {
  const DiskEntry& disk = *disks_by_id_.at(std::to_underlying(id));
  wire::DiskInfo info;
  info.set_id(std::to_underlying(id));
  info.set_machine(std::to_underlying(disk.machine));
  info.set_address(get_machine(disk.machine).address);
  info.set_state(disk.state);
  info.set_capacity_bytes(disk.capacity_bytes);
  info.set_used_bytes(disk.used_bytes);
  info.set_incarnation(disk.incarnation);
  info.set_weight_bytes(disk.weight_bytes);
  info.set_is_removed(disk.is_removed);
  info.set_is_slow(disk.is_slow);
  info.set_start_id(disk.start_id);
  return info;
}

void DiskTable::set_disk(const DiskEntry& disk) {
  const auto [entry, is_new] = disks_.try_emplace(disk.id, disk);
  DiskEntry& current = entry->second;
  if (!is_new && current == disk) return;
  disks_by_id_.resize(std::max<size_t>(disks_by_id_.size(), std::to_underlying(disk.id) + 1));
  disks_by_id_[std::to_underlying(disk.id)] = &current;
  std::optional<DiskEntry> previous;
  if (!is_new) previous = std::exchange(current, disk);
  feed_.publish_disk(get_disk_info(disk.id));
  if (previous) {
    DiskEntry with_new_usage = *previous;
    with_new_usage.used_bytes = current.used_bytes;
    if (with_new_usage == current) return;
  }
  ++change_count_;
  for (const Observer& observer : observers_) observer(previous ? &*previous : nullptr, current);
}

void DiskTable::set_machine(const MachineEntry& machine) {
  MachineEntry& current = machines_.try_emplace(machine.id, machine).first->second;
  const bool has_new_address = current.address != machine.address;
  current = machine;
  if (!has_new_address) return;
  for (const auto& [id, disk] : disks_) {
    if (disk.machine == machine.id) feed_.publish_disk(get_disk_info(id));
  }
}

}  // namespace strew
