#include "controller/control_log/state_verifier.h"

#include <algorithm>

#include "protocol/control_log.h"

namespace strew {
namespace {

using Answer = LogReplicator::Answer;

constexpr Duration kLateAnswerTimeout = 200ms;

}  // namespace

Task<> StateVerifier::run() {
  const std::set<std::string> disks = list_holder_disks(store_.get_holders());
  replicator_.set_targets(disks);
  while (!has_proof()) co_await replicator_.get_progress_condition().wait();
  // A disk that was rolled back answers like an intact one, so the other running holders are heard too.
  const auto is_pending = [&](const std::string& disk) {
    return get_answer(disk) == Answer::kNone && !replicator_.find_progress(disk)->failing_since;
  };
  for (const TimePoint deadline = runtime_.now() + kLateAnswerTimeout; std::ranges::any_of(disks, is_pending);) {
    if (!co_await replicator_.get_progress_condition().wait(deadline)) break;
  }
  verified_.set();
}

void StateVerifier::add_checked_machine(MachineId machine) {
  if (!is_verified() && version_checked_machines_.insert(machine).second) {
    replicator_.get_progress_condition().notify_all();
  }
}

Answer StateVerifier::get_answer(const std::string& disk) const {
  const LogReplicator::Progress* progress = replicator_.find_progress(disk);
  return progress == nullptr ? Answer::kNone : progress->answer;
}

bool StateVerifier::has_proof() const {
  const auto is_not_ahead = [&](const std::string& disk) { return get_answer(disk) == Answer::kNotAhead; };
  if (is_read_quorum(store_.get_holders(), is_not_ahead)) return true;
  const std::set<std::string> disks = list_holder_disks(store_.get_holders());
  const auto has_answered = [&](const std::string& disk) { return get_answer(disk) != Answer::kNone; };
  return version_checked_machines_.size() >= kHolderWriteQuorum && std::ranges::all_of(disks, has_answered);
}

std::string StateVerifier::describe_missing_proof() const {
  const auto& disks = store_.get_holders().disks();
  if (disks.empty()) {
    return fmt::format("the new leader changes nothing until {} machines have reported; {} have: start the nodes",
                       kHolderWriteQuorum, version_checked_machines_.size());
  }
  return fmt::format(
      "the new leader changes nothing, because only {} of the {} holders of the control state have confirmed that "
      "etcd is current: start the other nodes, or run `strew recover --force` if they will not return",
      std::ranges::count(disks, Answer::kNotAhead, std::bind_front(&StateVerifier::get_answer, this)), disks.size());
}

}  // namespace strew
