#include "cli/api_server.h"

#include <absl/strings/ascii.h>
#include <httplib.h>
#include <openssl/crypto.h>

#include <future>
#include <semaphore>

#include "base/scope_exit.h"
#include "base/version.h"
#include "cli/dashboard/files.h"
#include "cli/http_listener.h"
#include "cli/key_file.h"
#include "cli/metrics.h"
#include "cli/output.h"
#include "controller/http/api_caller.h"
#include "controller/keys/token_table.h"
#include "runtime/tls/tls_context.h"

namespace strew {
namespace {

constexpr size_t kMaxBodyBytes = HttpListener::kMaxBodyBytes;
// The other connections remain for ping, status and recovery.
constexpr size_t kMaxPendingRequestCount = HttpListener::kMaxConnectionCount - 128;
// Bounds the memory for replies that grow with the cluster.
constexpr ptrdiff_t kMaxListRequestCount = 16;
constexpr Duration kStopPollInterval = 50ms;
constexpr std::string_view kBearerPrefix = "Bearer ";
constexpr const char* kJsonType = "application/json";
constexpr const char* kMetricsType = "text/plain; version=0.0.4; charset=utf-8";
constexpr const char* kContentSecurityPolicy =
    "default-src 'none'; script-src 'self'; connect-src 'self'; style-src 'unsafe-inline'; frame-ancestors 'none'";

enum HttpStatus : int {
  kBadRequest = 400,
  kUnauthorized = 401,
  kForbidden = 403,
  kNotFound = 404,
  kConflict = 409,
  kLengthRequired = 411,
  kContentTooLarge = 413,
  kInternalError = 500,
  kServiceUnavailable = 503,
  kInsufficientStorage = 507,
};

HttpStatus get_http_status(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
      return kBadRequest;
    case ErrorCode::kUnauthenticated:
      return kUnauthorized;
    case ErrorCode::kPermissionDenied:
      return kForbidden;
    case ErrorCode::kNotFound:
      return kNotFound;
    case ErrorCode::kAlreadyExists:
    case ErrorCode::kConflict:
      return kConflict;
    case ErrorCode::kNoSpace:
      return kInsufficientStorage;
    case ErrorCode::kUnavailable:
    case ErrorCode::kTimeout:
    case ErrorCode::kBusy:
    case ErrorCode::kTooFewHomes:
      return kServiceUnavailable;
    default:
      return kInternalError;
  }
}

void set_error(httplib::Response& response, int status, std::string_view message) {
  response.status = status;
  if (status == kUnauthorized) response.set_header("WWW-Authenticate", "Bearer");
  response.set_content(serialize_json({{"error", message}}), kJsonType);
}

// The library prefers Brotli, at its highest quality, which takes over half a second for the list of 2,400 disks. It
// has no setting for that, and reads the header after routing from the same request, which is not a const object.
void disable_brotli(const httplib::Request& request) {
  const bool accepts_gzip = request.get_header_value("Accept-Encoding").contains("gzip");
  auto& headers = const_cast<httplib::Headers&>(request.headers);  // NOLINT(cppcoreguidelines-pro-type-const-cast)
  headers.erase("Accept-Encoding");
  if (accepts_gzip) headers.emplace("Accept-Encoding", "gzip");
}

// The page and its script hold nothing of the cluster, and a browser cannot send a token when it loads them.
bool serve_dashboard(const httplib::Request& request, httplib::Response& response) {
  if (request.method != "GET" || (request.path != "/" && request.path != "/dashboard.js")) return false;
  response.set_header("Content-Security-Policy", kContentSecurityPolicy);
  if (request.path == "/") {
    response.set_content(kDashboardPage, "text/html; charset=utf-8");
  } else {
    response.set_content(kDashboardScript, "text/javascript; charset=utf-8");
  }
  return true;
}

// Protobuf string fields must be valid UTF-8.
bool is_utf8(const std::string& text) { return Json::parse(serialize_json(text), nullptr, false) == text; }

bool has_derived_token(const httplib::Request& request, const KeySet& keys, decltype(derive_api_token) derive_token) {
  const std::string actual = request.get_header_value("Authorization");
  return std::ranges::any_of(keys.list_keys(), [&](const Secret& key) {
    const std::string expected = fmt::format("{}{}", kBearerPrefix, derive_token(key));
    return actual.size() == expected.size() && CRYPTO_memcmp(actual.data(), expected.data(), expected.size()) == 0;
  });
}

std::optional<std::string> hash_named_token(const httplib::Request& request) {
  const std::string authorization = request.get_header_value("Authorization");
  return authorization.starts_with(kBearerPrefix) ? hash_token(authorization.substr(kBearerPrefix.size()))
                                                  : std::nullopt;
}

wire::ApiCaller describe_caller(const httplib::Request& request) {
  wire::ApiCaller caller;
  caller.set_token_hash(hash_named_token(request).value_or(""));
  caller.set_address(request.remote_addr);
  const std::string user = redact_secrets(request.get_header_value("From"));
  caller.set_user(is_utf8(user) ? user : "?");
  return caller;
}

// The leader gets its query parameters as a JSON object of strings, and validates them.
bool is_list_request(const httplib::Request& request) {
  return request.method == "GET" &&
         (request.path == "/v1/volumes" || request.path == "/v1/audit" || request.path.starts_with("/v1/losses/"));
}

// The library takes an invalid value for 0, which would drop the body.
bool has_valid_content_length(const httplib::Request& request) {
  const std::string value = request.get_header_value("Content-Length");
  return request.get_header_value_count("Content-Length") <= 1 && std::ranges::all_of(value, absl::ascii_isdigit);
}

Task<bool> probe_peer(std::shared_ptr<Mailbox> mailbox, std::shared_ptr<HttpPeer> peer) {
  struct Answer {
    Event received;
    bool is_waiting = false;
  };
  const auto answer = std::make_shared<Answer>();
  peer->probe([mailbox, answer](bool is_waiting) {
    mailbox->post([answer, is_waiting] {
      answer->is_waiting = is_waiting;
      answer->received.set();
    });
  });
  co_await answer->received.wait();
  co_return answer->is_waiting;
}

}  // namespace

