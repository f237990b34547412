// The directory of a gateway's vhost-user sockets. The protocol names no export, so each has a socket of its own.
//
// The gateway listens on SUFFIX.sock while the file NAME~SUFFIX.export exists. These registration files outlive the
// gateway's process, so it needs no controller to restore the sockets. A fence changes SUFFIX.
//
// A registration file may hold a user ID. Then no other user may connect, except root and that of the gateway.
#pragma once

#include <filesystem>
#include <functional>
#include <map>

#include "runtime/runtime.h"
#include "runtime/task_scope.h"

namespace strew::vhost {

std::filesystem::path get_registration_path(const std::filesystem::path& directory, const std::string& export_name);
std::filesystem::path get_socket_path(const std::filesystem::path& directory, const std::string& export_name);
// What the guest sees. Neither a fence nor a rename changes it.
std::string get_serial_number(const std::string& export_name);

// The user ID of each export name. It is empty if the registration has none.
using Registrations = std::map<std::string, std::string>;

class SocketDirectory {
 public:
  using RegistrationStore = std::function<Task<Result<>>(Registrations)>;
  using ConnectionHandler = std::function<Task<>(std::string export_name, std::unique_ptr<Socket>)>;

  // Creates the directory if its parent lacks it. Only the owner can then register exports.
  static Result<> create_directory(const std::filesystem::path& path);
  // With requires_user, a registration without a user ID admits only root and the user of the gateway.
  // After the start, store gets each change before a new socket listens.
  SocketDirectory(Runtime& runtime, std::filesystem::path path, bool requires_user, ConnectionHandler handler,
                  RegistrationStore store);

 private:
  Task<> watch_registrations();
  Result<Registrations> read_registrations() const;
  Result<std::string> read_user_id(const std::string& export_name) const;
  Result<> update_listeners(const Registrations& registrations);
  Result<> check_peer_user(const std::string& export_name, const Socket& socket) const;
  Task<> accept_connections(std::string export_name, std::unique_ptr<Listener> listener);

  Runtime& runtime_;
  std::filesystem::path path_;
  bool requires_user_;
  ConnectionHandler handler_;
  RegistrationStore store_;
  std::map<std::string, TaskScope> listeners_;  // By export name.
  TaskScope tasks_;
};

}  // namespace strew::vhost
