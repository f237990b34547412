#include "volume/snapshot/index_comparison.h"

#include <algorithm>

#include "volume/volume_reader.h"

namespace strew {
namespace {

// QEMU asks for one extent at a time, so little is looked up beyond the end of a reply.
constexpr size_t kExtentsPerStep = 64;
constexpr size_t kMaxStepCount = 128;

}  // namespace

Task<Result<std::vector<Extent>>> list_first_extents(const VolumeIndex& index, BlockRange blocks, size_t max_count) {
  std::vector<Extent> extents;
  const auto add_extent = [&](const Extent& extent) {
    if (extent.kind == Extent::Kind::kUnknown) return false;
    extents.push_back(extent);
    return extents.size() < max_count;
  };
  while (true) {
    index.visit_extents(blocks, add_extent, IndexAccess::kBackground);
    if (!extents.empty()) co_return extents;
    CO_RETURN_IF_ERROR(co_await index.load_pages(blocks.first, kScanPageCount, IndexAccess::kBackground));
  }
}

Task<Result<std::vector<AllocationExtent>>> compare_indexes(const VolumeIndex& older, const VolumeIndex& newer,
                                                            uint64_t offset, uint64_t size_bytes,
                                                            uint32_t max_extent_count) {
  const uint64_t end_offset = offset + size_bytes;
  BlockRange blocks = get_touched_blocks(offset, size_bytes);
  std::vector<AllocationExtent> extents;
  for (size_t step = 0; step < kMaxStepCount && blocks.first < blocks.end; ++step) {
    CO_ASSIGN_OR_RETURN(const auto old_extents, co_await list_first_extents(older, blocks, kExtentsPerStep));
    CO_ASSIGN_OR_RETURN(const auto new_extents, co_await list_first_extents(newer, blocks, kExtentsPerStep));
    auto old_extent = old_extents.begin();
    auto new_extent = new_extents.begin();
    while (old_extent != old_extents.end() && new_extent != new_extents.end()) {
      const BlockRange common{blocks.first, std::min(old_extent->blocks.end, new_extent->blocks.end)};
      const bool is_dirty =
          old_extent->kind != new_extent->kind || new_extent->kind == Extent::Kind::kLost ||
          (new_extent->kind == Extent::Kind::kStored && old_extent->slice(common) != new_extent->slice(common));
      if (extents.empty() || extents.back().is_allocated != is_dirty) {
        if (extents.size() == max_extent_count) co_return extents;
        extents.push_back({0, is_dirty});
      }
      const uint64_t next_offset = std::min(common.end * kBlockBytes, end_offset);
      extents.back().size_bytes += next_offset - offset;
      offset = next_offset;
      blocks.first = common.end;
      if (old_extent->blocks.end == common.end) ++old_extent;
      if (new_extent->blocks.end == common.end) ++new_extent;
    }
  }
  co_return extents;
}

}  // namespace strew
