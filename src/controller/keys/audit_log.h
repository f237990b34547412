// The latest API requests that have changed something.
//
// Invariant: an entry is staged together with its request's first change, so every term has both or neither.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "controller/store/leader_store.h"

namespace strew {

class AuditLog {
 public:
  static constexpr size_t kMaxEntryCount = 10'000;

  explicit AuditLog(LeaderStore& store) : store_(store) {}

  Task<Result<>> load();
  // Ignores a request that it has already, and erases the oldest entry at the limit.
  void add_entry(stored::AuditEntry entry);
  // Oldest first.
  const std::deque<stored::AuditEntry>& get_entries() const { return entries_; }

 private:
  LeaderStore& store_;
  std::deque<stored::AuditEntry> entries_;
  absl::flat_hash_set<uint64_t> request_ids_;
};

}  // namespace strew
