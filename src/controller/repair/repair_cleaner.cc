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
// The disks of a group share one scan of the map.
constexpr size_t kMaxPeriodicGroupCount = 256;

}  // namespace

// With all disks, it takes 56 bytes per range.
struct RepairCleaner::MapScan {
  struct Disk {
    bool is_scanned = false;
    bool has_uncommitted_move = false;
    std::vector<uint32_t> range_indexes;  // Of the ranges whose layout or former_homes have it. Ascending.
  };

  const Disk& get_disk(DiskId id) const { return disks[std::to_underlying(id)]; }

  // The intervals in which the disk is no home.
  std::vector<Interval> list_gaps(DiskId id) const {
    std::vector<Interval> gaps;
    size_t first_index = 0;
    const auto add_gaps_before = [&](size_t end_index) {
      for (; first_index < end_index; first_index += kMaxRangesPerInterval) {
        const size_t last_index = std::min(first_index + kMaxRangesPerInterval, end_index) - 1;
        gaps.push_back({ranges[first_index].first, ranges[last_index].last});
      }
      first_index = end_index + 1;
    };
    for (const uint32_t index : get_disk(id).range_indexes) add_gaps_before(index);
    add_gaps_before(ranges.size());
    return gaps;
  }

  uint64_t map_version = 0;  // From before the scan.
  std::vector<Interval> ranges;
  std::vector<Disk> disks;  // By ID.
};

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
    const auto is_disk_reachable = [this](DiskId disk) { return is_reachable(context_.disks.get_disk(disk)); };
    std::vector<DiskId> disks;
    std::ranges::copy_if(due_disks_, std::back_inserter(disks), is_disk_reachable);
    if (disks.empty()) continue;
    for (const DiskId disk : disks) due_disks_.erase(disk);
    const MapScan scan = co_await scan_map(disks);
    for (const DiskId disk : disks) {
      if (context_.is_leader_busy()) co_await context_.yield_to_requests();
      if (is_disk_reachable(disk) && co_await clean_disk(disk, scan)) continue;
      context_.runtime.count_event("repair.cleanup_retried");
      due_disks_.insert(disk);
    }
  }
}

// A stale write can still reach a former home that has restarted since its cleanup, and a rollback can go undetected.
void RepairCleaner::queue_periodic_cleanup() {
  const auto& disks = context_.disk_table.get_disks();
  const TimePoint now = context_.runtime.now();
  const size_t group_count = std::min(disks.size(), kMaxPeriodicGroupCount);
  if (disks.empty() || now - last_periodic_time_ < context_.settings.full_cleanup_period / group_count) return;
  last_periodic_time_ = now;
  const size_t group_index = periodic_index_++ % group_count;
  for (size_t index = 0; const auto& [id, disk] : disks) {
    if (index++ % group_count == group_index && is_reachable(disk)) due_disks_.insert(id);
  }
}

Task<RepairCleaner::MapScan> RepairCleaner::scan_map(const std::vector<DiskId>& disks) {
  context_.runtime.count_event("repair.cleanup_map_scanned");
  MapScan scan{.map_version = context_.placement.get_map().get_version()};
  scan.disks.resize(context_.disks.get_id_limit());
  for (const DiskId disk : disks) scan.disks[std::to_underlying(disk)].is_scanned = true;
  const auto add_home = [&](DiskId id, bool is_former_home) {
    if (std::to_underlying(id) >= scan.disks.size()) return;  // It has joined during the scan.
    MapScan::Disk& disk = scan.disks[std::to_underlying(id)];
    if (!disk.is_scanned) return;
    disk.has_uncommitted_move |= is_former_home;
    const auto range_index = static_cast<uint32_t>(scan.ranges.size());
    if (disk.range_indexes.empty() || disk.range_indexes.back() != range_index) {
      disk.range_indexes.push_back(range_index);
    }
  };
  co_await visit_ranges(context_.placement.get_map(), [&](const Range& range) {
    for (const DiskId disk : range.layout) add_home(disk, /*is_former_home=*/false);
    for (const FormerHome& home : range.former_homes) add_home(home.disk, /*is_former_home=*/true);
    scan.ranges.push_back({range.first, range.last});
  });
  co_return scan;
}

Task<Result<>> RepairCleaner::clean_disk(DiskId disk, const MapScan& scan) {
  // A delayed write could otherwise arrive after the measurement, because an empty interval gets no fence.
  const uint64_t vacated_version = scan.map_version;
  const std::vector<Interval> gaps = scan.list_gaps(disk);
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
  if (scan.get_disk(disk).has_uncommitted_move || due_disks_.contains(disk)) co_return {};
  CO_RETURN_IF_ERROR(co_await clean_own_ranges(disk, scan));
  if (!due_disks_.contains(disk)) markers_.erase(disk);
  co_return {};
}

// A former home of one fragment index may have become the home of another index of the same range.
Task<Result<>> RepairCleaner::clean_own_ranges(DiskId disk, const MapScan& scan) {
  const std::span indexes = scan.get_disk(disk).range_indexes;
  for (size_t start = 0; start < indexes.size(); start += kIntervalsPerRequest) {
    std::vector<Range> ranges;
    for (const uint32_t index : indexes.subspan(start, std::min(kIntervalsPerRequest, indexes.size() - start))) {
      std::ranges::move(list_ranges_in(context_.placement.get_map(), scan.ranges[index]), std::back_inserter(ranges));
    }
    if (std::ranges::any_of(ranges, [](const Range& range) { return !range.former_homes.empty(); })) {
      due_disks_.insert(disk);
      co_return {};
    }
    CO_RETURN_IF_ERROR(co_await drop_fragments(disk, ranges));
  }
  co_return {};
}

// If the disk has become a home in the interval since the scan, the drop leaves the fragments of its own index.
Task<Result<>> RepairCleaner::clean_interval(DiskId disk, Interval interval) {
  const std::vector<Interval> intervals = {interval};
  CO_ASSIGN_OR_RETURN(const auto usages, co_await measure_intervals(context_, disk, intervals, true, kRequestTimeout));
  std::vector<Range> ranges;
  for (const MeasuredFragment& chunk : usages.front().chunks) {
    const Range range = *context_.placement.get_map().find_range(chunk.position);
    if (!ranges.empty() && ranges.back().first == range.first) continue;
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
