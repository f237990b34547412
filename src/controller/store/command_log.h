// The IDs of the API requests that have recently taken effect, so that a repetition in any term changes nothing.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "controller/store/leader_store.h"

namespace strew {

class CommandLog {
 public:
  CommandLog(Runtime& runtime, LeaderStore& store) : runtime_(runtime), store_(store) {}

  Task<Result<>> load();
  bool contains(uint64_t id) const { return ids_.contains(id); }
  // Also erases old pages.
  void add_id(uint64_t id);

  // An ID that is added from now on is in this page or a later one.
  uint64_t get_last_page_number() const { return pages_.empty() ? 0 : pages_.back().record.number(); }
  bool is_page_erased(uint64_t number) const { return !pages_.empty() && number < pages_.front().record.number(); }

 private:
  struct Page {
    stored::CommandPage record;
    TimePoint last_use_time;
  };

  void erase_old_pages();

  Runtime& runtime_;
  LeaderStore& store_;
  std::deque<Page> pages_;
  absl::flat_hash_set<uint64_t> ids_;
};

}  // namespace strew
