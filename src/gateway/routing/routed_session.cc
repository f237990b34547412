#include "gateway/routing/routed_session.h"

#include "volume/volume_reader.h"

namespace strew {
namespace {

constexpr Duration kTokenTimeout = 1s;
// The time for an owner's refusal to arrive before the forwarder's deadline.
constexpr Duration kReplyAllowance = 2s;
constexpr Duration kReservationTimeout = 1s;
// A session counts as throttled for this long after a delayed request.
constexpr Duration kThrottledPeriod = 1s;
constexpr uint64_t kReservationSlotBytes = 64 * kKiB;

}  // namespace

RoutedSession::RoutedSession(VolumeRouter& router, std::shared_ptr<Route> route)
    : router_(router),
      runtime_(router.get_services().runtime),
      route_(std::move(route)),
      size_bytes_(route_->record.size_bytes()),
      rollback_count_(route_->record.rollback_count()) {
  route_->sessions.push_back(end_);
}

bool RoutedSession::has_ended(TimePoint now) {
  router_.check_for_pause(now);
  return end_.event.is_set();
}

template <typename T, typename Attempt>
Task<Result<T>> RoutedSession::route_request(Duration timeout, Attempt attempt) {
  TimePoint now = runtime_.now();
  const TimePoint deadline = now + timeout;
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
    if (destination.local != nullptr && destination.local->is_rolled_back_since(rollback_count_)) end_.event.set();
    if (has_ended(now)) co_return make_error(ErrorCode::kSessionEnded, "the session has ended");
    if (destination.local != nullptr) destination.local->defer_handoff(now);
    Result<T> result = co_await attempt(destination, deadline);
    if (has_error(result, ErrorCode::kSessionEnded)) end_.event.set();
    if (!has_error(result, ErrorCode::kNotOwner)) co_return result;
    route_->needs_lookup = true;
    co_await yield_to_io();
    now = runtime_.now();
  }
}

Task<Result<BufferChain>> RoutedSession::read(uint64_t offset, uint64_t size_bytes) {
  return route_request<BufferChain>(
      router_.get_settings().read_timeout, [=, this](const Destination& destination, TimePoint deadline) {
        return destination.local != nullptr ? read_volume(destination.local->get_volume(), offset, size_bytes, deadline)
                                            : forward_read(destination.remote_address, offset, size_bytes, deadline);
      });
}

Task<Result<std::vector<AllocationExtent>>> RoutedSession::get_allocation(uint64_t offset, uint64_t size_bytes) {
  return route_request<std::vector<AllocationExtent>>(
      router_.get_settings().read_timeout, [=, this](const Destination& destination, TimePoint deadline) {
        return destination.local != nullptr
                   ? get_volume_allocation(destination.local->get_volume(), offset, size_bytes, deadline)
                   : forward_allocation(destination.remote_address, offset, size_bytes, deadline);
      });
}

Task<Result<>> RoutedSession::write(uint64_t offset, Buffer data) {
  const uint64_t size_bytes = data.size();
  return route_write({offset, size_bytes, std::move(data)});
}

Task<Result<>> RoutedSession::write_zeros(uint64_t offset, uint64_t size_bytes) {
  return route_write({offset, size_bytes});
}

Task<Result<>> RoutedSession::route_write(WriteRequest request) {
  Result<> result = co_await route_request<void>(
      router_.get_settings().write_timeout, [&](const Destination& destination, TimePoint deadline) {
        return destination.local != nullptr ? destination.local->write_local(request, deadline)
                                            : forward_write(destination.remote_address, request, deadline);
      });
  // An unreachable owner is as retryable as unreachable disks.
  if (has_error(result, ErrorCode::kUnavailable)) result.error().code = ErrorCode::kTooFewHomes;
  if (has_error(result, ErrorCode::kTooFewHomes)) runtime_.count_event("gateway.write_refused_too_few_homes");
  if (has_error(result, ErrorCode::kNoSpace)) runtime_.count_event("gateway.write_refused_no_space");
  co_return result;
}

