// The 12 fragment writes of one chunk ID.
//
// Invariant: all of them carry one range version. A fragment that a fence refuses is not resent under the newer
// version, because repair relies on seeing a quorum of one version when it lists the range.
#pragma once

#include "chunk/codec/chunk_codec.h"
#include "chunk/write/position_chooser.h"
#include "protocol/node.pb.h"

namespace strew {

class WriteAttempt {
 public:
  // Starts the writes to the target's usable disks. Destruction cancels those that remain.
  WriteAttempt(ChunkContext& context, const Chunk& chunk, WriteTarget target, wire::TrafficClass traffic_class,
               StoredFragments fragments);

  // Waits until 10 fragments are durable on distinct machines, or cannot become so. Returns kTooFewHomes or kNoSpace.
  // It also fails at the deadline, which it postpones by the time for which any fragment advances.
  Task<Result<>> wait_for_quorum(TimePoint& deadline);
  // After the quorum: waits for the other healthy disks, about as long as the quorum took.
  Task<> wait_for_stragglers();
  // Returns when a fragment write has ended, or after 100 ms.
  Task<> wait_for_change();
  // Cancels the pending fragment writes.
  void abandon_pending();

  const Chunk& get_chunk() const { return chunk_; }
  FragmentSet get_missing() const { return ~(pending_ | durable_); }
  uint64_t get_pending_bytes() const { return pending_.count() * get_stored_fragment_bytes(chunk_); }
  // Whether fragments are pending long after the quorum.
  bool is_stalled() const { return pending_.any() && context_.runtime.now() >= stall_time_; }
  bool has_shared_machine() const { return count_machines() < durable_.count(); }
  // Whether a disk may have lost its fragment in a restart that the controller has checked already.
  bool may_have_missed_restart_check() const;

 private:
  Task<> write_fragment(size_t index, Buffer fragment);
  Task<Result<wire::WriteFragmentResponse>> send_fragment(size_t index, Buffer fragment);
  void record_failure(size_t index, const Error& error);
  size_t count_machines() const;

  ChunkContext& context_;
  const Chunk chunk_;
  const Range range_;
  const wire::TrafficClass traffic_class_;
  const TimePoint start_time_;
  // A node last answered, or reported that a queue has advanced. Calls on the bulk threads set it too.
  std::shared_ptr<std::atomic<TimePoint>> progress_time_ = std::make_shared<std::atomic<TimePoint>>(start_time_);
  TimePoint stall_time_ = kNoDeadline;
  FragmentSet pending_;
  FragmentSet durable_;
  FragmentSet full_;
  std::array<MachineId, kFragmentCount> machines_{};  // As the nodes themselves state, for the durable fragments.
  std::array<uint64_t, kFragmentCount> start_ids_{};  // From the view, when the writes began.
  std::string last_failure_;
  Condition changed_;
  TaskScope writes_;
};

}  // namespace strew
