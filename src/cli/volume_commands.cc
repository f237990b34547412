#include "cli/volume_commands.h"

#include "cli/api_client.h"
#include "cli/quantities.h"
#include "protocol/volume_name.h"

namespace strew {
namespace {

Result<Json> make_limit_fields(const VolumeOptions& options) {
  Json fields = Json::object();
  if (options.iops_limit) {
    ASSIGN_OR_RETURN(fields["iops_limit"], parse_count(*options.iops_limit, 0, UINT32_MAX));
  }
  if (options.bandwidth_limit) {
    ASSIGN_OR_RETURN(fields["bandwidth_limit_bytes"], parse_bandwidth(*options.bandwidth_limit));
  }
  if (options.waits_without_limit) fields["waits_without_limit"] = *options.waits_without_limit;
  return fields;
}

}  // namespace

Result<> create_volume(const Config& config, const VolumeOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(const uint64_t size_bytes, parse_size(options.size));
  ASSIGN_OR_RETURN(Json body, make_limit_fields(options));
  body.update({{"name", options.name}, {"size_bytes", size_bytes}});
  return print_reply(ApiClient(config).call("POST", "/v1/volumes", body), format);
}

Result<> list_volumes(const Config& config, OutputFormat format) {
  ASSIGN_OR_RETURN(const Json volumes, ApiClient(config).get("/v1/volumes"));
  print_rows(format, volumes,
             {"name", "id", "size_bytes", "live_bytes", "stored_bytes", "snapshot_count", "gateway", "connection_count",
              "is_usage_current"});
  return {};
}

Result<> show_volume(const Config& config, const VolumeOptions& options, OutputFormat format) {
  ApiClient api(config);
  return print_reply(api.call_for_volume("GET", "volumes", options.name), format);
}

Result<> resize_volume(const Config& config, const VolumeOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(const uint64_t size_bytes, parse_size(options.size));
  ApiClient api(config);
  return print_reply(api.call_for_volume("PATCH", "volumes", options.name, {{"size_bytes", size_bytes}}), format);
}

Result<> limit_volume(const Config& config, const VolumeOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(const Json body, make_limit_fields(options));
  if (body.empty()) return make_error(ErrorCode::kInvalidArgument, "give --iops, --bandwidth or --wait-without-limit");
  ApiClient api(config);
  return print_reply(api.call_for_volume("PATCH", "volumes", options.name, body), format);
}

Result<> fence_volume(const Config& config, const VolumeOptions& options, OutputFormat format) {
  RETURN_IF_ERROR(validate_volume_reference(options.name));
  return print_reply(ApiClient(config).call("POST", fmt::format("/v1/volumes/{}/fence", options.name), Json::object()),
                     format);
}

Result<> delete_volume(const Config& config, const VolumeOptions& options, OutputFormat format) {
  ApiClient api(config);
  RETURN_IF_ERROR(api.call_for_volume("DELETE", "volumes", options.name, {{"force", options.force}}));
  print_object(format, {{"deleted", options.name}});
  return {};
}

}  // namespace strew
