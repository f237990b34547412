#include "cli/api_client.h"

#include <pwd.h>
#include <unistd.h>

#include "cli/api_server.h"
#include "cli/certificates.h"
#include "cli/key_file.h"
#include "controller/http/api_caller.h"
#include "protocol/volume_name.h"

namespace strew {
namespace {

constexpr Duration kPingTimeout = 2s;
// Unlike the status, a leader on an outdated etcd refuses it.
constexpr char kLeaderProbePath[] = "/v1/repair";
constexpr long kHttpOk = 200;
constexpr long kHttpNotFound = 404;
constexpr long kHttpServiceUnavailable = 503;

const std::string& get_user_name() {
  static const std::string name = [] {
    const passwd* user = ::getpwuid(::getuid());
    return user != nullptr ? user->pw_name : std::to_string(::getuid());
  }();
  return name;
}

Result<Json> parse_response(const HttpRequest& request, const HttpResponse& response) {
  Json body = Json::parse(response.body, nullptr, false);
  if (response.status == kHttpOk && !body.is_discarded()) return body;
  const std::string message = get_text(body, "error");
  if (!message.empty() && response.status == kHttpNotFound) return make_error(ErrorCode::kNotFound, "{}", message);
  if (!message.empty())
    return make_error(response.status == kHttpServiceUnavailable ? ErrorCode::kUnavailable : ErrorCode::kConflict, "{}",
                      message);
  return make_error(ErrorCode::kUnavailable, "{}: unexpected response with HTTP status {}", request.url,
                    response.status);
}

}  // namespace

ApiClient::ApiClient(const Config& config, Duration timeout)
    : addresses_(config.api_addresses),
      token_(config.api_token.empty() ? derive_api_token(config.cluster_key.get_keys().active) : config.api_token),
      timeout_(timeout),
      is_encrypted_(is_api_encrypted(config)),
      ca_pem_(is_encrypted_ ? load_server_authorities(config) : ""),
      http_({.ca_pem = ca_pem_.value_or("")}),
      access_status_(config.api_token.empty() ? config.key_status : Result<>()) {}

Result<Json> ApiClient::call(const std::string& method, const std::string& path, const Json& body) {
  const HttpRequest request{
      .method = method, .url = path, .body = body.is_null() ? "" : serialize_json(body), .timeout = timeout_};
  for (size_t attempt_count = 1;; ++attempt_count) {
    ASSIGN_OR_RETURN(const std::string address, find_address());
    Reply reply = send(address, request);
    if (!reply.result) address_index_ = (address_index_ + 1) % addresses_.size();
    if (reply.result || attempt_count == addresses_.size()) return std::move(reply.result);
    const bool is_repeatable = method == "GET" || reply.result.error().message.ends_with(api::kUnsentRequestSuffix);
    if (is_repeatable && (reply.is_connection_lost || (reply.is_leader_unreachable && select_connected_controller())))
      continue;
    return std::move(reply.result);
  }
}

bool ApiClient::select_connected_controller() {
  for (size_t count = 1; count < addresses_.size(); ++count) {
    const Result<Json> reply =
        send(addresses_[address_index_], {.url = kLeaderProbePath, .timeout = kPingTimeout}).result;
    // It is the leader that refuses a tenant's token.
    if (reply || has_error(reply, ErrorCode::kConflict) || has_error(reply, ErrorCode::kNotFound)) return true;
    address_index_ = (address_index_ + 1) % addresses_.size();
  }
  address_index_ = (address_index_ + 1) % addresses_.size();
  return false;
}

Result<Json> ApiClient::call_for_volume(const std::string& method, std::string_view collection, const std::string& name,
                                        const Json& body) {
  RETURN_IF_ERROR(validate_volume_reference(name));
  return call(method, fmt::format("/v1/{}/{}", collection, name), body);
}

Result<std::string> ApiClient::find_address() {
  if (addresses_.empty()) return make_error(ErrorCode::kInvalidArgument, "cluster.api_addresses is not set");
  RETURN_IF_ERROR(access_status_);
  RETURN_IF_ERROR(ca_pem_);
  std::string causes;
  for (size_t attempt = 0; attempt < addresses_.size(); ++attempt) {
    const Result<Json> reply =
        send(addresses_[address_index_], {.url = std::string(kPingPath), .timeout = kPingTimeout}).result;
    if (reply) return addresses_[address_index_];
    causes += "\n  " + reply.error().message;
    address_index_ = (address_index_ + 1) % addresses_.size();
  }
  return make_error(ErrorCode::kUnavailable, "no controller accepts the request:{}", causes);
}

ApiClient::Reply ApiClient::send(const std::string& address, HttpRequest request) {
  request.url = fmt::format("{}://{}{}", is_encrypted_ ? "https" : "http", address, request.url);
  request.headers = {"Authorization: Bearer " + token_, "Content-Type: application/json", "From: " + get_user_name()};
  const Result<HttpResponse> response = http_.send(request);
  if (!response) return {std::unexpected(response.error()), has_error(response, ErrorCode::kUnavailable)};
  return {.result = parse_response(request, *response),
          .is_leader_unreachable = response->status == kHttpServiceUnavailable &&
                                   response->body.contains("no controller answers as the leader")};
}

}  // namespace strew
