#include "controller/repair/repair_queue.h"

#include <algorithm>

#include "protocol/conversions.h"
#include "protocol/loss_limits.h"

namespace strew {
namespace {

// After this many failed tasks, which take a minute or more, a slow disk that lacks fragments is replaced.
constexpr uint32_t kMaxInPlaceFailureCount = 12;
// Bounds the former homes of an index whose targets become impaired in turn.
constexpr int kMaxReplacedTargetCount = 3;

wire::TrafficClass get_class_of_priority(uint8_t priority) {
  constexpr std::array kClasses = {wire::TRAFFIC_SCRUB, wire::TRAFFIC_REBALANCE, wire::TRAFFIC_REPAIR_1_LOST,
                                   wire::TRAFFIC_REPAIR_2_LOST, wire::TRAFFIC_REPAIR_3_LOST};
  return kClasses[std::min<size_t>(priority, kClasses.size() - 1)];
}

// Its reply will be ignored. The node stops it when a newer version fences the range.
void abandon_task(RepairItem& item) {
  item.task_id = 0;
  item.completed_part = {};
  item.has_progress = false;
  item.damage.merge(std::exchange(item.active_damage, {}));
}

void restrict_item(RepairItem& item, RingPosition first, RingPosition last, uint64_t stored_bytes) {
  item.range.first = first;
  item.range.last = last;
  item.stored_bytes = stored_bytes;
  std::erase_if(item.damage.corrupt_chunks,
                [&](const ChunkId& chunk) { return chunk.position < first || chunk.position > last; });
}

// A rebuild needs only its targets, and leaves the other damage of an impaired member to a later task.
FragmentSet find_optional_members(const RepairItem& item, const RangeAssessment& assessment) {
  if (item.is_held) return {};
  if (assessment.rebuilding.any()) return ~assessment.moving;
  const RangeDamage& damage = item.active_damage;
  if (damage.needs_check || damage.needs_scrub || item.is_scrub_due || !item.is_degraded) return {};
  return ~(assessment.moving | damage.fragments);
}

// A chunk that awaits its check may have only the fragments of a write quorum.
uint8_t count_max_lost_fragments(const RepairItem& item, FragmentSet colocated, bool needs_check) {
  const size_t count = (item.lost | item.damage.restarted | item.active_damage.restarted).count() + colocated.count() +
                       (needs_check ? kFragmentCount - kWriteQuorum : 0);
  return static_cast<uint8_t>(std::min(count, kFragmentCount));
}

// The undecodable chunk of a held range may have become decodable, and its tasks have not said which fragments it
// lacks.
void recheck_if_held(RepairItem& item) {
  if (item.is_held) item.damage.merge({.needs_check = true, .restarted = FragmentSet().set()});
}

bool may_any_disk_return(const wire::ReconcileResponse& response, const DiskTable& disks) {
  return std::ranges::any_of(response.unreachable_disks(), [&](uint32_t id) {
    const DiskEntry* disk = disks.find_disk(DiskId{id});
    return disk == nullptr || !disk->is_removed;
  });
}

void drop_planned_copies(RepairItem& item) {
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (item.planned_copies[index]) item.targets[index] = DiskId{};
  }
  item.planned_copies.reset();
}

template <typename Set>
void set_membership(Set& set, const typename Set::key_type& key, bool is_member) {
  if (is_member) {
    set.insert(key);
  } else {
    set.erase(key);
  }
}

}  // namespace

RepairQueue::RepairQueue(const PlacementContext& context, DamageLog& damage_log, RepairCleaner& cleaner)
    : context_(context), damage_log_(damage_log), cleaner_(cleaner) {}

template <typename Change>
void RepairQueue::update_item(const Range& range, Change change) {
  const auto [entry, is_new] = items_.try_emplace(range.first);
  RepairItem& item = entry->second;
  if (is_new) {
    item.range = range;
  } else {
    index_item(item, false);
  }
  change(item);
  if (item.damage.is_empty() && item.active_damage.is_empty()) {
    for (const uint64_t id : std::exchange(item.damage_records, {})) damage_log_.release(id);
    item.recorded_damage = {};
  }
  if (derive_state(item)) {
    index_item(item, true);
  } else {
    items_.erase(entry);
  }
  dispatch_event_.set();
}

