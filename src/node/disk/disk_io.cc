#include "node/disk/disk_io.h"

#include <vector>

#include "runtime/task_scope.h"

namespace strew {

Task<Result<Buffer>> DiskIo::read(DiskExtents extents, wire::TrafficClass traffic_class) {
  Buffer sectors = Buffer::allocate_aligned(count_sectors(extents) * kSectorBytes);
  CO_RETURN_IF_ERROR(co_await transfer(false, extents, {sectors}, traffic_class));
  co_return sectors;
}

Task<Result<>> DiskIo::write(DiskExtents extents, BufferChain sectors, wire::TrafficClass traffic_class) {
  STREW_CHECK(get_total_size(sectors) == count_sectors(extents) * kSectorBytes);
  co_return co_await transfer(true, extents, std::move(sectors), traffic_class);
}

Task<Result<>> DiskIo::transfer(bool is_write, const DiskExtents& extents, BufferChain sectors,
                                wire::TrafficClass traffic_class) {
  CO_RETURN_IF_ERROR(status_);
  size_t offset = 0;
  const auto start_transfer = [&](const DiskExtent& extent) {
    BufferChain part = slice_chain(sectors, offset, extent.sector_count * kSectorBytes);
    offset += extent.sector_count * kSectorBytes;
    return is_write ? scheduler_.write(extent.first_sector * kSectorBytes, std::move(part), traffic_class)
                    : scheduler_.read(extent.first_sector * kSectorBytes, std::move(part.front()), traffic_class);
  };
  if (extents.size() == 1) {
    if (const Result<> result = co_await start_transfer(extents.front()); !result) fail(result.error());
  } else {
    std::vector<Task<Result<>>> transfers;
    for (const DiskExtent& extent : extents) transfers.push_back(start_transfer(extent));
    for (const Result<>& result : co_await await_all(std::move(transfers))) {
      if (!result) fail(result.error());
    }
  }
  if (status_) last_success_time_ = runtime_.now();
  co_return status_;
}

Task<Result<>> DiskIo::check_presence() {
  if (const Result<> result = co_await device_->check_presence(); !result) fail(result.error());
  co_return status_;
}

void DiskIo::fail(const Error& error) {
  if (!status_) return;
  status_ = make_error(ErrorCode::kIo, "the disk has failed: {}", error.message);
  on_failure_(error);
}

Task<> DiskIo::fail_on_error(Task<Result<>> task, Condition& waiters) {
  if (const Result<> result = co_await task; !result) fail(result.error());
  waiters.notify_all();
}

uint64_t DiskIo::generate_nonce() {
  uint64_t nonce = 0;
  runtime_.fill_secure_random({reinterpret_cast<uint8_t*>(&nonce), sizeof(nonce)});
  return nonce;
}

}  // namespace strew
