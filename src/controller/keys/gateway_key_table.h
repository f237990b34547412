// The IDs of the gateway keys. The secrets derive from the cluster key, and are stored nowhere in the cluster.
//
// Invariant: a revoked ID is never forgotten, because its secret stays valid under the same cluster key.
#pragma once

#include <map>

#include "controller/store/leader_store.h"
#include "rpc/key_ring.h"

namespace strew {

class GatewayKeyTable {
 public:
  // With the revoked ones, whose lines every process stores.
  static constexpr size_t kMaxKeyCount = 16'384;

  GatewayKeyTable(Runtime& runtime, LeaderStore& store) : runtime_(runtime), store_(store) {}

  Task<Result<>> load();
  // Does nothing if the name has a key that is not revoked.
  Result<> issue_key(const std::string& name, uint64_t unix_seconds);
  Result<stored::GatewayKey> revoke_key(const std::string& name);
  // For a revocation that a process has stored. A forced recovery may have lost it, and also the issue of its key.
  void restore_revocation(uint32_t id);
  // Returns kNotFound unless the name has a key that is not revoked.
  Result<stored::GatewayKey> get_key(const std::string& name) const;
  const std::map<uint32_t, stored::GatewayKey>& get_keys() const { return keys_; }
  const std::vector<uint32_t>& get_revoked_ids() const { return revoked_ids_; }
  uint64_t get_revocation_digest() const { return revocation_digest_; }

 private:
  void index_key(const stored::GatewayKey& key);

  Runtime& runtime_;
  LeaderStore& store_;
  std::map<uint32_t, stored::GatewayKey> keys_;
  std::vector<uint32_t> revoked_ids_;
  uint64_t revocation_digest_ = 0;
};

}  // namespace strew
