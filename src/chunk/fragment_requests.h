// Builds the requests that read and write one fragment.
#pragma once

#include <span>

#include "chunk/codec/fragment_format.h"
#include "placement/range.h"
#include "protocol/node.pb.h"

namespace strew {

inline constexpr int kMaxChunksPerRead = 16;

wire::ReadFragmentRequest make_read_request(DiskId disk, const ChunkId& id, size_t fragment_index,
                                            std::span<const BlockRun> runs, wire::TrafficClass traffic_class);

// Addresses the disk that range.layout has for fragment_index, under range.version.
wire::WriteFragmentRequest make_write_request(const Range& range, const Chunk& chunk, size_t fragment_index,
                                              wire::TrafficClass traffic_class);

}  // namespace strew
