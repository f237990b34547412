#include "placement/initial_map.h"

#include <algorithm>
#include <limits>

#include "placement/shares.h"

namespace strew {
namespace {

// With 24 ranges per machine on each disk, a failed disk shares about 260 ranges with each other machine, which evens
// out the reads of a rebuild.
constexpr uint64_t kRangesPerDiskPerMachine = 24;
constexpr uint64_t kMinBytesPerRange = kMiB / 2;
constexpr uint64_t kMinRangesPerDisk = 16;
constexpr float kLoadBound = 1.005F;
// An upper bound alone would leave the whole shortfall on the disks with the shortest arcs, so probes are compared.
constexpr uint32_t kMinProbeCount = 3;
constexpr uint32_t kMaxProbeCount = 128;

}  // namespace

uint32_t choose_range_count(const Ring& ring, uint32_t max_ranges_per_disk) {
  const uint64_t disk_count = ring.get_disks().size();
  uint64_t total_bytes = 0;
  for (const RingDisk& disk : ring.get_disks()) total_bytes += disk.weight;
  const uint64_t capacity_limit = std::max(kMinRangesPerDisk, total_bytes / disk_count / kMinBytesPerRange);
  const uint64_t ranges_per_disk =
      std::min({uint64_t{max_ranges_per_disk}, capacity_limit, kRangesPerDiskPerMachine * ring.get_machine_count()});
  return static_cast<uint32_t>(std::max<uint64_t>(1, divide_rounding_up(ranges_per_disk * disk_count, kFragmentCount)));
}

InitialMapBuilder::InitialMapBuilder(const Ring& ring, uint32_t range_count, uint32_t set_count)
    : ring_(ring), range_count_(range_count), last_range_indexes_(ring.get_machine_count(), UINT32_MAX) {
  if (set_count != 0) set_layouts_.emplace(ring, set_count);
  const std::vector<double> shares = compute_disk_shares(ring);
  for (uint32_t index = 0; index < shares.size(); ++index) {
    loads_.push_back({.share = static_cast<float>(shares[index]), .machine_index = ring.get_machine_index(index)});
  }
}

Range InitialMapBuilder::build_next_range() {
  const uint64_t end_index = uint64_t{next_index_} + 1;
  Range range{.first = static_cast<RingPosition>(next_index_ * kRingPositionCount / range_count_),
              .last = static_cast<RingPosition>(end_index * kRingPositionCount / range_count_ - 1),
              .version = end_index,
              .layout = set_layouts_ ? set_layouts_->build_next_layout() : draw_layout()};
  ++next_index_;
  return range;
}

Layout InitialMapBuilder::draw_layout() {
  Layout layout;
  machines_.fill(MachineId{});
  const Ring::ProbeBatch candidates = ring_.probe_disks(next_index_);
  for (size_t step = 0; step < kFragmentCount; ++step) {
    // The last choices are the most constrained. The rotation spreads them over data and parity fragments.
    const size_t fragment_index = (step + next_index_) % kFragmentCount;
    const uint32_t disk_index = choose_disk(fragment_index, candidates[fragment_index]);
    layout[fragment_index] = ring_.get_disks()[disk_index].id;
    machines_[fragment_index] = ring_.get_disks()[disk_index].machine;
    ++loads_[disk_index].range_count;
    last_range_indexes_[loads_[disk_index].machine_index] = next_index_;
  }
  return layout;
}

// The bound grows with the map, so that every prefix is balanced and the last ranges still have many candidates.
uint32_t InitialMapBuilder::choose_disk(size_t fragment_index, std::span<const uint32_t> first_candidates) const {
  const float bound_per_share = kLoadBound * static_cast<float>(next_index_ + 1);
  const auto get_excess = [&](const DiskLoad& load) {
    if (last_range_indexes_[load.machine_index] == next_index_ ||
        (ring_.has_rack_limit() &&
         !ring_.is_within_rack_limit(ring_.get_disks()[&load - loads_.data()].machine, machines_))) {
      return std::numeric_limits<float>::infinity();
    }
    return static_cast<float>(load.range_count) - load.share * bound_per_share;
  };
  uint32_t best = first_candidates[0];
  float best_excess = get_excess(loads_[best]);
  for (uint32_t attempt = 1; attempt < kMaxProbeCount; ++attempt) {
    const uint32_t candidate = attempt < first_candidates.size()
                                   ? first_candidates[attempt]
                                   : ring_.probe_disk(next_index_, fragment_index, attempt);
    const float excess = get_excess(loads_[candidate]);
    best = excess < best_excess ? candidate : best;
    best_excess = std::min(best_excess, excess);
    if (attempt + 1 >= kMinProbeCount && best_excess < 0) return best;
  }
  return static_cast<uint32_t>(std::ranges::min_element(loads_, {}, get_excess) - loads_.begin());
}

}  // namespace strew
