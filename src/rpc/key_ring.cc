#include "rpc/key_ring.h"

#include <fmt/format.h>

#include <boost/endian/conversion.hpp>
#include <utility>

namespace strew {

// It is also the ID of the key's wrapping key.
uint32_t compute_key_id(const Secret& key) {
  const Secret wrapping_key = derive_secret(key, "strew wrapping key v1");
  return boost::endian::load_big_u32(derive_secret(wrapping_key, "strew wrapping key id v1").data());
}

Secret derive_gateway_key(const Secret& cluster_key, GatewayKeyId id) {
  if (id == GatewayKeyId{}) return cluster_key;
  return derive_secret(cluster_key, fmt::format("strew gateway key v1:{:08x}", std::to_underlying(id)));
}

Secret derive_peer_key(const Secret& server_key, GatewayKeyId client_id) {
  return derive_secret(server_key, fmt::format("strew peer key v1:{:08x}", std::to_underlying(client_id)));
}

std::vector<Secret> KeySet::list_keys() const { return other ? std::vector{active, *other} : std::vector{active}; }

KeySet KeyRing::get_keys() const {
  const std::scoped_lock lock(mutex_);
  return keys_;
}

void KeyRing::set_keys(const KeySet& keys) {
  const std::scoped_lock lock(mutex_);
  keys_ = keys;
  ++generation_;
}

bool KeyRing::is_revoked(GatewayKeyId id) const {
  const std::scoped_lock lock(mutex_);
  return revoked_ids_.contains(id);
}

void KeyRing::revoke_gateway_key(GatewayKeyId id) {
  const std::scoped_lock lock(mutex_);
  if (id != GatewayKeyId{} && revoked_ids_.insert(id).second) ++generation_;
}

}  // namespace strew
