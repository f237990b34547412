// Answers the gateways' polls of the cluster view, at a cost that is bounded however many of them are behind.
//
// - Recent changes are encoded once. Few of them are always sent; many only within a rate for all gateways together.
// - A gateway that lacks much of the map gets it from nodes, in a tree of two levels. The leader sends each page once.
// - A gateway of a large cluster that lacks much of the disk table gets all of it through that tree, and then the rest.
#pragma once

#include <deque>

#include "controller/repair/placement_service.h"

namespace strew {

class ViewPublisher {
 public:
  ViewPublisher(Runtime& runtime, uint64_t term, const DiskTable& disks, PlacementService& placement,
                const PlacementSettings& settings)
      : runtime_(runtime),
        term_(term),
        disks_(disks),
        placement_(placement),
        page_version_count_(settings.ranges_per_page),
        max_direct_disk_count_(settings.max_direct_disk_count) {}

  // Both require a map, and their replies must follow a sync().
  wire::GetClusterViewResponse get_changes(const wire::GetClusterViewRequest& request, size_t journal_count);
  Result<wire::GetMapPageResponse> get_map_page(const wire::GetMapPageRequest& request);

 private:
  struct EncodedRange {
    uint64_t version = 0;
    std::string change;
  };

  bool admit_entries(uint64_t entry_count);
  void add_ranges(uint64_t range_version, wire::GetClusterViewResponse& response);
  void encode_recent_ranges(const PlacementMap& map);
  bool relay_disks(const wire::GetClusterViewRequest& request, size_t disk_count,
                   wire::GetClusterViewResponse& response);
  Result<wire::GetMapPageResponse> get_disk_table(const wire::GetMapPageRequest& request);
  void update_relay_groups();
  void fill_route(const std::vector<MachineId>& group, uint64_t number,
                  wire::GetClusterViewResponse::RelayRoute& route) const;
  void add_relay_routes(wire::GetClusterViewResponse& response);

  Runtime& runtime_;
  const uint64_t term_;
  const DiskTable& disks_;
  PlacementService& placement_;
  const uint64_t page_version_count_;
  const uint64_t max_direct_disk_count_;
  TimePoint admitted_until_;                          // When the rate will have covered the entries sent so far.
  std::deque<EncodedRange> recent_ranges_;            // In ascending version.
  std::vector<std::vector<MachineId>> relay_groups_;  // None is empty. The first machine serves the others.
  uint64_t relay_change_count_ = 0;
  uint64_t route_count_ = 0;
  uint64_t relayed_disk_cursor_ = 0;  // Nodes cache a table under this key, so it changes rarely.
  TimePoint relayed_disk_expiry_ = TimePoint::min();
};

}  // namespace strew
