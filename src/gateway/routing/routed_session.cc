#include "gateway/routing/routed_session.h"

#include "base/deadline.h"
#include "protocol/gateway_methods.h"
#include "volume/volume_reader.h"

namespace strew {
namespace {

constexpr Duration kOwnershipCheckTimeout = 1s;
constexpr Duration kFencedOwnerRetryDelay = 10ms;
constexpr Duration kRouteCheckInterval = 1s;
// Giving up on a write ends the session, so the previous owner has this long to refuse it after a handoff.
constexpr Duration kFormerOwnerWriteTimeout = 10s;
constexpr Duration kClientFlagTimeout = 5s;
constexpr Duration kClientFlagAttemptTimeout = 1s;
constexpr Duration kClientFlagRetryDelay = 100ms;
constexpr Duration kReservationTimeout = 1s;
// A session counts as throttled for this long after a delayed request.
constexpr Duration kThrottledPeriod = 1s;
constexpr uint64_t kReservationSlotBytes = 64 * kKiB;

}  // namespace

RoutedSession::RoutedSession(VolumeRouter& router, std::shared_ptr<Route> route, const wire::VolumeRecord& record,
                             bool uses_volume_name)
    : router_(router),
      runtime_(router.get_services().runtime),
      route_(std::move(route)),
      volume_name_(record.name()),
      export_name_(record.export_name()),
      size_bytes_(record.size_bytes()),
      rollback_count_(record.rollback_count()),
      id_(runtime_.generate_random()),
      client_key_{.volume = record.id(), .fence_count = record.fence_count(), .uses_volume_name = uses_volume_name} {
  end_.fence_count = record.fence_count();
}

RoutedSession::~RoutedSession() {
  if (client_ == nullptr) return;
  ClientRegistry& clients = router_.get_clients();
  if (has_disconnect_request_ || client_->get_peer_state() == PeerState::kClosed) {
    clients.remove_closed_connection(client_key_);
  } else {
    clients.remove_interrupted_connection(client_key_, client_->get_peer_state() == PeerState::kUnreachable);
  }
}

Task<Result<>> RoutedSession::open_at_owner(TimePoint deadline) {
  CO_ASSIGN_OR_RETURN(checked_foreign_token_, co_await order_forwarded_writes(deadline));
  router_.check_for_pause(runtime_.now());
  route_->sessions.push_back(end_);
  co_return {};
}

Task<Result<>> RoutedSession::make_exclusive() {
  CO_RETURN_IF_ERROR(co_await order_forwarded_writes(runtime_.now() + kOpenSessionTimeout, /*is_exclusive=*/true));
  co_return {};
}

Task<Result<>> RoutedSession::attach_client(const Socket& socket) {
  client_key_.identity = socket.get_peer_identity();
  CO_RETURN_IF_ERROR(router_.get_settings().stored_clients.check_reconnect(client_key_, rollback_count_, volume_name_));
  router_.get_clients().add_connection(client_key_);
  client_ = &socket;
  // A client can send writes and close before its handshake is answered.
  if (socket.get_peer_state() != PeerState::kConnected) checked_foreign_token_.reset();
  const Result<> recorded = co_await record_client();
  has_disconnect_request_ |= !recorded;  // A refused client has not used the volume.
  co_return recorded;
}

wire::KeptSession RoutedSession::save_session() const {
  wire::KeptSession saved;
  saved.set_export_name(export_name_);
  saved.set_uses_volume_name(client_key_.uses_volume_name);
  saved.set_rollback_count(rollback_count_);
  saved.set_id(id_);
  if (checked_foreign_token_) saved.set_checked_foreign_token(*checked_foreign_token_);
  saved.set_writer_generation(writer_generation_);
  return saved;
}

Task<Result<>> RoutedSession::attach_kept_client(const Socket& socket, wire::KeptSession saved) {
  if (saved.rollback_count() != rollback_count_) {
    co_return make_error(ErrorCode::kSessionEnded, "volume {} was rolled back", volume_name_);
  }
  client_key_.uses_volume_name = saved.uses_volume_name();
  client_key_.identity = socket.get_peer_identity();
  router_.get_clients().add_kept_connection(client_key_);
  client_ = &socket;
  // The client's input is older than this session, so only the checks of the saved one apply to it.
  checked_foreign_token_ =
      saved.has_checked_foreign_token() ? std::optional(saved.checked_foreign_token()) : std::nullopt;
  if (saved.id() != 0) id_ = saved.id();
  writer_generation_ = saved.writer_generation();
  co_return co_await record_client();
}

Task<Result<uint64_t>> RoutedSession::order_forwarded_writes(TimePoint deadline, bool is_exclusive) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const Destination destination, co_await router_.find_destination(*route_, deadline));
    if (destination.local != nullptr) {
      // After a pause, the volume may have another owner, and a session that opens here would end at once.
      Journal& journal = destination.local->get_volume().get_context().journal;
      const TimePoint check_deadline = runtime_.now() + kOwnershipCheckTimeout;
      if (!journal.get_lanes().has_recent_lease() && check_deadline < deadline) {
        const Result<> confirmed = co_await journal.get_read_barrier().confirm_ownership(check_deadline);
        if (has_error(confirmed, ErrorCode::kSessionEnded)) {
          co_await sleep_for(kFencedOwnerRetryDelay);
          continue;
        }
      }
      const Result<> opened =
          co_await destination.local->open_session(id_, rollback_count_, end_.fence_count, deadline);
      if (opened && is_exclusive) {
        const Result<uint64_t> generation = destination.local->add_exclusive_writer();
        if (!generation) {
          const Result<> waited = co_await destination.local->get_volume().wait_until_writable(deadline);
          if (!has_error(waited, ErrorCode::kNotOwner)) CO_RETURN_IF_ERROR(waited);
          co_await yield_to_io();
          continue;
        }
        writer_generation_ = *generation;
      }
      if (opened) co_return destination.local->get_order().get_foreign_token(id_);
      if (opened.error().code == ErrorCode::kSessionEnded || runtime_.now() >= deadline) {
        co_return std::unexpected(opened.error());
      }
      co_await yield_to_io();  // The journal was fenced.
      continue;
    }
    wire::ForwardRequest request = make_request(wire::ForwardRequest::OPEN_SESSION, 0, 0);
    request.set_needs_writer_generation(is_exclusive);
    const auto reply = co_await forward_query(destination.remote_address, request, runtime_.now() + kTokenTimeout);
    if (reply && is_exclusive) writer_generation_ = reply->body.writer_generation();
    if (reply) co_return reply->body.foreign_token();
    if (reply.error().code == ErrorCode::kSessionEnded) co_return std::unexpected(reply.error());
    route_->needs_lookup = true;
  }
}

