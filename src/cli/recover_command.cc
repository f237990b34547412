#include "cli/recover_command.h"

#include <thread>

#include "cli/api_client.h"

namespace strew {
namespace {

using SteadyClock = std::chrono::steady_clock;

constexpr Duration kRecoveryPollInterval = 200ms;
// Refusals are retried for this long, because controllers and nodes may still be starting.
constexpr Duration kRefusalTimeout = 20s;
constexpr Duration kGatewayReportTimeout = 4s;
constexpr Duration kTakeoverTimeout = 60s;

// The leader reports a refusal once, and the next request starts another attempt.
Result<Json> wait_for_recovery(ApiClient& api, Json request, ProgressPrinter& progress) {
  for (std::optional<SteadyClock::time_point> deadline;; std::this_thread::sleep_for(kRecoveryPollInterval)) {
    Result<Json> reply = api.call("POST", "/v1/recovery", request);
    if (reply) request.erase("reload");
    if (reply && get_field(*reply, "is_complete") == true) return reply;
    if (!reply && !deadline) deadline = SteadyClock::now() + kRefusalTimeout;
    if (!reply && SteadyClock::now() >= deadline) return reply;
    progress.report("recovering the control state from the nodes");
  }
}

}  // namespace

Result<> recover_cluster(const Config& config, bool force, OutputFormat format) {
  Config key_config = config;
  key_config.api_token.clear();
  ApiClient api(key_config);
  ProgressPrinter progress;
  ASSIGN_OR_RETURN(Json reply, wait_for_recovery(api, {{"force", force}, {"reload", true}}, progress));
  for (const auto start_time = SteadyClock::now(); get_field(reply, "can_open_volumes") != true;) {
    const Duration elapsed = SteadyClock::now() - start_time;
    if (get_field(reply, "up_gateway_count") == 0 && elapsed >= kGatewayReportTimeout) break;
    if (elapsed >= kTakeoverTimeout) {
      return make_error(ErrorCode::kTimeout,
                        "etcd is recovered, but some volumes are not served after {:.0f} s: see `strew status`",
                        to_seconds(kTakeoverTimeout));
    }
    progress.report("waiting for the gateways");
    std::this_thread::sleep_for(kRecoveryPollInterval);
    ASSIGN_OR_RETURN(reply, wait_for_recovery(api, Json::object(), progress));
  }
  return print_reply(reply, format);
}

}  // namespace strew
