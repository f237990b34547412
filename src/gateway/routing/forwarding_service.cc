#include "gateway/routing/forwarding_service.h"

#include "base/scope_exit.h"
#include "gateway/ownership/volume_moves.h"
#include "protocol/conversions.h"
#include "protocol/gateway_methods.h"
#include "protocol/volume_methods.h"
#include "volume/index/index_scan.h"
#include "volume/loss/loss_reports.h"
#include "volume/snapshot/snapshot_capture.h"
#include "volume/volume_reader.h"

namespace strew {
namespace {

constexpr int kChunksPerPage = 262144;
constexpr Duration kChunkListConfirmationTimeout = 3s;
constexpr Duration kCaptureStartTimeout = 1s;
constexpr Duration kFenceTimeout = 400ms;
constexpr Duration kForwardedFlagTimeout = 400ms;  // Below the forwarder's timeout.
constexpr Duration kControllerCheckTimeout = 250ms;
constexpr Duration kHandoffWaitTimeout = 500ms;  // Below the forwarder's timeout for a token.
constexpr Duration kTokenWaitTimeout = 250ms;    // For space or for a turn. Below the forwarder's timeout, and a lease.
constexpr uint64_t kMaxReadBytes = 32 * kMiB;
constexpr uint64_t kByteAddressLimit = kBlockAddressLimit * kBlockBytes;

using ForwardReply = Message<wire::ForwardResponse>;

Result<std::shared_ptr<OwnedVolume>> find_owned_volume(JournalOwner* owner, uint32_t id) {
  std::shared_ptr<OwnedVolume> owned = owner == nullptr ? nullptr : owner->find_volume(VolumeId{id});
  if (owned != nullptr) return owned;
  // The caller's lookup may be right: an attach can commit long after it has timed out here.
  if (owner != nullptr) owner->check_catalog();
  return make_error(ErrorCode::kNotOwner, "volume {} is not attached to this gateway", id);
}

Result<std::shared_ptr<OwnedVolume>> find_volume_at_epoch(JournalOwner* owner, uint32_t id, uint32_t expected_epoch) {
  ASSIGN_OR_RETURN(std::shared_ptr<OwnedVolume> owned, find_owned_volume(owner, id));
  const uint32_t epoch = owned->get_volume().get_epoch();
  if (epoch == expected_epoch) return owned;
  return make_error(ErrorCode::kNotOwner, "volume {} is at epoch {}", id, epoch);
}

Result<> validate_request(const Message<wire::ForwardRequest>& request) {
  const wire::ForwardRequest& body = request.body;
  if (!wire::ForwardRequest::Operation_IsValid(body.operation())) {
    return make_error(ErrorCode::kInvalidArgument, "forwarded operation {} is unknown", int{body.operation()});
  }
  const uint64_t payload_bytes = get_total_size(request.payload);
  const bool is_write =
      body.operation() == wire::ForwardRequest::GET_TOKEN || body.operation() == wire::ForwardRequest::WRITE;
  if ((body.size_bytes() == 0 && !is_write) || body.offset() > kByteAddressLimit ||
      body.size_bytes() > kByteAddressLimit - body.offset() ||
      (payload_bytes != 0 && payload_bytes != body.size_bytes()) ||
      (body.operation() == wire::ForwardRequest::READ && body.size_bytes() > kMaxReadBytes)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a forwarded request of {} bytes at offset {} with {} payload bytes is invalid",
                      body.size_bytes(), body.offset(), payload_bytes);
  }
  return {};
}

RequestDemand get_forward_demand(const wire::ForwardRequest& request) {
  const bool is_read = request.operation() == wire::ForwardRequest::READ;
  if (!is_read && request.operation() != wire::ForwardRequest::WRITE) return {};
  return {.resource = request.volume(),
          .flow = request.volume(),
          .response_bytes = is_read ? std::min(request.size_bytes(), kMaxReadBytes) : 0};
}

bool is_token_update(const wire::ForwardRequest& request) {
  return request.operation() == wire::ForwardRequest::RENEW_TOKEN ||
         request.operation() == wire::ForwardRequest::AWAIT_TURN ||
         request.operation() == wire::ForwardRequest::RETURN_TOKEN;
}

bool may_start_handoff(const wire::ForwardRequest& request) {
  const auto write_operation = request.is_deferred() ? wire::ForwardRequest::GET_TOKEN : wire::ForwardRequest::WRITE;
  return !request.declines_handoff() &&
         (request.operation() == write_operation || request.operation() == wire::ForwardRequest::READ ||
          request.operation() == wire::ForwardRequest::GET_ALLOCATION);
}

// An error that leaves the write unstarted or ends its session is that of the call. Any other one is in the reply.
Result<ForwardReply> make_refusal(ForwardReply reply, const Error& error) {
  if (error.code == ErrorCode::kConflict || error.code == ErrorCode::kNotOwner ||
      error.code == ErrorCode::kSessionEnded)
    return std::unexpected(error);
  reply.body.set_error_code(std::to_underlying(error.code));
  reply.body.set_error_message(error.message);
  return reply;
}

std::optional<SessionCredential> get_credential(const wire::ForwardRequest& request) {
  if (!request.has_credential_id()) return std::nullopt;
  return SessionCredential{request.credential_id(), request.revocation_count()};
}

Result<> check_access(const OwnedVolume& owned, const wire::ForwardRequest& request) {
  if (const auto credential = get_credential(request)) RETURN_IF_ERROR(owned.check_credential(*credential));
  return owned.check_session(request.rollback_count(), request.fence_count());
}

uint64_t get_write_id(const wire::ForwardRequest& request, uint64_t token) {
  return request.write_id() != 0 ? request.write_id() : token;
}

Task<Result<ForwardReply>> serve_token(OwnedVolume& owned, ExpectedWrites& expected_writes,
                                       const wire::ForwardRequest& request, ForwardReply reply) {
  Volume& volume = owned.get_volume();
  const wire::ForwardRequest::TokenOptions& options = request.token_options();
  if (options.needs_space() && owned.is_full()) {
    const Result<> writable = co_await owned.wait_for_space(volume.get_runtime().now() + kTokenWaitTimeout);
    if (!writable) co_return make_refusal(std::move(reply), writable.error());
    CO_RETURN_IF_ERROR(check_access(owned, request));
  }
  if (owned.is_in_handoff() || owned.is_closed()) {
    co_return make_error(ErrorCode::kNotOwner, "volume {} is being handed off", request.volume());
  }
  const bool is_renewed = request.has_token_options();
  CO_ASSIGN_OR_RETURN(
      const uint64_t token,
      owned.take_position({.session = request.session(),
                           .credential = get_credential(request),
                           .writer_generation = request.writer_generation(),
                           .blocks = get_touched_blocks(request.offset(), request.size_bytes()),
                           .lease = is_renewed ? Duration(options.lease_ns()) : kUnrenewedLease,
                           .has_large_payload = options.has_large_payload(),
                           .may_arrive_out_of_turn = !is_renewed && request.size_bytes() > kMaxUnpacedPayloadBytes}));
  const TimePoint now = volume.get_runtime().now();
  expected_writes.expect_write(get_write_id(request, token), token, now + (is_renewed ? kMinLease : kUnrenewedLease));
  reply.body.set_token(token);
  reply.body.set_foreign_token(owned.get_order().get_foreign_token(request.session()));
  reply.body.set_may_be_replaced(!volume.get_context().journal.get_lanes().has_recent_lease());
  reply.body.set_clock_ns(now.time_since_epoch().count());
  const bool has_turn = owned.try_take_turn(token);
  reply.body.set_turn(has_turn ? wire::ForwardResponse::TURN_GRANTED : wire::ForwardResponse::TURN_PENDING);
  co_return reply;
}

// They are served also for a volume that has left, because a reload waits for the writes that are in transit.
Task<Result<ForwardReply>> serve_token_update(JournalOwner* owner, VolumeRouter& router, wire::ForwardRequest request) {
  ExpectedWrites& expected_writes = router.get_expected_writes();
  Runtime& runtime = router.get_services().runtime;
  const std::shared_ptr<OwnedVolume> owned =
      owner == nullptr ? nullptr : owner->find_volume(VolumeId{request.volume()});
  ForwardReply reply;
  if (request.operation() == wire::ForwardRequest::RETURN_TOKEN) {
    const uint64_t token = expected_writes.remove_write(request.write_id()).value_or(request.token());
    if (owned != nullptr) owned->return_position(token);
    co_return reply;
  }
  expected_writes.renew_write(request.write_id(), runtime.now() + kMinLease);
  if (owned == nullptr) co_return make_error(ErrorCode::kNotOwner, "volume {} has left this gateway", request.volume());
  if (request.operation() == wire::ForwardRequest::RENEW_TOKEN) {
    if (!owned->get_order().has_arrived(request.token())) {
      CO_RETURN_IF_ERROR(owned->renew_position(request.token()));
    } else {
      reply.body.set_turn(wire::ForwardResponse::TURN_TAKEN);
    }
    co_return reply;
  }
  const Result<bool> has_turn = co_await owned->wait_for_turn(
      request.token(), TimePoint(Duration(request.deadline_ns())), runtime.now() + kTokenWaitTimeout);
  if (!has_turn) co_return make_refusal(std::move(reply), has_turn.error());
  expected_writes.expect_write(request.write_id(), request.token(), runtime.now() + kMinLease);
  reply.body.set_turn(*has_turn ? wire::ForwardResponse::TURN_GRANTED : wire::ForwardResponse::TURN_PENDING);
  co_return reply;
}

Task<Result<ForwardReply>> serve_write(OwnedVolume& owned, Message<wire::ForwardRequest> request) {
  const wire::ForwardRequest& body = request.body;
  WriteRequest write{body.offset(), body.size_bytes(), flatten(request.payload)};
  if (const wire::ForwardRequest::WriteAttempt& attempt = body.attempt(); body.has_attempt()) {
    write.attempt = {
        {attempt.slot(), attempt.id()}, attempt.is_repeat(), attempt.is_renumbered(), attempt.tag_generation()};
  }
  WriteParts unstarted_parts;
  const Result<> written =
      co_await owned.write(std::move(write), body.token(), TimePoint(Duration(body.deadline_ns())), unstarted_parts);
  ForwardReply reply;
  if (written) co_return reply;
  for (const WritePart& part : unstarted_parts) {
    reply.body.add_unstarted_ranges(part.offset);
    reply.body.add_unstarted_ranges(part.size_bytes);
  }
  co_return make_refusal(std::move(reply), written.error());
}

Task<Result<ForwardReply>> serve_fence(JournalOwner* owner, VolumeRouter& router, wire::ForwardRequest request) {
  router.end_fenced_sessions(VolumeId{request.volume()}, request.fence_count());
  if (owner != nullptr)
    owner->apply_fence(VolumeId{request.volume()}, request.fence_count(), request.deletion_fence_count());
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<OwnedVolume> owned, find_owned_volume(owner, request.volume()));
  const TimePoint deadline = router.get_services().runtime.now() + kFenceTimeout;
  // A deletion takes kNotOwner for a confirmation, but a recoverer still adopts a volume in the trash.
  CO_RETURN_IF_ERROR(co_await owned->wait_for_fenced_requests(deadline));
  if (const uint32_t epoch = owned->get_volume().get_epoch(); epoch != request.epoch()) {
    co_return make_error(ErrorCode::kNotOwner, "volume {} is at epoch {}", request.volume(), epoch);
  }
  CO_RETURN_IF_ERROR(co_await owned->wait_for_fenced_writes(deadline));
  co_return ForwardReply();
}