Result<> RoutedSession::check_not_abandoned(uint64_t foreign_token) {
  if (client_ == nullptr || checked_foreign_token_ == foreign_token) return {};
  if (client_->get_peer_state() != PeerState::kConnected) {
    runtime_.count_event("gateway.abandoned_write_dropped");
    return make_error(ErrorCode::kSessionEnded,
                      "the client has closed its connection, and another one may have written");
  }
  checked_foreign_token_ = foreign_token;
  return {};
}

bool RoutedSession::needs_probe(uint64_t foreign_token) const {
  return checked_foreign_token_ != foreign_token && close_detector_ != nullptr && close_detector_->may_hide_close();
}

bool RoutedSession::may_have_closed() const {
  return client_ != nullptr && (client_->get_peer_state() != PeerState::kConnected ||
                                (close_detector_ != nullptr && close_detector_->may_hide_close()));
}

Result<> RoutedSession::check_local_access(const OwnedVolume& owned) const {
  if (credential_) RETURN_IF_ERROR(owned.check_credential(*credential_));
  return owned.check_session(rollback_count_, end_.fence_count);
}

bool RoutedSession::has_ended(TimePoint now) {
  router_.check_for_pause(now);
  return end_.event.is_set();
}

Duration RoutedSession::choose_timeout(Duration default_timeout) {
  if (route_->local != nullptr) route_->waits_without_limit = route_->local->get_limiter().waits_without_limit();
  return route_->waits_without_limit ? kUnlimitedTimeout : default_timeout;
}

template <typename T, typename Attempt>
Task<Result<T>> RoutedSession::route_request(Duration timeout, Attempt attempt) {
  TimePoint now = runtime_.now();
  TimePoint deadline = now + timeout;
  while (true) {
    Destination destination{.local = route_->local};
    if (destination.local == nullptr || destination.local->is_closed()) {
      Result<Destination> found = co_await router_.find_destination(*route_, deadline);
      if (has_error(found, ErrorCode::kNotFound)) {
        end_.event.set();
        found.error().code = ErrorCode::kSessionEnded;
      }
      CO_ASSIGN_OR_RETURN(destination, std::move(found));
      now = runtime_.now();
    }
    if (destination.local != nullptr && !check_local_access(*destination.local)) end_.event.set();
    if (has_ended(now)) co_return make_error(ErrorCode::kSessionEnded, "the session has ended");
    if (destination.local != nullptr) destination.local->defer_handoff(now);
    Result<T> result = co_await attempt(destination, deadline);
    if (has_error(result, ErrorCode::kSessionEnded)) end_.event.set();
    if (!has_error(result, ErrorCode::kNotOwner)) co_return result;
    route_->needs_lookup = true;
    if constexpr (std::is_void_v<T>) deadline = postpone_deadline(deadline, now, last_write_time_);
    co_await yield_to_io();
    now = runtime_.now();
  }
}