void RepairQueue::index_item(const RepairItem& item, bool is_added) {
  const RingPosition first = item.range.first;
  const auto bytes = static_cast<int64_t>(item.stored_bytes.value_or(0));
  const int64_t increment = is_added ? 1 : -1;
  if (item.needs_plan) {
    set_membership(unplanned_, {-item.priority, first}, is_added);
    if (is_added) planning_event_.set();
  }
  if (item.phase == RepairPhase::kDelayed) set_membership(delayed_, {item.retry_time, first}, is_added);
  if (item.phase == RepairPhase::kQueued) {
    set_membership(queued_, {-item.priority, item.executor, -bytes, first}, is_added);
    windows_[{item.executor, item.priority}].queued_bytes += increment * bytes;
  }
  if (item.phase == RepairPhase::kRunning) {
    Window& window = windows_[{item.executor, item.priority}];
    window.task_count += increment;
    window.stored_bytes += increment * bytes;
  }
  if ((item.phase == RepairPhase::kQueued || item.phase == RepairPhase::kRunning) &&
      item.priority > kRebalancePriority + 1 && (item.to_move | item.incoming).count() > 1) {
    set_membership(stealable_, first, is_added);
  }
  count_item(item, increment);
}

void RepairQueue::count_item(const RepairItem& item, int64_t increment) {
  totals_.by_lost_count[item.lost.count()] += increment;
  totals_.by_max_lost_count[item.max_lost_count] += increment;
  totals_.by_phase[std::to_underlying(item.phase)] += increment;
  if (item.may_have_data) totals_.by_unavailable_count[item.unavailable.count()] += increment;
  if (item.is_degraded) totals_.degraded_count += increment;
  if (item.is_scrub_due) totals_.scrub_count += increment;
  if (item.is_held) totals_.held_count += increment;
  if (item.unplaceable.any()) {
    (item.is_short_of_space ? totals_.short_of_space_count : totals_.short_of_machines_count) += increment;
    if (item.is_short_of_space && item.may_purge_trash) totals_.urgent_short_of_space_count += increment;
  }
  if (!item.stored_bytes && (item.to_move | item.incoming).any()) totals_.unmeasured_count += increment;
  const uint64_t remaining_bytes = item.stored_bytes.value_or(0) * (item.to_move | item.incoming).count();
  totals_.remaining_bytes += increment * static_cast<int64_t>(remaining_bytes);
}

bool RepairQueue::needs_item(const RangeAssessment& assessment) const {
  return needs_repair(assessment) || (assessment.silent.count() > kParityFragmentCount && assessment.reachable.any());
}

bool RepairQueue::needs_repair(const RangeAssessment& assessment) const {
  return (assessment.get_required_moves() | assessment.moving).any() ||
         (assessment.silent.count() >= kUrgentLostCount && context_.disk_table.is_silence_trusted());
}

bool RepairQueue::derive_state(RepairItem& item) {
  const RangeAssessment assessment = assess_range(item.range, context_.disks);
  const bool is_repairable = assessment.is_repairable();
  const bool needs_check = (item.damage.needs_check || item.active_damage.needs_check) && !item.is_held;
  if (!is_repairable) item.is_scrub_due = false;

  item.incoming = assessment.moving & ~item.settled;
  item.unavailable = ~assessment.sources | (assessment.rebuilding & ~item.settled);
  item.lost = ~assessment.reachable | item.unavailable | item.damage.fragments | item.active_damage.fragments;
  const FragmentSet colocated = assessment.colocated | assessment.colocated_sources;
  item.is_degraded = (item.lost | colocated | (item.incoming & ~assessment.copying)).any() || needs_check;
  item.max_lost_count = count_max_lost_fragments(item, colocated, needs_check);

  item.to_move = assessment.get_required_moves() | item.full | find_replaced_targets(item, assessment);
  item.may_take_headroom = (item.lost & ~assessment.briefly_silent).count() >= kUrgentLostCount;
  item.may_purge_trash = (item.lost & ~assessment.silent & ~assessment.rebuilding_silent).count() >= kUrgentLostCount;
  if (item.may_take_headroom && !item.is_known_empty && context_.disk_table.is_silence_trusted()) {
    item.to_move |= assessment.silent & ~assessment.briefly_silent;
  }
  if (!is_repairable) item.to_move.reset();
  item.unplaceable &= item.to_move;
  if (item.is_degraded || item.to_move.any()) drop_planned_copies(item);
  item.to_move |= item.planned_copies;
  prune_targets(item);
  item.to_move &= ~item.planned_copies | get_planned_fragments(item.targets);
  item.planned_copies &= item.to_move;

  if (!item.is_degraded) item.rebuilt.reset();
  const size_t lost_count = std::max<size_t>((item.lost | item.rebuilt).count(), item.is_degraded ? 1 : 0);
  const bool is_scrub_only = item.is_scrub_due && item.damage_records.empty() && !needs_item(assessment);
  // A copy's reads keep their class while they wait, possibly behind a whole drain. So repair gets a new task.
  if (item.task_id != 0 && item.priority == kRebalancePriority && lost_count > 0) {
    context_.runtime.count_event("repair.copy_task_restarted");
    abandon_task(item);
  }
  item.priority = is_scrub_only ? kScrubPriority : static_cast<uint8_t>(kRebalancePriority + lost_count);
  derive_phase(item, assessment);
  return needs_item(assessment) || !item.damage.is_empty() || item.is_scrub_due || item.task_id != 0 ||
         item.planned_copies.any();
}

