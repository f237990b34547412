// Turns heartbeats, probes and their absence into suspicion and failure.
//
// Invariants:
// - Silence is measured in observed time, which does not advance while this controller is paused or has no lease, and
//   starts at zero in each term. So the controller's own outage is never evidence against a disk.
// - Observed time does not advance either while the leader is overloaded, since it then delays heartbeats itself. That
//   prolongs a detection by at most kMaxOverloadPause and a tenth of its usual time. After that it advances slowly
//   while the leader is overloaded and as many machines are late as in a mass silence.
// - A machine is silent only if no heartbeat came and no probe, direct or through other nodes, was answered.
// - A probe's reply proves only the disks that have registered since their node's start.
// - Grace periods start again when a mass silence ends, and when a machine's maintenance does.
// - A disk that loads its catalog makes progress, however long that takes.
#pragma once

#include <absl/container/node_hash_map.h>

#include <map>
#include <optional>
#include <vector>

#include "controller/membership/disk_registry.h"
#include "controller/settings.h"
#include "rpc/client.h"
#include "runtime/task_scope.h"

namespace strew {

class FailureDetector {
 public:
  struct Refusal {
    std::string cause;
    Duration refused_at{};
  };

  static constexpr Duration kTickInterval = 250ms;
  static constexpr Duration kMaxOverloadPause = 30s;

  FailureDetector(Runtime& runtime, const ControllerSettings& settings, RpcClient& rpc, DiskRegistry& registry,
                  DiskTable& table);

  // Called every kTickInterval. can_observe is false while the leader refuses heartbeats.
  void tick(bool can_observe, bool is_overloaded = false);
  // Called after the registry has applied the heartbeat.
  void record_heartbeat(const wire::NodeHeartbeatRequest& request, bool is_registration);
  // Returns kConflict if the sender would take the name or the disks of a node that runs at another address.
  Result<> check_identity_is_unused(const wire::NodeHeartbeatRequest& request) const;
  void record_refusal(const std::string& address, const std::string& cause);
  // Records the answer of the machine's recorded address, if it comes. Without a relay, the probe is direct.
  Task<bool> send_probe(MachineId id, MachineId relay);

  // The nodes whose last heartbeat was refused within suspect_timeout, by address.
  const std::map<std::string, Refusal>& get_refusals() const { return refusals_; }
  Duration get_observed_time() const { return observed_time_; }
  // How long the current overload has kept observed time from advancing.
  Duration get_overload_pause() const { return overload_pause_; }
  // Whether a heartbeat of the machine came in this term, and whether one came within suspect_timeout.
  bool has_reported(MachineId id) const;
  bool is_heartbeat_recent(MachineId id) const;
  // Whether the machine's recorded start has sent a heartbeat or answered a probe within suspect_timeout.
  bool is_start_running(MachineId id) const;
  // Whether the machine has an address, and is in maintenance or was heard within machine_grace_period.
  bool may_return(MachineId id) const;
  // The machines that have not answered within suspect_timeout, and are not yet marked silent because this leader is
  // new or was interrupted. They may have been down for long.
  size_t count_unverified_machines() const;
  bool has_reported_since(MachineId id, Duration time) const {
    return machines_.contains(id) && machines_.at(id).heartbeat_at > time;
  }
  // Whether the disk's own machine has reported it as working within suspect_timeout.
  bool is_disk_present(DiskId id) const;
  // Whether it has done so at a later observed time than the given one.
  bool is_disk_present_since(DiskId id, Duration time) const {
    return disks_.contains(id) && disks_.at(id).present_at > time;
  }
  // The time until a silent machine's disks fail, or a suspect disk does.
  Duration get_remaining_grace(MachineId id) const;
  Duration get_remaining_grace(DiskId id) const;
  bool is_mass_silence() const { return is_mass_silence_; }
  // Whether most machines, and enough to serve clients without the others, are silent or have just been so. This
  // controller cannot tell that from being cut off.
  bool may_be_cut_off() const;
  // The observed time since the last heartbeat of any node, or zero if none has ever registered.
  Duration get_isolation_duration() const {
    return machines_.empty() ? Duration::zero() : observed_time_ - last_heartbeat_at_;
  }

 private:
  struct MachineEvidence {
    std::optional<Duration> heartbeat_at;
    std::optional<Duration> answered_at;      // By a heartbeat or a probe.
    std::optional<Duration> start_probed_at;  // The reply had the recorded start ID.
    TimePoint verified_until;                 // On the runtime's clock, which also advances during interruptions.
    Duration registered_at{};
    Duration in_maintenance_at{};
    Duration next_probe_at{};
    bool is_probing = false;
    MachineId last_relay{};  // Relayed the last answered probe.
  };
  struct DiskEvidence {
    std::optional<Duration> present_at;
    Duration progressed_at{};  // It was not slow, or its generation advanced.
    Duration responsive_at{};  // It was not silent.
    uint64_t generation = 0;
    bool is_slow = false;
  };

  void update_overload_pause(Duration elapsed, bool is_overloaded);
  void record_answer(MachineId id);
  Duration get_grace_period(const DiskRegistry::Disk& disk) const;
  bool is_recent(std::optional<Duration> time) const;
  bool is_machine_silent(MachineId id);
  void update_mass_silence();
  void update_readiness();
  void evaluate_machine(MachineId id);
  void evaluate_disk(const DiskRegistry::Disk& disk, bool is_machine_silent);
  void start_probes();
  Task<> probe_machine(MachineId id, std::vector<MachineId> relays);

  Runtime& runtime_;
  const ControllerSettings& settings_;
  RpcClient& rpc_;
  DiskRegistry& registry_;
  DiskTable& table_;
  absl::node_hash_map<MachineId, MachineEvidence> machines_;
  absl::node_hash_map<DiskId, DiskEvidence> disks_;
  std::map<std::string, Refusal> refusals_;

  TimePoint ticked_at_;
  Duration observed_time_{};
  Duration interrupted_at_{};
  Duration overload_pause_{};
  Duration overload_pause_budget_ = kMaxOverloadPause;
  Duration mass_silence_at_{};
  Duration silence_distrusted_until_{};
  std::optional<Duration> majority_silence_at_;
  Duration last_heartbeat_at_{};
  Duration last_registration_at_{};
  bool is_mass_silence_ = false;
  bool is_mass_delay_ = false;  // As many machines as in a mass silence are silent or about to be.
  TaskScope probes_;
};

}  // namespace strew
