// A helper process that keeps a vhost-user connection open when its gateway exits, and passes it to the next gateway
// (journal/bugs/vhost-migration-lost-dirty-pages.md).
//
// QEMU must not see a close in two states. During a live migration it discards the dirty log that it has not read yet.
// While the device is stopped, QEMU 7.2 stops handling the socket's events for good.
//
// Invariants:
// - The process does nothing while its ConnectionHolder exists.
// - It starts no request and writes no page but the used rings, which QEMU marks dirty itself when it stops a queue.
// - It consumes only the messages that stop the device, so that a migration completes. Others wait for the gateway.
#pragma once

#include <memory>

#include "gateway/vhost/vhost_protocol.h"

namespace strew::vhost {

// The process runs `strew kHolderCommand DESCRIPTOR`.
inline constexpr std::string_view kHolderCommand = "hold-vhost-connection";

// What the next gateway needs. It is in shared memory. A descriptor has the same number in both processes, or is -1.
struct SavedConnection {
  struct Queue {
    uint32_t index = 0;
    uint32_t size = 0;
    RingAddresses addresses;
    bool is_enabled = false;
    int kick_event = -1;
    int interrupt_event = -1;
    uint16_t initial_available_index = 0;
    uint16_t base_index = 0;
  };

  int control = -1;
  int backend_channel = -1;
  uint64_t features = 0;
  bool is_new_client = false;
  bool is_held_only_for_stop = false;  // The connection closes with the gateway, unless QEMU has begun a stop.
  // The others are set only during a migration.
  bool is_suspended = false;
  MemoryTable memory_table;
  std::array<int, kMaxRegionCount> region_files{};
  LogDescription log;
  int log_file = -1;
  uint32_t queue_count = 0;
  std::array<Queue, kMaxQueueCount> queues;
};

class ConnectionHolder {
 public:
  struct SharedState;

  static Result<std::unique_ptr<ConnectionHolder>> start_process(const SavedConnection& connection,
                                                                 const std::string& socket_path);
  // The process takes the connection over, unless release_connection has been called.
  ~ConnectionHolder();

  void release_connection();
  // Called before a message is read. Until finish_message, the saved state is outdated and the stream has no known
  // message boundary, so the process can continue only the stop of the device.
  void begin_message();
  void record_device_stop();
  void finish_message();
  // Requires that connection has no new descriptor.
  void update_connection(const SavedConnection& connection);
  // After a reload, the process does nothing for as long as a duplicate of this descriptor is open.
  int get_lifetime_socket() const { return lifetime_socket_.get(); }
  bool is_device_stopping() const;
  // As release_connection. The program before a reload may have started the process.
  static void release_process(const FileDescriptor& lifetime_socket);

 private:
  ConnectionHolder(SharedState* state, FileDescriptor lifetime_socket)
      : state_(state), lifetime_socket_(std::move(lifetime_socket)) {}

  SharedState* state_;
  FileDescriptor lifetime_socket_;  // The process waits for its close. A byte releases it.
};

// The main function of the process. Returns its exit status.
int run_connection_holder(int state_descriptor);

}  // namespace strew::vhost
