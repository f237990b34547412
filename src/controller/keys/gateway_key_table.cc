#include "controller/keys/gateway_key_table.h"

#include <bit>

#include "protocol/volume_name.h"

namespace strew {
namespace {

constexpr char kGatewayKeyPrefix[] = "gateway-key/";
constexpr size_t kMaxGatewayKeyNameBytes = 255;

}  // namespace

Task<Result<>> GatewayKeyTable::load() {
  CO_ASSIGN_OR_RETURN(const auto keys, co_await store_.load<stored::GatewayKey>(kGatewayKeyPrefix));
  for (const stored::GatewayKey& key : keys) index_key(key);
  co_return {};
}

void GatewayKeyTable::index_key(const stored::GatewayKey& key) {
  keys_[key.id()] = key;
  if (!key.is_revoked()) return;
  revoked_ids_.push_back(key.id());
  revocation_digest_ += key.id();
}

// The ID is random, so that a state that a forced recovery has set back does not issue it again.
Result<> GatewayKeyTable::issue_key(const std::string& name, uint64_t unix_seconds) {
  if (name.empty() || name.size() > kMaxGatewayKeyNameBytes) {
    return make_error(ErrorCode::kInvalidArgument, "name must have 1 to {} bytes", kMaxGatewayKeyNameBytes);
  }
  if (get_key(name)) return {};
  if (keys_.size() >= kMaxKeyCount) {
    return make_error(ErrorCode::kConflict, "the cluster has reached the limit of {} gateway keys", kMaxKeyCount);
  }
  stored::GatewayKey key;
  while (key.id() == 0 || keys_.contains(key.id())) {
    std::array<uint8_t, sizeof(uint32_t)> random_bytes{};
    runtime_.fill_secure_random(random_bytes);
    key.set_id(std::bit_cast<uint32_t>(random_bytes));
  }
  key.set_name(name);
  key.set_created_unix_seconds(unix_seconds);
  store_.stage_put(make_numbered_key(kGatewayKeyPrefix, key.id()), key);
  index_key(key);
  return {};
}

Result<stored::GatewayKey> GatewayKeyTable::revoke_key(const std::string& name) {
  ASSIGN_OR_RETURN(stored::GatewayKey key, get_key(name));
  key.set_is_revoked(true);
  store_.stage_put(make_numbered_key(kGatewayKeyPrefix, key.id()), key);
  index_key(key);
  return key;
}

void GatewayKeyTable::restore_revocation(uint32_t id) {
  const auto found = keys_.find(id);
  if (found == keys_.end() ? id == 0 || keys_.size() >= kMaxKeyCount : found->second.is_revoked()) return;
  stored::GatewayKey key = found == keys_.end() ? stored::GatewayKey() : found->second;
  key.set_id(id);
  key.set_is_revoked(true);
  store_.stage_put(make_numbered_key(kGatewayKeyPrefix, id), key);
  index_key(key);
  runtime_.get_logger().warn("gateway_key_revocation_restored id={:08x} name={:?}", id, key.name());
}

Result<stored::GatewayKey> GatewayKeyTable::get_key(const std::string& name) const {
  for (const auto& [id, key] : keys_) {
    if (key.name() == name && !key.is_revoked()) return key;
  }
  return make_error(ErrorCode::kNotFound, "gateway {} has no key of its own", quote_name(name));
}

}  // namespace strew
