#include "cli/init_command.h"

#include <fmt/ranges.h>

#include "cli/config.h"
#include "cli/key_file.h"

namespace strew {
namespace {

constexpr uint16_t kControllerPort = 7700;
constexpr uint16_t kApiPort = 7701;
constexpr uint16_t kEtcdPort = 2379;

std::string join_addresses(const std::vector<std::string>& hosts, uint16_t port, std::string_view scheme = "") {
  std::string text;
  for (const std::string& host : hosts) text += fmt::format("{}{}{}:{}", text.empty() ? "" : ",", scheme, host, port);
  return text;
}

}  // namespace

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
  fmt::print(stderr,
             "Back up {}. The disks are encrypted, and their data is lost if this file and the data-keys files of all\n"
             "machines are lost. Whoever takes a whole machine has these files too.\n",
             (directory / config.key_file).native());
  return {};
}

}  // namespace strew
