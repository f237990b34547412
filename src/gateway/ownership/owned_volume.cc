#include "gateway/ownership/owned_volume.h"

#include "base/deadline.h"
#include "base/scope_exit.h"
#include "protocol/volume_credential.h"
#include "volume/volume_reader.h"

namespace strew {
namespace {

constexpr Duration kHandoffIdlePeriod = 1s;
constexpr Duration kStallCheckInterval = 400ms;
constexpr int kIdleTimePerBacklog = 32;
// A token whose write has not arrived is revoked at the first age if an overlapping write waits, else at the second.
constexpr Duration kContendedTokenLifetime = 500ms;
constexpr Duration kTokenLifetime = 30s;
// On a full cluster, a trim cancels an overlapping write without a timeout once it has this age.
constexpr Duration kUnlimitedWriteCancellationAge = 10s;
// Each refusal doubles the first age for a while. Otherwise a write whose transfer takes longer would never be
// accepted.
constexpr Duration kMaxContendedTokenLifetime = 8s;
constexpr Duration kExtensionPeriod = 20s;

}  // namespace

OwnedVolume::OwnedVolume(std::shared_ptr<Volume> volume, wire::VolumeRecord record)
    : volume_(std::move(volume)),
      record_(std::move(record)),
      next_token_(volume_->get_runtime().generate_random() / 2),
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
  fence_token_ = next_token_;
  // An arrived write may wait without limit, as on a full cluster, and its session is on another gateway.
  for (const auto& [token, write] : forwarded_writes_) {
    if (write.must_end != nullptr) write.must_end->set();
  }
  revoke_unused_tokens();
}

bool OwnedVolume::has_fenced_write() const {
  return fence_token_ && ((!local_writes_.empty() && local_writes_.front().token < *fence_token_) ||
                          (!forwarded_writes_.empty() && forwarded_writes_.begin()->first < *fence_token_));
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
  std::erase_if(forwarded_writes_,
                [&](const auto& entry) { return !entry.second.has_arrived && is_revoked(entry.second); });
  for (const auto& [token, write] : forwarded_writes_) {
    if (write.must_end != nullptr && is_revoked(write)) write.must_end->set();
  }
  older_write_ended_.notify_all();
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
  while (std::ranges::any_of(forwarded_writes_, [&](const auto& entry) { return is_revoked(entry.second); })) {
    if (!co_await older_write_ended_.wait(deadline)) {
      co_return make_error(ErrorCode::kBusy, "writes to volume {} from before the detach have not ended",
                           record_.name());
    }
  }
  co_return co_await wait_for_submitted_writes("the detach", deadline);
}

