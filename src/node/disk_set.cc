#include "node/disk_set.h"

#include <algorithm>
#include <ranges>

#include "base/scope_exit.h"
#include "erasure/checksum.h"

namespace strew {
namespace {

// A device that keeps failing is given up. Each failed Disk also keeps its memory.
constexpr uint32_t kMaxReopenCount = 5;

// The result is never 0.
uint64_t compute_node_hash(const NodeSettings& settings) {
  return uint64_t{compute_checksum(to_bytes(settings.name))} << 32 |
         compute_checksum(to_bytes(settings.get_advertised_address())) | 1;
}

}  // namespace

DiskSet::DiskSet(Runtime& runtime, const NodeSettings& settings) : runtime_(runtime), settings_(settings) {
  const auto policy = settings.force_format ? ForeignDataPolicy::kFormat : ForeignDataPolicy::kSuggestForce;
  for (const std::string& path : settings.disk_paths) add_disk(path, policy);
}

std::unique_ptr<Disk> DiskSet::make_disk(const std::string& path, ForeignDataPolicy policy, Origin origin) {
  return std::make_unique<Disk>(runtime_, path, settings_.disk, policy, std::bind_front(&DiskSet::handle_change, this),
                                maintenance_lock_, std::bind_front(&DiskSet::admit_disk, this, origin));
}

Disk& DiskSet::add_disk(const std::string& path, ForeignDataPolicy policy, Origin origin) {
  return *disks_.emplace_back(make_disk(path, policy, origin));
}

Result<Disk::Admission> DiskSet::admit_disk(Origin origin, const Disk& disk, const Superblock& superblock) {
  if (!cluster_id_.empty() && superblock.cluster_id_size != 0 && superblock.get_cluster_id() != cluster_id_) {
    return make_error(ErrorCode::kConflict, "the disk belongs to another cluster");
  }
  if (superblock.is_erased == 0 && removed_uuids_.contains(to_string_view(superblock.uuid))) {
    return make_error(ErrorCode::kConflict, "the disk was removed; erase it to use it again");
  }
  const bool is_ownership_checked = origin == Origin::kAddedBeforeStart && machine_disks_;
  if (is_ownership_checked && superblock.disk_id != DiskId{} &&
      std::ranges::count(machine_disks_->ids(), std::to_underlying(superblock.disk_id)) == 0) {
    return make_error(ErrorCode::kConflict,
                      "disk {} is not recorded at this machine; to move it here, run `strew disk add`",
                      superblock.disk_id);
  }
  const auto has_same_uuid = [&](const std::unique_ptr<Disk>& other) {
    const Superblock* admitted = other->find_admitted_superblock();
    return admitted != nullptr && admitted->uuid == superblock.uuid;
  };
  const auto holder = std::ranges::find_if(disks_, [&](const auto& other) {
    return has_same_uuid(other) && (other->find_superblock() != nullptr || !other->has_io_failed());
  });
  if (holder != disks_.end()) RETURN_IF_ERROR(displace_disk(**holder, disk.get_path(), superblock));
  record_disk_cluster(superblock);
  Disk::Admission admission{.is_new_device = origin != Origin::kOwned && !is_ownership_checked,
                            .node_hash = compute_node_hash(settings_)};
  for (const auto* disks : {&disks_, &retired_disks_}) {
    for (const auto& other : *disks | std::views::filter(has_same_uuid)) {
      STREW_CHECK(other->has_io_failed());
      admission.predecessors.push_back(other.get());
    }
  }
  return admission;
}

// The superblock, which was read at path, has the UUID of holder.
Result<> DiskSet::displace_disk(Disk& holder, const std::string& path, const Superblock& superblock) {
  const uint64_t generation = holder.find_admitted_superblock()->generation;
  if (holder.has_io_failed() && superblock.generation >= generation) {
    retire_disk(holder.get_path());
  } else if (!holder.check_writable() && superblock.generation > generation) {
    holder.refuse(fmt::format("the disk is a copy of {}", path));
  } else {
    return make_error(ErrorCode::kConflict, "the disk is a copy of {}", holder.get_path());
  }
  return {};
}

void DiskSet::retire_disk(std::string path) {
  const auto disk = std::ranges::find(disks_, path, &Disk::get_path);
  if (disk == disks_.end()) return;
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
  retire_disk(path);
}

void DiskSet::apply_membership(const wire::NodeHeartbeatResponse& reply) {
  cluster_id_ = reply.cluster_id();
  settings_.rpc.identity->set_id(cluster_id_);
  for (const std::string& uuid : reply.removed_uuids()) {
    removed_uuids_.insert(uuid);
    const auto removed = std::ranges::find_if(disks_, [&](const auto& disk) {
      return disk->find_superblock() != nullptr && to_string_view(disk->find_superblock()->uuid) == uuid;
    });
    if (removed == disks_.end()) continue;
    const std::string path = (*removed)->get_path();
    retire_disk(path);
    if (std::ranges::count(reply.unerased_uuids(), uuid) != 0) eraser_.start_erasure(path, uuid);
  }
  for (const auto& disk : disks_) {
    const Superblock* superblock = disk->find_superblock();
    disk->set_contested(superblock != nullptr &&
                        std::ranges::count(reply.contested_uuids(), to_string_view(superblock->uuid)) != 0);
  }
  machine_disks_ = reply.has_machine_disks() ? std::optional(reply.machine_disks()) : std::nullopt;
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
    if (std::ranges::count(disks_, path, &Disk::get_path) != 0) continue;
    add_disk(path, ForeignDataPolicy::kRefuse, previous_devices ? Origin::kAddedSinceStart : Origin::kAddedBeforeStart)
        .start();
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

// The first wait doubles with each earlier reopening.
Task<> DiskSet::reopen_disk(Disk& failed_disk, std::string uuid) {
  STREW_CHECK(failed_disk.has_io_failed());
  const auto find_slot = [&] { return std::ranges::find(disks_, &failed_disk, &std::unique_ptr<Disk>::get); };
  co_await sleep_for(Disk::kReopenInterval * (1 << failed_disk.get_reopen_count()));
  while (find_slot() != disks_.end()) {
    if (!failed_disk.has_open_device() && co_await has_superblock(failed_disk.get_path(), uuid)) break;
    co_await sleep_for(Disk::kReopenInterval);
  }
  const auto slot = find_slot();
  if (slot == disks_.end()) co_return;
  const uint32_t reopen_count = failed_disk.get_reopen_count() + 1;
  runtime_.count_event("disk.reopened");
  runtime_.get_logger().warn("disk_reopened path={} reopen_count={}", failed_disk.get_path(), reopen_count);
  retired_disks_.push_back(std::exchange(*slot, make_disk(failed_disk.get_path(), ForeignDataPolicy::kRefuse)));
  (*slot)->start(slot - disks_.begin());
}

void DiskSet::start() {
  for (size_t index = 0; index < disks_.size(); ++index) disks_[index]->start(index);
}

// Until a leader's reply, the node names the cluster of its disks if they agree on one. It does so before they have
// loaded, so that its heartbeats pass a leader of another cluster meanwhile.
void DiskSet::record_disk_cluster(const Superblock& superblock) {
  if (superblock.cluster_id_size == 0 || !cluster_id_.empty()) return;
  disk_cluster_ids_.emplace(superblock.get_cluster_id());
  settings_.rpc.identity->set_id(disk_cluster_ids_.size() == 1 ? *disk_cluster_ids_.begin() : "");
}

void DiskSet::handle_change(Disk& disk) {
  changed_.set();
  if (disk.has_device_error() && disk.find_superblock() != nullptr && disk.get_reopen_count() < kMaxReopenCount) {
    reopenings_.spawn(reopen_disk(disk, std::string(to_string_view(disk.find_superblock()->uuid))));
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
