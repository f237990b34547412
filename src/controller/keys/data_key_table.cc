#include "controller/keys/data_key_table.h"

#include <algorithm>

#include "protocol/data_key_client.h"

namespace strew {
namespace {

constexpr Duration kFirstHoldersTimeout = 750ms;
constexpr Duration kKeyChangePollInterval = 250ms;
constexpr Duration kFirstHoldersPollInterval = 10ms;

}  // namespace

DataKeyTable::DataKeyTable(Runtime& runtime, const ControllerSettings& settings, LeaderStore& store,
                           const DiskRegistry& registry, GatewayKeyTable& gateway_keys)
    : runtime_(runtime),
      settings_(settings),
      store_(store),
      registry_(registry),
      gateway_keys_(gateway_keys),
      key_store_(settings.data_key_store ? settings.data_key_store : std::make_shared<DataKeyStore>()) {}

Task<Result<>> DataKeyTable::load() {
  for (const Secret& key : settings_.cluster_key.get_keys().list_keys()) {
    CO_RETURN_IF_ERROR(key_store_->add_wrapping_key(WrappingKey::derive_from(key)));
  }
  CO_ASSIGN_OR_RETURN(const auto records, co_await store_.load<stored::DataKeys>(kDataKeysKey));
  if (!records.empty()) record_ = records.front();
  if (KeyRing* ring = settings_.cluster_key.ring) {
    for (const uint32_t id : gateway_keys_.get_revoked_ids()) ring->revoke_gateway_key(GatewayKeyId{id});
  }
  unwrap_keys();
  co_return {};
}

Task<> DataKeyTable::run() {
  KeyRing* ring = settings_.cluster_key.ring;
  if (ring == nullptr) co_return;
  std::optional<KeySet> stored_keys;
  for (size_t applied_count = 0;; co_await sleep_for(kKeyChangePollInterval)) {
    // A revocation cannot be undone, so it waits for its commit.
    if (const size_t count = gateway_keys_.get_revoked_ids().size();
        applied_count < count && co_await store_.sync(kHolderQuorumTimeout)) {
      while (applied_count < count)
        ring->revoke_gateway_key(GatewayKeyId{gateway_keys_.get_revoked_ids()[applied_count++]});
    }
    const KeySet keys = ring->get_keys();
    if (keys == stored_keys || record_.keys().empty() || store_.get_holders().disks().empty()) continue;
    unwrap_keys();
    if (co_await store_keys()) stored_keys = keys;
  }
}

Result<WrappingKey> DataKeyTable::find_caller_key(const wire::SyncDataKeysRequest& request) const {
  for (const Secret& key : settings_.cluster_key.get_keys().list_keys()) {
    const auto wrapping_key = WrappingKey::derive_from(derive_gateway_key(key, GatewayKeyId{request.gateway_key_id()}));
    if (wrapping_key.id == request.wrapping_key_id()) return wrapping_key;
  }
  return make_error(ErrorCode::kUnauthenticated, "the leader lacks key {:08x}", request.wrapping_key_id());
}

void DataKeyTable::unwrap_keys() {
  const std::vector<DataKeyCopy> copies = key_store_->list_copies();
  for (const stored::DataKeys::Key& entry : record_.keys()) {
    for (const wire::WrappedDataKey& wrapped : entry.wrappings()) {
      if (const Result<DataKey> key = key_store_->unwrap_key(wrapped)) unwrapped_keys_.emplace(entry.id(), *key);
    }
    for (const DataKeyCopy& copy : copies) {
      if (copy.key.id != DataKeyId{entry.id()} || copy.cluster_id != registry_.get_cluster_id()) continue;
      unwrapped_keys_.emplace(entry.id(), copy.key);
    }
  }
}

void DataKeyTable::adopt_key(const DataKey& key) {
  const uint32_t id = std::to_underlying(key.id);
  if (std::ranges::count(record_.keys(), id, &stored::DataKeys::Key::id) == 0) {
    if (std::cmp_equal(record_.keys_size(), DataKeyRing::kMaxKeyCount)) return;
    record_.add_keys()->set_id(id);
  }
  unwrapped_keys_.emplace(id, key);
}

// Returns whether it has added any.
bool DataKeyTable::add_wrappings(const WrappingKey& wrapping_key) {
  bool is_changed = false;
  for (stored::DataKeys::Key& entry : *record_.mutable_keys()) {
    const auto key = unwrapped_keys_.find(entry.id());
    if (key == unwrapped_keys_.end() ||
        std::ranges::count(entry.wrappings(), wrapping_key.id, &wire::WrappedDataKey::wrapping_key_id) != 0) {
      continue;
    }
    *entry.add_wrappings() = wrapping_key.wrap_key(key->second, registry_.get_cluster_id());
    runtime_.get_logger().info("data_key_wrapped data_key={:08x} cluster_key={:08x}", entry.id(), wrapping_key.id);
    is_changed = true;
  }
  return is_changed;
}

Task<Result<>> DataKeyTable::store_keys() {
  STREW_CHECK(!store_.get_holders().disks().empty());
  const KeySet keys = settings_.cluster_key.get_keys();
  std::set<uint32_t> wrapping_key_ids;
  for (const Secret& key : keys.list_keys()) {
    const WrappingKey wrapping_key = WrappingKey::derive_from(key);
    wrapping_key_ids.insert(wrapping_key.id);
    if (add_wrappings(wrapping_key)) store_.stage_put(kDataKeysKey, record_);
  }
  CO_RETURN_IF_ERROR(check_unwrapped());
  const stored::DataKeys durable_record = record_;
  CO_RETURN_IF_ERROR(co_await store_.sync(kHolderQuorumTimeout));
  if (keys != settings_.cluster_key.get_keys()) co_return {};  // The call for the newer keys removes the others.
  const auto is_replaced = [&](const wire::WrappedDataKey& wrapped) {
    return !wrapping_key_ids.contains(wrapped.wrapping_key_id());
  };
  bool is_changed = false;
  for (int index = 0; index < durable_record.keys_size(); ++index) {
    auto& wrappings = *record_.mutable_keys(index)->mutable_wrappings();
    const auto replaced = std::remove_if(wrappings.begin(), wrappings.end(), is_replaced);
    is_changed |= replaced != wrappings.end();
    wrappings.erase(replaced, wrappings.end());
    STREW_CHECK(!wrappings.empty());
  }
  if (!is_changed) co_return {};
  record_.set_retirement_id(runtime_.generate_random() | 1);
  store_.stage_put(kDataKeysKey, record_);
  co_return {};
}

Task<Result<wire::SyncDataKeysResponse>> DataKeyTable::sync_keys(const wire::SyncDataKeysRequest& request) {
  CO_ASSIGN_OR_RETURN(const WrappingKey caller_key, find_caller_key(request));
  for (const TimePoint deadline = runtime_.now() + kFirstHoldersTimeout; store_.get_holders().disks().empty();) {
    if (runtime_.now() >= deadline) {
      co_return make_error(ErrorCode::kUnavailable, "the data key waits for the holders of the control state");
    }
    co_await sleep_for(kFirstHoldersPollInterval);
  }
  for (const Secret& key : settings_.cluster_key.get_keys().list_keys()) {
    if (request.revoked_gateway_key_ids().empty() || request.revocation_signature() != sign_revocations(key, request))
      continue;
    for (const uint32_t id : request.revoked_gateway_key_ids()) gateway_keys_.restore_revocation(id);
  }
  const std::string& cluster_id = registry_.get_cluster_id();
  for (const DataKeyCopy& copy : key_store_->list_copies()) {
    if (copy.cluster_id == cluster_id) adopt_key(copy.key);
  }
  for (const wire::WrappedDataKey& wrapped : request.copies()) {
    if (wrapped.cluster_id() != cluster_id || unwrapped_keys_.contains(wrapped.key_id())) continue;
    const Result<DataKey> key = caller_key.unwrap_key(wrapped);
    if (!key) continue;
    runtime_.count_event("controller.data_key_returned");
    adopt_key(*key);
  }
  if (record_.keys().empty()) {
    if (request.is_from_controller()) co_return make_error(ErrorCode::kNotFound, "the cluster has no data key yet");
    Secret secret{};
    runtime_.fill_secure_random(secret);
    runtime_.count_event("controller.data_key_created");
    adopt_key(DataKey(secret));
  }
  CO_RETURN_IF_ERROR(co_await store_keys());
  wire::SyncDataKeysResponse response;
  for (const stored::DataKeys::Key& entry : record_.keys()) {
    *response.add_keys() = caller_key.wrap_key(unwrapped_keys_.at(entry.id()), cluster_id);
  }
  response.mutable_revoked_gateway_key_ids()->Add(gateway_keys_.get_revoked_ids().begin(),
                                                  gateway_keys_.get_revoked_ids().end());
  response.set_digest(get_digest());
  co_return response;
}

std::vector<std::string> DataKeyTable::list_key_ids() const {
  std::vector<std::string> ids;
  for (const stored::DataKeys::Key& entry : record_.keys()) ids.push_back(fmt::format("{:08x}", entry.id()));
  return ids;
}

uint64_t DataKeyTable::get_digest() const {
  uint64_t digest = gateway_keys_.get_revocation_digest();
  for (const auto& [id, key] : unwrapped_keys_) digest += id;
  return digest;
}

Result<> DataKeyTable::check_unwrapped() const {
  for (const stored::DataKeys::Key& entry : record_.keys()) {
    if (unwrapped_keys_.contains(entry.id())) continue;
    return make_error(ErrorCode::kConflict,
                      "data key {:08x} is wrapped by cluster key {:08x}, which the leader lacks: add the previous key "
                      "as a second line to the controllers' cluster.key, or restore a data-keys file to a state "
                      "directory and restart that process",
                      entry.id(), entry.wrappings().empty() ? 0 : entry.wrappings(0).wrapping_key_id());
  }
  return {};
}

}  // namespace strew