Task<Result<>> RoutedSession::record_client() {
  const auto wait_until_reported = [this] {
    return router_.get_clients().wait_until_reported(client_key_, router_.get_last_contact_time());
  };
  if (co_await wait_until_reported()) co_return {};
  for (const TimePoint deadline = runtime_.now() + kClientFlagTimeout;;) {
    const Result<> flagged =
        co_await route_request<void>(kClientFlagAttemptTimeout, std::bind_front(&RoutedSession::set_client_flag, this));
    if (flagged || has_error(flagged, ErrorCode::kSessionEnded)) co_return flagged;
    co_await sleep_for(kClientFlagRetryDelay);
    if (co_await wait_until_reported()) co_return {};
    if (runtime_.now() < deadline) continue;
    runtime_.count_event("gateway.unrecorded_client_refused");
    // Most NBD clients do not show the text of the error.
    runtime_.get_logger().warn("unrecorded_client_refused volume={} client=\"{}\" cause=\"{}\"", volume_name_,
                               client_key_.identity, flagged.error().message);
    co_return make_error(ErrorCode::kUnavailable, "{} cannot be recorded: no controller answers, and {}",
                         client_key_.identity, flagged.error().message);
  }
}

Task<Result<>> RoutedSession::set_client_flag(Destination destination, TimePoint deadline) {
  if (destination.local != nullptr) {
    co_return co_await router_.get_client_flags().set_flag(destination.local, end_.fence_count, deadline);
  }
  runtime_.count_event("client_flag.forwarded");
  CO_RETURN_IF_ERROR(co_await forward_query(destination.remote_address,
                                            make_request(wire::ForwardRequest::SET_CLIENT_FLAG, 0, 0),
                                            runtime_.now() + kClientFlagAttemptTimeout));
  co_return {};
}

Task<Result<BufferChain>> RoutedSession::read(uint64_t offset, uint64_t size_bytes) {
  return route_request<BufferChain>(
      choose_timeout(router_.get_settings().read_timeout),
      [=, this](const Destination& destination, TimePoint deadline) {
        return destination.local != nullptr ? read_volume(destination.local->get_volume(), offset, size_bytes, deadline)
                                            : forward_read(destination.remote_address, offset, size_bytes, deadline);
      });
}

Task<Result<std::vector<AllocationExtent>>> RoutedSession::get_allocation(uint64_t offset, uint64_t size_bytes,
                                                                          uint32_t max_extent_count) {
  return route_request<std::vector<AllocationExtent>>(
      choose_timeout(router_.get_settings().read_timeout),
      [=, this](const Destination& destination, TimePoint deadline) {
        return destination.local != nullptr
                   ? get_volume_allocation(destination.local->get_volume(), offset, size_bytes, max_extent_count,
                                           deadline)
                   : forward_allocation(destination.remote_address, offset, size_bytes, max_extent_count, deadline);
      });
}

Task<Result<>> RoutedSession::write(uint64_t offset, Buffer data) {
  const uint64_t size_bytes = data.size();
  return route_write({.request = {offset, size_bytes, std::move(data)}, .data_bytes = size_bytes});
}

Task<Result<>> RoutedSession::write_zeros(uint64_t offset, uint64_t size_bytes) {
  return route_write({.request = {offset, size_bytes}});
}

Task<Result<>> RoutedSession::write_once(uint64_t offset, uint64_t size_bytes, Buffer data,
                                         ClientWriteAttempt attempt) {
  const uint64_t data_bytes = data.size();
  return route_write({.request = {offset, size_bytes, std::move(data), attempt}, .data_bytes = data_bytes});
}

// At another owner, the tags stay until the slots are reused.
void RoutedSession::release_write_slots(uint64_t first_slot) {
  if (route_->local != nullptr)
    route_->local->get_volume().get_bookkeeping().get_applied_writes().remove_request(first_slot);
}

