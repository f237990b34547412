#include "controller/control_log/holder_manager.h"

#include <algorithm>

#include "controller/control_log/holder_choice.h"
#include "protocol/control_log.h"

namespace strew {
namespace {

constexpr Duration kPlanningInterval = 250ms;
constexpr Duration kPlanningIntervalPerDisk = 80us;
constexpr Duration kDropInterval = 2s;
// A disk whose appends fail for this long is replaced, and is not chosen for as long again.
constexpr Duration kCopyFailureTimeout = 10s;

// A cluster that can rebuild its stripes on 12 machines after 5 have failed must also get a new leader then. Failed
// machines count, so that the number of holders does not follow their outages.
size_t choose_holder_count(const DiskRegistry& registry) {
  const size_t machine_count =
      std::ranges::count_if(registry.get_machines(), [](const auto& entry) { return !entry.second.disks.empty(); });
  return machine_count >= kHolderCount + kHolderWriteQuorum ? kMaxHolderCount : kHolderCount;
}

}  // namespace

HolderManager::HolderManager(Runtime& runtime, LeaderStore& store, const DiskRegistry& registry, const DiskTable& disks,
                             NodeDirectory& directory, LogReplicator& replicator)
    : runtime_(runtime),
      store_(store),
      registry_(registry),
      disks_(disks),
      directory_(directory),
      replicator_(replicator),
      next_drop_time_(runtime.now() + kDropInterval),
      drops_(runtime) {}

Task<Result<>> HolderManager::run() {
  // The holders that this term has loaded may not have their quorum yet.
  CO_RETURN_IF_ERROR(co_await store_.sync());
  for (;;) {
    CO_RETURN_IF_ERROR(store_.check_current());
    const std::set<std::string> current(store_.get_holders().disks().begin(), store_.get_holders().disks().end());
    if (!store_.get_holders().previous_disks().empty()) CO_RETURN_IF_ERROR(co_await commit_holders(current, {}));

    const std::set<std::string> planned = plan_holders();
    std::set<std::string> targets = current;
    targets.insert(planned.begin(), planned.end());
    replicator_.set_targets(targets);
    const auto has_copy = [&](const std::string& disk) { return replicator_.has_copy(disk); };
    const auto is_ready = [&](const std::string& disk) { return current.contains(disk) || has_copy(disk); };
    // Otherwise the change would reach etcd and wait there, and the state would depend on both sets from then on.
    const auto count_copy = [&](const std::string& disk) { return has_copy(disk) ? 1 : 0; };
    const bool can_complete = current.empty() || get_write_quorum_value(store_.get_holders(), count_copy) != 0;
    if (planned != current && can_complete && std::ranges::all_of(planned, is_ready) &&
        std::cmp_greater_equal(std::ranges::count_if(planned, has_copy), kHolderReadQuorum)) {
      runtime_.count_event(current.empty() ? "control_log.holders_created" : "control_log.holders_replaced");
      runtime_.get_logger().info("control_log_holders_changed holder_count={} added_count={}", planned.size(),
                                 targets.size() - current.size());
      CO_RETURN_IF_ERROR(co_await commit_holders(planned, current));
      continue;
    }
    if (!current.empty()) drop_unused_copies();
    if (planned != current) {
      co_await replicator_.get_progress_condition().wait(runtime_.now() + kPlanningInterval);
    } else {
      // A plan examines every disk, and each commit is progress.
      co_await sleep_for(std::max(kPlanningInterval, kPlanningIntervalPerDisk * std::ssize(registry_.get_disks())));
    }
  }
}

std::set<std::string> HolderManager::plan_holders() {
  using Role = HolderCandidate::Role;
  const TimePoint now = runtime_.now();
  std::erase_if(backoff_deadlines_, [&](const auto& entry) { return entry.second < now; });
  std::vector<HolderCandidate> candidates;
  for (const auto& [id, registered] : registry_.get_disks()) {
    const DiskEntry& disk = *disks_.find_disk(id);
    if (disk.state == wire::DISK_FAILED) continue;
    const std::string& uuid = registered.record.uuid();
    const LogReplicator::Progress* progress = replicator_.find_progress(uuid);
    if (progress != nullptr && progress->failing_since.value_or(now) + kCopyFailureTimeout < now) {
      backoff_deadlines_[uuid] = now + kCopyFailureTimeout;
    }
    const bool is_impaired =
        disk.is_draining || (disk.is_silent && !disk.is_briefly_silent) || backoff_deadlines_.contains(uuid);
    if (progress != nullptr && is_holder(id)) {
      candidates.push_back({uuid, disk.machine, disk.rack, is_impaired ? Role::kImpairedHolder : Role::kHolder});
    } else if (disk.state == wire::DISK_UP && !is_impaired) {
      candidates.push_back({uuid, disk.machine, disk.rack, progress != nullptr ? Role::kLearner : Role::kNew});
    }
  }
  // A drain ends only when its disks are no holders, so they count only towards the first kHolderCount.
  std::set<MachineId> remaining_machines;
  for (const HolderCandidate& candidate : candidates) {
    if (remaining_machines.size() >= kMaxHolderCount) break;
    const DiskId id = registry_.find_disk(std::string(candidate.uuid))->get_id();
    if (!disks_.find_disk(id)->is_draining) remaining_machines.insert(candidate.machine);
  }
  return choose_holders(candidates,
                        std::clamp<size_t>(remaining_machines.size(), kHolderCount, choose_holder_count(registry_)));
}

Task<Result<>> HolderManager::commit_holders(const std::set<std::string>& disks,
                                             const std::set<std::string>& previous_disks) {
  wire::ControlHolders holders;
  holders.mutable_disks()->Add(disks.begin(), disks.end());
  holders.mutable_previous_disks()->Add(previous_disks.begin(), previous_disks.end());
  store_.stage_put(kHoldersKey, holders);
  co_return co_await store_.sync();
}

void HolderManager::drop_unused_copies() {
  if (runtime_.now() < next_drop_time_ || drops_.get_task_count() > 0) return;
  next_drop_time_ = runtime_.now() + kDropInterval;
  for (const auto& [address, node] : directory_.list_nodes()) {
    for (const std::string& disk : node.control_log_disks) {
      const DiskRegistry::Disk* record = registry_.find_disk(disk);
      if (record == nullptr || replicator_.find_progress(disk) != nullptr) continue;
      // Another address has a copy of the disk, whose log may be that of another history.
      if (disks_.get_machine(record->get_machine()).address != address) continue;
      drops_.spawn(replicator_.drop_copy(address, disk));
    }
  }
}

bool HolderManager::is_holder(DiskId disk) const {
  const std::string& uuid = registry_.get_disks().at(disk).record.uuid();
  const wire::ControlHolders& holders = store_.get_holders();
  return std::ranges::count(holders.disks(), uuid) + std::ranges::count(holders.previous_disks(), uuid) != 0;
}

size_t HolderManager::count_copies() const {
  std::set<MachineId> machines;
  for (const std::string& uuid : store_.get_holders().disks()) {
    const DiskRegistry::Disk* disk = registry_.find_disk(uuid);
    if (disk != nullptr && !disk->is_failed() && replicator_.has_copy(uuid)) machines.insert(disk->get_machine());
  }
  return machines.size();
}

std::vector<std::string> HolderManager::list_problems() const {
  std::vector<std::string> problems;
  for (const std::string& uuid : store_.get_holders().disks()) {
    const DiskRegistry::Disk* disk = registry_.find_disk(uuid);
    const LogReplicator::Progress* progress = replicator_.find_progress(uuid);
    if (disk == nullptr || progress == nullptr || !progress->failing_since) continue;
    // The failure detector explains the other states.
    if (disks_.find_disk(disk->get_id())->state != wire::DISK_UP) continue;
    problems.push_back(fmt::format("the control state cannot be copied to disk {} on {}: {}", disk->get_id(),
                                   disks_.get_machine(disk->get_machine()).name, progress->failure));
  }
  return problems;
}

}  // namespace strew