class ApiServer::State : public std::enable_shared_from_this<State> {
 public:
  State(LinuxRuntime& runtime, const ClusterKey& key, const std::vector<std::string>& controller_addresses,
        std::shared_ptr<ClusterIdentity> identity)
      : runtime_(runtime),
        rpc_(runtime, key, {.identity = std::move(identity)}),
        controller_(rpc_, controller_addresses),
        scope_(runtime) {}
  State(const State&) = delete;
  State& operator=(const State&) = delete;

  ~State() { is_stopping_ = true; }

  Result<> listen(const std::string& address, const std::optional<TlsCredentials>& credentials) {
    ASSIGN_OR_RETURN(const Address parsed, parse_address(address));
    if (parsed.is_unix())
      return make_error(ErrorCode::kInvalidArgument, "the API address {} is not HOST:PORT", address);
    if (credentials) {
      ASSIGN_OR_RETURN(tls_context_, TlsContext::create_https_server(*credentials));
    }
    configure_server();
    return listener_.listen(address, tls_context_, *server_, runtime_.get_logger().name());
  }

  Result<> set_credentials(const TlsCredentials& credentials) {
    ASSIGN_OR_RETURN(const TlsContext context, TlsContext::create_https_server(credentials));
    if (tls_context_) tls_context_->replace_with(context);
    return {};
  }

 private:
  using Reply = Result<wire::ApiResponse>;

  void configure_server() {
    server_->set_pre_routing_handler([this](const httplib::Request& request, httplib::Response& response) {
      disable_brotli(request);
      return !serve_dashboard(request, response) && admit_request(request, response)
                 ? httplib::Server::HandlerResponse::Unhandled
                 : httplib::Server::HandlerResponse::Handled;
    });
    server_->Get(std::string(kPingPath), [](const httplib::Request& request, httplib::Response& response) {
      // Only a leader can verify a named token.
      const Json body = hash_named_token(request) ? Json::object() : Json{{"version", get_version()}};
      response.set_content(serialize_json(body), kJsonType);
    });
    const httplib::Server::Handler handler = std::bind_front(&State::handle_within_limits, this);
    const std::string pattern = "/.{0,4096}";
    server_->Get(pattern, handler).Post(pattern, handler).Put(pattern, handler).Patch(pattern, handler);
    server_->Delete(pattern, handler);
  }

