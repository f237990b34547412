// Fills one disk to its last sector through the node's protocol, and then frees it in small pieces.
//
// Clients cannot do that, because they must leave the reserves free. The filler data is fragments of a deleted volume,
// which sweep removes, and the slices of a lane that no journal has.
#pragma once

#include "protocol/node.pb.h"
#include "tests/simulation/harness/cluster.h"

namespace strew {

class DiskFiller {
 public:
  explicit DiskFiller(SimulatedCluster& cluster) : cluster_(cluster) {}

  // Keeps a disk of the node full for duration, and fragmented for as long again. Fails if the API does not answer.
  // With first_id, the fragments are instead those of uncommitted chunks from that ID on.
  Result<> start_filling(const ClusterMember& node, Duration duration, std::optional<ChunkId> first_id = {});
  // Stores chunks from first_id on, until the node's disk has only the reserve of GC free.
  Result<> fill_to_reserve(const ClusterMember& node, ChunkId first_id);

 private:
  Result<nlohmann::json> find_disk(const ClusterMember& node);
  Result<VolumeId> create_deleted_volume();
  Task<> fill_disk(wire::LaneTarget target, std::string address, ChunkId first_id, Duration duration);
  Task<std::vector<ChunkId>> write_fragments(uint32_t disk, std::string address, ChunkId first_id);
  Task<> append_slices(wire::LaneTarget target, std::string address);
  Task<> truncate_lane(wire::LaneTarget target);

  SimulatedCluster& cluster_;
  uint64_t next_lane_ = uint64_t{1} << 60U;  // A disk accepts a lane that the controller has not allocated yet.
  TaskScope tasks_{cluster_.get_admin()};
};

}  // namespace strew
