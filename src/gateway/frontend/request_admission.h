// Bounds the requests that a gateway's frontends have in progress, so that an overload waits in the clients' sockets
// and the event loop stays responsive to leases and heartbeats (journal/design/back-pressure.md).
//
// Invariants:
// - A request takes its permit once its payload has arrived, so no permit waits for a client.
// - A connection waits for one permit at a time, in FIFO order, so connections are served round robin.
// - Reads and writes have separate budgets, so writes that cannot complete delay no other connection's reads.
// - A connection's first request has a separate budget too, so deep queues delay no client of queue depth 1. That
//   ends when the other connections of its volume hold a whole budget.
// - A request that waits for its volume's rate limit holds no permit, and memory only while that is plentiful.
// - A permit is old once an expiry interval has ended after its grant. At the end of an interval in which no request
//   with an old permit has succeeded, old permits expire: their requests are blocked, not queued behind other work.
#pragma once

#include <memory>

#include "gateway/frontend/reload_pause.h"
#include "gateway/frontend/request_memory.h"
#include "gateway/session.h"
#include "runtime/task_scope.h"

namespace strew::frontend {

struct AdmissionSettings {
  // Of each of the four budgets.
  uint64_t budget_bytes = 32 * kMiB;
  // A smaller request is charged this much, which limits a budget to 1,024 requests.
  uint64_t min_charged_bytes = 32 * kKiB;
  Duration expiry_interval = 1s;
  // The arguments of RequestMemory.
  uint64_t memory_bytes = kGiB;
  std::function<Task<>(Runtime&)> release_free_pages;
};

// For the requests of one direction.
class AdmissionQueue {
 public:
  // A request holds it until it ends.
  struct Grant : ListHook {
    void record_success() const { queue->has_old_success_ |= is_old; }

    AdmissionQueue* queue = nullptr;
    AdmissionPermit share;
    bool is_old = false;
  };

  AdmissionQueue(Executor& executor, AdmissionSettings settings);

  // is_first tells that the connection of account has no request in progress.
  Semaphore::Awaiter acquire_permit(const RequestMemory::Account& account, bool is_first, uint64_t size_bytes);
  // Starts the permit's expiry period.
  std::unique_ptr<Grant> make_grant(Semaphore::Permit permit, Session& session);

 private:
  Task<> expire_grants();

  AdmissionSettings settings_;
  Semaphore first_request_budget_{settings_.budget_bytes};
  Semaphore further_request_budget_{settings_.budget_bytes};
  IntrusiveList<Grant> recent_grants_;
  IntrusiveList<Grant> old_grants_;
  bool has_old_success_ = false;  // In the current interval.
  TaskScope tasks_;
};

struct RequestAdmission {
  RequestAdmission(Runtime& runtime, const AdmissionSettings& settings)
      : reads(runtime, settings),
        writes(runtime, settings),
        memory(runtime, settings.memory_bytes, settings.release_free_pages),
        pause(runtime) {}

  // Tells that a request must wait in Session::reserve_limits before it reserves memory.
  bool should_reserve_limits(const Session& session, uint64_t size_bytes) const {
    // The bound exempts a discard's list of ranges, which the limits do not count.
    return size_bytes >= kBlockBytes && memory.is_scarce(size_bytes) && session.has_limits();
  }

  AdmissionQueue reads;
  AdmissionQueue writes;
  RequestMemory memory;
  ReloadPause pause;
};

}  // namespace strew::frontend
