// Conversions between domain types and their protobuf form. Decoding validates.
#pragma once

#include "base/cluster_version.h"
#include "base/result.h"
#include "placement/range.h"
#include "protocol/chunk.h"
#include "protocol/common.pb.h"

namespace strew {

wire::ChunkId to_wire(const ChunkId& id);
wire::Chunk to_wire(const Chunk& chunk);
wire::Range to_wire(const Range& range);
wire::ClusterVersionInterval to_wire(const ClusterVersionInterval& interval);

ChunkId from_wire(const wire::ChunkId& message);
Result<Chunk> from_wire(const wire::Chunk& message);
Result<Range> from_wire(const wire::Range& message);
ClusterVersionInterval from_wire(const wire::ClusterVersionInterval& message);

// Returns kInvalidArgument for a class that this version does not have.
Result<> check_traffic_class(wire::TrafficClass traffic_class);

}  // namespace strew