// Only fragments that the impaired disk does not have yet are a reason to replace it.
FragmentSet RepairQueue::find_replaced_targets(const RepairItem& item, const RangeAssessment& assessment) const {
  if (assessment.impaired.none() || item.accepts_impaired_target || !context_.disk_table.is_silence_trusted())
    return {};
  FragmentSet replaced = assessment.rebuilding & item.incoming;
  if (item.failure_count >= kMaxInPlaceFailureCount && !item.is_held) {
    replaced |= item.damage.fragments & assessment.reachable;
  }
  for (uint8_t index = 0; index < kFragmentCount; ++index) {
    if (std::ranges::count(item.range.former_homes, index, &FormerHome::fragment_index) > kMaxReplacedTargetCount) {
      replaced.reset(index);
    }
  }
  return replaced & assessment.impaired;
}

// Discards the targets whose reason has ended, or that can no longer take the fragment.
void RepairQueue::prune_targets(RepairItem& item) {
  for (bool has_pruned = item.targets != Layout{}; std::exchange(has_pruned, false);) {
    std::array<MachineId, kFragmentCount> machines{};
    for (size_t index = 0; index < kFragmentCount; ++index) {
      machines[index] = context_.disks.get_disk(item.get_future_disk(index)).machine;
    }
    for (size_t index = 0; index < kFragmentCount; ++index) {
      if (item.targets[index] == DiskId{}) continue;
      const DiskEntry& target = context_.disks.get_disk(item.targets[index]);
      const bool is_usable = is_reachable(target) && target.state != wire::DISK_DRAINING &&
                             !(is_impaired(target) && item.is_degraded && !item.accepts_impaired_target) &&
                             std::ranges::count(machines, target.machine) == 1;
      if (item.to_move[index] && is_usable) continue;
      context_.runtime.count_event(item.to_move[index] ? "repair.target_lost" : "repair.move_cancelled");
      item.targets[index] = DiskId{};
      has_pruned = true;
    }
  }
}

void RepairQueue::derive_phase(RepairItem& item, const RangeAssessment& assessment) {
  const FragmentSet planned = get_planned_fragments(item.targets);
  const bool needs_size = (item.to_move | item.incoming).any() || item.unavailable.count() >= kUrgentLostCount;
  item.needs_plan = (item.to_move & ~planned & ~item.unplaceable).any() || (needs_size && !item.stored_bytes);
  if (item.task_id != 0 && planned.any()) {
    context_.runtime.count_event("repair.task_superseded");
    abandon_task(item);
  }
  const FragmentSet targets = planned | (assessment.moving & assessment.reachable);
  const FragmentSet damaged = item.damage.fragments & assessment.reachable;
  const bool has_work = (targets | damaged).any() || item.damage.needs_check || item.is_scrub_due;
  if (item.task_id != 0) {
    item.phase = RepairPhase::kRunning;
  } else if (item.needs_plan) {
    item.phase = RepairPhase::kPlanning;
  } else if (!has_work || !assessment.is_repairable() || (planned | assessment.reachable).none()) {
    item.phase = RepairPhase::kBlocked;
  } else {
    item.phase = item.retry_time > context_.runtime.now() ? RepairPhase::kDelayed : RepairPhase::kQueued;
    choose_executor(item, assessment);
  }
}

