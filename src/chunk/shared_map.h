// The placement map of a process, which the views of all its threads read and keep current. Thread-safe.
//
// Ranges may be applied in any order and more than once, so each view applies what it fetches.
#pragma once

#include "placement/placement_map.h"
#include "runtime/thread_safety.h"

namespace strew {

class SharedMap {
 public:
  void apply(const Range& range) {
    const MutexLock lock(mutex_);
    map_.apply(range);
  }
  std::optional<Range> find_range(RingPosition position) const {
    const MutexLock lock(mutex_);
    return map_.find_range(position);
  }
  std::vector<Range> list_ranges(RingPosition position, size_t max_count) const {
    const MutexLock lock(mutex_);
    return map_.list_ranges(position, max_count);
  }
  bool is_complete() const {
    const MutexLock lock(mutex_);
    return map_.is_complete();
  }
  uint64_t get_version() const {
    const MutexLock lock(mutex_);
    return map_.get_version();
  }
  size_t get_range_count() const {
    const MutexLock lock(mutex_);
    return map_.get_range_count();
  }

  // Records that all changes up to version are applied. Returns the highest version that any view has recorded.
  uint64_t merge_fetched_version(uint64_t version) {
    const MutexLock lock(mutex_);
    return fetched_version_ = std::max(fetched_version_, version);
  }
  // Returns true to the first caller, whose view loads the map for the others.
  bool claim_first_load() {
    const MutexLock lock(mutex_);
    return !std::exchange(is_load_claimed_, true);
  }

 private:
  mutable Mutex mutex_;
  PlacementMap map_ ABSL_GUARDED_BY(mutex_){PlacementMap::Order::kPosition};
  uint64_t fetched_version_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_load_claimed_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace strew
