// A volume that this gateway serves. It runs the writes of all sessions in the order that write_order.h decides.
//
// Invariants:
// - A write that returns kConflict or kNotOwner has changed nothing, and may be repeated with a new position.
// - On a full cluster, a trim waits for no write that waits for space.
// - After a fence, no session opens until the writes of the fenced sessions have taken effect or never will, or
//   are in a journal that lacks a write quorum. The fence has then not succeeded.
#pragma once

#include <memory>
#include <optional>

#include "gateway/io_limiter.h"
#include "gateway/ownership/write_order.h"
#include "protocol/volume_fence.h"
#include "volume/volume_writer.h"

namespace strew {

class OwnedVolume {
 public:
  OwnedVolume(std::shared_ptr<Volume> volume, wire::VolumeRecord record);

  Volume& get_volume() const { return *volume_; }
  bool is_closed() const { return volume_->get_phase() == Volume::Phase::kClosed; }
  // Only its names, size, limits, fence count, attachments and revocations are kept current.
  const wire::VolumeRecord& get_record() const { return record_; }
  // Succeeds if this gateway still owned the volume at some time after the call. The record then has every change whose
  // command had succeeded before the call.
  Task<Result<>> confirm_ownership(TimePoint deadline);
  IoLimiter& get_limiter() { return limiter_; }
  // The deletions that have read the client flag, and are not known to have been abandoned.
  size_t& get_pending_deletion_count() { return pending_deletion_count_; }

  // Returns kSessionEnded for a session that began before a rollback or a fence.
  Result<> check_session(uint32_t rollback_count, uint32_t fence_count) const;
  // Refuses the sessions below fence_count from now on, and cancels their writes.
  // deletion_fence_count is that of the record that has fence_count, or 0 if the volume is not deleted at that count.
  void apply_fence(uint32_t fence_count, uint32_t deletion_fence_count = 0);
  // Returns kSessionEnded if the credential has been revoked.
  Result<> check_credential(SessionCredential credential) const;
  // Takes the record's name, size, limits, attachments, fence and revocations, unless it has later ones. Records arrive
  // in any order. It cancels the writes whose credential is revoked.
  void apply_record(const wire::VolumeRecord& record);
  // Waits until none of those can still take effect.
  Task<Result<>> wait_for_revoked_writes(TimePoint deadline);
  // Waits until no write of a fenced session can still be submitted or acknowledged.
  Task<Result<>> wait_for_fenced_requests(TimePoint deadline);
  // Also waits for those in the journal, so that none can still take effect. That needs a write quorum.
  Task<Result<>> wait_for_fenced_writes(TimePoint deadline);

  // Returns kNoSpace if the cluster is still full at the deadline. A write that would need space calls it first.
  Task<Result<>> wait_for_space(TimePoint deadline);
  bool is_full() const { return is_cluster_full(volume_->get_context()); }
  // A position that is taken meanwhile would not be valid at the next owner.
  bool is_in_handoff() const;

  const WriteOrder& get_order() const { return order_; }
  // Requires that no session has used this attachment. root is that of the catalog.
  void restore_writer_history(const std::string& root);
  // Returns the session's generation, or kNotOwner if the history has been stored for a release.
  Result<uint64_t> add_exclusive_writer();
  // Returns the token, or kSessionEnded if a newer exclusive session has written.
  Result<uint64_t> take_position(const PositionRequest& request);
  // Returns kConflict if the position is lost.
  Result<> renew_position(uint64_t token);
  // Has no effect once the write has arrived.
  void return_position(uint64_t token);
  // Returns false if the write's payload must not be sent yet at end_time. Fails as write would.
  Task<Result<bool>> wait_for_turn(uint64_t token, TimePoint deadline, TimePoint end_time);
  bool try_take_turn(uint64_t token);
  // The write may cover less than its position. If a trim on a full cluster has interrupted it, it returns kNoSpace,
  // unstarted_parts are the parts to repeat, and the others are written.
  Task<Result<>> write(WriteRequest request, uint64_t token, TimePoint deadline, WriteParts& unstarted_parts);
  // Revokes the session's positions whose writes have not arrived.
  Task<Result<>> open_session(uint64_t session, uint32_t rollback_count, uint32_t fence_count, TimePoint deadline);

  // A handoff waits for a pause in local requests, and for the local writes in progress.
  void defer_handoff(TimePoint now) { last_use_time_ = now; }
  bool is_handoff_allowed(TimePoint now) const;
  // The next owner's limiter starts without a backlog. True if that is small beside the time since the last local use.
  bool is_handoff_within_limits(TimePoint now) const;

 private:
  // A write that has arrived.
  struct ActiveWrite : ListHook {
    uint64_t token = 0;
    bool needs_space = false;
    WriteParts parts;
    bool is_cancelled = false;  // By a fence or a revocation.
    Event must_check;           // It has ended or is cancelled, or a trim needs its position.
  };

  bool has_fenced_write() const { return fence_token_ && order_.has_position_before(*fence_token_); }
  bool is_revoked(const PositionRequest& request) const {
    return request.credential && !check_credential(*request.credential);
  }
  void cancel_writes(WriteOrder::Filter should_cancel);
  // A write that was dropped or refused may still be in the journal. cause is for the error message.
  Task<Result<>> wait_for_submitted_writes(std::string_view cause, TimePoint deadline);
  Error report_lost_position() const;
  // Postpones the deadline of a write that has waited since the last call. Fails if the write must stop waiting.
  Result<TimePoint> update_deadline(uint64_t token, TimePoint deadline, bool is_trim);
  // Makes the older writes that a trim waits for give up their positions.
  void interrupt_older_writes(uint64_t token);
  Task<Result<>> write_in_order(WriteRequest request, ActiveWrite& write, TimePoint deadline);

  std::shared_ptr<Volume> volume_;
  wire::VolumeRecord record_;
  IoLimiter limiter_;
  size_t pending_deletion_count_ = 0;
  WriteOrder order_;
  Condition order_changed_;
  IntrusiveList<ActiveWrite> active_writes_;
  std::optional<uint64_t> fence_token_;  // While it is set, writes with lower tokens may be those of fenced sessions.
  TimePoint last_use_time_;
};

}  // namespace strew
