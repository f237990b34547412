#include "cli/key_commands.h"

#include <absl/strings/numbers.h>

#include <ranges>
#include <thread>

#include "cli/api_client.h"
#include "cli/certificates.h"
#include "cli/key_file.h"

namespace strew {
namespace {

// A process reads its key file every second, and then reports it.
constexpr Duration kKeyReportTimeout = 10s;
constexpr Duration kKeyReportPollInterval = 250ms;
constexpr size_t kMaxNamedKeyUserCount = 10;

std::string describe_key_id(const Secret& key) { return fmt::format("{:08x}", compute_key_id(key)); }

std::string join_first_names(const std::vector<std::string>& names) {
  const size_t omitted_count = names.size() - std::min(names.size(), kMaxNamedKeyUserCount);
  return fmt::format("{}{}", fmt::join(names | std::views::take(kMaxNamedKeyUserCount), ", "),
                     omitted_count > 0 ? fmt::format(" and {} more", omitted_count) : "");
}

std::vector<std::string> list_texts(const Json& values, const std::string& prefix = "") {
  std::vector<std::string> texts;
  for (const Json& value : values) texts.push_back(prefix + (value.is_string() ? value.get<std::string>() : ""));
  return texts;
}

// Returns the reply of /v1/keys once every process has key in one of the fields.
Result<Json> wait_for_processes(const Config& config, const Secret& key, const std::vector<std::string>& field_names) {
  ApiClient api(config);
  const std::string id = describe_key_id(key);
  for (const auto deadline = std::chrono::steady_clock::now() + kKeyReportTimeout;;) {
    ASSIGN_OR_RETURN(Json status, api.get("/v1/keys"));
    std::vector<std::string> names;
    for (const Json& group : get_field(status, "processes")) {
      if (std::ranges::any_of(field_names, [&](const std::string& name) { return get_text(group, name) == id; }))
        continue;
      std::ranges::move(list_texts(get_field(group, "names"), get_text(group, "role") + " "),
                        std::back_inserter(names));
    }
    if (names.empty()) return status;
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_error(ErrorCode::kConflict, "{} must first get the current {}, or start: see `strew key status`",
                        join_first_names(names), config.key_file);
    }
    std::this_thread::sleep_for(kKeyReportPollInterval);
  }
}

// An outdated key file would replace the cluster's keys when it is copied. Controllers report their keys at once, and a
// silent one is not judged, so that the rotation can exclude its machine.
Result<> check_controllers_have_only(const Config& config, const Secret& key) {
  ASSIGN_OR_RETURN(const Json status, ApiClient(config).get("/v1/keys"));
  for (const Json& group : get_field(status, "processes")) {
    const std::string active_id = get_text(group, "active_key");
    if (get_text(group, "role") != "controller" || active_id == "unknown") continue;
    if (active_id == describe_key_id(key) && get_text(group, "other_key").empty()) continue;
    return make_error(ErrorCode::kConflict,
                      "{} differs from that of {}: copy the current file first, and see `strew key status`",
                      config.key_file, join_first_names(list_texts(get_field(group, "names"), "controller ")));
  }
  return {};
}

// A member that this machine cannot reach at all is not judged.
Result<> check_etcd_accepts(const Config& config, const Secret& key) {
  Config retired_config = config;
  retired_config.cluster_key = {key};
  ASSIGN_OR_RETURN(const auto current_credentials, load_etcd_client_credentials(config));
  ASSIGN_OR_RETURN(const auto retired_credentials, load_etcd_client_credentials(retired_config));
  for (const std::string& endpoint : config.etcd_endpoints) {
    const HttpRequest request{.url = endpoint + "/version", .timeout = 2s};
    if (HttpClient(retired_credentials).send(request) || !HttpClient(current_credentials).send(request)) continue;
    return make_error(ErrorCode::kConflict,
                      "etcd member {} still needs the previous key: run `strew etcd-certificate` there, and restart it",
                      endpoint);
  }
  return {};
}

Result<> replace_keys(const Config& config, const KeySet& keys, std::string_view next_step, OutputFormat format) {
  const Path path = config.directory / config.key_file;
  std::error_code error;
  RETURN_IF_ERROR(write_key_file(std::filesystem::canonical(path, error), keys));
  print_object(format, {{"key_file", path},
                        {"active_key", describe_key_id(keys.active)},
                        {"other_key", keys.other ? describe_key_id(*keys.other) : ""}});
  fmt::print(stderr,
             "Copy the key file to every machine, write each gateway key and etcd's certificates again, and {}.\n",
             next_step);
  return {};
}

Result<> check_nvme_hosts(const Json& status) {
  if (const auto nqns = list_texts(get_field(status, "nvme_hosts_with_previous_secrets")); !nqns.empty()) {
    return make_error(ErrorCode::kConflict,
                      "NVMe host {} is connected with a secret from the previous key, and would lose its disks at its "
                      "next reconnect: write the new one to /sys/class/nvme/*/dhchap_secret, as in docs/nvme.md",
                      join_first_names(nqns));
  }
  if (const auto names = list_texts(get_field(status, "silent_nvme_gateways")); !names.empty()) {
    return make_error(ErrorCode::kConflict, "gateway {} has not reported the secrets of its NVMe hosts: try again",
                      join_first_names(names));
  }
  return {};
}

}  // namespace

