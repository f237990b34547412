// The journal lanes of one disk: their fences, truncation watermarks and slices. node.proto states the contracts.
//
// Invariants:
// - A lane's truncation, fence and retirement take effect in memory at once. They are appended to the catalog before
//   any segment is deleted, and are durable before a reply depends on them.
// - A lane is complete only if no damage that could have held one of its slices was ever found.
// - Any open may follow a rollback. So fences are taken again from the controller, and the store tells a recoverer
//   from which sequence on it has seen every append.
// - One mutex guards the lanes for all threads. An append checks the fence and joins the log's queue under it, a
//   renewal checks the fence under it, and recover sets the fence under it before it flushes the log. So every append
//   that is not refused is in the recoverer's listing, and every renewal that arrives after its reply is refused.
// - The caller checks the target's disk and incarnation.
#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <vector>

#include "node/disk/registration_cache.h"
#include "node/lanes/lane_log.h"
#include "protocol/node.pb.h"
#include "rpc/message.h"

namespace strew {

// Any thread may call append and renew_lease. The other calls belong to the main thread.
class LaneStore {
 public:
  LaneStore(DiskIo& io, Catalog& catalog, const DiskSettings& settings);

  Task<Result<>> open(std::string path, Bytes disk_uuid);
  // The first reply after open must know of every lane that existed or was fenced before. It does,
  // because the controller confirms its leadership before it answers a disk that was just opened.
  void apply_heartbeat_reply(const wire::NodeHeartbeatResponse& reply, const wire::NodeHeartbeatResponse::Disk& entry);
  // Copy the fenced and the retired lanes to and from a registration with one disk.
  void save_fences(wire::NodeHeartbeatResponse& registration) const;
  void restore_fences(const wire::NodeHeartbeatResponse& registration);

  Task<Result<>> append(const wire::AppendSliceRequest& request, Buffer slice);
  Result<wire::RenewLeaseResponse> renew_lease(const wire::RenewLeaseRequest& request);
  Task<Result<Message<wire::RecoverLaneResponse>>> recover(const wire::RecoverLaneRequest& request);

  // Moves the live slices out of the segments that may hold plaintext, so that those are freed.
  // Precondition: the lanes of all plaintext journals are retired.
  Task<Result<>> vacate_plaintext_segments();

  std::vector<JournalId> list_journals_renewed_since(TimePoint time) const;
  uint64_t get_corrupt_slice_count() const { return corrupt_slice_count_; }
  bool has_slice(LaneId lane, uint64_t sequence) const;
  // Whether the disk has been told that the batch is no longer needed.
  bool is_truncated(LaneId lane, uint64_t sequence) const;

 private:
  struct QueuedSlice {
    uint64_t sequence = 0;
    uint64_t ticket = 0;  // Of the log.
  };

  struct Lane {
    LaneRecord record;
    absl::btree_map<uint64_t, SliceLocation> slices;  // The durable ones at or above the truncation, by sequence.
    std::vector<QueuedSlice> queued_slices;           // The next append removes those that the log has finished.
    JournalId journal{};
    TimePoint renewal_time = TimePoint::min();
    std::optional<uint64_t> first_sequence_since_open;
    uint64_t first_uncorrupted_sequence = 0;  // The catalog does not store it, so an open can make it UINT64_MAX.
  };

  struct SegmentUsage {
    uint64_t live_bytes = 0;
    TimePoint creation_time;
  };

  using SliceList = std::vector<std::pair<SliceKey, SliceLocation>>;
  enum class SliceState : uint8_t { kMissing, kDurable, kTruncated, kRetired };

  void fence_closed_lanes(const wire::NodeHeartbeatResponse::Disk& entry) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void raise_floor(const LaneFloor& floor) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Lane* find_lane(LaneId id) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Lane* find_or_create_lane(LaneId id) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Result<Lane*> admit_to_lane(const wire::LaneTarget& target, uint64_t truncation, bool ignores_fence = false)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void release_slice(const SliceLocation& location) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void release_slices_below(Lane& lane, uint64_t sequence) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void record_lane(const Lane& lane) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void record_damage(LaneId end_lane) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  // These take the mutex, which no coroutine holds while it is suspended.
  Result<uint64_t> enqueue_slice(const wire::AppendSliceRequest& request, Buffer slice);
  SliceState get_slice_state(SliceKey key) const;
  Task<Result<>> sync_truncation(LaneId id);
  // Returns whether the lane was live and not yet fenced.
  bool fence_lane(LaneId id);
  // Lists at most max_count slices from first_key on, and stops once their reads take max_read_bytes.
  SliceList list_slices(SliceKey first_key, size_t max_count, uint64_t max_read_bytes,
                        wire::RecoverLaneResponse& response);
  void report_completeness(LaneId id, wire::RecoverLaneResponse& response);
  void index_slice(SliceKey key, SliceLocation location);
  void drop_corrupt_slice(SliceKey key);
  void check_last_slice(const std::string& path, Bytes disk_uuid);
  void record_damaged_segment(const std::string& path);
  bool is_segment_used(uint64_t nonce) const;
  std::vector<uint64_t> list_used_segments() const;
  SliceList list_live_slices(uint64_t nonce) const;
  void delete_empty_segments();
  std::optional<uint64_t> choose_segment_to_compact() const;

  void signal_garbage();
  Task<Result<Message<wire::RecoverLaneResponse>>> read_page(const wire::RecoverLaneRequest& request);
  Task<Result<std::vector<std::pair<SliceKey, Buffer>>>> read_slices(SliceList slices,
                                                                     wire::TrafficClass traffic_class);
  Task<Result<>> reclaim_space();
  Task<Result<>> scrub_segments();
  Task<Result<>> scrub_segment(uint64_t nonce);
  Task<Result<>> compact_segment(uint64_t nonce);

  DiskIo& io_;
  Catalog& catalog_;
  const DiskSettings& settings_;

  mutable Mutex mutex_;  // Is taken before the mutex of log_.
  uint64_t open_id_ ABSL_GUARDED_BY(mutex_) = 0;
  std::optional<LaneId> first_lane_since_open_ ABSL_GUARDED_BY(mutex_);  // Set by the first heartbeat reply.
  LaneId damage_end_lane_ ABSL_GUARDED_BY(mutex_){};  // As in the catalog, which only the main thread may read.
  std::shared_ptr<LastSlice> last_slice_ ABSL_GUARDED_BY(mutex_);  // Null without a registration cache.
  LaneFloor floor_ ABSL_GUARDED_BY(mutex_);
  std::map<LaneId, Lane> lanes_ ABSL_GUARDED_BY(mutex_);  // None is retired.
  // By the nonce of each segment that has indexed slices.
  absl::btree_map<uint64_t, SegmentUsage> usages_ ABSL_GUARDED_BY(mutex_);

  std::atomic<bool> is_garbage_signaled_ = false;  // has_garbage_ is set, or is about to be.
  Event has_garbage_;
  uint64_t corrupt_slice_count_ = 0;
  Semaphore segment_mutex_{1};  // Held to read from segments and to delete them.
  LaneLog log_;
  TaskScope scope_;
};

}  // namespace strew