Task<Result<ForwardReply>> serve_record_update(JournalOwner* owner, VolumeRouter& router,
                                               wire::ForwardRequest request) {
  if (request.record().id() != request.volume()) {
    co_return make_error(ErrorCode::kInvalidArgument, "the record for volume {} has the ID {}", request.volume(),
                         request.record().id());
  }
  router.update_route_limits(request.record());
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<OwnedVolume> owned, find_owned_volume(owner, request.volume()));
  owned->apply_record(request.record());
  if (const uint32_t epoch = owned->get_volume().get_epoch(); epoch != request.epoch()) {
    co_return make_error(ErrorCode::kNotOwner, "volume {} is at epoch {}", request.volume(), epoch);
  }
  if (request.awaits_revoked_writes()) {
    CO_RETURN_IF_ERROR(co_await owned->wait_for_revoked_writes(router.get_services().runtime.now() + kFenceTimeout));
  }
  co_return ForwardReply();
}

Task<Result<ForwardReply>> serve_client_flag_read(JournalOwner* owner, ClientFlags& flags,
                                                  wire::ForwardRequest request) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<OwnedVolume> owned, find_owned_volume(owner, request.volume()));
  CO_ASSIGN_OR_RETURN(const std::optional<uint32_t> flag,
                      flags.read_flag_for_deletion(owned, request.epoch(), request.term()));
  ForwardReply reply;
  if (flag) reply.body.set_client_flag(*flag);
  co_return reply;
}

