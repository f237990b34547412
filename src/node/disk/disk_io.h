// The one path to a disk's device: addresses it by extents, schedules the I/O and records a failure.
//
// Invariants:
// - The disk fails on a sync error, a write error other than kNoSpace, a read error while no superblock copy is
//   readable, and read errors at many distinct locations. Any other read error is damage to the data that was read.
// - After the disk has failed, every operation fails, including those that were in progress.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "node/disk/extent.h"
#include "node/disk/maintenance_task.h"
#include "node/disk/scheduler.h"
#include "runtime/runtime.h"
#include "runtime/sync.h"

namespace strew {

// Worker threads may call the reads, write, is_out_of_space and has_failed, and get_status after has_failed has
// returned true.
class DiskIo {
 public:
  // The disk fails at this many disjoint unreadable extents within kReadErrorWindow.
  static constexpr size_t kMaxReadErrorCount = 64;
  static constexpr Duration kReadErrorWindow = 1h;

  // on_failure is called once, with the first error.
  DiskIo(Runtime& runtime, std::unique_ptr<Device> device, const DiskSchedulerSettings& settings,
         std::function<void(const Error&)> on_failure,
         std::shared_ptr<Semaphore> maintenance_lock = std::make_shared<Semaphore>(1))
      : runtime_(runtime),
        device_(std::move(device)),
        scheduler_(runtime, *device_, settings),
        on_failure_(std::move(on_failure)),
        maintenance_lock_(std::move(maintenance_lock)) {}

  // Returns kCorrupt if a sector is unreadable.
  Task<Result<Buffer>> read(DiskExtents extents, IoOwner owner);
  // Returns zeros for each sector that stays unreadable, for data whose sectors are validated separately.
  Task<Result<Buffer>> read_with_zero_fill(DiskExtents extents, IoOwner owner);
  // The pieces of sectors are aligned, and together as large as the extents. Returns kNoSpace as Device::write does.
  Task<Result<>> write(DiskExtents extents, BufferChain sectors, IoOwner owner, WriteMode mode = WriteMode::kDurable);
  Task<Result<>> write(DiskExtents extents, Buffer sectors, IoOwner owner) {
    return write(std::move(extents), BufferChain{std::move(sectors)}, owner);
  }
  // On success the extent durably holds zeros.
  Task<Result<>> erase_extent(DiskExtent extent, IoOwner owner);
  Task<Result<>> sync();
  // Repeats start_write, which returns Task<Result<>>, while it gives kNoSpace. Metadata writes cannot be refused.
  Task<Result<>> retry_while_out_of_space(std::function<Task<Result<>>()> start_write);
  Task<> preallocate(DiskExtent extent);
  // Returns the number of sectors whose discard the device has accepted.
  Task<uint64_t> discard(DiskExtents extents);
  bool benefits_from_discard() const { return !has_failed_ && device_->benefits_from_discard(); }
  Task<Result<>> check_presence();
  // True from a write that gave kNoSpace until check_presence finds space under the device.
  bool is_out_of_space() const { return is_out_of_space_; }
  // Releases the device and its lock once no operation is in progress. Precondition: the disk has failed.
  Task<> close();
  bool is_closed() const { return device_ == nullptr; }

  void fail(const Error& error);
  // Runs a background task of the disk. If it returns an error, fails the disk and notifies waiters.
  Task<> fail_on_error(Task<Result<>> task, Condition& waiters);
  bool has_failed() const { return has_failed_; }
  // Returns kIo once the disk has failed.
  const Result<>& get_status() const { return status_; }

  uint64_t generate_nonce();
  uint64_t get_sector_count() const { return sector_count_; }
  TimePoint get_last_success_time() const { return last_success_time_; }
  DiskScheduler& get_scheduler() { return scheduler_; }
  Semaphore& get_maintenance_lock() { return *maintenance_lock_; }
  Runtime& get_runtime() { return runtime_; }

 private:
  Task<Result<>> transfer(bool is_write, const DiskExtents& extents, BufferChain sectors, IoOwner owner,
                          WriteMode mode = {});
  Task<Error> handle_error(bool is_write, DiskExtent extent, Error error);
  Task<bool> is_superblock_readable();
  size_t record_read_error(DiskExtent extent);
  void set_out_of_space(bool is_out_of_space);
  auto track_operation();

  struct ReadError {
    DiskExtent extent;
    TimePoint time;
  };

  Runtime& runtime_;
  std::unique_ptr<Device> device_;
  DiskScheduler scheduler_;
  std::function<void(const Error&)> on_failure_;
  std::shared_ptr<Semaphore> maintenance_lock_;
  uint64_t sector_count_ = device_->get_size_bytes() / kSectorBytes;
  Result<> status_;
  std::atomic<bool> is_out_of_space_ = false;
  std::atomic<bool> has_failed_ = false;  // Set after status_, which never changes again.
  std::atomic<size_t> operation_count_ = 0;
  std::deque<ReadError> read_errors_;  // Oldest first.
  std::atomic<TimePoint> last_success_time_{};
};

}  // namespace strew