void RepairQueue::reassess_range(const Range& range) {
  update_item(range, [](RepairItem& item) {
    recheck_if_held(item);
    item.last_listed_chunk.reset();
    item.unplaceable.reset();
    item.retry_time = {};
    item.failure_count = 0;
    if (item.targets == Layout{} && item.task_id == 0) item.stored_bytes.reset();
    item.is_known_empty = false;
  });
}

void RepairQueue::add_damage(const Range& range, const RangeDamage& damage, uint64_t record_id) {
  update_item(range, [&](RepairItem& item) {
    item.damage.merge(damage);
    item.is_known_empty = false;
    item.may_have_data = true;
    if (item.is_held) item.retry_time = {};
    recheck_if_held(item);
    if (record_id == 0) return record_damage(item, damage);
    item.recorded_damage.merge(damage);
    damage_log_.retain(record_id);
    item.damage_records.push_back(record_id);
  });
}

void RepairQueue::record_damage(RepairItem& item, const RangeDamage& damage) {
  const RangeDamage previous = item.recorded_damage;
  item.recorded_damage.merge(damage);
  if (item.recorded_damage == previous) return;
  item.damage_records.push_back(damage_log_.append(item.range, damage));
  item.last_listed_chunk.reset();
}

void RepairQueue::add_interval_damage(Interval interval, const RangeDamage& damage, uint64_t record_id) {
  for (const Range& range : list_ranges_in(context_.placement.get_map(), interval))
    add_damage(range, damage, record_id);
}

void RepairQueue::add_scrub(const Range& range, std::optional<size_t> executor_index) {
  update_item(range, [&](RepairItem& item) {
    item.is_scrub_due = true;
    item.scrub_executor_index = executor_index;
  });
}

void RepairQueue::add_copies(const Range& range, const Layout& targets, uint64_t stored_bytes) {
  update_item(range, [&](RepairItem& item) {
    if (item.targets != Layout{} || !range.former_homes.empty()) return;
    item.targets = targets;
    item.planned_copies = get_planned_fragments(targets);
    item.stored_bytes = stored_bytes;
    item.is_scrub_due = false;  // A scrub would lower the priority, and read all 12 fragments.
  });
}

const RepairItem* RepairQueue::find_item(RingPosition first) const {
  const auto found = items_.find(first);
  return found == items_.end() ? nullptr : &found->second;
}

std::vector<RingPosition> RepairQueue::list_unplanned(size_t max_count) const {
  std::vector<RingPosition> positions;
  for (auto next = unplanned_.begin(); next != unplanned_.end() && positions.size() < max_count; ++next) {
    positions.push_back(next->second);
  }
  return positions;
}

void RepairQueue::set_measurement(const Range& range, const std::optional<IntervalUsage>& usage) {
  const RepairItem* current = find_item(range.first);
  if (current == nullptr || current->range.version != range.version) return;
  update_item(range, [&](RepairItem& item) {
    item.stored_bytes = usage ? usage->stored_bytes : 0;
    if (usage) item.read_amplification = usage->read_amplification;
    item.is_known_empty = usage && usage->stored_bytes == 0 && item.damage_records.empty();
    item.may_have_data = !usage || usage->stored_bytes != 0;
  });
}

void RepairQueue::apply_plan(const Range& range, FragmentSet fragments, const std::vector<PlannedPiece>& pieces) {
  const RepairItem* current = find_item(range.first);
  if (current == nullptr || current->range.version != range.version) return;
  const auto lacks_target = [&](const PlannedPiece& piece) {
    return (fragments & ~get_planned_fragments(piece.targets)).any();
  };
  if (!current->accepts_impaired_target && std::ranges::any_of(pieces, lacks_target)) {
    return update_item(range, [](RepairItem& item) { item.accepts_impaired_target = true; });
  }
  RepairItem parent = *current;
  if (pieces.size() > 1) {
    abandon_task(parent);
    context_.runtime.count_event("repair.range_split");
  }
  for (size_t count = 1; count < pieces.size(); ++count) {
    for (const uint64_t id : parent.damage_records) damage_log_.retain(id);
  }
  for (const PlannedPiece& piece : pieces) {
    update_item({.first = piece.first}, [&](RepairItem& item) {
      item = parent;
      restrict_item(item, piece.first, piece.last, piece.stored_bytes);
      if (pieces.size() > 1) context_.placement.update_range(item.range);
      item.targets = piece.targets;
      item.unplaceable = fragments & ~get_planned_fragments(piece.targets);
      item.is_short_of_space = piece.is_short_of_space || (item.unplaceable & item.full).any();
    });
  }
}

