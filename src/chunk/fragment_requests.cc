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

wire::ReadBlocksRequest make_read_blocks_request(DiskId disk, std::span<const FragmentRun> runs) {
  wire::ReadBlocksRequest request;
  request.set_disk(std::to_underlying(disk));
  request.mutable_runs()->Reserve(static_cast<int>(runs.size()) * kNumbersPerRun);
  for (const auto& [chunk, fragment_index, blocks] : runs) {
    for (const uint32_t number : {chunk.id.position, std::to_underlying(chunk.id.volume), chunk.id.epoch,
                                  chunk.id.sequence, fragment_index, blocks.first_block, blocks.block_count}) {
      request.mutable_runs()->AddAlreadyReserved(number);
    }
  }
  return request;
}

Result<std::vector<FragmentRun>> parse_read_blocks_request(const wire::ReadBlocksRequest& request) {
  std::vector<FragmentRun> runs;
  uint64_t block_count = 0;
  if (request.runs_size() % kNumbersPerRun != 0 ||
      std::cmp_greater(request.runs_size(), kNumbersPerRun * kMaxFragmentBlocks)) {
    return make_error(ErrorCode::kInvalidArgument, "runs has {} numbers, which are not up to {} groups of {}",
                      request.runs_size(), kMaxFragmentBlocks, kNumbersPerRun);
  }
  runs.reserve(request.runs_size() / kNumbersPerRun);
  for (auto number = request.runs().begin(); number != request.runs().end(); number += kNumbersPerRun) {
    runs.push_back({{{number[0], VolumeId{number[1]}, number[2], number[3]}}, number[4], {number[5], number[6]}});
    block_count += runs.back().blocks.block_count;
  }
  if (block_count <= kMaxFragmentBlocks) return runs;
  return make_error(ErrorCode::kInvalidArgument, "runs has {} blocks, and the limit is {}", block_count,
                    kMaxFragmentBlocks);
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
