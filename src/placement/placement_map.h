// The ranges of the ring, by position and by version.
//
// Invariants:
// - Each position belongs to the highest version that was applied over it, so the order of apply() calls is irrelevant.
// - Where a newer range covers part of an older one, the remainder keeps the older version until its successor arrives.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "placement/range.h"

namespace strew {

class PlacementMap {
 public:
  // The orders in which ranges can be listed. That by version takes a third more memory.
  enum class Order : uint8_t { kPosition, kPositionAndVersion };

  PlacementMap() = default;
  explicit PlacementMap(Order order) : has_version_index_(order == Order::kPositionAndVersion) {}

  // Stores range wherever the map has nothing, or a lower version. Returns whether anything changed.
  bool apply(const Range& range);

  // Returns nothing if no applied range covers position.
  std::optional<Range> find_range(RingPosition position) const;

  // Returns up to max_count ranges in ascending position, from the first one that ends at or after position.
  std::vector<Range> list_ranges(RingPosition position, size_t max_count) const;

  // Returns up to max_count ranges with a higher version, in ascending version.
  std::vector<Range> list_ranges_since(uint64_t version, size_t max_count) const;

  // Whether every position has a range.
  bool is_complete() const { return covered_position_count_ == kRingPositionCount; }
  size_t get_range_count() const { return slots_by_last_.size(); }
  // The highest version applied. It is a cursor for list_ranges_since() only if ranges were applied in version order.
  uint64_t get_version() const { return version_; }

 private:
  struct Entry {
    RingPosition first;
    RingPosition last;
    uint64_t version;
    std::array<uint16_t, kFragmentCount> layout;  // Begins with kWideLayout if the range is in wide_layouts_by_slot_.
  };
  static constexpr uint16_t kWideLayout = UINT16_MAX;

  Range load_range(uint32_t slot) const;
  void insert_range(const Range& range, RingPosition first, RingPosition last);
  void erase_range(uint32_t slot);

  bool has_version_index_ = true;
  std::deque<Entry> entries_;  // Indexed by slot.
  std::vector<uint32_t> free_slots_;
  absl::btree_map<RingPosition, uint32_t> slots_by_last_;
  absl::btree_set<std::pair<uint64_t, uint32_t>> slots_by_version_;
  absl::btree_map<uint32_t, std::vector<FormerHome>> former_homes_by_slot_;
  absl::btree_map<uint32_t, Layout> wide_layouts_by_slot_;  // Those with a disk ID of kWideLayout or more.
  uint64_t covered_position_count_ = 0;
  uint64_t version_ = 0;
};

}  // namespace strew
