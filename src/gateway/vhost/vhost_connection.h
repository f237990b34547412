// One vhost-user connection: a QEMU process that uses one volume as a virtio block device (docs/vhost.md).
//
// Invariants:
// - QEMU blocks while it awaits a reply, so only GET_CONFIG and GET_VRING_BASE wait for the cluster.
// - The end of a session closes the connection, as over NBD, so that only a client that reconnects has its requests
//   repeated. But QEMU sees no close while the device is stopping or stopped, or while the guest migrates: a new
//   session follows, and a ConnectionHolder outlives this process.
// - GET_VRING_BASE is answered when the queue has no running request, so no write follows a guest's migration.
// - A QEMU whose guest has migrated still starts the queues when it reconnects, and its log stays on. So queues that
//   start with the log on are suspended, until the guest adds a request, the log ends or the device stops.
// - QEMU starts the queues of a paused guest too, and then migrates it without stopping them. So the start of the log
//   also suspends the queues if the guest has added no request since their start. If a request is running or has
//   completed, it closes the connection instead, which drops the running requests and makes QEMU stop the queues.
#pragma once

#include "gateway/frontend/request_admission.h"
#include "gateway/session.h"

namespace strew::vhost {

struct GatewayServices {
  Runtime& runtime;  // A LinuxRuntime.
  SessionProvider& sessions;
  frontend::RequestAdmission& admission;
  std::string socket_path;
  // As Gateway::find_volume_size.
  std::function<Task<std::optional<uint64_t>>(std::string export_name, bool may_call_controller)> find_volume_size;
};

// Its cancellation leaves the pending requests to the next connection. kept is the state from before a reload.
Task<> serve_connection(GatewayServices services, std::string export_name, std::unique_ptr<Socket> socket,
                        std::optional<wire::KeptVhostConnection> kept = {});

}  // namespace strew::vhost
