// Keeps a process's DataKeyRing equal to the leader's keys, and returns the keys that a leader lacks.
// The same call brings the revocations of gateway keys.
#pragma once

#include <memory>

#include "protocol/controller_client.h"
#include "protocol/data_key_store.h"
#include "runtime/sync.h"

namespace strew {

// Proves that the request's revoked_gateway_key_ids come from a holder of the key, so that no gateway key can revoke
// another.
std::string sign_revocations(const Secret& cluster_key, const wire::SyncDataKeysRequest& request);

class DataKeyClient {
 public:
  // The ring starts with the store's copies, of which none is current. store may be null.
  DataKeyClient(RpcClient& rpc, ControllerClient& controller, std::shared_ptr<DataKeyStore> store);

  DataKeyRing& get_ring() { return ring_; }
  // Calls the leader unless leader_digest is that of its last reply.
  Task<Result<>> sync_keys(uint64_t leader_digest);
  // As sync_keys(), in the background. A failure is retried by a later call.
  void start_sync(uint64_t leader_digest);
  // For a controller, which sees no digest. It returns once the leader has a key, and has confirmed it.
  Task<> fetch_controller_copy();

 private:
  Task<Result<>> exchange_keys(bool is_from_controller = false);

  RpcClient& rpc_;
  ControllerClient& controller_;
  std::shared_ptr<DataKeyStore> store_;
  DataKeyRing ring_;
  std::optional<uint64_t> digest_;
  std::string logged_failure_;
  TaskScope background_syncs_;
};

}  // namespace strew
