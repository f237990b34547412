// Bounds the small requests that one gateway has in flight (journal/design/overload.md).
//
// They have no credit and bypass the schedulers of disks and links, so their backlog would delay heartbeats and leases
// and trigger resends. The window is the bytes that complete within the target latency. Every gateway sees the same
// queues, so the sum of their windows hardly grows with their number. Requests over 32 KiB keep a far shorter queue,
// because the smaller ones of other volumes wait in it too.
//
// Invariants:
// - A request that exceeds the window is sent alone. Under a backlog, a pause follows it in proportion.
// - Waiting flows get equal shares of bytes, and the requests of one flow start in order.
#pragma once

#include <map>

#include "base/units.h"
#include "runtime/sync.h"
#include "scheduling/fair_order.h"

namespace strew {

// Belongs to one thread. It must outlive its permits and waiters.
class RequestWindow {
 public:
  // Destroying it without complete() records no measurement.
  class [[nodiscard]] Permit {
   public:
    Permit() = default;
    Permit(Permit&& other) noexcept : window_(std::exchange(other.window_, nullptr)), grant_(other.grant_) {}
    Permit& operator=(Permit other) noexcept {
      std::swap(window_, other.window_);
      std::swap(grant_, other.grant_);
      return *this;
    }
    ~Permit() {
      if (window_ != nullptr) window_->release_bytes(grant_.size_bytes);
    }

    explicit operator bool() const { return window_ != nullptr; }
    // Records that the request has succeeded, and releases the permit. Does nothing if it is empty.
    void complete(TimePoint send_time, TimePoint now);

   private:
    friend class RequestWindow;

    struct Grant {
      uint64_t size_bytes = 0;
      uint64_t in_flight_bytes = 0;  // Including this request.
      bool has_waited = false;
    };

    RequestWindow* window_ = nullptr;
    Grant grant_;
  };

  // Only high latency shrinks the window below initial_bytes.
  RequestWindow(uint64_t min_bytes, uint64_t initial_bytes)
      : min_bytes_(static_cast<double>(min_bytes)), initial_bytes_(static_cast<double>(initial_bytes)) {}

  // It takes precedence over min_bytes.
  void set_max_bytes(uint64_t size_bytes);
  uint64_t get_max_bytes() const { return max_bytes_; }
  // True if the last request took a large part of the target latency.
  bool is_congested() const;
  TimePoint get_last_success_time() const { return last_success_time_; }

  // Returns an empty permit if the request would have to wait.
  Permit try_acquire(uint64_t size_bytes) {
    return waiters_.empty() && has_capacity(size_bytes) ? grant_permit(size_bytes) : Permit();
  }
  // Returns an empty permit after waiting for the timeout without a success of any request.
  Task<Permit> acquire(FlowId flow, uint64_t size_bytes, Duration timeout);

 private:
  struct Waiter {
    FairOrder::Ticket ticket;
    uint64_t size_bytes;
    Permit permit;
    Condition changed;
  };

  bool has_capacity(uint64_t size_bytes) const {
    if (resume_time_ != kNoDeadline || static_cast<double>(in_flight_bytes_) >= window_bytes_) return false;
    return in_flight_bytes_ == 0 || in_flight_bytes_ + size_bytes <= max_bytes_;
  }
  Permit grant_permit(uint64_t size_bytes);
  void release_bytes(uint64_t size_bytes);
  void wake_waiters();

  double min_bytes_;
  double initial_bytes_;
  uint64_t max_bytes_ = UINT64_MAX;
  double window_bytes_ = initial_bytes_;
  uint64_t in_flight_bytes_ = 0;
  TimePoint last_success_time_ = TimePoint::min();
  Duration last_latency_{};
  TimePoint resume_time_ = kNoDeadline;  // Of a pause. The first waiter ends it.
  FairOrder order_;
  std::multimap<uint64_t, Waiter*> waiters_;  // By tag.
};

}  // namespace strew
