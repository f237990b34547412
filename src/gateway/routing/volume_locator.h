// A gateway's lookups of volumes at the leader, with their retries and their relay through nodes.
#pragma once

#include "chunk/cluster_view.h"
#include "gateway/ownership/takeover_listings.h"
#include "gateway/routing/volume_location.h"

namespace strew {

inline constexpr Duration kVolumeLookupTimeout = 1s;
inline constexpr Duration kOpenSessionTimeout = 45s;

class VolumeLocator {
 public:
  VolumeLocator(Runtime& runtime, RpcClient& rpc, ControllerClient& controller, ClusterView& view,
                TakeoverListings& listings);

  Task<Result<wire::LocateVolumeResponse>> query_leader(wire::LocateVolumeRequest request);
  Task<Result<wire::LocateVolumeResponse>> query_through_node(wire::LocateVolumeRequest request);
  // Queries the leader, and does so through nodes if it is unreachable, but not if it is only busy.
  Task<Result<wire::LocateVolumeResponse>> locate_volume(wire::LocateVolumeRequest request);
  // Resolves a volume name or an export name. Retries until deadline while neither the leader nor
  // locate_without_controller has an answer. In a gateway that has just started, it first waits for a listing.
  Task<Result<wire::VolumeRecord>> find_record(std::string name, TimePoint deadline,
                                               VolumeLookup locate_without_controller);
  // Returns true if a takeover in this gateway has the volume, after waiting for a change of that until deadline.
  // Returns false if the volume should be looked up.
  Task<bool> wait_for_takeover(VolumeId id, TimePoint previous_lookup_time, TimePoint deadline);
  // Limits the rate of lookups for a volume that no gateway serves.
  Task<> wait_for_next_lookup(TimePoint previous_lookup_time);

 private:
  Task<> end_startup();
  Duration get_lookup_interval() const;

  Runtime& runtime_;
  RpcClient& rpc_;
  ControllerClient& controller_;
  ClusterView& view_;
  TakeoverListings& listings_;
  bool is_starting_ = true;
  TaskScope tasks_;
};

}  // namespace strew
