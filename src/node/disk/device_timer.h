// Sums the times of one kind of device operation, which the controller compares with those of other disks.
#pragma once

#include <algorithm>
#include <atomic>

#include "base/units.h"
#include "protocol/membership_service.pb.h"

namespace strew {

// Thread-safe.
class DeviceTimer {
 public:
  // busy_time is the part of latency since the device last completed an operation.
  void record_operation(size_t size_bytes, Duration busy_time, Duration latency) {
    size_bytes_ += size_bytes;
    busy_ns_ += std::clamp(busy_time, Duration::zero(), latency).count();
    latency_ns_ += latency.count();
    ++operation_count_;
  }

  wire::DeviceTiming take_timing() {
    wire::DeviceTiming timing;
    timing.set_operation_count(operation_count_.exchange(0));
    timing.set_size_bytes(size_bytes_.exchange(0));
    timing.set_busy_ns(busy_ns_.exchange(0));
    timing.set_latency_ns(latency_ns_.exchange(0));
    return timing;
  }

 private:
  std::atomic<uint64_t> operation_count_ = 0;
  std::atomic<uint64_t> size_bytes_ = 0;
  std::atomic<uint64_t> busy_ns_ = 0;
  std::atomic<uint64_t> latency_ns_ = 0;
};

}  // namespace strew
