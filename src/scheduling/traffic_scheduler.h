// Admits background work to a FIFO resource of unknown capacity: a disk, or one direction of a link.
//
// Client work bypasses the scheduler and is only counted. Background work takes a permit for each piece, and the
// permits in flight are limited to a window that keeps about target_delay of work queued in the resource.
//
// Order of admission:
// 1. A priority that is below its floor, even if the window is full.
// 2. The most urgent priority.
// 3. Within a priority, the flow with the fewest bytes in flight, then the oldest transfer. Serving transfers
//    round-robin would finish them all at once, and leave the next stage of their pipeline idle until then.
#pragma once

#include <array>

#include "runtime/sync.h"
#include "scheduling/priority.h"
#include "scheduling/window_estimator.h"

namespace strew {

// It must outlive its permits and waiters.
class TrafficScheduler {
 public:
  // Pieces that depend on the same peer. It must outlive its permits and waiters.
  struct Flow {
    size_t in_flight_bytes = 0;
    size_t overdue_count = 0;  // While it is positive, the flow gets no permit.
  };

  // Work that is cut into pieces.
  struct Transfer {
    Priority priority;
    Flow* flow;
    Operation operation;
    uint64_t sequence;
  };

  // The right to have one piece in flight. Destroying it without complete() records no measurement.
  class [[nodiscard]] Permit {
   public:
    Permit() = default;
    Permit(Permit&& other) noexcept : scheduler_(std::exchange(other.scheduler_, nullptr)), piece_(other.piece_) {}
    Permit& operator=(Permit other) noexcept {
      std::swap(scheduler_, other.scheduler_);
      std::swap(piece_, other.piece_);
      return *this;
    }
    ~Permit() { release(false); }

    size_t get_size() const { return piece_.size; }
    // When a piece that waits for a peer counts as overdue.
    TimePoint get_deadline() const { return piece_.deadline; }
    // Returns the piece's share of the window, so that a stalled peer does not stall the others.
    void mark_overdue();
    void complete() { release(true); }

   private:
    friend class TrafficScheduler;

    struct Piece {
      Flow* flow = nullptr;
      size_t size = 0;
      Priority priority{};
      Operation operation{};
      TimePoint start_time;
      TimePoint deadline;
      bool is_probe = false;
      bool is_overdue = false;
    };

    void release(bool is_complete);

    TrafficScheduler* scheduler_ = nullptr;
    Piece piece_;
  };

  struct Request : ListHook {
    bool await_ready() {
      scheduler->enqueue(*this);
      return !is_linked();
    }
    template <typename Promise>
    void await_suspend(std::coroutine_handle<Promise> caller) {
      waiter.bind(caller);
    }
    Permit await_resume() { return std::move(permit); }

    TrafficScheduler* scheduler;
    Transfer transfer;
    size_t max_bytes;
    Permit permit;
    Waiter waiter;
  };

  TrafficScheduler(Executor& executor, const WindowSettings& settings) : executor_(executor), estimator_(settings) {}

  Transfer start_transfer(Priority priority, Flow& flow, Operation operation = Operation::kRead) {
    return {priority, &flow, operation, next_sequence_++};
  }
  // Awaiting it returns a permit for max_bytes, or for a smaller multiple of kBlockBytes.
  [[nodiscard]] Request acquire(const Transfer& transfer, size_t max_bytes) {
    return {.scheduler = this, .transfer = transfer, .max_bytes = max_bytes};
  }

  // Counts client bytes that the resource has just served.
  void record_client_bytes(size_t size) {
    if (in_flight_bytes_ == 0) return;
    account_served_bytes(Priority::kClient, size);
    dispatch();
  }

  void set_piece_floor(size_t size) { estimator_.set_piece_floor(size); }
  size_t get_window_bytes() const { return estimator_.get_window_bytes(); }
  // True for a few seconds after a priority has needed its floor.
  bool is_overloaded() const { return executor_.now() < overload_end_time_; }

 private:
  static constexpr size_t kFloorCount = 3;

  void enqueue(Request& request);
  void dispatch();
  Request* select_request(Priority first, Priority last);
  Request* select_request_below_floor();
  size_t get_piece_size(const Request& request) const;
  void grant(Request& request, size_t size, bool is_probe);
  void finish_piece(const Permit::Piece& piece, bool is_complete);
  void account_served_bytes(Priority priority, size_t size);

  Executor& executor_;
  WindowEstimator estimator_;
  std::array<IntrusiveList<Request>, kPriorityCount> queues_;  // Each in order of sequence.
  uint64_t next_sequence_ = 0;
  std::array<double, kFloorCount> floor_credit_bytes_{};
  size_t in_flight_bytes_ = 0;  // Without overdue pieces.
  TimePoint overload_end_time_ = TimePoint::min();
  const Flow* first_flow_ = nullptr;
  bool has_several_flows_ = false;  // A disk has one flow and long queues, which then need no scan.
  bool is_probing_ = false;
  bool was_last_piece_partial_ = false;  // Its remainder is about to be requested.
};

}  // namespace strew
