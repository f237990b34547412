// The journal lanes of one disk: their fences, truncation watermarks and slices. node.proto states the contracts.
//
// Invariants:
// - A lane's truncation, fence and retirement take effect in memory at once. They are appended to the catalog before
//   any segment is deleted, and are durable before a reply depends on them.
// - A lane is complete only if no damage that could have held one of its slices was ever found.
// - Any open may follow a rollback. So fences are taken again from the controller, and the store tells a recoverer
//   from which sequence on it has seen every append.
// - The caller checks the target's disk and incarnation.
#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <vector>

#include "node/lanes/lane_log.h"
#include "protocol/node.pb.h"
#include "rpc/message.h"

namespace strew {

class LaneStore {
 public:
  LaneStore(DiskIo& io, Catalog& catalog, const DiskSettings& settings);

  Task<Result<>> open(std::string path);
  // The first reply after open must know of every lane that existed or was fenced before. It does,
  // because the controller confirms its leadership before it answers a disk that was just opened.
  void apply_heartbeat_reply(const wire::NodeHeartbeatResponse& reply, const wire::NodeHeartbeatResponse::Disk& entry);
  // Copy the fenced and the retired lanes to and from a registration with one disk.
  void save_fences(wire::NodeHeartbeatResponse& registration) const;
  void restore_fences(const wire::NodeHeartbeatResponse& registration);

  Task<Result<>> append(const wire::AppendSliceRequest& request, Buffer slice);
  Result<wire::RenewLeaseResponse> renew_lease(const wire::RenewLeaseRequest& request);
  Task<Result<Message<wire::RecoverLaneResponse>>> recover(const wire::RecoverLaneRequest& request);

  std::vector<JournalId> list_journals_renewed_since(TimePoint time) const;
  uint64_t get_corrupt_slice_count() const { return corrupt_slice_count_; }
  bool has_slice(LaneId lane, uint64_t sequence) const {
    return lanes_.contains(lane) && lanes_.at(lane).slices.contains(sequence);
  }
  // Whether the disk has been told that the batch is no longer needed.
  bool is_truncated(LaneId lane, uint64_t sequence) const {
    return lanes_.contains(lane) ? sequence < lanes_.at(lane).record.truncation : floor_.is_retired(lane);
  }

 private:
  struct Lane {
    LaneRecord record;
    absl::btree_map<uint64_t, SliceLocation> slices;  // The durable ones at or above the truncation, by sequence.
    JournalId journal{};
    TimePoint renewal_time = TimePoint::min();
    std::optional<uint64_t> first_sequence_since_open;
    uint64_t first_uncorrupted_sequence = 0;  // The catalog does not store it, so an open can make it UINT64_MAX.
  };

  struct SegmentUsage {
    uint64_t live_bytes = 0;
    TimePoint creation_time;
  };

  void fence_closed_lanes(const wire::NodeHeartbeatResponse::Disk& entry);
  void raise_floor(const LaneFloor& floor);
  Lane* find_lane(LaneId id);
  Lane* find_or_create_lane(LaneId id);
  Result<Lane*> admit_to_lane(const wire::LaneTarget& target, uint64_t truncation, bool ignores_fence = false);
  void index_slice(SliceKey key, SliceLocation location);
  void release_slice(const SliceLocation& location);
  void release_slices_below(Lane& lane, uint64_t sequence);
  void record_lane(const Lane& lane);
  void record_damaged_segment(const std::string& path);
  Task<Result<std::vector<std::pair<SliceKey, Buffer>>>> read_slices(
      std::vector<std::pair<SliceKey, SliceLocation>> slices, wire::TrafficClass traffic_class);
  Task<Result<>> reclaim_space();
  Task<Result<>> scrub_segments();
  Task<Result<>> scrub_segment(uint64_t nonce);
  void delete_empty_segments();
  std::optional<uint64_t> choose_segment_to_compact() const;
  Task<Result<>> compact_segment(uint64_t nonce);

  DiskIo& io_;
  Catalog& catalog_;
  const DiskSettings& settings_;
  uint64_t open_id_ = 0;
  uint64_t corrupt_slice_count_ = 0;
  std::optional<LaneId> first_lane_since_open_;  // Set by the first heartbeat reply.
  LaneFloor floor_;
  std::map<LaneId, Lane> lanes_;                    // None is retired.
  absl::btree_map<uint64_t, SegmentUsage> usages_;  // By the nonce of each segment that has indexed slices.
  Semaphore segment_mutex_{1};                      // Held to read from segments and to delete them.
  Event has_garbage_;
  LaneLog log_;
  TaskScope scope_;
};

}  // namespace strew
