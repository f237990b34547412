// The one path to a disk's device: addresses it by extents, schedules the I/O and records a failure.
//
// Invariant: after the first error, every operation fails, including those that were in progress.
#pragma once

#include <functional>
#include <memory>

#include "node/disk/extent.h"
#include "node/disk/scheduler.h"
#include "runtime/runtime.h"
#include "runtime/sync.h"

namespace strew {

class DiskIo {
 public:
  // on_failure is called once, with the first error.
  DiskIo(Runtime& runtime, std::unique_ptr<Device> device, const DiskSchedulerSettings& settings,
         std::function<void(const Error&)> on_failure)
      : runtime_(runtime),
        device_(std::move(device)),
        scheduler_(runtime, *device_, settings),
        on_failure_(std::move(on_failure)) {}

  Task<Result<Buffer>> read(DiskExtents extents, wire::TrafficClass traffic_class);
  // The pieces of sectors are aligned, and together as large as the extents.
  Task<Result<>> write(DiskExtents extents, BufferChain sectors, wire::TrafficClass traffic_class);
  Task<Result<>> write(DiskExtents extents, Buffer sectors, wire::TrafficClass traffic_class) {
    return write(std::move(extents), BufferChain{std::move(sectors)}, traffic_class);
  }
  Task<Result<>> check_presence();

  void fail(const Error& error);
  // Runs a background task of the disk. If it returns an error, fails the disk and notifies waiters.
  Task<> fail_on_error(Task<Result<>> task, Condition& waiters);
  // Returns kIo once the disk has failed.
  const Result<>& get_status() const { return status_; }

  uint64_t generate_nonce();
  uint64_t get_sector_count() const { return device_->get_size_bytes() / kSectorBytes; }
  TimePoint get_last_success_time() const { return last_success_time_; }
  DiskScheduler& get_scheduler() { return scheduler_; }
  Runtime& get_runtime() { return runtime_; }

 private:
  Task<Result<>> transfer(bool is_write, const DiskExtents& extents, BufferChain sectors,
                          wire::TrafficClass traffic_class);

  Runtime& runtime_;
  std::unique_ptr<Device> device_;
  DiskScheduler scheduler_;
  std::function<void(const Error&)> on_failure_;
  Result<> status_;
  TimePoint last_success_time_{};
};

}  // namespace strew
