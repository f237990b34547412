// The state machine of repair: one item for each range that needs attention, and the order of their tasks. It stages
// changes to the control state, and does no other I/O.
//
// Invariants:
// - After the first map, every change to a range goes through this class, so an item's range equals the map's.
// - A planned target is in memory only, and is discarded when its reason ends. It is recorded when its task starts.
// - A task starts only when no task of a higher priority waits for a node.
// - A range keeps its priority until it is fully redundant, so its last fragment does not wait for less urgent ranges.
// - A damage record stays until a task that started after its report has completed the fragments that it names.
#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "controller/repair/placement_context.h"
#include "controller/repair/repair_cleaner.h"
#include "controller/repair/repair_damage_log.h"
#include "controller/repair/repair_rebuilt_bytes.h"
#include "controller/repair/source_balancer.h"
#include "protocol/node.pb.h"

namespace strew {

// A range that has lost n fragments has priority kRebalancePriority + n.
inline constexpr uint8_t kScrubPriority = 0;
inline constexpr uint8_t kRebalancePriority = 1;

inline FragmentSet get_planned_fragments(const Layout& targets) {
  FragmentSet fragments;
  for (size_t index = 0; index < kFragmentCount; ++index) fragments[index] = targets[index] != DiskId{};
  return fragments;
}

enum class RepairPhase : uint8_t {
  kBlocked,  // It waits for a disk to return, for a target, or for its grace period.
  kPlanning,
  kDelayed,  // It waits for its retry time.
  kQueued,
  kRunning,
};

struct CompletedPart {
  RingPosition end = 0;  // Exclusive.
  FragmentSet fragments;
  uint64_t written_bytes = 0;
};

struct RepairItem {
  DiskId get_future_disk(size_t index) const {
    return targets[index] == DiskId{} ? range.layout[index] : targets[index];
  }

  Range range;

  RangeDamage damage;         // Not yet given to a task.
  RangeDamage active_damage;  // Given to the running task.
  RangeDamage recorded_damage;
  std::vector<uint64_t> damage_records;
  bool is_scrub_due = false;

  std::optional<uint64_t> stored_bytes;                       // Of one fragment index.
  double read_amplification = kReedSolomonReadAmplification;  // If only one fragment is lost.
  bool is_known_empty = false;
  bool may_have_data = false;  // By its last measurement or damage report. False before the first.
  Layout targets{};
  FragmentSet planned_copies;  // The target is the rebalancer's. It is dropped as soon as the range needs repair.
  FragmentSet full;            // The disk in the layout has no free space.
  FragmentSet unplaceable;     // The last plan found no target.
  bool is_short_of_space = false;
  // The last task met a chunk with fewer than 8 fragments while a disk was unreachable, so nothing is committed.
  bool is_held = false;
  FragmentSet settled;  // Held, and complete for every chunk that can have been acknowledged.
  // The last undecodable chunk of a reply that had more. Nothing is committed until further tasks have listed all.
  std::optional<ChunkId> last_listed_chunk;
  bool has_needed_chunk = false;  // Among the unrecoverable ones of the current listing.
  // Lost and since rebuilt. They count for the priority while the range is degraded.
  FragmentSet rebuilt;
  bool accepts_impaired_target = false;  // The last plan found no other.

  uint64_t task_id = 0;
  CompletedPart completed_part;  // Of the running task.
  bool has_progress = false;     // The running task has reported a completed read.
  MachineId stealing_machine{};  // It had no urgent work left, and runs the next task.
  uint32_t failure_count = 0;
  std::optional<size_t> scrub_executor_index;  // While is_scrub_due.
  TimePoint retry_time;

  // Derived from the above and from the disks.
  RepairPhase phase = RepairPhase::kBlocked;
  bool needs_plan = false;
  bool is_degraded = false;
  FragmentSet unavailable;
  FragmentSet lost;  // Unavailable or damaged.
  // A rebuild that cannot fit must not stop the writes, unless its stripes are one failure from their last 8 fragments.
  bool may_take_headroom = false;  // It lacks kUrgentLostCount fragments, besides those of briefly silent disks.
  bool may_purge_trash = false;    // The same, besides those of all silent disks, which may return.
  // An upper bound on how many fewer machine failures a chunk survives than with full redundancy.
  uint8_t max_lost_count = 0;
  FragmentSet to_move;   // Should leave the disk in the layout.
  FragmentSet incoming;  // Moving, and not complete.
  uint8_t priority = 0;
  DiskId executor_disk{};
  MachineId executor{};
};

struct RepairDispatch {
  RingPosition first = 0;
  DiskId executor_disk{};
  wire::ReconcileRequest request;
};

// Sums over all items.
struct RepairTotals {
  std::array<int64_t, kFragmentCount + 1> by_lost_count{};
  std::array<int64_t, kFragmentCount + 1> by_max_lost_count{};
  std::array<int64_t, kFragmentCount + 1> by_unavailable_count{};  // Without the ranges known to be empty.
  std::array<int64_t, std::to_underlying(RepairPhase::kRunning) + 1> by_phase{};
  int64_t degraded_count = 0;
  int64_t scrub_count = 0;
  int64_t held_count = 0;
  int64_t short_of_space_count = 0;
  int64_t urgent_short_of_space_count = 0;  // Those of them with may_purge_trash.
  int64_t short_of_machines_count = 0;
  int64_t remaining_bytes = 0;
  int64_t unmeasured_count = 0;  // The items that remaining_bytes does not include yet.
};

class RepairQueue {
 public:
  RepairQueue(const PlacementContext& context, DamageLog& damage_log, RepairCleaner& cleaner);

