#include "controller/repair/repair_coordinator.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/scope_exit.h"
#include "protocol/node_methods.h"

namespace strew {
namespace {

// The disk table does not announce changes of is_silence_trusted().
constexpr Duration kTrustPollInterval = 250ms;
// Running tasks report their progress this often, but all together at most 2,000 times per second.
constexpr Duration kMinReportInterval = 100ms;
constexpr Duration kReportIntervalPerTask = 500us;
// A write to etcd costs milliseconds of processor time, so they are spaced while enough tasks keep the nodes busy.
constexpr int64_t kMinTasksForSpacedDispatch = 64;
constexpr Duration kDispatchSpacing = 25ms;
// A task costs the leader about 0.1 ms, and after a power loss each volume has some for its unchecked chunks.
constexpr size_t kMaxDispatchCount = 1024;
constexpr size_t kMaxBusyDispatchCount = 32;
// The size of a repair in place is unknown, so each degraded range also counts as this much work.
constexpr int64_t kWorkBytesPerRange = 4 * kKiB;

int64_t count_phase(const RepairTotals& totals, RepairPhase phase) {
  return totals.by_phase[std::to_underlying(phase)];
}

}  // namespace

RepairCoordinator::RepairCoordinator(const PlacementContext& context)
    : context_(context),
      damage_log_(context.store),
      cleaner_(context),
      queue_(context, damage_log_, cleaner_),
      scanner_(context, queue_, damage_log_),
      planning_(context, queue_),
      rebalancer_(context, queue_, planning_, scanner_, [this] { return get_summary(); }) {}

Task<Result<>> RepairCoordinator::load() {
  CO_RETURN_IF_ERROR(co_await cleaner_.load());
  CO_RETURN_IF_ERROR(co_await scanner_.load());
  CO_RETURN_IF_ERROR(co_await rebalancer_.load());
  CO_RETURN_IF_ERROR(co_await progress_.load());
  CO_RETURN_IF_ERROR(co_await queue_.get_rebuilt_bytes().load());
  CO_RETURN_IF_ERROR(co_await restart_checker_.load());
  co_return co_await scrub_scheduler_.load();
}

// One iteration stores all records and commits since the last, so the batches grow with the latency of etcd.
Task<Result<>> RepairCoordinator::run() {
  TaskScope scope(context_.runtime);
  scope.spawn(run_planning());
  scope.spawn(keep_nodes_connected());
  scope.spawn(scrub_scheduler_.run());
  scope.spawn(restart_checker_.run());
  scope.spawn(cleaner_.run());
  scope.spawn(rebalancer_.run());
  for (;;) {
    co_await queue_.get_dispatch_event().wait(queue_.get_next_retry_time());
    co_await yield_to_io();
    queue_.get_dispatch_event().reset();
    const bool is_leader_busy = context_.is_leader_busy();
    std::vector<RepairDispatch> tasks = queue_.start_tasks(is_leader_busy ? kMaxBusyDispatchCount : kMaxDispatchCount);
    for (const RepairDispatch& task : tasks) scanner_.note_layout(queue_.find_item(task.first)->range);
    update_repair_period();
    update_progress();
    queue_.get_rebuilt_bytes().flush();
    context_.placement.flush();
    CO_RETURN_IF_ERROR(co_await context_.store.sync());
    for (RepairDispatch& task : tasks) scope.spawn(run_task(std::move(task)));
    if (is_leader_busy || count_phase(queue_.get_totals(), RepairPhase::kRunning) >= kMinTasksForSpacedDispatch) {
      co_await sleep_for(kDispatchSpacing);
    }
  }
}

Task<> RepairCoordinator::run_task(RepairDispatch task) {
  uint64_t counted_bytes = 0;
  uint64_t moved_bytes = 0;
  uint64_t unwritten_bytes = 0;
  const ScopeExit remove_moved_bytes([&] {
    partial_bytes_ -= moved_bytes;
    unwritten_bytes_ -= unwritten_bytes;
  });
  while (const std::optional<wire::TrafficClass> traffic_class = queue_.get_traffic_class(task)) {
    task.request.set_traffic_class(*traffic_class);
    for (wire::DiskInfo& disk : *task.request.mutable_disks()) {
      disk.set_state(context_.disks.get_disk(DiskId{disk.id()}).state);
      disk.set_is_slow(context_.disks.get_disk(DiskId{disk.id()}).is_slow);
    }
    const int64_t running_count = count_phase(queue_.get_totals(), RepairPhase::kRunning);
    if (*traffic_class != wire::TRAFFIC_SCRUB) {
      task.request.set_max_reply_delay_ns(std::max(kMinReportInterval, kReportIntervalPerTask * running_count).count());
    }
    const TimePoint next_poll_time = context_.runtime.now() + context_.settings.min_retry_delay;
    auto reply = co_await context_.client.call(kReconcile, context_.get_address(task.executor_disk), task.request,
                                               {.timeout = context_.settings.reconcile_timeout});
    if (!reply) {
      context_.runtime.get_logger().debug("repair_task_failed position={} disk={} error=\"{}\"", task.first,
                                          task.executor_disk, reply.error().message);
      queue_.finish_task(task, std::unexpected(reply.error()));
      co_return;
    }
    const uint64_t written_bytes = std::max(counted_bytes, reply->body.written_bytes());
    period_.written_bytes += written_bytes - std::exchange(counted_bytes, written_bytes);
    if (!reply->body.is_running()) {
      scrub_scheduler_.record_result(task.request, reply->body);
      if (reply->body.damaged_mask() != 0) {
        queue_.add_interval_damage(
            {task.first, task.request.range().last()},
            {.fragments = reply->body.damaged_mask(), .needs_scrub = reply->body.has_corrupt_fragment()});
        damage_log_.flush();
      }
      queue_.finish_task(task, std::move(reply->body));
      scanner_.note_layout(*context_.placement.get_map().find_range(task.first));
      co_return;
    }
    unwritten_bytes_ -= std::exchange(unwritten_bytes, reply->body.partial_bytes());
    unwritten_bytes_ += unwritten_bytes;
    if (queue_.get_traffic_class(task)) {
      queue_.record_progress(task, reply->body);
      const RepairItem& item = *queue_.find_item(task.first);
      partial_bytes_ -=
          std::exchange(moved_bytes, std::min(std::max(moved_bytes, written_bytes + reply->body.partial_bytes()),
                                              item.stored_bytes.value_or(0) * item.incoming.count()));
      partial_bytes_ += moved_bytes;
      update_progress();
    }
    co_await sleep_until(next_poll_time);
  }
  // The next task's fence refuses only the writes of this one, whose reads would still occupy the links.
  partial_bytes_ -= std::exchange(moved_bytes, 0);
  task.request.set_is_cancelled(true);
  (void)co_await context_.client.call(kReconcile, context_.get_address(task.executor_disk), task.request);
}

// A failure then needs no handshakes before its ranges are measured.
Task<> RepairCoordinator::keep_nodes_connected() {
  TaskScope calls(context_.runtime);
  const auto& machines = context_.disk_table.get_machines();
  for (auto next = machines.begin(); !machines.empty(); ++next) {
    if (next == machines.end()) next = machines.begin();
    co_await sleep_for(kStandbyEchoInterval / std::ssize(machines));
    calls.spawn([this, address = next->second.address]() -> Task<> {
      (void)co_await context_.client.call(kEcho, address, {});
    });
  }
}

// Scans and plans alternate, so that a plan sees all ranges of a failure and balances them together.
Task<> RepairCoordinator::run_planning() {
  planning_.update_ring();
  for (;;) {
    queue_.get_planning_event().reset();
    if (scanner_.needs_scan()) co_await scanner_.scan();
    // No target is replaced while silence is not trusted.
    if (!context_.disk_table.is_silence_trusted()) {
      has_impairment_changed_ = true;
    } else if (std::exchange(has_impairment_changed_, false)) {
      co_await planning_.reassess_targets();
    }
    if (scanner_.is_current() && queue_.get_totals().degraded_count == 0) queue_.get_rebuilt_bytes().clear();
    queue_.get_rebuilt_bytes().flush();
    if (context_.runtime.now() >= replan_time_) {
      replan_time_ = context_.runtime.now() + context_.settings.replan_interval;
      co_await planning_.retry_placements();
    }
    co_await planning_.plan_batch();
    update_progress();
    if (queue_.list_unplanned(1).empty()) {
      co_await queue_.get_planning_event().wait(context_.runtime.now() + kTrustPollInterval);
    }
    co_await yield_to_io();
  }
}

void RepairCoordinator::observe_disk(const DiskEntry* previous, const DiskEntry& current) {
  scanner_.observe_disk(previous, current);
  rebalancer_.observe_disk(previous, current);
  if (previous != nullptr && is_impaired(*previous) != is_impaired(current)) {
    has_impairment_changed_ = true;
    queue_.get_planning_event().set();
  }
  const bool has_failed = previous != nullptr && previous->state != current.state && current.state == wire::DISK_FAILED;
  if (has_failed && context_.placement.is_disk_referenced(current.id)) progress_.restart();
  if (previous != nullptr && (previous->incarnation != current.incarnation || previous->start_id != current.start_id)) {
    // Any restart may hide a rollback, which brings back the fragments that the disk has dropped since.
    cleaner_.mark_former_home(current.id);
    restart_checker_.add_restarted_disk(current.id);
  }
  if (current.state != wire::DISK_UP) return;
  // It may be the target that a fragment waits for.
  replan_time_ = std::min(replan_time_, context_.runtime.now() + kTrustPollInterval);
}

void RepairCoordinator::report_damage(const google::protobuf::RepeatedPtrField<wire::DamageReport>& reports) {
  for (const wire::DamageReport& report : reports) {
    RangeDamage damage = decode_damage(report.fragment_mask(), report.corrupt_chunks());
    damage.merge({.needs_check = report.needs_check(), .needs_scrub = report.needs_scrub()});
    queue_.add_interval_damage({report.position(), std::max(report.position(), report.last_position())}, damage);
    context_.runtime.count_event("repair.damage_reported");
  }
  damage_log_.flush();
}

void RepairCoordinator::update_repair_period() {
  const RepairTotals& totals = queue_.get_totals();
  const int64_t busy_count = count_phase(totals, RepairPhase::kPlanning) + count_phase(totals, RepairPhase::kQueued) +
                             count_phase(totals, RepairPhase::kRunning) + count_phase(totals, RepairPhase::kDelayed);
  const int64_t waiting_count = totals.scrub_count + totals.held_count;
  const TimePoint now = context_.runtime.now();
  if (!period_.is_active && busy_count > count_phase(totals, RepairPhase::kPlanning) + waiting_count) {
    period_ = {.is_active = true, .start_time = now};
  } else if (period_.is_active && busy_count <= waiting_count) {
    period_.is_active = false;
    period_.end_time = now;
    context_.runtime.get_logger().log(period_.written_bytes == 0 ? spdlog::level::debug : spdlog::level::info,
                                      "repair_finished written_bytes={} seconds={:.3f}", period_.written_bytes,
                                      to_seconds(now - period_.start_time));
  }
}

void RepairCoordinator::update_progress() {
  const RepairTotals& totals = queue_.get_totals();
  if (!scanner_.is_current() || totals.unmeasured_count != 0) return;
  // The rebalancer queues its plan a few ranges at a time, and none while a range is degraded.
  const uint64_t planned_bytes = totals.degraded_count == 0 ? rebalancer_.get_remaining_bytes() : 0;
  const uint64_t total_bytes = std::max({static_cast<uint64_t>(totals.remaining_bytes), planned_bytes, partial_bytes_});
  // A held range is not finished: a new leader or a restarted disk makes it degraded again.
  const auto range_count = std::max<int64_t>({totals.degraded_count, totals.held_count, total_bytes != 0 ? 1 : 0});
  progress_.record_work(static_cast<double>(total_bytes - partial_bytes_ + range_count * kWorkBytesPerRange),
                        period_.is_active);
}

size_t RepairCoordinator::count_reported_lost_fragments() const {
  size_t max_count = scanner_.get_result().max_silent_count;
  for (size_t count = max_count; count <= kFragmentCount; ++count) {
    if (queue_.get_totals().by_max_lost_count[count] != 0) max_count = count;
  }
  return max_count;
}

// While a pass is pending, any range may have a fragment on each machine that has an unreachable disk.
size_t RepairCoordinator::count_max_lost_fragments() const {
  const size_t max_count = count_reported_lost_fragments();
  if (scanner_.is_current()) return max_count;
  std::set<MachineId> machines;
  for (const auto& [id, disk] : context_.disk_table.get_disks()) {
    if (!is_reachable(disk) && context_.placement.is_disk_referenced(id)) machines.insert(disk.machine);
  }
  return std::max(max_count, machines.size());
}

PlacementSummary RepairCoordinator::get_summary() const {
  const RepairTotals& totals = queue_.get_totals();
  const ScanResult& scan = scanner_.get_result();
  // The next scan may wait for a plan's measurements, for seconds after the disks have returned.
  const size_t unreachable_count = std::ranges::count_if(context_.disk_table.get_disks(), [&](const auto& entry) {
    return !is_reachable(entry.second) && context_.placement.is_disk_referenced(entry.first);
  });
  size_t max_unavailable_count = std::min<size_t>(scan.max_silent_count, unreachable_count);
  for (size_t count = max_unavailable_count; count <= kFragmentCount; ++count) {
    if (totals.by_unavailable_count[count] != 0) max_unavailable_count = count;
  }
  const size_t unchecked_machine_count = restart_checker_.count_unchecked_machines();
  return {.has_map = context_.placement.has_map(),
          .is_fully_redundant = scanner_.is_current() && totals.degraded_count == 0 && scan.max_silent_count == 0 &&
                                unchecked_machine_count == 0,
          .max_unavailable_count = static_cast<uint32_t>(max_unavailable_count),
          .max_lost_count = count_max_lost_fragments() + unchecked_machine_count,
          .reported_lost_count = count_reported_lost_fragments(),
          .has_writable_range = scan.has_writable_range,
          .degraded_range_count = static_cast<uint64_t>(totals.degraded_count),
          .over_rack_limit_range_count = scanner_.count_ranges_over_rack_limit(),
          .is_short_of_space = totals.short_of_space_count != 0,
          .is_urgently_short_of_space = totals.urgent_short_of_space_count != 0,
          .is_short_of_machines = totals.short_of_machines_count != 0};
}

nlohmann::json RepairCoordinator::describe_progress() {
  const RepairTotals& totals = queue_.get_totals();
  const double elapsed_seconds =
      to_seconds((period_.is_active ? context_.runtime.now() : period_.end_time) - period_.start_time);
  const auto rebuilt_bytes = static_cast<double>(period_.written_bytes + (period_.is_active ? unwritten_bytes_ : 0));
  const double rate = elapsed_seconds > 0 ? rebuilt_bytes / elapsed_seconds : 0;

  nlohmann::json by_lost_count = nlohmann::json::object();
  for (size_t count = 1; count <= kFragmentCount; ++count) {
    if (totals.by_lost_count[count] != 0) by_lost_count[std::to_string(count)] = totals.by_lost_count[count];
  }
  nlohmann::json eta_seconds;
  if (const std::optional<double> seconds = progress_.estimate_remaining_seconds()) eta_seconds = *seconds;
  const bool is_waiting = totals.degraded_count != 0 || totals.remaining_bytes != 0 || !scanner_.is_current();
  const bool has_work = totals.degraded_count != 0 || totals.remaining_bytes != 0 || progress_.has_work();
  return {{"state", period_.is_active ? "repairing" : (is_waiting ? "waiting" : "idle")},
          {"progress", has_work ? progress_.report_fraction() : 1.0},
          {"is_partial", !scanner_.is_current()},
          {"written_bytes", period_.written_bytes},
          {"remaining_bytes", totals.remaining_bytes},
          {"bytes_per_second", rate},
          {"elapsed_seconds", elapsed_seconds},
          {"eta_seconds", eta_seconds},
          {"range_count", context_.placement.get_map().get_range_count()},
          {"degraded_ranges", totals.degraded_count},
          {"ranges_by_fragments_lost", by_lost_count},
          {"running_ranges", count_phase(totals, RepairPhase::kRunning)},
          {"queued_ranges", count_phase(totals, RepairPhase::kPlanning) + count_phase(totals, RepairPhase::kQueued)},
          {"retrying_ranges", count_phase(totals, RepairPhase::kDelayed)},
          {"blocked_ranges", count_phase(totals, RepairPhase::kBlocked)},
          {"held_ranges", totals.held_count},
          {"ranges_short_of_space", totals.short_of_space_count},
          {"ranges_short_of_machines", totals.short_of_machines_count},
          {"rebalance_state", rebalancer_.get_state_name()},
          {"rebalance_remaining_bytes", rebalancer_.get_remaining_bytes()},
          {"scrub_progress",
           static_cast<double>(scrub_scheduler_.get_position()) / static_cast<double>(kRingPositionCount)}};
}

}  // namespace strew
