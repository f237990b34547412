#include "volume/snapshot/index_comparison.h"

#include <algorithm>

#include "volume/volume_reader.h"

namespace strew {
namespace {

// QEMU asks for one extent at a time, so little is looked up beyond the end of a reply.
constexpr size_t kExtentsPerStep = 64;
constexpr size_t kMaxStepCount = 128;

// Returns the end of the prefix of blocks that both indexes take from the same stored segment.
Task<Result<uint64_t>> find_shared_end(const VolumeIndex& older, const VolumeIndex& newer, BlockRange blocks) {
  std::vector<std::string> descriptions;
  for (const VolumeIndex* index : {&older, &newer}) {
    const std::shared_ptr<IndexBase> base = index->get_base();
    if (base == nullptr) co_return blocks.first;
    CO_RETURN_IF_ERROR(co_await base->load_segments(IndexAccess::kBackground));
    const size_t segment_index = base->find_segment(blocks.first);
    blocks.end = std::min(blocks.end, base->get_segment_blocks(segment_index).end);
    index->get_overlay().visit_extents(blocks, [&](const Extent& extent) {
      blocks.end = extent.kind == Extent::Kind::kUnknown ? extent.blocks.end : blocks.first;
      return false;
    });
    // A lost segment list reads as one segment without chunks.
    if (blocks.end == blocks.first || base->get_segment(segment_index).chunks().empty()) co_return blocks.first;
    descriptions.push_back(base->get_segment(segment_index).SerializeAsString());
  }
  co_return descriptions[0] == descriptions[1] ? blocks.end : blocks.first;
}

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
  // Returns false if the reply is full.
  const auto advance_to = [&](uint64_t end_block, bool is_dirty) {
    if (extents.empty() || extents.back().is_allocated != is_dirty) {
      if (extents.size() == max_extent_count) return false;
      extents.push_back({0, is_dirty});
    }
    const uint64_t next_offset = std::min(end_block * kBlockBytes, end_offset);
    extents.back().size_bytes += next_offset - offset;
    offset = next_offset;
    blocks.first = end_block;
    return true;
  };
  for (size_t step = 0; step < kMaxStepCount && blocks.first < blocks.end; ++step) {
    CO_ASSIGN_OR_RETURN(const uint64_t shared_end, co_await find_shared_end(older, newer, blocks));
    if (shared_end > blocks.first) {
      if (!advance_to(shared_end, false)) break;
      continue;
    }
    CO_ASSIGN_OR_RETURN(const auto old_extents, co_await list_first_extents(older, blocks, kExtentsPerStep));
    CO_ASSIGN_OR_RETURN(const auto new_extents, co_await list_first_extents(newer, blocks, kExtentsPerStep));
    auto old_extent = old_extents.begin();
    auto new_extent = new_extents.begin();
    while (old_extent != old_extents.end() && new_extent != new_extents.end()) {
      const BlockRange common{blocks.first, std::min(old_extent->blocks.end, new_extent->blocks.end)};
      const bool is_dirty =
          old_extent->kind != new_extent->kind || new_extent->kind == Extent::Kind::kLost ||
          (new_extent->kind == Extent::Kind::kStored && old_extent->slice(common) != new_extent->slice(common));
      if (!advance_to(common.end, is_dirty)) co_return extents;
      if (old_extent->blocks.end == common.end) ++old_extent;
      if (new_extent->blocks.end == common.end) ++new_extent;
    }
  }
  co_return extents;
}

}  // namespace strew