Task<Result<ForwardReply>> serve_forwarded(JournalOwner* owner, VolumeRouter& router,
                                           Message<wire::ForwardRequest> request) {
  const wire::ForwardRequest& body = request.body;
  const uint64_t write_id = get_write_id(body, body.token());
  const bool is_write = body.operation() == wire::ForwardRequest::WRITE;
  if (is_write) router.get_expected_writes().expect_write(write_id, body.token(), kNoDeadline);
  const ScopeExit end_write([&] {
    if (is_write) router.get_expected_writes().remove_write(write_id);
  });
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<OwnedVolume> owned, find_owned_volume(owner, body.volume()));
  if (const auto credential = get_credential(body)) CO_RETURN_IF_ERROR(owned->check_credential(*credential));
  Volume& volume = owned->get_volume();
  const TimePoint now = volume.get_runtime().now();
  ForwardReply reply;
  reply.body.set_volume_size_bytes(owned->get_record().size_bytes());
  reply.body.set_has_limits(owned->get_limiter().has_limits());
  reply.body.set_waits_without_limit(owned->get_limiter().waits_without_limit());
  reply.body.set_tag_generation(volume.get_state().get_applied_writes().get_generation());
  if (body.operation() == wire::ForwardRequest::RESERVE) {
    reply.body.set_delay_ns(
        owned->get_limiter().reserve_request(std::min(body.size_bytes(), kMaxReadBytes), now).count());
    co_return reply;
  }
  if (body.operation() == wire::ForwardRequest::HAND_OFF) {
    owner->offer_handoff(owned);
    CO_RETURN_IF_ERROR(check_released_root_size(volume, volume.get_state().get_root().ByteSizeLong()));
    co_return reply;
  }
  if (body.operation() == wire::ForwardRequest::OPEN_SESSION) {
    CO_RETURN_IF_ERROR(
        co_await owned->open_session(body.session(), body.rollback_count(), body.fence_count(), now + kFenceTimeout));
    reply.body.set_foreign_token(owned->get_order().get_foreign_token(body.session()));
    if (body.needs_writer_generation()) {
      CO_ASSIGN_OR_RETURN(const uint64_t generation, owned->add_exclusive_writer());
      reply.body.set_writer_generation(generation);
    }
    co_return reply;
  }
  CO_RETURN_IF_ERROR(owned->check_session(body.rollback_count(), body.fence_count()));
  if (body.operation() == wire::ForwardRequest::SET_CLIENT_FLAG) {
    CO_RETURN_IF_ERROR(
        co_await router.get_client_flags().set_flag(owned, body.fence_count(), now + kForwardedFlagTimeout));
    co_return reply;
  }
  CO_RETURN_IF_ERROR(validate_request(request));
  if (may_start_handoff(body) && owned->is_handoff_within_limits(now)) owner->offer_handoff(owned);
  if (body.operation() == wire::ForwardRequest::GET_TOKEN) {
    co_return co_await serve_token(*owned, router.get_expected_writes(), body, std::move(reply));
  }
  volume.get_runtime().count_event("forward.request_served");
  if (is_write) co_return co_await serve_write(*owned, std::move(request));
  const TimePoint deadline =
      now + (reply.body.waits_without_limit() ? kUnlimitedTimeout : router.get_settings().read_timeout);
  if (body.operation() == wire::ForwardRequest::READ) {
    CO_ASSIGN_OR_RETURN(reply.payload, co_await read_volume(volume, body.offset(), body.size_bytes(), deadline));
    co_return reply;
  }
  CO_ASSIGN_OR_RETURN(
      const std::vector<AllocationExtent> extents,
      co_await get_volume_allocation(volume, body.offset(), body.size_bytes(), body.max_extent_count(), deadline));
  for (const AllocationExtent& extent : extents) reply.body.add_allocation(2 * extent.size_bytes + extent.is_allocated);
  co_return reply;
}

