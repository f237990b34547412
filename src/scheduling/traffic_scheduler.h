// Admits background work to a FIFO resource of unknown capacity: a disk, or one direction of a link.
//
// Client work bypasses the scheduler and is only counted. Background work takes a permit for each piece, and the
// permits in flight are limited to a window that keeps about target_delay of work queued in the resource.
//
// Order of admission:
// 1. The traffic classes share the resource by weight. The repair priorities are one class, in which the most urgent
//    goes first. Rebalancing and scrub get only what is left.
// 2. Within a priority, the flow with the fewest bytes in flight, then the oldest transfer. Serving transfers
//    round-robin would finish them all at once, and leave the next stage of their pipeline idle until then.
//
// On a link, background pieces are also spaced by a RatePacer. Only the next piece is admitted ahead of its start time,
// so pacing delays more urgent work by one piece at most. A piece's latency and deadline count from its start time.
//
// When client work alone fills the queue, the window is exceeded as far as the weights require.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <optional>

#include "runtime/sync.h"
#include "scheduling/priority.h"
#include "scheduling/window_estimator.h"

namespace strew {

// Thread-safe. It must outlive its permits and waiters.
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
    ~Permit() { release(std::nullopt); }

    size_t get_size() const { return piece_.size; }
    // When a piece that waits for a peer counts as overdue.
    TimePoint get_deadline() const { return piece_.deadline; }
    // Returns the piece's share of the window, so that a stalled peer does not stall the others.
    void mark_overdue();
    // thread_delay estimates how long a piece waits for threads rather than in the resource.
    void complete(Duration thread_delay = {}) { release(thread_delay); }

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

    void release(std::optional<Duration> thread_delay);

    TrafficScheduler* scheduler_ = nullptr;
    Piece piece_;
  };

  // The state at one instant.
  struct Activity {
    size_t in_flight_bytes = 0;
    size_t waiter_count = 0;
    size_t waiting_bytes = 0;
    size_t window_bytes = 0;
    uint64_t completed_bytes = 0;
    uint64_t paced_bytes_per_second = 0;  // 0 while nothing is paced.
  };

  TrafficScheduler(Executor& executor, const WindowSettings& settings) : executor_(executor), estimator_(settings) {}

  Transfer start_transfer(Priority priority, Flow& flow, Operation operation = Operation::kRead) {
    return {priority, &flow, operation, next_sequence_++};
  }
  // Returns a permit for max_bytes, or for a smaller multiple of kBlockBytes.
  Task<Permit> acquire(Transfer transfer, size_t max_bytes);

  // Counts client bytes that the resource has just served. It never waits for another thread.
  void record_client_bytes(size_t size);

  void set_piece_floor(size_t size);
  size_t get_window_bytes() const;
  Activity get_activity() const;

 private:
  static constexpr size_t kWeightedClassCount = 4;

  struct Request : ListHook {
    Transfer transfer;
    size_t max_bytes;
    Executor* executor;
    Permit permit;
    bool is_delayed = false;         // The start time of permit was in the future when it was granted.
    std::shared_ptr<Event> granted;  // Belongs to the thread of executor. Null until the request waits.
  };

  void enqueue(Request& request);
  void dispatch();
  Request* select_request(Priority first, Priority last);
  Request* select_fairest_request();
  bool is_class_waiting(size_t class_index) const;
  size_t get_piece_size(const Request& request) const;
  void grant(Request& request, size_t size, TimePoint start_time, bool is_probe = false);
  void charge_class(Priority priority, size_t size);
  // A piece without thread_delay was abandoned.
  void finish_piece(const Permit::Piece& piece, std::optional<Duration> thread_delay);
  void account_client_bytes();

  Executor& executor_;  // Only its clock is used.
  std::atomic<uint64_t> next_sequence_ = 0;
  std::atomic<size_t> unaccounted_client_bytes_ = 0;
  std::atomic<size_t> in_flight_bytes_ = 0;  // Without overdue pieces.

  mutable std::mutex mutex_;  // Guards the members below, every Flow, and changes of in_flight_bytes_.
  WindowEstimator estimator_;
  uint64_t completed_bytes_ = 0;
  std::array<IntrusiveList<Request>, kPriorityCount> queues_;  // Each in order of sequence.
  // How far each class is behind the one that is furthest ahead, in bytes divided by weight.
  std::array<double, kWeightedClassCount> lags_{};
  double client_debt_bytes_ = 0;  // What the waiting classes are owed for the client bytes that were served.
  const Flow* first_flow_ = nullptr;
  bool has_several_flows_ = false;                 // A disk has one flow and long queues, which then need no scan.
  TimePoint paced_start_time_ = TimePoint::min();  // Of the last paced piece, whose waiter then dispatches.
  bool is_probing_ = false;
  bool was_last_piece_partial_ = false;  // Its remainder is about to be requested.
};

}  // namespace strew
