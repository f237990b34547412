// Measures a node's memory and start time with 16 million fragments on one disk.
//
// Usage: strew_catalog_bench FILE, where FILE is an empty sparse file of 8 TiB. Only the catalog is written.
#include <fmt/format.h>
#include <malloc.h>

#include "node/catalog/catalog.h"
#include "runtime/linux/linux_runtime.h"

namespace strew {
namespace {

constexpr uint32_t kFragmentTarget = 16'000'000;
constexpr uint32_t kFragmentsPerSync = 10'000;
constexpr uint32_t kFirstPacedFragment = 15'000'000;
constexpr int kStartCount = 3;

size_t get_heap_bytes() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

// Adds full-size fragments at random ring positions, in the order of their sectors.
Task<Result<>> fill_catalog(Runtime& runtime, Catalog& catalog, const SuperblockStore& superblock) {
  for (uint32_t sequence = 1; sequence <= kFragmentTarget; ++sequence) {
    const Chunk chunk{{static_cast<RingPosition>(runtime.generate_random()), VolumeId{1}, 1, sequence},
                      kMaxChunkBlocks};
    std::optional<DiskExtents> extents = catalog.get_allocator().allocate(count_fragment_sectors(chunk));
    if (!extents) co_return make_error(ErrorCode::kNoSpace, "the file is full after {} fragments", sequence - 1);
    catalog.append(FragmentRecord{chunk, 0, 1, std::move(*extents)});
    if (sequence % kFragmentsPerSync != 0) continue;
    CO_RETURN_IF_ERROR(co_await catalog.sync());
    // A real disk takes 500 fragments per second, so its log never outgrows a running checkpoint as this one would.
    while (sequence > kFirstPacedFragment && superblock.get().is_other_log_in_use != 0) co_await sleep_for(10ms);
  }
  co_return {};
}

Task<Result<>> measure_start(Runtime& runtime, std::string path) {
  const size_t initial_heap_bytes = get_heap_bytes();
  const TimePoint start_time = runtime.now();
  const DiskSettings settings;
  CO_ASSIGN_OR_RETURN(std::unique_ptr<Device> device, co_await runtime.open_device(path));
  DiskIo io(runtime, std::move(device), settings.scheduler, [](const Error&) {});
  SuperblockStore superblock(io);
  Catalog catalog(io, superblock, settings);
  CO_RETURN_IF_ERROR(co_await superblock.open(false));
  CO_RETURN_IF_ERROR(co_await catalog.open());
  const bool is_empty = catalog.get_state().fragments.get_fragment_count() == 0;
  if (is_empty) CO_RETURN_IF_ERROR(co_await fill_catalog(runtime, catalog, superblock));

  const uint64_t fragment_count = catalog.get_state().fragments.get_fragment_count();
  const Superblock& stored = superblock.get();
  fmt::print("{} fragments={} seconds={:.2f} heap_bytes_per_fragment={:.1f} checkpoint_bytes={}\n",
             is_empty ? "fill" : "start", fragment_count, to_seconds(runtime.now() - start_time),
             static_cast<double>(get_heap_bytes() - initial_heap_bytes) / fragment_count,
             stored.checkpoint.sector_count * kSectorBytes);
  co_return {};
}

Result<> run_benchmark(const std::string& path) {
  ASSIGN_OR_RETURN(const std::unique_ptr<LinuxRuntime> runtime, LinuxRuntime::create("catalog_bench"));
  for (int index = 0; index <= kStartCount; ++index) {
    RETURN_IF_ERROR(runtime->run_until_complete(measure_start(*runtime, path)));
    runtime->run_until_complete(
        []() -> Task<> { co_await sleep_for(100ms); }());  // Lets cancelled I/O release the file.
  }
  return {};
}

}  // namespace
}  // namespace strew

int main(int argument_count, char** arguments) {
  const strew::Result<> result =
      argument_count == 2 ? strew::run_benchmark(arguments[1])
                          : strew::make_error(strew::ErrorCode::kInvalidArgument, "usage: strew_catalog_bench FILE");
  if (!result) fmt::print(stderr, "{}\n", result.error().message);
  return result ? 0 : 1;
}
