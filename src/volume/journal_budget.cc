#include "volume/journal_budget.h"

#include <algorithm>

#include "erasure/geometry.h"
#include "protocol/space_reserve.h"

namespace strew {
namespace {

constexpr uint64_t kMinWindowBytes = 64 * kKiB;
constexpr uint64_t kInitialWindowBytes = 384 * kKiB;
constexpr double kMinRecoveredFreeFraction = 0.05;

}  // namespace

JournalBudget::JournalBudget() : window_(kMinWindowBytes, kInitialWindowBytes) {}

void JournalBudget::record_trimmed_block(bool is_cluster_full) {
  trimmed_block_bytes_ = is_cluster_full ? trimmed_block_bytes_ + kBlockBytes : 0;
}

void JournalBudget::update_limits(const Inputs& inputs) {
  const auto get_reserve = [&](wire::TrafficClass traffic_class) {
    return static_cast<double>(get_reserved_bytes(inputs.disk_capacity_bytes, traffic_class));
  };
  // Returns the length of each journal at which all together take disk_bytes of a disk.
  const auto get_share = [&](double disk_bytes) {
    const double length_bytes = disk_bytes * kDataFragmentCount / std::max(inputs.journals_per_disk, 1.0);
    return static_cast<uint64_t>(std::clamp(length_bytes, 1.0, static_cast<double>(inputs.max_length_bytes)));
  };
  if (inputs.free_fraction >= kMinRecoveredFreeFraction) trimmed_block_bytes_ = 0;
  const double flushable_bytes = inputs.free_fraction * static_cast<double>(inputs.disk_capacity_bytes) +
                                 get_reserve(wire::TRAFFIC_CLIENT) - get_reserve(wire::TRAFFIC_FLUSH);
  length_limit_ = std::max(get_share(flushable_bytes / 2), std::min(inputs.min_length_bytes, inputs.max_length_bytes));
  const double unacknowledged_bytes = (get_reserve(wire::TRAFFIC_FLUSH) - get_reserve(wire::TRAFFIC_GC)) / 4;
  window_.set_max_bytes(std::min(get_share(unacknowledged_bytes), inputs.max_window_bytes));
}

}  // namespace strew