Result<> add_cluster_key(const Config& config, OutputFormat format) {
  const KeySet keys = config.cluster_key.get_keys();
  if (keys.other) {
    return make_error(ErrorCode::kConflict, "a rotation is in progress: its next step is `strew key {}`",
                      keys.is_other_next ? "activate" : "retire");
  }
  RETURN_IF_ERROR(check_controllers_have_only(config, keys.active));
  return replace_keys(config, {keys.active, generate_key(), /*is_other_next=*/true}, "run `strew key activate`",
                      format);
}

Result<> activate_cluster_key(const Config& config, bool force, OutputFormat format) {
  const KeySet keys = config.cluster_key.get_keys();
  if (!keys.other || !keys.is_other_next) {
    return make_error(ErrorCode::kConflict, "{} has no next key: run `strew key {}`", config.key_file,
                      keys.other ? "retire" : "add");
  }
  if (!force) RETURN_IF_ERROR(wait_for_processes(config, *keys.other, {"active_key", "other_key"}));
  return replace_keys(config, {*keys.other, keys.active}, "run `strew key retire`", format);
}

Result<> retire_cluster_key(const Config& config, bool force, OutputFormat format) {
  const KeySet keys = config.cluster_key.get_keys();
  if (!keys.other || keys.is_other_next) {
    return make_error(ErrorCode::kConflict, "{} has no previous key: run `strew key {}`", config.key_file,
                      keys.other ? "activate" : "add");
  }
  if (!force) {
    ASSIGN_OR_RETURN(const Json status, wait_for_processes(config, keys.active, {"active_key"}));
    if (const auto names = list_texts(get_field(status, "volumes_with_previous_credentials")); !names.empty()) {
      return make_error(ErrorCode::kConflict,
                        "volume {} has credentials from the previous key: replace them, or repeat `strew volume "
                        "attach` and install its secrets",
                        join_first_names(names));
    }
    RETURN_IF_ERROR(check_nvme_hosts(status));
    RETURN_IF_ERROR(check_etcd_accepts(config, keys.active));
  }
  return replace_keys(config, {keys.active}, "back it up", format);
}

Result<> show_key_status(const Config& config, OutputFormat format) {
  ASSIGN_OR_RETURN(Json status, ApiClient(config).get("/v1/keys"));
  if (!status.is_object() || format == OutputFormat::kJson) return print_reply(status, format);
  Json processes = get_field(status, "processes");
  for (Json& group : processes) {
    if (group.is_object()) group["names"] = join_first_names(list_texts(get_field(group, "names")));
  }
  print_rows(format, processes, {"role", "active_key", "other_key", "count", "names"});
  if (const auto names = list_texts(get_field(status, "volumes_with_previous_credentials")); !names.empty()) {
    fmt::print("\nVolumes with credentials from the previous key: {}\n", join_first_names(names));
  }
  if (const auto nqns = list_texts(get_field(status, "nvme_hosts_with_previous_secrets")); !nqns.empty()) {
    fmt::print("\nNVMe hosts that are connected with the previous key: {}\n", join_first_names(nqns));
  }
  if (const size_t disk_count = get_field(status, "disks_with_retired_key").size(); disk_count > 0) {
    fmt::print("\nDisks that have not yet erased the wrapping by a retired key: {}\n", disk_count);
  }
  if (get_field(status, "gateway_keys").empty()) return {};
  fmt::print("\n");
  print_rows(format, get_field(status, "gateway_keys"), {"name", "id", "is_revoked"});
  return {};
}

Result<> write_gateway_key(const Config& config, const KeyOptions& options, OutputFormat format) {
  // It may be this machine's only copy of the cluster key.
  if (const Result<KeySet> existing = read_key_file(options.path);
      is_present(options.path) && (!existing || existing->gateway_key_id == GatewayKeyId{})) {
    return make_error(ErrorCode::kAlreadyExists, "{} exists, and is not a gateway key", options.path);
  }
  ASSIGN_OR_RETURN(Json reply, ApiClient(config).call("POST", "/v1/gateway-keys", {{"name", options.gateway_name}}));
  uint32_t id = 0;
  if (!absl::SimpleHexAtoi(get_text(reply, "id"), &id) || id == 0) {
    return make_error(ErrorCode::kUnavailable, "the controller's reply has no valid id");
  }
  KeySet keys = config.cluster_key.get_keys();
  keys.gateway_key_id = GatewayKeyId{id};
  keys.active = derive_gateway_key(keys.active, keys.gateway_key_id);
  if (keys.other) keys.other = derive_gateway_key(*keys.other, keys.gateway_key_id);
  RETURN_IF_ERROR(write_key_file(options.path, keys));
  reply["file"] = options.path;
  return print_reply(reply, format);
}

Result<> revoke_gateway_key(const Config& config, const KeyOptions& options, OutputFormat format) {
  return print_reply(ApiClient(config).call("DELETE", "/v1/gateway-keys/" + escape_url_component(options.gateway_name)),
                     format);
}

}  // namespace strew