void RepairQueue::retry_placement(RingPosition first) {
  const RepairItem* current = find_item(first);
  if (current == nullptr || current->unplaceable.none()) return;
  // The flags stay until the new plan replaces them, so that status does not flap.
  update_item(current->range, [](RepairItem& item) { item.stored_bytes.reset(); });
}

void RepairQueue::reassess_targets(RingPosition first) {
  if (!items_.contains(first)) return;
  update_item(items_.at(first).range, [](RepairItem& item) { item.accepts_impaired_target = false; });
  const RepairItem* current = find_item(first);
  if (current == nullptr || (current->incoming & current->to_move).none()) return;
  const CompletedPart part = current->completed_part;
  const bool is_inside = part.end > first && part.end <= current->range.last;
  if (!is_inside || part.written_bytes == 0 || (current->incoming & ~part.fragments).any()) return;

  context_.runtime.count_event("repair.completed_part_committed");
  RepairItem remainder = *current;
  abandon_task(remainder);
  for (const uint64_t id : remainder.damage_records) damage_log_.retain(id);
  const uint64_t total_bytes = remainder.stored_bytes.value_or(0);
  const uint64_t completed_bytes = std::min(total_bytes, part.written_bytes / remainder.incoming.count());
  update_item({.first = first}, [&](RepairItem& item) {
    item = remainder;
    restrict_item(item, first, part.end - 1, completed_bytes);
    context_.placement.update_range(item.range);
    commit_moves(item, item.incoming);
  });
  update_item({.first = part.end}, [&](RepairItem& item) {
    item = remainder;
    restrict_item(item, part.end, remainder.range.last, total_bytes - completed_bytes);
    context_.placement.update_range(item.range);
  });
}

void RepairQueue::record_progress(const RepairDispatch& task, const wire::ReconcileResponse& response) {
  RepairItem& item = items_.at(task.first);
  item.completed_part = {response.completed_end(), response.complete_mask(), response.written_bytes()};
  item.has_progress |= response.written_bytes() + response.partial_bytes() != 0;
}

bool RepairQueue::has_task_slot(MachineId machine, uint8_t priority) const {
  const auto found = windows_.find({machine, priority});
  if (found == windows_.end()) return true;
  const PlacementSettings& settings = context_.settings;
  const Window& window = found->second;
  const int64_t factor = priority > kRebalancePriority ? settings.repair_window_factor : 1;
  return window.task_count < factor * settings.min_tasks_per_node ||
         (window.task_count < settings.max_tasks_per_node &&
          std::cmp_less(window.stored_bytes, factor * settings.task_window_bytes));
}

std::vector<RepairDispatch> RepairQueue::start_tasks(size_t max_count) {
  constexpr auto kNoChange = [](RepairItem&) {};
  while (get_next_retry_time() <= context_.runtime.now()) {
    update_item(items_.at(delayed_.begin()->second).range, kNoChange);
  }
  if (std::cmp_equal(items_.size(), totals_.scrub_count + totals_.held_count)) source_balancer_.clear();
  std::vector<RepairDispatch> tasks;
  // Each pass starts at most one task on each node, so that a full batch still keeps all nodes busy.
  for (bool has_progress = true; std::exchange(has_progress, false) && !queued_.empty();) {
    const int rank = std::get<0>(*queued_.begin());
    for (auto next = queued_.begin(); next != queued_.end() && std::get<0>(*next) == rank;) {
      if (tasks.size() == max_count) return tasks;
      const QueueKey key = *next;
      const MachineId machine = std::get<1>(key);
      if (has_task_slot(machine, static_cast<uint8_t>(-rank))) {
        has_progress = true;
        // The disks may have changed since the item was queued.
        update_item(items_.at(std::get<3>(key)).range, kNoChange);
        if (queued_.contains(key)) {
          update_item(items_.at(std::get<3>(key)).range, [&](RepairItem& item) { tasks.push_back(begin_task(item)); });
        }
      }
      next = queued_.upper_bound({rank, machine, INT64_MAX, 0});
    }
  }
  return tasks;
}

