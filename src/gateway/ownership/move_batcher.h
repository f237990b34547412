// Sends a journal's concurrent moves of volumes in one request. A takeover then costs the leader a call or two.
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

  // Requires a move without a root. Returns the volume's current record, or kNotFound for a deleted volume.
  Task<Result<wire::VolumeRecord>> request_move(wire::MoveVolumesRequest::Move move);

 private:
  struct Batch {
    wire::MoveVolumesRequest request;
    Result<wire::MoveVolumesResponse> response;
    Event answered;
  };

  Task<> send_batch(std::shared_ptr<Batch> batch);

  ControllerClient& controller_;
  const JournalId caller_;
  std::shared_ptr<Batch> unsent_batch_;
  TaskScope tasks_;
};

// Returns kNotFound if the volume of that move was deleted.
Result<wire::VolumeRecord> get_moved_volume(const wire::MoveVolumesRequest& request,
                                            const wire::MoveVolumesResponse& response, int index);

}  // namespace strew
