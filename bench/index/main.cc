// Measures a volume's index at sizes whose data would not fit on a test machine. The chunks of the index are in memory.
#include <malloc.h>

#include <random>

#include "bench/index/memory_chunk_store.h"
#include "runtime/linux/linux_runtime.h"
#include "volume/index/volume_index.h"

namespace strew {
namespace {

constexpr MergeSettings kMergeSettings{kMaxChunkBlocks, 512};
constexpr uint64_t kLookupCount = 200'000;

double get_heap_mib() {
  const struct mallinfo2 info = mallinfo2();
  return static_cast<double>(info.uordblks + info.hblkhd) / kMiB;
}

// Spreads the extents evenly over the volume, and assigns them to the chunks round-robin.
std::vector<Extent> make_extents(uint64_t volume_bytes, uint64_t extent_count, uint32_t extent_blocks, uint32_t epoch) {
  const uint64_t stride = volume_bytes / kBlockBytes / extent_count;
  const uint64_t chunk_count = divide_rounding_up(extent_count * extent_blocks, kMaxChunkBlocks);
  std::vector<Extent> extents(extent_count);
  for (uint64_t index = 0; index < extent_count; ++index) {
    const auto sequence = static_cast<uint32_t>(index % chunk_count);
    const Chunk chunk{{sequence * 2654435761U, VolumeId{1}, epoch, sequence}, kMaxChunkBlocks};
    extents[index] = {{index * stride, index * stride + extent_blocks},
                      Extent::Kind::kStored,
                      chunk,
                      static_cast<uint32_t>(index / chunk_count * extent_blocks)};
  }
  return extents;
}

Task<Result<>> load_extent(const VolumeIndex& index, uint64_t block) {
  while (!index.visit_extents({block, block + 1},
                              [](const Extent& extent) { return extent.kind != Extent::Kind::kUnknown; })) {
    CO_RETURN_IF_ERROR(co_await index.load_pages(block, 1));
  }
  co_return {};
}

struct Shape {
  std::string_view name;
  uint64_t volume_bytes;
  uint64_t extent_count;
  uint32_t extent_blocks;
  uint64_t overlay_extent_count;
  uint64_t budget_bytes;
};

Task<Result<>> measure_index(Runtime& runtime, Shape shape) {
  MemoryChunkStore store;
  std::vector<Extent> extents = make_extents(shape.volume_bytes, shape.extent_count, shape.extent_blocks, 1);
  TimePoint start_time = runtime.now();
  CO_ASSIGN_OR_RETURN(const MergedBase merged,
                      co_await merge_index(nullptr, std::move(extents), kMergeSettings, store.make_writer()));
  fmt::print("{}\n  merge: {:.2f} s, stored: {:.1f} MiB\n", shape.name, to_seconds(runtime.now() - start_time),
             static_cast<double>(merged.description.end_offset()) / kMiB);
  const Buffer run = encode_extents(make_extents(shape.volume_bytes, shape.overlay_extent_count, 1, 2));

  const double start_mib = get_heap_mib();
  start_time = runtime.now();
  IndexCache cache(shape.budget_bytes);
  VolumeIndex index;
  index.replace_base(std::make_shared<IndexBase>(store, cache, merged.description));
  index.assign(decode_extents(run.span()).value());
  CO_RETURN_IF_ERROR(co_await load_extent(index, 1));
  fmt::print("  attach and first lookup: {:.1f} ms, {} reads and a run of {:.1f} MiB\n",
             1000 * to_seconds(runtime.now() - start_time), store.get_read_count(),
             static_cast<double>(run.size()) / kMiB);

  cache.set_unevictable_bytes(index.get_unevictable_bytes());
  std::mt19937_64 random(1);
  start_time = runtime.now();
  for (uint64_t count = 0; count < kLookupCount; ++count) {
    CO_RETURN_IF_ERROR(co_await load_extent(index, random() % (shape.volume_bytes / kBlockBytes)));
  }
  fmt::print("  uniform lookups: {:.2f} us and {:.3f} reads each, memory: {:.1f} MiB of a {} MiB budget\n",
             1e6 * to_seconds(runtime.now() - start_time) / kLookupCount,
             static_cast<double>(store.get_read_count()) / kLookupCount, get_heap_mib() - start_mib,
             shape.budget_bytes / kMiB);
  co_return {};
}

}  // namespace
}  // namespace strew

int main() {
  using strew::kGiB, strew::kMiB, strew::kTiB;
  const auto runtime = strew::LinuxRuntime::create("index_bench").value();
  for (const strew::Shape& shape :
       {strew::Shape{"1 TiB, sequential", kTiB, 262'144, 1024, 1, kGiB},
        {"16 TiB, 10 million extents, the largest overlay", 16 * kTiB, 10'000'000, 1, 262'144, kGiB},
        {"the same, with a small budget", 16 * kTiB, 10'000'000, 1, 262'144, 32 * kMiB}}) {
    runtime->run_until_complete(strew::measure_index(*runtime, shape)).value();
  }
}