// Without a controller a release cannot end, and the volume serves nothing meanwhile. So one must answer just before.
Task<bool> check_controller(ClusterServices& services, uint32_t volume) {
  wire::LocateVolumeRequest lookup;
  lookup.set_volume(volume);
  const auto location = co_await await_with_deadline(services.controller.call(kLocateVolume, lookup),
                                                     services.runtime.now() + kControllerCheckTimeout);
  co_return location.has_value();
}

Task<Result<ForwardReply>> serve_after_controller_check(const std::unique_ptr<JournalOwner>& owner,
                                                        VolumeRouter& router, Message<wire::ForwardRequest> request) {
  request.body.set_declines_handoff(!co_await check_controller(router.get_services(), request.body.volume()));
  co_return co_await serve_forwarded(owner.get(), router, std::move(request));
}

// Refuses a token, so that the write's payload goes to the next owner only. The wait spaces the forwarder's attempts.
Task<Result<ForwardReply>> hand_off_before_write(const std::unique_ptr<JournalOwner>& owner, VolumeRouter& router,
                                                 Message<wire::ForwardRequest> request) {
  Runtime& runtime = router.get_services().runtime;
  const TimePoint deadline = runtime.now() + kHandoffWaitTimeout;
  const uint32_t id = request.body.volume();
  if (!owner->is_handoff_pending(VolumeId{id}) && !co_await check_controller(router.get_services(), id)) {
    request.body.set_declines_handoff(true);
    co_return co_await serve_forwarded(owner.get(), router, std::move(request));
  }
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<OwnedVolume> owned, find_owned_volume(owner.get(), id));
  runtime.count_event("forward.write_awaited_handoff");
  owner->offer_handoff(owned);
  while (!owned->is_closed() && co_await owned->get_volume().get_progress().wait(deadline)) {
  }
  co_return make_error(ErrorCode::kNotOwner, "volume {} is being handed off", id);
}

