#include "gateway/ownership/owned_volume.h"

#include "base/scope_exit.h"
#include "protocol/volume_credential.h"
#include "volume/index/volume_root.h"
#include "volume/volume_reader.h"

namespace strew {
namespace {

constexpr Duration kHandoffIdlePeriod = 1s;
constexpr Duration kStallCheckInterval = 400ms;
constexpr int kIdleTimePerBacklog = 32;
// A wait that depends on leases, on clients or on free space checks them this often.
constexpr Duration kPollInterval = 50ms;

bool has_whole_block(const WriteRequest& request) {
  return divide_rounding_up(request.offset, kBlockBytes) < (request.offset + request.size_bytes) / kBlockBytes;
}

bool has_only_whole_blocks(const WriteRequest& request) {
  return request.offset % kBlockBytes == 0 && request.size_bytes % kBlockBytes == 0;
}

bool has_part_in_state(const WriteParts& parts, WritePart::State state) {
  return std::ranges::find(parts, state, &WritePart::state) != parts.end();
}

}  // namespace

OwnedVolume::OwnedVolume(std::shared_ptr<Volume> volume, wire::VolumeRecord record)
    : volume_(std::move(volume)),
      record_(std::move(record)),
      order_(volume_->get_runtime().generate_random()),
      last_use_time_(volume_->get_runtime().now()) {
  record_.clear_root();
  limiter_.set_limits(record_.limits(), last_use_time_);
}

Task<Result<>> OwnedVolume::confirm_ownership(TimePoint deadline) {
  // A release may have committed although its reply has not arrived.
  if (is_closed() || volume_->get_phase() == Volume::Phase::kReleasing)
    co_return make_error(ErrorCode::kNotOwner, "volume {} is being released", record_.id());
  co_return co_await volume_->get_context().journal.get_read_barrier().confirm_ownership(deadline);
}

Result<> OwnedVolume::check_session(uint32_t rollback_count, uint32_t fence_count) const {
  if (fence_count != 0 && fence_count == record_.deletion_fence_count())
    return make_error(ErrorCode::kSessionEnded, "volume {} was deleted", record_.name());
  if (rollback_count >= record_.rollback_count() && fence_count >= record_.fence_count()) return {};
  return make_error(ErrorCode::kSessionEnded, "volume {} was {}", record_.name(),
                    fence_count < record_.fence_count() ? "fenced" : "rolled back");
}

void OwnedVolume::apply_fence(uint32_t fence_count, uint32_t deletion_fence_count) {
  record_.set_deletion_fence_count(std::max(record_.deletion_fence_count(), deletion_fence_count));
  if (fence_count <= record_.fence_count()) return;
  set_fence_count(record_, fence_count);
  fence_token_ = order_.get_next_token();
  cancel_writes([](const PositionRequest& /*request*/) { return true; });
}

// An arrived write may wait without limit, as on a full cluster, and its session may be on another gateway.
void OwnedVolume::cancel_writes(WriteOrder::Filter should_cancel) {
  order_.revoke_positions(should_cancel);
  for (ActiveWrite& write : active_writes_) {
    if (!should_cancel(order_.get_request(write.token))) continue;
    write.is_cancelled = true;
    write.must_check.set();
  }
  order_changed_.notify_all();
}

Result<> OwnedVolume::check_credential(SessionCredential session_credential) const {
  const VolumeCredential credential{record_.id(), session_credential.id};
  if (!credential.is_revoked_by(record_, session_credential.revocation_count)) return {};
  return make_error(ErrorCode::kSessionEnded, "the credentials of {} have been revoked", credential.get_username());
}

void OwnedVolume::apply_record(const wire::VolumeRecord& record) {
  STREW_CHECK(record.id() == record_.id());
  apply_fence(record.fence_count(), record.deletion_fence_count());
  if (record.settings_revision() > record_.settings_revision()) {
    record_.set_settings_revision(record.settings_revision());
    record_.set_name(record.name());
    record_.set_requires_export_name(record.requires_export_name());
    record_.set_size_bytes(record.size_bytes());
    *record_.mutable_limits() = record.limits();
    *record_.mutable_host_attachments() = record.host_attachments();
    limiter_.set_limits(record.limits(), volume_->get_runtime().now());
  }
  if (record.revocation_count() <= record_.revocation_count()) return;
  record_.set_revocation_count(record.revocation_count());
  *record_.mutable_credential_ids() = record.credential_ids();
  cancel_writes(std::bind_front(&OwnedVolume::is_revoked, this));
}

Task<Result<>> OwnedVolume::wait_for_submitted_writes(std::string_view cause, TimePoint deadline) {
  if (is_closed()) co_return make_error(ErrorCode::kBusy, "volume {} has left this gateway", record_.name());
  Journal& journal = volume_->get_context().journal;
  const Result<> acknowledged = co_await journal.wait_until_acknowledged(journal.get_last_sequence(), deadline);
  if (acknowledged) co_return {};
  co_return make_error(ErrorCode::kBusy, "writes to volume {} from before {} are undecided: {}", record_.name(), cause,
                       acknowledged.error().message);
}

Task<Result<>> OwnedVolume::wait_for_revoked_writes(TimePoint deadline) {
  while (order_.has_position(std::bind_front(&OwnedVolume::is_revoked, this))) {
    if (!co_await order_changed_.wait(deadline)) {
      co_return make_error(ErrorCode::kBusy, "writes to volume {} from before the detach have not ended",
                           record_.name());
    }
  }
  co_return co_await wait_for_submitted_writes("the detach", deadline);
}

Task<Result<>> OwnedVolume::wait_for_fenced_requests(TimePoint deadline) {
  while (has_fenced_write()) {
    if (!co_await order_changed_.wait(deadline)) {
      co_return make_error(ErrorCode::kBusy, "writes to volume {} from before its fence have not ended",
                           record_.name());
    }
  }
  co_return {};
}

Task<Result<>> OwnedVolume::wait_for_fenced_writes(TimePoint deadline) {
  if (!fence_token_) co_return {};
  const uint64_t end_token = *fence_token_;
  CO_RETURN_IF_ERROR(co_await wait_for_fenced_requests(deadline));
  CO_RETURN_IF_ERROR(co_await wait_for_submitted_writes("its fence", deadline));
  if (fence_token_ == end_token) fence_token_.reset();
  co_return {};
}

Task<Result<>> OwnedVolume::open_session(uint64_t session, uint32_t rollback_count, uint32_t fence_count,
                                         TimePoint deadline) {
  CO_RETURN_IF_ERROR(check_session(rollback_count, fence_count));
  apply_fence(fence_count);  // The session may know of a fence that the controller has not delivered.
  order_.revoke_positions([&](const PositionRequest& request) { return request.session == session; });
  order_changed_.notify_all();
  Runtime& runtime = volume_->get_runtime();
  while (true) {
    Result<> result = co_await wait_for_fenced_writes(std::min(deadline, runtime.now() + kStallCheckInterval));
    // Without a write quorum the fence cannot succeed, but reads must work. The journal orders this session's writes.
    if (result || (!has_fenced_write() && volume_->get_context().journal.is_stalled())) co_return {};
    if (runtime.now() >= deadline || is_closed()) co_return result;
    co_await sleep_for(kStallCheckInterval / 10);
  }
}

Task<Result<>> OwnedVolume::wait_for_space(TimePoint deadline) {
  Runtime& runtime = volume_->get_runtime();
  while (is_full() && !is_closed()) {
    if (runtime.now() >= deadline) co_return check_volume_writable(*volume_, {}, /*is_trim=*/false);
    runtime.count_event("volume.write_delayed");
    co_await sleep_until(std::min(deadline, runtime.now() + kPollInterval));
  }
  co_return {};
}

bool OwnedVolume::is_in_handoff() const {
  return volume_->get_phase() == Volume::Phase::kDraining || volume_->get_phase() == Volume::Phase::kReleasing;
}

// A release and an attach each advance the epoch by 1. After any other attachment, the history lacks its writes.
void OwnedVolume::restore_writer_history(const std::string& root) {
  const Result<wire::VolumeRoot> decoded = decode_root(to_bytes(root));
  if (decoded && decoded->has_writer_history() && decoded->writer_history().epoch() + 2 == volume_->get_epoch()) {
    order_.restore_history(decoded->writer_history());
  }
}

Result<uint64_t> OwnedVolume::add_exclusive_writer() {
  if (volume_->get_phase() < Volume::Phase::kReleasing) return order_.add_exclusive_writer();
  return make_error(ErrorCode::kNotOwner, "volume {} is being released", record_.name());
}

Result<uint64_t> OwnedVolume::take_position(const PositionRequest& request) {
  Runtime& runtime = volume_->get_runtime();
  if (const std::optional<uint64_t> token = order_.take_position(request, runtime.now())) return *token;
  runtime.count_event("gateway.superseded_write_dropped");
  runtime.get_logger().info("superseded_write_dropped volume={}", record_.name());
  return make_error(ErrorCode::kSessionEnded, "a newer exclusive connection may have written to volume {}",
                    record_.name());
}

Error OwnedVolume::report_lost_position() const {
  volume_->get_runtime().count_event("forward.stale_token_refused");
  return {ErrorCode::kConflict, fmt::format("the token of a write to volume {} was revoked", record_.name())};
}

Result<> OwnedVolume::renew_position(uint64_t token) {
  if (order_.renew_position(token, volume_->get_runtime().now())) return {};
  return make_error(ErrorCode::kConflict, "volume {} does not have the token", record_.name());
}

void OwnedVolume::return_position(uint64_t token) {
  if (order_.return_position(token)) order_changed_.notify_all();
}

Result<TimePoint> OwnedVolume::update_deadline(uint64_t token, TimePoint deadline, bool is_trim) {
  if (is_closed()) return make_error(ErrorCode::kNotOwner, "volume {} has left this gateway", record_.name());
  const TimePoint now = volume_->get_runtime().now();
  const Result<> writable = check_volume_writable(*volume_, order_.get_request(token).blocks, is_trim);
  deadline = order_.update_deadline(token, deadline, writable.has_value(), now);
  if (now >= deadline) RETURN_IF_ERROR(writable);
  return deadline;
}

bool OwnedVolume::try_take_turn(uint64_t token) {
  return !order_.get_request(token).has_large_payload || order_.try_take_turn(token, volume_->get_runtime().now());
}

Task<Result<bool>> OwnedVolume::wait_for_turn(uint64_t token, TimePoint deadline, TimePoint end_time) {
  Runtime& runtime = volume_->get_runtime();
  while (true) {
    if (!renew_position(token)) co_return std::unexpected(report_lost_position());
    if (is_closed()) co_return make_error(ErrorCode::kNotOwner, "volume {} has left this gateway", record_.name());
    if (try_take_turn(token)) co_return true;
    CO_RETURN_IF_ERROR(update_deadline(token, deadline, /*is_trim=*/false));
    if (runtime.now() >= end_time) co_return false;
    runtime.count_event("forward.turn_awaited");
    co_await order_changed_.wait(std::min(end_time, runtime.now() + kPollInterval));
  }
}

void OwnedVolume::interrupt_older_writes(uint64_t token) {
  const std::vector<uint64_t> tokens = order_.list_awaited_tokens(token);
  for (const uint64_t older_token : tokens) {
    // The others arrive or lapse by themselves, but credit may be held by writes that wait for space.
    const PositionRequest& request = order_.get_request(older_token);
    if (request.has_large_payload) return_position(older_token);
  }
  for (ActiveWrite& write : active_writes_) {
    if (std::ranges::binary_search(tokens, write.token) && write.needs_space) write.must_check.set();
  }
}

Task<Result<>> OwnedVolume::write_in_order(WriteRequest request, ActiveWrite& write, TimePoint deadline) {
  Runtime& runtime = volume_->get_runtime();
  const bool can_free_space = request.data.empty() && has_whole_block(request);
  TimePoint postponed_deadline = deadline;
  while (true) {
    CO_ASSIGN_OR_RETURN(postponed_deadline, update_deadline(write.token, deadline, request.data.empty()));
    const WriteOrder::Decision decision = order_.try_start(write.token, runtime.now());
    if (decision == WriteOrder::Decision::kStart) break;
    if (decision == WriteOrder::Decision::kRefuse) co_return std::unexpected(report_lost_position());
    runtime.count_event("forward.older_write_awaited");
    if (can_free_space && is_full()) interrupt_older_writes(write.token);
    co_await order_changed_.wait(runtime.now() + kPollInterval);
  }
  order_changed_.notify_all();
  co_return co_await write_volume(*volume_, std::move(request), postponed_deadline, write.parts);
}

Task<Result<>> OwnedVolume::write(WriteRequest request, uint64_t token, TimePoint deadline,
                                  WriteParts& unstarted_parts) {
  Runtime& runtime = volume_->get_runtime();
  const Result<> arrived =
      order_.record_arrival(token, get_touched_blocks(request.offset, request.size_bytes), runtime.now());
  order_changed_.notify_all();
  if (has_error(arrived, ErrorCode::kConflict)) co_return std::unexpected(report_lost_position());
  CO_RETURN_IF_ERROR(arrived);
  const ScopeExit end_write([&] {
    if (order_.get_request(token).is_local) defer_handoff(runtime.now());
    order_.end_write(token);
    order_changed_.notify_all();
  });
  ActiveWrite write{.token = token, .needs_space = !request.data.empty() || !has_only_whole_blocks(request)};
  active_writes_.push_back(write);
  std::optional<Result<>> result;
  TaskScope writer(runtime);
  writer.spawn([&]() -> Task<> {
    result = co_await write_in_order(std::move(request), write, deadline);
    write.must_check.set();
  });
  // A part that has started ends by itself. The trim then asks again.
  do {
    co_await write.must_check.wait();
    write.must_check.reset();
    if (result) co_return std::move(*result);
    if (write.is_cancelled) {
      co_return make_error(ErrorCode::kSessionEnded, "a fence or a revocation of volume {} cancelled the write",
                           record_.name());
    }
  } while (has_part_in_state(write.parts, WritePart::State::kStarted) ||
           (!write.parts.empty() && !has_part_in_state(write.parts, WritePart::State::kUnstarted)));
  runtime.count_event("gateway.write_interrupted_by_trim");
  std::ranges::copy_if(write.parts, std::back_inserter(unstarted_parts),
                       [](const WritePart& part) { return part.state == WritePart::State::kUnstarted; });
  const bool has_started = unstarted_parts.size() < write.parts.size();
  if (!has_started || has_part_in_state(write.parts, WritePart::State::kFailed)) unstarted_parts.clear();
  co_return make_error(has_started ? ErrorCode::kNoSpace : ErrorCode::kConflict,
                       "the cluster is full, and a trim of volume {} has overtaken the write", record_.name());
}

bool OwnedVolume::is_handoff_within_limits(TimePoint now) const {
  return limiter_.get_backlog(now) <= (now - last_use_time_) / kIdleTimePerBacklog;
}

bool OwnedVolume::is_handoff_allowed(TimePoint now) const {
  return volume_->get_phase() == Volume::Phase::kServing && now - last_use_time_ > kHandoffIdlePeriod &&
         !order_.has_local_write(now);
}

}  // namespace strew
