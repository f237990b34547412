#include "cli/config.h"

#include <absl/strings/str_split.h>
#include <toml++/toml.h>

#include <algorithm>
#include <functional>
#include <sstream>

#include "cli/key_file.h"
#include "cli/quantities.h"
#include "erasure/geometry.h"
#include "protocol/key_methods.h"
#include "runtime/linux/address.h"

namespace strew {
namespace {

constexpr uint32_t kMinMachineCount = kFragmentCount;
constexpr uint32_t kMaxMachineCount = 4096;
// toml++ destroys nested tables recursively, and only dots and brackets can nest them.
constexpr size_t kMaxDotCount = 4096;

using Texts = std::vector<std::string>;

// Binds a name to a field of one Config. A scalar is a list of one text.
struct Setting {
  std::string_view name;
  std::function<Result<>(const Texts&)> assign;
  std::function<std::string()> format_toml;
  bool is_list = false;
};

std::string quote_string(const std::string& text) {
  std::ostringstream stream;
  stream << toml::toml_formatter(toml::value<std::string>(text), toml::format_flags::allow_unicode_strings);
  return stream.str();
}

template <typename T, typename Parse, typename Format>
Setting bind_scalar(std::string_view name, T& field, Parse parse, Format format) {
  return {name,
          [&field, parse](const Texts& texts) -> Result<> {
            ASSIGN_OR_RETURN(field, parse(texts.front()));
            return {};
          },
          [&field, format] { return format(field); }};
}

Setting bind_count(std::string_view name, uint32_t& field, uint32_t minimum, uint32_t maximum) {
  return bind_scalar(
      name, field, [=](std::string_view text) { return parse_count(text, minimum, maximum); },
      [](uint32_t count) { return std::to_string(count); });
}

Setting bind_duration(std::string_view name, Duration& field, Duration minimum = 1ms) {
  const auto parse = [=](std::string_view text) -> Result<Duration> {
    ASSIGN_OR_RETURN(const Duration duration, parse_duration(text));
    if (duration < minimum)
      return make_error(ErrorCode::kInvalidArgument, "'{}' is less than {}", text, format_duration(minimum));
    return duration;
  };
  return bind_scalar(name, field, parse, [](Duration duration) { return quote_string(format_duration(duration)); });
}

Setting bind_size(std::string_view name, uint64_t& field, uint64_t minimum) {
  const auto parse = [=](std::string_view text) -> Result<uint64_t> {
    ASSIGN_OR_RETURN(const uint64_t size_bytes, name.ends_with("bandwidth") ? parse_bandwidth(text) : parse_size(text));
    if (size_bytes >= minimum) return size_bytes;
    return make_error(ErrorCode::kInvalidArgument, "'{}' is less than {}", text, format_size(minimum));
  };
  return bind_scalar(name, field, parse,
                     [](uint64_t size_bytes) { return quote_string(format_exact_size(size_bytes)); });
}

// Without choices, any text is valid.
Setting bind_text(std::string_view name, std::string& field, const Texts& choices = {}) {
  const auto parse = [=](const std::string& text) -> Result<std::string> {
    if (choices.empty() || std::ranges::count(choices, text) > 0) return text;
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not one of {}", text, fmt::join(choices, ", "));
  };
  return bind_scalar(name, field, parse, quote_string);
}

Setting bind_code(std::string_view name, Code& field) {
  const auto parse = [](const std::string& text) -> Result<Code> {
    if (text == "clay") return Code::kClay;
    if (text == "reed-solomon") return Code::kReedSolomon;
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not one of clay, reed-solomon", text);
  };
  return bind_scalar(name, field, parse,
                     [](Code code) { return quote_string(code == Code::kClay ? "clay" : "reed-solomon"); });
}

Setting bind_encryption(std::string_view name, Encryption& field) {
  static constexpr std::array<std::string_view, 3> kNames{"remote", "always", "never"};
  const auto parse = [](const std::string& text) -> Result<Encryption> {
    const auto* const found = std::ranges::find(kNames, text);
    if (found != kNames.end()) return static_cast<Encryption>(found - kNames.begin());
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not one of {}", text, fmt::join(kNames, ", "));
  };
  return bind_scalar(name, field, parse, [](Encryption encryption) {
    return quote_string(std::string(kNames[std::to_underlying(encryption)]));
  });
}

Setting bind_ciphertext_transport(std::string_view name, bool& has_double_encryption) {
  const auto parse = [](const std::string& text) -> Result<bool> {
    if (text == "authenticated" || text == "encrypted") return text == "encrypted";
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not one of authenticated, encrypted", text);
  };
  return bind_scalar(name, has_double_encryption, parse,
                     [](bool is_encrypted) { return quote_string(is_encrypted ? "encrypted" : "authenticated"); });
}

Setting bind_addresses(std::string_view name, Texts& field,
                       Result<Address> (*parse)(std::string_view) = parse_address) {
  const auto assign = [&field, parse](const Texts& texts) -> Result<> {
    for (const std::string& text : texts) RETURN_IF_ERROR(parse(text));
    field = texts;
    return {};
  };
  const auto format = [&field] {
    Texts quoted;
    std::ranges::transform(field, std::back_inserter(quoted), quote_string);
    return fmt::format("[{}]", fmt::join(quoted, ", "));
  };
  return {name, assign, format, true};
}

// The one table of settings, grouped by section.
std::vector<Setting> bind_settings(Config& config) {
  return {
      bind_text("cluster.key_file", config.key_file),
      bind_addresses("cluster.controller_addresses", config.controller_addresses),
      bind_addresses("cluster.api_addresses", config.api_addresses),
      bind_addresses("cluster.etcd_endpoints", config.etcd_endpoints, parse_http_endpoint),
      bind_encryption("cluster.encryption", config.cluster_key.encryption),
      bind_ciphertext_transport("cluster.ciphertext_transport", config.cluster_key.has_double_encryption),
      bind_text("cluster.log_level", config.log_level, {"debug", "info", "warning", "error"}),
      bind_count("cluster.busy_poll_us", config.busy_poll_us, 0, 10'000),
      bind_count("controller.initial_machine_count", config.controller.initial_machine_count, kMinMachineCount,
                 kMaxMachineCount),
      bind_count("controller.ranges_per_disk", config.controller.placement.ranges_per_disk, 1, 100'000),
      bind_duration("controller.suspect_timeout", config.controller.suspect_timeout),
      bind_duration("controller.disk_grace_period", config.controller.disk_grace_period),
      bind_duration("controller.machine_grace_period", config.controller.machine_grace_period),
      bind_duration("controller.rebalance_delay", config.controller.placement.rebalance_delay),
      bind_duration("controller.scrub_period", config.controller.placement.scrub_period),
      bind_duration("controller.trash_retention", config.controller.trash_retention, 0s),
      bind_code("gateway.code", config.gateway.chunk_client.code),
      bind_duration("gateway.merge_age", config.gateway.volume.merge_age),
      bind_size("gateway.merge_bandwidth", config.gateway.volume.merge_bytes_per_second, 0),
      bind_count("gateway.commit_interval_us", config.gateway.volume.journal.commit_interval_us, 0, 10'000),
      bind_size("gateway.max_low_rate_batch", config.gateway.volume.journal.max_low_rate_data_bytes, 0),
      bind_count("gateway.extra_polls", config.gateway_extra_poll_count, 0, 64),
      bind_count("gateway.bulk_threads", config.gateway.bulk_thread_count, 0, kMaxBulkThreadCount),
      bind_count("gateway.copy_threads", config.gateway_copy_thread_count, 0, 64),
      bind_count("gateway.spare_capacity_percent", config.gateway.chunk_client.spare_capacity_percent, 0, 99),
      bind_duration("gateway.idle_timeout", config.gateway.volume.idle_timeout),
      bind_count("gateway.threads", config.gateway_thread_count, 1, 64),
      bind_duration("gateway.write_timeout", config.gateway.write_timeout),
      bind_duration("gateway.read_timeout", config.gateway.read_timeout),
      bind_size("gateway.index_memory", config.gateway.volume.index_memory_bytes, kMiB),
      bind_size("gateway.cache_memory", config.gateway.volume.cache_memory_bytes, 0),
      bind_size("gateway.memory", config.gateway_memory_bytes, 0),
      bind_text("tls.ca_file", config.server_files.ca_file),
      bind_text("tls.certificate_file", config.server_files.certificate_file),
      bind_text("tls.private_key_file", config.server_files.private_key_file),
      bind_text("etcd.ca_file", config.etcd_files.ca_file),
      bind_text("etcd.certificate_file", config.etcd_files.certificate_file),
      bind_text("etcd.private_key_file", config.etcd_files.private_key_file),
      bind_count("node.bulk_threads", config.node.bulk_thread_count, 0, kMaxBulkThreadCount),
      bind_count("node.latency_threads", config.node.latency_thread_count, 0, kMaxLatencyThreadCount),
      bind_count("local.machines", config.local.machine_count, kMinMachineCount, kMaxMachineCount),
      bind_count("local.disks_per_machine", config.local.disks_per_machine, 1, 64),
      bind_size("local.disk_size", config.local.disk_size_bytes, 16 * kMiB),
      bind_count("local.gateways", config.local.gateway_count, 1, 256),
      bind_count("local.added_machines", config.local.added_machine_count, 0, kMaxMachineCount),
      bind_count("local.racks", config.local.rack_count, 0, kMaxMachineCount),
      bind_count("local.base_port", config.local.base_port, 1024, 65535),
      bind_text("local.node_transport", config.local.node_transport, {"tcp", "unix"}),
      bind_text("local.nbd_transport", config.local.nbd_transport, {"tcp", "unix", "tls"}),
  };
}

Result<Setting> find_setting(Config& config, std::string_view name) {
  const std::vector<Setting> settings = bind_settings(config);
  std::vector<std::string_view> names;
  for (const Setting& setting : settings) {
    if (setting.name == name) return setting;
    names.push_back(setting.name);
  }
  return make_error(ErrorCode::kInvalidArgument, "unknown setting '{}'; the settings are {}", name,
                    fmt::join(names, ", "));
}

Result<> assign_setting(const Setting& setting, const Texts& texts) {
  const Result<> result = setting.assign(texts);
  if (!result) return make_error(ErrorCode::kInvalidArgument, "{}: {}", setting.name, result.error().message);
  return {};
}

std::optional<Texts> convert_value(const toml::node& value, bool is_list) {
  if (!is_list) {
    if (value.is_string()) return Texts{value.as_string()->get()};
    if (value.is_integer()) return Texts{std::to_string(value.as_integer()->get())};
    return std::nullopt;
  }
  if (!value.is_array()) return std::nullopt;
  Texts texts;
  for (const toml::node& element : *value.as_array()) {
    if (!element.is_string()) return std::nullopt;
    texts.push_back(element.as_string()->get());
  }
  return texts;
}

Result<> apply_value(Config& config, std::string_view name, const toml::node& value) {
  ASSIGN_OR_RETURN(const Setting setting, find_setting(config, name));
  const std::optional<Texts> texts = convert_value(value, setting.is_list);
  if (texts) return assign_setting(setting, *texts);
  return make_error(ErrorCode::kInvalidArgument, "{} must be {}", name,
                    setting.is_list ? "an array of strings" : "a string or an integer");
}

Result<toml::table> parse_toml(std::string_view text, std::string_view source_name) {
  if (std::cmp_greater(std::ranges::count(text, '.'), kMaxDotCount)) {
    return make_error(ErrorCode::kInvalidArgument, "{} has more than {} dots", source_name, kMaxDotCount);
  }
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}", source_name, error.source().begin.line,
                      error.description());
  }
}

}  // namespace

Result<Config> parse_config(std::string_view text, std::string_view source_name) {
  ASSIGN_OR_RETURN(const toml::table document, parse_toml(text, source_name));
  std::vector<std::pair<std::string, const toml::node*>> values;
  for (const auto& [section_name, section] : document) {
    if (!section.is_table()) {
      values.emplace_back(section_name.str(), &section);
      continue;
    }
    for (const auto& [key, value] : *section.as_table()) {
      values.emplace_back(fmt::format("{}.{}", section_name.str(), key.str()), &value);
    }
  }
  Config config;
  for (const auto& [name, value] : values) {
    if (const Result<> result = apply_value(config, name, *value); !result) {
      return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}", source_name, value->source().begin.line,
                        result.error().message);
    }
  }
  if (config.controller_addresses.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{}: cluster.controller_addresses is not set", source_name);
  }
  return config;
}

