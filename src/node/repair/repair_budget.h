// Bounds the memory of a node's repair tasks, and decides which task starts the next chunk.
//
// The order is traffic class, then the fewest bytes in progress, then task age. All chunks of a task are read from the
// same disks, so equal shares spread the reads over many disks, and a task with a busy source cannot hold the whole
// budget. Chunks of a less urgent class that are already in progress do not delay a more urgent one.
#pragma once

#include <array>

#include "runtime/sync.h"
#include "scheduling/priority.h"

namespace strew {

class RepairBudget {
 public:
  // One task's use of the budget. It must outlive its reservations. Call wake_next_request() after a change of
  // priority.
  struct Account {
    Priority priority{};
    uint64_t sequence = 0;
    size_t reserved_bytes = 0;
  };

  class [[nodiscard]] Reservation {
   public:
    Reservation(RepairBudget& budget, Account& account, size_t size_bytes);
    Reservation(Reservation&& other) noexcept
        : budget_(std::exchange(other.budget_, nullptr)),
          account_(other.account_),
          priority_(other.priority_),
          size_bytes_(other.size_bytes_) {}
    ~Reservation() { release(); }
    void release();

   private:
    RepairBudget* budget_;
    Account* account_;
    Priority priority_;
    size_t size_bytes_;
  };

  explicit RepairBudget(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  Task<Reservation> reserve(Account& account, size_t size_bytes);
  void wake_next_request();

 private:
  struct Request : ListHook {
    Account* account = nullptr;
    Condition is_next;
  };

  Request& find_next_request();
  bool has_capacity(Priority priority, size_t size_bytes) const;

  size_t capacity_bytes_;
  std::array<size_t, kPriorityCount> reserved_bytes_{};
  IntrusiveList<Request> requests_;
};

}  // namespace strew
