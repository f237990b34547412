// Bounds the work that the leader has started, and shares its thread between the classes of requests.
//
// Invariants:
// - A request keeps its slot until its reply is committed, also if its caller has timed out. So the retries of a slow
//   leader wait before they stage anything, and the backlog of commits, which every reply waits for, is bounded.
// - Requests start for a slice of each iteration of the event loop, so that a burst delays neither the commits nor the
//   nodes' heartbeats, which never wait for the thread. The slice is twice as long as the other work, within limits.
// - While requests wait for the thread, each class gets a share of its time by weight. So no class starves, and
//   expensive requests do not displace heartbeats.
// - A request that is refused has not started.
#pragma once

#include <array>
#include <optional>

#include "protocol/request_policy.h"
#include "runtime/runtime.h"
#include "runtime/task_scope.h"

namespace strew {

class RequestAdmission {
 public:
  // max_change_count is that of a transaction of the metadata store.
  RequestAdmission(Runtime& runtime, size_t max_change_count);

  // Returns the request's slot, or kBusy well before the timeout of its caller. Large staged_bytes take several slots.
  Task<Result<Semaphore::Permit>> admit_request(RequestClass request_class, size_t staged_bytes = 0);
  // Returns the slot that a node's heartbeat needs to stage a registration, or kUnavailable.
  Task<Result<Semaphore::Permit>> admit_registration();
  bool has_waiting_registrations() const { return registration_slots_.has_waiters(); }
  // Whether requests have been waiting for the thread for so long that heartbeats may be late.
  bool is_overloaded() const;
  // Whether any request has recently waited long, for the thread or for a slot.
  bool is_busy() const;

 private:
  struct QueuedRequest : ListHook {
    Event may_start;
  };
  struct ClassState {
    std::optional<Semaphore> slots;
    IntrusiveList<QueuedRequest> queue;  // The requests that wait only for the thread.
    Duration virtual_time{};  // Advances by the thread time of each request from queue, divided by the weight.
  };

  bool has_queued_requests() const;
  bool is_slice_used();
  Task<bool> wait_for_thread(ClassState& state, TimePoint deadline);
  Task<> run_next_request();
  Task<> dispatch_requests();

  Runtime& runtime_;
  std::array<ClassState, kRequestClassCount> classes_;
  Semaphore registration_slots_;
  TimePoint last_delay_time_ = TimePoint::min();
  Duration virtual_time_{};  // Of the class of the last request that has left a queue, at its start.
  Duration slice_;
  TimePoint slice_start_time_;
  std::optional<TimePoint> backlog_start_time_;  // Set while requests wait for the thread.
  Condition request_queued_;
  TaskScope tasks_;
};

}  // namespace strew
