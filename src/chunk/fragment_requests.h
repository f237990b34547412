// Builds the requests that read and write fragments.
#pragma once

#include <span>

#include "chunk/codec/fragment_format.h"
#include "placement/range.h"
#include "protocol/node.pb.h"

namespace strew {

inline constexpr int kMaxChunksPerRead = 16;
// Of wire::ReadBlocksRequest::runs.
inline constexpr int kNumbersPerRun = 7;

wire::ReadFragmentRequest make_read_request(DiskId disk, const ChunkId& id, size_t fragment_index,
                                            std::span<const BlockRun> runs, wire::TrafficClass traffic_class);

// Consecutive blocks of one fragment of a chunk.
struct FragmentRun {
  Chunk chunk;
  uint32_t fragment_index = 0;
  BlockRun blocks;
};

wire::ReadBlocksRequest make_read_blocks_request(DiskId disk, std::span<const FragmentRun> runs);
// Returns kInvalidArgument unless the request has whole runs, of at most kMaxFragmentBlocks blocks together. Of each
// chunk only the ID is set.
Result<std::vector<FragmentRun>> parse_read_blocks_request(const wire::ReadBlocksRequest& request);

// Addresses the disk that range.layout has for fragment_index, under range.version.
wire::WriteFragmentRequest make_write_request(const Range& range, const Chunk& chunk, size_t fragment_index,
                                              wire::TrafficClass traffic_class);

}  // namespace strew
