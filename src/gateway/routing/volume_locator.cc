#include "gateway/routing/volume_locator.h"

#include "chunk/node_relay.h"
#include "protocol/volume_methods.h"

namespace strew {
namespace {

// The intervals follow the poll interval, which is 250 ms in a small cluster and 1 s in the largest.
constexpr int kOwnerLookupsPerPoll = 5;
constexpr int kOwnerLookupsPerNameLookup = 4;
constexpr int kRelayAttemptCount = 3;
// From the loading of the view, and from each refusal by the leader, whose queue lookups would only lengthen. A gateway
// that gets no journal by then can still forward.
constexpr int kPollsPerListingTimeout = 20;
// A volume that is being taken over here is looked up only to notice its deletion, or another recoverer.
constexpr int kPollsPerTakeoverLookup = 8;

}  // namespace

VolumeLocator::VolumeLocator(Runtime& runtime, RpcClient& rpc, ControllerClient& controller, ClusterView& view,
                             TakeoverListings& listings)
    : runtime_(runtime), rpc_(rpc), controller_(controller), view_(view), listings_(listings), tasks_(runtime) {
  tasks_.spawn(end_startup());
}

Task<> VolumeLocator::end_startup() {
  co_await view_.wait_until_loaded();
  for (const TimePoint load_time = runtime_.now(); listings_.is_listing_expected();) {
    const TimePoint deadline = std::max(load_time, controller_.get_last_refusal_time()) +
                               kPollsPerListingTimeout * controller_.get_poll_interval();
    if (runtime_.now() >= deadline) break;
    co_await listings_.get_change_condition().wait(deadline);
  }
  is_starting_ = false;
  listings_.get_change_condition().notify_all();
}

Task<Result<wire::LocateVolumeResponse>> VolumeLocator::query_leader(wire::LocateVolumeRequest request) {
  runtime_.count_event("gateway.volume_lookup");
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
  const TimePoint start_time = runtime_.now();
  wire::LocateVolumeRequest request;
  request.set_name(name);
  while (true) {
    if (const wire::VolumeRecord* listed = listings_.find_record(name, start_time)) {
      runtime_.count_event("gateway.lookup_answered_by_listing");
      co_return *listed;
    }
    // The last attempt is a lookup, whose error tells the cause.
    if (is_starting_ && runtime_.now() < deadline - kVolumeLookupTimeout) {
      co_await listings_.get_change_condition().wait(deadline - kVolumeLookupTimeout);
      continue;
    }
    const Result<wire::LocateVolumeResponse> location = co_await locate_volume(request);
    if (location) co_return location->volume();
    if (!is_unanswered(location)) co_return std::unexpected(location.error());
    // An attached volume accepts connections while no controller answers.
    if (const VolumeLocation known = co_await locate_without_controller(request)) co_return known->volume();
    if (runtime_.now() >= deadline) co_return std::unexpected(location.error());
    co_await sleep_for(kOwnerLookupsPerNameLookup * get_lookup_interval());
  }
}

Task<bool> VolumeLocator::wait_for_takeover(VolumeId id, TimePoint previous_lookup_time, TimePoint deadline) {
  const TimePoint next_lookup_time = previous_lookup_time + kPollsPerTakeoverLookup * controller_.get_poll_interval();
  if (!listings_.contains_volume(id) || runtime_.now() >= next_lookup_time) co_return false;
  co_await listings_.get_change_condition().wait(std::min(next_lookup_time, deadline));
  co_return true;
}

Task<> VolumeLocator::wait_for_next_lookup(TimePoint previous_lookup_time) {
  co_await sleep_until(previous_lookup_time + get_lookup_interval());
}

Duration VolumeLocator::get_lookup_interval() const { return controller_.get_poll_interval() / kOwnerLookupsPerPoll; }

}  // namespace strew
