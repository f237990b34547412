#include "volume/journal_budget.h"

#include <algorithm>

#include "erasure/geometry.h"
#include "protocol/space_reserve.h"

namespace strew {
namespace {

constexpr uint64_t kMinWindowBytes = 64 * kKiB;
constexpr uint64_t kInitialWindowBytes = 384 * kKiB;
// A smaller batch would be coded 3+9.
constexpr uint64_t kMinCarryWindowBytes = 128 * kKiB;
constexpr uint64_t kInitialCarryWindowBytes = 256 * kKiB;
constexpr double kMinRecoveredFreeFraction = 0.05;

}  // namespace

JournalBudget::JournalBudget()
    : window_(kMinWindowBytes, kInitialWindowBytes), carry_window_(kMinCarryWindowBytes, kInitialCarryWindowBytes) {}

void JournalBudget::record_adoption(uint64_t last_sequence, uint64_t size_bytes) {
  adoptions_.emplace_back(last_sequence, size_bytes);
  adopted_bytes_ += size_bytes;
}

void JournalBudget::record_trimmed_block(bool is_cluster_full) {
  trimmed_block_bytes_ = is_cluster_full ? trimmed_block_bytes_ + kBlockBytes : 0;
}

void JournalBudget::update_limits(const Inputs& inputs) {
  const auto get_reserve = [&](wire::TrafficClass traffic_class) {
    return static_cast<double>(get_reserved_bytes(inputs.disk_capacity_bytes, traffic_class));
  };
  // Returns the length of each journal at which all together take disk_bytes of a disk.
  const auto get_share = [&](double disk_bytes, uint64_t extra_bytes = 0) {
    const double length_bytes = disk_bytes * kDataFragmentCount / std::max(inputs.journals_per_disk, 1.0);
    return static_cast<uint64_t>(
        std::clamp(length_bytes, 1.0, static_cast<double>(inputs.max_length_bytes + extra_bytes)));
  };
  if (inputs.free_fraction >= kMinRecoveredFreeFraction) trimmed_block_bytes_ = 0;
  const double flushable_bytes = inputs.free_fraction * static_cast<double>(inputs.disk_capacity_bytes) +
                                 get_reserve(wire::TRAFFIC_CLIENT) - get_reserve(wire::TRAFFIC_FLUSH);
  length_limit_ = std::max(get_share(flushable_bytes / 2), std::min(inputs.min_length_bytes, inputs.max_length_bytes));
  for (; !adoptions_.empty() && adoptions_.front().first < inputs.truncation; adoptions_.pop_front()) {
    adopted_bytes_ -= adoptions_.front().second;
  }
  // The quarter is for headers, padding and markers.
  admission_limit_ = std::max(length_limit_, get_share(flushable_bytes / 2, adopted_bytes_ / 4 * 5));
  carry_window_.set_max_bytes(inputs.max_window_bytes);
  const double unacknowledged_bytes = (get_reserve(wire::TRAFFIC_FLUSH) - get_reserve(wire::TRAFFIC_GC)) / 4;
  window_.set_max_bytes(std::min(get_share(unacknowledged_bytes), inputs.max_window_bytes));
}

}  // namespace strew