  // The library applies its size limit neither to chunked nor to decompressed bodies, so both are refused.
  bool admit_request(const httplib::Request& request, httplib::Response& response) const {
    const KeySet keys = rpc_.get_cluster_key().get_keys();
    const bool is_read_only = has_derived_token(request, keys, derive_read_only_api_token);
    if (!is_read_only && !has_derived_token(request, keys, derive_api_token) && !hash_named_token(request)) {
      set_error(response, kUnauthorized, "the bearer token is missing or does not match this cluster's key");
    } else if (is_read_only && request.method != "GET") {
      set_error(response, kForbidden, "the bearer token is read-only, and allows only GET requests");
    } else if (request.has_header("Transfer-Encoding") || request.has_header("Content-Encoding")) {
      set_error(response, kLengthRequired, "a request body needs a Content-Length and no encoding");
    } else if (!has_valid_content_length(request)) {
      set_error(response, kBadRequest, "Content-Length must be one decimal number");
    } else if (request.is_multipart_form_data()) {
      set_error(response, kBadRequest, "the body must be JSON, and not a multipart form");
    } else if (request.get_header_value<uint64_t>("Content-Length") > kMaxBodyBytes) {
      set_error(response, kContentTooLarge, fmt::format("a request body has at most {} bytes", kMaxBodyBytes));
    } else if (request.method == "GET" && request.get_header_value<uint64_t>("Content-Length") > 0) {
      set_error(response, kBadRequest, "a GET request takes no body");
    } else if (!request.params.empty() && !is_list_request(request)) {
      set_error(response, kBadRequest,
                fmt::format("unknown query parameter '{}'; arguments are fields of the JSON body",
                            request.params.begin()->first));
    } else {
      return true;
    }
    return false;
  }

  // Runs on an HTTP thread.
  void handle_within_limits(const httplib::Request& request, httplib::Response& response) {
    const std::string& path = request.path;
    if (path == "/v1/status" || path == "/v1/recovery") return handle_request(request, response);
    const ScopeExit end_request([this] { --pending_request_count_; });
    if (++pending_request_count_ > kMaxPendingRequestCount) {
      return set_error(response, kServiceUnavailable,
                       fmt::format("this controller has {} requests in progress", kMaxPendingRequestCount));
    }
    const bool is_metrics_request = request.method == "GET" && (path == "/metrics" || path == "/metrics/volumes");
    if (!is_metrics_request && !is_list_request(request) && path != "/v1/disks") {
      return handle_request(request, response);
    }
    list_permits_.acquire();
    const ScopeExit release_permit([this] { list_permits_.release(); });
    if (!is_metrics_request) return handle_request(request, response);
    const Result<std::string> text = path == "/metrics" ? fetch_cluster_metrics(describe_caller(request))
                                                        : fetch_volume_metrics(describe_caller(request));
    if (!text) return set_error(response, get_http_status(text.error().code), text.error().message);
    response.set_content(*text, kMetricsType);
  }

  void handle_request(const httplib::Request& request, httplib::Response& response) {
    if (!is_utf8(request.path) || !is_utf8(request.body)) {
      return set_error(response, kBadRequest, "the path and the body must be UTF-8");
    }
    Json query = Json::object();
    for (const auto& [name, value] : request.params) query[name] = value;
    if (is_list_request(request) && query.size() != request.params.size()) {
      return set_error(response, kBadRequest, "a query parameter is repeated");
    }
    const Reply reply =
        wait_for_leader(request.method, request.path, is_list_request(request) ? serialize_json(query) : request.body,
                        describe_caller(request));
    if (!reply) return set_error(response, get_http_status(reply.error().code), reply.error().message);
    response.set_content(reply->json(), kJsonType);
  }

  Result<Json> fetch_json(const std::string& path, const wire::ApiCaller& caller) {
    ASSIGN_OR_RETURN(const wire::ApiResponse reply, wait_for_leader("GET", path, "", caller));
    return Json::parse(reply.json(), nullptr, false);
  }

