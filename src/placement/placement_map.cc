#include "placement/placement_map.h"

#include <algorithm>

#include "base/result.h"

namespace strew {

bool PlacementMap::apply(const Range& range) {
  version_ = std::max(version_, range.version);
  bool has_changed = false;
  // Positions from start to cursor are vacant. They are filled at a range that is not older, or at the end.
  uint64_t start = range.first;
  const auto fill_until = [&](uint64_t end) {
    if (start >= end) return;
    insert_range(range, static_cast<RingPosition>(start), static_cast<RingPosition>(end - 1));
    has_changed = true;
  };
  for (uint64_t cursor = range.first; cursor <= range.last;) {
    const auto found = slots_by_last_.lower_bound(static_cast<RingPosition>(cursor));
    if (found == slots_by_last_.end() || entries_[found->second].first > range.last) break;
    const uint32_t slot = found->second;
    const Range existing = load_range(slot);
    cursor = uint64_t{existing.last} + 1;
    if (existing.version >= range.version) {
      fill_until(existing.first);
      start = cursor;
      continue;
    }
    erase_range(slot);
    if (existing.first < range.first) insert_range(existing, existing.first, range.first - 1);
    if (existing.last > range.last) insert_range(existing, range.last + 1, existing.last);
  }
  fill_until(uint64_t{range.last} + 1);
  return has_changed;
}

std::optional<Range> PlacementMap::find_range(RingPosition position) const {
  const auto found = slots_by_last_.lower_bound(position);
  if (found == slots_by_last_.end() || entries_[found->second].first > position) return std::nullopt;
  return load_range(found->second);
}

std::vector<Range> PlacementMap::list_ranges(RingPosition position, size_t max_count) const {
  std::vector<Range> ranges;
  ranges.reserve(std::min(max_count, get_range_count()));
  for (auto next = slots_by_last_.lower_bound(position); next != slots_by_last_.end() && ranges.size() < max_count;
       ++next) {
    ranges.push_back(load_range(next->second));
  }
  return ranges;
}

std::vector<Range> PlacementMap::list_ranges_since(uint64_t version, size_t max_count) const {
  STREW_CHECK(has_version_index_);
  std::vector<Range> ranges;
  for (auto next = slots_by_version_.upper_bound({version, UINT32_MAX});
       next != slots_by_version_.end() && ranges.size() < max_count; ++next) {
    ranges.push_back(load_range(next->second));
  }
  return ranges;
}

Range PlacementMap::load_range(uint32_t slot) const {
  const Entry& entry = entries_[slot];
  Range range{.first = entry.first, .last = entry.last, .version = entry.version};
  std::ranges::transform(entry.layout, range.layout.begin(), [](uint16_t id) { return DiskId{id}; });
  if (entry.layout.front() == kWideLayout) range.layout = wide_layouts_by_slot_.at(slot);
  const auto homes = former_homes_by_slot_.find(slot);
  if (homes != former_homes_by_slot_.end()) range.former_homes = homes->second;
  return range;
}

void PlacementMap::insert_range(const Range& range, RingPosition first, RingPosition last) {
  if (free_slots_.empty()) {
    free_slots_.push_back(static_cast<uint32_t>(entries_.size()));
    entries_.emplace_back();
  }
  const uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  Entry& entry = entries_[slot] = {first, last, range.version, {kWideLayout}};
  if (std::ranges::max(range.layout) < DiskId{kWideLayout}) {
    std::ranges::transform(range.layout, entry.layout.begin(), [](DiskId id) { return static_cast<uint16_t>(id); });
  } else {
    wide_layouts_by_slot_.emplace(slot, range.layout);
  }
  slots_by_last_.emplace_hint(slots_by_last_.end(), last, slot);
  if (has_version_index_) slots_by_version_.emplace_hint(slots_by_version_.end(), range.version, slot);
  if (!range.former_homes.empty()) former_homes_by_slot_.emplace(slot, range.former_homes);
  covered_position_count_ += uint64_t{last} - first + 1;
}

void PlacementMap::erase_range(uint32_t slot) {
  const Entry& entry = entries_[slot];
  slots_by_last_.erase(entry.last);
  slots_by_version_.erase({entry.version, slot});
  former_homes_by_slot_.erase(slot);
  wide_layouts_by_slot_.erase(slot);
  covered_position_count_ -= uint64_t{entry.last} - entry.first + 1;
  free_slots_.push_back(slot);
}

}  // namespace strew
