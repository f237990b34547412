// Intervals and sets of block addresses.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <cstdint>

namespace strew {

// Every block address is below this. It limits a volume to 4 PiB.
inline constexpr uint64_t kBlockAddressLimit = uint64_t{1} << 40;

struct BlockRange {
  uint64_t first = 0;
  uint64_t end = 0;  // Exclusive.

  uint64_t get_count() const { return end - first; }
  bool overlaps(BlockRange other) const { return first < other.end && other.first < end; }
  bool operator==(const BlockRange&) const = default;
};

inline constexpr BlockRange kAllBlocks{0, kBlockAddressLimit};

class BlockSet {
 public:
  void add(BlockRange range) {
    auto next = ends_.upper_bound(range.first);
    if (next != ends_.begin() && std::prev(next)->second >= range.first) --next;
    while (next != ends_.end() && next->first <= range.end) {
      range = {std::min(range.first, next->first), std::max(range.end, next->second)};
      next = ends_.erase(next);
    }
    ends_.emplace_hint(next, range.first, range.end);
  }

  void remove(BlockRange range) {
    add(range);
    const auto [first, end] = *std::prev(ends_.upper_bound(range.first));
    ends_.erase(first);
    if (first < range.first) ends_.emplace(first, range.first);
    if (range.end < end) ends_.emplace(range.end, end);
  }

  bool overlaps(BlockRange range) const {
    const auto next = ends_.lower_bound(range.end);
    return next != ends_.begin() && std::prev(next)->second > range.first;
  }

  // Calls visit with each maximal part of range that is not in the set.
  template <typename Visitor>
  void visit_gaps(BlockRange range, Visitor visit) const {
    auto next = ends_.upper_bound(range.first);
    if (next != ends_.begin()) range.first = std::max(range.first, std::prev(next)->second);
    for (; next != ends_.end() && next->first < range.end; ++next) {
      visit(BlockRange{range.first, next->first});
      range.first = next->second;
    }
    if (range.first < range.end) visit(range);
  }

  // Calls visit with each maximal part of range that is in the set.
  template <typename Visitor>
  void visit_overlaps(BlockRange range, Visitor visit) const {
    auto next = ends_.upper_bound(range.first);
    if (next != ends_.begin() && std::prev(next)->second > range.first) --next;
    for (; next != ends_.end() && next->first < range.end; ++next) {
      visit(BlockRange{std::max(range.first, next->first), std::min(range.end, next->second)});
    }
  }

  uint64_t count_blocks() const {
    uint64_t block_count = 0;
    for (const auto& [first, end] : ends_) block_count += end - first;
    return block_count;
  }
  // Maps the first block of each interval to its end. Intervals neither overlap nor touch.
  const absl::btree_map<uint64_t, uint64_t>& get_intervals() const { return ends_; }

 private:
  absl::btree_map<uint64_t, uint64_t> ends_;
};

}  // namespace strew
