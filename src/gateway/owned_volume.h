// A volume that this gateway serves, and the order of the writes that reach it from different sessions.
//
// A forwarded write can be delayed without limit in the network, while its client reconnects and writes newer data. So
// each forwarded write carries a token that every new session invalidates, and no write starts until the forwarded
// writes of earlier tokens have ended. A forwarder can also die while its client continues on a connection that is
// already open. So a write also waits for the overlapping forwarded writes that arrived before it.
#pragma once

#include <map>
#include <memory>

#include "gateway/io_limiter.h"
#include "protocol/controller.pb.h"
#include "volume/volume_writer.h"

namespace strew {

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
  uint64_t get_token() const { return token_; }
  void open_session() { ++token_; }

  Task<Result<>> write_local(WriteRequest request, TimePoint deadline);
  // Gives kConflict, and changes nothing, if the token is not current.
  Task<Result<>> write_forwarded(WriteRequest request, uint64_t token, TimePoint deadline);

  // A handoff waits for a pause in local requests.
  void defer_handoff(TimePoint now) { last_use_time_ = now; }
  bool is_handoff_allowed(TimePoint now) const;

 private:
  struct ForwardedWrite {
    uint64_t token;
    BlockRange blocks;
  };

  // Considers the forwarded writes with a number below end_number.
  bool has_older_write(const WriteRequest& request, uint64_t end_number) const;
  Task<Result<>> wait_for_older_writes(const WriteRequest& request, uint64_t end_number, TimePoint deadline);
  Task<Result<>> write_after_older_writes(WriteRequest request, TimePoint deadline);

  std::shared_ptr<Volume> volume_;
  wire::VolumeRecord record_;
  IoLimiter limiter_;
  uint64_t token_;
  std::map<uint64_t, ForwardedWrite> forwarded_writes_;  // Those in progress, numbered in the order of arrival.
  uint64_t next_write_number_ = 0;
  Condition older_write_ended_;
  TimePoint last_use_time_;
};

}  // namespace strew
