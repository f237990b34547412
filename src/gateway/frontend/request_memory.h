// Bounds the payloads that the connections of a gateway's frontends hold: those being received, those of requests in
// progress, and unsent replies (journal/design/slow-clients.md).
//
// Invariants:
// - After a reservation, its connection holds at most a quarter of what was free. Connections that hold much therefore
//   always leave memory for those that need less. Only the overdue read of a volume that holds little may take more.
// - Requests may wait without limit, for a rate limit or a quorum. So one volume leaves a quarter of the limit to the
//   others, and all writes leave a sixteenth, and enough for the largest read. Small accounts are exempt.
// - Only a connection that holds nothing waits, in its volume's FIFO queue. Smaller reservations pass the head, until
//   that has waited for kMaxBypassTime.
// - The oldest head restricts other volumes likewise, unless its own volume holds most of the used memory. A volume
//   that holds little may still pass it with a smaller reservation.
// - A connection's first read passes a waiting write, which may lack its quorum.
// - While a connection waits, those whose client is stalled are evicted, the largest first. Otherwise none is.
#pragma once

#include <functional>
#include <map>

#include "runtime/runtime.h"
#include "runtime/task_scope.h"

namespace strew::frontend {

class RequestMemory {
  struct Waiter;
  struct VolumeShare {
    size_t account_count = 0;
    uint64_t used_bytes = 0;
    Semaphore queue_lock{1};  // Held by the head of the volume's queue.
    const Waiter* head = nullptr;
  };
  struct Waiter : ListHook {
    VolumeShare* volume = nullptr;
    uint64_t size_bytes = 0;
    bool is_write = false;
    bool is_overdue = false;  // It has waited for kMaxBypassTime.
    Condition is_oldest;
  };
  using VolumeShares = std::map<std::string, VolumeShare>;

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
    Account(RequestMemory& memory, std::function<void()> evict);
    Account(const Account&) = delete;
    Account& operator=(const Account&) = delete;
    ~Account();

    // Requires that the account holds nothing, and is not waiting.
    void set_volume(const std::string& name);
    // What the other accounts of the volume hold.
    uint64_t get_sibling_bytes() const { return volume_->second.used_bytes - get_total_bytes(); }
    uint64_t get_request_bytes() const { return request_bytes_; }
    uint64_t get_total_bytes() const { return request_bytes_ + reply_bytes_; }

    bool try_reserve(uint64_t size_bytes, bool is_write);
    // Requires that the account holds nothing.
    Task<> wait_and_reserve(uint64_t size_bytes, bool is_write);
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
    void add_request(uint64_t size_bytes, bool is_write);
    void leave_volume();
    bool may_pass(const Waiter& waiter, bool is_write) const {
      return waiter.is_write && !is_write && get_total_bytes() == 0;
    }
    bool can_reserve(uint64_t size_bytes, bool is_write) const;

    RequestMemory& memory_;
    VolumeShares::iterator volume_;
    std::function<void()> evict_;
    uint64_t request_bytes_ = 0;
    uint64_t reply_bytes_ = 0;
    uint64_t write_bytes_ = 0;  // An upper bound of the writes' part of request_bytes_.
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
  RequestMemory(Runtime& runtime, uint64_t limit_bytes, std::function<Task<>(Runtime&)> release_free_pages);

  // Requests that wait for a rate limit may fill a quarter of the limit.
  bool is_scarce(uint64_t size_bytes) const { return used_bytes_ + size_bytes > limit_bytes_ / 4; }

 private:
  bool holds_most_memory(const VolumeShare& volume) const { return 2 * volume.used_bytes > used_bytes_; }
  Waiter* find_oldest_waiter();
  void evict_stalled_account();
  Task<> release_pages_after_peaks(std::function<Task<>(Runtime&)> release_free_pages);

  Runtime& runtime_;
  uint64_t limit_bytes_;
  uint64_t used_bytes_ = 0;
  uint64_t write_bytes_ = 0;     // The sum over the accounts.
  uint64_t max_used_bytes_ = 0;  // In the current interval of release_pages_after_peaks.
  VolumeShares volumes_;
  IntrusiveList<Waiter> waiters_;  // The heads of the volumes' queues, oldest first.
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
  PeerState get_peer_state() const override { return socket_.get_peer_state(); }

 private:
  Socket& socket_;
  RequestMemory::Account& account_;
};

}  // namespace strew::frontend
