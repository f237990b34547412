// The one bound on the memory of the requests that a server has in progress (journal/design/overload.md).
//
// Half of the limit is for bytes that arrive without credit: bodies and small payloads. A request that does not fit
// there is refused. The other half is credit for bytes that do not exist yet: paced payloads and responses. A request
// waits for that.
//
// Invariants:
// - In each half, a peer or a queue holds at most a fraction of what is free, or else a single reservation. Paused
//   peers and hung disks therefore always leave memory for the others.
// - Each traffic class of a resource has its own queue, so no class waits for the memory of another. A peer's share
//   does not apply in a queue that holds nothing, so requests for a busy disk leave no other disk idle.
// - A queue's active credit, which its resource works on, has a small share. Credit that waits for a slow or paused
//   peer is not active.
// - Within a queue, flows get equal shares of the credit.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <map>
#include <memory>
#include <mutex>

#include "runtime/runtime.h"
#include "runtime/sync.h"
#include "scheduling/fair_order.h"

namespace strew {

// Thread-safe. A request that does not wait takes no lock, so the threads can each exceed a share by one request.
class RequestBudget {
 private:
  struct Waiter;

 public:
  struct Account {
    std::atomic<size_t> received_bytes = 0;
    std::atomic<size_t> credit_bytes = 0;
  };

  struct Queue : Account, ListHook {
    std::atomic<size_t> active_bytes = 0;
    std::atomic<uint64_t> success_count = 0;
    std::atomic<bool> has_waiters = false;
    FairOrder order;
    std::multimap<uint64_t, Waiter*> waiters;  // By tag.
  };

  // The memory of one request. The budget and the peer's account must outlive it.
  class Reservation {
   public:
    // queue may be null for a request that needs no credit.
    Reservation(RequestBudget& budget, Account& peer, Queue* queue) : budget_(budget), peer_(peer), queue_(queue) {}
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation();

    // Returns kBusy with the exhausted share.
    Result<> charge_received_bytes(size_t size_bytes);
    // For a response that exists already. It counts toward the refusal of later requests.
    void charge_unchecked_bytes(size_t size_bytes);
    bool try_take_credit(size_t size_bytes);
    Task<> wait_for_credit(size_t size_bytes, FlowId flow);
    void deactivate_credit();

   private:
    friend class RequestBudget;

    void add_bytes(std::atomic<size_t> Account::* counter, int64_t size_bytes);
    bool is_within_peer_share(size_t size_bytes) const;
    void take_credit(size_t size_bytes);

    RequestBudget& budget_;
    Account& peer_;
    Queue* queue_;
    size_t received_bytes_ = 0;
    size_t credit_bytes_ = 0;
    size_t active_bytes_ = 0;
  };

  explicit RequestBudget(size_t limit_bytes) : half_limit_bytes_(limit_bytes / 2) {}

  Queue& get_queue(uint32_t resource, uint8_t class_index);

 private:
  struct Waiter {
    Reservation& reservation;
    size_t size_bytes;
    FairOrder::Ticket ticket;
    Executor& executor;
    std::shared_ptr<Event> granted = std::make_shared<Event>();  // Belongs to the thread of executor.
  };

  bool is_within_share(size_t total_bytes, size_t held_bytes, size_t size_bytes, size_t divisor) const;
  bool is_within_queue_share(const Queue& queue, size_t size_bytes) const;
  // These three require the lock.
  void grant_credit();
  // Returns true if a waiter may need a release in another queue.
  bool serve_queue(Queue& queue);
  void update_queue(Queue& queue);

  const size_t half_limit_bytes_;
  Account total_;
  std::atomic<bool> is_any_release_awaited_ = false;
  std::array<absl::flat_hash_map<uint32_t, Queue*>, kMaxThreadCount> cached_queues_;

  std::mutex mutex_;  // Guards the members below, and the waiters of every queue.
  std::map<uint32_t, Queue> queues_;
  IntrusiveList<Queue> waiting_queues_;
};

}  // namespace strew
