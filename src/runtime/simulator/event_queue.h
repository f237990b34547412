// Simulated time, the pending events, the seeded random source and the trace hash, shared by all simulated parts.
//
// Invariants:
// - Events run in the order of their times, and in scheduling order at equal times.
// - Random values depend only on the seed, not on the standard library.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <functional>
#include <utility>
#include <vector>

#include "base/buffer.h"
#include "base/units.h"

namespace strew {

struct DurationRange {
  Duration min{};
  Duration max{};
};

// The SplitMix64 generator.
class SeededRandom {
 public:
  explicit SeededRandom(uint64_t seed) : state_(seed) {}

  uint64_t generate() {
    uint64_t value = state_ += 0x9e3779b97f4a7c15;
    value = (value ^ (value >> 30U)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27U)) * 0x94d049bb133111eb;
    return value ^ (value >> 31U);
  }
  uint64_t generate_below(uint64_t limit) { return generate() % limit; }
  // Both bounds are inclusive.
  uint64_t generate_between(uint64_t min, uint64_t max) { return min + generate_below(max - min + 1); }
  bool generate_bool(double probability) { return static_cast<double>(generate() >> 11U) * 0x1p-53 < probability; }
  Duration generate_duration(DurationRange range) {
    return Duration(generate_between(range.min.count(), range.max.count()));
  }
  void fill(MutableBytes destination) {
    for (size_t offset = 0; offset < destination.size(); offset += sizeof(uint64_t)) {
      const uint64_t value = generate();
      std::memcpy(&destination[offset], &value, std::min(sizeof(value), destination.size() - offset));
    }
  }
  auto& choose_element(auto& elements) { return elements[generate_below(elements.size())]; }
  void shuffle(auto& elements) {
    for (size_t count = elements.size(); count > 1; --count) {
      std::swap(elements[count - 1], elements[generate_below(count)]);
    }
  }

 private:
  uint64_t state_;
};

class EventQueue {
 public:
  explicit EventQueue(uint64_t seed) : random_(seed) {}

  // The true time since the simulation began. No process can read it.
  Duration get_time() const { return time_; }
  Duration get_next_event_time() const { return events_.empty() ? Duration::max() : events_.front().time; }
  SeededRandom& get_random() { return random_; }

  void schedule(Duration delay, std::function<void()> action) {
    events_.push_back({time_ + delay, next_sequence_++, std::move(action)});
    std::ranges::push_heap(events_, is_later);
  }

  // Sets the time and runs the events that are due.
  void advance_to(Duration time) {
    time_ = time;
    while (get_next_event_time() <= time_) {
      std::ranges::pop_heap(events_, is_later);
      const std::function<void()> action = std::move(events_.back().action);
      events_.pop_back();
      action();
    }
  }

  // Adds the current time and the value to the trace hash.
  void record_trace(uint64_t value) {
    for (const uint64_t word : {static_cast<uint64_t>(time_.count()), value}) {
      trace_hash_ = (std::rotl(trace_hash_, 23) ^ word) * 0x9e3779b97f4a7c15;
    }
  }
  uint64_t get_trace_hash() const { return trace_hash_; }

 private:
  struct ScheduledEvent {
    Duration time;
    uint64_t sequence;
    std::function<void()> action;
  };

  static bool is_later(const ScheduledEvent& left, const ScheduledEvent& right) {
    return std::pair(left.time, left.sequence) > std::pair(right.time, right.sequence);
  }

  SeededRandom random_;
  Duration time_{};
  uint64_t next_sequence_ = 0;
  uint64_t trace_hash_ = 0;
  std::vector<ScheduledEvent> events_;
};

}  // namespace strew
