#include "runtime/emulation/emulated_device.h"

namespace strew {
namespace {

constexpr Duration kSlowDiskDelay = 1s;

Task<Result<>> fail_transfer() { co_return make_error(ErrorCode::kIo, "Input/output error (injected)"); }

}  // namespace

Task<Result<>> EmulatedDevice::read(uint64_t offset, Buffer destination) {
  const size_t size_bytes = destination.size();
  if (contains_unreadable_block(offset, size_bytes)) return emulate(size_bytes, fail_transfer());
  return emulate(size_bytes, inner_->read(offset, std::move(destination)));
}

Task<Result<>> EmulatedDevice::read_spans(DeviceSpans spans, Buffer destination) {
  const size_t size_bytes = destination.size();
  for (const DeviceSpan& span : spans) {
    if (contains_unreadable_block(span.offset, span.size_bytes)) return emulate(size_bytes, fail_transfer());
  }
  return emulate(size_bytes, inner_->read_spans(std::move(spans), std::move(destination)));
}

Task<Result<>> EmulatedDevice::write(uint64_t offset, BufferChain data) {
  return emulate_write(&Device::write, offset, std::move(data));
}

Task<Result<>> EmulatedDevice::write_unsynced(uint64_t offset, BufferChain data) {
  return emulate_write(&Device::write_unsynced, offset, std::move(data));
}

// The writes have already paid for their bandwidth.
Task<Result<>> EmulatedDevice::sync() {
  CO_RETURN_IF_ERROR(co_await apply_fault());
  co_return co_await inner_->sync();
}

Task<Result<>> EmulatedDevice::emulate_write(decltype(&Device::write) write_function, uint64_t offset,
                                             BufferChain data) {
  const size_t size_bytes = get_total_size(data);
  if (contains_unreadable_block(offset, size_bytes)) *unreadable_block_end_ = 0;  // A drive remaps the sector.
  return emulate(size_bytes, std::invoke(write_function, *inner_, offset, std::move(data)));
}

bool EmulatedDevice::contains_unreadable_block(uint64_t offset, size_t size_bytes) const {
  const uint64_t end_offset = unreadable_block_end_ == nullptr ? 0 : uint64_t{*unreadable_block_end_} * kBlockBytes;
  return offset < end_offset && end_offset <= offset + size_bytes;
}

Task<Result<>> EmulatedDevice::emulate(size_t size_bytes, Task<Result<>> transfer) {
  if (throttle_.is_unlimited() && fault_ == DiskFault::kNone && get_delay() == 0s) return transfer;
  return run_emulated(size_bytes, std::move(transfer));
}

// A fault applies before the queue, so that a paused disk accumulates no bandwidth, and after it, for queued requests.
Task<Result<>> EmulatedDevice::run_emulated(size_t size_bytes, Task<Result<>> transfer) {
  if (const Duration delay = get_delay(); delay > 0s) co_await sleep_for(delay);
  CO_RETURN_IF_ERROR(co_await apply_fault());
  const TimePoint now = (co_await get_executor()).now();
  co_await throttle_.wait_until_served(throttle_.enqueue(now, round_up(size_bytes, kBlockBytes)));
  CO_RETURN_IF_ERROR(co_await apply_fault());
  co_return co_await transfer;
}

Duration EmulatedDevice::get_delay() const {
  if (fault_ == DiskFault::kSlow) return kSlowDiskDelay;
  return std::chrono::microseconds(degradation_ == nullptr ? 0 : degradation_->delay_us.load());
}

Task<Result<>> EmulatedDevice::apply_fault() {
  while (fault_ == DiskFault::kPause) co_await sleep_for(Throttle::kControlPollInterval);
  if (fault_ == DiskFault::kFail) co_return co_await fail_transfer();
  co_return {};
}

}  // namespace strew
