#include "controller/http/access_api.h"

#include <absl/strings/numbers.h>

#include "controller/http/receive_api.h"
#include "controller/http/tenant_api.h"
#include "protocol/volume_name.h"

namespace strew::api {
namespace {

constexpr std::string_view kAdminRole = "admin";
constexpr std::string_view kVolumesRole = "volumes";
constexpr std::array<std::string_view, 3> kRoles = {"read", kVolumesRole, kAdminRole};

// A route that is not listed here needs the admin role.
bool concerns_volumes(std::string_view path) {
  constexpr auto kCollections = std::to_array<std::string_view>(
      {"/v1/volumes", "/v1/snapshots", "/v1/credentials", "/v1/attachments", "/v1/trash", "/v1/receives"});
  return std::ranges::any_of(kCollections, [&](std::string_view collection) {
    return path.starts_with(collection) && (path.size() == collection.size() || path[collection.size()] == '/');
  });
}

// Each of these routes leaves out what the caller's tenant does not own.
bool is_open_to_tenants(const wire::ApiRequest& request) {
  const std::string& path = request.path();
  if (concerns_volumes(path)) return true;
  return request.method() == "GET" && (path == "/v1/deleted-volumes" || path == "/v1/gateways" ||
                                       path == "/v1/tenants" || path.starts_with("/v1/tenants/"));
}

Json describe_token(const stored::ApiToken& token) {
  return {{"name", token.name()},
          {"role", token.role()},
          {"tenant", token.tenant()},
          {"created_unix_seconds", token.created_unix_seconds()}};
}

}  // namespace

Result<> authorize_request(const ControlState& state, wire::ApiRequest& request) {
  request.mutable_sender()->clear_tenant();
  if (request.sender().token_hash().empty()) return {};
  // An outdated state may lack a token, or have a revoked one.
  RETURN_IF_ERROR(state.store.check_current());
  if (!state.verifier.is_verified())
    return make_error(ErrorCode::kUnavailable, "named tokens are refused until the nodes confirm that etcd is current");
  const stored::ApiToken* token = state.tokens.find_token(request.sender().token_hash());
  if (token == nullptr) return make_error(ErrorCode::kUnauthenticated, "the bearer token is unknown or revoked");
  request.mutable_sender()->set_tenant(token->tenant());
  if (!token->tenant().empty() && !is_open_to_tenants(request)) {
    return make_error(ErrorCode::kPermissionDenied, "token {} is limited to the volumes of tenant {}", token->name(),
                      token->tenant());
  }
  if (request.method() == "GET" || token->role() == kAdminRole ||
      (token->role() == kVolumesRole && concerns_volumes(request.path()))) {
    return {};
  }
  return make_error(ErrorCode::kPermissionDenied, "token {} has the role {}, and this request needs the role {}",
                    token->name(), token->role(), concerns_volumes(request.path()) ? kVolumesRole : kAdminRole);
}

Json describe_tokens(const ControlState& state) {
  Json tokens = Json::array();
  for (const auto& [name, token] : state.tokens.get_tokens()) tokens.push_back(describe_token(token));
  return tokens;
}

Task<Result<Json>> handle_token_creation(ControlState& state, Command& command) {
  CO_ASSIGN_OR_RETURN(const std::string name, get_name_field(command.get_body()));
  const Json role = command.get_body().value("role", Json());
  if (!role.is_string() || std::ranges::count(kRoles, role.get<std::string>()) == 0) {
    co_return make_error(ErrorCode::kInvalidArgument, "role must be one of {}", fmt::join(kRoles, ", "));
  }
  const std::string& random_secret = command.get_request().random_secret();
  Secret secret{};
  if (random_secret.size() != secret.size()) {
    co_return make_error(ErrorCode::kInvalidArgument, "random_secret has {} bytes", random_secret.size());
  }
  std::ranges::copy(random_secret, secret.begin());
  const std::string text = format_token(secret);
  stored::ApiToken token;
  token.set_name(name);
  token.set_role(role.get<std::string>());
  token.set_hash(hash_token(text).value_or(""));
  token.set_created_unix_seconds(command.get_request().unix_seconds());
  CO_ASSIGN_OR_RETURN(*token.mutable_tenant(), choose_tenant(command, ""));
  if (!token.tenant().empty() && token.role() == kAdminRole)
    co_return make_error(ErrorCode::kInvalidArgument, "a tenant's token has the role read or volumes");
  const auto add_token = [&]() -> Result<> {
    if (!token.tenant().empty()) RETURN_IF_ERROR(state.catalog.get_tenants().find_tenant(token.tenant()));
    return state.tokens.add_token(token);
  };
  CO_RETURN_IF_ERROR(command.apply(add_token));
  Json reply = describe_token(token);
  reply["token"] = text;
  co_return reply;
}

Task<Result<Json>> handle_token_revocation(ControlState& state, Command& command) {
  co_return command.apply_deletion([&]() -> Result<Json> {
    ASSIGN_OR_RETURN(const stored::ApiToken token, state.tokens.revoke_token(command.get_parameters().name));
    return describe_token(token);
  });
}

stored::AuditEntry make_audit_entry(const ControlState& state, const Command& command) {
  const wire::ApiRequest& request = command.get_request();
  stored::AuditEntry entry;
  entry.set_request_id(request.request_id());
  entry.set_unix_seconds(request.unix_seconds());
  if (const stored::ApiToken* token = state.tokens.find_token(request.sender().token_hash())) {
    entry.set_token(token->name());
  } else if (!request.sender().token_hash().empty()) {
    entry.set_token("(revoked)");
  }
  entry.set_address(request.sender().address());
  entry.set_user(request.sender().user());
  entry.set_method(request.method());
  entry.set_path(redact_secrets(request.path()));
  if (!command.get_body().empty()) entry.set_body(redact_secrets(serialize(command.get_body())));
  for (const auto* volume : command.list_volumes()) {
    entry.add_volumes(volume->is_receiving() ? volume->durable.receive().volume_name()
                                             : strip_export_suffix(volume->get_record().name()));
  }
  if (command.get_route().pattern == kReceiveAbortPattern)
    entry.add_volumes(redact_secrets(command.get_parameters().name));
  if (!concerns_volumes(request.path())) return entry;
  if (request.path().starts_with("/v1/trash/")) {
    const std::string entry_name = request.path().substr(std::string_view("/v1/trash/").size());
    entry.add_volumes(redact_secrets(entry_name.substr(0, entry_name.find_first_of("~/"))));
  }
  const bool names_snapshot = request.path().starts_with("/v1/snapshots/") && !request.path().ends_with("/clones");
  if (const auto name = get_name_field(command.get_body()); name && !names_snapshot) {
    entry.add_volumes(redact_secrets(*name));
  }
  return entry;
}

Result<Json> describe_audit_entries(const ControlState& state, const wire::ApiRequest& request) {
  ASSIGN_OR_RETURN(const Json query, parse_body(request.json(), {"volume", "since_unix_seconds"}));
  const auto get_parameter = [&](const char* name) {
    return query.value(name, Json()).is_string() ? query.at(name).get<std::string>() : "";
  };
  const std::string volume_name = get_parameter("volume");
  uint64_t min_unix_seconds = 0;
  if (query.contains("since_unix_seconds") &&
      !absl::SimpleAtoi(get_parameter("since_unix_seconds"), &min_unix_seconds)) {
    return make_error(ErrorCode::kInvalidArgument, "since_unix_seconds is not a non-negative integer");
  }
  Json entries = Json::array();
  for (const stored::AuditEntry& entry : state.audit_log.get_entries()) {
    if (entry.unix_seconds() < min_unix_seconds) continue;
    if (query.contains("volume") && std::ranges::count(entry.volumes(), volume_name) == 0) continue;
    entries.push_back({{"number", entry.number()},
                       {"unix_seconds", entry.unix_seconds()},
                       {"token", entry.token()},
                       {"address", entry.address()},
                       {"user", entry.user()},
                       {"method", entry.method()},
                       {"path", entry.path()},
                       {"body", entry.body()},
                       {"volumes", entry.volumes()}});
  }
  return entries;
}

}  // namespace strew::api
