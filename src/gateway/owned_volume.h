// A volume that this gateway serves, and the order of the writes that reach it from different sessions.
//
// A forwarded write can be delayed without limit in the network, while its client reconnects and writes newer data. So
// each forwarded write carries a token that every new session invalidates, and no write starts until the forwarded
// writes of earlier tokens have ended.
#pragma once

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
  void open_session();

  Task<Result<>> write_local(WriteRequest request, TimePoint deadline);
  // Gives kConflict, and changes nothing, if the token is not current.
  Task<Result<>> write_forwarded(WriteRequest request, uint64_t token, TimePoint deadline);

  // A handoff waits for a pause in local requests.
  void defer_handoff(TimePoint now) { last_use_time_ = now; }
  bool is_handoff_allowed(TimePoint now) const;

 private:
  Task<Result<>> wait_for_older_writes(TimePoint deadline);
  Task<Result<>> write_after_older_writes(WriteRequest request, TimePoint deadline);

  std::shared_ptr<Volume> volume_;
  wire::VolumeRecord record_;
  IoLimiter limiter_;
  uint64_t token_;
  size_t current_write_count_ = 0;
  size_t older_write_count_ = 0;
  Condition older_write_ended_;
  TimePoint last_use_time_;
};

}  // namespace strew
