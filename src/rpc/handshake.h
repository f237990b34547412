// Mutual challenge-response authentication with the cluster key, and then TLS if either end requires it.
// docs/formats/rpc.md describes the messages.
//
// Invariants:
// - The server reveals nothing derived from the key, and parses no TLS, before the client has proved that it knows it.
// - The proofs cover both ends' TLS flags, so nothing between them can clear one.
#pragma once

#include "rpc/message.h"
#include "runtime/runtime.h"

namespace strew {

inline constexpr uint32_t kRpcVersion = 3;

// For an encrypted connection, both replace socket with a TlsSocket that owns it.
Task<Result<>> authenticate_as_client(Runtime& runtime, std::unique_ptr<Socket>& socket, const ClusterKey& key,
                                      Channel channel = Channel::kForeground);
// Returns the client's channel.
Task<Result<Channel>> authenticate_as_server(Runtime& runtime, std::unique_ptr<Socket>& socket, const ClusterKey& key);

}  // namespace strew
