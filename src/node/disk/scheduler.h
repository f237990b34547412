// The I/O scheduler of one disk. scheduling/traffic_scheduler.h has the policy, which links share.
//
// The client I/O of the journal and of metadata goes straight to the device, and so does a short queue of volumes'
// small requests. Other I/O is cut into pieces, which may complete in any order, and volumes get equal shares of the
// client class. Offsets, sizes and durability are as for Device.
#pragma once

#include "node/disk/device_timer.h"
#include "node/disk/operation_list.h"
#include "node/disk/piece_floor.h"
#include "protocol/common.pb.h"
#include "runtime/runtime.h"
#include "scheduling/fair_order.h"
#include "scheduling/traffic_scheduler.h"

namespace strew {

struct DiskSchedulerSettings {
  // A journal append can wait for two writes in turn, each behind the whole window. With one piece in flight, the
  // disks of a journal lane would be the last to finish a rebuild.
  WindowSettings window{.target_delay = 700us,
                        .min_piece_bytes = 12 * kKiB,
                        .max_thread_delay_bytes = 192 * kKiB,
                        .slow_start_idle_time = 1s};
  // Pieces are at least this large once the disk has had no journal append for journal_idle_time. On a slow disk that
  // halves the operations of a Clay repair.
  size_t piece_bytes_without_journal = 36 * kKiB;
  Duration journal_idle_time = 1s;
  // An operation is allowed these times, plus the time for its bytes at min_bytes_per_second.
  Duration slow_latency = 500ms;
  Duration hang_timeout = 2s;       // While no other operation completes.
  Duration operation_timeout = 5s;  // While others complete. A device may reorder them.
  uint64_t min_bytes_per_second = 100'000;
  // The disk is slow after this many consecutive slow operations or a hung one, until a fast one or slow_expiry.
  uint32_t slow_operation_count = 3;
  Duration slow_expiry = 30s;
  // A volume's I/O of up to this size, which covers 32 KiB of data, bypasses the queue while all such I/O in progress
  // is within max_bypass_backlog_bytes. Beside larger I/O of a volume, it must also be within two windows.
  size_t max_bypass_bytes = 40 * kKiB;
  size_t max_bypass_backlog_bytes = 256 * kKiB;
};

// Selects Device::write or Device::write_unsynced.
enum class WriteMode : uint8_t { kDurable, kUnsynced };

// On whose behalf an operation runs.
struct IoOwner {
  // NOLINTNEXTLINE(google-explicit-constructor): most I/O has only a class.
  IoOwner(wire::TrafficClass traffic_class, FlowId volume = 0) : priority(to_priority(traffic_class)), flow(volume) {}

  Priority priority;
  FlowId flow;
  // If it becomes true, the pieces that are still queued are dropped, and the operation returns kClosed.
  const bool* is_cancelled = nullptr;
};

// Thread-safe. It must outlive its operations, and the device must outlive it.
class DiskScheduler {
 public:
  DiskScheduler(Runtime& runtime, Device& device, DiskSchedulerSettings settings = {});

  Task<Result<>> read(uint64_t offset, Buffer destination, IoOwner owner);
  // The spans share pieces, so that each small one does not cost a turn of the scheduler.
  Task<Result<>> read(DeviceSpans spans, Buffer destination, IoOwner owner);
  Task<Result<>> write(uint64_t offset, BufferChain data, IoOwner owner, WriteMode mode = WriteMode::kDurable);
  Task<Result<>> sync();

  void record_journal_append() { journal_idle_start_time_ = runtime_.now() + settings_.journal_idle_time; }

  // For an operation that transfers no data, and so goes to the device directly. Keep the result until it has ended.
  OperationList::Entry track_command() { return {operations_, runtime_.now(), settings_.operation_timeout}; }
  // Whether an operation that reached the device before start_time is still there, beyond operation_timeout.
  bool has_overdue_operation(TimePoint start_time = kNoDeadline) const;
  // True with an overdue operation, and while operations are in the device and none has completed for hang_timeout.
  bool is_hung() const;
  // Also true while the disk is hung.
  bool is_slow() const;
  TrafficScheduler::Activity get_activity() const { return scheduler_.get_activity(); }
  DeviceTimer& get_timer(Operation operation) { return timers_[std::to_underlying(operation)]; }

 private:
  Task<Result<>> transfer(Operation operation, DeviceSpans spans, BufferChain data, IoOwner owner, WriteMode mode = {});
  Task<Result<>> transfer_in_pieces(Operation operation, DeviceSpans spans, BufferChain data, IoOwner owner,
                                    WriteMode mode);
  Task<Result<>> transfer_small_request(Operation operation, DeviceSpans spans, BufferChain data, IoOwner owner,
                                        WriteMode mode);
  Task<Result<>> transfer_large_request(Operation operation, DeviceSpans spans, BufferChain data, IoOwner owner,
                                        WriteMode mode);
  size_t get_bypass_backlog_limit() const;
  Task<Result<>> submit(Operation operation, DeviceSpans spans, BufferChain data, TrafficScheduler::Permit permit,
                        WriteMode mode);
  Task<Result<>> time_operation(Task<Result<>> task, Operation operation, size_t size_bytes,
                                TrafficScheduler::Permit permit, WriteMode mode);
  Duration get_transfer_allowance(size_t size_bytes) const;

  Runtime& runtime_;
  Device& device_;
  DiskSchedulerSettings settings_;
  TrafficScheduler::Flow flow_;
  FairOrder client_order_;
  TrafficScheduler scheduler_;
  PieceFloor piece_floor_{settings_.window.target_delay};
  std::array<DeviceTimer, 2> timers_;
  OperationList operations_;
  std::atomic<size_t> operation_count_ = 0;
  std::atomic<size_t> piece_count_ = 0;          // The operations that have a permit.
  std::atomic<size_t> max_operation_bytes_ = 0;  // Since the device was idle.
  // The last completion, or the start of an operation on an idle device.
  std::atomic<TimePoint> last_progress_time_{};
  std::atomic<TimePoint> journal_idle_start_time_ = TimePoint::min();
  std::atomic<size_t> completed_bytes_ = 0;
  std::atomic<uint32_t> consecutive_slow_count_ = 0;
  std::atomic<size_t> small_request_bytes_ = 0;
  std::atomic<size_t> large_request_count_ = 0;
};

}  // namespace strew
