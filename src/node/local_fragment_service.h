// Writes fragments on the disks of this node, without RPC.
#pragma once

#include <functional>

#include "protocol/node.pb.h"
#include "rpc/message.h"
#include "runtime/task.h"

namespace strew {

// The rest of a write, which must run on the main thread. Destroying it instead abandons the write.
using PendingWrite = std::move_only_function<Task<Result<Message<wire::WriteFragmentResponse>>>()>;

// start_write and its result together have the contract of kWriteFragment.
class LocalFragmentService {
 public:
  virtual ~LocalFragmentService() = default;
  // Requires the main thread.
  virtual bool has_disk(uint32_t disk_id) const = 0;
  // Any thread may call it. A bulk thread verifies and writes the data itself.
  virtual Task<Result<PendingWrite>> start_write(Message<wire::WriteFragmentRequest> request) = 0;
};

}  // namespace strew
