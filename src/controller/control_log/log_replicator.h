// Copies the committed control state to the holders, and tells the store what a write quorum of them has.
//
// Invariants:
// - Each holder has its own task, with one append in flight, so a slow holder delays no other.
// - Nothing is copied before this term has committed, which it does only once its state is proved current.
// - A holder is contacted at its recorded address, or at that of a heartbeat which was not refused as a copy's.
// - A holder that is ahead of etcd, or in a later epoch, makes the store outdated. The fence of an unfinished
//   recovery does so only if the other holders are no read quorum.
#pragma once

#include <map>
#include <set>
#include <string>

#include "controller/membership/disk_registry.h"
#include "rpc/client.h"
#include "runtime/task_scope.h"

namespace strew {

class LogReplicator {
 public:
  // What a disk answered in this term, before anything was copied to it.
  enum class Answer : uint8_t { kNone, kNoCopy, kNotAhead };

  struct Progress {
    Answer answer = Answer::kNone;
    uint64_t copied_version = 0;  // 0 unless the current session has stored a position.
    uint64_t confirmed_round = 0;
    bool is_appending = false;                          // The current session has stored a record.
    std::optional<wire::ControlWriter> recovery_fence;  // It has refused this leader for an unfinished recovery.
    std::optional<TimePoint> failing_since;
    std::string failure;
  };

  LogReplicator(Runtime& runtime, RpcClient& rpc, LeaderStore& store, const DiskRegistry& registry);

  // Copies to these disks, by UUID, and to no others.
  void set_targets(const std::set<std::string>& disks);
  // Follows the holders that have moved, which cannot register before the state is proved current.
  // Precondition: the request has no copies of disks, and its sender is no copy of a machine.
  void record_disk_addresses(const wire::NodeHeartbeatRequest& request);
  // Returns null unless the disk is a target.
  const Progress* find_progress(const std::string& disk) const;
  bool has_copy(const std::string& disk) const;
  // Returns whether a write quorum takes records, even if it has no whole copy yet.
  bool is_quorum_appending() const;
  Task<Result<>> drop_copy(std::string address, std::string disk);
  // Is notified when a target answers, gets its copy or fails.
  Condition& get_progress_condition() { return progress_changed_; }

 private:
  struct Target {
    explicit Target(Runtime& runtime) : scope(runtime) {}

    Progress progress;
    std::string address;           // Of the current attempt.
    std::string reported_address;  // Empty until a heartbeat has the disk.
    TaskScope scope;
  };

  Task<> run_target(std::string disk, Target& target);
  std::string find_recorded_address(const std::string& disk) const;
  Task<Result<wire::ControlLogStatus>> open_session(const std::string& address, const std::string& disk,
                                                    Progress& progress);
  void check_recovery_fences(const wire::ControlWriter& fence);
  // Returns only with an error.
  Task<Result<>> run_session(const std::string& address, const std::string& disk, Progress& progress);
  void publish_quorum();

  Runtime& runtime_;
  RpcClient& rpc_;
  LeaderStore& store_;
  const DiskRegistry& registry_;
  wire::ControlWriter writer_;
  Condition progress_changed_;
  Semaphore compaction_slots_{2};  // So that the other holders form a quorum at full speed.
  std::map<std::string, Target> targets_;
};

}  // namespace strew
