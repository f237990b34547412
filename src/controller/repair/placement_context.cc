#include "controller/repair/placement_context.h"

#include <algorithm>

#include "protocol/node_methods.h"

namespace strew {

std::vector<Range> list_ranges_in(const PlacementMap& map, Interval interval) {
  std::vector<Range> ranges = {*map.find_range(interval.first)};
  while (ranges.back().last < interval.last) ranges.push_back(*map.find_range(ranges.back().last + 1));
  return ranges;
}

Task<Result<std::vector<IntervalUsage>>> measure_intervals(const PlacementContext& context, DiskId disk,
                                                           std::vector<Interval> intervals, bool includes_chunks,
                                                           Duration timeout, uint64_t vacated_version) {
  wire::MeasureRangesRequest request;
  request.set_disk(std::to_underlying(disk));
  request.set_vacated_version(vacated_version);
  request.set_include_chunks(includes_chunks);
  for (const Interval& interval : intervals) {
    request.add_intervals(interval.first);
    request.add_intervals(interval.last);
  }
  CO_ASSIGN_OR_RETURN(const auto response, co_await context.client.call(kMeasureRanges, context.get_address(disk),
                                                                        request, {.timeout = timeout}));
  std::vector<IntervalUsage> usages(intervals.size());
  for (const wire::MeasureRangesResponse::Usage& message : response.body.usages()) {
    if (message.interval_index() >= usages.size() ||
        message.chunk_positions_size() != message.chunk_stored_bytes_size()) {
      co_return make_error(ErrorCode::kInvalidArgument, "disk {} sent a malformed usage for interval_index {}", disk,
                           message.interval_index());
    }
    IntervalUsage& usage = usages[message.interval_index()];
    usage.stored_bytes = message.stored_bytes();
    usage.chunk_digest = message.chunk_digest();
    usage.fragment_indexes = message.fragment_mask();
    if (message.repair_read_bytes() > 0 && usage.stored_bytes > 0) {
      usage.read_amplification =
          std::clamp(static_cast<double>(message.repair_read_bytes()) / static_cast<double>(usage.stored_bytes),
                     kClayReadAmplification, kReedSolomonReadAmplification);
    }
    for (int index = 0; index < message.chunk_positions_size(); ++index) {
      usage.chunks.push_back({message.chunk_positions(index), message.chunk_stored_bytes(index)});
    }
  }
  co_return usages;
}

}  // namespace strew
