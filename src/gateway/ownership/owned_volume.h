// A volume that this gateway serves, and the order of the writes that reach it from different sessions.
//
// A forwarded write can be delayed without limit in the network, while its forwarder dies and its client writes newer
// data through another gateway. So the forwarder first fetches a token, which fixes the write's position in the order.
//
// Invariants:
// - A write starts only when each overlapping write with an earlier token has ended or has lost its token. Only a local
//   write whose client is certainly connected is not waited for: it is concurrent.
// - After a fence, no session opens until the writes of the fenced sessions have taken effect or never will, or
//   are in a journal that lacks a write quorum. The fence has then not succeeded.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "gateway/close_detector.h"
#include "gateway/io_limiter.h"
#include "protocol/volume_fence.h"
#include "volume/volume_writer.h"

namespace strew {

struct SessionCredential {
  uint64_t id = 0;
  uint64_t revocation_count = 0;  // Of the volume, when the credential was valid.
};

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
  // Refuses the sessions below fence_count from now on, and cancels their forwarded writes.
  // deletion_fence_count is that of the record that has fence_count, or 0 if the volume is not deleted at that count.
  void apply_fence(uint32_t fence_count, uint32_t deletion_fence_count = 0);
  // Returns kSessionEnded if the credential has been revoked.
  Result<> check_credential(SessionCredential credential) const;
  // Takes the record's name, size, limits, attachments, fence and revocations, unless it has later ones. Records arrive
  // in any order. It cancels the writes with a token whose credential is revoked.
  void apply_record(const wire::VolumeRecord& record);
  // Waits until none of those can still take effect.
  Task<Result<>> wait_for_revoked_writes(TimePoint deadline);
  // Waits until no write of a fenced session can still be submitted or acknowledged.
  Task<Result<>> wait_for_fenced_requests(TimePoint deadline);
  // Also waits for those in the journal, so that none can still take effect. That needs a write quorum.
  Task<Result<>> wait_for_fenced_writes(TimePoint deadline);

  uint64_t issue_token(uint64_t session, std::optional<SessionCredential> credential, uint64_t offset,
                       uint64_t size_bytes);
  // Requires that its write is not in progress.
  void revoke_token(uint64_t token);
  // Returns the token of the latest write of any other session. It differs between attachments, even without a write.
  uint64_t get_foreign_token(uint64_t session) const {
    return session == last_writer_ ? previous_writer_token_ : next_token_ - 1;
  }
  // Differs after each write and in each attachment. It is 0 while a write has a token and has not ended.
  uint64_t get_content_version() const { return local_writes_.empty() && forwarded_writes_.empty() ? next_token_ : 0; }
  // Revokes the tokens whose writes have not arrived, so that a client that has reconnected need not wait for them.
  // Recent ones of other sessions stay, or frequent opens would starve their writes.
  Task<Result<>> open_session(uint64_t session, uint32_t rollback_count, uint32_t fence_count, TimePoint deadline);

  // client and detector may be null.
  Task<Result<>> write_local(WriteRequest request, uint64_t session, const Socket* client,
                             const CloseDetector* detector, TimePoint deadline);
  // Returns kConflict, and changes nothing, if the token was revoked. The write may cover less than its token.
  Task<Result<>> write_forwarded(WriteRequest request, uint64_t token, TimePoint deadline);

  // A handoff waits for a pause in local requests.
  void defer_handoff(TimePoint now) { last_use_time_ = now; }
  bool is_handoff_allowed(TimePoint now) const;
  // The next owner's limiter starts without a backlog. True if that is small beside the time since the last local use.
  bool is_handoff_within_limits(TimePoint now) const;

 private:
  struct ForwardedWrite {
    BlockRange blocks;
    TimePoint issue_time;
    uint64_t session = 0;
    std::optional<SessionCredential> credential;
    bool has_arrived = false;
    Event* must_end = nullptr;  // Once it has arrived. Setting it cancels the write.
  };
  struct LocalWrite : ListHook {
    BlockRange blocks;
    uint64_t token = 0;
    const Socket* client = nullptr;
    const CloseDetector* detector = nullptr;
  };

  bool has_fenced_write() const;
  bool is_revoked(const ForwardedWrite& write) const {
    return write.credential && !check_credential(*write.credential);
  }
  // A write that was dropped or refused may still be in the journal. cause is for the error message.
  Task<Result<>> wait_for_submitted_writes(std::string_view cause, TimePoint deadline);
  uint64_t take_token(uint64_t session);
  void revoke_unused_tokens(uint64_t session = 0, Duration min_foreign_age = {});
  Duration get_contended_token_lifetime(TimePoint now) const;
  void extend_token_lifetime(TimePoint now);
  bool has_abandoned_write(BlockRange blocks, uint64_t end_token) const;
  // Revokes overdue tokens below end_token. Returns the time of the next check, or nothing if no older write overlaps
  // blocks.
  std::optional<TimePoint> check_older_writes(BlockRange blocks, uint64_t end_token);
  // Cancels the forwarded writes that have long waited for the space that a trim of blocks would free. Their clients
  // may have gone. Returns the time of the next check.
  TimePoint cancel_writes_without_space(BlockRange blocks, uint64_t end_token);
  Task<Result<>> wait_for_older_writes(BlockRange blocks, uint64_t end_token, bool is_trim, TimePoint& deadline);

  std::shared_ptr<Volume> volume_;
  wire::VolumeRecord record_;
  IoLimiter limiter_;
  size_t pending_deletion_count_ = 0;
  uint64_t next_token_;  // Starts at random, so that a token of an earlier attachment is unknown.
  std::map<uint64_t, ForwardedWrite> forwarded_writes_;  // By token.
  IntrusiveList<LocalWrite> local_writes_;               // In token order.
  uint64_t last_writer_ = 0;                             // The session of the latest token.
  uint64_t previous_writer_token_ = next_token_ - 1;
  std::optional<uint64_t> fence_token_;  // While it is set, writes with lower tokens may be those of fenced sessions.
  Duration extended_token_lifetime_{};
  TimePoint extension_time_ = TimePoint::min();
  Condition older_write_ended_;
  TimePoint last_forwarded_write_time_ = TimePoint::min();  // Of a success. Waiting behind those extends a deadline.
  TimePoint last_use_time_;
};

}  // namespace strew
