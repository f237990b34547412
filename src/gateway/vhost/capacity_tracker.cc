#include "gateway/vhost/capacity_tracker.h"

namespace strew::vhost {
namespace {

constexpr Duration kSizeCheckInterval = 1s;
constexpr Duration kRemoteSizeCheckInterval = 30s;
// A guest can send requests beyond the end at any rate.
constexpr Duration kMinRefreshInterval = 100ms;

}  // namespace

CapacityTracker::CapacityTracker(Runtime& runtime, Capacity& capacity, SizeLookup find_size,
                                 std::function<bool()> may_announce, std::function<void()> send_change)
    : runtime_(runtime),
      capacity_(capacity),
      find_size_(std::move(find_size)),
      may_announce_(std::move(may_announce)),
      send_change_(std::move(send_change)),
      tasks_(runtime) {
  capacity_.refresh_size = [this] { return refresh_size(); };
  tasks_.spawn(follow_size());
}

// QEMU interrupts the guest only if its own copy changes, so that copy is first raised by a sector.
uint64_t CapacityTracker::take_config_bytes() {
  const bool is_raised = std::exchange(is_interrupt_prepared_, false);
  if (is_raised) needs_interrupt_ = false;
  announced_bytes_ = capacity_.size_bytes + (is_raised ? kVirtioSectorBytes : 0);
  return announced_bytes_;
}

Task<> CapacityTracker::follow_size() {
  TimePoint remote_check_time = runtime_.now() + kRemoteSizeCheckInterval;
  while (true) {
    co_await sleep_for(kSizeCheckInterval);
    if (capacity_.size_bytes == 0) continue;
    const bool is_local = co_await update_size(false);
    const auto is_outdated = [&] { return needs_interrupt_ || announced_bytes_ != capacity_.size_bytes; };
    const bool is_remote_check_due = !is_local && runtime_.now() >= remote_check_time;
    if (!is_remote_check_due && (!is_outdated() || !may_announce_())) continue;
    remote_check_time = runtime_.now() + kRemoteSizeCheckInterval;
    if (!co_await update_size(true) || !is_outdated() || !may_announce_()) continue;
    is_interrupt_prepared_ = needs_interrupt_;
    send_change_();
  }
}

Task<bool> CapacityTracker::update_size(bool may_call_controller) {
  const std::optional<uint64_t> size_bytes = co_await find_size_(may_call_controller);
  capacity_.size_bytes = std::max(capacity_.size_bytes, size_bytes.value_or(0));
  co_return size_bytes.has_value();
}

// Concurrent callers share a lookup.
Task<> CapacityTracker::refresh_size() {
  const TimePoint request_time = runtime_.now();
  const Semaphore::Permit lock = co_await refresh_lock_.acquire();
  co_await sleep_until(refresh_time_ > request_time ? request_time : refresh_time_ + kMinRefreshInterval);
  while (refresh_time_ <= request_time) {
    const TimePoint start_time = runtime_.now();
    if (co_await update_size(true)) {
      refresh_time_ = start_time;
      break;
    }
    co_await sleep_for(kMinRefreshInterval);
  }
}

}  // namespace strew::vhost
