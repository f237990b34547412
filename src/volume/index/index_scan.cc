#include "volume/index/index_scan.h"

#include <absl/container/flat_hash_set.h>

namespace strew {
namespace {

constexpr size_t kExtentsPerYield = 8192;

Result<> check_snapshots_known(Volume& volume) {
  if (volume.get_shared_chunks().is_known()) return {};
  return make_error(ErrorCode::kBusy, "the snapshots of volume {} have not been scanned yet", volume.get_id());
}

}  // namespace

Task<Result<>> scan_all_extents(const VolumeIndex& index, absl::FunctionRef<void(const Extent&)> visit) {
  size_t visited_count = 0;
  for (uint64_t cursor = 0; cursor < kBlockAddressLimit;) {
    bool needs_page = false;
    const bool is_done = index.visit_extents({cursor, kBlockAddressLimit}, [&](const Extent& extent) {
      needs_page = extent.kind == Extent::Kind::kUnknown;
      if (needs_page) return false;
      visit(extent);
      cursor = extent.blocks.end;
      return ++visited_count % kExtentsPerYield != 0;
    });
    if (needs_page) {
      // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): a merge may replace the base during the load.
      const std::shared_ptr<IndexBase> base = index.get_base();
      const Result<> loaded = co_await index.load_pages(cursor, kScanPageCount);
      if (!loaded && base == index.get_base()) co_return loaded;
    } else if (!is_done) {
      co_await yield_to_io();
    }
  }
  co_return {};
}

Task<Result<>> scan_index(const VolumeIndex& index, absl::FunctionRef<void(const Extent&)> visit) {
  co_return co_await scan_all_extents(index, [&](const Extent& extent) {
    if (extent.kind == Extent::Kind::kStored) visit(extent);
  });
}

Task<Result<std::vector<Chunk>>> list_chunks(Volume& volume) {
  CO_RETURN_IF_ERROR(check_snapshots_known(volume));
  std::vector<Chunk> chunks = list_root_chunks(volume.get_state().get_root());
  absl::flat_hash_set<uint64_t> serials;
  CO_RETURN_IF_ERROR(co_await scan_index(volume, [&](const Extent& extent) {
    if (serials.insert(extent.chunk.id.get_serial()).second) chunks.push_back(extent.chunk);
  }));
  // The snapshots come last, because one that is taken during the scan keeps chunks that the scan may miss.
  CO_RETURN_IF_ERROR(check_snapshots_known(volume));
  for (const auto& [serial, entry] : volume.get_shared_chunks().get_retained().get_entries()) {
    chunks.push_back(entry.usage.chunk);
  }
  std::erase_if(chunks, [&](const Chunk& chunk) { return chunk.id.volume != volume.get_id(); });
  std::ranges::sort(chunks, {}, [](const Chunk& chunk) { return chunk.id.get_serial(); });
  chunks.erase(std::ranges::unique(chunks).begin(), chunks.end());
  co_return chunks;
}

}  // namespace strew
