// One disk's copy of the control state, as a log of records. protocol/control_log.proto states the contracts.
//
// Invariants:
// - The previous state stays readable until a new checkpoint is complete.
// - A damaged log is deleted as a whole, so that the disk does not count in a read quorum with an older position.
// - Sessions are not stored, so a writer learns of every restart.
// - While a leader keeps appending, no writer of another history changes the log.
#pragma once

#include "node/control_log/control_segments.h"
#include "protocol/control_log.h"

namespace strew {

class ControlLogStore {
 public:
  ControlLogStore(DiskIo& io, Catalog& catalog) : io_(io), segments_(io, catalog) {}

  // Precedes every other call.
  Task<Result<>> open();

  Task<Result<wire::ControlLogStatus>> handle_request(const wire::OpenControlLogRequest& request);
  Task<Result<wire::AppendControlLogResponse>> handle_request(const wire::AppendControlLogRequest& request);
  Task<Result<wire::ReadControlLogResponse>> handle_request(const wire::ReadControlLogRequest& request);
  Task<Result<wire::Empty>> handle_request(const wire::DropControlLogRequest& request);

  // Lends erase_extent the unwritten sectors that may hold plaintext, at most max_sector_count at a time.
  Task<Result<>> erase_plaintext(uint64_t max_sector_count, std::function<Task<Result<>>(DiskExtent)> erase_extent);

  // Whether the log has no record from before that retirement of a cluster key.
  bool starts_after_retirement(uint64_t retirement_id) const {
    return segments_.get_segment_count() == 0 || status_.key_retirement_id() == retirement_id;
  }
  uint64_t get_used_bytes() const { return segments_.get_size_bytes() + segments_.get_reserve_bytes(); }

 private:
  Task<Result<Semaphore::Permit>> acquire_lock();
  Result<> check_session(uint64_t session) const;
  bool has_live_leader() const { return session_ != 0 && io_.get_runtime().now() < leader_deadline_; }
  Result<> check_history(const wire::ControlWriter& writer) const;
  bool accepts_writer(const wire::ControlWriter& writer, const wire::ControlPosition& max_position) const;
  Task<Result<wire::ReadControlLogResponse>> read_records(size_t segment_index);
  Task<Result<>> write_record(const wire::ControlRecord& record);
  void apply_record(const wire::ControlRecord& record, size_t segment_index);
  Task<Result<>> delete_obsolete_segments();
  Task<Result<>> delete_log();

  DiskIo& io_;
  ControlSegments segments_;
  wire::ControlLogStatus status_;  // Without session, size_bytes, node_version and has_live_leader.
  uint64_t session_ = 0;
  TimePoint leader_deadline_{};
  uint64_t reserved_bytes_ = 0;
  // Segment indexes: the range that the state at status_.position needs, and the start of the latest checkpoint.
  size_t first_state_index_ = 0;
  size_t end_state_index_ = 0;
  std::optional<size_t> checkpoint_index_;
  uint64_t checkpoint_retirement_id_ = 0;  // Of the record at checkpoint_index_.
  Semaphore mutex_{1};
};

}  // namespace strew
