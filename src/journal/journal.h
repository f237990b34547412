// The writer of one journal: batches records, codes each batch into 12 slices, and appends it on a lane.
//
// Invariants:
// - A batch's sequence and content never change, and it is resent until it is acknowledged or the journal is fenced.
// - No batch is sent on a lane in which the latest probes have reached fewer than 10 members.
// - A batch's records are passed to the observer only when CommitState has acknowledged it.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <functional>

#include "journal/batch_format.h"
#include "journal/commit_state.h"
#include "journal/confirmation_sender.h"
#include "journal/lane_replacer.h"
#include "journal/settings.h"
#include "runtime/task_scope.h"

namespace strew {

class Journal {
 public:
  using Observer = std::function<void(const Record& record, uint64_t sequence)>;
  static constexpr uint64_t kFirstSequence = CommitState::kFirstSequence;

  Journal(ClusterServices services, const wire::JournalRecord& record, JournalSettings settings);

  // Returns when the journal is fenced. Whether it returns or is cancelled, the journal then stays fenced.
  Task<> run(Observer observer);

  JournalId get_id() const { return id_; }
  LaneSet& get_lanes() { return lanes_; }
  ReadBarrier& get_read_barrier() { return read_barrier_; }

  // Fixes the record's position and returns the sequence of its batch. It never refuses: callers check the length.
  uint64_t append(Record record);
  // Returns kTooFewHomes at the deadline, and kSessionEnded once the journal is fenced. The outcome is then unknown.
  Task<Result<>> wait_until_acknowledged(uint64_t sequence, TimePoint deadline = kNoDeadline);
  uint64_t get_first_unacknowledged() const { return commit_.get_first_unacknowledged(); }
  uint64_t get_last_sequence() const { return get_first_unacknowledged() + batches_.size() - 1; }
  // True while a batch has been waiting for over a second in which no batch has reached its quorum.
  bool is_stalled() const;
  TimePoint get_last_quorum_time() const { return last_quorum_time_; }

  // Lengths count whole sectors of the data slices.
  uint64_t get_length_bytes() const { return end_offset_ - offsets_.front(); }
  uint64_t get_length_limit() const { return length_limit_; }
  // The lowest truncation that leaves at most length_bytes of acknowledged batches.
  uint64_t find_truncation_for_length(uint64_t length_bytes) const;
  // The truncation that restores full redundancy, or 0 if none is due or possible.
  uint64_t get_redundancy_target() const;
  // Requires that all that is still needed is acknowledged at or above the watermark.
  void truncate(uint64_t watermark);

  // True if a needed batch lacks slices.
  bool is_degraded() const;
  // The most slices that any such batch lacks, or has on disks that are not up.
  size_t count_max_missing_slices() const;
  // The same as an upper bound, for the batches that have long waited for the replies of a quorum.
  size_t count_max_unconfirmed_slices() const;

 private:
  struct Attempt {
    std::shared_ptr<Lane> lane;
    std::optional<uint64_t> round;             // Of the read barrier.
    std::shared_ptr<LaneProber::Probe> probe;  // The appends may carry its renewals.
    FragmentSet outstanding;
    DurableSlices durable;
  };
  struct Batch {
    uint64_t sequence = 0;
    std::vector<Record> records;
    uint64_t size_bytes = 0;
    uint64_t data_bytes = 0;
    EncodedBatch slices;
    std::vector<Attempt> attempts;
    TimePoint seal_time;
    std::optional<TimePoint> quorum_time;
    TimePoint completion_deadline;  // Set with quorum_time. Later, a marker is faster than the last two slices.
    CommitRule rule = CommitRule::kQuorum;
    bool is_deferrable = true;
    bool is_complete = false;
    Condition attempt_ended;
    Condition acknowledged;
  };

  struct IncompleteBatch {
    TimePoint quorum_time;       // Not before that of an earlier batch.
    std::shared_ptr<Lane> lane;  // Has the quorum.
    FragmentSet durable;
  };

  size_t count_sealed_batches() const { return commit_.get_sealed_end() - get_first_unacknowledged(); }
  // When the first unsealed batch is due, or kNoDeadline if there is none or it waits for a quorum.
  TimePoint get_seal_time() const;
  // When the appends of the first unsealed batch will probably start a round of the read barrier, or kNoDeadline.
  TimePoint predict_confirming_append() const;
  void open_batch();
  Task<> seal_batches();
  Task<> store_commit_watermark();
  CommitRule choose_commit_rule(const Batch& batch) const;
  void seal_batch(Batch& batch);
  Task<> replicate_batch(std::shared_ptr<Batch> batch);
  Task<> wait_for_last_slices(std::shared_ptr<Batch> batch);
  size_t send_missing_slices(const std::shared_ptr<Batch>& batch);
  Task<> send_slice(std::shared_ptr<Batch> batch, size_t attempt_index, size_t index);
  void record_durable_slice(Batch& batch, Attempt& attempt, size_t index, uint32_t machine);
  void sample_quorum_latency(TimePoint seal_time, TimePoint quorum_time);
  // Opens a marker if one is due, and passes the acknowledged batches to the observer.
  void apply_commit_state();
  void acknowledge_batches();
  IncompleteBatch describe_incomplete_batch(const Batch& batch) const;
  size_t count_missing_slices(const IncompleteBatch& batch) const;
  // Of the batches that have long had their quorum, and still wait for their marker or for earlier batches.
  size_t count_missing_unacknowledged_slices() const;
  // Follows the last overdue batch that has fewer slices than the active lane has healthy members, or is 0.
  uint64_t find_improvable_end_sequence() const;

  ClusterServices services_;
  JournalSettings settings_;
  JournalId id_;
  LaneSet lanes_;
  ReadBarrier read_barrier_;
  LaneProber prober_;
  ConfirmationSender confirmation_sender_;
  LaneReplacer replacer_;
  Observer observer_;
  uint64_t length_limit_ = 0;
  CommitState commit_;
  std::deque<std::shared_ptr<Batch>> batches_;  // Unacknowledged. The sealed ones come first.
  bool last_batch_has_records_ = false;
  size_t queued_batch_count_ = 0;      // The consecutive batches whose first record could not be sent at once.
  bool is_completion_timely_ = false;  // For the latest batch that met or missed its completion_deadline.
  uint64_t uncommitted_sequence_ = 0;  // The last batch with records, or 0 if a sealed commit watermark is above it.
  TimePoint deferred_seal_time_ = TimePoint::min();
  Condition seal_time_changed_;
  // The cumulative length before each batch from the truncation watermark to the first unsealed one.
  std::deque<uint64_t> offsets_{0};
  uint64_t end_offset_ = 0;                                        // Also counts the records that are not sealed.
  absl::btree_map<uint64_t, IncompleteBatch> incomplete_batches_;  // Acknowledged.
  mutable uint64_t improvable_end_sequence_ = 0;
  mutable TimePoint next_improvement_scan_time_;
  TimePoint last_quorum_time_ = TimePoint::min();
  Duration mean_quorum_latency_ = 5ms;
  Duration backlog_latency_{};  // The lower of the last two sampled latencies.
  Duration sampled_latency_{};
  TimePoint sample_end_time_ = TimePoint::min();
  TaskScope tasks_;
};

}  // namespace strew
