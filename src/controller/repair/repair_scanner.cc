#include "controller/repair/repair_scanner.h"

#include <algorithm>
#include <ranges>
#include <tuple>

namespace strew {
namespace {

// Bounds the work of a mass silence. Further unreadable ranges are assumed to hold data.
constexpr size_t kMaxMeasuredUnreadableRanges = 16'384;

enum DiskFlag : uint8_t { kChanged = 1, kSilent = 2 };

// A slow disk still holds its fragments, so it is the same as one that is up.
auto get_relevant_state(const DiskEntry& disk) {
  const wire::DiskState state = disk.state == wire::DISK_SUSPECT ? wire::DISK_UP : disk.state;
  return std::tuple(state, disk.is_removed, disk.is_silent, disk.is_briefly_silent, disk.machine, disk.rack,
                    disk.incarnation);
}

// Until the commit of a move, the first former home of its index has the older chunks.
Layout get_source_layout(const Range& range) {
  Layout layout = range.layout;
  for (const FormerHome& home : std::views::reverse(range.former_homes)) layout[home.fragment_index] = home.disk;
  return layout;
}

// Recognizes the ranges for which a pass has nothing to do, from a table that fits the processor's cache. A new leader
// examines every range, and nearly all are such.
class HealthyRangeFilter {
 public:
  explicit HealthyRangeFilter(const DiskIndex& disks) : locations_(disks.get_id_limit()) {
    for (uint32_t id = 0; id < locations_.size(); ++id) {
      const DiskEntry& disk = disks.get_disk(DiskId{id});
      if (disk.state == wire::DISK_UP && !disk.is_silent) locations_[id] = {disk.machine, disk.rack};
    }
  }

  void exclude_disk(DiskId id) {
    if (std::to_underlying(id) < locations_.size()) locations_[std::to_underlying(id)] = {};
  }

  // Whether nothing moves, and all members are up, on different machines, and within the rack limit if that applies.
  bool is_healthy(const Range& range, bool checks_racks) const {
    std::array<MachineId, kFragmentCount> machines{};
    std::array<RackId, kFragmentCount> racks{};
    for (size_t index = 0; index < kFragmentCount; ++index) {
      const size_t id = std::to_underlying(range.layout[index]);
      if (id >= locations_.size() || locations_[id].first == MachineId{}) return false;
      std::tie(machines[index], racks[index]) = locations_[id];
    }
    for (size_t index = 0; index < kFragmentCount; ++index) {
      uint32_t machine_count = 0;
      uint32_t rack_count = 0;
      for (const MachineId machine : machines) machine_count += machine == machines[index] ? 1 : 0;
      for (const RackId rack : racks) rack_count += rack == racks[index] ? 1 : 0;
      if (machine_count > 1 || (checks_racks && rack_count > kMaxFragmentsPerRack)) return false;
    }
    return range.former_homes.empty();
  }