uint32_t RoutedSession::get_tag_generation() const {
  if (route_->local != nullptr) {
    route_->tag_generation = route_->local->get_volume().get_state().get_applied_writes().get_generation();
  }
  return route_->tag_generation;
}

Task<Result<>> RoutedSession::write_deferred(WriteBounds bounds, WriteSource& source) {
  return route_write(
      {.request = {bounds.offset, bounds.size_bytes}, .source = &source, .data_bytes = bounds.data_bytes});
}

Task<Result<>> RoutedSession::route_write(RoutedWrite write) {
  const Duration timeout =
      has_write_timeout_ ? choose_timeout(router_.get_settings().write_timeout) : kUnlimitedTimeout;
  const TimePoint start_time = runtime_.now();
  const auto attempt = [&](const Destination& destination, TimePoint deadline) {
    return attempt_write(destination, write, deadline);
  };
  Result<> result = co_await route_request<void>(timeout, attempt);
  // After a trim has interrupted the write, each part that had not started takes a position of its own.
  const WriteParts parts = std::exchange(write.unstarted_parts, {});
  const WriteRequest request = parts.empty() ? WriteRequest() : write.request;
  for (const WritePart& part : parts) {
    write.request = request.slice(part.offset, part.size_bytes);
    write.data_bytes = write.request.data.size();
    result = co_await route_request<void>(timeout - (runtime_.now() - start_time), attempt);
    if (!result) break;
  }
  if (result) last_write_time_ = runtime_.now();
  // An unreachable owner is as retryable as unreachable disks.
  if (has_error(result, ErrorCode::kUnavailable)) result.error().code = ErrorCode::kTooFewHomes;
  if (has_error(result, ErrorCode::kTooFewHomes)) runtime_.count_event("gateway.write_refused_too_few_homes");
  if (has_error(result, ErrorCode::kNoSpace)) runtime_.count_event("gateway.write_refused_no_space");
  co_return result;
}

Task<> RoutedSession::wait_for_admission(uint64_t size_bytes, IoMeter& meter, std::function<void()> report_delay) {
  const VolumeId volume{route_->record.id()};
  const TimePoint start_time = runtime_.now();
  const uint64_t slot_count = 1 + size_bytes / kReservationSlotBytes;
  Semaphore& free_slots = route_->reservation_slots;
  if (free_slots.has_waiters() || free_slots.get_available() < slot_count) report_delay();
  const Semaphore::Permit slots = co_await free_slots.acquire(slot_count);
  // A failed reservation releases the whole queue, or each request would wait for the timeouts of all before it.
  if (!has_limits() || route_->reservation_failure_time > start_time) co_return;
  const Result<Duration> delay = co_await route_request<Duration>(
      kReservationTimeout,
      [&](const Destination& destination, TimePoint /*deadline*/) { return reserve_request(destination, size_bytes); });
  if (!delay) {
    // The request itself waits for the owner, or fails with the cause.
    runtime_.count_event("limits.reservation_failed");
    route_->reservation_failure_time = runtime_.now();
  } else if (*delay > Duration::zero()) {
    runtime_.count_event("limits.request_delayed");
    throttled_until_ = runtime_.now() + *delay + kThrottledPeriod;
    meter.record_throttle_delay(volume, *delay);
    report_delay();
    co_await router_.get_stop_event().wait(runtime_.now() + *delay);
  }
  if (delay) meter.record_admission(volume, runtime_.now() - start_time);
}

Task<Result<Duration>> RoutedSession::reserve_request(Destination destination, uint64_t size_bytes) {
  const TimePoint now = runtime_.now();
  if (destination.local != nullptr) co_return destination.local->get_limiter().reserve_request(size_bytes, now);
  runtime_.count_event("limits.reservation_forwarded");
  CO_ASSIGN_OR_RETURN(
      const auto reply,
      co_await forward_query(destination.remote_address, make_request(wire::ForwardRequest::RESERVE, 0, size_bytes),
                             now + kReservationTimeout));
  co_return Duration(reply.body.delay_ns());
}

wire::ForwardRequest RoutedSession::make_request(wire::ForwardRequest::Operation operation, uint64_t offset,
                                                 uint64_t size_bytes) const {
  wire::ForwardRequest request;
  request.set_volume(route_->record.id());
  request.set_operation(operation);
  request.set_rollback_count(rollback_count_);
  request.set_fence_count(end_.fence_count);
  request.set_session(id_);
  if (credential_) {
    request.set_credential_id(credential_->id);
    request.set_revocation_count(credential_->revocation_count);
  }
  request.set_declines_handoff(!router_.can_own_volumes());
  request.set_offset(offset);
  request.set_size_bytes(size_bytes);
  return request;
}

