// One attempt of a RoutedSession's write. Every frontend and route takes the same steps: wait for what needs no
// position, take the position, hear from the client, submit. See gateway/ownership/write_order.h.
//
// Invariant: the position is returned on every exit, also if the task is destroyed.
#include "gateway/routing/routed_session.h"
#include "protocol/gateway_methods.h"
#include "rpc/frame.h"
#include "volume/volume_reader.h"

namespace strew {
namespace {

constexpr Duration kRenewalInterval = kMinLease / 4;
// A session whose write has lost its position gets longer leases for a while, or a slow client could never write.
constexpr int kLeaseGrowthFactor = 4;
constexpr Duration kMaxLease = 8s;
constexpr Duration kLeaseExtensionPeriod = 20s;

static_assert(kAnyRangeWithoutData.size_bytes == kBlockAddressLimit * kBlockBytes);

bool has_unknown_range(const WriteRequest& bounds) { return bounds.size_bytes == kAnyRangeWithoutData.size_bytes; }

// A repeat may already have been applied, and a deferred write, which has no data yet, may turn out to be zeros.
bool needs_space(const WriteRequest& request) {
  return !request.data.empty() && !(request.attempt && request.attempt->is_repeat);
}

Result<> check_refusal(const wire::ForwardResponse& reply) {
  if (reply.error_code() == 0) return {};
  return std::unexpected(Error{static_cast<ErrorCode>(reply.error_code()), reply.error_message()});
}

Task<> send_notice(RpcClient& rpc, std::string address, wire::ForwardRequest request) {
  (void)co_await rpc.call(kForward, address, request, {.timeout = kMinLease});
}

}  // namespace

// A position at a volume of this gateway.
class RoutedSession::LocalPosition {
 public:
  LocalPosition(RoutedSession& session, Destination destination, TimePoint deadline)
      : session_(session), owned_(std::move(destination.local)), deadline_(deadline) {}
  LocalPosition(const LocalPosition&) = delete;
  LocalPosition& operator=(const LocalPosition&) = delete;
  ~LocalPosition() { owned_->return_position(token_); }

  // Returns the foreign token.
  Task<Result<uint64_t>> take_position(const RoutedWrite& write) {
    if (owned_->is_in_handoff() || (needs_space(write.request) && owned_->is_full())) {
      if (needs_space(write.request)) CO_RETURN_IF_ERROR(co_await owned_->wait_for_space(deadline_));
      CO_RETURN_IF_ERROR(co_await owned_->get_volume().wait_until_writable(deadline_));
      CO_RETURN_IF_ERROR(session_.check_local_access(*owned_));
    }
    CO_ASSIGN_OR_RETURN(
        token_,
        owned_->take_position({.session = session_.id_,
                               .credential = session_.credential_,
                               .writer_generation = session_.writer_generation_,
                               .blocks = get_touched_blocks(write.request.offset, write.request.size_bytes),
                               .lease = session_.choose_lease(write),
                               .is_local = true,
                               .sender = write.source == nullptr ? static_cast<WriteSender*>(&session_) : nullptr}));
    co_return owned_->get_order().get_foreign_token(session_.id_);
  }
  Task<> renew_position() {
    (void)owned_->renew_position(token_);
    co_return;
  }
  Task<Result<>> submit_write(WriteRequest request, WriteParts& unstarted_parts) {
    return owned_->write(std::move(request), token_, deadline_, unstarted_parts);
  }

 private:
  RoutedSession& session_;
  std::shared_ptr<OwnedVolume> owned_;
  TimePoint deadline_;
  uint64_t token_ = 0;
};

// A position at a volume of another gateway. Taking it also keeps the write from being sent to an owner that is dead.
class RoutedSession::RemotePosition {
 public:
  RemotePosition(RoutedSession& session, Destination destination, TimePoint deadline)
      : session_(session), address_(std::move(destination.remote_address)), deadline_(deadline) {}
  RemotePosition(const RemotePosition&) = delete;
  RemotePosition& operator=(const RemotePosition&) = delete;
  ~RemotePosition() { return_position(); }

