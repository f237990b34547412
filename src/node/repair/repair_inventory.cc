#include "node/repair/repair_inventory.h"

#include <algorithm>
#include <ranges>

#include "protocol/conversions.h"
#include "protocol/node_methods.h"

namespace strew {
namespace {

// A Clay repair without one survivor reads up to three times as much, so a late listing is given a generous time.
constexpr int kStragglerFactor = 4;

struct DiskListing {
  DiskId disk{};
  std::vector<std::pair<Chunk, FragmentSet>> entries;
  std::vector<ChunkId> deleted_chunks;
  bool is_superseded = false;
};

Result<> append_page(const wire::FenceRangeResponse& page, const Range& range, DiskListing& listing) {
  for (const wire::FenceRangeResponse::Entry& entry : page.entries()) {
    ASSIGN_OR_RETURN(const Chunk chunk, from_wire(entry.chunk()));
    const bool is_ascending = listing.entries.empty() || listing.entries.back().first.id < chunk.id;
    if (!is_ascending || chunk.id.position < range.first || chunk.id.position > range.last) {
      return make_error(ErrorCode::kInvalidArgument, "disk {} listed a chunk out of order or range", listing.disk);
    }
    listing.entries.emplace_back(chunk, entry.fragment_mask());
  }
  for (const wire::ChunkId& id : page.deleted_chunks()) listing.deleted_chunks.push_back(from_wire(id));
  if (page.has_more() && page.entries().empty()) {
    return make_error(ErrorCode::kInvalidArgument, "disk {} listed an empty page that is not the last", listing.disk);
  }
  return {};
}

Task<Result<DiskListing>> fence_and_list_disk(RepairContext& context, const Range& range, const wire::DiskInfo& disk) {
  const RepairSettings& settings = context.get_settings();
  const Duration timeout = context.try_avoid_disk(disk) ? settings.suspect_fence_timeout : settings.fence_timeout;
  DiskListing listing{.disk = DiskId{disk.id()}};
  wire::FenceRangeRequest request;
  request.set_disk(disk.id());
  *request.mutable_range() = to_wire(range);
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto page,
                        co_await context.get_rpc().call(kFenceRange, disk.address(), request,
                                                        {.timeout = timeout, .channel = Channel::kBackground}));
    listing.is_superseded = page.body.has_newer_range();
    CO_RETURN_IF_ERROR(append_page(page.body, range, listing));
    if (listing.is_superseded || !page.body.has_more()) co_return listing;
    *request.mutable_list_after() = to_wire(listing.entries.back().first.id);
  }
}

}  // namespace

std::set<DiskId> list_homes(const Range& range) {
  std::set<DiskId> homes(range.layout.begin(), range.layout.end());
  for (const FormerHome& home : range.former_homes) homes.insert(home.disk);
  return homes;
}

// Decoding needs 8 indexes with a fenced home. The range does not record which homes formed a layout together, so only
// an index whose homes are all fenced counts for every layout since the last commit. Five such indexes keep a writer
// with an older layout from reaching 10 fragments, and list every chunk that has 8.
bool has_fence_quorum(const Range& range, const std::set<DiskId>& fenced_disks) {
  FragmentSet any_home_fenced;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    any_home_fenced[index] = fenced_disks.contains(range.layout[index]);
  }
  FragmentSet all_homes_fenced = any_home_fenced;
  for (const FormerHome& home : range.former_homes) {
    if (fenced_disks.contains(home.disk)) {
      any_home_fenced.set(home.fragment_index);
    } else {
      all_homes_fenced.reset(home.fragment_index);
    }
  }
  return any_home_fenced.count() >= kDataFragmentCount && all_homes_fenced.count() > kParityFragmentCount;
}

Task<Result<RangeInventory>> fence_and_list(RepairContext& context, const Range& range, const DiskDirectory& disks,
                                            FragmentSet optional_members, bool includes_all_disks) {
  const TimePoint start_time = context.get_runtime().now();
  std::map<DiskId, bool> pending;  // Whether each is optional.
  std::set<DiskId> fenced_disks;
  std::vector<DiskListing> listings;
  Condition answered;
  TaskScope calls(co_await get_executor());
  for (const DiskId home : list_homes(range)) {
    const auto disk = disks.find(home);
    if (disk == disks.end() || (disk->second.state() == wire::DISK_FAILED && !includes_all_disks)) continue;
    const size_t index = std::ranges::find(range.layout, home) - range.layout.begin();
    const bool is_optional =
        !includes_all_disks && (index < kFragmentCount ? optional_members.test(index) : optional_members.any());
    if (is_optional && context.is_impaired(disk->second)) continue;
    pending[home] = is_optional;
    calls.spawn([&, disk]() -> Task<> {
      if (Result<DiskListing> listing = co_await fence_and_list_disk(context, range, disk->second)) {
        fenced_disks.insert(disk->first);
        listings.push_back(std::move(*listing));
      }
      pending.erase(disk->first);
      answered.notify_all();
    });
  }
  TimePoint deadline = kNoDeadline;
  while (!pending.empty()) {
    if (deadline == kNoDeadline && std::ranges::all_of(pending | std::views::values, std::identity()) &&
        has_fence_quorum(range, fenced_disks)) {
      const TimePoint now = context.get_runtime().now();
      deadline = now + kStragglerFactor * (now - start_time) + context.get_settings().suspect_fence_timeout;
    }
    if (!co_await answered.wait(deadline)) break;
  }
  for (const DiskId disk : pending | std::views::keys) {
    context.get_runtime().count_event("repair.listing_abandoned");
    context.record_unreachable_disk(disks.at(disk), start_time);
  }

  RangeInventory inventory{.fenced_disks = std::move(fenced_disks)};
  for (const DiskListing& listing : listings) {
    if (listing.is_superseded) {
      co_return make_error(ErrorCode::kConflict, "disk {} has seen a range version above {}", listing.disk,
                           range.version);
    }
    for (const auto& [chunk, fragments] : listing.entries) {
      ChunkInventory& entry = inventory.chunks.try_emplace(chunk.id, chunk).first->second;
      entry.holders.emplace_back(listing.disk, fragments);
    }
  }
  for (const DiskListing& listing : listings) {
    for (const ChunkId& id : listing.deleted_chunks) inventory.chunks.erase(id);
  }
  co_return inventory;
}

}  // namespace strew