bool can_hand_off(const JournalOwner* owner, const wire::ForwardRequest& request, TimePoint now) {
  if (request.declines_handoff() || owner == nullptr || !owner->has_recent_heartbeat()) return false;
  const std::shared_ptr<OwnedVolume> owned = owner->find_volume(VolumeId{request.volume()});
  return owned != nullptr && owned->is_handoff_allowed(now) && owned->is_handoff_within_limits(now);
}

bool would_start_handoff(const JournalOwner* owner, const wire::ForwardRequest& request, TimePoint now) {
  return may_start_handoff(request) && can_hand_off(owner, request, now);
}

bool must_hand_off_first(JournalOwner* owner, const wire::ForwardRequest& request, TimePoint now) {
  if (request.operation() != wire::ForwardRequest::GET_TOKEN || !can_hand_off(owner, request, now)) return false;
  const VolumeId id{request.volume()};
  // A session that has ended must not move the volume.
  return owner->find_volume(id)->check_session(request.rollback_count(), request.fence_count()) &&
         !owner->admit_write_before_handoff(id);
}

Task<Result<Message<wire::ListChunksResponse>>> serve_chunk_list(JournalOwner* owner, wire::ListChunksRequest request) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<OwnedVolume> owned, find_owned_volume(owner, request.volume()));
  Volume& volume = owned->get_volume();
  if (!volume.is_readable(kAllBlocks)) {
    co_return make_error(ErrorCode::kNotOwner, "volume {} is not being served at present", request.volume());
  }
  Result<Result<std::vector<Chunk>>> confirmed = co_await volume.get_context().journal.get_read_barrier().run_read(
      list_chunks(volume), volume.get_runtime().now() + kChunkListConfirmationTimeout);
  if (!confirmed) {
    co_return make_error(ErrorCode::kNotOwner, "the nodes do not confirm this gateway as the owner of volume {}",
                         request.volume());
  }
  CO_ASSIGN_OR_RETURN(const std::vector<Chunk> chunks, std::move(*confirmed));
  Message<wire::ListChunksResponse> reply;
  for (const Chunk& chunk : chunks) {
    if (chunk.id.get_serial() < request.first_serial()) continue;
    reply.body.set_has_more(reply.body.chunks_size() == kChunksPerPage);
    if (reply.body.has_more()) break;
    *reply.body.add_chunks() = to_wire(chunk);
  }
  co_return reply;
}