  // Returns the foreign token.
  Task<Result<uint64_t>> take_position(const RoutedWrite& write) {
    is_deferred_ = write.source != nullptr;
    wire::ForwardRequest request = make_request(wire::ForwardRequest::GET_TOKEN, write.request);
    request.set_writer_generation(session_.writer_generation_);
    wire::ForwardRequest::TokenOptions& options = *request.mutable_token_options();
    options.set_lease_ns(session_.choose_lease(write).count());
    options.set_needs_space(needs_space(write.request));
    options.set_has_large_payload(write.data_bytes > kMaxUnpacedPayloadBytes);
    CO_ASSIGN_OR_RETURN(const wire::ForwardResponse reply, co_await fetch_token(std::move(request)));
    token_ = reply.token();
    turn_ = reply.turn();
    must_return_ = turn_ != wire::ForwardResponse::TURN_UNSUPPORTED;
    confirmation_time_ = runtime_.now();
    // The owner's clock reaches this no later than this clock reaches the deadline, at rates within 5%.
    owner_deadline_ns_ = reply.clock_ns() + ((deadline_ - confirmation_time_) / 100 * 95).count();
    if (reply.may_be_replaced()) CO_RETURN_IF_ERROR(co_await check_owner());
    co_return reply.foreign_token();
  }

  Task<> renew_position() {
    if (turn_ == wire::ForwardResponse::TURN_UNSUPPORTED || turn_ == wire::ForwardResponse::TURN_TAKEN) co_return;
    const auto reply = co_await rpc_.call(kForward, address_, make_request(wire::ForwardRequest::RENEW_TOKEN),
                                          {.timeout = kRenewalInterval});
    if (reply && reply->body.turn() == wire::ForwardResponse::TURN_TAKEN) turn_ = wire::ForwardResponse::TURN_TAKEN;
    // A reload of the owner must not wait for a write that will never be sent.
    if (!is_sent_ && (has_error(reply, ErrorCode::kNotOwner) || has_error(reply, ErrorCode::kConflict))) {
      turn_ = wire::ForwardResponse::TURN_PENDING;
      return_position();
    }
  }

  Task<Result<>> submit_write(WriteRequest request, WriteParts& unstarted_parts) {
    CO_RETURN_IF_ERROR(co_await wait_for_turn());
    is_sent_ = true;
    const auto reply = co_await send_write(request);
    if (reply) {
      must_return_ = false;
      const Result<> written = check_refusal(reply->body);
      if (written) session_.route_->last_reply_time = runtime_.now();
      const auto& ranges = reply->body.unstarted_ranges();
      for (int index = 0; index + 1 < ranges.size(); index += 2)
        unstarted_parts.push_back({ranges[index], ranges[index + 1]});
      co_return written;
    }
    const ErrorCode code = reply.error().code;
    if (code == ErrorCode::kNotOwner || code == ErrorCode::kConflict) co_return std::unexpected(reply.error());
    if (code == ErrorCode::kBusy) co_return make_error(ErrorCode::kNotOwner, "{}", reply.error().message);
    // Before the client learns anything, the write must have become unable to follow a later one. This fails only at
    // the deadline, or after a fence or a rollback, which have the same effect.
    runtime_.count_event("forward.outcome_unknown");
    session_.route_->needs_lookup = true;
    (void)co_await session_.order_forwarded_writes(deadline_);
    co_return make_error(ErrorCode::kSessionEnded, "the outcome of a forwarded write is unknown: {}",
                         reply.error().message);
  }

 private:
  void return_position() {
    if (!std::exchange(must_return_, false)) return;
    session_.router_.spawn_task(send_notice(rpc_, address_, make_request(wire::ForwardRequest::RETURN_TOKEN)));
  }

  wire::ForwardRequest make_request(wire::ForwardRequest::Operation operation, const WriteRequest& write = {}) const {
    wire::ForwardRequest request = session_.make_request(operation, write.offset, write.size_bytes);
    request.set_is_deferred(is_deferred_);
    request.set_write_id(write_id_);
    request.set_token(token_);
    request.set_deadline_ns(owner_deadline_ns_);
    return request;
  }