Task<Result<>> OwnedVolume::wait_for_fenced_requests(TimePoint deadline) {
  while (has_fenced_write()) {
    if (!co_await older_write_ended_.wait(deadline)) {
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

uint64_t OwnedVolume::take_token(uint64_t session) {
  if (std::exchange(last_writer_, session) != session) previous_writer_token_ = next_token_ - 1;
  return next_token_++;
}

uint64_t OwnedVolume::issue_token(uint64_t session, std::optional<SessionCredential> credential, uint64_t offset,
                                  uint64_t size_bytes) {
  const uint64_t token = take_token(session);
  forwarded_writes_[token] = {get_touched_blocks(offset, size_bytes), volume_->get_runtime().now(), session,
                              credential};
  return token;
}

void OwnedVolume::revoke_token(uint64_t token) {
  if (forwarded_writes_.erase(token) > 0) older_write_ended_.notify_all();
}

void OwnedVolume::revoke_unused_tokens(uint64_t session, Duration min_foreign_age) {
  const TimePoint latest_issue_time = volume_->get_runtime().now() - min_foreign_age;
  std::erase_if(forwarded_writes_, [&](const auto& entry) {
    const ForwardedWrite& write = entry.second;
    return !write.has_arrived && (write.session == session || write.issue_time <= latest_issue_time);
  });
  older_write_ended_.notify_all();
}

Task<Result<>> OwnedVolume::open_session(uint64_t session, uint32_t rollback_count, uint32_t fence_count,
                                         TimePoint deadline) {
  CO_RETURN_IF_ERROR(check_session(rollback_count, fence_count));
  apply_fence(fence_count);  // The session may know of a fence that the controller has not delivered.
  revoke_unused_tokens(session, get_contended_token_lifetime(volume_->get_runtime().now()));
  Runtime& runtime = volume_->get_runtime();
  while (true) {
    Result<> result = co_await wait_for_fenced_writes(std::min(deadline, runtime.now() + kStallCheckInterval));
    // Without a write quorum the fence cannot succeed, but reads must work. The journal orders this session's writes.
    if (result || (!has_fenced_write() && volume_->get_context().journal.is_stalled())) co_return {};
    if (runtime.now() >= deadline || is_closed()) co_return result;
    co_await sleep_for(kStallCheckInterval / 10);
  }
}

bool OwnedVolume::has_abandoned_write(BlockRange blocks, uint64_t end_token) const {
  for (const LocalWrite& write : local_writes_) {
    if (write.token >= end_token) break;
    if (!write.blocks.overlaps(blocks) || write.client == nullptr) continue;
    if (write.client->get_peer_state() != PeerState::kConnected) return true;
    if (write.detector != nullptr && write.detector->may_hide_close()) return true;
  }
  return false;
}

Duration OwnedVolume::get_contended_token_lifetime(TimePoint now) const {
  return now < extension_time_ + kExtensionPeriod ? extended_token_lifetime_ : kContendedTokenLifetime;
}

void OwnedVolume::extend_token_lifetime(TimePoint now) {
  if (now < extension_time_ + extended_token_lifetime_) return;  // The token predates the last extension.
  extended_token_lifetime_ = std::min(2 * get_contended_token_lifetime(now), kMaxContendedTokenLifetime);
  extension_time_ = now;
}

std::optional<TimePoint> OwnedVolume::check_older_writes(BlockRange blocks, uint64_t end_token) {
  const TimePoint now = volume_->get_runtime().now();
  for (auto entry = forwarded_writes_.begin(); entry != forwarded_writes_.end() && entry->first < end_token;) {
    const ForwardedWrite& write = entry->second;
    const bool overlaps = write.blocks.overlaps(blocks);
    const TimePoint expiry_time =
        write.has_arrived ? kNoDeadline
                          : write.issue_time + (overlaps ? get_contended_token_lifetime(now) : kTokenLifetime);
    if (overlaps && now < expiry_time) return expiry_time;
    entry = now < expiry_time ? std::next(entry) : forwarded_writes_.erase(entry);
  }
  if (has_abandoned_write(blocks, end_token)) return kNoDeadline;
  return std::nullopt;
}

TimePoint OwnedVolume::cancel_writes_without_space(BlockRange blocks, uint64_t end_token) {
  const TimePoint now = volume_->get_runtime().now();
  if (has_error(volume_->get_context().services.chunks.check_writable(wire::TRAFFIC_CLIENT), ErrorCode::kNoSpace)) {
    for (const auto& [token, write] : forwarded_writes_) {
      if (token < end_token && write.must_end != nullptr && write.blocks.overlaps(blocks) &&
          now - write.issue_time > (limiter_.waits_without_limit() ? kUnlimitedWriteCancellationAge : kTokenLifetime)) {
        write.must_end->set();
      }
    }
  }
  return now + kStallCheckInterval;
}

Task<Result<>> OwnedVolume::wait_for_older_writes(BlockRange blocks, uint64_t end_token, bool is_trim,
                                                  TimePoint& deadline) {
  Runtime& runtime = volume_->get_runtime();
  const TimePoint start_time = runtime.now();
  const TimePoint initial_deadline = deadline;
  while (const std::optional<TimePoint> check_time = check_older_writes(blocks, end_token)) {
    if (runtime.now() >= deadline) {
      Result<> writable = volume_->get_context().services.chunks.check_writable(wire::TRAFFIC_CLIENT);
      if (has_error(writable, ErrorCode::kNoSpace)) co_return writable;
      co_return make_error(ErrorCode::kTooFewHomes, "an earlier write of another connection has not ended");
    }
    runtime.count_event("forward.older_write_awaited");
    const TimePoint cancellation_time = is_trim ? cancel_writes_without_space(blocks, end_token) : kNoDeadline;
    co_await older_write_ended_.wait(std::min({deadline, *check_time, cancellation_time}));
    deadline = postpone_deadline(initial_deadline, start_time, last_forwarded_write_time_);
  }
  co_return {};
}

Task<Result<>> OwnedVolume::write_local(WriteRequest request, uint64_t session, const Socket* client,
                                        const CloseDetector* detector, TimePoint deadline) {
  LocalWrite write{{}, get_touched_blocks(request.offset, request.size_bytes), take_token(session), client, detector};
  local_writes_.push_back(write);
  const ScopeExit end_write([&] { older_write_ended_.notify_all(); });
  // The later tokens are this session's own, so a sole writer scans nothing.
  const uint64_t end_token = get_foreign_token(session) + 1;
  if (check_older_writes(write.blocks, end_token)) {
    CO_RETURN_IF_ERROR(co_await wait_for_older_writes(write.blocks, end_token, request.data.empty(), deadline));
  }
  co_return co_await write_volume(*volume_, std::move(request), deadline);
}

Task<Result<>> OwnedVolume::write_forwarded(WriteRequest request, uint64_t token, TimePoint deadline) {
  const auto entry = forwarded_writes_.find(token);
  if (entry == forwarded_writes_.end() || std::exchange(entry->second.has_arrived, true)) {
    volume_->get_runtime().count_event("forward.stale_token_refused");
    extend_token_lifetime(volume_->get_runtime().now());
    co_return make_error(ErrorCode::kConflict, "the token of a write to volume {} was revoked", volume_->get_id());
  }
  const ScopeExit end_write([&] {
    forwarded_writes_.erase(token);
    older_write_ended_.notify_all();
  });
  if (const BlockRange blocks = get_touched_blocks(request.offset, request.size_bytes);
      blocks != entry->second.blocks) {
    if (blocks.first < entry->second.blocks.first || blocks.end > entry->second.blocks.end) {
      co_return make_error(ErrorCode::kInvalidArgument, "a write to volume {} exceeds its token", volume_->get_id());
    }
    entry->second.blocks = blocks;
    older_write_ended_.notify_all();
  }
  deadline = postpone_deadline(deadline, entry->second.issue_time, last_forwarded_write_time_);
  std::optional<Result<>> result;
  Event must_end;
  entry->second.must_end = &must_end;
  TaskScope writer(volume_->get_runtime());
  writer.spawn([&]() -> Task<> {
    const Result<> ordered =
        co_await wait_for_older_writes(entry->second.blocks, token, request.data.empty(), deadline);
    if (ordered) {
      result = co_await write_volume(*volume_, std::move(request), deadline);
    } else {
      result = ordered;
    }
    must_end.set();
  });
  co_await must_end.wait();
  if (!result)
    co_return make_error(ErrorCode::kSessionEnded, "a fence, a revocation or a trim of volume {} cancelled the write",
                         record_.name());
  if (*result) last_forwarded_write_time_ = volume_->get_runtime().now();
  co_return std::move(*result);
}

bool OwnedVolume::is_handoff_within_limits(TimePoint now) const {
  return limiter_.get_backlog(now) <= (now - last_use_time_) / kIdleTimePerBacklog;
}

bool OwnedVolume::is_handoff_allowed(TimePoint now) const {
  return volume_->get_phase() == Volume::Phase::kServing && now - last_use_time_ > kHandoffIdlePeriod;
}

}  // namespace strew