Task<Result<Message<wire::ListLossRangesResponse>>> serve_loss_ranges(JournalOwner* owner,
                                                                      wire::ListLossRangesRequest request) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<OwnedVolume> owned, find_owned_volume(owner, request.volume()));
  Message<wire::ListLossRangesResponse> reply;
  CO_ASSIGN_OR_RETURN(reply.body, list_loss_ranges(owned->get_volume().get_loss(), request));
  co_return reply;
}

Task<Result<Message<wire::CaptureSnapshotResponse>>> serve_capture(JournalOwner* owner,
                                                                   wire::CaptureSnapshotRequest request) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<OwnedVolume> owned,
                      find_volume_at_epoch(owner, request.volume(), request.epoch()));
  Volume& volume = owned->get_volume();
  const TimePoint deadline = volume.get_runtime().now() + kCaptureStartTimeout;
  const uint64_t content_version = request.has_known_content_version() ? owned->get_order().get_content_version() : 0;
  Message<wire::CaptureSnapshotResponse> reply;
  if (content_version != 0 && content_version == request.known_content_version()) {
    CO_RETURN_IF_ERROR(co_await owned->confirm_ownership(deadline));
    reply.body.set_content_version(content_version);
    co_return reply;
  }
  owner->watch_snapshots(*owned);
  // A write that was dropped or refused may still be in the journal.
  Journal& journal = volume.get_context().journal;
  if (content_version != 0)
    CO_RETURN_IF_ERROR(co_await journal.wait_until_acknowledged(journal.get_last_sequence(), deadline));
  CO_ASSIGN_OR_RETURN(const Buffer root, co_await capture_snapshot(volume, deadline, request.hold_id()));
  if (owned->get_order().get_content_version() == content_version) reply.body.set_content_version(content_version);
  reply.body.set_root(std::string(to_string_view(root.span())));
  reply.body.set_live_bytes(get_live_bytes(volume));
  co_return reply;
}

Task<Result<Message<wire::HoldWritesResponse>>> serve_write_hold(JournalOwner* owner, wire::HoldWritesRequest request) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<OwnedVolume> owned,
                      find_volume_at_epoch(owner, request.volume(), request.epoch()));
  Volume& volume = owned->get_volume();
  Message<wire::HoldWritesResponse> reply;
  if (request.step() == wire::HoldWritesRequest::HOLD) {
    reply.body.set_hold_id(volume.get_write_hold().begin());
  } else if (request.step() == wire::HoldWritesRequest::RELEASE) {
    volume.get_write_hold().release(request.hold_id());
  } else {
    CO_RETURN_IF_ERROR(co_await prepare_held_capture(volume, volume.get_runtime().now() + kCaptureStartTimeout));
  }
  co_return reply;
}

