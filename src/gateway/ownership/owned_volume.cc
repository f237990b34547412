#include "gateway/ownership/owned_volume.h"

#include "base/scope_exit.h"
#include "volume/volume_reader.h"

namespace strew {
namespace {

constexpr Duration kHandoffIdlePeriod = 1s;
// A token whose write has not arrived is revoked at the first age if an overlapping write waits, else at the second.
constexpr Duration kContendedTokenLifetime = 500ms;
constexpr Duration kTokenLifetime = 30s;

}  // namespace

OwnedVolume::OwnedVolume(std::shared_ptr<Volume> volume, wire::VolumeRecord record)
    : volume_(std::move(volume)),
      record_(std::move(record)),
      next_token_(volume_->get_runtime().generate_random() / 2),
      last_use_time_(volume_->get_runtime().now()) {
  record_.clear_root();
  limiter_.set_limits(record_.limits(), last_use_time_);
}

uint64_t OwnedVolume::issue_token(uint64_t offset, uint64_t size_bytes) {
  forwarded_writes_[next_token_] = {get_touched_blocks(offset, size_bytes), volume_->get_runtime().now()};
  return next_token_++;
}

void OwnedVolume::open_session() {
  std::erase_if(forwarded_writes_, [](const auto& entry) { return !entry.second.has_arrived; });
  older_write_ended_.notify_all();
}

std::optional<TimePoint> OwnedVolume::check_older_writes(BlockRange blocks, uint64_t end_token) {
  const TimePoint now = volume_->get_runtime().now();
  for (auto entry = forwarded_writes_.begin(); entry != forwarded_writes_.end() && entry->first < end_token;) {
    const ForwardedWrite& write = entry->second;
    const bool overlaps = write.blocks.overlaps(blocks);
    const TimePoint expiry_time =
        write.has_arrived ? kNoDeadline : write.issue_time + (overlaps ? kContendedTokenLifetime : kTokenLifetime);
    if (overlaps && now < expiry_time) return expiry_time;
    entry = now < expiry_time ? std::next(entry) : forwarded_writes_.erase(entry);
  }
  return std::nullopt;
}

Task<Result<>> OwnedVolume::wait_for_older_writes(BlockRange blocks, uint64_t end_token, TimePoint deadline) {
  Runtime& runtime = volume_->get_runtime();
  while (const std::optional<TimePoint> check_time = check_older_writes(blocks, end_token)) {
    if (runtime.now() >= deadline)
      co_return make_error(ErrorCode::kTooFewHomes, "an earlier forwarded write has not ended");
    runtime.count_event("forward.older_write_awaited");
    co_await older_write_ended_.wait(std::min(deadline, *check_time));
  }
  co_return {};
}

Task<Result<>> OwnedVolume::write_after_older_writes(WriteRequest request, TimePoint deadline) {
  const BlockRange blocks = get_touched_blocks(request.offset, request.size_bytes);
  CO_RETURN_IF_ERROR(co_await wait_for_older_writes(blocks, next_token_, deadline));
  co_return co_await write_volume(*volume_, std::move(request), deadline);
}

Task<Result<>> OwnedVolume::write_local(WriteRequest request, TimePoint deadline) {
  if (!forwarded_writes_.empty()) return write_after_older_writes(std::move(request), deadline);
  return write_volume(*volume_, std::move(request), deadline);
}

Task<Result<>> OwnedVolume::write_forwarded(WriteRequest request, uint64_t token, TimePoint deadline) {
  const auto entry = forwarded_writes_.find(token);
  if (entry == forwarded_writes_.end() || std::exchange(entry->second.has_arrived, true)) {
    volume_->get_runtime().count_event("forward.stale_token_refused");
    co_return make_error(ErrorCode::kConflict, "the token of a write to volume {} was revoked", volume_->get_id());
  }
  const ScopeExit end_write([&] {
    forwarded_writes_.erase(token);
    older_write_ended_.notify_all();
  });
  CO_RETURN_IF_ERROR(co_await wait_for_older_writes(entry->second.blocks, token, deadline));
  co_return co_await write_volume(*volume_, std::move(request), deadline);
}

bool OwnedVolume::is_handoff_allowed(TimePoint now) const {
  return volume_->get_phase() == Volume::Phase::kServing && now - last_use_time_ > kHandoffIdlePeriod;
}

}  // namespace strew
