// The life cycle of one disk: opening, registration, probing and failure.
//
// Invariants:
// - Nothing is written to a device with a superblock before that superblock is admitted, and before every earlier Disk
//   with its UUID has closed its device.
// - The disk is registered only when the controller's answer, with any new incarnation, is durable on it.
// - Until then it takes writes only with a cached registration, which has every lane fence that it has confirmed.
// - A Disk that was opened and then failed stays failed, and its device is closed. DiskSet may replace it by a new one.
#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "node/control_log/control_log_store.h"
#include "node/fragments/fragment_store.h"
#include "node/lanes/lane_store.h"
#include "node/plaintext_eraser.h"

namespace strew {

// What happens to a device that holds foreign data. The node's --force applies only to the devices in its arguments.
enum class ForeignDataPolicy : uint8_t { kRefuse, kSuggestForce, kFormat };

class Disk {
 public:
  // The conditions on which a Disk may use the device whose superblock it has read.
  struct Admission {
    std::vector<const Disk*> predecessors;  // The earlier Disks with the UUID. All have failed.
    bool is_new_device;                     // It may be a disk that another machine uses.
    uint64_t node_hash;                     // This node's value for Superblock::node_hash.
  };
  using AdmissionCheck = std::function<Result<Admission>(const Disk&, const Superblock&)>;

  // A device that has failed is read again at this interval.
  static constexpr Duration kReopenInterval = 5s;

  // on_change is called when the disk has opened, registered or failed.
  Disk(
      Runtime& runtime, std::string path, const DiskSettings& settings, ForeignDataPolicy foreign_data_policy,
      std::function<void(Disk&)> on_change, std::shared_ptr<Semaphore> maintenance_lock,
      AdmissionCheck check_admission = [](const Disk&, const Superblock&) { return Admission{}; });
  // disk_index is its position among the disks of the node.
  void start(size_t disk_index = 0) { scope_.spawn(run(disk_index)); }

  // Both return kIo for a failed disk, and kUnavailable for one that is not yet in that state.
  Result<> check_open() const;
  Result<> check_registered() const;
  // As check_registered, but a resumed registration suffices.
  Result<> check_writable() const { return is_resumed_ ? check_open() : check_registered(); }
  bool is_opening() const { return !is_open_ && failure_.empty(); }
  // Whether it has failed by an error of the device as a whole, and not by damage to its content.
  bool has_device_error() const { return has_device_error_; }
  bool has_open_device() const { return stores_ && !stores_->io.is_closed(); }
  // The number of earlier Disks that this start of the node has had for the same disk.
  uint32_t get_reopen_count() const { return reopen_count_; }
  // Fails the disk and hides its identity, because it does not belong here.
  void refuse(const std::string& reason);
  // Whether the leader's last reply says that another machine is opening the disk too.
  void set_contested(bool is_contested) { is_contested_ = is_contested; }
  // Stops all use of the device.
  void retire();

  void fill_heartbeat(wire::NodeHeartbeatRequest::Disk& report);
  void apply_heartbeat_reply(const wire::NodeHeartbeatResponse& reply, const wire::NodeHeartbeatResponse::Disk& entry);
  // Requires a registration. It must succeed before a lane fence is confirmed.
  Result<> cache_registration();
  // Called while no controller answers.
  void resume_cached_registration();

  // Null unless the superblock was read and the disk was not refused.
  const Superblock* find_superblock() const { return has_identity_ ? &stores_->superblock.get() : nullptr; }
  // Null unless the superblock was admitted. It stays after a refusal.
  const Superblock* find_admitted_superblock() const { return is_admitted_ ? &stores_->superblock.get() : nullptr; }
  // The highest that is stored or was received. Precondition: find_superblock() is not null.
  uint64_t get_control_version() const {
    return std::max(find_superblock()->control_version, assignment_.control_version);
  }
  const std::string& get_path() const { return path_; }
  // Any thread may call these three once the disk is open. Each of the last two implies check_writable.
  MachineId get_machine() const { return machine_; }
  bool is_writable_as(DiskId id) const { return has_writable_identity(id, writable_identity_.load().incarnation); }
  bool has_writable_identity(DiskId id, uint32_t incarnation) const {
    return id != DiskId{} && writable_identity_.load() == Identity{id, incarnation} && !has_io_failed();
  }
  // Precondition: the disk is open.
  bool has_io_failed() const { return stores_->io.has_failed(); }
  DiskScheduler& get_scheduler() { return stores_->io.get_scheduler(); }
  FragmentStore& get_fragments() { return stores_->fragments; }
  LaneStore& get_lanes() { return stores_->lanes; }
  ControlLogStore& get_control_log() { return stores_->control_log; }

 private:
  struct Stores {
    Stores(Disk& disk, std::unique_ptr<Device> device);

    DiskIo io;
    SuperblockStore superblock;
    Catalog catalog;
    FragmentStore fragments;
    LaneStore lanes;
    ControlLogStore control_log{io, catalog};
    PlaintextEraser plaintext_eraser{io, superblock, catalog, lanes, control_log};
  };

  // The controller's latest answer.
  struct Assignment {
    std::string cluster_id;
    DiskId disk_id{};
    uint32_t incarnation = 0;
    uint64_t min_generation = 0;
    uint64_t control_version = 0;
    ClusterVersion cluster_version = 0;
  };

  struct alignas(uint64_t) Identity {
    DiskId id{};
    uint32_t incarnation = 0;

    bool operator==(const Identity&) const = default;
  };

  Task<> run(size_t disk_index);
  Task<std::unique_ptr<Device>> open_device();
  Task<Result<>> identify_device();
  Task<Result<>> format_device();
  Task<Result<>> wait_for_exclusive_use(Admission admission);
  bool has_other_node_hash() const;
  Task<Result<>> observe_superblock();
  Task<Result<>> open_stores(size_t disk_index);
  Task<Result<>> monitor_device();
  bool has_unstored_assignment() const;
  Task<Result<>> advance_generation();
  void publish_writable_identity();
  void report_failure(const Error& error);
  void clear_failure();

  Runtime& runtime_;
  std::string path_;
  const DiskSettings& settings_;
  ForeignDataPolicy foreign_data_policy_;
  std::function<void(Disk&)> on_change_;
  std::shared_ptr<Semaphore> maintenance_lock_;
  AdmissionCheck check_admission_;
  uint32_t reopen_count_ = 0;
  uint64_t node_hash_ = 0;
  std::optional<Stores> stores_;
  std::string failure_;
  bool has_device_error_ = false;
  bool is_admitted_ = false;
  bool is_contested_ = false;
  bool has_identity_ = false;
  bool is_open_ = false;
  bool is_registered_ = false;
  bool is_resumed_ = false;
  std::string cached_registration_;
  uint64_t start_generation_ = 0;
  Assignment assignment_;
  std::atomic<MachineId> machine_{};
  std::atomic<Identity> writable_identity_{Identity{}};  // That of the superblock, once the disk is writable.
  Condition assignment_changed_;
  TaskScope scope_;
};

}  // namespace strew
