// The chunks that a disk deleted recently. They keep a repair or a late write from restoring a fragment. Evicting one
// early only leaves garbage for sweep.
#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <utility>

#include "base/units.h"
#include "placement/ids.h"

namespace strew {

class TombstoneSet {
 public:
  TombstoneSet(Duration lifetime, size_t max_count) : lifetime_(lifetime), max_count_(max_count) {}

  void insert(const ChunkId& id, TimePoint now) {
    if (ids_.insert(id).second) expiries_.emplace_back(now + lifetime_, id);
    expire(now, 2);
  }

  // Does bounded work, so the tombstones of a burst expire over several calls.
  void expire(TimePoint now, size_t max_expiry_count = 64) {
    for (size_t count = 0; count < max_expiry_count && !expiries_.empty(); ++count) {
      if (expiries_.front().first > now && expiries_.size() <= max_count_) return;
      ids_.erase(expiries_.front().second);
      expiries_.pop_front();
    }
  }

  const absl::btree_set<ChunkId>& get_ids() const { return ids_; }

 private:
  Duration lifetime_;
  size_t max_count_;
  absl::btree_set<ChunkId> ids_;
  std::deque<std::pair<TimePoint, ChunkId>> expiries_;
};

}  // namespace strew
