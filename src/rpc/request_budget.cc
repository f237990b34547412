#include "rpc/request_budget.h"

#include "base/scope_exit.h"

namespace strew {
namespace {

// The free bytes are divided by these. At the default limit, one queue gets 30 MiB of active credit, which is 10 ms of
// a fast disk, and one peer 102 MiB.
constexpr size_t kQueueActiveDivisor = 16;
constexpr size_t kQueueCreditDivisor = 1;
constexpr size_t kPeerCreditDivisor = 4;
constexpr size_t kQueueReceivedDivisor = 4;
constexpr size_t kPeerReceivedDivisor = 1;
// Bounds the number of queues. Resources whose IDs are congruent modulo this share theirs.
constexpr uint32_t kResourceCount = 65'536;

}  // namespace

RequestBudget::Reservation::~Reservation() {
  add_bytes(&Account::received_bytes, -static_cast<int64_t>(received_bytes_));
  if (credit_bytes_ == 0) return;
  add_bytes(&Account::credit_bytes, -static_cast<int64_t>(credit_bytes_));
  deactivate_credit();
}

void RequestBudget::Reservation::deactivate_credit() {
  if (credit_bytes_ == 0) return;
  queue_->active_bytes -= std::exchange(active_bytes_, 0);
  if (!queue_->has_waiters && !budget_.is_any_release_awaited_) return;
  const std::scoped_lock lock(budget_.mutex_);
  budget_.grant_credit();
}

void RequestBudget::Reservation::add_bytes(std::atomic<size_t> Account::* counter, int64_t size_bytes) {
  budget_.total_.*counter += size_bytes;
  peer_.*counter += size_bytes;
  if (queue_ != nullptr) queue_->*counter += size_bytes;
}

Result<> RequestBudget::Reservation::charge_received_bytes(size_t size_bytes) {
  const auto check_share = [&](const Account& account, size_t divisor, std::string_view holder) -> Result<> {
    if (budget_.is_within_share(budget_.total_.received_bytes, account.received_bytes, size_bytes, divisor)) return {};
    return make_error(ErrorCode::kBusy, "unfinished requests {} hold {} bytes, and all requests {} of {}", holder,
                      account.received_bytes.load(), budget_.total_.received_bytes.load(), budget_.half_limit_bytes_);
  };
  if (queue_ != nullptr) RETURN_IF_ERROR(check_share(*queue_, kQueueReceivedDivisor, "for this disk or volume"));
  RETURN_IF_ERROR(check_share(peer_, kPeerReceivedDivisor, "of this connection"));
  charge_unchecked_bytes(size_bytes);
  return {};
}

void RequestBudget::Reservation::charge_unchecked_bytes(size_t size_bytes) {
  received_bytes_ += size_bytes;
  add_bytes(&Account::received_bytes, static_cast<int64_t>(size_bytes));
}

void RequestBudget::Reservation::take_credit(size_t size_bytes) {
  credit_bytes_ = active_bytes_ = size_bytes;
  queue_->active_bytes += size_bytes;
  add_bytes(&Account::credit_bytes, static_cast<int64_t>(size_bytes));
}

bool RequestBudget::Reservation::is_within_peer_share(size_t size_bytes) const {
  return queue_->credit_bytes == 0 ||
         budget_.is_within_share(budget_.total_.credit_bytes, peer_.credit_bytes, size_bytes, kPeerCreditDivisor);
}

bool RequestBudget::Reservation::try_take_credit(size_t size_bytes) {
  if (queue_->has_waiters || !budget_.is_within_queue_share(*queue_, size_bytes) || !is_within_peer_share(size_bytes)) {
    return false;
  }
  take_credit(size_bytes);
  return true;
}

Task<> RequestBudget::Reservation::wait_for_credit(size_t size_bytes, FlowId flow) {
  Executor& executor = co_await get_executor();
  Waiter waiter{*this, size_bytes, {queue_->order, flow, size_bytes}, executor};
  std::unique_lock lock(budget_.mutex_);
  const auto entry = queue_->waiters.emplace(waiter.ticket.get_tag(), &waiter);
  budget_.update_queue(*queue_);
  budget_.grant_credit();
  lock.unlock();
  const ScopeExit dequeue([&] {
    lock.lock();
    if (credit_bytes_ > 0) return;
    queue_->waiters.erase(entry);
    budget_.grant_credit();
  });
  co_await waiter.granted->wait();
}

RequestBudget::Queue& RequestBudget::get_queue(uint32_t resource, uint8_t class_index) {
  const uint32_t key = class_index * kResourceCount + resource % kResourceCount;
  Queue*& queue = cached_queues_[Executor::get_current_thread_index()][key];
  if (queue == nullptr) {
    const std::scoped_lock lock(mutex_);
    queue = &queues_[key];
  }
  return *queue;
}

bool RequestBudget::is_within_queue_share(const Queue& queue, size_t size_bytes) const {
  return is_within_share(total_.credit_bytes, queue.active_bytes, size_bytes, kQueueActiveDivisor) &&
         is_within_share(total_.credit_bytes, queue.credit_bytes, size_bytes, kQueueCreditDivisor);
}

bool RequestBudget::is_within_share(size_t total_bytes, size_t held_bytes, size_t size_bytes, size_t divisor) const {
  const size_t free_bytes = half_limit_bytes_ - std::min(total_bytes, half_limit_bytes_);
  if (held_bytes == 0) return total_bytes == 0 || size_bytes <= free_bytes;
  return held_bytes + size_bytes <= free_bytes / divisor;
}

void RequestBudget::grant_credit() {
  is_any_release_awaited_ = true;  // A release during the scan must cause another.
  bool is_awaited = false;
  for (auto next = waiting_queues_.begin(); next != waiting_queues_.end();) {
    Queue& queue = *next++;
    is_awaited |= serve_queue(queue);
    update_queue(queue);
  }
  is_any_release_awaited_ = is_awaited;
}

bool RequestBudget::serve_queue(Queue& queue) {
  bool has_skipped_waiter = false;
  for (auto entry = queue.waiters.begin(); entry != queue.waiters.end();) {
    Waiter& waiter = *entry->second;
    if (!is_within_queue_share(queue, waiter.size_bytes)) {
      return has_skipped_waiter || queue.active_bytes == 0;
    }
    if (!waiter.reservation.is_within_peer_share(waiter.size_bytes)) {
      has_skipped_waiter = true;
      ++entry;
      continue;
    }
    entry = queue.waiters.erase(entry);
    waiter.reservation.take_credit(waiter.size_bytes);
    waiter.ticket.record_service(0);
    if (waiter.executor.is_current()) {
      waiter.granted->set();
    } else {
      waiter.executor.post([granted = waiter.granted] { granted->set(); });
    }
  }
  return has_skipped_waiter;
}

void RequestBudget::update_queue(Queue& queue) {
  queue.has_waiters = !queue.waiters.empty();
  if (queue.waiters.empty()) {
    queue.unlink();
  } else if (!queue.is_linked()) {
    waiting_queues_.push_back(queue);
  }
}

}  // namespace strew
