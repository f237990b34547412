#include "cli/snapshot_commands.h"

#include <fmt/chrono.h>

#include "cli/api_client.h"

namespace strew {
namespace {

// The server decodes a path before it splits it, and the HTTP client resolves dot segments.
Result<std::string> append_name(const std::string& path, std::string_view kind, const std::string& name) {
  if (!name.empty() && !name.starts_with('.') && !name.contains('/')) return path + '/' + escape_url_component(name);
  return make_error(ErrorCode::kInvalidArgument, "{} name {} is empty, starts with '.' or contains '/'", kind,
                    serialize_json(name));
}

Result<Json> call_volume(const Config& config, const SnapshotOptions& options, const std::string& method,
                         const Json& body = nullptr) {
  ASSIGN_OR_RETURN(const std::string path, append_name("/v1/snapshots", "volume", options.volume_name));
  return ApiClient(config).call(method, path, body);
}

Result<Json> call_snapshot(const Config& config, const SnapshotOptions& options, const std::string& method,
                           const std::string& suffix, const Json& body) {
  ASSIGN_OR_RETURN(const std::string volume_path, append_name("/v1/snapshots", "volume", options.volume_name));
  ASSIGN_OR_RETURN(const std::string path, append_name(volume_path, "snapshot", options.snapshot_name));
  return ApiClient(config).call(method, path + suffix, body);
}

}  // namespace

Result<> create_snapshot(const Config& config, const SnapshotOptions& options, OutputFormat format) {
  return print_reply(call_volume(config, options, "POST", {{"name", options.snapshot_name}}), format);
}

Result<> list_snapshots(const Config& config, const SnapshotOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(Json snapshots, call_volume(config, options, "GET"));
  for (Json& snapshot : snapshots) {
    const Json& seconds = get_field(snapshot, "created_unix_seconds");
    if (format != OutputFormat::kTable || !seconds.is_number_unsigned()) continue;
    snapshot["created"] = fmt::format("{:%FT%TZ}", fmt::gmtime(std::time_t{seconds.get<uint32_t>()}));
  }
  print_rows(format, snapshots, {"name", "created", "size_bytes", "live_bytes", "clone_count"});
  return {};
}

Result<> delete_snapshot(const Config& config, const SnapshotOptions& options, OutputFormat format) {
  RETURN_IF_ERROR(call_snapshot(config, options, "DELETE", "", nullptr));
  print_object(format, {{"volume", options.volume_name}, {"deleted", options.snapshot_name}});
  return {};
}

Result<> roll_back_volume(const Config& config, const SnapshotOptions& options, OutputFormat format) {
  RETURN_IF_ERROR(call_snapshot(config, options, "POST", "/rollback", Json::object()));
  print_object(format, {{"volume", options.volume_name}, {"rolled_back_to", options.snapshot_name}});
  return {};
}

Result<> clone_volume(const Config& config, const SnapshotOptions& options, OutputFormat format) {
  return print_reply(call_snapshot(config, options, "POST", "/clones", {{"name", options.clone_name}}), format);
}

}  // namespace strew
