#include "controller/http/api_caller.h"

#include "controller/http/recovery_api.h"
#include "controller/http/snapshot_api.h"
#include "protocol/api_methods.h"
#include "protocol/volume_name.h"

namespace strew::api {
namespace {

using Reply = Result<wire::ApiResponse>;

constexpr Duration kControllerTimeout = 3s;
// Longer than an election, so that a change of leader is only a delay.
constexpr Duration kLeaderSearchTimeout = 8s;
constexpr Duration kTakeoverTimeout = 24s;
constexpr Duration kLeaderSearchInterval = 100ms;
constexpr Duration kLeaderProbeTimeout = 500ms;

bool may_need_takeover(const wire::ApiRequest& request) {
  return request.path().contains(kGroupSeparator) || request.path().ends_with("/fence") ||
         request.path().ends_with("/rollback") || request.path().ends_with("/rename") ||
         request.path().ends_with("/restore") || request.path().ends_with("/assign") ||
         request.path().starts_with("/v1/receives") ||
         (request.method() == "PATCH" && request.path().starts_with("/v1/volumes/")) ||
         (request.method() == "DELETE" &&
          (request.path().starts_with("/v1/volumes/") || request.path().starts_with("/v1/credentials/")));
}

Task<Reply> call_until_answered(Runtime& runtime, ControllerClient& controller, wire::ApiRequest request,
                                TimePoint deadline) {
  while (true) {
    Reply reply = co_await controller.call(kApi, request, kControllerTimeout);
    if (!has_error(reply, ErrorCode::kUnavailable) && !has_error(reply, ErrorCode::kBusy)) co_return reply;
    co_await sleep_for(kLeaderSearchInterval);
    if (runtime.now() >= deadline) co_return reply;
  }
}

// Joins the pages of a list of volumes. Other replies have one page.
Task<Reply> fetch_pages(Runtime& runtime, ControllerClient& controller, wire::ApiRequest request) {
  wire::ApiResponse response;
  std::string& text = *response.mutable_json();
  while (true) {
    const TimePoint deadline = runtime.now() + kLeaderSearchTimeout;
    CO_ASSIGN_OR_RETURN(wire::ApiResponse page, co_await call_until_answered(runtime, controller, request, deadline));
    if (text.empty() || text == "[]") {
      text = std::move(*page.mutable_json());
    } else if (page.json() != "[]") {
      text.back() = ',';
      text.append(page.json(), 1);
    }
    if (page.remaining_volume_ids().empty()) co_return response;
    request.mutable_volume_ids()->Swap(page.mutable_remaining_volume_ids());
  }
}

Task<Result<>> confirm_client(Runtime& runtime, const ClientProbe& is_client_waiting) {
  if (co_await is_client_waiting()) co_return {};
  runtime.count_event("api.abandoned_request_dropped");
  co_return make_error(ErrorCode::kUnavailable, "the client no longer waits for the reply");
}

// The leader waits for a capture longer than kControllerTimeout, which must not be reported as a missing leader.
Task<Reply> explain_unanswered_snapshot(ControllerClient& controller, std::string path, Duration timeout, Reply reply) {
  if (!path.starts_with(kSnapshotPathPrefix)) co_return reply;
  const std::string volume_name = path.substr(kSnapshotPathPrefix.size());
  if (volume_name.contains('/')) co_return reply;
  wire::ApiRequest query;
  query.set_method("GET");
  query.set_path(path.substr(0, path.find(kGroupSeparator)));
  if (!co_await controller.call(kApi, query, kLeaderProbeTimeout)) co_return reply;
  co_return make_error(ErrorCode::kUnavailable,
                       "the snapshot of volume {} did not finish within {} s, and may still be taken: see the volume's "
                       "gateway in `strew status`",
                       volume_name, to_seconds(timeout));
}

}  // namespace

Task<Reply> call_leader(Runtime& runtime, ControllerClient& controller, wire::ApiRequest request,
                        ClientProbe is_client_waiting) {
  if (request.method() == "GET") co_return co_await fetch_pages(runtime, controller, std::move(request));
  request.set_request_id(runtime.generate_random());
  if (request.path() == "/v1/tokens") {
    Secret secret{};
    runtime.fill_secure_random(secret);
    request.set_random_secret(secret.data(), secret.size());
  }
  const Duration timeout = may_need_takeover(request) ? kTakeoverTimeout : kLeaderSearchTimeout;
  const TimePoint deadline = runtime.now() + timeout;
  // A recovery cannot be bound, because it is for a leader without a usable state.
  if (is_recovery_request(request)) {
    CO_RETURN_IF_ERROR(co_await confirm_client(runtime, is_client_waiting));
    co_return co_await call_until_answered(runtime, controller, std::move(request), deadline);
  }
  for (TimePoint now = runtime.now(); now < deadline; now = runtime.now()) {
    wire::ApiRequest binding_request = request;
    binding_request.set_binding_timeout_ms((deadline - now + kControllerTimeout) / 1ms);
    Reply bound = co_await call_until_answered(runtime, controller, binding_request, deadline);
    if (has_error(bound, ErrorCode::kUnavailable) && request.binding().empty())
      bound.error().message += kUnsentRequestSuffix;
    if (!bound) co_return bound;
    request.set_binding(bound->binding());
    CO_RETURN_IF_ERROR(co_await confirm_client(runtime, is_client_waiting));
    Reply reply = co_await call_until_answered(runtime, controller, request, deadline);
    if (has_error(reply, ErrorCode::kUnavailable))
      co_return co_await explain_unanswered_snapshot(controller, request.path(), timeout, std::move(reply));
    if (!reply || !reply->is_binding_stale()) co_return reply;
  }
  co_return make_error(ErrorCode::kUnavailable, "a change of leader or later requests delayed it beyond its timeout");
}

}  // namespace strew::api
