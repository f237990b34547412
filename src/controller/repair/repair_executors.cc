// The part of RepairQueue that decides which machine runs a task.
#include <algorithm>

#include "controller/repair/repair_queue.h"

namespace strew {
namespace {

constexpr uint32_t kMaxTargetFailureCount = 3;

// Returns the first member of a non-empty set at or after start, wrapping around.
size_t find_fragment(FragmentSet fragments, size_t start) {
  while (!fragments[start % kFragmentCount]) ++start;
  return start % kFragmentCount;
}

}  // namespace

// A node that receives a fragment runs the task: at first the least loaded one, and after a failure the next one.
void RepairQueue::choose_executor(RepairItem& item, const RangeAssessment& assessment) const {
  const FragmentSet planned = get_planned_fragments(item.targets);
  const FragmentSet targets = planned | (assessment.moving & assessment.reachable);
  const FragmentSet damaged = item.damage.fragments & assessment.reachable;
  FragmentSet candidates = targets.any() ? targets : (damaged.any() ? damaged : assessment.reachable);
  // The controller cannot see a partition between that node and the sources, so the other members run it in rotation.
  if (item.failure_count >= kMaxTargetFailureCount) candidates |= assessment.reachable;
  if (const FragmentSet fast = candidates & (planned | ~assessment.impaired); fast.any()) candidates = fast;
  const auto get_disk = [&](size_t index) -> const DiskEntry& {
    return context_.disks.get_disk(item.get_future_disk(index));
  };
  const auto get_backlog_bytes = [&](size_t index) {
    return count_backlog_bytes(get_disk(index).machine, item.priority);
  };
  size_t chosen = find_fragment(candidates, hash_pair(item.range.first, 0) % kFragmentCount + item.failure_count);
  if (item.is_scrub_due && item.scrub_executor_index && (targets | damaged).none() &&
      assessment.reachable[*item.scrub_executor_index]) {
    chosen = *item.scrub_executor_index;
  }
  if (item.failure_count == 0 && targets.count() > 1) {
    for (size_t index = 0; index < kFragmentCount; ++index) {
      if (targets[index] && get_backlog_bytes(index) < get_backlog_bytes(chosen)) chosen = index;
    }
  }
  chosen = find_unimpaired_member(item, item.stealing_machine).value_or(chosen);
  item.executor_disk = get_disk(chosen).id;
  item.executor = get_disk(chosen).machine;
  // All less urgent tasks of the cluster would wait until this node has a slot.
  if (get_disk(chosen).is_slow && item.lost.count() < kUrgentLostCount) {
    item.priority = std::min<uint8_t>(item.priority, kRebalancePriority + 1);
  }
}

int64_t RepairQueue::count_backlog_bytes(MachineId machine, uint8_t priority) const {
  int64_t backlog_bytes = 0;
  for (auto next = windows_.lower_bound({machine, priority}); next != windows_.end() && next->first.first == machine;
       ++next) {
    backlog_bytes += next->second.stored_bytes + next->second.queued_bytes;
  }
  return backlog_bytes;
}

// An equal number of urgent ranges does not take the machines an equal time, and a small plan may give most of its
// ranges to the same few. Such a task sends fragments to other machines wherever it runs, so any member can run it.
std::optional<RingPosition> RepairQueue::find_stealable_item(MachineId idle_machine) const {
  const RepairItem* best = nullptr;
  std::pair<uint8_t, int64_t> best_rank;
  for (const RingPosition first : stealable_) {
    const RepairItem& item = items_.at(first);
    const std::pair rank(item.priority, count_backlog_bytes(item.executor, item.priority));
    const bool has_other_work = std::cmp_greater(rank.second, item.stored_bytes.value_or(0));
    if (item.has_progress || item.failure_count >= kMaxTargetFailureCount || !has_other_work || rank <= best_rank ||
        count_backlog_bytes(idle_machine, item.priority) != 0 || !find_unimpaired_member(item, idle_machine)) {
      continue;
    }
    best = &item;
    best_rank = rank;
  }
  return best == nullptr ? std::nullopt : std::optional(best->range.first);
}

std::optional<size_t> RepairQueue::find_unimpaired_member(const RepairItem& item, MachineId machine) const {
  for (size_t index = 0; index < kFragmentCount; ++index) {
    const DiskEntry& disk = context_.disks.get_disk(item.get_future_disk(index));
    if (disk.machine == machine && is_reachable(disk) && !is_impaired(disk)) return index;
  }
  return std::nullopt;
}

}  // namespace strew