Task<Result<Message<wire::ForwardResponse>>> RoutedSession::call_owner(std::string address,
                                                                       wire::ForwardRequest request,
                                                                       CallOptions options, TimePoint deadline) {
  const Duration timeout = request.operation() == wire::ForwardRequest::WRITE ? kFormerOwnerWriteTimeout : Duration();
  Result<Message<wire::ForwardResponse>> reply;
  Event has_returned;
  TaskScope call(runtime_);
  call.spawn([&]() -> Task<> {
    reply = co_await router_.get_services().rpc.call(kForward, address, request, std::move(options));
    has_returned.set();
  });
  const TimePoint start_time = runtime_.now();
  TimePoint owner_time = start_time;
  while (!co_await has_returned.wait(runtime_.now() + kRouteCheckInterval)) {
    if (runtime_.now() >= deadline && route_->read_timeout_time > start_time) {
      co_return make_error(ErrorCode::kTimeout, "the reads of volume {} time out at {}", volume_name_, address);
    }
    if (route_->remote_address == address) {
      owner_time = runtime_.now();
    } else if (runtime_.now() - owner_time >= timeout) {
      co_return make_error(ErrorCode::kUnavailable, "{} no longer serves volume {}", address, volume_name_);
    }
  }
  co_return reply;
}

Task<Result<Message<wire::ForwardResponse>>> RoutedSession::forward_query(const std::string& address,
                                                                          wire::ForwardRequest request,
                                                                          TimePoint deadline) {
  // Only the owner can tell a read in queues that advance from one that is stuck, so it applies the timeout.
  const bool is_read = request.operation() == wire::ForwardRequest::READ;
  const Duration timeout = is_read ? kUnlimitedTimeout : deadline - runtime_.now();
  auto reply = co_await call_owner(address, std::move(request), {.timeout = timeout}, is_read ? deadline : kNoDeadline);
  if (is_read && !reply && !has_error(reply, ErrorCode::kDataLoss) && runtime_.now() >= deadline)
    route_->read_timeout_time = runtime_.now();
  const bool is_unreachable = has_error(reply, ErrorCode::kUnavailable) || has_error(reply, ErrorCode::kTimeout);
  route_->has_owner_failed = is_unreachable || has_error(reply, ErrorCode::kNotOwner);
  route_->unreachable_address = is_unreachable ? address : "";
  if (is_unreachable || has_error(reply, ErrorCode::kBusy)) reply.error().code = ErrorCode::kNotOwner;
  if (reply) route_->has_limits = reply->body.has_limits();
  if (reply) route_->waits_without_limit = reply->body.waits_without_limit();
  if (reply) route_->tag_generation = reply->body.tag_generation();
  if (reply && end_.fence_count >= route_->size_fence_count)
    route_->size_bytes = std::max(route_->size_bytes, reply->body.volume_size_bytes());
  co_return reply;
}

Task<Result<BufferChain>> RoutedSession::forward_read(std::string address, uint64_t offset, uint64_t size_bytes,
                                                      TimePoint deadline) {
  CO_ASSIGN_OR_RETURN(auto reply, co_await forward_query(
                                      address, make_request(wire::ForwardRequest::READ, offset, size_bytes), deadline));
  if (get_total_size(reply.payload) != size_bytes) {
    co_return make_error(ErrorCode::kCorrupt, "{} answered a read of {} bytes with another size", address, size_bytes);
  }
  route_->last_reply_time = runtime_.now();
  co_return std::move(reply.payload);
}

Task<Result<std::vector<AllocationExtent>>> RoutedSession::forward_allocation(std::string address, uint64_t offset,
                                                                              uint64_t size_bytes,
                                                                              uint32_t max_extent_count,
                                                                              TimePoint deadline) {
  wire::ForwardRequest request = make_request(wire::ForwardRequest::GET_ALLOCATION, offset, size_bytes);
  request.set_max_extent_count(max_extent_count);
  CO_ASSIGN_OR_RETURN(const auto reply, co_await forward_query(address, std::move(request), deadline));
  std::vector<AllocationExtent> extents;
  for (const uint64_t value : reply.body.allocation()) extents.push_back({value / 2, value % 2 == 1});
  co_return extents;
}

}  // namespace strew
