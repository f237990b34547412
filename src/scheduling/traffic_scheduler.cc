#include "scheduling/traffic_scheduler.h"

#include <algorithm>

namespace strew {
namespace {

// While the priorities from first to last have waiters, they get at least ratio bytes per more urgent byte served.
struct Floor {
  bool contains(Priority priority) const { return first <= priority && priority <= last; }

  Priority first;
  Priority last;
  double ratio;
};

// A rebuild needs 29% of the links to finish in 15 minutes. A floor counts only while its priority has a waiter, and a
// repair read waits at three resources in turn, so the share that it gets is far below the ratio.
constexpr std::array kFloors{Floor{Priority::kRepair3Lost, Priority::kRepair1Lost, 1.2},
                             Floor{Priority::kFlush, Priority::kFlush, 0.3}, Floor{Priority::kGc, Priority::kGc, 0.05}};

// A floor applies only after this many windows of shortfall, so that a short burst of client work does not engage it.
constexpr double kFloorDelayWindows = 4;
constexpr Duration kOverloadHoldTime = 5s;

}  // namespace

void TrafficScheduler::Permit::mark_overdue() {
  if (std::exchange(piece_.is_overdue, true)) return;
  ++piece_.flow->overdue_count;
  scheduler_->in_flight_bytes_ -= piece_.size;
  if (std::exchange(piece_.is_probe, false)) {
    scheduler_->is_probing_ = false;
    scheduler_->estimator_.record_overdue_probe();
  }
  scheduler_->dispatch();
}

void TrafficScheduler::Permit::release(bool is_complete) {
  if (scheduler_ != nullptr) std::exchange(scheduler_, nullptr)->finish_piece(piece_, is_complete);
}

void TrafficScheduler::enqueue(Request& request) {
  if (in_flight_bytes_ == 0 && !was_last_piece_partial_) estimator_.start_sample(executor_.now());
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
  while (Request* request = select_request(Priority::kClient, Priority::kScrub)) {
    if (Request* starved = select_request_below_floor()) {
      overload_end_time_ = executor_.now() + kOverloadHoldTime;
      grant(*starved, get_piece_size(*starved), false);
      continue;
    }
    if (is_probing_) return;
    if (estimator_.is_probe_due(executor_.now())) {
      if (in_flight_bytes_ == 0) grant(*request, std::min(request->max_bytes, estimator_.get_probe_bytes()), true);
      return;
    }
    const size_t size = get_piece_size(*request);
    if (in_flight_bytes_ + size > estimator_.get_window_bytes()) {
      estimator_.record_full_window();
      return;
    }
    grant(*request, size, false);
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

TrafficScheduler::Request* TrafficScheduler::select_request_below_floor() {
  static_assert(kFloors.size() == kFloorCount);
  for (size_t index = 0; index < kFloorCount; ++index) {
    if (floor_credit_bytes_[index] <= kFloorDelayWindows * static_cast<double>(get_window_bytes())) continue;
    if (Request* request = select_request(kFloors[index].first, kFloors[index].last)) return request;
  }
  return nullptr;
}

// Divides the work evenly, so that no tiny piece remains at its end.
size_t TrafficScheduler::get_piece_size(const Request& request) const {
  const size_t piece_count = std::max<size_t>(divide_rounding_up(request.max_bytes, estimator_.get_piece_bytes()), 1);
  return std::min(round_up(divide_rounding_up(request.max_bytes, piece_count), kBlockBytes), request.max_bytes);
}

void TrafficScheduler::grant(Request& request, size_t size, bool is_probe) {
  const TimePoint now = executor_.now();
  if (is_probe) {
    is_probing_ = true;
    estimator_.start_probe(now);
  }
  for (size_t index = 0; index < kFloorCount; ++index) {
    if (!kFloors[index].contains(request.transfer.priority)) continue;
    floor_credit_bytes_[index] = std::max(floor_credit_bytes_[index] - static_cast<double>(size), 0.0);
  }
  was_last_piece_partial_ = size < request.max_bytes;
  if (was_last_piece_partial_) estimator_.record_full_window();
  in_flight_bytes_ += size;
  request.transfer.flow->in_flight_bytes += size;
  request.permit.scheduler_ = this;
  request.permit.piece_ = {.flow = request.transfer.flow,
                           .size = size,
                           .priority = request.transfer.priority,
                           .operation = request.transfer.operation,
                           .start_time = now,
                           .deadline = now + estimator_.get_piece_timeout(),
                           .is_probe = is_probe};
  request.unlink();
  if (request.waiter.executor != nullptr) request.waiter.wake();
}

void TrafficScheduler::finish_piece(const Permit::Piece& piece, bool is_complete) {
  piece.flow->in_flight_bytes -= piece.size;
  if (piece.is_overdue) {
    --piece.flow->overdue_count;
  } else {
    in_flight_bytes_ -= piece.size;
  }
  if (piece.is_probe) is_probing_ = false;
  if (is_complete) {
    const TimePoint now = executor_.now();
    estimator_.record_piece(now, piece.operation, piece.size, now - piece.start_time, piece.is_probe);
    account_served_bytes(piece.priority, piece.size);
  }
  dispatch();
}

void TrafficScheduler::account_served_bytes(Priority priority, size_t size) {
  if (priority == Priority::kClient) estimator_.record_client_bytes(size);
  // The limit discards a shortfall from a time when the priority had no work. One client request can be many times
  // larger than a disk's window, and must count in full.
  const double max_credit_bytes =
      2 * kFloorDelayWindows * static_cast<double>(get_window_bytes()) + static_cast<double>(size);
  for (size_t index = 0; index < kFloorCount; ++index) {
    const Floor& floor = kFloors[index];
    if (priority >= floor.first || select_request(floor.first, floor.last) == nullptr) continue;
    floor_credit_bytes_[index] =
        std::min(floor_credit_bytes_[index] + floor.ratio * static_cast<double>(size), max_credit_bytes);
  }
}

}  // namespace strew
