#include "controller/repair/restart_checker.h"

#include <algorithm>

#include "protocol/restart_check.h"
#include "runtime/task_scope.h"

namespace strew {
namespace {

constexpr Duration kRestartPollInterval = 250ms;
constexpr Duration kSecondPassDelay = 30s;
constexpr Duration kRestartCheckTimeout = 5s;
// The attempts span about two minutes, in which a restarted cluster loads its catalogs. Repair then takes the ranges.
constexpr uint32_t kMaxAttemptCount = 30;
constexpr size_t kRangesPerBatch = 131'072;
constexpr size_t kRangesPerYield = 2048;
// After a power loss all disks are checked, while the gateways need the leader's time.
constexpr size_t kMaxIntervalsInFlight = 16'384;

// The digest does not distinguish a member's own fragments from those of an index that it had earlier.
bool has_other_index(const IntervalUsage* usage, size_t fragment_index) {
  return usage != nullptr && FragmentSet(usage->fragment_indexes).reset(fragment_index).any();
}

}  // namespace

RestartChecker::RestartChecker(const PlacementContext& context, RepairQueue& queue, DamageLog& damage_log)
    : context_(context), queue_(queue), damage_log_(damage_log), markers_(context.store, "placement/restart/") {}

Task<Result<>> RestartChecker::load() {
  CO_RETURN_IF_ERROR(co_await markers_.load());
  for (const DiskId disk : markers_.get_disks())
    checks_[disk] = {.due_time = context_.runtime.now() + kRestartCheckDelay};
  co_return {};
}

void RestartChecker::add_restarted_disk(DiskId disk) {
  if (!context_.placement.is_disk_referenced(disk)) return;
  markers_.insert(disk);
  checks_[disk] = {.due_time = context_.runtime.now() + kRestartCheckDelay};
  disk_added_.set();
}

size_t RestartChecker::count_unchecked_machines() const {
  std::set<MachineId> machines;
  for (const auto& [id, check] : checks_) {
    const DiskEntry& disk = context_.disks.get_disk(id);
    if (check.is_first_pass && is_reachable(disk)) machines.insert(disk.machine);
  }
  return machines.size();
}

Task<> RestartChecker::run() {
  while (true) {
    co_await disk_added_.wait(checks_.empty() ? kNoDeadline : context_.runtime.now() + kRestartPollInterval);
    co_await yield_to_io();
    disk_added_.reset();
    if (!start_due_checks()) continue;
    std::vector<bool> is_checked(context_.disks.get_id_limit());
    for (const auto& [disk, check] : checks_) is_checked[std::to_underlying(disk)] = check.is_running;
    std::vector<Range> ranges;
    for (uint64_t position = 0; position < kRingPositionCount; co_await context_.yield_to_requests()) {
      for (Range& range : context_.placement.get_map().list_ranges(position, kRangesPerYield)) {
        position = uint64_t{range.last} + 1;
        const auto has_check = [&](DiskId disk) {
          return std::to_underlying(disk) < is_checked.size() && is_checked[std::to_underlying(disk)];
        };
        if (std::ranges::any_of(range.layout, has_check) ||
            std::ranges::any_of(range.former_homes, has_check, &FormerHome::disk)) {
          ranges.push_back(std::move(range));
        }
      }
      if (ranges.size() < kRangesPerBatch && position < kRingPositionCount) continue;
      co_await check_ranges(ranges);
      ranges.clear();
    }
    finish_checks();
  }
}

bool RestartChecker::start_due_checks() {
  bool has_started = false;
  std::erase_if(checks_, [this](const auto& entry) {
    if (context_.placement.is_disk_referenced(entry.first)) return false;
    markers_.erase(entry.first);
    return true;
  });
  for (auto& [disk, check] : checks_) {
    check.is_running = check.due_time <= context_.runtime.now() && is_reachable(context_.disks.get_disk(disk));
    has_started |= check.is_running;
  }
  return has_started;
}

RestartChecker::PendingCheck* RestartChecker::find_running_check(DiskId disk) {
  const auto entry = checks_.find(disk);
  return entry != checks_.end() && entry->second.is_running ? &entry->second : nullptr;
}

Task<> RestartChecker::check_ranges(std::span<const Range> ranges) {
  struct Measurement {
    std::vector<Interval> intervals;
    std::vector<IntervalUsage> usages;  // Empty unless the disk has answered.
    size_t next_index = 0;
  };
  std::vector<Measurement> measurements(context_.disks.get_id_limit());  // By disk ID.
  size_t visited_count = 0;
  for (const Range& range : ranges) {
    if (++visited_count % kRangesPerYield == 0) co_await context_.yield_to_requests();
    for (const DiskId disk : range.layout) {
      measurements[std::to_underlying(disk)].intervals.push_back({range.first, range.last});
    }
  }
  Semaphore interval_slots(kMaxIntervalsInFlight);
  TaskScope requests(context_.runtime);
  for (uint32_t id = 0; id < measurements.size(); ++id) {
    Measurement& measurement = measurements[id];
    if (measurement.intervals.empty() || !is_reachable(context_.disks.get_disk(DiskId{id}))) continue;
    requests.spawn([this, id, &measurement, &interval_slots]() -> Task<> {
      const Semaphore::Permit permit = co_await interval_slots.acquire(measurement.intervals.size());
      auto usages =
          co_await measure_intervals(context_, DiskId{id}, measurement.intervals, false, kRestartCheckTimeout);
      if (usages) measurement.usages = std::move(*usages);
      if (interval_slots.has_waiters()) co_await context_.yield_to_requests();
    });
  }
  co_await requests.join();

  for (const Range& range : ranges) {
    if (++visited_count % kRangesPerYield == 0) co_await context_.yield_to_requests();
    MemberUsages usages{};
    bool has_former_fragments = !range.former_homes.empty();
    for (size_t index = 0; index < kFragmentCount; ++index) {
      Measurement& measurement = measurements[std::to_underlying(range.layout[index])];
      if (!measurement.usages.empty()) usages[index] = &measurement.usages[measurement.next_index++];
      has_former_fragments |= has_other_index(usages[index], index);
    }
    const auto equals_first = [&](const IntervalUsage* usage) {
      return usage != nullptr && usage->stored_bytes == usages[0]->stored_bytes &&
             usage->chunk_digest == usages[0]->chunk_digest;
    };
    if (!has_former_fragments && std::ranges::all_of(usages, equals_first)) continue;
    const RangeDamage damage = compare_members(range, usages);
    if (damage.is_empty()) continue;
    context_.runtime.count_event("repair.restarted_range_queued");
    queue_.add_interval_damage({range.first, range.last}, damage);
  }
  damage_log_.flush();
}

// A chunk that 5 members lack is undecodable, so 5 equal digests and no other prove that nothing can be repaired.
// A difference may also be garbage or a write in flight. It raises the range's priority only if 8 members hold more.
RangeDamage RestartChecker::compare_members(const Range& range, const MemberUsages& usages) {
  const auto count_answers = [&](auto predicate) -> size_t {
    return std::ranges::count_if(usages,
                                 [&](const IntervalUsage* usage) { return usage != nullptr && predicate(*usage); });
  };
  const size_t answer_count = kFragmentCount - std::ranges::count(usages, nullptr);
  RangeDamage damage;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    PendingCheck* check = find_running_check(range.layout[index]);
    if (check == nullptr) continue;
    const IntervalUsage* own = usages[index];
    if (own == nullptr || answer_count <= kParityFragmentCount) {
      (check->attempt_count < kMaxAttemptCount ? check->is_incomplete : damage.needs_check) = true;
    } else if (count_answers([&](const auto& peer) { return peer.stored_bytes > own->stored_bytes; }) >=
               kDataFragmentCount) {
      damage.fragments.set(index);
    } else if (check->is_first_pass) {
      damage.needs_check |= !range.former_homes.empty() || has_other_index(own, index) ||
                            count_answers([&](const auto& peer) { return peer.chunk_digest != own->chunk_digest; }) > 0;
    }
  }
  for (size_t index = 0; index < kFragmentCount && damage.needs_check; ++index) {
    damage.restarted[index] = find_running_check(range.layout[index]) != nullptr;
  }
  // A former home has no peer with the same chunks, so its index counts as damaged until the target is complete.
  for (const FormerHome& home : range.former_homes) {
    const PendingCheck* check = find_running_check(home.disk);
    if (check != nullptr && check->is_first_pass) damage.fragments.set(home.fragment_index);
  }
  return damage;
}

void RestartChecker::finish_checks() {
  const TimePoint now = context_.runtime.now();
  std::erase_if(checks_, [&](const auto& entry) {
    const PendingCheck& check = entry.second;
    const bool is_finished = check.is_running && !check.is_incomplete && !check.is_first_pass;
    if (is_finished) markers_.erase(entry.first);
    return is_finished;
  });
  for (auto& [disk, check] : checks_) {
    if (!std::exchange(check.is_running, false)) continue;
    if (std::exchange(check.is_incomplete, false)) {
      check.due_time = now + kRestartPollInterval * ++check.attempt_count;
    } else {
      context_.runtime.count_event("repair.restarted_disk_checked");
      check = {.due_time = now + kSecondPassDelay, .is_first_pass = false};
    }
  }
}

}  // namespace strew
