#include "cli/snapshot_commands.h"

#include "cli/api_client.h"
#include "cli/quantities.h"
#include "protocol/volume_name.h"

namespace strew {
namespace {

Result<Json> call_snapshot(const Config& config, const SnapshotOptions& options, const std::string& method,
                           const std::string& suffix, const Json& body) {
  // An invalid name could select another route.
  RETURN_IF_ERROR(validate_volume_reference(options.volume_name));
  RETURN_IF_ERROR(validate_name("snapshot", options.snapshot_name));
  const std::string path = fmt::format("/v1/snapshots/{}/{}{}", options.volume_name, options.snapshot_name, suffix);
  return ApiClient(config).call(method, path, body);
}

}  // namespace

Result<> create_snapshot(const Config& config, const SnapshotOptions& options, OutputFormat format) {
  const Json body = {{"name", options.snapshot_name}};
  return print_reply(ApiClient(config).call_for_volume("POST", "snapshots", options.volume_name, body), format);
}

Result<> list_snapshots(const Config& config, const SnapshotOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(Json snapshots, ApiClient(config).call_for_volume("GET", "snapshots", options.volume_name));
  for (Json& snapshot : snapshots) {
    const Json& seconds = get_field(snapshot, "created_unix_seconds");
    if (format != OutputFormat::kTable || !seconds.is_number_unsigned()) continue;
    snapshot["created"] = format_unix_time(seconds.get<uint64_t>());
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
  ASSIGN_OR_RETURN(const Json reply, call_snapshot(config, options, "POST", "/rollback", {{"force", options.force}}));
  print_object(format, {{"volume", options.volume_name},
                        {"rolled_back_to", options.snapshot_name},
                        {"export_name", get_text(reply, "export_name")}});
  return {};
}

Result<> clone_volume(const Config& config, const SnapshotOptions& options, OutputFormat format) {
  if (options.clone_name)
    return print_reply(call_snapshot(config, options, "POST", "/clones", {{"name", *options.clone_name}}), format);
  // With two arguments, the second is the name of the clone.
  RETURN_IF_ERROR(validate_volume_reference(options.volume_name));
  if (call_snapshot(config, options, "GET", "", nullptr)) {
    return make_error(ErrorCode::kInvalidArgument, "{} is a snapshot of volume {}: also give NEW_VOLUME",
                      options.snapshot_name, options.volume_name);
  }
  const std::string path = fmt::format("/v1/volumes/{}/clones", options.volume_name);
  return print_reply(ApiClient(config).call("POST", path, {{"name", options.snapshot_name}}), format);
}

}  // namespace strew
