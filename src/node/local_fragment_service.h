// Writes fragments on the disks of this node, without RPC.
#pragma once

#include "protocol/node.pb.h"
#include "rpc/message.h"
#include "runtime/task.h"

namespace strew {

// The contract is that of kWriteFragment.
class LocalFragmentService {
 public:
  virtual ~LocalFragmentService() = default;
  virtual bool has_disk(uint32_t disk_id) const = 0;
  // Any thread may call it. A bulk thread verifies and writes the data itself.
  virtual Task<Result<Message<wire::WriteFragmentResponse>>> write_fragment(
      Message<wire::WriteFragmentRequest> request) = 0;
};

}  // namespace strew
