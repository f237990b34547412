// A Device with limited bandwidth, shared by reads and writes, and with injected faults.
#pragma once

#include "runtime/emulation/control_file.h"
#include "runtime/emulation/throttle.h"
#include "runtime/runtime.h"

namespace strew {

class EmulatedDevice final : public Device {
 public:
  EmulatedDevice(std::unique_ptr<Device> inner, const std::atomic<uint64_t>& bandwidth,
                 const std::atomic<DiskFault>& fault, std::atomic<uint32_t>* unreadable_block_end = nullptr,
                 const DiskDegradation* degradation = nullptr)
      : inner_(std::move(inner)),
        throttle_(bandwidth, degradation == nullptr ? nullptr : &degradation->bandwidth),
        fault_(fault),
        unreadable_block_end_(unreadable_block_end),
        degradation_(degradation) {}

  uint64_t get_size_bytes() const override { return inner_->get_size_bytes(); }
  Task<Result<>> read(uint64_t offset, Buffer destination) override;
  Task<Result<>> read_spans(DeviceSpans spans, Buffer destination) override;
  Task<Result<>> write(uint64_t offset, BufferChain data) override;
  Task<Result<>> write_unsynced(uint64_t offset, BufferChain data) override;
  Task<Result<>> sync() override;
  // As on real hardware, a disk that fails its I/O is still present.
  Task<Result<>> check_presence() override { return inner_->check_presence(); }
  bool is_out_of_space() const override { return inner_->is_out_of_space(); }
  Task<> preallocate(uint64_t offset, uint64_t size_bytes) override { return inner_->preallocate(offset, size_bytes); }
  Task<bool> discard(uint64_t offset, uint64_t size_bytes) override { return inner_->discard(offset, size_bytes); }
  bool benefits_from_discard() const override { return inner_->benefits_from_discard(); }

 private:
  // Starts transfer once the device has served size_bytes.
  Task<Result<>> emulate(size_t size_bytes, Task<Result<>> transfer);
  Task<Result<>> emulate_write(decltype(&Device::write) write_function, uint64_t offset, BufferChain data);
  Task<Result<>> run_emulated(size_t size_bytes, Task<Result<>> transfer);
  Task<Result<>> apply_fault();
  Duration get_delay() const;
  bool contains_unreadable_block(uint64_t offset, size_t size_bytes) const;

  std::unique_ptr<Device> inner_;
  Throttle throttle_;
  const std::atomic<DiskFault>& fault_;
  std::atomic<uint32_t>* unreadable_block_end_;  // See ControlFile::find_unreadable_block_end.
  const DiskDegradation* degradation_;
};

}  // namespace strew
