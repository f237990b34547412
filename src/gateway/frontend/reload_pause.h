// Brings the NBD and vhost-user connections of one thread to a state in which another program can continue them
// (journal/design/gateway-reload.md).
//
// Invariants:
// - No request starts while the pause is active. Until save_connections, ending it has no other effect.
// - A connection is saved only when none of its requests is running, so the successor repeats none.
// - A saved connection never again reads or writes its socket or its guest's memory.
#pragma once

#include "protocol/gateway_reload.pb.h"
#include "runtime/runtime.h"
#include "runtime/sync.h"

namespace strew::frontend {

// Returns a duplicate that thread owns until the exec. Returns 0 for -1, and -1 if the process has no descriptor left.
int keep_descriptor(wire::KeptThread& thread, int descriptor);

class ReloadPause {
 public:
  class Participant : public ListHook {
   public:
    virtual ~Participant() = default;
    // The connection closes if it is still in this state when the others are saved.
    virtual bool is_negotiating() const = 0;
    virtual size_t count_running_requests() const = 0;
    // Closes the connection if its running requests wait for its own client.
    virtual void close_if_client_stalls() {}
    // Repeated until it returns true, which it does once the connection is in thread or cannot be kept.
    virtual bool try_save_state(wire::KeptThread& thread) = 0;
  };

  explicit ReloadPause(Runtime& runtime) : runtime_(runtime) {}

  // The connection leaves when it is destroyed.
  void add_connection(Participant& connection) { connections_.push_back(connection); }
  bool is_active() const { return is_active_; }
  Task<> wait_until_ended();

  Task<> wait_for_negotiations();
  // Starts the pause. Returns kTimeout if the running requests stop completing.
  Task<Result<>> drain_requests(bool closes_stalled_clients);
  void end_pause();
  // Requires that drain_requests has succeeded.
  Task<> save_connections(wire::KeptThread& thread);

 private:
  size_t count_running_requests() const;

  Runtime& runtime_;
  IntrusiveList<Participant> connections_;
  bool is_active_ = false;
  Condition ended_;
};

}  // namespace strew::frontend
