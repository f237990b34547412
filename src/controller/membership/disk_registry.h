// The durable identity of the cluster, its machines and its disks. This is the only writer of the DiskTable.
//
// Invariants:
// - A disk is known by its UUID. It registers once per start of a node, and rollback is decided only then, so a
//   repeated heartbeat gets the same answer.
// - A machine is known by its ID. A starting node is matched to it by its disks, and by its name only without them.
// - A removed disk stays failed. Its record is kept, so that its UUID and its ID are never accepted again.
// - A disk's generation and repair counters never decrease.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>
#include <string>
#include <vector>

#include "controller/membership/disk_table.h"
#include "controller/store/leader_store.h"

namespace strew {

enum class Suspicion : uint8_t { kNone, kSlow, kSilent };

class DiskRegistry {
 public:
  using DiskReport = wire::NodeHeartbeatRequest::Disk;

  struct Disk {
    stored::Disk record;
    stored::ProgressPage::Entry progress;
    Suspicion suspicion = Suspicion::kNone;
    bool is_silence_long = false;
    bool is_slow = false;
    bool is_out_of_space = false;
    uint64_t checksum_error_count = 0;
    std::optional<uint64_t> plaintext_bytes;  // Both as last reported in this term.
    bool has_plaintext_fragments = false;
    uint64_t key_retirement_id = 0;  // As last reported in this term.
    wire::DeviceTiming read_timing;  // Both are sums over this term.
    wire::DeviceTiming write_timing;
    std::map<MachineId, TimePoint> opening_report_times;  // When each machine last reported it as loading_uuid.

    DiskId get_id() const { return DiskId{record.id()}; }
    MachineId get_machine() const { return MachineId{record.machine()}; }
    bool is_failed() const { return !record.failure().empty(); }
    // An upper bound, which is the capacity if the disk has not reported.
    uint64_t get_plaintext_bytes() const {
      if (record.is_free_of_plaintext() || record.is_erased()) return 0;
      return is_failed() ? record.capacity_bytes() : plaintext_bytes.value_or(record.capacity_bytes());
    }
  };
  struct Machine {
    stored::Machine record;
    RackId rack{};
    std::set<DiskId> disks;                     // Without the removed ones.
    std::vector<std::string> unusable_devices;  // Path and cause, for devices that are no known disk.
    // The added devices that have turned out to be removed disks. A node closes and no longer reports those.
    std::map<std::string, DiskId> removed_disks_by_path;
    std::string version;  // Both as of its latest heartbeat in this term.
    std::vector<wire::DiskErasure> erasures;
    wire::KeyReport keys;
  };

  DiskRegistry(Runtime& runtime, LeaderStore& store, DiskTable& table)
      : runtime_(runtime), store_(store), table_(table) {}

  static bool is_opening(const DiskReport& report) { return report.uuid().empty() && report.failure().empty(); }
  static bool is_added_device(const stored::Machine& machine, const std::string& path);
  // The generation with which the disk was opened, for as long as it has not registered.
  static uint64_t get_found_generation(const DiskReport& report) {
    return report.has_start_generation() ? report.start_generation() : report.generation();
  }

  Task<Result<>> load();

  const std::string& get_cluster_id() const { return cluster_.id(); }
  ClusterVersion get_active_version() const { return std::max(cluster_.active_version(), kFirstClusterVersion); }
  // Ignores a version that is not higher. Precondition: this controller supports a higher one.
  void raise_active_version(ClusterVersion version);
  const std::map<DiskId, Disk>& get_disks() const { return disks_; }
  const std::map<MachineId, Machine>& get_machines() const { return machines_; }
  // Precondition: the disk exists.
  const Disk& get_disk(DiskId id) const { return *disks_by_id_.at(id); }
  const Disk* find_disk(const std::string& uuid) const;
  const Machine* find_machine(const std::string& name) const;
  // Returns the machine that the sender is, or would register as. Null for a new one.
  const Machine* find_machine(const wire::NodeHeartbeatRequest& request) const;

  // True if the heartbeat would register a start or a disk.
  bool is_registration(const wire::NodeHeartbeatRequest& request) const;
  // Returns kConflict if the sender would introduce a label that differs from another machine's only by case.
  Result<> check_rack_label(const wire::NodeHeartbeatRequest& request) const;
  std::vector<std::string> list_rack_label_conflicts() const;
  // Precondition: if is_registration(request), its sender is the node that runs now.
  void apply_heartbeat(const wire::NodeHeartbeatRequest& request, wire::NodeHeartbeatResponse& response);

  void fail_disk(DiskId id, const std::string& cause);
  void set_suspicion(DiskId id, Suspicion suspicion);
  void set_slow(DiskId id, bool is_slow);
  void set_silence_long(DiskId id, bool is_long);
  void set_machine_silent(MachineId id, bool is_silent);
  // No process contacts the machine until its node has registered again.
  void clear_address(MachineId id);

  // An operator's changes. Precondition: the disk or machine exists.
  void set_draining(DiskId id, bool is_draining);
  void set_weight(DiskId id, uint64_t weight_bytes);
  void remove_disk(DiskId id);
  void set_maintenance(MachineId id, bool is_in_maintenance);
  void add_device(MachineId id, const std::string& path, uint64_t request_id);
  void withdraw_device(MachineId id, const std::string& path);

  // Stages the generations and counters that have changed.
  void record_progress();
  // Stages which disks have become free of plaintext.
  void record_plaintext_erasures();

 private:
  Machine& register_machine(const wire::NodeHeartbeatRequest& request);
  void set_rack(Machine& machine, const std::string& label);
  void reclaim_added_devices(const Machine& returned);
  void withdraw_disk_path(const Machine& machine, const stored::Disk& disk);
  void record_openings(MachineId sender, const wire::NodeHeartbeatRequest& request,
                       wire::NodeHeartbeatResponse& response);
  bool is_opening_elsewhere(const Disk& disk, MachineId machine) const;
  void rename_machine(Machine& machine, const std::string& name);
  Disk* apply_disk_report(Machine& machine, const DiskReport& report);
  void register_disk(Disk& disk, Machine& machine, const DiskReport& report);
  void update_progress(Disk& disk, const DiskReport& report);
  bool may_have_plaintext_fragments() const;
  void fail_missing_disks(const Machine& machine, const wire::NodeHeartbeatRequest& request);
  void save_machine(const Machine& machine);
  void save_disk(const Disk& disk);
  void publish_disk(const Disk& disk);

  Runtime& runtime_;
  LeaderStore& store_;
  DiskTable& table_;
  stored::Cluster cluster_;
  std::map<DiskId, Disk> disks_;
  std::map<MachineId, Machine> machines_;
  absl::flat_hash_map<DiskId, const Disk*> disks_by_id_;  // Each tick of the failure detector visits every disk.
  absl::flat_hash_map<std::string, Disk*> disks_by_uuid_;
  absl::flat_hash_map<std::string, MachineId> machines_by_name_;
  std::map<std::string, RackId> rack_ids_ = {{"", RackId{}}};  // By normalize_label. Valid for this term only.
  std::set<uint32_t> dirty_pages_;
};

}  // namespace strew
