// The owner's side of the flag that stands for the clients whose records no controller has taken. The flag is the
// field client_flag of the volume's root, so a takeover carries it. A release passes it to the catalog.
//
// Invariants:
// - Such a client's handshake ends only after a root with the flag is acknowledged.
// - Once the flag has been read for a deletion, it is not raised until a leader has said that this deletion has ended.
#pragma once

#include <functional>

#include "gateway/ownership/owned_volume.h"
#include "protocol/volume_service.pb.h"
#include "runtime/task_scope.h"

namespace strew {

class ClientFlags {
 public:
  using LeaderLookup = std::function<Task<Result<wire::LocateVolumeResponse>>(wire::LocateVolumeRequest)>;

  ClientFlags(Runtime& runtime, LeaderLookup locate_volume)
      : runtime_(runtime), locate_volume_(std::move(locate_volume)), tasks_(runtime) {}

  // Succeeds when the flag is durable for the sessions of fence_count. Returns kNotOwner if the volume closes first.
  Task<Result<>> set_flag(std::shared_ptr<OwnedVolume> owned, uint32_t fence_count, TimePoint deadline);
  // Answers the leader of term, which has the volume at epoch. The result includes a flag that is not durable yet.
  Result<std::optional<uint32_t>> read_flag_for_deletion(const std::shared_ptr<OwnedVolume>& owned, uint32_t epoch,
                                                         uint64_t term);

 private:
  Task<> block_flag_until_deletion_ends(std::shared_ptr<OwnedVolume> owned, uint64_t term);

  Runtime& runtime_;
  LeaderLookup locate_volume_;
  TaskScope tasks_;
};

}  // namespace strew
