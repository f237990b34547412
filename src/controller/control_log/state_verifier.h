// Decides when a new leader may trust the state that it has loaded from etcd. Until then the store commits nothing.
//
// The proof is a read quorum of holders, none of which is ahead. Where no such quorum can exist, because the state has
// no holders yet or too many of them have lost their copy, every holder must have answered, and the control versions
// of 5 machines must have been checked.
#pragma once

#include <set>

#include "controller/control_log/log_replicator.h"

namespace strew {

class StateVerifier {
 public:
  StateVerifier(Runtime& runtime, const LeaderStore& store, LogReplicator& replicator)
      : runtime_(runtime), store_(store), replicator_(replicator) {}

  // Returns when the state is proved current.
  Task<> run();
  // Records that the machine knows no later control version than etcd.
  void add_checked_machine(MachineId machine);

  bool is_verified() const { return verified_.is_set(); }
  Event& get_verified_event() { return verified_; }
  // Says what the proof lacks, and what the operator can do.
  std::string describe_missing_proof() const;

 private:
  LogReplicator::Answer get_answer(const std::string& disk) const;
  bool has_proof() const;

  Runtime& runtime_;
  const LeaderStore& store_;
  LogReplicator& replicator_;
  std::set<MachineId> version_checked_machines_;
  Event verified_;
};

}  // namespace strew
