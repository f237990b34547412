// An ordered map from chunk serials, in which a lookup misses the CPU's cache once instead of once per level of a tree.
//
// Serials are nearly consecutive, so each aligned group of them has one bitmap and one array of the values present.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <bit>
#include <vector>

#include "runtime/task.h"

namespace strew {

// Above every serial.
inline constexpr uint64_t kSerialLimit = UINT64_MAX;

// Any change invalidates pointers to the values.
template <typename Value>
class SerialMap {
 public:
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  bool contains(uint64_t serial) const {
    const auto group = groups_.find(serial / kGroupSize);
    return group != groups_.end() && group->second.contains(serial % kGroupSize);
  }
  // Returns null for an absent serial.
  Value* find(uint64_t serial) {
    const auto group = groups_.find(serial / kGroupSize);
    if (group == groups_.end() || !group->second.contains(serial % kGroupSize)) return nullptr;
    return &group->second.values[group->second.get_rank(serial % kGroupSize)];
  }

  // Returns the serial's value, which is initialized from arguments if it was absent.
  template <typename... Arguments>
  Value& find_or_insert(uint64_t serial, Arguments&&... arguments) {
    if (Value* value = find(serial)) return *value;
    Group& group = groups_[serial / kGroupSize];
    if (group.values.empty()) group_keys_.insert(serial / kGroupSize);
    ++size_;
    return *group.values.insert(group.flip_bit(serial % kGroupSize), Value{std::forward<Arguments>(arguments)...});
  }

  // Returns whether the serial was present.
  bool erase(uint64_t serial) {
    if (!contains(serial)) return false;
    Group& group = groups_[serial / kGroupSize];
    group.values.erase(group.flip_bit(serial % kGroupSize));
    --size_;
    if (group.values.empty()) erase_group(serial / kGroupSize);
    return true;
  }

  // Calls visit(value) for up to max_count serials from first_serial to end_serial, and returns the serial at which it
  // stopped. visit must not change the map.
  uint64_t visit_values(uint64_t first_serial, uint64_t end_serial, size_t max_count, auto&& visit) const {
    for (auto key = group_keys_.lower_bound(first_serial / kGroupSize); key != group_keys_.end(); ++key) {
      const Group& group = groups_.at(*key);
      for (size_t word = 0, rank = 0; word < kWordCount; ++word) {
        for (uint64_t bits = group.words[word]; bits != 0; bits &= bits - 1, ++rank) {
          const uint64_t serial = *key * kGroupSize + 64 * word + std::countr_zero(bits);
          if (serial < first_serial) continue;
          if (serial >= end_serial || max_count-- == 0) return std::min(serial, end_serial);
          visit(group.values[rank]);
        }
      }
    }
    return end_serial;
  }

  // Visits, in order and with suspensions, every value that stays in the map throughout the call.
  Task<> visit_gradually(auto visit, size_t values_per_step = kValuesPerStep) const {
    for (uint64_t serial = visit_values(0, kSerialLimit, values_per_step, visit); serial != kSerialLimit;
         serial = visit_values(serial, kSerialLimit, values_per_step, visit)) {
      co_await yield_to_io();
    }
  }

  // Empties the map without holding the event loop.
  Task<> free_memory() {
    for (size_t freed_count = 0; !empty();) {
      freed_count += erase_group(*group_keys_.begin());
      if (freed_count < kValuesPerStep) continue;
      freed_count = 0;
      co_await yield_to_io();
    }
  }

 private:
  static constexpr size_t kWordCount = 4;
  static constexpr size_t kGroupSize = 64 * kWordCount;
  static constexpr size_t kValuesPerStep = 2048;

  struct Group {
    bool contains(size_t index) const { return (words[index / 64] >> index % 64 & 1) != 0; }
    size_t get_rank(size_t index) const {
      return word_ranks[index / 64] + std::popcount(words[index / 64] & ((uint64_t{1} << index % 64) - 1));
    }
    // Returns the position of the bit's value.
    auto flip_bit(size_t index) {
      words[index / 64] ^= uint64_t{1} << index % 64;
      for (size_t word = index / 64 + 1; word < kWordCount; ++word) word_ranks[word] += contains(index) ? 1 : -1;
      return values.begin() + static_cast<ptrdiff_t>(get_rank(index));
    }

    std::array<uint64_t, kWordCount> words{};
    std::array<uint8_t, kWordCount> word_ranks{};  // The number of bits in the words before each.
    std::vector<Value> values;
  };

  // Returns the number of its values.
  size_t erase_group(uint64_t key) {
    const size_t value_count = groups_.extract(key).mapped().values.size();
    group_keys_.erase(key);
    size_ -= value_count;
    return value_count;
  }

  absl::flat_hash_map<uint64_t, Group> groups_;
  absl::btree_set<uint64_t> group_keys_;
  size_t size_ = 0;
};

}  // namespace strew
