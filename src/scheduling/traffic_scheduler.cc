#include "scheduling/traffic_scheduler.h"

#include <algorithm>
#include <ranges>

#include "base/scope_exit.h"

namespace strew {
namespace {

struct WeightedClass {
  bool contains(Priority priority) const { return first <= priority && priority <= last; }

  Priority first;
  Priority last;
  double weight;  // Client work that bypasses the scheduler has weight 1.
};

// A rebuild needs 29% of the links to finish in 15 minutes. A weight counts only while its class has a waiter, and a
// repair read waits at three resources in turn, so the share that it gets is far below its weight.
constexpr std::array kClasses{WeightedClass{Priority::kClient, Priority::kClient, 1},
                              WeightedClass{Priority::kFlush, Priority::kFlush, 0.6},
                              WeightedClass{Priority::kRepair3Lost, Priority::kRepair1Lost, 1.2},
                              WeightedClass{Priority::kGc, Priority::kGc, 0.1}};

// The window is exceeded only after this many windows of debt, so that a short burst of client work does not cause it.
constexpr double kMaxDebtWindows = 4;

}  // namespace

void TrafficScheduler::Permit::mark_overdue() {
  if (std::exchange(piece_.is_overdue, true)) return;
  const std::scoped_lock lock(scheduler_->mutex_);
  ++piece_.flow->overdue_count;
  scheduler_->in_flight_bytes_ -= piece_.size;
  if (std::exchange(piece_.is_probe, false)) {
    scheduler_->is_probing_ = false;
    scheduler_->estimator_.record_overdue_probe();
  }
  scheduler_->dispatch();
}

void TrafficScheduler::Permit::release(std::optional<Duration> thread_delay) {
  if (scheduler_ != nullptr) std::exchange(scheduler_, nullptr)->finish_piece(piece_, thread_delay);
}

Task<TrafficScheduler::Permit> TrafficScheduler::acquire(Transfer transfer, size_t max_bytes) {
  Request request{.transfer = transfer, .max_bytes = max_bytes, .executor = &co_await get_executor()};
  {
    const std::scoped_lock lock(mutex_);
    enqueue(request);
    if (request.is_linked()) request.granted = std::make_shared<Event>();
  }
  if (request.granted != nullptr) {
    const ScopeExit dequeue([&] {
      const std::scoped_lock lock(mutex_);
      request.unlink();
    });
    co_await request.granted->wait();
  }
  if (request.is_delayed) {
    co_await sleep_until(request.permit.piece_.start_time);
    // Otherwise the request for the remainder dispatches, and keeps its position in the order.
    if (request.permit.get_size() == max_bytes) {
      const std::scoped_lock lock(mutex_);
      dispatch();
    }
  }
  co_return std::move(request.permit);
}

void TrafficScheduler::record_client_bytes(size_t size) {
  if (in_flight_bytes_.load(std::memory_order_relaxed) == 0) return;
  unaccounted_client_bytes_ += size;
  if (const std::unique_lock lock(mutex_, std::try_to_lock); lock) dispatch();
}

void TrafficScheduler::set_piece_floor(size_t size) {
  const std::scoped_lock lock(mutex_);
  estimator_.set_piece_floor(size);
}

size_t TrafficScheduler::get_window_bytes() const {
  const std::scoped_lock lock(mutex_);
  return estimator_.get_window_bytes();
}

TrafficScheduler::Activity TrafficScheduler::get_activity() const {
  const std::scoped_lock lock(mutex_);
  Activity activity{.in_flight_bytes = in_flight_bytes_,
                    .window_bytes = estimator_.get_window_bytes(),
                    .completed_bytes = completed_bytes_,
                    .paced_bytes_per_second = static_cast<uint64_t>(estimator_.get_pacer().get_bytes_per_second())};
  for (const Request& request : queues_ | std::views::join) {
    ++activity.waiter_count;
    activity.waiting_bytes += request.max_bytes;
  }
  return activity;
}

void TrafficScheduler::enqueue(Request& request) {
  if (in_flight_bytes_ == 0) {
    const TimePoint now = executor_.now();
    if (!was_last_piece_partial_) estimator_.resume_sample(now);
    estimator_.begin_slow_start_if_idle(now);
  }
  IntrusiveList<Request>& queue = queues_[std::to_underlying(request.transfer.priority)];
  auto position = queue.end();
  // A transfer that is in progress is near the front, and a new one belongs at the back.
  if (!queue.empty() && queue.back().transfer.sequence > request.transfer.sequence) {
    position = std::ranges::find_if(
        queue, [&](const Request& other) { return other.transfer.sequence > request.transfer.sequence; });
  }
  queue.insert(position, request);
  if (first_flow_ == nullptr) first_flow_ = request.transfer.flow;
  if (first_flow_ != request.transfer.flow) has_several_flows_ = true;
  dispatch();
}

void TrafficScheduler::dispatch() {
  account_client_bytes();
  while (Request* request = select_fairest_request()) {
    const TimePoint now = executor_.now();
    if (request->transfer.priority <= kClasses.back().last &&
        client_debt_bytes_ > kMaxDebtWindows * static_cast<double>(estimator_.get_window_bytes())) {
      grant(*request, get_piece_size(*request), now);
      continue;
    }
    if (is_probing_) return;
    if (estimator_.is_probe_due(now)) {
      if (in_flight_bytes_ == 0) grant(*request, std::min(request->max_bytes, estimator_.get_probe_bytes()), now, true);
      return;
    }
    const size_t size = get_piece_size(*request);
    if (in_flight_bytes_ + size > estimator_.get_window_bytes()) {
      estimator_.record_full_window(now);
      return;
    }
    // Large client transfers are not paced. While one waits, the weights alone divide the window.
    if (!queues_[std::to_underlying(Priority::kClient)].empty()) {
      if (request->transfer.priority == Priority::kClient) estimator_.get_pacer().record_client_bytes(size);
      grant(*request, size, now);
      continue;
    }
    if (paced_start_time_ > now) return;
    paced_start_time_ = estimator_.get_pacer().reserve_start_time(now, size);
    request->is_delayed = paced_start_time_ > now;
    grant(*request, size, paced_start_time_);
  }
}

TrafficScheduler::Request* TrafficScheduler::select_request(Priority first, Priority last) {
  for (size_t index = std::to_underlying(first); index <= std::to_underlying(last); ++index) {
    Request* best = nullptr;
    for (Request& request : queues_[index]) {
      const Flow& flow = *request.transfer.flow;
      if (flow.overdue_count > 0) continue;
      if (flow.in_flight_bytes == 0 || !has_several_flows_) return &request;
      if (best == nullptr || flow.in_flight_bytes < best->transfer.flow->in_flight_bytes) best = &request;
    }
    if (best != nullptr) return best;
  }
  return nullptr;
}

TrafficScheduler::Request* TrafficScheduler::select_fairest_request() {
  static_assert(kClasses.size() == kWeightedClassCount);
  Request* best = nullptr;
  double best_lag = -1;
  for (size_t index = 0; index < kClasses.size(); ++index) {
    if (lags_[index] <= best_lag) continue;
    if (Request* request = select_request(kClasses[index].first, kClasses[index].last)) {
      best = request;
      best_lag = lags_[index];
    }
  }
  return best != nullptr ? best : select_request(Priority::kRebalance, Priority::kScrub);
}

bool TrafficScheduler::is_class_waiting(size_t class_index) const {
  const WeightedClass& traffic_class = kClasses[class_index];
  return std::any_of(queues_.begin() + std::to_underlying(traffic_class.first),
                     queues_.begin() + std::to_underlying(traffic_class.last) + 1,
                     [](const auto& queue) { return !queue.empty(); });
}

// Divides the work evenly, so that no tiny piece remains at its end. Each piece costs processor time, so work is not
// divided while the resource is mostly idle.
size_t TrafficScheduler::get_piece_size(const Request& request) const {
  if (in_flight_bytes_ + request.max_bytes <= estimator_.get_window_bytes() / 2) return request.max_bytes;
  const size_t piece_count = std::max<size_t>(divide_rounding_up(request.max_bytes, estimator_.get_piece_bytes()), 1);
  return std::min(round_up(divide_rounding_up(request.max_bytes, piece_count), kBlockBytes), request.max_bytes);
}

void TrafficScheduler::grant(Request& request, size_t size, TimePoint start_time, bool is_probe) {
  if (is_probe) {
    is_probing_ = true;
    estimator_.start_probe(start_time);
  }
  charge_class(request.transfer.priority, size);
  was_last_piece_partial_ = size < request.max_bytes;
  if (was_last_piece_partial_) estimator_.record_full_window(start_time);
  in_flight_bytes_ += size;
  request.transfer.flow->in_flight_bytes += size;
  request.permit.scheduler_ = this;
  request.permit.piece_ = {.flow = request.transfer.flow,
                           .size = size,
                           .priority = request.transfer.priority,
                           .operation = request.transfer.operation,
                           .start_time = start_time,
                           .deadline = start_time + estimator_.get_piece_timeout(),
                           .is_probe = is_probe};
  request.unlink();
  if (request.granted == nullptr) return;
  if (request.executor->is_current()) return request.granted->set();
  request.executor->post([granted = request.granted] { granted->set(); });
}

// A class that is not waiting accumulates no lag, so it cannot save up for a burst.
void TrafficScheduler::charge_class(Priority priority, size_t size) {
  for (size_t index = 0; index < kClasses.size(); ++index) {
    if (!kClasses[index].contains(priority)) continue;
    client_debt_bytes_ = std::max(client_debt_bytes_ - static_cast<double>(size), 0.0);
    const double lead = static_cast<double>(size) / kClasses[index].weight - lags_[index];
    for (size_t other = 0; other < kClasses.size(); ++other) {
      if (lead > 0 && is_class_waiting(other)) lags_[other] += lead;
    }
    lags_[index] = std::max(-lead, 0.0);
  }
}

void TrafficScheduler::finish_piece(const Permit::Piece& piece, std::optional<Duration> thread_delay) {
  const std::scoped_lock lock(mutex_);
  account_client_bytes();
  piece.flow->in_flight_bytes -= piece.size;
  if (piece.is_overdue) {
    --piece.flow->overdue_count;
  } else {
    in_flight_bytes_ -= piece.size;
  }
  if (piece.is_probe) is_probing_ = false;
  // The waiter of a piece that is abandoned before its start time does not dispatch.
  if (piece.start_time == paced_start_time_) paced_start_time_ = TimePoint::min();
  if (thread_delay) {
    completed_bytes_ += piece.size;
    const TimePoint now = executor_.now();
    estimator_.record_piece(now, piece.operation, piece.size, now - piece.start_time, *thread_delay, piece.is_probe);
  }
  dispatch();
}

void TrafficScheduler::account_client_bytes() {
  const size_t size = unaccounted_client_bytes_.exchange(0);
  if (size == 0) return;
  estimator_.record_client_bytes(size);
  double waiting_weight = 0;
  for (size_t index = 0; index < kClasses.size(); ++index) {
    if (is_class_waiting(index)) waiting_weight += kClasses[index].weight;
  }
  // One client request can be many times larger than a disk's window, and must count in full.
  const double max_debt_bytes = 2 * kMaxDebtWindows * static_cast<double>(estimator_.get_window_bytes());
  client_debt_bytes_ = std::min(client_debt_bytes_, max_debt_bytes) + waiting_weight * static_cast<double>(size);
}

}  // namespace strew
