// Sends a journal's concurrent moves of volumes in one request. A takeover, a shutdown or a start of
// many guests then costs the leader a few calls.
#pragma once

#include <memory>

#include "placement/ids.h"
#include "protocol/controller_client.h"
#include "protocol/volume_service.pb.h"

namespace strew {

class MoveBatcher {
 public:
  MoveBatcher(Executor& executor, ControllerClient& controller, JournalId caller)
      : controller_(controller), caller_(caller), tasks_(executor) {}

  // Returns the volume's current record, or kNotFound for a deleted volume. The batcher may be destroyed meanwhile.
  Task<Result<wire::VolumeRecord>> request_move(wire::MoveVolumesRequest::Move move);

 private:
  struct Batch {
    wire::MoveVolumesRequest request;
    size_t root_bytes = 0;
    Result<wire::MoveVolumesResponse> response = make_error(ErrorCode::kUnavailable, "the journal has been closed");
    Event answered;
  };

  Task<> send_batch(std::shared_ptr<Batch> batch);

  ControllerClient& controller_;
  const JournalId caller_;
  std::shared_ptr<Batch> unsent_batch_;
  TimePoint next_send_time_ = TimePoint::min();
  TaskScope tasks_;
};

}  // namespace strew