Task<Result<Message<wire::LocateSnapshotsResponse>>> serve_snapshot_list(JournalOwner* owner, VolumeId volume) {
  const wire::SyncSnapshotsResponse* listing = owner == nullptr ? nullptr : owner->find_snapshot_listing(volume);
  if (listing == nullptr) co_return make_error(ErrorCode::kNotOwner, "volume {} has no snapshots here", volume);
  Message<wire::LocateSnapshotsResponse> reply;
  reply.body.mutable_volume()->set_snapshot_revision(listing->revision());
  for (const wire::SnapshotRoot& snapshot : listing->snapshots()) {
    auto& listed = *reply.body.add_snapshots();
    listed.set_name(snapshot.name());
    listed.set_id(snapshot.id());
    listed.set_root(snapshot.root());
  }
  co_return reply;
}

Task<Result<Message<wire::FlattenVolumeResponse>>> serve_flatten(JournalOwner* owner,
                                                                 wire::FlattenVolumeRequest request) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<OwnedVolume> owned,
                      find_volume_at_epoch(owner, request.volume(), request.epoch()));
  Message<wire::FlattenVolumeResponse> reply;
  CO_ASSIGN_OR_RETURN(reply.body, co_await owner->flatten_volume(VolumeId{request.volume()}));
  co_return reply;
}

}  // namespace

void add_gateway_handlers(RpcServer& server, const std::unique_ptr<JournalOwner>& owner, VolumeRouter& router) {
  server.add_handler(
      kForward,
      [&](Message<wire::ForwardRequest> request) {
        if (request.body.operation() == wire::ForwardRequest::FENCE) {
          return serve_fence(owner.get(), router, std::move(request.body));
        }
        if (request.body.operation() == wire::ForwardRequest::UPDATE_RECORD) {
          return serve_record_update(owner.get(), router, std::move(request.body));
        }
        if (request.body.operation() == wire::ForwardRequest::READ_CLIENT_FLAG) {
          return serve_client_flag_read(owner.get(), router.get_client_flags(), std::move(request.body));
        }
        if (is_token_update(request.body)) return serve_token_update(owner.get(), router, std::move(request.body));
        if (must_hand_off_first(owner.get(), request.body, router.get_services().runtime.now())) {
          return hand_off_before_write(owner, router, std::move(request));
        }
        if (would_start_handoff(owner.get(), request.body, router.get_services().runtime.now())) {
          return serve_after_controller_check(owner, router, std::move(request));
        }
        return serve_forwarded(owner.get(), router, std::move(request));
      },
      get_forward_demand);
  server.add_handler(
      kLocateVolume,
      [&](Message<wire::LocateVolumeRequest> request) -> Task<Result<Message<wire::LocateVolumeResponse>>> {
        if (const VolumeLocation location = co_await router.locate_confirmed_volume(request.body))
          co_return Message<wire::LocateVolumeResponse>{*location};
        co_return make_error(ErrorCode::kNotOwner, "the volume is not attached to this gateway");
      });
  server.add_handler(kLocateSnapshots, [&](Message<wire::LocateSnapshotsRequest> request) {
    return serve_snapshot_list(owner.get(), VolumeId{request.body.volume()});
  });
  server.add_handler(kCaptureSnapshot, [&](Message<wire::CaptureSnapshotRequest> request) {
    return serve_capture(owner.get(), std::move(request.body));
  });
  server.add_handler(kHoldWrites, [&](Message<wire::HoldWritesRequest> request) {
    return serve_write_hold(owner.get(), std::move(request.body));
  });
  server.add_handler(kFlattenVolume, [&](Message<wire::FlattenVolumeRequest> request) {
    return serve_flatten(owner.get(), std::move(request.body));
  });
  server.add_handler(kListLossRanges, [&](Message<wire::ListLossRangesRequest> request) {
    return serve_loss_ranges(owner.get(), std::move(request.body));
  });
  server.add_handler(kListChunks, [&](Message<wire::ListChunksRequest> request) {
    return serve_chunk_list(owner.get(), std::move(request.body));
  });
}

}  // namespace strew
