// A volume that this gateway serves, and the order of the writes that reach it from different sessions.
//
// A forwarded write can be delayed without limit in the network, while its forwarder dies and its client writes newer
// data through another gateway. So the forwarder first fetches a token, which fixes the write's position in the order.
//
// Invariant: a write starts only when each overlapping write with an earlier token has ended or has lost its token.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "gateway/io_limiter.h"
#include "protocol/controller.pb.h"
#include "volume/volume_writer.h"

namespace strew {

// name is a volume name or an export name.
inline bool has_name(const wire::VolumeRecord& record, const std::string& name) {
  return record.export_name() == name || record.name() == name;
}

class OwnedVolume {
 public:
  OwnedVolume(std::shared_ptr<Volume> volume, wire::VolumeRecord record);

  Volume& get_volume() const { return *volume_; }
  bool is_closed() const { return volume_->get_phase() == Volume::Phase::kClosed; }
  // Only its names and size are kept current.
  wire::VolumeRecord& get_record() { return record_; }
  IoLimiter& get_limiter() { return limiter_; }

  // A session that began before a rollback has ended.
  bool is_rolled_back_since(uint32_t rollback_count) const { return record_.rollback_count() > rollback_count; }
  uint64_t issue_token(uint64_t offset, uint64_t size_bytes);
  // Revokes the tokens whose writes have not arrived, so that a client that has reconnected need not wait for them.
  void open_session();

  Task<Result<>> write_local(WriteRequest request, TimePoint deadline);
  // Returns kConflict, and changes nothing, if the token was revoked.
  Task<Result<>> write_forwarded(WriteRequest request, uint64_t token, TimePoint deadline);

  // A handoff waits for a pause in local requests.
  void defer_handoff(TimePoint now) { last_use_time_ = now; }
  bool is_handoff_allowed(TimePoint now) const;

 private:
  struct ForwardedWrite {
    BlockRange blocks;
    TimePoint issue_time;
    bool has_arrived = false;
  };

  // Revokes overdue tokens below end_token. Returns the time of the next check, or nothing if no older write overlaps
  // blocks.
  std::optional<TimePoint> check_older_writes(BlockRange blocks, uint64_t end_token);
  Task<Result<>> wait_for_older_writes(BlockRange blocks, uint64_t end_token, TimePoint deadline);
  Task<Result<>> write_after_older_writes(WriteRequest request, TimePoint deadline);

  std::shared_ptr<Volume> volume_;
  wire::VolumeRecord record_;
  IoLimiter limiter_;
  uint64_t next_token_;  // Starts at random, so that a token of an earlier attachment is unknown.
  std::map<uint64_t, ForwardedWrite> forwarded_writes_;  // By token.
  Condition older_write_ended_;
  TimePoint last_use_time_;
};

}  // namespace strew
