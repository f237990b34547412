// A process that flushes and discards one block device for a node (journal/bugs/hung-flush-kept-the-node-down.md).
//
// Linux waits for both without interruption. A thread of the node that waited for a hung device would keep the node's
// port and its other devices after a crash. This process keeps only that device.
//
// Invariant: it shares the node's open file, and so its lock. No later open can write while it still discards.
#pragma once

#include <optional>

#include "runtime/linux/file_descriptor.h"
#include "runtime/task.h"

namespace strew {

// The process runs `strew kDeviceHelperCommand`.
inline constexpr std::string_view kDeviceHelperCommand = "flush-block-device";

struct DeviceCommand {
  // Returns 0 or a negated errno.
  int execute(int device) const;

  uint64_t discard_offset = 0;
  uint64_t discard_bytes = 0;  // 0 for a flush.
};

// Thread-safe. The process exits when this is destroyed. Without a process, each command returns nothing.
class DeviceHelper {
 public:
  Result<> start_process(int device);

  // Both return as DeviceCommand::execute, or nothing if the caller has to execute the command itself.
  Task<std::optional<int>> run_command(DeviceCommand command) const;
  std::optional<int> run_blocking_command(DeviceCommand command) const;

 private:
  // Returns the socket for the reply, which is closed after an error.
  FileDescriptor send_command(DeviceCommand command) const;

  FileDescriptor commands_;
};

// The main function of the process.
[[noreturn]] void run_device_helper();

}  // namespace strew