Result<> load_cluster_keys(Config& config) {
  ASSIGN_OR_RETURN(const KeySet keys, read_key_file(config.directory / config.key_file));
  config.key_ring = std::make_shared<KeyRing>(keys, get_gateway_key_policy());
  config.cluster_key.ring = config.key_ring.get();
  return {};
}

Result<Config> load_config(const Path& path, const std::string& api_token) {
  ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
  ASSIGN_OR_RETURN(Config config, parse_config(text, path.native()));
  config.directory = path.parent_path();
  config.api_token = api_token;
  config.key_status = load_cluster_keys(config);
  if (api_token.empty()) RETURN_IF_ERROR(Result<>(config.key_status));
  if (config.cluster_key.get_keys().gateway_key_id != GatewayKeyId{}) {
    config.key_status =
        make_error(ErrorCode::kPermissionDenied, "{} is a gateway key, and this needs the cluster key{}",
                   config.key_file, api_token.empty() ? ", or for most commands a token in STREW_TOKEN" : "");
  } else if (!config.key_status) {
    config.key_status.error().message.insert(0, "this command needs the cluster key, and not only a token: ");
  }
  return config;
}

std::string format_config(Config config) {
  Config defaults;
  const std::vector<Setting> settings = bind_settings(config);
  const std::vector<Setting> default_settings = bind_settings(defaults);
  std::string text = "# The settings of a Strew cluster. A line in a comment shows a default.\n";
  std::string_view previous_section;
  for (size_t index = 0; index < settings.size(); ++index) {
    const std::string_view name = settings[index].name;
    const std::string_view section = name.substr(0, name.find('.'));
    const bool is_local = section == "local";
    if (is_local && config.local.base_port == 0) continue;
    if (name == "local.added_machines" && config.local.added_machine_count == 0) continue;  // Earlier releases lack it.
    if (std::exchange(previous_section, section) != section) text += fmt::format("\n[{}]\n", section);
    const std::string value = settings[index].format_toml();
    // The shape of a local cluster must not follow a later change of the defaults.
    const bool is_comment = !is_local && value == default_settings[index].format_toml();
    text += fmt::format("{}{} = {}\n", is_comment ? "# " : "", name.substr(section.size() + 1), value);
  }
  return text;
}

Result<> apply_setting(Config& config, std::string_view name, const std::string& text) {
  ASSIGN_OR_RETURN(const Setting setting, find_setting(config, name));
  return assign_setting(setting, setting.is_list ? Texts(absl::StrSplit(text, ',')) : Texts{text});
}

}  // namespace strew
