// The types that RPC clients and servers share.
#pragma once

#include <cstdint>

#include "base/buffer.h"
#include "rpc/key_ring.h"

namespace strew {

// Each channel has its own connection to a peer, so that bulk transfers do not queue ahead of small requests. A server
// moves kForeground to its latency threads, and the others to its bulk threads.
enum class Channel : uint8_t { kForeground, kBulk, kBackground };

// The connections on which a process requires TLS. It also uses TLS whenever its peer requires it.
enum class Encryption : uint8_t { kRemote, kAlways, kNever };

// Both ends of every connection prove that they know it, and derive the connection's TLS key from it.
struct ClusterKey {
  KeySet get_keys() const { return ring != nullptr ? ring->get_keys() : KeySet{fixed_key}; }
  uint64_t get_generation() const { return ring != nullptr ? ring->get_generation() : 0; }
  bool is_revoked(GatewayKeyId id) const { return ring != nullptr && ring->is_revoked(id); }

  Secret fixed_key{};  // Only without a ring.
  Encryption encryption = Encryption::kRemote;
  // TLS also encrypts ciphertext, so a later theft of the data key opens no recorded traffic. Turn it on if the network
  // may be recorded. It is off because it makes a repair 5 to 15% costlier (journal/design/encryption-at-rest.md).
  bool has_double_encryption = false;
  KeyRing* ring = nullptr;  // It outlives every user of this object.
};

// Ties a method number to its protobuf request and response types.
template <typename RequestType, typename ResponseType>
struct Method {
  using Request = RequestType;
  using Response = ResponseType;

  uint16_t number;
  // It is also served to a process of another cluster, because its messages name what they refer to uniquely.
  bool is_cross_cluster = false;
};

// A protobuf message and the bulk data that travels beside it without being parsed. A received payload has one piece
// or, if it is empty, none.
template <typename Body>
struct Message {
  Body body;
  BufferChain payload;
  // In a request, for a handler on the connection's thread: becomes true when the caller stops waiting.
  const bool* is_cancelled = nullptr;
  // A data key has encrypted all client data in the payload, so TLS need only authenticate it. A
  // receiver does not learn it.
  bool is_payload_ciphertext = false;
};

}  // namespace strew
