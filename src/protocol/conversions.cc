#include "protocol/conversions.h"

#include "scheduling/priority.h"

namespace strew {

static_assert(wire::TrafficClass_ARRAYSIZE == kPriorityCount &&
              to_priority(wire::TRAFFIC_CLIENT) == Priority::kClient &&
              to_priority(wire::TRAFFIC_FLUSH) == Priority::kFlush &&
              to_priority(wire::TRAFFIC_REPAIR_3_LOST) == Priority::kRepair3Lost &&
              to_priority(wire::TRAFFIC_REPAIR_2_LOST) == Priority::kRepair2Lost &&
              to_priority(wire::TRAFFIC_REPAIR_1_LOST) == Priority::kRepair1Lost &&
              to_priority(wire::TRAFFIC_GC) == Priority::kGc &&
              to_priority(wire::TRAFFIC_REBALANCE) == Priority::kRebalance &&
              to_priority(wire::TRAFFIC_SCRUB) == Priority::kScrub);

wire::ChunkId to_wire(const ChunkId& id) {
  wire::ChunkId message;
  message.set_position(id.position);
  message.set_volume(std::to_underlying(id.volume));
  message.set_epoch(id.epoch);
  message.set_sequence(id.sequence);
  return message;
}

wire::Chunk to_wire(const Chunk& chunk) {
  wire::Chunk message;
  *message.mutable_id() = to_wire(chunk.id);
  message.set_block_count(chunk.block_count);
  message.set_code(chunk.get_encoding());
  return message;
}

wire::Range to_wire(const Range& range) {
  wire::Range message;
  message.set_first(range.first);
  message.set_last(range.last);
  message.set_version(range.version);
  for (const DiskId disk : range.layout) message.add_layout(std::to_underlying(disk));
  for (const FormerHome& home : range.former_homes) {
    wire::Range::FormerHome& entry = *message.add_former_homes();
    entry.set_is_copy_source(home.is_copy_source);
    entry.set_fragment_index(home.fragment_index);
    entry.set_disk(std::to_underlying(home.disk));
  }
  return message;
}

ChunkId from_wire(const wire::ChunkId& message) {
  return {message.position(), VolumeId{message.volume()}, message.epoch(), message.sequence()};
}

Result<Chunk> from_wire(const wire::Chunk& message) {
  if (message.block_count() == 0 || message.block_count() > kMaxChunkBlocks) {
    return make_error(ErrorCode::kInvalidArgument, "chunk block_count {} is not between 1 and {}",
                      message.block_count(), kMaxChunkBlocks);
  }
  if (message.code() >= Chunk::kEncodingCount) {
    return make_error(ErrorCode::kInvalidArgument, "chunk code {} is unknown", message.code());
  }
  return Chunk::from_encoding(from_wire(message.id()), message.block_count(), message.code());
}

Result<Range> from_wire(const wire::Range& message) {
  if (message.first() > message.last() || message.layout_size() != kFragmentCount) {
    return make_error(ErrorCode::kInvalidArgument, "range [{}, {}] with {} disks is malformed", message.first(),
                      message.last(), message.layout_size());
  }
  Range range{.first = message.first(), .last = message.last(), .version = message.version()};
  for (size_t index = 0; index < kFragmentCount; ++index) {
    range.layout[index] = DiskId{message.layout(static_cast<int>(index))};
  }
  for (const wire::Range::FormerHome& home : message.former_homes()) {
    if (home.fragment_index() >= kFragmentCount) {
      return make_error(ErrorCode::kInvalidArgument, "former home has fragment_index {}", home.fragment_index());
    }
    range.former_homes.push_back(
        {static_cast<uint8_t>(home.fragment_index()), DiskId{home.disk()}, home.is_copy_source()});
  }
  return range;
}

wire::ClusterVersionInterval to_wire(const ClusterVersionInterval& interval) {
  wire::ClusterVersionInterval message;
  message.set_min(interval.min);
  message.set_max(interval.max);
  return message;
}

ClusterVersionInterval from_wire(const wire::ClusterVersionInterval& message) {
  return {std::max(message.min(), kFirstClusterVersion), std::max(message.max(), kFirstClusterVersion)};
}

Result<> check_traffic_class(wire::TrafficClass traffic_class) {
  if (wire::TrafficClass_IsValid(traffic_class)) return {};
  return make_error(ErrorCode::kInvalidArgument, "traffic_class {} is unknown", std::to_underlying(traffic_class));
}

}  // namespace strew
