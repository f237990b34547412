// The IDs of the API requests that have recently taken effect, so that a repetition in any term changes nothing.
// It is the only record of that. It also has the replies that a repetition could not compute again.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>

#include "controller/store/leader_store.h"

namespace strew {

class CommandLog {
 public:
  CommandLog(Runtime& runtime, LeaderStore& store) : runtime_(runtime), store_(store) {}

  Task<Result<>> load();
  bool contains(uint64_t id) const { return page_numbers_.contains(id); }
  std::optional<std::string> find_reply(uint64_t id) const;
  // Also erases old pages. A reply_json that is empty or very large is not stored.
  void add_id(uint64_t id, std::string reply_json);
  // Restarts the retention period of id, if the log contains it.
  void record_repetition(uint64_t id);

  // An ID that is added from now on is in this page or a later one.
  uint64_t get_last_page_number() const { return pages_.empty() ? 0 : pages_.back().record.number(); }
  bool is_page_erased(uint64_t number) const { return !pages_.empty() && number < pages_.front().record.number(); }

 private:
  struct Page {
    stored::CommandPage record;
    TimePoint last_use_time;
  };

  size_t get_page_index(uint64_t id) const { return page_numbers_.at(id) - pages_.front().record.number(); }
  void erase_old_pages();

  Runtime& runtime_;
  LeaderStore& store_;
  std::deque<Page> pages_;                                // Their numbers are consecutive.
  absl::flat_hash_map<uint64_t, uint64_t> page_numbers_;  // By ID.
};

}  // namespace strew
