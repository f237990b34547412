#include "node/repair/repair_budget.h"

#include <algorithm>
#include <numeric>
#include <tuple>

#include "base/scope_exit.h"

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
  std::exchange(budget_, nullptr)->wake_next_request();
}

bool RepairBudget::has_capacity(Priority priority, size_t size_bytes) const {
  const size_t reserved_bytes =
      std::reduce(reserved_bytes_.begin(), reserved_bytes_.begin() + std::to_underlying(priority) + 1);
  return reserved_bytes == 0 || reserved_bytes + size_bytes <= capacity_bytes_;
}

// A request takes its reservation only when it runs, so an admitted task asks again before any other is considered.
Task<RepairBudget::Reservation> RepairBudget::reserve(Account& account, size_t size_bytes) {
  const ScopeExit wake_next([this] { wake_next_request(); });
  Request request{.account = &account};
  requests_.push_back(request);
  while (true) {
    Request& next = find_next_request();
    if (&next != &request) {
      next.is_next.notify_all();
    } else if (has_capacity(account.priority, size_bytes)) {
      co_return Reservation(*this, account, size_bytes);
    }
    co_await request.is_next.wait();
  }
}

RepairBudget::Request& RepairBudget::find_next_request() {
  return *std::ranges::min_element(requests_, {}, [](const Request& request) {
    return std::tuple(request.account->priority, request.account->reserved_bytes, request.account->sequence);
  });
}

void RepairBudget::wake_next_request() {
  if (!requests_.empty()) find_next_request().is_next.notify_all();
}

}  // namespace strew
