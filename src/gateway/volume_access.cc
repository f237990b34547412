#include "gateway/volume_access.h"

#include "chunk/node_relay.h"
#include "protocol/host_attachment.h"
#include "protocol/volume_fence.h"
#include "protocol/volume_methods.h"

namespace strew {
namespace {

constexpr Duration kCallTimeout = 1s;
constexpr Duration kLookupTimeout = 10s;
constexpr Duration kAccessRetryDelay = 200ms;
constexpr Duration kCheckInterval = 500ms;
// How long after its last connection a credential is still accepted without a controller.
constexpr Duration kUnusedGrantTimeout = std::chrono::hours(24);

wire::LocateVolumeRequest make_locate_request(uint32_t volume) {
  wire::LocateVolumeRequest request;
  request.set_volume(volume);
  return request;
}

}  // namespace

void VolumeAccess::Client::bind_to_cluster_key(const KeySet& keys) {
  if (const auto credential = VolumeCredential::parse_username(username_))
    cluster_key_ = credential->choose_cluster_key(keys);
}

Task<Result<std::unique_ptr<Session>>> VolumeAccess::Client::open_session(std::string export_name) {
  const std::string volume_name = strip_snapshot_name(export_name);
  Grant* grant = nullptr;
  uint64_t credential_id = 0;
  if (const std::optional<VolumeCredential> credential = VolumeCredential::parse_username(username_)) {
    credential_id = credential->id;
    CO_ASSIGN_OR_RETURN(grant, co_await access_.find_grant(*credential, !volume_name.contains(kExportSeparator)));
  }
  if (is_key_retired(access_.get_keys())) grant = nullptr;
  if (grant == nullptr || !has_name(grant->volume, volume_name)) {
    access_.runtime_.count_event("nbd.access_refused");
    co_return make_error(ErrorCode::kUnauthenticated, "the credentials of {:?} {}", username_,
                         grant == nullptr ? "have been revoked" : "are for another volume");
  }
  if (!is_linked()) grant->clients.push_back(*this);
  CO_RETURN_IF_ERROR(check_export_name(grant->volume, volume_name));
  const uint64_t revocation_count = grant->revocation_count;
  // The volume's name could resolve to a successor by now.
  Result<std::unique_ptr<Session>> session =
      co_await sessions_.open_session(grant->volume.export_name() + export_name.substr(volume_name.size()));
  if (session) (*session)->set_credential(credential_id, revocation_count);
  co_return session;
}

Task<Result<const wire::VolumeRecord*>> VolumeAccess::Client::find_volume() {
  Grant* grant = nullptr;
  if (const std::optional<VolumeCredential> credential = VolumeCredential::parse_username(username_)) {
    CO_ASSIGN_OR_RETURN(grant, co_await access_.find_grant(*credential, /*needs_current_name=*/false));
  }
  if (grant == nullptr)
    co_return make_error(ErrorCode::kUnauthenticated, "the credentials of {:?} are not valid", username_);
  if (!is_linked()) grant->clients.push_back(*this);
  co_return &grant->volume;
}

std::optional<Secret> VolumeAccess::find_key(std::string_view username) const {
  const std::optional<VolumeCredential> credential = VolumeCredential::parse_username(username);
  if (!credential) return std::nullopt;
  return credential->derive_key(cluster_key_);
}

template <typename Request, typename Response>
Task<Result<Response>> VolumeAccess::query_leader(Method<Request, Response> method, Request request) {
  Result<Response> response = co_await controller_.call(method, request, kCallTimeout);
  if (!relay_ || !has_error(response, ErrorCode::kUnavailable)) co_return response;
  co_return co_await query_through_node(runtime_, relay_->rpc, relay_->view, method, std::move(request));
}

// The reply is newer than every revocation that this gateway has confirmed.
Task<Result<wire::LocateVolumeResponse>> VolumeAccess::locate_volume(uint32_t volume) {
  while (true) {
    const uint64_t previous_count = confirmation_count_;
    auto location = co_await query_leader(kLocateVolume, make_locate_request(volume));
    if (!location || confirmation_count_ == previous_count) co_return location;
  }
}

Task<Result<Message<wire::CheckCredentialsResponse>>> VolumeAccess::confirm_revocation(
    Message<wire::CheckCredentialsRequest> request) {
  ++confirmation_count_;
  for (const auto& entry : request.body.credentials()) {
    std::vector<VolumeCredential> granted;
    for (auto grant = grants_.lower_bound({entry.volume(), 0}); grant != grants_.end(); ++grant) {
      if (grant->first.volume != entry.volume()) break;
      granted.push_back(grant->first);
    }
    if (granted.empty()) continue;
    CO_ASSIGN_OR_RETURN(const wire::LocateVolumeResponse location, co_await locate_volume(entry.volume()));
    for (const VolumeCredential credential : granted) {
      if (!credential.is_valid_for(location.volume())) remove_grant(credential);
    }
  }
  co_return Message<wire::CheckCredentialsResponse>{};
}

Task<Result<VolumeAccess::Grant*>> VolumeAccess::find_grant(VolumeCredential credential, bool needs_current_name) {
  const TimePoint deadline = runtime_.now() + kLookupTimeout;
  Result<wire::LocateVolumeResponse> location = co_await locate_volume(credential.volume);
  while (!location && location.error().code != ErrorCode::kNotFound) {
    VolumeLocation known;
    if (locate_locally_) known = co_await locate_locally_(make_locate_request(credential.volume));
    if (const auto entry = grants_.find(credential); entry != grants_.end() && (known || !needs_current_name)) {
      if (known && credential.is_revoked_by(known->volume(), entry->second.revocation_count)) {
        remove_grant(credential);
        co_return nullptr;
      }
      wire::VolumeRecord& volume = entry->second.volume;
      if (known && known->volume().fence_count() >= volume.fence_count()) volume = known->volume();
      runtime_.count_event("nbd.access_without_controller");
      co_return &entry->second;
    }
    if (known && find_host_attachment(known->volume(), credential.id) != nullptr) {
      location = std::move(*known);
      break;
    }
    if (runtime_.now() >= deadline) {
      co_return make_error(ErrorCode::kUnavailable, "no controller is available to confirm the credentials");
    }
    co_await sleep_for(kAccessRetryDelay);
    location = co_await locate_volume(credential.volume);
  }
  if (!location || !credential.is_valid_for(location->volume())) {
    remove_grant(credential);
    co_return nullptr;
  }
  Grant& grant = grants_[credential];
  location->mutable_volume()->clear_root();
  grant.volume = location->volume();
  grant.revocation_count = grant.volume.revocation_count();
  grant.last_use_time = runtime_.now();
  if (tasks_.get_task_count() == 0) tasks_.spawn(follow_revocations());
  co_return &grant;
}

void VolumeAccess::remove_grant(VolumeCredential credential) {
  const auto entry = grants_.find(credential);
  if (entry == grants_.end()) return;
  for (Client& client : entry->second.clients) {
    runtime_.count_event("nbd.connection_revoked");
    client.revoked_.set();
  }
  grants_.erase(entry);
}

Task<> VolumeAccess::follow_revocations() {
  while (!grants_.empty()) {
    co_await sleep_for(std::max(kCheckInterval, controller_.get_poll_interval()));
    co_await check_grants();
  }
}

// A grant is sent once when it is new, and once after each revocation in the cluster or change of leader.
Task<> VolumeAccess::check_grants() {
  const TimePoint now = runtime_.now();
  wire::CheckCredentialsRequest request;
  const KeySet keys = get_keys();
  for (auto& [credential, grant] : grants_) {
    for (Client& client : grant.clients) {
      if (client.is_key_retired(keys)) client.revoked_.set();
    }
    if (!grant.clients.empty()) grant.last_use_time = now;
    if (grant.checked_version == latest_version_) continue;
    auto& entry = *request.add_credentials();
    entry.set_volume(credential.volume);
    entry.set_id(credential.id);
  }
  std::erase_if(grants_, [&](const auto& entry) { return now - entry.second.last_use_time > kUnusedGrantTimeout; });
  const auto response = co_await query_leader(kCheckCredentials, request);
  if (!response) co_return;
  latest_version_ = {response->term(), response->revocation_count()};
  for (const auto& entry : response->revoked()) remove_grant({entry.volume(), entry.id()});
  for (const auto& entry : request.credentials()) {
    const auto grant = grants_.find({entry.volume(), entry.id()});
    if (grant != grants_.end()) grant->second.checked_version = latest_version_;
  }
}

}  // namespace strew