  // Whether a range without damage needs an item.
  bool needs_repair(const RangeAssessment& assessment) const;
  // An unreadable range also has an item, whose measurement shows whether it holds data.
  bool needs_item(const RangeAssessment& assessment) const;
  // Evaluates the range again because the state of one of its disks has changed.
  void reassess_range(const Range& range);
  // With record_id 0, appends what is new to the damage log, which the caller flushes. Otherwise retains that record.
  void add_damage(const Range& range, const RangeDamage& damage, uint64_t record_id = 0);
  // As above, for each range that overlaps the interval.
  void add_interval_damage(Interval interval, const RangeDamage& damage, uint64_t record_id = 0);
  // The layout member at executor_index runs it, unless the range has other work.
  void add_scrub(const Range& range, std::optional<size_t> executor_index);
  // Copies fragments to targets, which has DiskId{} where one stays. Does nothing if the range needs other work.
  void add_copies(const Range& range, const Layout& targets, uint64_t stored_bytes);

  // Returns the first positions of the most urgent items that need a measurement or a plan.
  std::vector<RingPosition> list_unplanned(size_t max_count) const;
  // Each of these two does nothing unless range is still current. No usage means that no disk answered.
  void set_measurement(const Range& range, const std::optional<IntervalUsage>& usage);
  void apply_plan(const Range& range, FragmentSet fragments, const std::vector<PlannedPiece>& pieces);
  // Plans the item again if it has a fragment without a target.
  void retry_placement(RingPosition first);
  // Evaluates the item again because a disk has become impaired, or has recovered. If the item's target is to be
  // replaced, commits the part of the range that it has completed.
  void reassess_targets(RingPosition first);

  // Records the moves of the tasks that may start now. The caller flushes and syncs before it sends them.
  std::vector<RepairDispatch> start_tasks(size_t max_count);
  // Returns nothing if the task was superseded.
  std::optional<wire::TrafficClass> get_traffic_class(const RepairDispatch& task) const;
  // Precondition: the task was not superseded.
  void record_progress(const RepairDispatch& task, const wire::ReconcileResponse& response);
  // Commits the moves that are complete, and schedules what remains.
  void finish_task(const RepairDispatch& task, const Result<wire::ReconcileResponse>& response);
  TimePoint get_next_retry_time() const { return delayed_.empty() ? kNoDeadline : delayed_.begin()->first; }

  const RepairItem* find_item(RingPosition first) const;
  const std::map<RingPosition, RepairItem>& get_items() const { return items_; }
  const RepairTotals& get_totals() const { return totals_; }
  // Counts the committed moves of degraded ranges. The caller loads, flushes and clears it.
  RebuiltBytes& get_rebuilt_bytes() { return rebuilt_bytes_; }
  // Set when there may be something to plan, or to start or flush. The consumer resets it.
  Event& get_planning_event() { return planning_event_; }
  Event& get_dispatch_event() { return dispatch_event_; }

 private:
  // Negated priority, executor, negated size and position. Large tasks go first, which keeps the tail short.
  using QueueKey = std::tuple<int, MachineId, int64_t, RingPosition>;
  struct Window {
    int64_t task_count = 0;
    int64_t stored_bytes = 0;
    int64_t queued_bytes = 0;  // Of the items that wait for a slot.
  };

  // Applies change to the item of range, which it creates or erases as needed, and keeps all indexes current.
  template <typename Change>
  void update_item(const Range& range, Change change);
  // Appends what is new to the damage log.
  void record_damage(RepairItem& item, const RangeDamage& damage);
  void index_item(const RepairItem& item, bool is_added);
  void count_item(const RepairItem& item, int64_t increment);
  // Returns whether the item is still needed.
  bool derive_state(RepairItem& item);
  FragmentSet find_replaced_targets(const RepairItem& item, const RangeAssessment& assessment) const;
  void prune_targets(RepairItem& item);
  void derive_phase(RepairItem& item, const RangeAssessment& assessment);
  void choose_executor(RepairItem& item, const RangeAssessment& assessment) const;
  // The bytes of the machine's queued and running tasks of at least this priority.
  int64_t count_backlog_bytes(MachineId machine, uint8_t priority) const;
  // Returns the most urgent item that only waits behind others on its executor, and that idle_machine can run.
  std::optional<RingPosition> find_stealable_item(MachineId idle_machine) const;
  std::optional<size_t> find_unimpaired_member(const RepairItem& item, MachineId machine) const;
  void steal_urgent_task(MachineId machine, uint8_t finished_priority);

  bool has_task_slot(MachineId machine, uint8_t priority) const;
  RepairDispatch begin_task(RepairItem& item);
  // Returns whether the task did all that can be done now.
  bool apply_response(RepairItem& item, const wire::ReconcileResponse& response);
  void commit_moves(RepairItem& item, FragmentSet complete);

  const PlacementContext& context_;
  DamageLog& damage_log_;
  RepairCleaner& cleaner_;
  std::map<RingPosition, RepairItem> items_;
  absl::btree_set<std::pair<int, RingPosition>> unplanned_;  // By negated priority.
  absl::btree_set<std::pair<TimePoint, RingPosition>> delayed_;
  absl::btree_set<QueueKey> queued_;
  absl::btree_set<RingPosition> stealable_;  // Queued or running, with several fragments to rebuild.
  std::map<std::pair<MachineId, uint8_t>, Window> windows_;
  SourceBalancer source_balancer_;  // Cleared whenever the queue is empty.
  RebuiltBytes rebuilt_bytes_{context_.runtime, context_.store};
  RepairTotals totals_;
  Event planning_event_;
  Event dispatch_event_;
};

}  // namespace strew
