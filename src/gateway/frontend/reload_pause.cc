#include "gateway/frontend/reload_pause.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

namespace strew::frontend {
namespace {

constexpr Duration kPausePollInterval = 1ms;
// Only new connections wait meanwhile.
constexpr Duration kNegotiationTimeout = 3s;
constexpr Duration kDrainStallTimeout = 500ms;
constexpr Duration kClientStallTimeout = 300ms;
constexpr Duration kSaveTimeout = 200ms;

}  // namespace

int keep_descriptor(wire::KeptThread& thread, int descriptor) {
  if (descriptor < 0) return 0;
  const int duplicate = ::fcntl(descriptor, F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
  if (duplicate >= 0) thread.add_descriptors(duplicate);
  return duplicate;
}

Task<> ReloadPause::wait_until_ended() {
  while (is_active_) co_await ended_.wait();
}

Task<> ReloadPause::wait_for_negotiations() {
  const TimePoint deadline = runtime_.now() + kNegotiationTimeout;
  do {
    co_await sleep_for(kPausePollInterval);
  } while (std::ranges::any_of(connections_, &Participant::is_negotiating) && runtime_.now() < deadline);
}

size_t ReloadPause::count_running_requests() const {
  size_t request_count = 0;
  for (const Participant& connection : connections_) request_count += connection.count_running_requests();
  return request_count;
}

Task<Result<>> ReloadPause::drain_requests(bool closes_stalled_clients) {
  is_active_ = true;
  size_t min_count = SIZE_MAX;
  TimePoint progress_time;
  while (const size_t request_count = count_running_requests()) {
    if (request_count < min_count) {
      min_count = request_count;
      progress_time = runtime_.now();
    } else if (runtime_.now() > progress_time + kDrainStallTimeout) {
      co_return make_error(ErrorCode::kTimeout, "none of {} running requests has completed for {} ms", request_count,
                           kDrainStallTimeout / 1ms);
    } else if (closes_stalled_clients && runtime_.now() > progress_time + kClientStallTimeout) {
      for (Participant& connection : connections_) connection.close_if_client_stalls();
    }
    co_await sleep_for(kPausePollInterval);
  }
  co_return {};
}

void ReloadPause::end_pause() {
  is_active_ = false;
  ended_.notify_all();
}

Task<> ReloadPause::save_connections(wire::KeptThread& thread) {
  STREW_CHECK(is_active_);
  const TimePoint deadline = runtime_.now() + kSaveTimeout;
  // The last attempt follows a poll, also if this thread has been descheduled beyond the deadline.
  for (bool is_last = false;; co_await sleep_for(kPausePollInterval)) {
    for (auto entry = connections_.begin(); entry != connections_.end();) {
      entry = entry->try_save_state(thread) ? connections_.erase(entry) : std::next(entry);
    }
    if (connections_.empty()) co_return;
    if (std::exchange(is_last, runtime_.now() >= deadline)) break;
  }
  runtime_.get_logger().warn("connections_not_kept count={} cause=\"a message is incomplete\"", connections_.size());
}

}  // namespace strew::frontend
