#include "controller/view/view_publisher.h"

#include <algorithm>
#include <set>

#include "protocol/conversions.h"

namespace strew {
namespace {

// An entry is one encoded disk or range, of about 45 bytes. So large replies take about 2 Gb/s.
constexpr Duration kTimePerEntry = 150ns;
constexpr Duration kMaxBurstTime = 200ms;
constexpr uint64_t kMaxUnmeteredEntryCount = 256;
// Encoding a range costs as much as sending this many entries.
constexpr uint64_t kEncodingCost = 4;
constexpr uint64_t kRecentPageCount = 16;
// Relays are used if the leader would otherwise send more ranges than this, were all gateways as far behind.
constexpr uint64_t kMaxDirectRangeCount = 4'000'000;
// The last page is relayed too, up to a multiple of this. From the leader it would be 1.5 GB for 8,000 gateways.
constexpr uint64_t kRelayedVersionStep = 64;
// A relay sends the whole disk table, so it is not used for less than this part.
constexpr size_t kRelayedDiskTableDivisor = 8;
constexpr Duration kRelayedDiskCursorLifetime = 1s;
// A gateway connects to one machine of each group. It is the square root of the largest cluster.
constexpr size_t kRelayGroupCount = 32;

std::string encode_ranges(std::span<const Range> ranges) {
  wire::ClusterViewChanges changes;
  for (const Range& range : ranges) *changes.add_ranges() = to_wire(range);
  return changes.SerializeAsString();
}

}  // namespace

wire::GetClusterViewResponse ViewPublisher::get_changes(const wire::GetClusterViewRequest& request,
                                                        size_t journal_count) {
  wire::GetClusterViewResponse response;
  response.set_term(term_);
  response.set_journal_count(journal_count);
  const bool has_cursor = request.term() == term_;
  response.set_needs_disk_digests(!has_cursor && request.term() != 0 && request.disk_digests().empty());
  if (response.needs_disk_digests()) return response;
  const DiskFeed& feed = disks_.get_feed();
  const std::vector<uint32_t> disk_ids =
      has_cursor ? feed.list_changed_disks(request.disk_cursor()) : feed.list_differing_disks(request.disk_digests());
  if (relay_disks(request, disk_ids.size(), response)) return response;
  response.set_is_deferred(!admit_entries(disk_ids.size()));
  if (response.is_deferred()) return response;
  feed.fill_response(disk_ids, response);
  add_ranges(request.range_version(), response);
  return response;
}

// Returns whether the response now refers the gateway to a relay.
bool ViewPublisher::relay_disks(const wire::GetClusterViewRequest& request, size_t disk_count,
                                wire::GetClusterViewResponse& response) {
  const DiskFeed& feed = disks_.get_feed();
  if (!request.accepts_relayed_disks() ||
      disk_count * std::max(1U, response.journal_count()) <= max_direct_disk_count_ ||
      disk_count * kRelayedDiskTableDivisor < feed.get_id_limit()) {
    return false;
  }
  if (runtime_.now() >= relayed_disk_expiry_) {
    relayed_disk_expiry_ = runtime_.now() + kRelayedDiskCursorLifetime;
    relayed_disk_cursor_ = feed.get_cursor();
  }
  // A gateway's table must never become older.
  if (request.term() == term_ && request.disk_cursor() >= relayed_disk_cursor_) return false;
  response.set_relayed_disk_cursor(relayed_disk_cursor_);
  response.set_has_more(true);
  update_relay_groups();
  if (relay_groups_.empty()) return true;
  ++route_count_;
  fill_route(relay_groups_[route_count_ % relay_groups_.size()], route_count_ / relay_groups_.size(),
             *response.mutable_disk_route());
  return true;
}

Result<wire::GetMapPageResponse> ViewPublisher::get_disk_table(const wire::GetMapPageRequest& request) {
  if (request.term() != term_) {
    return make_error(ErrorCode::kBusy, "the disk table of term {} is gone in term {}", request.term(), term_);
  }
  const std::vector<uint32_t> disk_ids = disks_.get_feed().list_changed_disks(0);
  if (!admit_entries(disk_ids.size())) {
    return make_error(ErrorCode::kBusy, "the leader is sending the view to other gateways");
  }
  wire::GetClusterViewResponse table;
  table.set_term(term_);
  disks_.get_feed().fill_response(disk_ids, table);
  runtime_.count_event("controller.disk_table_sent");
  wire::GetMapPageResponse response;
  response.set_disk_table(table.SerializeAsString());
  return response;
}

Result<wire::GetMapPageResponse> ViewPublisher::get_map_page(const wire::GetMapPageRequest& request) {
  if (request.disk_cursor() != 0) return get_disk_table(request);
  const PlacementMap& map = placement_.stage_map();
  if (request.last_version() > map.get_version() || request.after_version() >= request.last_version()) {
    return make_error(ErrorCode::kInvalidArgument, "the versions in ({}, {}] are no whole page of a map of version {}",
                      request.after_version(), request.last_version(), map.get_version());
  }
  const uint64_t version_count = request.last_version() - request.after_version();
  if (!admit_entries(version_count * kEncodingCost)) {
    return make_error(ErrorCode::kBusy, "the leader is sending the view to other gateways");
  }
  std::vector<Range> ranges = map.list_ranges_since(request.after_version(), version_count);
  std::erase_if(ranges, [&](const Range& range) { return range.version > request.last_version(); });
  runtime_.count_event("controller.map_page_sent");
  wire::GetMapPageResponse response;
  response.set_changes(encode_ranges(ranges));
  return response;
}

bool ViewPublisher::admit_entries(uint64_t entry_count) {
  if (entry_count <= kMaxUnmeteredEntryCount) return true;
  if (admitted_until_ > runtime_.now() + kMaxBurstTime) return false;
  admitted_until_ = std::max(admitted_until_, runtime_.now()) + kTimePerEntry * static_cast<int64_t>(entry_count);
  return true;
}

void ViewPublisher::add_ranges(uint64_t range_version, wire::GetClusterViewResponse& response) {
  const PlacementMap& map = placement_.stage_map();
  if (range_version >= map.get_version()) return;
  const uint64_t lag_count = map.get_version() - range_version;
  const uint64_t paged_version = map.get_version() / page_version_count_ * page_version_count_;
  if (range_version < paged_version && (lag_count > kRecentPageCount * page_version_count_ ||
                                        lag_count * response.journal_count() > kMaxDirectRangeCount)) {
    response.set_relayed_version(
        std::max(paged_version, map.get_version() / kRelayedVersionStep * kRelayedVersionStep));
    response.set_page_version_count(page_version_count_);
    response.set_has_more(true);
    return add_relay_routes(response);
  }
  encode_recent_ranges(map);
  response.set_is_deferred(!admit_entries(std::min(lag_count, page_version_count_)));
  if (response.is_deferred()) return;
  const auto first = std::ranges::upper_bound(recent_ranges_, range_version, {}, &EncodedRange::version);
  const auto end = std::ranges::next(first, static_cast<ptrdiff_t>(page_version_count_), recent_ranges_.end());
  for (auto range = first; range != end; ++range) response.mutable_changes()->append(range->change);
  response.set_range_version(std::prev(end)->version);
  response.set_has_more(end != recent_ranges_.end());
}

// A range that has changed again stays in the list. Its later version replaces it in the gateway.
void ViewPublisher::encode_recent_ranges(const PlacementMap& map) {
  const uint64_t version_count = kRecentPageCount * page_version_count_;
  const uint64_t expired_version = map.get_version() - std::min(map.get_version(), version_count);
  while (!recent_ranges_.empty() && recent_ranges_.front().version <= expired_version) recent_ranges_.pop_front();
  const uint64_t encoded_version = recent_ranges_.empty() ? expired_version : recent_ranges_.back().version;
  for (const Range& range : map.list_ranges_since(encoded_version, map.get_version() - encoded_version)) {
    recent_ranges_.push_back({range.version, encode_ranges({&range, 1})});
  }
}

void ViewPublisher::update_relay_groups() {
  if (std::exchange(relay_change_count_, disks_.get_change_count()) == disks_.get_change_count()) return;
  std::set<MachineId> up_machines;
  for (const auto& [id, disk] : disks_.get_disks()) {
    if (disk.state == wire::DISK_UP && !disk.is_slow) up_machines.insert(up_machines.end(), disk.machine);
  }
  relay_groups_.assign(kRelayGroupCount, {});
  for (const MachineId id : up_machines) relay_groups_[std::to_underlying(id) % kRelayGroupCount].push_back(id);
  std::erase(relay_groups_, std::vector<MachineId>());
}

void ViewPublisher::fill_route(const std::vector<MachineId>& group, uint64_t number,
                               wire::GetClusterViewResponse::RelayRoute& route) const {
  const size_t index = number % group.size();
  if (index != 0) route.add_addresses(disks_.get_machine(group[index]).address);
  route.add_addresses(disks_.get_machine(group.front()).address);
}

void ViewPublisher::add_relay_routes(wire::GetClusterViewResponse& response) {
  update_relay_groups();
  ++route_count_;
  for (const std::vector<MachineId>& group : relay_groups_)
    fill_route(group, route_count_, *response.add_relay_routes());
  if (relay_groups_.empty()) response.add_relay_routes();  // An empty route leads to the leader.
}

}  // namespace strew