RepairDispatch RepairQueue::begin_task(RepairItem& item) {
  const FragmentSet planned = get_planned_fragments(item.targets);
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (!planned[index]) continue;
    const DiskEntry& replaced = context_.disks.get_disk(item.range.layout[index]);
    if (item.incoming[index] && is_impaired(replaced)) {
      context_.runtime.count_event("repair.target_replaced");
    } else if (replaced.is_silent && !item.full[index]) {
      context_.runtime.count_event("repair.grace_skipped");
    }
    cleaner_.mark_former_home(item.range.layout[index]);
    // A move back ends the target's role as a former home without a commit, and its cleanup waits for that end.
    if (std::ranges::count(item.range.former_homes, item.targets[index], &FormerHome::disk) != 0) {
      cleaner_.mark_former_home(item.targets[index]);
    }
    record_move(item.range, index, std::exchange(item.targets[index], DiskId{}), !item.is_degraded);
    context_.runtime.count_event("repair.move_recorded");
  }
  // A former leader may have chosen another target as the executor. Only a new version stops that task's writes.
  const bool is_stolen = std::exchange(item.stealing_machine, {}) != MachineId{};
  const bool may_have_other_executor = is_stolen || (item.failure_count == 0 && item.incoming.count() > 1);
  if (planned.any() || may_have_other_executor) context_.placement.update_range(item.range);
  item.settled &= ~planned;
  item.full &= ~planned;
  item.active_damage = std::exchange(item.damage, {});
  item.task_id = context_.runtime.generate_random() | 1;

  RepairDispatch task{.first = item.range.first, .executor_disk = item.executor_disk};
  task.request.set_task_id(item.task_id);
  *task.request.mutable_range() = to_wire(item.range);
  const FragmentSet avoided_sources = source_balancer_.choose_avoided_sources(
      item.range, context_.disks, item.stored_bytes.value_or(0), item.read_amplification);
  task.request.set_avoided_source_mask(avoided_sources.to_ulong());
  task.request.set_optional_member_mask(
      find_optional_members(item, assess_range(item.range, context_.disks)).to_ulong());
  task.request.set_scrub(item.is_scrub_due || item.active_damage.needs_scrub);
  for (const ChunkId& chunk : item.active_damage.corrupt_chunks) *task.request.add_scrub_chunks() = to_wire(chunk);
  if (item.last_listed_chunk) *task.request.mutable_list_unrecoverable_after() = to_wire(*item.last_listed_chunk);
  const auto add_disk = [&](DiskId disk) {
    if (context_.disk_table.find_disk(disk) != nullptr) {
      *task.request.add_disks() = context_.disk_table.get_disk_info(disk);
    }
  };
  for (const DiskId disk : item.range.layout) add_disk(disk);
  for (const FormerHome& home : item.range.former_homes) add_disk(home.disk);
  return task;
}

std::optional<wire::TrafficClass> RepairQueue::get_traffic_class(const RepairDispatch& task) const {
  const RepairItem* item = find_item(task.first);
  if (item == nullptr || item->task_id != task.request.task_id()) return std::nullopt;
  return get_class_of_priority(item->priority);
}

void RepairQueue::finish_task(const RepairDispatch& task, const Result<wire::ReconcileResponse>& response) {
  if (!get_traffic_class(task)) return;
  const MachineId executor = items_.at(task.first).executor;
  const uint8_t priority = items_.at(task.first).priority;
  bool has_needed_chunk = false;
  if (response) {
    // Only a volume's owner can tell whether such a chunk is garbage. Health is degraded until it has answered.
    const bool is_last_report = !may_any_disk_return(*response, context_.disk_table);
    for (const wire::ChunkId& id : response->unrecoverable_chunks())
      has_needed_chunk |= context_.observe_unrecoverable_chunk(from_wire(id), is_last_report);
  }
  update_item(items_.at(task.first).range, [&](RepairItem& item) {
    item.has_needed_chunk = has_needed_chunk || (task.request.has_list_unrecoverable_after() && item.has_needed_chunk);
    if (response && response->has_more_unrecoverable_chunks() && !response->unrecoverable_chunks().empty()) {
      context_.runtime.count_event("repair.unrecoverable_list_continued");
      item.last_listed_chunk = from_wire(*response->unrecoverable_chunks().rbegin());
      item.damage.merge({.needs_check = true, .restarted = FragmentSet().set()});
      return abandon_task(item);
    }
    const bool is_finished = response && apply_response(item, *response);
    abandon_task(item);
    item.is_scrub_due = false;
    if (is_finished) {
      item.failure_count = 0;
      return;
    }
    context_.runtime.count_event("repair.task_retried");
    const Duration delay = std::min(context_.settings.min_retry_delay * (1 << std::min(item.failure_count++, 16U)),
                                    context_.settings.max_retry_delay);
    // Tasks that overloaded a node together would otherwise do so again at every retry.
    const Duration jitter(context_.runtime.generate_random() % (delay.count() / 2 + 1));
    item.retry_time = context_.runtime.now() + delay - jitter;
  });
  if (response && response->complete_mask() != 0) steal_urgent_task(executor, priority);
}

