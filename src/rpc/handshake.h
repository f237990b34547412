// Mutual challenge-response authentication with the cluster key, and then TLS if either end requires it.
// docs/formats/rpc.md describes the messages.
//
// Invariants:
// - The server reveals nothing derived from the key, and parses no TLS, before the client has proved that it knows it.
// - The proofs cover both ends' TLS flags, cluster versions and gateway key IDs, so nothing between them can change
// one.
// - Peers connect only if they have a cluster version in common.
#pragma once

#include "rpc/frame.h"
#include "rpc/message.h"
#include "runtime/runtime.h"
#include "runtime/sync.h"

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
  // A client counts it from when it has a slot. A server's includes that wait, which costs it no processor time.
  Duration tls_timeout = 30s;
  // Bounds the concurrent TLS handshakes. Only a peer that has just proved its key takes a slot. Null for no bound.
  std::shared_ptr<Semaphore> tls_slots;
  // A server sets it once the client has proved its key. May be null.
  std::shared_ptr<std::atomic<bool>> is_proven;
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
