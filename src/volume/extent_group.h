// Groups stored extents that are close together in one chunk, so that one request reads each group. No I/O.
//
// A Part is any type with a member `extent`.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "journal/extent.h"

namespace strew {

inline uint32_t get_chunk_end_offset(const Extent& extent) { return extent.chunk_offset + extent.blocks.get_count(); }

// Splits the parts into runs that ascend within one chunk, with at most max_gap_blocks between two neighbors.
template <typename Part>
std::vector<std::span<Part>> group_adjacent_parts(std::span<Part> parts, uint32_t max_gap_blocks) {
  const auto is_boundary = [&](const Part& previous, const Part& next) {
    const uint32_t end_offset = get_chunk_end_offset(previous.extent);
    return next.extent.chunk != previous.extent.chunk || next.extent.chunk_offset < end_offset ||
           next.extent.chunk_offset > end_offset + max_gap_blocks;
  };
  std::vector<std::span<Part>> groups;
  while (!parts.empty()) {
    const size_t last_index = std::ranges::adjacent_find(parts, is_boundary) - parts.begin();
    groups.push_back(parts.first(std::min(last_index + 1, parts.size())));
    parts = parts.subspan(groups.back().size());
  }
  return groups;
}

// Returns the part of the chunk from a group's first block to its last. Only the count of its `blocks` is meaningful.
template <typename Part>
Extent get_covering_extent(std::span<Part> group) {
  Extent covering = group.front().extent;
  covering.blocks.end = covering.blocks.first + get_chunk_end_offset(group.back().extent) - covering.chunk_offset;
  return covering;
}

// Calls consume(part, data) for each part of a group, without copying. pieces holds the group's covering extent.
template <typename Part>
void distribute_covering_data(std::span<Part> group, const BufferChain& pieces, auto consume) {
  auto piece = pieces.begin();
  uint64_t piece_offset = group.front().extent.chunk_offset * kBlockBytes;
  for (Part& part : group) {
    BufferChain data;
    const uint64_t end_offset = get_chunk_end_offset(part.extent) * kBlockBytes;
    for (uint64_t offset = part.extent.chunk_offset * kBlockBytes; offset < end_offset; offset += data.back().size()) {
      while (piece_offset + piece->size() <= offset) piece_offset += (piece++)->size();
      data.push_back(piece->slice(offset - piece_offset, std::min(end_offset, piece_offset + piece->size()) - offset));
    }
    consume(part, std::move(data));
  }
}

}  // namespace strew
