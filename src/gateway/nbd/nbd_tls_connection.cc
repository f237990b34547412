#include "gateway/nbd/nbd_tls_connection.h"

#include "gateway/nbd/nbd_connection.h"

namespace strew::nbd {
namespace {

constexpr Duration kShutdownTimeout = 1s;

}  // namespace

TlsConnection::TlsConnection(Runtime& runtime, SessionProvider& sessions, VolumeAccess& access,
                             frontend::RequestAdmission& admission, NbdSettings settings)
    : runtime_(runtime), sessions_(sessions), access_(access), admission_(admission), settings_(std::move(settings)) {
  if (!settings_.move_connection) return;
  settings_.move_connection = [this, move_transport = settings_.move_connection](
                                  std::string export_name, Socket&, NbdNegotiation negotiation) -> Task<bool> {
    negotiation.tls_session = socket_->detach_session();
    has_moved_ = true;  // A cancellation leaves it unknown.
    has_moved_ = co_await move_transport(std::move(export_name), socket_->get_transport(), std::move(negotiation));
    co_return has_moved_;
  };
}

Task<> TlsConnection::run(std::unique_ptr<Socket> transport, std::optional<NbdNegotiation> negotiation,
                          Event& is_stopping) {
  if (negotiation) {
    socket_.emplace(std::move(transport), negotiation->tls_session.value());
    negotiation->tls_session.reset();
  } else {
    negotiation = co_await authenticate_client(std::move(transport), is_stopping);
  }
  if (!negotiation) co_return;
  co_await serve_client(std::move(*negotiation), is_stopping);
  if (!has_moved_) (void)co_await await_with_deadline(socket_->shut_down(), runtime_.now() + kShutdownTimeout);
}

Task<std::optional<NbdNegotiation>> TlsConnection::authenticate_client(std::unique_ptr<Socket> transport,
                                                                       Event& is_stopping) {
  Result<NbdNegotiation> result = make_error(ErrorCode::kTimeout, "the client did not authenticate in time");
  Event ended;
  TaskScope scope(runtime_);
  scope.spawn([&]() -> Task<> {
    result = co_await start_tls(std::move(transport));
    ended.set();
  });
  scope.spawn([&]() -> Task<> {
    co_await is_stopping.wait();
    ended.set();
  });
  co_await ended.wait(runtime_.now() + settings_.tls_timeout);
  if (is_stopping.is_set() || has_error(result, ErrorCode::kClosed)) co_return std::nullopt;
  if (result) co_return std::move(*result);
  runtime_.count_event("nbd.tls_failed");
  runtime_.get_logger().info("nbd_tls_failed error={:?}", result.error().message);
  co_return std::nullopt;
}

Task<Result<NbdNegotiation>> TlsConnection::start_tls(std::unique_ptr<Socket> transport) {
  CO_ASSIGN_OR_RETURN(NbdNegotiation negotiation, co_await negotiate_tls(*transport, sessions_, settings_));
  socket_.emplace(std::move(transport), *settings_.tls_context);
  CO_RETURN_IF_ERROR(co_await socket_->handshake_as_server(std::bind_front(&VolumeAccess::find_key, &access_)));
  // In a rotation both authorities are trusted. A holder of the old key must not pose as a credential of the new one.
  const std::shared_ptr<X509> certificate = socket_->take_peer_certificate();
  const std::optional<VolumeCredential> credential = VolumeCredential::parse_username(socket_->get_peer_name());
  if (certificate && credential && keys_.other &&
      !derive_client_authority(credential->choose_cluster_key(keys_)).has_signed(*certificate)) {
    co_return make_error(ErrorCode::kUnauthenticated, "the certificate of {:?} is from another cluster key",
                         socket_->get_peer_name());
  }
  co_return negotiation;
}

// A revocation destroys the Connection, which drops its requests.
Task<> TlsConnection::serve_client(NbdNegotiation negotiation, Event& is_stopping) {
  Event ended;
  VolumeAccess::Client client(access_, sessions_, socket_->get_peer_name(), ended);
  client.bind_to_cluster_key(keys_);
  Connection connection(runtime_, *socket_, client, admission_, settings_, std::move(negotiation),
                        &socket_->get_transport());
  TaskScope scope(runtime_);
  scope.spawn([&]() -> Task<> {
    co_await connection.run(is_stopping);
    ended.set();
  });
  co_await ended.wait();
}

}  // namespace strew::nbd