void RepairQueue::steal_urgent_task(MachineId machine, uint8_t finished_priority) {
  if (finished_priority <= kRebalancePriority + 1 || count_backlog_bytes(machine, finished_priority) != 0) return;
  const std::optional<RingPosition> first = find_stealable_item(machine);
  if (!first) return;
  context_.runtime.count_event("repair.task_stolen");
  update_item(items_.at(*first).range, [&](RepairItem& item) {
    abandon_task(item);
    item.stealing_machine = machine;
  });
}

bool RepairQueue::apply_response(RepairItem& item, const wire::ReconcileResponse& response) {
  const FragmentSet complete(response.complete_mask());
  // The node could not fence enough disks, which says nothing about their fragments.
  if (complete.none() && response.full_disks().empty()) return false;
  const RangeAssessment assessment = assess_range(item.range, context_.disks);
  for (size_t index = 0; index < kFragmentCount; ++index) {
    const uint32_t disk = std::to_underlying(item.range.layout[index]);
    item.full[index] = !complete[index] && std::ranges::count(response.full_disks(), disk) != 0;
  }
  RangeDamage& damage = item.active_damage;
  // What a check could not reach may be damaged. So may any fragment of a held range: while a chunk could not be
  // decoded, the tasks reported its missing fragments as complete.
  if (damage.needs_check) damage.fragments.set();
  damage.fragments = (damage.fragments | item.full) & ~complete;

  const bool is_continued = std::exchange(item.last_listed_chunk, {}).has_value();
  const bool has_unrecoverable_chunk = is_continued || !response.unrecoverable_chunks().empty();
  item.is_held = has_unrecoverable_chunk && item.has_needed_chunk && may_any_disk_return(response, context_.disk_table);
  damage.needs_check = item.is_held;
  damage.restarted.reset();
  if (damage.fragments.none()) damage = {.needs_check = item.is_held};
  if (has_unrecoverable_chunk) context_.runtime.count_event("repair.incomplete_or_lost_chunk_found");
  if (item.is_held) {
    // An acknowledged chunk had 10 fragments. With more than 2 disks unreachable it needs no other damage to lack 8, so
    // the range tolerates no failure until the disks return or the chunk is swept.
    if (std::cmp_greater(response.unreachable_disks_size(), kWriteQuorum - kDataFragmentCount)) {
      item.settled &= complete;
      damage.restarted.set();
    } else {
      item.settled = complete;
    }
    if (response.has_corrupt_fragment()) {
      // After the return of its disks, a task may only copy such a chunk's fragments, and not read the corrupt ones.
      RangeDamage corruption = decode_damage(0, response.unrecoverable_chunks());
      corruption.merge({.needs_scrub = is_continued});
      damage.merge(corruption);
      record_damage(item, corruption);
      damage_log_.flush();
    }
    context_.runtime.count_event("repair.commit_held");
    return false;
  }
  item.settled.reset();
  item.rebuilt |= assessment.rebuilding & complete;
  commit_moves(item, complete);
  return ((assessment.moving | damage.fragments) & assessment.reachable & ~complete).none();
}

void RepairQueue::commit_moves(RepairItem& item, FragmentSet complete) {
  const size_t committed_count = std::erase_if(item.range.former_homes, [&](const FormerHome& home) {
    if (complete[home.fragment_index]) cleaner_.mark_former_home(home.disk);
    return complete[home.fragment_index];
  });
  if (committed_count == 0) return;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (!item.is_degraded || !item.incoming[index] || !complete[index]) continue;
    rebuilt_bytes_.add_bytes(item.range.layout[index], item.stored_bytes.value_or(0));
  }
  context_.placement.update_range(item.range);
  context_.runtime.count_event("repair.move_committed", committed_count);
}

}  // namespace strew
