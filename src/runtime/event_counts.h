// Counters of decisions and rare paths. Any thread may use them, and threads do not contend.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <string_view>

#include "runtime/thread_index.h"

namespace strew {

class EventCounts {
 public:
  // The name is a string literal of the form "component.event".
  void count_event(std::string_view name, uint64_t increment = 1);
  std::map<std::string_view, uint64_t> get_event_counts() const;
  uint64_t get_event_count(std::string_view name) const;
  // Grows whenever a thread counts a name for the first time.
  size_t count_event_names() const;

 private:
  struct ThreadCounts {
    mutable std::mutex mutex;
    std::map<std::string_view, uint64_t> counts;
  };

  void visit_counts(auto visit) const;

  std::array<ThreadCounts, kMaxThreadCount> threads_;
  std::atomic<uint32_t> used_thread_mask_ = 0;
};

}  // namespace strew