  // The owner waits briefly for space before each refusal.
  Task<Result<wire::ForwardResponse>> fetch_token(wire::ForwardRequest request) {
    while (true) {
      auto reply = co_await session_.forward_query(address_, request, runtime_.now() + kTokenTimeout);
      if (!reply) co_return std::unexpected(std::move(reply.error()));
      // The reply may have changed it.
      if (session_.route_->waits_without_limit) deadline_ = runtime_.now() + kUnlimitedTimeout;
      const Result<> granted = check_refusal(reply->body);
      if (granted) co_return std::move(reply->body);
      if (runtime_.now() >= deadline_) co_return std::unexpected(granted.error());
    }
  }

  // A write to a replaced owner would have an unknown outcome, which ends the session.
  Task<Result<>> check_owner() {
    session_.route_->needs_lookup = true;
    const Result<Destination> destination = co_await session_.router_.find_destination(*session_.route_, deadline_);
    if (!destination || destination->remote_address == address_) co_return {};
    co_return make_error(ErrorCode::kNotOwner, "{} no longer serves volume {}", address_, session_.volume_name_);
  }

  // It also confirms an old token, for which an owner that is being reloaded may no longer wait.
  Task<Result<>> wait_for_turn() {
    if (turn_ == wire::ForwardResponse::TURN_GRANTED && runtime_.now() - confirmation_time_ > kRenewalInterval)
      turn_ = wire::ForwardResponse::TURN_PENDING;
    while (turn_ == wire::ForwardResponse::TURN_PENDING) {
      const auto reply = co_await call_for_turn();
      if (!reply) co_return std::unexpected(reply.error());
      CO_RETURN_IF_ERROR(check_refusal(reply->body));
      turn_ = reply->body.turn();
    }
    co_return {};
  }

  // A slow reply costs no position: the call ends only if the owner falls silent, or no longer has the volume.
  Task<Result<Message<wire::ForwardResponse>>> call_for_turn() {
    TaskScope renewals(runtime_);
    renewals.spawn(renew_regularly());
    auto reply = co_await session_.call_owner(address_, make_request(wire::ForwardRequest::AWAIT_TURN),
                                              {.timeout = kUnlimitedTimeout});
    if (!reply && reply.error().code != ErrorCode::kConflict) reply.error().code = ErrorCode::kNotOwner;
    co_return reply;
  }

  Task<> renew_regularly() {
    while (turn_ != wire::ForwardResponse::TURN_UNSUPPORTED && turn_ != wire::ForwardResponse::TURN_TAKEN) {
      co_await sleep_for(kRenewalInterval);
      co_await renew_position();
    }
  }

  // A payload that waits for credit or is in transfer makes progress for as long as its connection lives.
  Task<Result<Message<wire::ForwardResponse>>> send_write(const WriteRequest& request) {
    wire::ForwardRequest message = make_request(wire::ForwardRequest::WRITE, request);
    if (request.attempt) {
      message.mutable_attempt()->set_slot(request.attempt->tag.slot);
      message.mutable_attempt()->set_id(request.attempt->tag.id);
      message.mutable_attempt()->set_is_repeat(request.attempt->is_repeat);
      message.mutable_attempt()->set_is_renumbered(request.attempt->is_renumbered);
      message.mutable_attempt()->set_tag_generation(request.attempt->tag_generation);
    }
    // The owner may postpone the deadline. If it falls silent, the connection's own timeout ends the call.
    CallOptions options{.timeout = kUnlimitedTimeout, .channel = Channel::kBulk, .flow = message.volume()};
    if (!request.data.empty()) options.payload = {request.data};
    TaskScope renewals(runtime_);
    renewals.spawn(renew_regularly());
    co_return co_await session_.call_owner(address_, std::move(message), std::move(options));
  }

