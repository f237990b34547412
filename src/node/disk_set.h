// The disks of one node. Each opens, runs and fails on its own.
//
// Of all Disks with one UUID, under any path, at most one has not failed.
//
// A disk that has failed by a device error is opened again once its superblock is readable. The new Disk shares no
// memory with the failed one, and registers as after a restart of the node.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "node/disk.h"
#include "node/disk_eraser.h"
#include "node/node_settings.h"

namespace strew {

class DiskSet {
 public:
  DiskSet(Runtime& runtime, const NodeSettings& settings);
  void start();

  // Returns kIo for a failed or unknown disk, and kUnavailable while an unknown one may be about to appear.
  Result<Disk*> find_open_disk(DiskId id) const;
  Result<Disk*> find_registered_disk(DiskId id) const;

  // Opens the added devices, and retires the removed disks.
  void apply_membership(const wire::NodeHeartbeatResponse& reply);
  // Opens an added device before the first reply, which a new leader sends only after it has read the holders. That
  // leader's state may be outdated, so a device with any other content stays closed.
  Task<> open_holder_device(std::string path, std::string uuid);

  // The clusters that the superblocks have named before the first reply of a leader.
  const std::set<std::string>& get_disk_cluster_ids() const { return disk_cluster_ids_; }

  // Its iterators are invalid after any suspension and after apply_membership. No Disk is ever destroyed.
  const std::vector<std::unique_ptr<Disk>>& get_disks() const { return disks_; }
  const DiskEraser& get_eraser() const { return eraser_; }
  // Is set when a disk has opened, registered or failed.
  Event& get_change_event() { return changed_; }

 private:
  // The reason to open a device. kOwned covers the arguments, the holders and the reopenings.
  enum class Origin : uint8_t { kOwned, kAddedBeforeStart, kAddedSinceStart };

  std::unique_ptr<Disk> make_disk(const std::string& path, ForeignDataPolicy policy, Origin origin = Origin::kOwned);
  Disk& add_disk(const std::string& path, ForeignDataPolicy policy, Origin origin = Origin::kOwned);
  Result<Disk::Admission> admit_disk(Origin origin, const Disk& disk, const Superblock& superblock);
  Result<> displace_disk(Disk& holder, const std::string& path, const Superblock& superblock);
  // Does nothing unless a disk has the path.
  void retire_disk(std::string path);
  void retire_if_unassigned(const std::string& path, const wire::NodeHeartbeatResponse& reply);
  void record_disk_cluster(const Superblock& superblock);
  void handle_change(Disk& disk);
  Task<bool> has_superblock(std::string path, std::string uuid);
  Task<> reopen_disk(Disk& failed_disk, std::string uuid);

  Runtime& runtime_;
  const NodeSettings& settings_;
  std::shared_ptr<Semaphore> maintenance_lock_ = std::make_shared<Semaphore>(1);
  std::optional<std::map<std::string, uint64_t>> added_devices_;        // The request IDs of the last reply, by path.
  std::optional<wire::NodeHeartbeatResponse::DiskList> machine_disks_;  // As in the last reply.
  std::set<std::string> disk_cluster_ids_;
  Event changed_;
  std::set<std::string> probed_paths_;  // Those that open_holder_device is reading.
  std::vector<std::unique_ptr<Disk>> disks_;
  std::vector<std::unique_ptr<Disk>> retired_disks_;  // Requests in progress may still refer to them.
  std::set<std::string, std::less<>> removed_uuids_;
  std::string cluster_id_;  // Empty until the first reply.
  DiskEraser eraser_{runtime_};
  TaskScope reopenings_{runtime_};
};

}  // namespace strew
