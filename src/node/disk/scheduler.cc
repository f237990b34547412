#include "node/disk/scheduler.h"

#include <algorithm>

#include "base/scope_exit.h"
#include "node/disk/extent.h"
#include "runtime/loop_delay.h"
#include "runtime/task_scope.h"

namespace strew {
namespace {

// A piece waits for a loop iteration at its grant and at its completion, and a loop delay is half of one.
constexpr int kLoopDelaysPerPiece = 4;

// The reconstruction of a large read arrives as a burst of small ones, which journal appends must not wait for.
constexpr size_t kBypassWindowCount = 2;

// A write has one span.
Task<Result<>> start_transfer(Device& device, Operation operation, DeviceSpans spans, BufferChain data,
                              WriteMode mode) {
  if (mode == WriteMode::kUnsynced) return device.write_unsynced(spans.front().offset, std::move(data));
  if (operation == Operation::kWrite) return device.write(spans.front().offset, std::move(data));
  if (spans.size() == 1) return device.read(spans.front().offset, std::move(data.front()));
  return device.read_spans(std::move(spans), std::move(data.front()));
}

// The bytes that the device completes while an operation waits also extend its allowance, by this much less.
constexpr size_t kQueuedBytesDivisor = 8;

}  // namespace

DiskScheduler::DiskScheduler(Runtime& runtime, Device& device, DiskSchedulerSettings settings)
    : runtime_(runtime), device_(device), settings_(settings), scheduler_(runtime, settings.window) {}

Task<Result<>> DiskScheduler::read(uint64_t offset, Buffer destination, IoOwner owner) {
  const DeviceSpan span{offset, destination.size()};
  return read(DeviceSpans{span}, std::move(destination), owner);
}

Task<Result<>> DiskScheduler::read(DeviceSpans spans, Buffer destination, IoOwner owner) {
  return transfer(Operation::kRead, std::move(spans), {std::move(destination)}, owner);
}

Task<Result<>> DiskScheduler::write(uint64_t offset, BufferChain data, IoOwner owner, WriteMode mode) {
  const DeviceSpan span{offset, get_total_size(data)};
  return transfer(Operation::kWrite, {span}, std::move(data), owner, mode);
}

Task<Result<>> DiskScheduler::sync() {
  return time_operation(device_.sync(), Operation::kWrite, 0, {}, WriteMode::kDurable);
}

Task<Result<>> DiskScheduler::transfer(Operation operation, DeviceSpans spans, BufferChain data, IoOwner owner,
                                       WriteMode mode) {
  if (owner.priority == Priority::kClient) {
    if (owner.flow == 0) return submit(operation, std::move(spans), std::move(data), {}, mode);
    if (get_total_size(data) <= settings_.max_bypass_bytes) {
      return transfer_small_request(operation, std::move(spans), std::move(data), owner, mode);
    }
    return transfer_large_request(operation, std::move(spans), std::move(data), owner, mode);
  }
  return transfer_in_pieces(operation, std::move(spans), std::move(data), owner, mode);
}

Task<Result<>> DiskScheduler::transfer_large_request(Operation operation, DeviceSpans spans, BufferChain data,
                                                     IoOwner owner, WriteMode mode) {
  ++large_request_count_;
  const ScopeExit end_request([&] { --large_request_count_; });
  co_return co_await transfer_in_pieces(operation, std::move(spans), std::move(data), owner, mode);
}

// Beside background work alone, the lower limit would cost an overloaded disk 18% of its small requests.
size_t DiskScheduler::get_bypass_backlog_limit() const {
  if (large_request_count_ == 0) return settings_.max_bypass_backlog_bytes;
  return std::min(std::max(kBypassWindowCount * scheduler_.get_window_bytes(), settings_.max_bypass_bytes),
                  settings_.max_bypass_backlog_bytes);
}

Task<Result<>> DiskScheduler::transfer_small_request(Operation operation, DeviceSpans spans, BufferChain data,
                                                     IoOwner owner, WriteMode mode) {
  const size_t size = get_total_size(data);
  const bool may_bypass = (small_request_bytes_ += size) <= get_bypass_backlog_limit();
  const ScopeExit end_request([&] { small_request_bytes_ -= size; });
  if (may_bypass) co_return co_await submit(operation, std::move(spans), std::move(data), {}, mode);
  co_return co_await transfer_in_pieces(operation, std::move(spans), std::move(data), owner, mode);
}

Task<Result<>> DiskScheduler::transfer_in_pieces(Operation operation, DeviceSpans spans, BufferChain data,
                                                 IoOwner owner, WriteMode mode) {
  const size_t size = get_total_size(data);
  const bool has_journal = runtime_.now() < journal_idle_start_time_.load();
  scheduler_.set_piece_floor(has_journal ? piece_floor_.get_bytes() : settings_.piece_bytes_without_journal);
  TrafficScheduler::Transfer scheduled = scheduler_.start_transfer(owner.priority, flow_, operation);
  std::optional<FairOrder::Ticket> ticket;
  if (owner.priority == Priority::kClient)
    scheduled.sequence = ticket.emplace(client_order_, owner.flow, size).get_tag();
  Result<> result;
  TaskScope pieces(co_await get_executor());
  for (size_t begin = 0; begin < size;) {
    TrafficScheduler::Permit permit = co_await scheduler_.acquire(scheduled, size - begin);
    if (result && owner.is_cancelled != nullptr && *owner.is_cancelled) {
      result = make_error(ErrorCode::kClosed, "the request was cancelled");
    }
    if (!result) break;
    const size_t piece_size = permit.get_size();
    if (ticket) ticket->record_service(size - begin - piece_size);
    if (piece_size == size)
      co_return co_await submit(operation, std::move(spans), std::move(data), std::move(permit), mode);
    pieces.spawn(
        [&result, task = submit(operation, slice_extents(spans, begin, piece_size),
                                slice_chain(data, begin, piece_size), std::move(permit), mode)]() mutable -> Task<> {
          if (Result<> piece_result = co_await task; !piece_result) result = std::move(piece_result);
        });
    begin += piece_size;
  }
  co_await pieces.join();
  co_return result;
}

Task<Result<>> DiskScheduler::submit(Operation operation, DeviceSpans spans, BufferChain data,
                                     TrafficScheduler::Permit permit, WriteMode mode) {
  const size_t size_bytes = get_total_size(data);
  return time_operation(start_transfer(device_, operation, std::move(spans), std::move(data), mode), operation,
                        size_bytes, std::move(permit), mode);
}

// The permit of I/O that bypasses the queue is empty.
Task<Result<>> DiskScheduler::time_operation(Task<Result<>> task, Operation operation, size_t size_bytes,
                                             TrafficScheduler::Permit permit, WriteMode mode) {
  const TimePoint start_time = runtime_.now();
  const size_t initial_completed_bytes = completed_bytes_;
  const bool was_idle = operation_count_ == 0;
  if (was_idle) last_progress_time_ = start_time;
  if (was_idle || size_bytes > max_operation_bytes_) max_operation_bytes_ = size_bytes;
  const size_t piece_count = permit.get_size() > 0 ? 1 : 0;
  const bool is_behind_piece = piece_count_.fetch_add(piece_count) > 0;
  ++operation_count_;
  const ScopeExit end_operation([&] {
    --operation_count_;
    piece_count_ -= piece_count;
  });
  const OperationList::Entry entry(operations_, start_time,
                                   settings_.operation_timeout + get_transfer_allowance(size_bytes));
  Result<> result = co_await task;
  const TimePoint end_time = runtime_.now();
  // Otherwise a disk on which every operation hangs would count as healthy after each of the first completions.
  if (is_hung()) consecutive_slow_count_ = settings_.slow_operation_count;
  const Duration busy_time = end_time - last_progress_time_.exchange(end_time);
  get_timer(operation).record_operation(size_bytes, busy_time, end_time - start_time);
  const size_t queued_bytes = completed_bytes_.fetch_add(size_bytes) - initial_completed_bytes;
  const Duration allowance = get_transfer_allowance(size_bytes + queued_bytes / kQueuedBytesDivisor);
  const bool was_slow = end_time - start_time > settings_.slow_latency + allowance;
  consecutive_slow_count_ = was_slow ? consecutive_slow_count_ + 1 : 0;
  if (operation == Operation::kWrite) runtime_.count_event("disk.written_bytes", size_bytes);
  if (operation == Operation::kWrite && mode == WriteMode::kDurable) runtime_.count_event("disk.synced");
  // The time since this thread's last poll was not spent in the device.
  const Duration loop_delay = get_loop_delay(end_time);
  const Duration device_time = std::max(end_time - start_time - loop_delay, Duration::zero());
  if (piece_count > 0) {
    piece_floor_.record_piece(device_time);
    permit.complete(kLoopDelaysPerPiece * loop_delay);
  } else {
    if (size_bytes > 0 && size_bytes <= settings_.max_bypass_bytes)
      piece_floor_.record_small_operation(device_time, is_behind_piece);
    scheduler_.record_client_bytes(size_bytes);
  }
  co_return result;
}

Duration DiskScheduler::get_transfer_allowance(size_t size_bytes) const {
  return std::chrono::microseconds(size_bytes * 1'000'000 / settings_.min_bytes_per_second);
}

bool DiskScheduler::has_overdue_operation(TimePoint start_time) const {
  return operations_.get_oldest_start_time() < start_time && runtime_.now() > operations_.get_oldest_deadline();
}

bool DiskScheduler::is_hung() const {
  if (has_overdue_operation()) return true;
  return operation_count_ > 0 && runtime_.now() - last_progress_time_.load() >
                                     settings_.hang_timeout + get_transfer_allowance(max_operation_bytes_);
}

bool DiskScheduler::is_slow() const {
  return is_hung() || (consecutive_slow_count_ >= settings_.slow_operation_count &&
                       runtime_.now() - last_progress_time_.load() < settings_.slow_expiry);
}

}  // namespace strew
