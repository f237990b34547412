// Bounds the payloads that the connections of one NBD server hold: those being received, those of requests in progress,
// and unsent replies (journal/slow-clients.md).
//
// Invariants:
// - After a reservation, its connection holds at most a quarter of what was free. Connections that hold much therefore
//   always leave memory for those that need less.
// - Only a connection that holds nothing waits in the queue, which is FIFO. Smaller reservations pass its head, until
//   that has waited for kMaxBypassTime.
// - While a connection waits, those whose client is stalled are evicted, the largest first. Otherwise none is.
#pragma once

#include <functional>

#include "runtime/runtime.h"
#include "runtime/task_scope.h"

namespace strew::nbd {

class RequestMemory {
 public:
  static constexpr uint64_t kMinLimitBytes = 256 * kMiB;
  // A client is stalled once the transfer of one slice has taken kStallTimeout.
  static constexpr size_t kSliceBytes = kMiB;
  static constexpr Duration kStallTimeout = 2s;
  static constexpr Duration kMaxBypassTime = 2 * kStallTimeout;

  // The memory of one connection.
  class Account {
   public:
    // evict must lead to the account's destruction, after it has returned.
    Account(RequestMemory& memory, std::function<void()> evict) : memory_(memory), evict_(std::move(evict)) {}
    Account(const Account&) = delete;
    Account& operator=(const Account&) = delete;
    ~Account() { set_usage(0, 0); }

    uint64_t get_request_bytes() const { return request_bytes_; }
    uint64_t get_total_bytes() const { return request_bytes_ + reply_bytes_; }

    bool try_reserve(uint64_t size_bytes);
    // Requires that the account holds nothing.
    Task<> wait_and_reserve(uint64_t size_bytes);
    // Ends a reservation. unsent_bytes is the size of all unsent replies, including that of this request.
    void finish_request(uint64_t size_bytes, uint64_t unsent_bytes) {
      set_usage(request_bytes_ - size_bytes, unsent_bytes);
    }
    void release_sent_bytes(uint64_t size_bytes) {
      set_usage(request_bytes_, reply_bytes_ - std::min(reply_bytes_, size_bytes));
    }

   private:
    friend class RequestMemory;

    void set_usage(uint64_t request_bytes, uint64_t reply_bytes);

    RequestMemory& memory_;
    std::function<void()> evict_;
    uint64_t request_bytes_ = 0;
    uint64_t reply_bytes_ = 0;
  };

  // Exists while a connection waits for its client to send or to accept one slice.
  struct Transfer : ListHook {
    explicit Transfer(Account& owner) : account(owner), start_time(owner.memory_.runtime_.now()) {
      owner.memory_.transfers_.push_back(*this);
    }

    Account& account;
    TimePoint start_time;
  };

  // release_free_pages, if set, is called when a peak of the usage has ended.
  RequestMemory(Runtime& runtime, uint64_t limit_bytes, std::function<void()> release_free_pages);

 private:
  bool has_free_bytes(uint64_t account_bytes) const;
  void evict_stalled_account();
  Task<> release_pages_after_peaks(std::function<void()> release_free_pages);

  Runtime& runtime_;
  uint64_t limit_bytes_;
  uint64_t used_bytes_ = 0;
  uint64_t max_used_bytes_ = 0;      // In the current interval of release_pages_after_peaks.
  Semaphore queue_lock_{1};          // Held by the head of the queue.
  uint64_t bypass_limit_bytes_ = 0;  // An account that stays below it passes the queue.
  Condition released_;
  IntrusiveList<Transfer> transfers_;  // Oldest first.
  TimePoint next_log_time_ = TimePoint::min();
  TaskScope tasks_;
};

// Sends in slices, and reports the progress to an account.
class AccountedSocket final : public Socket {
 public:
  AccountedSocket(Socket& socket, RequestMemory::Account& account) : socket_(socket), account_(account) {}

  Task<Result<size_t>> receive(Buffer destination) override { return socket_.receive(std::move(destination)); }
  Task<Result<>> send(BufferChain data) override;

 private:
  Socket& socket_;
  RequestMemory::Account& account_;
};

}  // namespace strew::nbd
