#include "cli/cluster_commands.h"

#include <thread>

#include "cli/api_client.h"
#include "cli/key_file.h"
#include "cli/quantities.h"

namespace strew {
namespace {

constexpr Duration kWatchInterval = 1s;
constexpr uint16_t kControllerPort = 7700;
constexpr uint16_t kApiPort = 7701;
constexpr uint16_t kEtcdPort = 2379;

Result<Json> make_limit_fields(const VolumeOptions& options) {
  Json fields = Json::object();
  if (options.iops_limit) {
    ASSIGN_OR_RETURN(fields["iops_limit"], parse_count(*options.iops_limit, 0, UINT32_MAX));
  }
  if (options.bandwidth_limit) {
    ASSIGN_OR_RETURN(fields["bandwidth_limit_bytes"], parse_size(*options.bandwidth_limit));
  }
  return fields;
}

std::string join_addresses(const std::vector<std::string>& hosts, uint16_t port, std::string_view scheme = "") {
  std::string text;
  for (const std::string& host : hosts) text += fmt::format("{}{}{}:{}", text.empty() ? "" : ",", scheme, host, port);
  return text;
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
  print_rows(
      format, volumes,
      {"name", "id", "size_bytes", "live_bytes", "stored_bytes", "snapshot_count", "gateway", "connection_count"});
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
  if (body.empty()) return make_error(ErrorCode::kInvalidArgument, "give --iops, --bandwidth or both");
  ApiClient api(config);
  return print_reply(api.call_for_volume("PATCH", "volumes", options.name, body), format);
}

Result<> delete_volume(const Config& config, const VolumeOptions& options, OutputFormat format) {
  ApiClient api(config);
  RETURN_IF_ERROR(api.call_for_volume("DELETE", "volumes", options.name, {{"force", options.force}}));
  print_object(format, {{"deleted", options.name}});
  return {};
}

Result<> list_disks(const Config& config, OutputFormat format) {
  ASSIGN_OR_RETURN(const Json disks, ApiClient(config).get("/v1/disks"));
  print_rows(format, disks,
             {"id", "machine", "state", "weight", "capacity_bytes", "used_bytes", "repair_read_bytes",
              "repair_written_bytes", "path"});
  return {};
}

Result<> show_status(const Config& config, OutputFormat format) {
  return print_reply(ApiClient(config).get("/v1/status"), format);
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

Result<> initialize_cluster(const InitOptions& options, OutputFormat format) {
  Config config;
  const std::vector<std::string>& hosts = options.controller_hosts;
  RETURN_IF_ERROR(apply_setting(config, "cluster.controller_addresses", join_addresses(hosts, kControllerPort)));
  RETURN_IF_ERROR(apply_setting(config, "cluster.api_addresses", join_addresses(hosts, kApiPort)));
  RETURN_IF_ERROR(apply_setting(config, "cluster.etcd_endpoints",
                                options.etcd_endpoints.empty()
                                    ? join_addresses(hosts, kEtcdPort, "https://")
                                    : fmt::format("{}", fmt::join(options.etcd_endpoints, ","))));
  RETURN_IF_ERROR(apply_setting(config, "controller.initial_machine_count", options.machine_count));
  ASSIGN_OR_RETURN(const Path directory, create_directory_tree(options.directory));
  const Path config_path = directory / kConfigFileName;
  if (is_present(config_path)) return make_error(ErrorCode::kAlreadyExists, "{} already exists", config_path.native());
  RETURN_IF_ERROR(create_key_file(directory / config.key_file));
  RETURN_IF_ERROR(write_text_file(config_path, format_config(config)));
  print_object(format, {{"config", config_path}, {"key_file", directory / config.key_file}});
  return {};
}

}  // namespace strew
