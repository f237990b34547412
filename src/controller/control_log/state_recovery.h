// Refills etcd from the holders of the control log (docs/formats/control-state.md).
//
// Invariants:
// - The state is read only after a read quorum of its holders has durably accepted a new epoch. So it has every change
//   that a leader acted on, and no earlier leader can act again.
// - etcd is marked from the first write to the last, so an interrupted recovery is never taken for a whole state.
// - Journals are not fenced, so running gateways keep their volumes.
// - A state never replaces another history that has been in use, with or without force.
// - The disks may be copies, and the recorded addresses those of the running original. So the next leader uses no
//   address from which nothing has reported.
#pragma once

#include "controller/control_log/node_directory.h"
#include "controller/store/leader_store.h"
#include "rpc/client.h"

namespace strew {

// Precondition: store is running, and commits no staged changes. With is_forced, it needs no quorum and takes the
// newest state that etcd or any holder has. It always refuses a state that is older than a control version that a node
// knows.
Task<Result<>> recover_control_state(Runtime& runtime, RpcClient& rpc, NodeDirectory& directory, LeaderStore& store,
                                     bool is_forced);

}  // namespace strew
