#include "controller/repair/source_balancer.h"

#include <algorithm>

#include "erasure/geometry.h"

namespace strew {

FragmentSet SourceBalancer::choose_avoided_sources(const Range& range, const DiskIndex& disks, uint64_t stored_bytes,
                                                   double read_amplification) {
  const RangeAssessment assessment = assess_range(range, disks);
  if (assessment.rebuilding.none()) return {};
  const auto get_source_bytes = [&](size_t index) -> uint64_t& {
    return source_bytes_[disks.get_disk(range.layout[index]).machine];
  };
  std::vector<std::pair<uint64_t, size_t>> sources;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if ((assessment.reachable & ~assessment.impaired & ~assessment.moving)[index])
      sources.emplace_back(get_source_bytes(index), index);
  }
  std::ranges::sort(sources);
  // The Clay chunks of a range read a quarter of all 11 survivors, whatever the advice.
  const double clay_share = sources.size() < kFragmentCount - 1
                                ? 0
                                : (kReedSolomonReadAmplification - read_amplification) /
                                      (kReedSolomonReadAmplification - kClayReadAmplification);
  FragmentSet avoided;
  for (size_t rank = 0; rank < sources.size(); ++rank) {
    avoided[sources[rank].second] = rank >= kDataFragmentCount;
    const double read_share = clay_share / 4 + (rank < kDataFragmentCount ? 1 - clay_share : 0);
    get_source_bytes(sources[rank].second) += static_cast<uint64_t>(read_share * static_cast<double>(stored_bytes));
  }
  return avoided;
}

}  // namespace strew
