// The bytes that each disk has received in the current rebuild, so that a later plan can keep it within its fair share.
//
// A stored copy serves a new leader. It may lack the latest bytes, and only the balance of a plan depends on it.
#pragma once

#include <deque>
#include <map>

#include "controller/store/leader_store.h"
#include "placement/ids.h"

namespace strew {

class RebuiltBytes {
 public:
  RebuiltBytes(Runtime& runtime, LeaderStore& store) : runtime_(runtime), store_(store) {}

  Task<Result<>> load();
  uint64_t get_bytes(DiskId disk) const;
  // The bytes of the last few seconds, which the disk's reported usage may not include yet. clear() keeps them.
  uint64_t get_recent_bytes(DiskId disk) const;
  void add_bytes(DiskId disk, uint64_t bytes);
  void clear();
  // Stages the changes, unless the last time was too recent for their size.
  void flush();

 private:
  Runtime& runtime_;
  LeaderStore& store_;
  std::map<DiskId, uint64_t> bytes_by_disk_;
  std::map<DiskId, std::deque<std::pair<TimePoint, uint64_t>>> recent_additions_;
  bool has_unstaged_bytes_ = false;
  TimePoint next_flush_time_ = TimePoint::min();
};

}  // namespace strew
