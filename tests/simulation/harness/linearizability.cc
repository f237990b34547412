#include "tests/simulation/harness/linearizability.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <string>
#include <utility>

namespace strew {
namespace {

using Kind = BlockOperation::Kind;

bool covers_sector(const BlockOperation& operation, size_t sector) {
  return (operation.sector_mask >> sector & 1) != 0;
}

SectorValues apply_write(SectorValues values, const BlockOperation& operation) {
  for (size_t sector = 0; sector < kSectorsPerBlock; ++sector) {
    if (covers_sector(operation, sector)) values[sector] = operation.values[sector];
  }
  return values;
}

uint32_t get_written_value(const BlockOperation& write) { return std::ranges::max(apply_write({}, write)); }

std::string describe_operation(const BlockOperation& operation) {
  static constexpr std::array kNames{"read", "acknowledged write", "failed write"};
  return fmt::format("\n  request={} {} start={} end={} sector_mask={:#04x} values={}", operation.request_id,
                     kNames[std::to_underlying(operation.kind)], operation.start, operation.end, operation.sector_mask,
                     apply_write({}, operation));
}

// A depth-first search for a valid order, which visits each (set of ordered operations, block value) once.
class OrderSearch {
 public:
  explicit OrderSearch(const std::vector<BlockOperation>& history) : history_(history) {}

  Result<> run() {
    stack_.push_back({std::vector<bool>(history_.size()), {}});
    while (!stack_.empty()) {
      const State state = std::move(stack_.back());
      stack_.pop_back();
      const uint64_t deadline = get_deadline(state);
      if (deadline == kNoEnd) return {};
      if (deadline > latest_deadline_) latest_deadline_ = deadline;
      push_successors(state, deadline);
    }
    return make_error(ErrorCode::kDataLoss, "no valid order for the operation with end={}:{}", latest_deadline_,
                      describe_conflict());
  }

 private:
  using State = std::pair<std::vector<bool>, SectorValues>;  // Which operations are ordered, and the resulting value.
  static constexpr uint64_t kNoEnd = UINT64_MAX;

  // The earliest response among the operations not yet ordered. The next operation must start before it.
  uint64_t get_deadline(const State& state) const {
    uint64_t deadline = kNoEnd;
    for (size_t index = 0; index < history_.size() && history_[index].start < deadline; ++index) {
      if (!state.first[index] && history_[index].kind != Kind::kFailedWrite) {
        deadline = std::min(deadline, history_[index].end);
      }
    }
    return deadline;
  }

  void push_successors(const State& state, uint64_t deadline) {
    std::vector<size_t> writes;
    for (size_t index = 0; index < history_.size() && history_[index].start < deadline; ++index) {
      if (state.first[index]) continue;
      if (history_[index].kind != Kind::kRead) {
        writes.push_back(index);
      } else if (apply_write(state.second, history_[index]) == state.second) {
        // Ordering a matching read at once excludes no valid order.
        push_successor(state, index);
        return;
      }
    }
    // The top of the stack becomes the acknowledged write with the earliest response, the likeliest to be next.
    std::ranges::sort(writes, std::greater(), [this](size_t index) {
      return std::pair(history_[index].kind == Kind::kFailedWrite, history_[index].end);
    });
    for (const size_t index : writes) push_successor(state, index);
  }

  void push_successor(State state, size_t index) {
    const BlockOperation& operation = history_[index];
    for (size_t earlier = 0; operation.kind == Kind::kAcknowledgedWrite && earlier < index; ++earlier) {
      const BlockOperation& failed = history_[earlier];
      if (state.first[earlier] || failed.end > operation.start || (failed.sector_mask & operation.sector_mask) == 0) {
        continue;
      }
      // A failed write of data is in the history only if a read saw it, so it has to be ordered first.
      if (get_written_value(failed) != 0) return;
      state.first[earlier] = true;
    }
    state.first[index] = true;
    state.second = apply_write(state.second, operation);
    if (visited_.insert(state).second) stack_.push_back(std::move(state));
  }

  std::string describe_conflict() const {
    constexpr ptrdiff_t kMaxListedCount = 16;
    const auto last = std::ranges::lower_bound(history_, latest_deadline_, {}, &BlockOperation::start);
    std::string text;
    for (auto operation = history_.begin(); operation != last; ++operation) {
      if (last - operation <= kMaxListedCount || operation->end >= latest_deadline_) {
        text += describe_operation(*operation);
      }
    }
    return text;
  }

  const std::vector<BlockOperation>& history_;
  std::vector<State> stack_;
  absl::flat_hash_set<State> visited_;
  uint64_t latest_deadline_ = 0;
};

}  // namespace

Result<> check_block_history(std::vector<BlockOperation> history) {
  absl::flat_hash_set<uint32_t> read_values{0};
  for (const BlockOperation& operation : history) {
    if (operation.kind != Kind::kRead) continue;
    for (const uint32_t value : apply_write({}, operation)) read_values.insert(value);
  }
  std::erase_if(history, [&](const BlockOperation& operation) {
    return operation.kind == Kind::kFailedWrite && !read_values.contains(get_written_value(operation));
  });
  std::ranges::sort(history, {}, &BlockOperation::start);
  return OrderSearch(history).run();
}

}  // namespace strew
