// The keys that a process proves and accepts. They change while it runs. docs/formats/keys.md has the derivations.
//
// Invariants:
// - The generation advances with each change, so a connection need only be checked again when it has.
// - A revoked gateway key stays revoked.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "base/cluster_version.h"
#include "runtime/tls/credentials.h"

namespace strew {

// Names a key that derives from the cluster key, for one gateway. 0 stands for the cluster key itself.
enum class GatewayKeyId : uint32_t {};

// A fingerprint, which is not secret.
uint32_t compute_key_id(const Secret& key);
Secret derive_gateway_key(const Secret& cluster_key, GatewayKeyId id);
// For the connections from one gateway key to another, whose secret is server_key.
Secret derive_peer_key(const Secret& server_key, GatewayKeyId client_id);

struct KeySet {
  // The active one first.
  std::vector<Secret> list_keys() const;
  bool contains(const Secret& key) const { return key == active || key == other; }
  // The one that every client trusts until the rotation has ended.
  const Secret& get_oldest() const { return other && !is_other_next ? *other : active; }
  bool operator==(const KeySet&) const = default;

  Secret active{};
  std::optional<Secret> other;  // It is accepted too: the next key before its activation, and then the previous one.
  bool is_other_next = false;
  GatewayKeyId gateway_key_id{};  // Unless it is 0, the secrets are gateway keys.
};

// The methods for which the holder of a gateway key may be the client, and the server.
struct GatewayKeyPolicy {
  bool (*may_call)(uint16_t method_number);
  bool (*may_serve)(uint16_t method_number);
};

// Thread-safe.
class KeyRing {
 public:
  KeyRing(const KeySet& keys, GatewayKeyPolicy policy) : policy_(policy), keys_(keys) {}

  uint64_t get_generation() const { return generation_; }
  KeySet get_keys() const;
  void set_keys(const KeySet& keys);
  bool is_revoked(GatewayKeyId id) const;
  void revoke_gateway_key(GatewayKeyId id);
  const GatewayKeyPolicy& get_policy() const { return policy_; }

 private:
  const GatewayKeyPolicy policy_;
  mutable std::mutex mutex_;
  KeySet keys_;
  std::set<GatewayKeyId> revoked_ids_;
  std::atomic<uint64_t> generation_ = 0;
};

// What authenticated a connection, and what its greetings have agreed on.
struct ConnectionKey {
  Secret own_key{};  // One of the process's KeySet.
  GatewayKeyId peer_id{};
  uint64_t generation = 0;         // Of the ring, when it was last found valid.
  ClusterVersion max_version = 0;  // The highest one that both ends support.
  bool has_tls = false;
};

}  // namespace strew
