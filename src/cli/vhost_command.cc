#include "cli/vhost_command.h"

#include <absl/strings/numbers.h>
#include <pwd.h>
#include <sys/stat.h>

#include <thread>

#include "cli/api_client.h"
#include "cli/local/local_layout.h"
#include "gateway/vhost/socket_directory.h"
#include "protocol/volume_name.h"
#include "runtime/linux/address.h"
#include "runtime/linux/file_descriptor.h"

namespace strew {
namespace {

constexpr std::string_view kPackageDirectory = "/run/strew/vhost";
constexpr Duration kListenTimeout = 10s;
constexpr Duration kListenPollInterval = 20ms;

Result<Path> choose_directory(const Config& config, const VhostOptions& options) {
  Path directory = options.directory;
  if (directory.empty() && config.local.base_port != 0) {
    directory = get_vhost_directory(config.directory, options.gateway_name.empty() ? "gateway0" : options.gateway_name);
  } else if (!options.gateway_name.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "--gateway is for local clusters: run this command on {}",
                      options.gateway_name);
  }
  if (directory.empty()) directory = kPackageDirectory;
  std::error_code error;
  Path canonical_directory = std::filesystem::canonical(directory, error);
  if (!error) return canonical_directory;
  return make_system_error(ErrorCode::kNotFound, "find the gateway's --vhost-directory", directory.native(),
                           error.value());
}

// Returns the number of removed registrations.
Result<size_t> remove_registrations(const Path& directory, const std::function<bool(const std::string&)>& is_selected) {
  size_t removed_count = 0;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end; entry.increment(error)) {
    const Path& path = entry->path();
    if (path != vhost::get_registration_path(directory, path.stem()) || !is_selected(path.stem())) continue;
    if (::unlink(path.c_str()) != 0) return make_system_error(ErrorCode::kIo, "remove", path.native());
    ++removed_count;
  }
  if (error) return make_system_error(ErrorCode::kIo, "list", directory.native(), error.value());
  return removed_count;
}

Result<> remove_socket(const Config& config, const Path& directory, const std::string& volume_name) {
  const Result<Json> named = ApiClient(config).call_for_volume("GET", "volumes", volume_name);  // It may be deleted.
  const auto is_named = [&](const std::string& name) {
    if (named && name == get_text(*named, "export_name")) return true;
    if (strip_export_suffix(name) != volume_name) return name == volume_name;
    // The export name of a renamed volume still starts with its previous name.
    const Result<Json> volume = ApiClient(config).call_for_volume("GET", "volumes", name);
    return !volume || get_text(*volume, "name") == volume_name;
  };
  ASSIGN_OR_RETURN(const size_t removed_count, remove_registrations(directory, is_named));
  if (removed_count > 0) return {};
  return make_error(ErrorCode::kNotFound, "{} has no socket for {}; for a renamed volume, give its export name",
                    directory.native(), quote_name(volume_name));
}

Result<uid_t> find_user_id(const std::string& user) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe)
  if (const passwd* entry = ::getpwnam(user.c_str())) return entry->pw_uid;
  if (uid_t user_id = 0; absl::SimpleAtoi(user, &user_id)) return user_id;
  return make_error(ErrorCode::kInvalidArgument, "--user {:?} is neither a user name nor a user ID", user);
}

// Without a user, an existing registration keeps its own.
Result<> register_export(const Path& path, const std::optional<std::string>& user) {
  if (!user) return is_present(path) ? Result<>() : write_text_file(path, "");
  ASSIGN_OR_RETURN(const uid_t user_id, find_user_id(*user));
  RETURN_IF_ERROR(write_text_file(path, fmt::format("{}\n", user_id)));
  if (::chmod(path.c_str(), 0644) == 0) return {};
  return make_system_error(ErrorCode::kIo, "change the mode of", path.native());
}

Result<> wait_until_listening(const SocketAddress& address, const Path& path) {
  for (Duration elapsed{}; elapsed < kListenTimeout; elapsed += kListenPollInterval) {
    const FileDescriptor probe(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
    if (::connect(probe.get(), address.get(), address.size) == 0) return {};
    std::this_thread::sleep_for(kListenPollInterval);
  }
  return make_error(ErrorCode::kUnavailable, "no gateway listens on {} after {} s: check that it runs, and its log",
                    path.native(), kListenTimeout / 1s);
}

}  // namespace

Result<Json> create_volume_socket(const Config& config, const VhostOptions& options) {
  ASSIGN_OR_RETURN(const Path directory, choose_directory(config, options));
  ASSIGN_OR_RETURN(const Json volume, ApiClient(config).call_for_volume("GET", "volumes", options.volume_name));
  const std::string export_name = get_text(volume, "export_name");
  RETURN_IF_ERROR(validate_volume_reference(export_name));
  const auto is_fenced = [&](const std::string& name) {
    return name != export_name && vhost::get_serial_number(name) == vhost::get_serial_number(export_name);
  };
  RETURN_IF_ERROR(remove_registrations(directory, is_fenced));

  const Path path = vhost::get_socket_path(directory, export_name);
  ASSIGN_OR_RETURN(const Address address, parse_address("unix:" + path.native()));
  ASSIGN_OR_RETURN(const std::vector<SocketAddress> resolved, resolve_address(address, NameLookup::kDisabled));
  RETURN_IF_ERROR(register_export(vhost::get_registration_path(directory, export_name), options.user));
  RETURN_IF_ERROR(wait_until_listening(resolved.front(), path));
  return Json{{"path", path}, {"export_name", export_name}};
}

Result<> configure_volume_socket(const Config& config, const VhostOptions& options, OutputFormat format) {
  if (options.should_remove) {
    ASSIGN_OR_RETURN(const Path directory, choose_directory(config, options));
    return remove_socket(config, directory, options.volume_name);
  }
  ASSIGN_OR_RETURN(const Json socket, create_volume_socket(config, options));
  if (format == OutputFormat::kJson) {
    print_object(format, socket);
  } else {
    fmt::print("{}\n", get_text(socket, "path"));
  }
  return {};
}

}  // namespace strew
