#include "volume/relocation.h"

namespace strew {
namespace {

constexpr size_t kMaxConcurrentReads = 16;
// Dead blocks up to this many between live ones are read too, which saves a request.
constexpr uint32_t kMaxReadGapBlocks = 16;

// Requires disjoint extents of one chunk, in chunk order.
Task<> read_adjacent_extents(Volume& volume, std::span<LiveExtent> extents) {
  const Extent& first = extents.front().extent;
  const Extent& last = extents.back().extent;
  const uint32_t block_count = last.chunk_offset + last.blocks.get_count() - first.chunk_offset;
  const Result<BufferChain> pieces = co_await volume.get_context().services.chunks.read_chunk(
      first.chunk, first.chunk_offset, block_count, wire::TRAFFIC_GC);
  if (!pieces) co_return;
  auto piece = pieces->begin();
  uint64_t piece_offset = first.chunk_offset * kBlockBytes;
  for (LiveExtent& live : extents) {
    uint64_t offset = live.extent.chunk_offset * kBlockBytes;
    const uint64_t end_offset = offset + live.extent.blocks.get_count() * kBlockBytes;
    for (; offset < end_offset; offset += live.data.back().size()) {
      while (piece_offset + piece->size() <= offset) piece_offset += (piece++)->size();
      live.data.push_back(
          piece->slice(offset - piece_offset, std::min(end_offset, piece_offset + piece->size()) - offset));
    }
  }
}

}  // namespace

Task<> read_live_extents(Volume& volume, std::span<LiveExtent> live) {
  TaskScope reads(volume.get_runtime());
  for (size_t first = 0, end = 1; first < live.size(); ++end) {
    const Extent& last = live[end - 1].extent;
    if (end < live.size() && live[end].extent.chunk == last.chunk &&
        live[end].extent.chunk_offset <= last.chunk_offset + last.blocks.get_count() + kMaxReadGapBlocks) {
      continue;
    }
    co_await reads.join(kMaxConcurrentReads - 1);
    reads.spawn(read_adjacent_extents(volume, live.subspan(first, end - first)));
    first = end;
  }
  co_await reads.join();
}

std::vector<std::vector<LiveExtent>> split_into_groups(std::vector<LiveExtent> live, uint64_t group_blocks) {
  std::vector<std::vector<LiveExtent>> groups;
  uint64_t free_blocks = 0;
  for (auto& [extent, data] : live) {
    for (uint64_t done = 0; done < extent.blocks.get_count();) {
      if (free_blocks == 0) {
        groups.emplace_back();
        free_blocks = group_blocks;
      }
      const uint64_t count = std::min(free_blocks, extent.blocks.get_count() - done);
      const uint64_t first = extent.blocks.first + done;
      LiveExtent& part = groups.back().emplace_back(extent.slice({first, first + count}));
      if (count == extent.blocks.get_count()) {
        part.data.swap(data);
      } else if (!data.empty()) {
        part.data = slice_chain(data, done * kBlockBytes, count * kBlockBytes);
      }
      done += count;
      free_blocks -= count;
    }
  }
  return groups;
}

bool append_unchanged_parts(Volume& volume, const Extent& source, const Extent& target, const BlockSet& pending,
                            std::vector<Extent>& extents) {
  bool has_changed = false;
  // With the same base, a block that is not in the overlay has not changed.
  volume.get_state().get_index().get_overlay().visit_extents(source.blocks, [&](const Extent& current) {
    if (current.kind == Extent::Kind::kUnknown || current == source.slice(current.blocks)) {
      pending.visit_gaps(current.blocks, [&](BlockRange gap) { append_extent(extents, target.slice(gap)); });
    } else {
      has_changed = true;
    }
    return true;
  });
  return has_changed;
}

}  // namespace strew
