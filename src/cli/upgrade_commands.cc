#include "cli/upgrade_commands.h"

#include "cli/api_client.h"

namespace strew {
namespace {

Result<> print_upgrade(Result<Json> reply, OutputFormat format) {
  if (!reply || !reply->is_object() || format == OutputFormat::kJson) return print_reply(reply, format);
  const Json processes = get_field(*reply, "processes");
  reply->erase("processes");
  print_object(format, *reply);
  fmt::print("\n");
  print_rows(format, processes, {"role", "version", "min_cluster_version", "max_cluster_version", "count"});
  return {};
}

}  // namespace

Result<> show_upgrade_status(const Config& config, OutputFormat format) {
  return print_upgrade(ApiClient(config).get("/v1/upgrade"), format);
}

Result<> finalize_upgrade(const Config& config, OutputFormat format) {
  return print_upgrade(ApiClient(config).call("POST", "/v1/upgrade/finalize", Json::object()), format);
}

}  // namespace strew