  Result<std::string> fetch_cluster_metrics(const wire::ApiCaller& caller) {
    ASSIGN_OR_RETURN(const Json status, fetch_json("/v1/status", caller));
    // A leader on an erased etcd refuses the other queries.
    if (get_field(status, "machine_count") == 0)
      return format_cluster_metrics(status, Json::object(), Json::array(), Json::array(), Json::array());
    ASSIGN_OR_RETURN(const Json repair, fetch_json("/v1/repair", caller));
    ASSIGN_OR_RETURN(const Json machines, fetch_json("/v1/machines", caller));
    ASSIGN_OR_RETURN(const Json disks, fetch_json("/v1/disks", caller));
    ASSIGN_OR_RETURN(const Json gateways, fetch_json("/v1/gateways", caller));
    ASSIGN_OR_RETURN(const Json tenants, fetch_json("/v1/tenants", caller));
    return format_cluster_metrics(status, repair, machines, disks, gateways) + format_tenant_metrics(tenants);
  }

  Result<std::string> fetch_volume_metrics(const wire::ApiCaller& caller) {
    ASSIGN_OR_RETURN(const wire::ApiResponse reply, wait_for_leader("GET", "/v1/volumes", "", caller));
    return format_volume_metrics(reply.json());
  }

  // Runs on an HTTP thread.
  Reply wait_for_leader(const std::string& method, const std::string& path, const std::string& body,
                        const wire::ApiCaller& caller) {
    if (is_stopping_) return make_error(ErrorCode::kUnavailable, "the controller is stopping");
    wire::ApiRequest call;
    *call.mutable_sender() = caller;
    call.set_method(method);
    call.set_path(path);
    call.set_json(body);
    call.set_unix_seconds(std::time(nullptr));
    const auto promise = std::make_shared<std::promise<Reply>>();
    std::future<Reply> future = promise->get_future();
    runtime_.get_mailbox()->post([weak_state = weak_from_this(), call = std::move(call),
                                  peer = HttpRouter::get_current_peer(), promise]() mutable {
      if (const auto state = weak_state.lock())
        state->scope_.spawn(state->call_leader(std::move(call), std::move(peer), promise));
    });
    while (future.wait_for(kStopPollInterval) != std::future_status::ready) {
      if (is_stopping_) return make_error(ErrorCode::kUnavailable, "the controller is stopping");
    }
    return future.get();
  }

  Task<> call_leader(wire::ApiRequest call, std::shared_ptr<HttpPeer> peer,
                     std::shared_ptr<std::promise<Reply>> promise) {
    const api::ClientProbe probe = std::bind_front(probe_peer, runtime_.get_mailbox(), std::move(peer));
    Reply reply = co_await api::call_leader(runtime_, controller_, call, probe);
    if (call.method() != "GET") {
      runtime_.get_logger().info("api_change method={} path={:?} body={:?} caller={:?} user={:?} result={:?}",
                                 call.method(), redact_secrets(call.path()), redact_secrets(call.json()),
                                 call.sender().address(), call.sender().user(),
                                 reply ? "ok" : redact_secrets(reply.error().message));
    }
    promise->set_value(std::move(reply));
  }

  LinuxRuntime& runtime_;
  std::optional<TlsContext> tls_context_;
  RpcClient rpc_;
  ControllerClient controller_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<size_t> pending_request_count_ = 0;
  std::counting_semaphore<> list_permits_{kMaxListRequestCount};
  std::unique_ptr<HttpRouter> server_ = std::make_unique<HttpRouter>();
  TaskScope scope_;
  HttpListener listener_;  // Last, because its threads use the other members.
};

ApiServer::ApiServer(LinuxRuntime& runtime, const ClusterKey& key, const std::vector<std::string>& controller_addresses,
                     std::shared_ptr<ClusterIdentity> identity)
    : state_(std::make_shared<State>(runtime, key, controller_addresses, std::move(identity))) {}

ApiServer::~ApiServer() = default;

Result<> ApiServer::set_credentials(const TlsCredentials& credentials) { return state_->set_credentials(credentials); }

Result<> ApiServer::listen(const std::string& address, const std::optional<TlsCredentials>& credentials) {
  return state_->listen(address, credentials);
}

}  // namespace strew
