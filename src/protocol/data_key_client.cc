#include "protocol/data_key_client.h"

#include <fmt/ranges.h>

#include "protocol/key_methods.h"

namespace strew {

std::string sign_revocations(const Secret& cluster_key, const wire::SyncDataKeysRequest& request) {
  const std::string context =
      fmt::format("strew revocations v1:{:08x}", fmt::join(request.revoked_gateway_key_ids(), ""));
  return std::string(to_string_view(derive_secret(cluster_key, context)));
}

DataKeyClient::DataKeyClient(RpcClient& rpc, ControllerClient& controller, std::shared_ptr<DataKeyStore> store)
    : rpc_(rpc),
      controller_(controller),
      store_(store ? std::move(store) : std::make_shared<DataKeyStore>()),
      background_syncs_(rpc.get_runtime()) {
  if (KeyRing* ring = rpc_.get_cluster_key().ring) {
    for (const GatewayKeyId id : store_->list_revocations()) ring->revoke_gateway_key(id);
  }
  const std::vector<DataKeyCopy> copies = store_->list_copies();
  for (const DataKeyCopy& copy : copies) {
    if (copy.cluster_id == copies.back().cluster_id) (void)ring_.add_key(copy.key);
  }
}

Task<Result<>> DataKeyClient::sync_keys(uint64_t leader_digest) {
  if (digest_ == leader_digest) co_return {};
  Result<> result = co_await exchange_keys();
  if (!result && !is_unanswered(result) && std::exchange(logged_failure_, result.error().message) != logged_failure_) {
    rpc_.get_runtime().get_logger().error("data_key_unavailable cause={:?}", logged_failure_);
  }
  co_return result;
}

void DataKeyClient::start_sync(uint64_t leader_digest) {
  if (digest_ == leader_digest || background_syncs_.get_task_count() > 0) return;
  background_syncs_.spawn(sync_keys(leader_digest));
}

Task<> DataKeyClient::fetch_controller_copy() {
  constexpr Duration kRetryDelay = 500ms;
  while (!co_await exchange_keys(/*is_from_controller=*/true)) co_await sleep_for(kRetryDelay);
}

Task<Result<>> DataKeyClient::exchange_keys(bool is_from_controller) {
  const KeySet keys = rpc_.get_cluster_key().get_keys();
  const WrappingKey wrapping_key = WrappingKey::derive_from(keys.active);
  CO_RETURN_IF_ERROR(store_->add_wrapping_key(wrapping_key));
  wire::SyncDataKeysRequest request;
  request.set_wrapping_key_id(wrapping_key.id);
  request.set_gateway_key_id(std::to_underlying(keys.gateway_key_id));
  request.set_is_from_controller(is_from_controller);
  for (const DataKeyCopy& copy : store_->list_copies()) {
    *request.add_copies() = wrapping_key.wrap_key(copy.key, copy.cluster_id);
  }
  for (const GatewayKeyId id : store_->list_revocations()) request.add_revoked_gateway_key_ids(std::to_underlying(id));
  if (!request.revoked_gateway_key_ids().empty())
    request.set_revocation_signature(sign_revocations(keys.active, request));
  CO_ASSIGN_OR_RETURN(const wire::SyncDataKeysResponse reply, co_await controller_.call(kSyncDataKeys, request));
  for (const wire::WrappedDataKey& wrapped : reply.keys()) {
    CO_ASSIGN_OR_RETURN(const DataKey key, store_->unwrap_key(wrapped));
    // The key is durable in the control state, so a full root file system does not stop this process.
    if (const Result<> stored = store_->add_copy(wrapped); !stored) {
      rpc_.get_runtime().get_logger().warn("data_key_not_stored cause={:?}", stored.error().message);
    }
    CO_RETURN_IF_ERROR(wrapped.key_id() == reply.keys(0).key_id() ? ring_.set_current_key(key) : ring_.add_key(key));
  }
  for (const uint32_t id : reply.revoked_gateway_key_ids()) {
    if (KeyRing* ring = rpc_.get_cluster_key().ring) ring->revoke_gateway_key(GatewayKeyId{id});
    if (const Result<> stored = store_->add_revocation(GatewayKeyId{id}); !stored) {
      rpc_.get_runtime().get_logger().warn("revocation_not_stored cause={:?}", stored.error().message);
    }
  }
  digest_ = reply.digest();
  logged_failure_.clear();
  co_return {};
}

}  // namespace strew
