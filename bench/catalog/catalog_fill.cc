#include "bench/catalog/catalog_fill.h"

#include <filesystem>
#include <fstream>

#include "node/catalog/catalog.h"
#include "placement/ring.h"

namespace strew {
namespace {

constexpr uint64_t kFileBytes = 8192 * kGiB;
constexpr uint32_t kFragmentsPerSync = 10'000;
constexpr uint32_t kFirstPacedFragment = 15'000'000;

}  // namespace

ChunkId make_filled_chunk_id(uint32_t index) {
  return {static_cast<RingPosition>(hash_pair(index, 1)), VolumeId{1 + index % kFilledVolumeCount}, 1,
          index / kFilledVolumeCount * 200};
}

Task<Result<>> fill_catalog(Runtime& runtime, std::string path) {
  std::error_code error;
  std::ofstream(path).close();
  std::filesystem::resize_file(path, kFileBytes, error);
  if (error) co_return make_error(ErrorCode::kIo, "cannot create {}: {}", path, error.message());
  const DiskSettings settings;
  CO_ASSIGN_OR_RETURN(std::unique_ptr<Device> device, co_await runtime.open_device(path));
  DiskIo io(runtime, std::move(device), settings.scheduler, [](const Error&) {});
  SuperblockStore superblock(io);
  Catalog catalog(io, superblock, settings);
  CO_RETURN_IF_ERROR(co_await superblock.format(false));
  CO_RETURN_IF_ERROR(co_await catalog.open());
  for (uint32_t index = 0; index < kFragmentsPerDisk; ++index) {
    const Chunk chunk{make_filled_chunk_id(index), kMaxChunkBlocks};
    std::optional<DiskExtents> extents = catalog.get_allocator().allocate(count_fragment_sectors(chunk));
    if (!extents) co_return make_error(ErrorCode::kNoSpace, "{} is full after {} fragments", path, index);
    catalog.append(FragmentRecord{chunk, 0, 1, std::move(*extents)});
    if ((index + 1) % kFragmentsPerSync != 0) continue;
    CO_RETURN_IF_ERROR(co_await catalog.sync());
    // A real disk takes 500 fragments per second, so its log never outgrows a running checkpoint as this one would.
    while (index > kFirstPacedFragment && superblock.get().is_other_log_in_use != 0) co_await sleep_for(10ms);
  }
  catalog.append(FragmentKey{});  // A start verifies the data of the last commit's fragments, which have none here.
  co_return co_await catalog.sync();
}

}  // namespace strew
