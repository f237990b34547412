#include "node/disk_set.h"

#include <algorithm>

#include "base/scope_exit.h"

namespace strew {
namespace {

// The first check of a failed device comes after this time, doubled for each earlier reopening.
constexpr Duration kReopenInterval = 5s;
// A device that keeps failing is given up. Each failed Disk also keeps its memory.
constexpr uint32_t kMaxReopenCount = 5;

}  // namespace

DiskSet::DiskSet(Runtime& runtime, const NodeSettings& settings) : runtime_(runtime), settings_(settings) {
  const auto policy = settings.force_format ? ForeignDataPolicy::kFormat : ForeignDataPolicy::kSuggestForce;
  for (const std::string& path : settings.disk_paths) add_disk(path, policy);
}

std::unique_ptr<Disk> DiskSet::make_disk(const std::string& path, ForeignDataPolicy policy, uint32_t reopen_count) {
  return std::make_unique<Disk>(runtime_, path, settings_.disk, policy, std::bind_front(&DiskSet::handle_change, this),
                                maintenance_lock_, reopen_count);
}

Disk& DiskSet::add_disk(const std::string& path, ForeignDataPolicy policy) {
  return *disks_.emplace_back(make_disk(path, policy, 0));
}

void DiskSet::retire_disk(std::string path) {
  const auto disk = std::ranges::find(disks_, path, &Disk::get_path);
  if (disk == disks_.end()) return;
  if (const Superblock* superblock = (*disk)->find_superblock()) retired_uuids_.insert(superblock->uuid);
  (*disk)->retire();
  retired_disks_.push_back(std::move(*disk));
  disks_.erase(disk);
}

// The controller refuses a copy of another machine's disk only while that machine reports the original.
void DiskSet::retire_if_unassigned(const std::string& path, const wire::NodeHeartbeatResponse& reply) {
  const auto disk = std::ranges::find(disks_, path, &Disk::get_path);
  if (disk == disks_.end() || (*disk)->check_registered() || std::ranges::count(settings_.disk_paths, path) != 0)
    return;
  const Superblock* superblock = (*disk)->find_superblock();
  if (superblock != nullptr && std::ranges::count(reply.disks(), to_string_view(superblock->uuid),
                                                  &wire::NodeHeartbeatResponse::Disk::uuid) != 0) {
    return;
  }
  // It has not registered at this start, so it may be added again.
  auto retired_uuids = retired_uuids_;
  retire_disk(path);
  retired_uuids_ = std::move(retired_uuids);
}

void DiskSet::apply_membership(const wire::NodeHeartbeatResponse& reply) {
  for (const std::string& uuid : reply.removed_uuids()) {
    const auto removed = std::ranges::find_if(disks_, [&](const auto& disk) {
      return disk->find_superblock() != nullptr && to_string_view(disk->find_superblock()->uuid) == uuid;
    });
    if (removed == disks_.end()) continue;
    const std::string path = (*removed)->get_path();
    retire_disk(path);
    if (std::ranges::count(reply.unerased_uuids(), uuid) != 0) eraser_.start_erasure(path, uuid);
  }
  std::map<std::string, uint64_t> devices;
  for (const wire::AddedDevice& device : reply.added_devices()) devices[device.path()] = device.request_id();
  const auto previous_devices = std::exchange(added_devices_, devices);
  const auto retire_if_failed = [&](const std::string& path) {
    const auto disk = std::ranges::find(disks_, path, &Disk::get_path);
    if (disk != disks_.end() && has_error((*disk)->check_open(), ErrorCode::kIo)) retire_disk(path);
  };
  for (const auto& [path, request_id] : previous_devices.value_or(devices)) {
    if (devices.contains(path)) continue;
    retire_if_failed(path);
    retire_if_unassigned(path, reply);
  }
  for (const auto& [path, request_id] : devices) {
    if (previous_devices) {
      if (previous_devices->contains(path) && previous_devices->at(path) == request_id) continue;
      retire_if_failed(path);
    }
    // An API request must not be able to destroy foreign data, so force_format does not apply.
    if (std::ranges::count(disks_, path, &Disk::get_path) == 0) add_disk(path, ForeignDataPolicy::kRefuse).start();
  }
}

Task<> DiskSet::open_holder_device(std::string path, std::string uuid) {
  const auto is_unknown = [&] { return !added_devices_ && std::ranges::count(disks_, path, &Disk::get_path) == 0; };
  if (!is_unknown() || !probed_paths_.insert(path).second) co_return;
  const ScopeExit end_probe([&] { probed_paths_.erase(path); });
  if (co_await has_superblock(path, uuid) && is_unknown()) add_disk(path, ForeignDataPolicy::kRefuse).start();
}

Task<bool> DiskSet::has_superblock(std::string path, std::string uuid) {
  const Result<std::unique_ptr<Device>> device = co_await runtime_.open_device(path);
  co_return device&& co_await read_superblock(**device, uuid);
}

// The device is locked until failed_disk has closed it, which it does only after its last operation.
Task<> DiskSet::reopen_disk(Disk& failed_disk, std::string uuid) {
  const auto find_slot = [&] { return std::ranges::find(disks_, &failed_disk, &std::unique_ptr<Disk>::get); };
  co_await sleep_for(kReopenInterval * (1 << failed_disk.get_reopen_count()));
  while (find_slot() != disks_.end() && !co_await has_superblock(failed_disk.get_path(), uuid)) {
    co_await sleep_for(kReopenInterval);
  }
  const auto slot = find_slot();
  if (slot == disks_.end()) co_return;
  const uint32_t reopen_count = failed_disk.get_reopen_count() + 1;
  runtime_.count_event("disk.reopened");
  runtime_.get_logger().warn("disk_reopened path={} reopen_count={}", failed_disk.get_path(), reopen_count);
  retired_disks_.push_back(
      std::exchange(*slot, make_disk(failed_disk.get_path(), ForeignDataPolicy::kRefuse, reopen_count)));
  (*slot)->start(slot - disks_.begin());
}

void DiskSet::start() {
  for (size_t index = 0; index < disks_.size(); ++index) disks_[index]->start(index);
}

void DiskSet::handle_change(Disk& disk) {
  changed_.set();
  if (disk.has_device_error() && disk.find_superblock() != nullptr && disk.get_reopen_count() < kMaxReopenCount) {
    reopenings_.spawn(reopen_disk(disk, std::string(to_string_view(disk.find_superblock()->uuid))));
  }
  if (!disk.check_open()) return;
  if (retired_uuids_.contains(disk.find_superblock()->uuid)) {
    return disk.refuse("the disk has failed or was removed; erase it, or restart the node to try a failed disk again");
  }
  for (const auto& other : disks_) {
    if (other.get() != &disk && other->check_open() && other->find_superblock()->uuid == disk.find_superblock()->uuid) {
      disk.refuse(fmt::format("the disk is a copy of {}", other->get_path()));
      return;
    }
  }
}

Result<Disk*> DiskSet::find_open_disk(DiskId id) const {
  for (const auto& disk : disks_) {
    const Superblock* superblock = disk->find_superblock();
    if (superblock == nullptr || superblock->disk_id != id || id == DiskId{}) continue;
    RETURN_IF_ERROR(disk->check_open());
    return disk.get();
  }
  const bool is_starting = std::ranges::any_of(
      disks_, [](const auto& disk) { return has_error(disk->check_registered(), ErrorCode::kUnavailable); });
  return make_error(is_starting ? ErrorCode::kUnavailable : ErrorCode::kIo, "this node does not have disk {}", id);
}

Result<Disk*> DiskSet::find_registered_disk(DiskId id) const {
  ASSIGN_OR_RETURN(Disk * disk, find_open_disk(id));
  RETURN_IF_ERROR(disk->check_registered());
  return disk;
}

}  // namespace strew
