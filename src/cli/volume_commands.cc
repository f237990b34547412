#include "cli/volume_commands.h"

#include <thread>

#include "cli/api_client.h"
#include "cli/quantities.h"
#include "protocol/volume_name.h"

namespace strew {
namespace {

constexpr Duration kRetryDelay = 200ms;
constexpr Duration kListTimeout = 3min;  // For a million volumes.

Result<Json> make_limit_fields(const VolumeOptions& options) {
  Json fields = Json::object();
  if (options.iops_limit) {
    ASSIGN_OR_RETURN(fields["iops_limit"], parse_count(replace_unlimited(*options.iops_limit), 0, UINT32_MAX));
  }
  if (options.bandwidth_limit) {
    ASSIGN_OR_RETURN(fields["bandwidth_limit_bytes"], parse_bandwidth(replace_unlimited(*options.bandwidth_limit)));
  }
  if (options.waits_without_limit) fields["waits_without_limit"] = *options.waits_without_limit;
  return fields;
}

}  // namespace

Result<> print_changed_volume(const Result<Json>& reply, OutputFormat format) {
  if (!reply || format == OutputFormat::kJson) return print_reply(reply, format);
  Json summary = Json::object();
  for (const char* name : {"name", "id", "size_bytes", "export_name", "guest_export_name", "tenant", "iops_limit",
                           "bandwidth_limit_bytes", "waits_without_limit", "parent_volume", "parent_snapshot"}) {
    const Json& value = get_field(*reply, name);
    if (!value.is_null() && value != "" && value != false) summary[name] = value;
  }
  return print_reply(summary, format);
}

Result<> create_volume(const Config& config, const VolumeOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(const uint64_t size_bytes, parse_volume_size(options.size));
  ASSIGN_OR_RETURN(Json body, make_limit_fields(options));
  body.update({{"name", options.name}, {"size_bytes", size_bytes}});
  if (options.tenant) body["tenant"] = *options.tenant;
  return print_changed_volume(ApiClient(config).call("POST", "/v1/volumes", body), format);
}

Result<> list_volumes(const Config& config, const VolumeOptions& options, OutputFormat format) {
  std::string query;
  for (const auto& [name, value] : options.list_parameters) {
    query += fmt::format("{}{}={}", query.empty() ? '?' : '&', name, escape_url_component(value));
  }
  ASSIGN_OR_RETURN(Json volumes, ApiClient(config, kListTimeout).get("/v1/volumes" + query));
  for (Json& volume : volumes) {
    if (format != OutputFormat::kTable) break;
    const auto sum_rates = [&](const char* name) -> Json {
      if (get_field(volume, "is_io_current") == false) return "unknown";
      return static_cast<uint64_t>(volume["reads"].value(name, 0.0) + volume["writes"].value(name, 0.0));
    };
    volume.update({{"iops", sum_rates("requests_per_second")}, {"bandwidth_bytes", sum_rates("bytes_per_second")}});
  }
  std::vector<std::string> columns = {
      "name",           "id",      "size_bytes",       "live_bytes",       "stored_bytes",
      "snapshot_count", "gateway", "connection_count", "is_usage_current", "iops",
      "bandwidth_bytes"};
  if (std::ranges::any_of(volumes, [](const Json& volume) { return !get_text(volume, "tenant").empty(); }))
    columns.emplace_back("tenant");
  print_rows(format, volumes, columns);
  return {};
}

Result<> show_volume(const Config& config, const VolumeOptions& options, OutputFormat format) {
  ApiClient api(config);
  return print_reply(api.call_for_volume("GET", "volumes", options.name), format);
}

Result<> resize_volume(const Config& config, const VolumeOptions& options, OutputFormat format) {
  const bool is_increment = options.size.starts_with('+');
  ASSIGN_OR_RETURN(uint64_t size_bytes, parse_volume_size(options.size.substr(is_increment ? 1 : 0)));
  ApiClient api(config);
  std::string name = options.name;
  if (is_increment) {
    ASSIGN_OR_RETURN(const Json volume, api.call_for_volume("GET", "volumes", name));
    size_bytes += get_count(volume, "size_bytes");
    name = get_text(volume, "export_name");  // Another volume may get the name meanwhile.
  }
  return print_changed_volume(api.call_for_volume("PATCH", "volumes", name, {{"size_bytes", size_bytes}}), format);
}

Result<> limit_volume(const Config& config, const VolumeOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(const Json body, make_limit_fields(options));
  if (body.empty()) return make_error(ErrorCode::kInvalidArgument, "give --iops, --bandwidth or --wait-without-limit");
  ApiClient api(config);
  return print_changed_volume(api.call_for_volume("PATCH", "volumes", options.name, body), format);
}

Result<> fence_volume(const Config& config, const VolumeOptions& options, OutputFormat format) {
  RETURN_IF_ERROR(validate_volume_reference(options.name));
  return print_changed_volume(
      ApiClient(config).call("POST", fmt::format("/v1/volumes/{}/fence", options.name), Json::object()), format);
}

Result<> rename_volume(const Config& config, const VolumeOptions& options, OutputFormat format) {
  RETURN_IF_ERROR(validate_volume_reference(options.name));
  const std::string path = fmt::format("/v1/volumes/{}/rename", options.name);
  return print_changed_volume(ApiClient(config).call("POST", path, {{"name", options.new_name}}), format);
}

Result<> assign_volume(const Config& config, const VolumeOptions& options, OutputFormat format) {
  RETURN_IF_ERROR(validate_volume_reference(options.name));
  const std::string path = fmt::format("/v1/volumes/{}/assign", options.name);
  return print_changed_volume(ApiClient(config).call("POST", path, {{"tenant", options.tenant.value_or("")}}), format);
}

Result<> flatten_volume(const Config& config, const VolumeOptions& options, OutputFormat format) {
  ApiClient api(config);
  ASSIGN_OR_RETURN(const Json volume, api.call_for_volume("GET", "volumes", options.name));
  const std::string path = "/v1/volumes/" + get_text(volume, "export_name");
  ProgressPrinter progress;
  for (auto reply_time = std::chrono::steady_clock::now();;) {
    const Result<Json> reply = api.call("POST", path + "/flatten", Json::object());
    if ((has_error(reply, ErrorCode::kUnavailable) || has_error(reply, ErrorCode::kTimeout)) &&
        std::chrono::steady_clock::now() < reply_time + ApiClient::kOutageTimeout) {
      std::this_thread::sleep_for(kRetryDelay);
      continue;
    }
    RETURN_IF_ERROR(reply);
    if (get_field(*reply, "is_complete") == true) {
      return print_changed_volume(api.get("/v1/volumes/" + get_text(*reply, "export_name")), format);
    }
    reply_time = std::chrono::steady_clock::now();
    progress.report(fmt::format("Copied {}", format_size(get_count(*reply, "copied_bytes"))));
  }
}

Result<> delete_volume(const Config& config, const VolumeOptions& options, OutputFormat format) {
  ApiClient api(config);
  const Json body = {{"force", options.force}, {"permanent", options.is_permanent}};
  ASSIGN_OR_RETURN(const Json reply, api.call_for_volume("DELETE", "volumes", options.name, body));
  Json result = {{"deleted", options.name}};
  if (const std::string entry = get_text(reply, "trash_entry"); !entry.empty()) result["trash_entry"] = entry;
  print_object(format, result);
  return {};
}

}  // namespace strew