  RoutedSession& session_;
  Runtime& runtime_ = session_.runtime_;
  RpcClient& rpc_ = session_.router_.get_services().rpc;
  std::string address_;
  TimePoint deadline_;
  uint64_t write_id_ = session_.next_write_id_++;
  uint64_t token_ = 0;
  int64_t owner_deadline_ns_ = 0;
  TimePoint confirmation_time_;
  wire::ForwardResponse::Turn turn_ = wire::ForwardResponse::TURN_UNSUPPORTED;
  bool is_deferred_ = false;
  bool is_sent_ = false;
  bool must_return_ = true;  // The owner may have issued a token whose reply has not arrived.
};

// Every later write overlaps a position of unknown range, so none waits for that of a host that is known to be slow.
Duration RoutedSession::choose_lease(const RoutedWrite& write) const {
  if (has_unknown_range(write.request)) return has_slow_source_ ? Duration::zero() : kMinLease;
  return runtime_.now() < position_loss_time_ + kLeaseExtensionPeriod ? extended_lease_ : kMinLease;
}

template <typename Position>
Task<Result<WriteRequest>> RoutedSession::wait_for_client(Position& position, const RoutedWrite& write) {
  const TimePoint start_time = runtime_.now();
  TaskScope renewals(runtime_);
  renewals.spawn([&]() -> Task<> {
    for (TimePoint renewed_time = start_time; !has_unknown_range(write.request);) {
      co_await sleep_for(kRenewalInterval);
      const TimePoint progress_time =
          write.source != nullptr ? write.source->get_progress_time() : close_detector_->get_progress_time();
      if (progress_time <= renewed_time) continue;
      renewed_time = progress_time;
      co_await position.renew_position();
    }
  });
  if (write.source == nullptr) {
    // The probe may wait for the reply to an earlier request, whose own deadline bounds that.
    const Result<> confirmed = co_await close_detector_->confirm_open();
    if (has_error(confirmed, ErrorCode::kSessionEnded)) runtime_.count_event("gateway.abandoned_write_dropped");
    CO_RETURN_IF_ERROR(confirmed);
    co_return write.request;
  }
  CO_ASSIGN_OR_RETURN(WriteContent content, co_await write.source->receive_write());
  if (has_unknown_range(write.request)) has_slow_source_ = runtime_.now() - start_time > kMinLease;
  co_return WriteRequest{content.offset, content.size_bytes, std::move(content.data)};
}

template <typename Position>
Task<Result<>> RoutedSession::attempt_in_position(Destination destination, RoutedWrite& write, TimePoint deadline) {
  const bool is_deferred = write.source != nullptr;
  const Duration lease = choose_lease(write);
  Position position(*this, std::move(destination), deadline);
  CO_ASSIGN_OR_RETURN(const uint64_t foreign_token, co_await position.take_position(write));
  WriteRequest request = write.request;
  if (is_deferred || needs_probe(foreign_token)) {
    CO_ASSIGN_OR_RETURN(request, co_await wait_for_client(position, write));
  }
  if (has_ended(runtime_.now())) co_return make_error(ErrorCode::kSessionEnded, "the session has ended");
  if (is_deferred && request.size_bytes == 0) co_return {};
  if (!is_deferred) CO_RETURN_IF_ERROR(check_not_abandoned(foreign_token));

  Result<> result = co_await position.submit_write(std::move(request), write.unstarted_parts);
  const bool is_lost = has_error(result, ErrorCode::kConflict);
  if (is_lost) {
    extended_lease_ = std::clamp(kLeaseGrowthFactor * lease, kMinLease, kMaxLease);
    position_loss_time_ = runtime_.now();
  }
  if (is_deferred) write.unstarted_parts.clear();
  if (!is_lost && !has_error(result, ErrorCode::kNotOwner)) co_return result;
  // The content of a deferred write is valid for only one position, so only its client can repeat it.
  route_->needs_lookup = true;
  result.error().code = is_deferred ? ErrorCode::kConflict : ErrorCode::kNotOwner;
  co_return result;
}

Task<Result<>> RoutedSession::attempt_write(const Destination& destination, RoutedWrite& write, TimePoint deadline) {
  return destination.local != nullptr ? attempt_in_position<LocalPosition>(destination, write, deadline)
                                      : attempt_in_position<RemotePosition>(destination, write, deadline);
}

}  // namespace strew
