// The cluster's data keys, which the control state holds wrapped.
//
// Invariants:
// - A key is created only if the state has none, and neither this controller nor the caller has a copy of one.
// - A key is staged only while the state names holders, so a reply that has it follows its copy to a write quorum.
// - No key is ever removed. A wrapping is removed only after the new one is on a write quorum of the holders.
#pragma once

#include <map>

#include "controller/keys/gateway_key_table.h"
#include "controller/membership/disk_registry.h"
#include "controller/settings.h"
#include "controller/store/leader_store.h"
#include "protocol/data_key_store.h"

namespace strew {

class DataKeyTable {
 public:
  DataKeyTable(Runtime& runtime, const ControllerSettings& settings, LeaderStore& store, const DiskRegistry& registry,
               GatewayKeyTable& gateway_keys);

  Task<Result<>> load();
  // Follows the changes of the cluster key, and applies revocations to this process. Precondition: the state is
  // current.
  Task<> run();
  Task<Result<wire::SyncDataKeysResponse>> sync_keys(const wire::SyncDataKeysRequest& request);
  // As hexadecimal digits, the current one first.
  std::vector<std::string> list_key_ids() const;
  // It changes when a key is added or unwrapped, and when a gateway key is revoked.
  uint64_t get_digest() const;
  // The disks erase the removed wrappings from their logs and free space, and then report this ID.
  uint64_t get_retirement_id() const { return record_.retirement_id(); }
  // Returns kConflict, with the remedy, if a stored key cannot be unwrapped.
  Result<> check_unwrapped() const;

 private:
  Result<WrappingKey> find_caller_key(const wire::SyncDataKeysRequest& request) const;
  void unwrap_keys();
  void adopt_key(const DataKey& key);
  bool add_wrappings(const WrappingKey& wrapping_key);
  Task<Result<>> store_keys();

  Runtime& runtime_;
  const ControllerSettings& settings_;
  LeaderStore& store_;
  const DiskRegistry& registry_;
  GatewayKeyTable& gateway_keys_;
  const std::shared_ptr<DataKeyStore> key_store_;
  stored::DataKeys record_;
  std::map<uint32_t, DataKey> unwrapped_keys_;  // By ID. Each is in record_.
};

}  // namespace strew
