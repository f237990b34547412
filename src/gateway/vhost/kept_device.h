// The state of a vhost-user device, as it passes to the successor in a reload.
#pragma once

#include "gateway/vhost/request_dispatcher.h"
#include "gateway/vhost/vhost_protocol.h"

namespace strew::vhost {

// What QEMU's messages have set, beyond DeviceState.
struct ClientConfiguration {
  FileDescriptor backend_channel;
  uint64_t features = 0;
  MemoryTable memory_table;
  std::vector<FileDescriptor> region_files;
  LogDescription log;
  FileDescriptor log_file;  // The latest. It stays open when the log ends.
  bool has_started = false;
  bool has_stopped_queue = false;
  // QEMU has created the device on this connection, and has not stopped it yet. Only then does it read the
  // configuration before it starts a queue.
  bool is_new_client = false;
};

void save_device(const ClientConfiguration& client, const DeviceState& device, wire::KeptThread& thread,
                 wire::KeptVhostConnection& kept);
// Takes the descriptors of kept, except its socket and its holder's, also after an error.
Result<> restore_device(const wire::KeptVhostConnection& kept, Runtime& runtime, ClientConfiguration& client,
                        DeviceState& device);

inline FileDescriptor take_kept_descriptor(int number) { return FileDescriptor(number == 0 ? -1 : number); }

}  // namespace strew::vhost