Task<> RoutedSession::wait_for_admission(uint64_t size_bytes) {
  const TimePoint start_time = runtime_.now();
  const Semaphore::Permit slots = co_await route_->reservation_slots.acquire(1 + size_bytes / kReservationSlotBytes);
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
    co_await sleep_for(*delay);
  }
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
  request.set_offset(offset);
  request.set_size_bytes(size_bytes);
  return request;
}

Task<Result<Message<wire::ForwardResponse>>> RoutedSession::forward_query(const std::string& address,
                                                                          wire::ForwardRequest request,
                                                                          TimePoint deadline) {
  auto reply =
      co_await router_.get_services().rpc.call(kForward, address, request, {.timeout = deadline - runtime_.now()});
  if (has_error(reply, ErrorCode::kUnavailable) || has_error(reply, ErrorCode::kTimeout) ||
      has_error(reply, ErrorCode::kBusy)) {
    reply.error().code = ErrorCode::kNotOwner;
  }
  if (reply) route_->has_limits = reply->body.has_limits();
  co_return reply;
}

Task<Result<BufferChain>> RoutedSession::forward_read(std::string address, uint64_t offset, uint64_t size_bytes,
                                                      TimePoint deadline) {
  CO_ASSIGN_OR_RETURN(auto reply, co_await forward_query(
                                      address, make_request(wire::ForwardRequest::READ, offset, size_bytes), deadline));
  if (get_total_size(reply.payload) != size_bytes) {
    co_return make_error(ErrorCode::kCorrupt, "{} answered a read of {} bytes with another size", address, size_bytes);
  }
  co_return std::move(reply.payload);
}

Task<Result<std::vector<AllocationExtent>>> RoutedSession::forward_allocation(std::string address, uint64_t offset,
                                                                              uint64_t size_bytes, TimePoint deadline) {
  CO_ASSIGN_OR_RETURN(const auto reply,
                      co_await forward_query(
                          address, make_request(wire::ForwardRequest::GET_ALLOCATION, offset, size_bytes), deadline));
  std::vector<AllocationExtent> extents;
  for (const uint64_t value : reply.body.allocation()) extents.push_back({value / 2, value % 2 == 1});
  co_return extents;
}

Task<Result<>> RoutedSession::forward_write(std::string address, WriteRequest request, TimePoint deadline) {
  // Fetching the token first also keeps the write from being sent to an owner that is already dead.
  CO_ASSIGN_OR_RETURN(
      const auto token,
      co_await forward_query(address, make_request(wire::ForwardRequest::GET_TOKEN, request.offset, request.size_bytes),
                             runtime_.now() + kTokenTimeout));
  const TimePoint now = runtime_.now();
  if (has_ended(now)) co_return make_error(ErrorCode::kSessionEnded, "the session has ended");
  wire::ForwardRequest message = make_request(wire::ForwardRequest::WRITE, request.offset, request.size_bytes);
  message.set_token(token.body.token());
  // The owner's clock reaches this no later than this clock reaches the deadline, at rates within 5%.
  message.set_deadline_ns(token.body.clock_ns() + ((deadline - now) * 95 / 100).count());
  CallOptions options{.timeout = deadline - now + kReplyAllowance, .channel = Channel::kBulk};
  if (!request.data.empty()) options.payload = {request.data};
  const auto reply = co_await router_.get_services().rpc.call(kForward, address, message, std::move(options));
  if (reply && reply->body.error_code() == 0) co_return {};
  if (reply)
    co_return std::unexpected(Error{static_cast<ErrorCode>(reply->body.error_code()), reply->body.error_message()});
  const ErrorCode code = reply.error().code;
  if (code == ErrorCode::kNotOwner || code == ErrorCode::kConflict || code == ErrorCode::kBusy) {
    co_return make_error(ErrorCode::kNotOwner, "{}", reply.error().message);
  }
  // Before the client learns anything, the write must have become unable to follow a later one. The fence fails only
  // at the deadline, which has the same effect.
  runtime_.count_event("forward.outcome_unknown");
  route_->needs_lookup = true;
  (void)co_await router_.fence_forwarded_writes(*route_, deadline);
  co_return make_error(ErrorCode::kSessionEnded, "the outcome of a forwarded write is unknown: {}",
                       reply.error().message);
}

}  // namespace strew
