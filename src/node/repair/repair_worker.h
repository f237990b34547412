// Serves kReconcile (node.proto): gives every layout member of a range its fragment of every chunk.
#pragma once

#include <memory>

#include "node/repair/repair_context.h"
#include "protocol/node.pb.h"

namespace strew {

class RepairWorker {
 public:
  RepairWorker(Runtime& runtime, RpcClient& rpc, LocalFragmentService& local_disks, RepairSettings settings = {});
  ~RepairWorker();

  // The handler of kReconcile. The work continues between requests, and stops when they stop coming.
  Task<Result<Message<wire::ReconcileResponse>>> reconcile(Message<wire::ReconcileRequest> request);
  void move_observations_to(wire::TransferReport& report);
  size_t count_running_tasks() const;
  size_t count_reads_in_progress() const;

 private:
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace strew
