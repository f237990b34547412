#include "chunk/peer_keys.h"

#include "chunk/node_relay.h"

namespace strew {
namespace {

// They run at once, so that a silent node costs no time.
constexpr int kPeerKeyQueryCount = 5;

// It is its own inverse. A mask covers only one value, because both derive from the same cluster key and IDs.
Secret mask_peer_key(Secret key, const Secret& client_key, GatewayKeyId server_id) {
  const Secret mask =
      derive_secret(client_key, fmt::format("strew peer key mask v1:{:08x}", std::to_underlying(server_id)));
  std::ranges::transform(key, mask, key.begin(), std::bit_xor());
  return key;
}

}  // namespace

Task<Result<Message<wire::GetPeerKeyResponse>>> serve_peer_key(const ClusterKey& key,
                                                               Message<wire::GetPeerKeyRequest> request) {
  const GatewayKeyId client_id{request.body.client_id()};
  const GatewayKeyId server_id{request.body.server_id()};
  for (const GatewayKeyId id : {client_id, server_id}) {
    if (id != GatewayKeyId{} && !key.is_revoked(id)) continue;
    co_return make_error(ErrorCode::kUnauthenticated, "gateway key {:08x} is not valid", std::to_underlying(id));
  }
  for (const Secret& cluster_key : key.get_keys().list_keys()) {
    const Secret client_key = derive_gateway_key(cluster_key, client_id);
    if (compute_key_id(client_key) != request.body.key_id()) continue;
    const Secret masked_key =
        mask_peer_key(derive_peer_key(derive_gateway_key(cluster_key, server_id), client_id), client_key, server_id);
    Message<wire::GetPeerKeyResponse> response;
    response.body.set_masked_key(masked_key.data(), masked_key.size());
    co_return response;
  }
  co_return make_error(ErrorCode::kUnauthenticated, "key_id {:08x} is of another cluster key", request.body.key_id());
}

Task<Result<Secret>> fetch_peer_key(RpcClient& rpc, const ClusterView& view, KeySet own_keys, GatewayKeyId server_id) {
  wire::GetPeerKeyRequest request;
  request.set_client_id(std::to_underlying(own_keys.gateway_key_id));
  request.set_server_id(std::to_underlying(server_id));
  request.set_key_id(compute_key_id(own_keys.active));
  Result<Secret> result = make_error(ErrorCode::kUnavailable, "no node has sent a valid peer key");
  Event finished;
  int pending_count = kPeerKeyQueryCount;
  TaskScope queries(rpc.get_runtime());
  for (int index = 0; index < kPeerKeyQueryCount; ++index) {
    queries.spawn([&]() -> Task<> {
      const auto reply = co_await query_through_node(rpc.get_runtime(), rpc, view, kGetPeerKey, request);
      if (Secret masked_key{}; reply && reply->masked_key().size() == masked_key.size()) {
        std::ranges::copy(reply->masked_key(), masked_key.begin());
        result = mask_peer_key(masked_key, own_keys.active, server_id);
      }
      if (!reply && !result) result = std::unexpected(reply.error());
      if (--pending_count == 0 || result) finished.set();
    });
  }
  co_await finished.wait();
  co_return result;
}

}  // namespace strew
