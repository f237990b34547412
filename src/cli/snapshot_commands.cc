#include "cli/snapshot_commands.h"

#include <absl/strings/str_split.h>

#include "cli/api_client.h"
#include "cli/quantities.h"
#include "cli/volume_commands.h"
#include "protocol/volume_name.h"

namespace strew {
namespace {

// An invalid name could select another route.
Result<> validate_volume_group(const std::string& text) {
  for (const std::string& name : std::vector<std::string>(absl::StrSplit(text, kGroupSeparator)))
    RETURN_IF_ERROR(validate_volume_reference(name));
  return {};
}

Json add_creation_time(Json snapshot, OutputFormat format) {
  if (format == OutputFormat::kTable)
    snapshot["created"] = format_unix_time(get_count(snapshot, "created_unix_seconds"));
  return snapshot;
}

Result<Json> call_snapshot(const Config& config, const SnapshotOptions& options, const std::string& method,
                           const std::string& suffix, const Json& body) {
  RETURN_IF_ERROR(validate_volume_group(options.volume_name));
  RETURN_IF_ERROR(validate_name("snapshot", options.snapshot_name));
  const std::string path = fmt::format("/v1/snapshots/{}/{}{}", options.volume_name, options.snapshot_name, suffix);
  return ApiClient(config).call(method, path, body);
}

}  // namespace

Result<> create_snapshot(const Config& config, const SnapshotOptions& options, OutputFormat format) {
  const Json body = {{"name", options.snapshot_name}};
  RETURN_IF_ERROR(validate_volume_group(options.volume_name));
  ASSIGN_OR_RETURN(const Json reply, ApiClient(config).call("POST", "/v1/snapshots/" + options.volume_name, body));
  if (!reply.contains("snapshots")) return print_reply(add_creation_time(reply, format), format);
  if (format == OutputFormat::kJson) return print_reply(reply, format);
  Json rows = Json::array();
  for (const Json& snapshot : reply.at("snapshots")) rows.push_back(add_creation_time(snapshot, format));
  print_rows(format, rows, {"volume", "name", "created", "size_bytes", "live_bytes"});
  return {};
}

Result<> list_snapshots(const Config& config, const SnapshotOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(Json snapshots, ApiClient(config).call_for_volume("GET", "snapshots", options.volume_name));
  for (Json& snapshot : snapshots) snapshot = add_creation_time(snapshot, format);
  print_rows(format, snapshots,
             {"name", "created", "size_bytes", "live_bytes", "clone_count", "group_size", "is_damaged"});
  return {};
}

Result<> delete_snapshot(const Config& config, const SnapshotOptions& options, OutputFormat format) {
  RETURN_IF_ERROR(call_snapshot(config, options, "DELETE", "", nullptr));
  print_object(format, {{"volume", options.volume_name}, {"deleted", options.snapshot_name}});
  return {};
}

Result<> roll_back_volume(const Config& config, const SnapshotOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(const Json reply, call_snapshot(config, options, "POST", "/rollback", {{"force", options.force}}));
  Json rows = Json::array();
  for (const Json& snapshot : reply.value("snapshots", Json::array({reply}))) {
    rows.push_back({{"volume", reply.contains("snapshots") ? get_text(snapshot, "volume") : options.volume_name},
                    {"rolled_back_to", options.snapshot_name},
                    {"export_name", get_text(snapshot, "export_name")}});
  }
  print_object(format, rows.size() == 1 ? rows.front() : Json{{"volumes", rows}});
  return {};
}

Result<> clone_volume(const Config& config, const SnapshotOptions& options, OutputFormat format) {
  Json body = {{"name", options.clone_name.value_or(options.snapshot_name)}};
  if (options.clone_tenant) body["tenant"] = *options.clone_tenant;
  if (options.clone_name) return print_changed_volume(call_snapshot(config, options, "POST", "/clones", body), format);
  // With two arguments, the second is the name of the clone.
  RETURN_IF_ERROR(validate_volume_reference(options.volume_name));
  if (call_snapshot(config, options, "GET", "", nullptr)) {
    return make_error(ErrorCode::kInvalidArgument, "{} is a snapshot of volume {}: also give NEW_VOLUME",
                      options.snapshot_name, options.volume_name);
  }
  const std::string path = fmt::format("/v1/volumes/{}/clones", options.volume_name);
  return print_changed_volume(ApiClient(config).call("POST", path, body), format);
}

}  // namespace strew
