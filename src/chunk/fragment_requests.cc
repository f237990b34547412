#include "chunk/fragment_requests.h"

#include "protocol/conversions.h"

namespace strew {

wire::ReadFragmentRequest make_read_request(DiskId disk, const ChunkId& id, size_t fragment_index,
                                            std::span<const BlockRun> runs, wire::TrafficClass traffic_class) {
  wire::ReadFragmentRequest request;
  request.set_disk(std::to_underlying(disk));
  *request.mutable_chunk() = to_wire(id);
  request.set_fragment_index(fragment_index);
  request.set_traffic_class(traffic_class);
  for (const BlockRun& run : runs) {
    request.add_block_runs(run.first_block);
    request.add_block_runs(run.block_count);
  }
  return request;
}

wire::WriteFragmentRequest make_write_request(const Range& range, const Chunk& chunk, size_t fragment_index,
                                              wire::TrafficClass traffic_class) {
  wire::WriteFragmentRequest request;
  request.set_disk(std::to_underlying(range.layout[fragment_index]));
  *request.mutable_chunk() = to_wire(chunk);
  request.set_fragment_index(fragment_index);
  request.set_range_version(range.version);
  request.set_traffic_class(traffic_class);
  return request;
}

}  // namespace strew
