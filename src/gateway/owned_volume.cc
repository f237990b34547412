#include "gateway/owned_volume.h"

#include "volume/volume_reader.h"

namespace strew {
namespace {

constexpr Duration kHandoffIdlePeriod = 1s;

}  // namespace

OwnedVolume::OwnedVolume(std::shared_ptr<Volume> volume, wire::VolumeRecord record)
    : volume_(std::move(volume)),
      record_(std::move(record)),
      token_(volume_->get_runtime().generate_random()),
      last_use_time_(volume_->get_runtime().now()) {
  record_.clear_root();
  limiter_.set_limits(record_.limits(), last_use_time_);
}

bool OwnedVolume::has_older_write(const WriteRequest& request, uint64_t end_number) const {
  const BlockRange blocks = get_touched_blocks(request.offset, request.size_bytes);
  return std::any_of(forwarded_writes_.begin(), forwarded_writes_.lower_bound(end_number), [&](const auto& entry) {
    return entry.second.token != token_ || entry.second.blocks.overlaps(blocks);
  });
}

Task<Result<>> OwnedVolume::wait_for_older_writes(const WriteRequest& request, uint64_t end_number,
                                                  TimePoint deadline) {
  while (has_older_write(request, end_number)) {
    volume_->get_runtime().count_event("forward.older_write_awaited");
    if (!co_await older_write_ended_.wait(deadline)) {
      co_return make_error(ErrorCode::kTooFewHomes, "an earlier forwarded write has not ended");
    }
  }
  co_return {};
}

Task<Result<>> OwnedVolume::write_after_older_writes(WriteRequest request, TimePoint deadline) {
  CO_RETURN_IF_ERROR(co_await wait_for_older_writes(request, next_write_number_, deadline));
  co_return co_await write_volume(*volume_, std::move(request), deadline);
}

Task<Result<>> OwnedVolume::write_local(WriteRequest request, TimePoint deadline) {
  if (!forwarded_writes_.empty()) return write_after_older_writes(std::move(request), deadline);
  return write_volume(*volume_, std::move(request), deadline);
}

Task<Result<>> OwnedVolume::write_forwarded(WriteRequest request, uint64_t token, TimePoint deadline) {
  const uint64_t number = next_write_number_++;
  forwarded_writes_[number] = {token, get_touched_blocks(request.offset, request.size_bytes)};
  const ScopeExit end_write([&] {
    forwarded_writes_.erase(number);
    older_write_ended_.notify_all();
  });
  if (token == token_) CO_RETURN_IF_ERROR(co_await wait_for_older_writes(request, number, deadline));
  if (token != token_) {
    volume_->get_runtime().count_event("forward.stale_token_refused");
    co_return make_error(ErrorCode::kConflict, "a newer session was opened on volume {}", volume_->get_id());
  }
  co_return co_await write_volume(*volume_, std::move(request), deadline);
}

bool OwnedVolume::is_handoff_allowed(TimePoint now) const {
  return volume_->get_phase() == Volume::Phase::kServing && now - last_use_time_ > kHandoffIdlePeriod;
}

}  // namespace strew
