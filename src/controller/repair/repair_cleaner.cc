#include "controller/repair/repair_cleaner.h"

#include <algorithm>
#include <vector>

#include "protocol/conversions.h"
#include "protocol/node_methods.h"

namespace strew {
namespace {

// These bound the size of a request and of a listing.
constexpr size_t kMaxRangesPerInterval = 256;
constexpr size_t kIntervalsPerRequest = 256;
constexpr Duration kRequestTimeout = 10s;

bool is_former_home(const Range& range, DiskId disk) {
  return std::ranges::count(range.former_homes, disk, &FormerHome::disk) != 0;
}

bool is_home(const Range& range, DiskId disk) {
  return std::ranges::count(range.layout, disk) != 0 || is_former_home(range, disk);
}

}  // namespace

RepairCleaner::RepairCleaner(const PlacementContext& context)
    : context_(context),
      markers_(context.store, "placement/cleanup/"),
      last_periodic_time_(context.runtime.now()),
      periodic_index_(context.runtime.generate_random()) {}

Task<Result<>> RepairCleaner::load() {
  CO_RETURN_IF_ERROR(co_await markers_.load());
  due_disks_ = markers_.get_disks();
  co_return {};
}

void RepairCleaner::mark_former_home(DiskId disk) {
  markers_.insert(disk);
  due_disks_.insert(disk);
}

Task<> RepairCleaner::run() {
  for (;;) {
    co_await sleep_for(context_.settings.cleanup_interval);
    queue_periodic_cleanup();
    const std::vector<DiskId> disks(due_disks_.begin(), due_disks_.end());
    for (const DiskId disk : disks) {
      if (!is_reachable(context_.disks.get_disk(disk))) continue;
      due_disks_.erase(disk);
      if (co_await clean_disk(disk)) continue;
      context_.runtime.count_event("repair.cleanup_retried");
      due_disks_.insert(disk);
    }
  }
}

// A stale write can still reach a former home that has restarted since its cleanup, and a rollback can go undetected.
void RepairCleaner::queue_periodic_cleanup() {
  const auto& disks = context_.disk_table.get_disks();
  const TimePoint now = context_.runtime.now();
  if (disks.empty() || now - last_periodic_time_ < context_.settings.full_cleanup_period / disks.size()) return;
  last_periodic_time_ = now;
  const auto entry = std::next(disks.begin(), static_cast<ptrdiff_t>(periodic_index_++ % disks.size()));
  if (is_reachable(entry->second)) due_disks_.insert(entry->first);
}

Task<Result<>> RepairCleaner::clean_disk(DiskId disk) {
  // A delayed write could otherwise arrive after the measurement, because an empty interval gets no fence.
  const uint64_t vacated_version = context_.placement.get_map().get_version();
  std::vector<Interval> gaps;
  size_t gap_range_count = 0;
  bool has_uncommitted_move = false;
  co_await visit_ranges(context_.placement.get_map(), [&](const Range& range) {
    has_uncommitted_move |= is_former_home(range, disk);
    if (is_home(range, disk)) {
      gap_range_count = 0;
      return;
    }
    if (gap_range_count++ % kMaxRangesPerInterval == 0) gaps.push_back({.first = range.first});
    gaps.back().last = range.last;
  });

  context_.placement.flush();
  CO_RETURN_IF_ERROR(co_await context_.store.sync());
  for (size_t start = 0; start < gaps.size(); start += kIntervalsPerRequest) {
    const std::vector intervals(gaps.begin() + start,
                                gaps.begin() + std::min(gaps.size(), start + kIntervalsPerRequest));
    CO_ASSIGN_OR_RETURN(const auto usages,
                        co_await measure_intervals(context_, disk, intervals, false, kRequestTimeout, vacated_version));
    for (size_t index = 0; index < intervals.size(); ++index) {
      if (usages[index].stored_bytes != 0) CO_RETURN_IF_ERROR(co_await clean_interval(disk, intervals[index]));
    }
  }
  if (has_uncommitted_move || due_disks_.contains(disk)) co_return {};
  CO_RETURN_IF_ERROR(co_await clean_own_ranges(disk));
  if (!due_disks_.contains(disk)) markers_.erase(disk);
  co_return {};
}

// A former home of one fragment index may have become the home of another index of the same range.
Task<Result<>> RepairCleaner::clean_own_ranges(DiskId disk) {
  std::vector<Range> ranges;
  co_await visit_ranges(context_.placement.get_map(), [&](const Range& range) {
    if (!is_home(range, disk)) return;
    if (range.former_homes.empty()) {
      ranges.push_back(range);
    } else {
      due_disks_.insert(disk);
    }
  });
  if (due_disks_.contains(disk)) co_return {};
  for (size_t start = 0; start < ranges.size(); start += kIntervalsPerRequest) {
    const size_t count = std::min(kIntervalsPerRequest, ranges.size() - start);
    CO_RETURN_IF_ERROR(co_await drop_fragments(disk, std::span(ranges).subspan(start, count)));
  }
  co_return {};
}

Task<Result<>> RepairCleaner::clean_interval(DiskId disk, Interval interval) {
  const std::vector<Interval> intervals = {interval};
  CO_ASSIGN_OR_RETURN(const auto usages, co_await measure_intervals(context_, disk, intervals, true, kRequestTimeout));
  std::vector<Range> ranges;
  for (const MeasuredFragment& chunk : usages.front().chunks) {
    const Range range = *context_.placement.get_map().find_range(chunk.position);
    if (is_home(range, disk) || (!ranges.empty() && ranges.back().first == range.first)) continue;
    if (range.former_homes.empty()) {
      ranges.push_back(range);
    } else {
      due_disks_.insert(disk);
    }
  }
  if (ranges.empty()) co_return {};
  co_return co_await drop_fragments(disk, ranges);
}

Task<Result<>> RepairCleaner::drop_fragments(DiskId disk, std::span<const Range> ranges) {
  wire::DropFragmentsRequest request;
  request.set_disk(std::to_underlying(disk));
  for (const Range& range : ranges) *request.add_ranges() = to_wire(range);
  context_.placement.flush();
  CO_RETURN_IF_ERROR(co_await context_.store.sync());
  CO_RETURN_IF_ERROR(
      co_await context_.client.call(kDropFragments, context_.get_address(disk), request, {.timeout = kRequestTimeout}));
  context_.runtime.count_event("repair.range_dropped", ranges.size());
  co_return {};
}

}  // namespace strew
