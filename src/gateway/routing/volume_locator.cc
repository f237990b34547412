#include "gateway/routing/volume_locator.h"

#include "chunk/node_relay.h"
#include "protocol/volume_methods.h"

namespace strew {
namespace {

constexpr Duration kOwnerLookupInterval = 50ms;
constexpr Duration kNameLookupInterval = 200ms;
constexpr int kRelayAttemptCount = 3;

}  // namespace

Task<Result<wire::LocateVolumeResponse>> VolumeLocator::query_leader(wire::LocateVolumeRequest request) {
  return controller_.call(kLocateVolume, std::move(request), kVolumeLookupTimeout);
}

Task<Result<wire::LocateVolumeResponse>> VolumeLocator::query_through_node(wire::LocateVolumeRequest request) {
  return strew::query_through_node(runtime_, rpc_, view_, kLocateVolume, std::move(request));
}

Task<Result<wire::LocateVolumeResponse>> VolumeLocator::locate_volume(wire::LocateVolumeRequest request) {
  auto location = co_await query_leader(request);
  for (int count = 0; count < kRelayAttemptCount && has_error(location, ErrorCode::kUnavailable); ++count) {
    auto relayed = co_await query_through_node(request);
    if (!has_error(relayed, ErrorCode::kUnavailable)) location = std::move(relayed);
  }
  co_return location;
}

Task<Result<wire::VolumeRecord>> VolumeLocator::find_record(std::string name, TimePoint deadline,
                                                            VolumeLookup locate_without_controller) {
  wire::LocateVolumeRequest request;
  request.set_name(name);
  while (true) {
    const Result<wire::LocateVolumeResponse> location = co_await locate_volume(request);
    if (location) co_return location->volume();
    if (!is_unanswered(location)) co_return std::unexpected(location.error());
    // An attached volume accepts connections while no controller answers.
    if (const VolumeLocation known = co_await locate_without_controller(request)) co_return known->volume();
    if (runtime_.now() >= deadline) co_return std::unexpected(location.error());
    co_await sleep_for(kNameLookupInterval);
  }
}

Task<> VolumeLocator::wait_for_next_lookup(TimePoint previous_lookup_time) {
  co_await sleep_until(previous_lookup_time + kOwnerLookupInterval);
}

}  // namespace strew
