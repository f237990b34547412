// A gateway's lookups of volumes at the leader, with their retries and their relay through nodes.
#pragma once

#include "chunk/cluster_view.h"
#include "gateway/routing/volume_location.h"

namespace strew {

inline constexpr Duration kVolumeLookupTimeout = 1s;
inline constexpr Duration kOpenSessionTimeout = 45s;

class VolumeLocator {
 public:
  VolumeLocator(Runtime& runtime, RpcClient& rpc, ControllerClient& controller, const ClusterView& view)
      : runtime_(runtime), rpc_(rpc), controller_(controller), view_(view) {}

  Task<Result<wire::LocateVolumeResponse>> query_leader(wire::LocateVolumeRequest request);
  Task<Result<wire::LocateVolumeResponse>> query_through_node(wire::LocateVolumeRequest request);
  // Queries the leader, and does so through nodes if it is unreachable, but not if it is only busy.
  Task<Result<wire::LocateVolumeResponse>> locate_volume(wire::LocateVolumeRequest request);
  // Resolves a volume name or an export name. Retries until deadline while neither the leader nor
  // locate_without_controller has an answer.
  Task<Result<wire::VolumeRecord>> find_record(std::string name, TimePoint deadline,
                                               VolumeLookup locate_without_controller);
  // Limits the rate of lookups for a volume that no gateway serves.
  Task<> wait_for_next_lookup(TimePoint previous_lookup_time);

 private:
  Runtime& runtime_;
  RpcClient& rpc_;
  ControllerClient& controller_;
  const ClusterView& view_;
};

}  // namespace strew
