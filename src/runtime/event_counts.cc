#include "runtime/event_counts.h"

#include <bit>

#include "runtime/executor.h"

namespace strew {

void EventCounts::visit_counts(auto visit) const {
  for (uint32_t mask = used_thread_mask_; mask != 0; mask &= mask - 1) {
    const ThreadCounts& thread = threads_[std::countr_zero(mask)];
    const std::scoped_lock lock(thread.mutex);
    visit(thread.counts);
  }
}

void EventCounts::count_event(std::string_view name, uint64_t increment) {
  const size_t index = Executor::get_current_thread_index();
  ThreadCounts& thread = threads_[index];
  const std::scoped_lock lock(thread.mutex);
  if (thread.counts.empty()) used_thread_mask_ |= 1U << index;
  thread.counts[name] += increment;
}

std::map<std::string_view, uint64_t> EventCounts::get_event_counts() const {
  std::map<std::string_view, uint64_t> sums;
  visit_counts([&](const auto& counts) {
    for (const auto& [name, count] : counts) sums[name] += count;
  });
  return sums;
}

uint64_t EventCounts::get_event_count(std::string_view name) const {
  uint64_t sum = 0;
  visit_counts([&](const auto& counts) {
    if (const auto entry = counts.find(name); entry != counts.end()) sum += entry->second;
  });
  return sum;
}

size_t EventCounts::count_event_names() const {
  size_t sum = 0;
  visit_counts([&](const auto& counts) { sum += counts.size(); });
  return sum;
}

}  // namespace strew
