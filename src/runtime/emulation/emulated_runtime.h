// A node's runtime on emulated hardware: its sockets and devices are decorated with throttles and injected faults.
//
// It derives from LinuxRuntime instead of wrapping it, because a Runtime is also the executor of its tasks.
#pragma once

#include "runtime/emulation/emulated_socket.h"
#include "runtime/emulation/partitioned_runtime.h"

namespace strew {

class EmulatedRuntime final : public PartitionedRuntime {
 public:
  using PartitionedRuntime::PartitionedRuntime;

  Result<std::unique_ptr<Listener>> listen(const std::string& address) override;
  Task<Result<std::unique_ptr<Socket>>> connect(std::string address) override;
  Task<Result<std::unique_ptr<Device>>> open_device(std::string path) override;

 private:
  Task<> steal_processor_time();

  EmulatedLink link_{get_control().get_link_bandwidth(), &get_degradation().link_bandwidth};
  TaskScope tasks_{*this};
};

}  // namespace strew
