// Mutual challenge-response authentication with the cluster key, and then TLS if either end requires it.
// docs/formats/rpc.md describes the messages.
//
// Invariants:
// - The server reveals nothing derived from the key, and parses no TLS, before the client has proved that it knows it.
// - The proofs cover both ends' TLS flags, cluster versions and gateway key IDs, so nothing between them can change
// one.
// - Peers connect only if they have a cluster version in common.
#pragma once

#include <array>
#include <atomic>

#include "rpc/frame.h"
#include "rpc/message.h"
#include "runtime/runtime.h"
#include "runtime/sync.h"
#include "runtime/thread_index.h"

namespace strew {

// It covers only the greeting. What follows changes with the cluster version.
inline constexpr uint32_t kRpcVersion = 4;

struct PeerVersions {
  uint32_t rpc_version = 0;
  ClusterVersionInterval cluster_versions;  // Meaningful only with kRpcVersion.
};

// Reads the greeting of a server of any release. It is not authenticated, and so serves only for messages.
Task<Result<PeerVersions>> read_peer_versions(Runtime& runtime, std::string address);

struct HandshakeLimits {
  TimePoint proof_deadline = kNoDeadline;
  // A client counts it from when it has a slot, and it includes the server's queue. A server's includes both waits. It
  // is long because the peer has just proved its key, and a new attempt would repeat the work and lengthen the queues.
  Duration tls_timeout = 2min;
  // Bounds a client's concurrent TLS handshakes, and those that a server starts in one iteration of its loop. Only a
  // peer that has just proved its key takes a slot. Null for no bound.
  std::shared_ptr<Semaphore> tls_slots;
  // It is set once the peer has proved its key. May be null.
  std::shared_ptr<std::atomic<bool>> is_proven;
  // Replaces tls_slots for Channel::kForeground, so that a lease does not wait for the connections of large writes.
  std::shared_ptr<Semaphore> foreground_tls_slots;

  Semaphore* find_tls_slots(Channel channel) const {
    return (channel == Channel::kForeground && foreground_tls_slots ? foreground_tls_slots : tls_slots).get();
  }
};

// The slots of one client or server. Each thread has its own.
class TlsSlotTable {
 public:
  explicit TlsSlotTable(size_t slot_count) : slot_count_(slot_count) {}

  // With the slots of the calling thread.
  HandshakeLimits make_limits(TimePoint proof_deadline, std::shared_ptr<std::atomic<bool>> is_proven);

 private:
  size_t slot_count_;
  std::array<HandshakeLimits, kMaxThreadCount> limits_;
};

// Returns derive_peer_key for the server's gateway key, which a client with a gateway key cannot compute itself.
using PeerKeySource = std::function<Task<Result<Secret>>(KeySet own_keys, GatewayKeyId server_id)>;

struct AuthenticatedClient {
  Channel channel;
  ConnectionKey key;
};

FrameFormat choose_frame_format(const ConnectionKey& key);
// Whether the cluster has since activated a version that the peer lacks, so that a handshake would refuse it.
bool is_peer_outdated(Runtime& runtime, const ConnectionKey& key);

// For an encrypted connection, both replace socket with a TlsSocket that owns it. They return kTimeout at a limit.
Task<Result<ConnectionKey>> authenticate_as_client(Runtime& runtime, std::unique_ptr<Socket>& socket,
                                                   const ClusterKey& key, Channel channel = Channel::kForeground,
                                                   HandshakeLimits limits = {}, PeerKeySource fetch_peer_key = {});
Task<Result<AuthenticatedClient>> authenticate_as_server(Runtime& runtime, std::unique_ptr<Socket>& socket,
                                                         const ClusterKey& key, HandshakeLimits limits = {});

}  // namespace strew
