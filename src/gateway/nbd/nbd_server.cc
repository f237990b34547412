#include "gateway/nbd/nbd_server.h"

#include "gateway/nbd/nbd_connection.h"
#include "gateway/nbd/nbd_tls_connection.h"

namespace strew {

NbdServer::NbdServer(Runtime& runtime, SessionProvider& sessions, NbdSettings settings, VolumeAccess* access)
    : runtime_(runtime),
      settings_(std::move(settings)),
      access_(access),
      admission_(runtime, settings_.admission),
      acceptor_(runtime, sessions, settings_.max_connection_count) {}

Result<> NbdServer::listen(const std::string& address) {
  return acceptor_.listen(address, std::bind_front(&NbdServer::run_connection, this, std::nullopt));
}

void NbdServer::serve_connection(std::unique_ptr<Socket> socket, std::optional<NbdNegotiation> negotiation) {
  acceptor_.serve_connection(std::move(socket),
                             std::bind_front(&NbdServer::run_connection, this, std::move(negotiation)));
}

Task<> NbdServer::run_connection(std::optional<NbdNegotiation> negotiation, std::unique_ptr<Socket> socket,
                                 SessionProvider& sessions) {
  if (settings_.tls_context) {
    nbd::TlsConnection connection(runtime_, sessions, *access_, admission_, settings_);
    co_return co_await connection.run(std::move(socket), std::move(negotiation), acceptor_.get_stop_event());
  }
  nbd::Connection connection(runtime_, *socket, sessions, admission_, settings_, std::move(negotiation));
  co_await connection.run(acceptor_.get_stop_event());
}

}  // namespace strew
