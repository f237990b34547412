#include "cli/status_commands.h"

#include <thread>

#include "cli/api_client.h"

namespace strew {
namespace {

constexpr Duration kWatchInterval = 1s;

}  // namespace

Result<> show_status(const Config& config, OutputFormat format) {
  ASSIGN_OR_RETURN(const Json reply, ApiClient(config).get("/v1/status"));
  // The leader sorts the fields by name.
  Json status = {{"health", nullptr}, {"problems", nullptr}, {"tolerated_failure_count", nullptr}};
  if (reply.is_object()) status.update(reply);
  return print_reply(status, format);
}

Result<> show_repair_status(const Config& config, bool watch, OutputFormat format) {
  ApiClient api(config);
  if (!watch) return print_reply(api.get("/v1/repair"), format);
  while (true) {
    ASSIGN_OR_RETURN(const Json status, api.get("/v1/status"));
    ASSIGN_OR_RETURN(const Json repair, api.get("/v1/repair"));
    Json sample = {{"health", get_field(status, "health")}};
    if (repair.is_object()) sample.update(repair);
    fmt::print("{}\n", format == OutputFormat::kJson ? serialize_json(sample) : format_fields(sample));
    std::fflush(stdout);
    if (get_field(status, "health") == "ok") return {};
    std::this_thread::sleep_for(kWatchInterval);
  }
}

}  // namespace strew