 private:
  std::vector<std::pair<MachineId, RackId>> locations_;  // By disk ID. Empty unless the disk is up.
};

}  // namespace

RepairScanner::RepairScanner(const PlacementContext& context, RepairQueue& queue, DamageLog& damage_log)
    : context_(context),
      queue_(queue),
      damage_log_(damage_log),
      rollback_markers_(context.store, "placement/rollback/") {}

Task<Result<>> RepairScanner::load() {
  CO_RETURN_IF_ERROR(co_await rollback_markers_.load());
  CO_ASSIGN_OR_RETURN(const auto records, co_await damage_log_.load());
  for (const stored::DamageRecord& record : records) {
    for (const stored::DamageRecord::Interval& interval : record.intervals()) {
      RangeDamage damage = decode_damage(interval.fragment_mask(), interval.corrupt_chunks());
      damage.needs_scrub |= interval.needs_scrub();
      damage.needs_check |= interval.needs_check();
      if (!context_.placement.has_map()) {
        co_return make_error(ErrorCode::kCorrupt, "damage record {} has no placement map", record.id());
      }
      queue_.add_interval_damage({interval.first(), interval.last()}, damage, record.id());
    }
    co_await yield_to_io();
  }
  co_return {};
}

void RepairScanner::observe_disk(const DiskEntry* previous, const DiskEntry& current) {
  if (previous == nullptr || get_relevant_state(*previous) == get_relevant_state(current)) return;
  // The result may count a silent disk whose fragments have all been moved since.
  const bool may_be_counted = is_first_scan_ || is_scanning_ || result_.max_silent_count != 0;
  if (!context_.placement.is_disk_referenced(current.id) && !may_be_counted) return;
  if (previous->incarnation != current.incarnation) rollback_markers_.insert(current.id);
  changed_disks_.insert(current.id);
  queue_.get_planning_event().set();
}

bool RepairScanner::needs_scan() const {
  return is_first_scan_ || !changed_disks_.empty() || has_rack_limit_changed() ||
         was_silence_trusted_ != context_.disk_table.is_silence_trusted();
}

Task<> RepairScanner::scan() {
  const bool has_trust_changed =
      std::exchange(was_silence_trusted_, context_.disk_table.is_silence_trusted()) != was_silence_trusted_;
  const std::set<DiskId> rolled_back_disks = rollback_markers_.get_disks();
  const uint8_t default_flags = is_first_scan_ ? kChanged : 0;
  std::vector<uint8_t> flags(context_.disks.get_id_limit(), default_flags);
  for (const DiskId disk : std::exchange(changed_disks_, {})) flags[std::to_underlying(disk)] = kChanged;
  for (const auto& [id, disk] : context_.disk_table.get_disks()) {
    if (!is_reachable(disk)) flags[std::to_underlying(id)] |= has_trust_changed ? kSilent | kChanged : kSilent;
  }
  const auto get_flags = [&](DiskId disk) {
    return std::to_underlying(disk) < flags.size() ? flags[std::to_underlying(disk)] : default_flags;
  };

  is_scanning_ = true;
  const bool checks_all_racks = has_rack_limit_changed();
  was_rack_limit_in_force_ = rack_limit_.is_in_force();
  ScanResult result;
  size_t unreadable_count = 0;
  bool has_mass_rollback = false;
  // A disk that changes during the pass causes another one.
  HealthyRangeFilter filter(context_.disks);
  for (const DiskId disk : rolled_back_disks) filter.exclude_disk(disk);
  co_await visit_ranges(context_.placement.get_map(), [&](const Range& range) {
    if (is_first_scan_ && filter.is_healthy(range, was_rack_limit_in_force_) &&
        queue_.find_item(range.first) == nullptr) {
      result.has_writable_range = true;
      return;
    }
    uint8_t range_flags = 0;
    for (const DiskId disk : range.layout) range_flags |= get_flags(disk);
    for (const FormerHome& home : range.former_homes) range_flags |= get_flags(home.disk);
    // It costs more than the rest of the pass. note_layout() covers the ranges that have moved.
    if (range_flags != 0 || checks_all_racks || !ranges_over_rack_limit_.empty()) check_rack_limit(range);
    if (range_flags == 0) {
      result.has_writable_range = true;
      return;
    }
    const RangeAssessment assessment = assess_range(range, context_.disks);
    const bool needs_item = queue_.needs_repair(assessment) ||
                            (queue_.needs_item(assessment) && ++unreadable_count <= kMaxMeasuredUnreadableRanges);
    result.has_writable_range |= assessment.reachable.count() >= kWriteQuorum;
    // The item of a range with 3 or more silent disks knows whether it holds data.
    const size_t silent_limit = needs_item ? kUrgentLostCount - 1 : kFragmentCount;
    result.max_silent_count = std::max(result.max_silent_count, std::min(assessment.silent.count(), silent_limit));
    if ((range_flags & kChanged) == 0 && (!needs_item || queue_.find_item(range.first) != nullptr)) return;
    has_mass_rollback |= add_rollback_damage(range, rolled_back_disks);
    if (needs_item || queue_.find_item(range.first) != nullptr) queue_.reassess_range(range);
  });
  if (has_mass_rollback) context_.observe_mass_rollback();
  damage_log_.flush();
  for (const DiskId disk : rolled_back_disks) {
    if (!changed_disks_.contains(disk)) rollback_markers_.erase(disk);
  }
  result_ = result;
  is_scanning_ = false;
  is_first_scan_ = false;
}

void RepairScanner::note_layout(const Range& range) {
  result_.has_writable_range |= assess_range(range, context_.disks).reachable.count() >= kWriteQuorum;
  check_rack_limit(range);
}

void RepairScanner::check_rack_limit(const Range& range) {
  if (was_rack_limit_in_force_ &&
      rack_limit_.count_max_members_per_rack(get_source_layout(range)) > kMaxFragmentsPerRack) {
    ranges_over_rack_limit_.insert(range.first);
  } else {
    ranges_over_rack_limit_.erase(range.first);
  }
}

bool RepairScanner::add_rollback_damage(const Range& range, const std::set<DiskId>& rolled_back_disks) {
  RangeDamage damage;
  for (const DiskId disk : rolled_back_disks) {
    const auto* const member = std::ranges::find(range.layout, disk);
    if (member != range.layout.end()) damage.fragments.set(member - range.layout.begin());
  }
  for (const FormerHome& home : range.former_homes) {
    if (rolled_back_disks.contains(home.disk)) damage.fragments.set(home.fragment_index);
  }
  if (damage.is_empty()) return false;
  context_.runtime.count_event("repair.rolled_back_range_queued");
  FragmentSet rolled_back = damage.fragments;
  if (const RepairItem* item = queue_.find_item(range.first)) {
    const FragmentSet pending = item->damage.fragments | item->active_damage.fragments;
    const Layout sources = get_source_layout(range);
    for (size_t index = 0; index < kFragmentCount; ++index) {
      if (pending[index] && context_.disks.get_disk(sources[index]).incarnation != 0) rolled_back.set(index);
    }
  }
  queue_.add_damage(range, damage);
  return rolled_back.count() > kParityFragmentCount;
}

}  // namespace strew
