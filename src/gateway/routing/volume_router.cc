#include "gateway/routing/volume_router.h"

#include <ranges>

#include "gateway/ownership/volume_moves.h"
#include "gateway/routing/limited_session.h"
#include "protocol/volume_methods.h"

namespace strew {
namespace {

constexpr Duration kRouteRetention = 10min;
constexpr int kRouteRefreshesPerPoll = 4;
constexpr Duration kMaxPause = 4s;
constexpr Duration kPauseCheckInterval = 500ms;
constexpr Duration kRouteRefreshInterval = 1s;
constexpr Duration kMaxRefreshDuration = 2s;  // For all idle routes.

}  // namespace

VolumeRouter::VolumeRouter(ClusterServices services, const GatewaySettings& settings,
                           const std::unique_ptr<JournalOwner>& owner, IoMeter& meter, TakeoverListings& listings)
    : services_(services),
      settings_(settings),
      owner_(owner),
      meter_(meter),
      clients_(services.runtime, services.controller, settings),
      locator_(services.runtime, services.rpc, services.controller, services.view, listings),
      last_running_time_(services.runtime.now()),
      tasks_(services.runtime) {
  tasks_.spawn([this]() -> Task<> {
    while (true) {
      co_await sleep_for(kPauseCheckInterval);
      check_for_pause(services_.runtime.now());
      expire_routes(services_.runtime.now());
      expected_writes_.remove_expired_writes(services_.runtime.now());
      invalidate_idle_limits();
    }
  });
  tasks_.spawn(refresh_idle_routes());
}

std::vector<VolumeId> VolumeRouter::list_idle_routes() const {
  std::vector<VolumeId> ids;
  for (const auto& [id, route] : routes_) {
    if (route->sessions.empty() || (route->local != nullptr && !route->local->is_closed())) continue;
    if (services_.runtime.now() - route->last_reply_time > kRouteRefreshInterval) ids.push_back(id);
  }
  return ids;
}

// If their refresh takes too long, idle routes count as limited until the owner's reply to a reservation tells.
void VolumeRouter::invalidate_idle_limits() {
  const std::vector<VolumeId> ids = list_idle_routes();
  if (std::ssize(ids) * services_.controller.get_poll_interval() / kRouteRefreshesPerPoll <= kMaxRefreshDuration)
    return;
  for (const VolumeId id : ids) {
    Route& route = *routes_.at(id);
    route.local = nullptr;  // It is closed.
    route.has_limits = true;
  }
}

void VolumeRouter::update_route_limits(const wire::VolumeRecord& record) {
  const auto entry = routes_.find(VolumeId{record.id()});
  if (entry == routes_.end() || record.settings_revision() < entry->second->limits_revision) return;
  Route& route = *entry->second;
  route.limits_revision = record.settings_revision();
  if (record.fence_count() > route.size_fence_count) route.size_bytes = 0;
  route.size_fence_count = std::max(route.size_fence_count, record.fence_count());
  route.size_bytes = std::max(route.size_bytes, record.size_bytes());
  // The limits of a closed volume are outdated, and would override these.
  if (route.local != nullptr && route.local->is_closed()) route.local = nullptr;
  route.waits_without_limit = record.limits().waits_without_limit();
  route.has_limits |= record.limits().requests_per_second() != 0 || record.limits().bytes_per_second() != 0;
}

// In an outage of the controllers, the next request of an idle session can go only to the last known owner.
Task<> VolumeRouter::refresh_idle_routes() {
  while (true) {
    co_await sleep_for(kRouteRefreshInterval);
    const std::vector<VolumeId> ids = list_idle_routes();
    for (const VolumeId id : ids) {
      wire::LocateVolumeRequest request;
      request.set_volume(std::to_underlying(id));
      const auto location = co_await locate_volume(request);
      if (is_unanswered(location)) break;
      const auto entry = routes_.find(id);
      if (location && entry != routes_.end()) {
        update_route_limits(location->volume());
        const std::string& address = location->serving_address();
        if (!address.empty() && address != settings_.advertised_address) entry->second->remote_address = address;
        if (address == settings_.advertised_address) {
          entry->second->remote_address.clear();
          entry->second->needs_lookup = true;
        }
      }
      co_await sleep_for(services_.controller.get_poll_interval() / kRouteRefreshesPerPoll);
    }
  }
}

VolumeLocation VolumeRouter::locate_owned_volume(const wire::LocateVolumeRequest& request) const {
  if (owner_ == nullptr) return std::nullopt;
  const std::shared_ptr<OwnedVolume> owned =
      request.name().empty() ? owner_->find_volume(VolumeId{request.volume()}) : owner_->find_volume(request.name());
  if (owned == nullptr) return std::nullopt;
  wire::LocateVolumeResponse location;
  *location.mutable_volume() = owned->get_record();
  location.set_serving_address(settings_.advertised_address);
  return location;
}

Task<VolumeLocation> VolumeRouter::locate_confirmed_volume(wire::LocateVolumeRequest request) {
  const VolumeLocation location = locate_owned_volume(request);
  if (!location) co_return std::nullopt;
  const std::shared_ptr<OwnedVolume> owned = owner_->find_volume(VolumeId{location->volume().id()});
  if (co_await owned->confirm_ownership(services_.runtime.now() + kVolumeLookupTimeout)) co_return location;
  services_.runtime.count_event("gateway.unconfirmed_record_withheld");
  co_return std::nullopt;
}

Task<Result<wire::LocateVolumeResponse>> VolumeRouter::locate_volume(wire::LocateVolumeRequest request) {
  auto location = co_await locator_.locate_volume(std::move(request));
  if (location) update_owned_record(location->volume());
  co_return location;
}

// The owner answers from its own record once no controller does.
void VolumeRouter::update_owned_record(const wire::VolumeRecord& record) {
  if (const auto owned = owner_ != nullptr ? owner_->find_volume(VolumeId{record.id()}) : nullptr) {
    owned->apply_record(record);
  }
}

Task<VolumeLocation> VolumeRouter::locate_without_controller(wire::LocateVolumeRequest request) {
  if (VolumeLocation location = co_await locate_confirmed_volume(request)) co_return location;
  // The records of other threads and of routes may be outdated, so they only tell which gateway to ask.
  std::vector<std::string> addresses;
  if (locate_in_threads_) {
    if (const VolumeLocation known = co_await locate_in_threads_(request))
      addresses.push_back(known->serving_address());
  }
  // The newest comes first, because a deleted volume of the same name may still have a route.
  for (const auto& [id, route] : std::views::reverse(routes_)) {
    if (id != VolumeId{request.volume()} && !has_name(route->record, request.name())) continue;
    if (!route->remote_address.empty()) addresses.push_back(route->remote_address);
    break;
  }
  for (const std::string& address : addresses) {
    const auto reply = co_await services_.rpc.call(kLocateVolume, address, request, {.timeout = kVolumeLookupTimeout});
    if (reply) co_return reply->body;
  }
  co_return std::nullopt;
}

uint64_t VolumeRouter::get_known_size_bytes(VolumeId id, uint32_t fence_count) const {
  if (const auto owned = owner_ != nullptr ? owner_->find_volume(id) : nullptr) return owned->get_record().size_bytes();
  const auto entry = routes_.find(id);
  return entry == routes_.end() || entry->second->size_fence_count < fence_count ? 0 : entry->second->size_bytes;
}

Task<std::optional<uint64_t>> VolumeRouter::fetch_volume_size(std::string export_name) {
  wire::LocateVolumeRequest request;
  request.set_name(std::move(export_name));
  if (const auto location = co_await locate_volume(request)) co_return location->volume().size_bytes();
  const VolumeLocation known = co_await locate_without_controller(request);
  co_return known ? std::optional(known->volume().size_bytes()) : std::nullopt;
}

void VolumeRouter::expire_routes(TimePoint now) {
  for (auto entry = routes_.begin(); entry != routes_.end();) {
    Route& route = *entry->second;
    const bool is_in_use = entry->second.use_count() > 1;
    if (is_in_use) route.last_use_time = now;
    const bool is_kept = is_in_use || (!route.remote_address.empty() && now - route.last_use_time < kRouteRetention);
    entry = is_kept ? std::next(entry) : routes_.erase(entry);
  }
}

void VolumeRouter::check_for_pause(TimePoint now) {
  if (now - std::exchange(last_running_time_, now) <= kMaxPause) return;
  services_.runtime.count_event("gateway.pause_detected");
  // A volume that is being released may have had another owner during the pause.
  end_sessions([](const OwnedVolume* owned) {
    return owned == nullptr || owned->get_volume().get_phase() != Volume::Phase::kServing;
  });
}

void VolumeRouter::end_local_sessions() {
  end_sessions([](const OwnedVolume* owned) { return owned != nullptr; });
}

void VolumeRouter::end_fenced_sessions(VolumeId volume, uint32_t fence_count) {
  const auto entry = routes_.find(volume);
  if (entry == routes_.end()) return;
  Route& route = *entry->second;
  if (route.record.fence_count() < fence_count) set_fence_count(route.record, fence_count);
  for (SessionEnd& session : route.sessions) {
    if (session.fence_count < fence_count) session.event.set();
  }
}

void VolumeRouter::end_sessions(bool (*should_end)(const OwnedVolume* owned)) {
  for (const auto& [id, route] : routes_) {
    if (!should_end(owner_ == nullptr ? nullptr : owner_->find_volume(id).get())) continue;
    for (SessionEnd& session : route->sessions) session.event.set();
  }
}

Task<Result<std::unique_ptr<Session>>> VolumeRouter::open_session(std::string export_name) {
  if (export_name.contains(kSnapshotSeparator)) co_return co_await snapshots_.open_session(export_name);
  // A controller closes the connection over a name that is not UTF-8.
  if (const Result<> valid = validate_volume_reference(export_name); !valid) {
    co_return make_error(ErrorCode::kNotFound, "{}", valid.error().message);
  }
  const TimePoint deadline = services_.runtime.now() + kOpenSessionTimeout;
  const VolumeLookup locate_locally = std::bind_front(&VolumeRouter::locate_without_controller, this);
  CO_ASSIGN_OR_RETURN(wire::VolumeRecord record, co_await locator_.find_record(export_name, deadline, locate_locally));
  update_owned_record(record);
  CO_RETURN_IF_ERROR(check_export_name(record, export_name));
  std::shared_ptr<Route> route = routes_[VolumeId{record.id()}];
  if (route == nullptr) routes_[VolumeId{record.id()}] = route = std::make_shared<Route>();
  if (route->sessions.empty()) route->needs_lookup = true;
  route->last_use_time = services_.runtime.now();
  update_route_limits(record);
  record.clear_root();
  if (record.fence_count() == route->size_fence_count)
    record.set_size_bytes(std::max(record.size_bytes(), route->size_bytes));
  if (record.fence_count() >= route->record.fence_count()) route->record = record;
  end_fenced_sessions(VolumeId{record.id()}, record.fence_count());
  auto session = std::make_unique<RoutedSession>(*this, route, record, export_name == record.name());
  CO_RETURN_IF_ERROR(co_await session->open_at_owner(deadline));
  RoutedSession& routed = *session;
  co_return limit_session(meter_.meter_session(VolumeId{route->record.id()}, std::move(session)), routed, meter_);
}

Task<Result<>> VolumeRouter::look_up_owner(Route& route) {
  wire::LocateVolumeRequest request;
  request.set_volume(route.record.id());
  if (can_own_volumes()) request.set_unreachable_address(std::exchange(route.unreachable_address, {}));
  Result<wire::LocateVolumeResponse> reply = co_await locator_.query_leader(request);
  if (is_unanswered(reply) && locate_in_threads_) {
    if (const VolumeLocation known = co_await locate_in_threads_(request))
      route.remote_address = known->serving_address();
  }
  if (has_error(reply, ErrorCode::kUnavailable) && (route.has_owner_failed || route.remote_address.empty())) {
    // Only this gateway may be cut off from the controllers. Another one must then attach a detached volume.
    request.set_should_attach(true);
    const auto relayed = co_await locator_.query_through_node(request);
    if (has_error(relayed, ErrorCode::kNotFound) || (relayed && relayed->volume().journal() != 0)) reply = relayed;
  }
  CO_ASSIGN_OR_RETURN(wire::LocateVolumeResponse location, std::move(reply));
  route.remote_address.clear();
  // The address may be this gateway's own, under an earlier journal.
  if (location.volume().journal() != 0 && location.serving_address() != settings_.advertised_address) {
    route.remote_address = location.serving_address();
    route.needs_lookup = route.remote_address.empty();
    co_return {};
  }
  if (owner_ != nullptr && location.volume().journal() == 0) {
    const Result<wire::VolumeRecord> attached =
        co_await attach_volume(owner_->get_move_batcher(), owner_->get_journal_id(), location.volume());
    if (owner_ != nullptr) owner_->check_catalog();
    CO_ASSIGN_OR_RETURN(*location.mutable_volume(), attached);
  }
  if (owner_ != nullptr) owner_->install_volume(location.volume());
  co_return {};
}

Task<Result<Destination>> VolumeRouter::find_destination(Route& route, TimePoint deadline) {
  const VolumeId id{route.record.id()};
  Result<> lookup = make_error(ErrorCode::kUnavailable, "volume {} is being taken over", route.record.name());
  const TimePoint start_time = services_.runtime.now();
  while (true) {
    if (route.local != nullptr) route.has_limits = route.local->get_limiter().has_limits();
    route.local = owner_ == nullptr ? nullptr : owner_->find_volume(id);
    if (route.local != nullptr) {
      route.needs_lookup = true;
      route.remote_address.clear();
      co_return Destination{.local = route.local};
    }
    if (!route.needs_lookup) co_return Destination{.remote_address = route.remote_address};
    if (services_.runtime.now() >= deadline) {
      co_return make_error(ErrorCode::kUnavailable, "no gateway serves volume {}{}", route.record.name(),
                           lookup ? "" : ": " + lookup.error().message);
    }
    if (co_await locator_.wait_for_takeover(id, std::max(start_time, route.locate_time), deadline)) continue;
    // One request at a time does the lookup, and the others use its result.
    const TimePoint previous_lookup_time = route.locate_time;
    const Semaphore::Permit lock = co_await route.lookup_lock.acquire();
    if (route.locate_time != previous_lookup_time) continue;
    co_await locator_.wait_for_next_lookup(route.locate_time);
    lookup = co_await look_up_owner(route);
    route.locate_time = services_.runtime.now();
    if (has_error(lookup, ErrorCode::kNotFound)) co_return std::unexpected(lookup.error());
    // Without a controller, the request goes to the last known owner.
    if (!lookup && !route.remote_address.empty()) route.needs_lookup = false;
  }
}

}  // namespace strew
