#include "gateway/vhost/socket_directory.h"

#include <sys/socket.h>
#include <sys/stat.h>

#include <fstream>

#include "protocol/volume_name.h"
#include "runtime/linux/file_descriptor.h"

namespace strew::vhost {
namespace {

constexpr const char* kRegistrationExtension = ".export";
constexpr Duration kPollInterval = 200ms;
constexpr Duration kRescanInterval = 10s;
constexpr Duration kRefusalLogInterval = 10s;

std::string get_export_suffix(const std::string& export_name) {
  return export_name.substr(export_name.find(kExportSeparator) + 1);
}

}  // namespace

std::filesystem::path get_registration_path(const std::filesystem::path& directory, const std::string& export_name) {
  return directory / (export_name + kRegistrationExtension);
}

// With the volume's name, the path could exceed the 107 bytes of a socket address.
std::filesystem::path get_socket_path(const std::filesystem::path& directory, const std::string& export_name) {
  return directory / (get_export_suffix(export_name) + ".sock");
}

std::string get_serial_number(const std::string& export_name) {
  const std::string suffix = get_export_suffix(export_name);
  return suffix.substr(0, suffix.find('.'));
}

Result<> SocketDirectory::create_directory(const std::filesystem::path& path) {
  if (::mkdir(path.c_str(), 0750) == 0 || (errno == EEXIST && ::access((path / ".").c_str(), W_OK) == 0)) return {};
  return make_system_error(ErrorCode::kInvalidArgument, "use the vhost directory", path.native());
}

SocketDirectory::SocketDirectory(Runtime& runtime, std::filesystem::path path, bool requires_user,
                                 ConnectionHandler handler, RegistrationStore store)
    : runtime_(runtime),
      path_(std::move(path)),
      requires_user_(requires_user),
      handler_(std::move(handler)),
      store_(std::move(store)),
      tasks_(runtime) {
  tasks_.spawn(watch_registrations());
}

// It polls, because a user has only 128 inotify instances by default, and a local cluster may have more gateways.
Task<> SocketDirectory::watch_registrations() {
  std::filesystem::file_time_type scanned_time;
  TimePoint rescan_time = TimePoint::min();
  std::optional<Registrations> stored;
  for (bool is_first = true;; is_first = false) {
    if (!is_first) co_await sleep_for(kPollInterval);
    std::error_code ignored_error;
    const auto modification_time = std::filesystem::last_write_time(path_, ignored_error);
    const bool has_changed = std::exchange(scanned_time, modification_time) != modification_time;
    if (!has_changed && runtime_.now() < rescan_time) continue;
    // A second change within one tick of the kernel's clock has the same modification time.
    rescan_time = runtime_.now() + (has_changed ? Duration::zero() : kRescanInterval);
    const Result<Registrations> registrations = read_registrations();
    // The sockets of the first scan listen before the gateway counts as started. A second scan follows it.
    if (registrations && !is_first && *registrations != stored) {
      const Result<> result = co_await store_(*registrations);
      if (result) stored = *registrations;
      if (!result) runtime_.get_logger().warn("vhost_sockets_not_stored cause={:?}", result.error().message);
    }
    const Result<> updated = registrations ? update_listeners(*registrations) : std::unexpected(registrations.error());
    if (!updated) runtime_.get_logger().warn("vhost_socket_not_created cause={:?}", updated.error().message);
  }
}

// An earlier release may have created an empty file that the gateway cannot read.
Result<std::string> SocketDirectory::read_user_id(const std::string& export_name) const {
  const std::filesystem::path path = get_registration_path(path_, export_name);
  if (std::error_code error; std::filesystem::file_size(path, error) == 0) return "";
  std::ifstream file(path);
  std::string user_id;
  if (!(file >> user_id)) return make_system_error(ErrorCode::kIo, "read a user ID from", path.native());
  return user_id;
}

Result<Registrations> SocketDirectory::read_registrations() const {
  Registrations registrations;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path_, error), end; entry != end; entry.increment(error)) {
    if (entry->path().extension() != kRegistrationExtension) continue;
    const std::string name = entry->path().stem();
    if (!name.contains(kExportSeparator) || !validate_volume_reference(name)) continue;
    registrations[name] = read_user_id(name).value_or("0");  // An unreadable one admits no further user.
  }
  if (error) return make_system_error(ErrorCode::kIo, "list", path_.native(), error.value());
  return registrations;
}

Result<> SocketDirectory::update_listeners(const Registrations& registrations) {
  std::erase_if(listeners_, [&](const auto& entry) {
    if (registrations.contains(entry.first)) return false;
    ::unlink(get_socket_path(path_, entry.first).c_str());
    return true;
  });
  Result<> result;
  for (const auto& [name, user_id] : registrations) {
    if (listeners_.contains(name)) continue;
    auto listener = runtime_.listen("unix:" + get_socket_path(path_, name).native());
    if (listener) {
      listeners_.try_emplace(name, runtime_).first->second.spawn(accept_connections(name, std::move(*listener)));
    } else {
      result = std::unexpected(listener.error());
    }
  }
  return result;
}

// It reads the file for each connection, so that a change applies as soon as the command returns.
Result<> SocketDirectory::check_peer_user(const std::string& export_name, const Socket& socket) const {
  ucred peer{};
  socklen_t size = sizeof(peer);
  if (::getsockopt(socket.get_descriptor(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) {
    return make_system_error(ErrorCode::kIo, "identify", "the peer");
  }
  if (peer.uid == 0 || peer.uid == ::geteuid()) return {};
  ASSIGN_OR_RETURN(const std::string user_id, read_user_id(export_name));
  if (user_id.empty() ? !requires_user_ : user_id == std::to_string(peer.uid)) return {};
  return make_error(ErrorCode::kUnauthenticated, "user {} has no access: run `strew volume socket {} --user {}`",
                    peer.uid, export_name, peer.uid);
}

Task<> SocketDirectory::accept_connections(std::string export_name, std::unique_ptr<Listener> listener) {
  TimePoint next_log_time = TimePoint::min();
  while (true) {
    Result<std::unique_ptr<Socket>> socket = co_await listener->accept();
    const Result<> allowed = socket ? check_peer_user(export_name, **socket) : Result<>();
    if (!allowed) {
      // A delay would let the refused user fill the backlog.
      runtime_.count_event("vhost.access_refused");
      if (runtime_.now() < next_log_time) continue;
      next_log_time = runtime_.now() + kRefusalLogInterval;
      runtime_.get_logger().warn("vhost_connection_closed export={:?} cause={:?}", export_name,
                                 allowed.error().message);
    } else if (socket) {
      co_await handler_(export_name, std::move(*socket));
    } else {
      runtime_.count_event("vhost.connection_refused");
      co_await sleep_for(kPollInterval);
    }
  }
}

}  // namespace strew::vhost
