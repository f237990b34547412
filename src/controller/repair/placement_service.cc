#include "controller/repair/placement_service.h"

#include <nlohmann/json.hpp>

#include "controller/repair/placement_report.h"
#include "controller/repair/repair_coordinator.h"

namespace strew {
namespace {

constexpr Duration kReadinessPollInterval = 100ms;

// Returns the ring of the up disks, once the table is ready and they are on 12 machines.
Task<Ring> wait_for_initial_disks(const DiskTable& table) {
  for (;; co_await sleep_for(kReadinessPollInterval)) {
    if (!table.is_ready_for_initial_map()) continue;
    std::vector<RingDisk> disks;
    for (const auto& [id, disk] : table.get_disks()) {
      const bool is_usable = is_reachable(disk) && disk.state != wire::DISK_DRAINING && disk.capacity_bytes != 0;
      if (is_usable) disks.push_back(disk.get_ring_disk());
    }
    Ring ring(std::move(disks));
    if (ring.get_machine_count() >= kFragmentCount) co_return ring;
  }
}

}  // namespace

struct PlacementService::State {
  State(Runtime& runtime, LeaderStore& store, DiskTable& disk_table, RpcClient& client,
        const PlacementSettings& placement_settings)
      : settings(placement_settings),
        placement(runtime, store, settings),
        context{runtime, store, disk_table, client, settings, placement, disks},
        coordinator(context) {}

  PlacementSettings settings;
  DiskIndex disks;
  PlacementStore placement;
  PlacementContext context;
  RepairCoordinator coordinator;
  PlacementReport report{context};
};

PlacementService::PlacementService(Runtime& runtime, LeaderStore& store, DiskTable& disks, RpcClient& client,
                                   PlacementSettings settings)
    : state_(std::make_unique<State>(runtime, store, disks, client, settings)) {
  for (const auto& [id, disk] : disks.get_disks()) state_->disks.set_disk(disk);
  disks.add_observer([state = state_.get()](const DiskEntry* previous, const DiskEntry& current) {
    state->disks.set_disk(current);
    state->coordinator.observe_disk(previous, current);
  });
}

PlacementService::~PlacementService() = default;

Task<Result<>> PlacementService::load(PlacementMap map) {
  CO_RETURN_IF_ERROR(co_await state_->placement.load(std::move(map)));
  co_return co_await state_->coordinator.load();
}

Task<> PlacementService::run() {
  if (!state_->placement.has_map()) {
    const Ring ring = co_await wait_for_initial_disks(state_->context.disk_table);
    if (!co_await state_->placement.create_map(ring)) co_return;
  }
  TaskScope scope(state_->context.runtime);
  scope.spawn(state_->placement.run_checkpoints());
  (void)co_await state_->coordinator.run();
}

const PlacementMap& PlacementService::stage_map() {
  state_->placement.flush();
  return state_->placement.get_map();
}

void PlacementService::report_damage(const google::protobuf::RepeatedPtrField<wire::DamageReport>& reports) {
  // No chunk exists before the map.
  if (state_->placement.has_map()) state_->coordinator.report_damage(reports);
}

void PlacementService::set_unrecoverable_chunk_observer(
    std::function<bool(const ChunkId&, bool is_last_report)> observer) {
  state_->context.observe_unrecoverable_chunk = std::move(observer);
}

void PlacementService::set_mass_rollback_observer(std::function<void()> observer) {
  state_->context.observe_mass_rollback = std::move(observer);
}

void PlacementService::set_garbage_estimator(std::function<double()> estimator) {
  state_->context.estimate_garbage_fraction = std::move(estimator);
}

void PlacementService::set_busy_predicate(std::function<bool()> predicate) {
  state_->context.is_leader_busy = std::move(predicate);
}

void PlacementService::start_rebalance() { state_->coordinator.start_rebalance(); }

Result<> PlacementService::request_machine_sets() {
  const size_t machine_count = count_data_machines(state_->context.disk_table);
  if (!has_map()) return make_error(ErrorCode::kConflict, "the cluster has no placement map yet");
  if (machine_count < kMinMachineCountForSets) {
    return make_error(ErrorCode::kConflict, "machine sets need at least {} machines, and {} have a usable disk",
                      kMinMachineCountForSets, machine_count);
  }
  state_->coordinator.request_machine_sets();
  return {};
}

bool PlacementService::has_map() const { return state_->placement.has_map(); }

PlacementSummary PlacementService::get_summary() const {
  // A sync() does not cover a commit that is not staged yet.
  state_->placement.flush();
  return state_->coordinator.get_summary();
}

bool PlacementService::holds_data(DiskId disk) const { return state_->placement.is_disk_referenced(disk); }

nlohmann::json PlacementService::describe_repair() const { return state_->coordinator.describe_progress(); }

Task<Result<nlohmann::json>> PlacementService::describe_machine_sets() {
  if (!has_map()) co_return make_error(ErrorCode::kConflict, "the cluster has no placement map yet");
  nlohmann::json report = co_await state_->report.describe_map();
  state_->placement.flush();
  co_return report;
}

}  // namespace strew
