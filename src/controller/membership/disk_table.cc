#include "controller/membership/disk_table.h"

#include <algorithm>
#include <optional>

#include "protocol/space_reserve.h"

namespace strew {
namespace {

// Gateways predict the space reserves from used_bytes, so its resolution grows as the disk fills.
bool is_significant_usage_change(const DiskEntry& disk, uint64_t published_bytes) {
  const auto [low_bytes, high_bytes] = std::minmax(disk.used_bytes, published_bytes);
  const uint64_t reserved_bytes = get_reserved_bytes(disk.capacity_bytes, wire::TRAFFIC_CLIENT);
  const bool is_nearly_full = high_bytes + 2 * reserved_bytes > disk.capacity_bytes;
  return high_bytes - low_bytes > disk.capacity_bytes / (is_nearly_full ? 10'000 : 200);
}

}  // namespace

const DiskEntry* DiskTable::find_disk(DiskId id) const {
  const auto found = disks_.find(id);
  return found == disks_.end() ? nullptr : &found->second;
}

wire::DiskInfo DiskTable::get_disk_info(DiskId id) const {
  const DiskEntry& disk = disks_.at(id);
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
  return info;
}

void DiskTable::fill_view(uint64_t cursor, wire::GetClusterViewResponse& response) const {
  response.set_disk_cursor(view_cursor_);
  for (auto entry = disks_by_cursor_.upper_bound(cursor); entry != disks_by_cursor_.end(); ++entry) {
    *response.add_disks() = get_disk_info(entry->second);
  }
}

void DiskTable::set_disk(const DiskEntry& disk) {
  std::optional<DiskEntry> previous;
  if (const DiskEntry* existing = find_disk(disk.id)) previous = *existing;
  DiskEntry& current = disks_[disk.id] = disk;
  if (previous) {
    DiskEntry with_new_usage = *previous;
    with_new_usage.used_bytes = current.used_bytes;
    if (with_new_usage == current) {
      if (is_significant_usage_change(current, publications_[current.id].used_bytes)) publish(current);
      return;
    }
  }
  publish(current);
  ++change_count_;
  for (const Observer& observer : observers_) observer(previous ? &*previous : nullptr, current);
}

void DiskTable::set_machine(const MachineEntry& machine) {
  MachineEntry& current = machines_[machine.id];
  const bool has_new_address = !current.address.empty() && current.address != machine.address;
  current = machine;
  if (!has_new_address) return;
  for (const auto& [id, disk] : disks_) {
    if (disk.machine == machine.id) publish(disk);
  }
}

void DiskTable::publish(const DiskEntry& disk) {
  Publication& publication = publications_[disk.id];
  disks_by_cursor_.erase(publication.cursor);
  publication = {.cursor = ++view_cursor_, .used_bytes = disk.used_bytes};
  disks_by_cursor_[publication.cursor] = disk.id;
}

}  // namespace strew
