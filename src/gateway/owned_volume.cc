#include "gateway/owned_volume.h"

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

void OwnedVolume::open_session() {
  ++token_;
  older_write_count_ += std::exchange(current_write_count_, 0);
}

Task<Result<>> OwnedVolume::wait_for_older_writes(TimePoint deadline) {
  while (older_write_count_ > 0) {
    volume_->get_runtime().count_event("forward.older_write_awaited");
    if (!co_await older_write_ended_.wait(deadline)) {
      co_return make_error(ErrorCode::kTooFewHomes, "a write of an earlier session has not ended");
    }
  }
  co_return {};
}

Task<Result<>> OwnedVolume::write_after_older_writes(WriteRequest request, TimePoint deadline) {
  CO_RETURN_IF_ERROR(co_await wait_for_older_writes(deadline));
  co_return co_await write_volume(*volume_, std::move(request), deadline);
}

Task<Result<>> OwnedVolume::write_local(WriteRequest request, TimePoint deadline) {
  if (older_write_count_ > 0) return write_after_older_writes(std::move(request), deadline);
  return write_volume(*volume_, std::move(request), deadline);
}

Task<Result<>> OwnedVolume::write_forwarded(WriteRequest request, uint64_t token, TimePoint deadline) {
  CO_RETURN_IF_ERROR(co_await wait_for_older_writes(deadline));
  if (token != token_) {
    volume_->get_runtime().count_event("forward.stale_token_refused");
    co_return make_error(ErrorCode::kConflict, "a newer session was opened on volume {}", volume_->get_id());
  }
  ++current_write_count_;
  const ScopeExit end_write([&] {
    --(token == token_ ? current_write_count_ : older_write_count_);
    older_write_ended_.notify_all();
  });
  co_return co_await write_volume(*volume_, std::move(request), deadline);
}

bool OwnedVolume::is_handoff_allowed(TimePoint now) const {
  return volume_->get_phase() == Volume::Phase::kServing && now - last_use_time_ > kHandoffIdlePeriod;
}

}  // namespace strew
