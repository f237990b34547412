// Accepts NBD connections and serves each through a Session (docs/nbd.md).
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "gateway/frontend/connection_acceptor.h"
#include "gateway/frontend/request_admission.h"
#include "gateway/session.h"
#include "runtime/runtime.h"
#include "runtime/task_scope.h"
#include "runtime/tls/tls_socket.h"

namespace strew {

class VolumeAccess;

// A negotiation up to an option that names an export. Another server continues from there.
struct NbdNegotiation {
  uint32_t client_flags = 0;
  bool has_structured_replies = false;
  std::optional<std::string> context_export_name;  // The export for which contexts are selected.
  std::string unread_input;                        // From the header of that option on.
  std::vector<std::string> contexts;
  std::optional<DetachedTlsSession> tls_session;
  // If set, the negotiation ended before a reload, and unread_input starts with a request.
  std::optional<wire::KeptNbdConnection> kept_connection;
};

struct NbdSettings {
  // If set, every client must start TLS, and can open only the volume of its credentials.
  std::optional<TlsContext> tls_context;
  // From the start of a connection until its TLS handshake has authenticated the client.
  Duration tls_timeout = 10s;
  // Covers the whole negotiation, which includes waiting for a takeover of the volume.
  Duration handshake_timeout = 60s;
  // How long a client may take to read its last replies after NBD_CMD_DISC.
  Duration close_timeout = 30s;
  // A connection stops reading requests at either limit.
  size_t max_request_count = 512;
  uint64_t max_request_bytes = 64 * kMiB;  // Payloads in both directions, unsent replies included.
  // A connection also stops reading while all connections together are at these limits.
  frontend::AdmissionSettings admission;
  size_t max_connection_count = 16384;
  // If set, it is asked before an export is opened, and returns true if another server has taken the connection. The
  // socket has no operation in progress.
  std::function<Task<bool>(std::string export_name, Socket&, NbdNegotiation)> move_connection;
};

class NbdServer {
 public:
  // access is required with settings.tls_context.
  NbdServer(Runtime& runtime, SessionProvider& sessions, NbdSettings settings = {}, VolumeAccess* access = nullptr);

  // Starts accepting connections. It may be called for several addresses.
  Result<> listen(const std::string& address);
  // Serves a connection that was accepted elsewhere.
  void serve_connection(std::unique_ptr<Socket> socket, std::optional<NbdNegotiation> negotiation = {});
  // Stops listening and reading requests, sends the replies to those in progress, and closes every connection.
  Task<> shut_down() { return acceptor_.shut_down(); }

  // Other frontends share both.
  frontend::ConnectionAcceptor& get_acceptor() { return acceptor_; }
  frontend::RequestAdmission& get_admission() { return admission_; }
  size_t get_connection_count() const { return acceptor_.get_connection_count(); }

 private:
  Task<> run_connection(std::optional<NbdNegotiation> negotiation, std::unique_ptr<Socket> socket,
                        SessionProvider& sessions);

  Runtime& runtime_;
  const NbdSettings settings_;
  VolumeAccess* access_;
  frontend::RequestAdmission admission_;
  frontend::ConnectionAcceptor acceptor_;
};

}  // namespace strew
