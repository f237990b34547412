// The timeouts and limits of RPC clients and servers.
#pragma once

#include <cstddef>
#include <memory>

#include "base/units.h"
#include "rpc/cluster_identity.h"
#include "scheduling/link_scheduler.h"

namespace strew {

// Between the echoes that reopen a standby connection after its peer has restarted.
inline constexpr Duration kStandbyEchoInterval = 22'500ms;

struct RpcSettings {
  // The clients and servers of one process share it. If it is null, the client or server creates its own.
  std::shared_ptr<LinkScheduler> link;
  // They share it too. If it is null, the client or server names no cluster and refuses none.
  std::shared_ptr<ClusterIdentity> identity;

  // Covers connecting and authenticating.
  Duration handshake_timeout = 3s;
  // After a failed attempt to connect, calls to that peer fail at once for this long.
  Duration reconnect_backoff = 50ms;
  // A server that is working on a request, and a client that has paced transfers, send at least one
  // frame in every two such intervals.
  Duration keepalive_interval = 500ms;
  // A client closes a connection that has unanswered requests and delivers no byte for this long. A server closes
  // one that has paced transfers after twice as long.
  Duration receive_timeout = 4s;
  // A client sends one keepalive on a connection that has been unused for this long, and the server answers it. Both
  // ends then release their large receive buffers.
  Duration buffer_timeout = 30s;
  // A client closes an unused connection after this long, and a server after four times as long. A gateway of a large
  // cluster uses each node only every few minutes. TCP keepalives close the connections of dead peers.
  Duration idle_timeout = 1h;

  // Per connection, without paced payloads. Above it a client refuses calls with kBusy, and a server stops reading.
  size_t max_unsent_bytes = 64 * kMiB;
  // For all requests of a server. See rpc/request_budget.h.
  size_t request_memory_bytes = kGiB;
  // Above it a server closes the oldest connection that has not authenticated.
  size_t max_handshakes = 2048;
};

inline RpcSettings add_missing_link(Executor& executor, RpcSettings settings) {
  if (settings.link == nullptr) settings.link = std::make_shared<LinkScheduler>(executor);
  return settings;
}

inline RpcSettings add_missing_identity(RpcSettings settings) {
  if (settings.identity == nullptr) settings.identity = std::make_shared<ClusterIdentity>();
  return settings;
}

}  // namespace strew
