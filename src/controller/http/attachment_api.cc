#include "controller/http/attachment_api.h"

#include <absl/strings/ascii.h>
#include <arpa/inet.h>

#include "controller/http/gateway_calls.h"
#include "controller/http/record_confirmation.h"
#include "protocol/host_attachment.h"
#include "protocol/volume_methods.h"
#include "protocol/volume_name.h"

namespace strew::api {
namespace {

using Portals = google::protobuf::RepeatedPtrField<std::string>;

constexpr size_t kMaxUserBytes = 64;

Result<std::string> parse_user(const Json& value) {
  std::string user = value.is_string() ? value.get<std::string>() : "";
  if (user.empty() || user.size() > kMaxUserBytes || !std::ranges::all_of(user, absl::ascii_isgraph)) {
    return make_error(ErrorCode::kInvalidArgument, "a user must be 1 to {} printable ASCII characters without spaces",
                      kMaxUserBytes);
  }
  return user;
}

// An older leader would drop the users from the record.
Result<std::string> get_user_field(const ControlState& state, const Json& body) {
  if (!body.contains("user")) return kDefaultAttachmentUser;
  if (state.registry.get_active_version() < kSecondClusterVersion) {
    return make_error(ErrorCode::kConflict, "the field user needs cluster version {}: run `strew upgrade finalize`",
                      kSecondClusterVersion);
  }
  return parse_user(body.at("user"));
}

Result<std::optional<AttachmentUsers>> get_users_field(const Json& body) {
  if (!body.contains("users")) return std::nullopt;
  if (!body.at("users").is_array() || !body.contains("host_nqn"))
    return make_error(ErrorCode::kInvalidArgument, "users must be a list, and needs host_nqn");
  AttachmentUsers users;
  for (const Json& value : body.at("users")) {
    ASSIGN_OR_RETURN(std::string user, parse_user(value));
    users.insert(std::move(user));
  }
  return users;
}

// The content of /etc/nvme/hostnqn ends with a newline.
Result<std::string> get_host_field(const Json& body) {
  if (!body.value("host_nqn", Json()).is_string())
    return make_error(ErrorCode::kInvalidArgument, "host_nqn must be a string");
  std::string nqn(absl::StripAsciiWhitespace(body.at("host_nqn").get<std::string>()));
  RETURN_IF_ERROR(validate_host_nqn(nqn));
  return nqn;
}

// Returns the address as a gateway formats its peers, or an empty string without the field.
Result<std::string> get_address_field(const Json& body) {
  const Json field = body.value("unauthenticated_address", Json(""));
  if (field == "") return "";
  for (const int family : {AF_INET, AF_INET6}) {
    in6_addr address{};
    std::array<char, INET6_ADDRSTRLEN> text{};
    if (field.is_string() && ::inet_pton(family, field.get<std::string>().c_str(), &address) == 1) {
      return ::inet_ntop(family, &address, text.data(), text.size());
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "unauthenticated_address must be the host's IP address, without a port");
}

void add_portal(Portals& portals, const std::string& address) {
  if (portals.size() < kMaxPortalCount && std::ranges::count(portals, address) == 0) *portals.Add() = address;
}

// Returns no portal without the field.
Result<Portals> get_requested_portals(const ControlState& state, const Json& body) {
  const Json names = body.value("gateways", Json::array());
  if (!names.is_array() || names.size() > kMaxPortalCount || !std::ranges::all_of(names, &Json::is_string)) {
    return make_error(ErrorCode::kInvalidArgument, "gateways must be a list of at most {} names", kMaxPortalCount);
  }
  Portals portals;
  for (const std::string name : names) {
    const auto gateway = state.journals.get_gateways().find(name);
    if (gateway == state.journals.get_gateways().end()) {
      return make_error(ErrorCode::kNotFound, "gateway {} does not exist", quote_name(name));
    }
    if (gateway->second.nvme_address().empty()) {
      return make_error(ErrorCode::kConflict, "gateway {} runs without --nvme-listen", name);
    }
    add_portal(portals, gateway->second.nvme_address());
  }
  return portals;
}

// All hosts of a volume get the same portals, so that a live migration needs no handoff. The first host gets the owner,
// and then gateways that are up, in an order that differs between volumes.
Result<Portals> choose_portals(const ControlState& state, const wire::VolumeRecord& record) {
  if (!record.host_attachments().empty()) return record.host_attachments(0).portals();
  std::map<std::string, int> ranks;
  for (const auto& [id, journal] : state.journals.get_journals()) {
    if (state.journals.is_gateway_up(journal))
      ranks[journal.record.gateway_name()] = id == JournalId{record.journal()} ? -2 : -1;
  }
  std::vector<std::tuple<int, uint64_t, std::string>> candidates;
  for (const auto& [name, gateway] : state.journals.get_gateways()) {
    if (gateway.nvme_address().empty()) continue;
    candidates.emplace_back(ranks[name],
                            std::hash<std::string>()(fmt::format("{} {}", record.id(), gateway.nvme_address())),
                            gateway.nvme_address());
  }
  if (candidates.empty())
    return make_error(ErrorCode::kConflict, "no gateway serves NVMe/TCP: start one with --nvme-listen");
  std::ranges::sort(candidates);
  Portals portals;
  for (const auto& [rank, hash, address] : candidates) add_portal(portals, address);
  return portals;
}

const wire::HostAttachment* find_attached_host(const wire::VolumeRecord& record, const std::string& host_nqn) {
  const auto found = std::ranges::find(record.host_attachments(), host_nqn, &wire::HostAttachment::host_nqn);
  return found == record.host_attachments().end() ? nullptr : &*found;
}

Result<std::string> get_secret_scope(const ControlState& state, const Command& command, const std::string& host_nqn) {
  return state.catalog.get_tenants().get_secret_scope(command.get_caller_tenant(), host_nqn);
}

Result<> attach_host(ControlState& state, const VolumeCatalog::Volume& volume, const Command& command) {
  const Json& body = command.get_body();
  const wire::VolumeRecord& record = volume.get_record();
  wire::HostAttachment attachment;
  attachment.set_secret_key_id(compute_key_id(state.settings.cluster_key.get_keys().active));
  ASSIGN_OR_RETURN(*attachment.mutable_host_nqn(), get_host_field(body));
  ASSIGN_OR_RETURN(*attachment.mutable_secret_tenant(), get_secret_scope(state, command, attachment.host_nqn()));
  ASSIGN_OR_RETURN(const std::optional<bool> new_secret, get_boolean_field(body, "new_secret"));
  ASSIGN_OR_RETURN(*attachment.mutable_unauthenticated_address(), get_address_field(body));
  ASSIGN_OR_RETURN(*attachment.mutable_portals(), get_requested_portals(state, body));
  ASSIGN_OR_RETURN(const std::string user, get_user_field(state, body));
  set_attachment_users(attachment, {user});
  if (const wire::HostAttachment* existing = find_attached_host(record, attachment.host_nqn())) {
    if (new_secret == true) {
      return make_error(ErrorCode::kConflict, "host {} is attached to volume {}: detach it from all volumes first",
                        attachment.host_nqn(), record.name());
    }
    // A tenant must not get the secret that the host has for other volumes.
    const bool may_know_secret =
        command.get_caller_tenant().empty() || existing->secret_tenant() == attachment.secret_tenant();
    if (may_know_secret && existing->unauthenticated_address() == attachment.unauthenticated_address() &&
        (attachment.portals().empty() || std::ranges::equal(attachment.portals(), existing->portals()))) {
      const bool has_new_secrets = existing->secret_key_id() != attachment.secret_key_id();
      if (AttachmentUsers users = get_attachment_users(*existing); users.insert(user).second) {
        RETURN_IF_ERROR(state.credentials.change_users(volume, attachment.host_nqn(), users));
      }
      if (has_new_secrets) state.credentials.renew_secrets(volume, attachment);
      return {};
    }
    return make_error(ErrorCode::kConflict, "host {} is attached to volume {} with other options: detach it first",
                      attachment.host_nqn(), record.name());
  }
  if (attachment.portals().empty()) {
    ASSIGN_OR_RETURN(*attachment.mutable_portals(), choose_portals(state, record));
  }
  if (new_secret == true && state.registry.get_active_version() < kSecondClusterVersion)
    return make_error(ErrorCode::kConflict, "new_secret needs `strew upgrade finalize` first");
  return state.credentials.attach_host(volume, std::move(attachment),
                                       new_secret == true ? std::optional(command.get_caller_tenant()) : std::nullopt);
}

Result<> remove_users(ControlState& state, const VolumeCatalog::Volume& volume, const std::string& host_nqn,
                      const AttachmentUsers& removed_users) {
  const wire::HostAttachment* attachment = find_attached_host(volume.get_record(), host_nqn);
  if (attachment == nullptr) return {};
  AttachmentUsers users = get_attachment_users(*attachment);
  if (std::erase_if(users, [&](const std::string& user) { return removed_users.contains(user); }) == 0) return {};
  return state.credentials.change_users(volume, host_nqn, users);
}

Json describe_attachment(const wire::VolumeRecord& record, const wire::HostAttachment& attachment) {
  return {{"host_nqn", attachment.host_nqn()},
          {"subsystem_nqn", format_subsystem_nqn({record.id(), attachment.id()})},
          {"uuid", format_uuid(get_volume_uuid(record.export_name()))},
          {"portals", attachment.portals()},
          {"users", get_attachment_users(attachment)},
          {"unauthenticated_address", attachment.unauthenticated_address()}};
}

Json describe_attachments(const wire::VolumeRecord& record) {
  Json attachments = Json::array();
  for (const wire::HostAttachment& attachment : record.host_attachments()) {
    attachments.push_back(describe_attachment(record, attachment));
  }
  return {{"volume", record.name()}, {"attachments", attachments}};
}

// Idle connections would delay a deletion. A gateway that misses this closes them at its next check of credentials.
Task<> close_detached_connections(ControlState& state, VolumeId id) {
  wire::CheckCredentialsRequest request;
  request.add_credentials()->set_volume(std::to_underlying(id));
  std::vector<Task<Result<Message<wire::CheckCredentialsResponse>>>> calls;
  const std::vector<std::string> addresses = list_client_gateways(state, id);  // The calls refer to them.
  calls.reserve(addresses.size());
  for (const std::string& address : addresses) {
    calls.push_back(state.rpc.call(kCheckCredentials, address, request, {.timeout = kOwnerCallTimeout}));
  }
  co_await await_all(std::move(calls));
}

}  // namespace

Result<Json> handle_attachments_query(const ControlState& state, const wire::ApiRequest& request) {
  ASSIGN_OR_RETURN(const auto* volume,
                   find_visible_volume(state, request, request.path().substr(kAttachmentsPathPrefix.size())));
  return describe_attachments(volume->get_record());
}

// The owner's copy of the record admits the host in an outage of the controllers.
Task<Result<Json>> handle_attach_request(ControlState& state, Command& command) {
  CO_ASSIGN_OR_RETURN(const std::string host_nqn, get_host_field(command.get_body()));
  CO_ASSIGN_OR_RETURN(const auto* volume, command.find_volume());
  CO_RETURN_IF_ERROR(command.apply([&] { return attach_host(state, *volume, command); }));
  CO_RETURN_IF_ERROR(co_await confirm_record(state, command.get_volume_id()));
  CO_ASSIGN_OR_RETURN(volume, command.find_volume());
  const wire::VolumeRecord& record = volume->get_record();
  const wire::HostAttachment* attachment = find_attached_host(record, host_nqn);
  const std::string& tenant = command.get_caller_tenant();
  if (attachment == nullptr ||
      (!tenant.empty() && attachment->secret_tenant() != get_secret_scope(state, command, host_nqn))) {
    co_return make_error(ErrorCode::kConflict, "host {} was attached, and another request has detached it", host_nqn);
  }
  const auto format_secret = [&](ChapRole role) {
    if (!attachment->unauthenticated_address().empty()) return std::string();
    return format_chap_secret(
        derive_chap_secret(state.settings.cluster_key.get_keys().active, role, host_nqn, attachment->secret_tenant()));
  };
  Json description = describe_attachment(record, *attachment);
  description.update({{"volume", record.name()},
                      {"dhchap_secret", format_secret(ChapRole::kHost)},
                      {"dhchap_controller_secret", format_secret(ChapRole::kController)}});
  co_return description;
}

Task<Result<Json>> handle_detach_request(ControlState& state, Command& command) {
  const Json& body = command.get_body();
  CO_ASSIGN_OR_RETURN(const std::optional<bool> all, get_boolean_field(body, "all"));
  if ((all == true) == body.contains("host_nqn")) {
    co_return make_error(ErrorCode::kInvalidArgument, "the request needs either host_nqn or all");
  }
  std::optional<std::string> host_nqn;
  if (all != true) {
    CO_ASSIGN_OR_RETURN(host_nqn, get_host_field(body));
  }
  CO_ASSIGN_OR_RETURN(const std::optional<AttachmentUsers> users, get_users_field(body));
  CO_ASSIGN_OR_RETURN(const auto* volume, command.find_volume());
  const auto detach_hosts = [&]() -> Result<> {
    if (users && host_nqn) return remove_users(state, *volume, *host_nqn, *users);
    state.credentials.detach_hosts(*volume, host_nqn);
    return {};
  };
  CO_RETURN_IF_ERROR(command.apply(detach_hosts));
  Json description = describe_attachments(volume->get_record());
  CO_RETURN_IF_ERROR(co_await confirm_record(state, command.get_volume_id(), /*awaits_revoked_writes=*/true));
  co_await close_detached_connections(state, command.get_volume_id());
  co_return description;
}

}  // namespace strew::api
