#include "node/disk_eraser.h"

#include <algorithm>

#include "node/disk/superblock_store.h"
#include "runtime/sync.h"

namespace strew {
namespace {

constexpr Duration kOpenTimeout = 5s;
constexpr Duration kErasureOpenRetryDelay = 100ms;
constexpr uint64_t kStepBytes = kMiB;

Task<Result<>> erase_device(Runtime& runtime, const std::string& path, wire::DiskErasure& erasure) {
  const TimePoint deadline = runtime.now() + kOpenTimeout;
  Result<std::unique_ptr<Device>> opened = co_await runtime.open_device(path);
  while (!opened && runtime.now() < deadline) {
    co_await sleep_for(kErasureOpenRetryDelay);
    opened = co_await runtime.open_device(path);
  }
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<Device> device, std::move(opened));
  CO_ASSIGN_OR_RETURN(Superblock superblock, co_await read_superblock(*device, erasure.uuid()));
  superblock.is_erased = 1;
  ++superblock.update_count;
  for (const uint64_t sector : kSuperblockSectors) {
    CO_RETURN_IF_ERROR(co_await device->write(sector * kSectorBytes, {encode_superblock(superblock)}));
  }
  const Buffer zeros = Buffer::allocate_aligned(kStepBytes);
  std::ranges::fill(zeros.span(), 0);
  const uint64_t end_offset = device->get_size_bytes() / kSectorBytes * kSectorBytes;
  for (uint64_t offset = (kSuperblockSectors.back() + 1) * kSectorBytes; offset < end_offset; offset += kStepBytes) {
    const Buffer content = Buffer::allocate_aligned(std::min(kStepBytes, end_offset - offset));
    const Buffer expected = zeros.slice(0, content.size());
    // Reading first keeps a sparse device sparse.
    const Result<> read = co_await device->read(offset, content);
    if (!read || to_string_view(content.span()) != to_string_view(expected.span())) {
      CO_RETURN_IF_ERROR(co_await device->write_unsynced(offset, {expected}));
    }
    erasure.set_erased_bytes(offset + content.size());
  }
  co_return co_await device->sync();
}

}  // namespace

void DiskEraser::start_erasure(const std::string& path, const std::string& uuid) {
  erasures_.emplace_back().set_uuid(uuid);
  tasks_.spawn(run_erasure(path, erasures_.back()));
}

void DiskEraser::fill_heartbeat(wire::NodeHeartbeatRequest& request) const {
  for (const wire::DiskErasure& erasure : erasures_) *request.add_erasures() = erasure;
}

Task<> DiskEraser::run_erasure(std::string path, wire::DiskErasure& erasure) {
  const Result<> erased = co_await erase_device(runtime_, path, erasure);
  if (erased) {
    erasure.set_is_complete(true);
    runtime_.get_logger().info("disk_erased path={}", path);
  } else {
    erasure.set_failure(erased.error().message);
    runtime_.get_logger().warn("disk_not_erased path={} cause={:?}", path, erasure.failure());
  }
}

}  // namespace strew
