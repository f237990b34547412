#include "node/repair_budget.h"

#include <algorithm>
#include <numeric>
#include <tuple>

#include "runtime/task_scope.h"

namespace strew {

RepairBudget::Reservation::Reservation(RepairBudget& budget, Account& account, size_t size_bytes)
    : budget_(&budget), account_(&account), priority_(account.priority), size_bytes_(size_bytes) {
  budget.reserved_bytes_[std::to_underlying(priority_)] += size_bytes;
  account.reserved_bytes += size_bytes;
}

void RepairBudget::Reservation::release() {
  if (budget_ == nullptr) return;
  budget_->reserved_bytes_[std::to_underlying(priority_)] -= size_bytes_;
  account_->reserved_bytes -= size_bytes_;
  std::exchange(budget_, nullptr)->admit_waiters();
}

bool RepairBudget::has_room(Priority priority, size_t size_bytes) const {
  const size_t reserved_bytes =
      std::reduce(reserved_bytes_.begin(), reserved_bytes_.begin() + std::to_underlying(priority) + 1);
  return reserved_bytes == 0 || reserved_bytes + size_bytes <= get_capacity_bytes_();
}

Task<RepairBudget::Reservation> RepairBudget::reserve(Account& account, size_t size_bytes) {
  const ScopeExit admit_next([this] { admit_waiters(); });  // A cancelled request may have blocked smaller ones.
  Request request{.account = &account, .size_bytes = size_bytes};
  requests_.push_back(request);
  admit_waiters();
  co_await request.admitted.wait();
  co_return std::move(*request.reservation);
}

void RepairBudget::admit_waiters() {
  while (!requests_.empty()) {
    Request& next = *std::ranges::min_element(requests_, {}, [](const Request& request) {
      return std::tuple(request.account->priority, request.account->reserved_bytes, request.account->sequence);
    });
    if (!has_room(next.account->priority, next.size_bytes)) return;
    next.unlink();
    next.reservation.emplace(*this, *next.account, next.size_bytes);
    next.admitted.set();
  }
}

}  // namespace strew
