// Drives the repair queue: scans, plans, sends tasks to nodes, and feeds the background scrub (docs/repair.md).
#pragma once

#include "controller/repair/placement_service.h"
#include "controller/repair/rebalancer.h"
#include "controller/repair/repair_planning.h"
#include "controller/repair/repair_progress.h"
#include "controller/repair/repair_scanner.h"
#include "controller/repair/restart_checker.h"
#include "controller/repair/scrub_scheduler.h"
#include "runtime/task_scope.h"

namespace strew {

class RepairCoordinator {
 public:
  explicit RepairCoordinator(const PlacementContext& context);

  // Called after the map is loaded.
  Task<Result<>> load();
  // Called once the map exists. Returns when the term has ended.
  Task<Result<>> run();

  void observe_disk(const DiskEntry* previous, const DiskEntry& current);
  void report_damage(const google::protobuf::RepeatedPtrField<wire::DamageReport>& reports);
  void start_rebalance() { rebalancer_.mark_all_disks(); }
  void request_machine_sets() { rebalancer_.request_machine_sets(); }

  PlacementSummary get_summary() const;
  nlohmann::json describe_progress();

 private:
  // A period in which tasks are planned, queued or running.
  struct RepairPeriod {
    bool is_active = false;
    TimePoint start_time;
    TimePoint end_time;
    uint64_t written_bytes = 0;
  };

  Task<> run_planning();
  Task<> keep_nodes_connected();
  Task<> run_task(RepairDispatch task);
  void update_repair_period();
  void update_progress();
  size_t count_reported_lost_fragments() const;
  size_t count_max_lost_fragments() const;

  const PlacementContext& context_;
  DamageLog damage_log_;
  RepairCleaner cleaner_;
  RepairQueue queue_;
  RepairScanner scanner_;
  RepairPlanning planning_;
  Rebalancer rebalancer_;
  RestartChecker restart_checker_{context_, queue_, damage_log_};
  ScrubScheduler scrub_scheduler_{context_, queue_};
  TimePoint replan_time_;
  bool has_impairment_changed_ = true;
  RepairPeriod period_;
  RepairProgress progress_{context_.runtime, context_.store};
  uint64_t partial_bytes_ = 0;    // The part of the queue's remaining_bytes that running tasks have written.
  uint64_t unwritten_bytes_ = 0;  // The sum of the running tasks' ReconcileResponse.partial_bytes.
};

}  // namespace strew
