#include "gateway/nbd/nbd_server.h"

#include "gateway/nbd/nbd_connection.h"
#include "gateway/nbd/nbd_tls_connection.h"

namespace strew {
namespace {

// accept fails repeatedly while the process has no file descriptors left.
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr Duration kLogInterval = 10s;

}  // namespace

NbdServer::NbdServer(Runtime& runtime, SessionProvider& sessions, NbdSettings settings, VolumeAccess* access)
    : runtime_(runtime),
      sessions_(sessions),
      settings_(std::move(settings)),
      access_(access),
      admission_(runtime, settings_.admission),
      connections_(runtime),
      listeners_(runtime) {}

Result<> NbdServer::listen(const std::string& address) {
  ASSIGN_OR_RETURN(std::unique_ptr<Listener> listener, runtime_.listen(address));
  listeners_.spawn(accept_connections(std::move(listener)));
  return {};
}

void NbdServer::serve_connection(std::unique_ptr<Socket> socket, std::optional<NbdNegotiation> negotiation) {
  if (is_stopping_.is_set() || (get_connection_count() >= settings_.max_connection_count && !try_free_slot())) {
    return log_refusal(is_stopping_.is_set() ? "the gateway is stopping" : "the limit of connections is reached");
  }
  connections_.spawn(run_until_evicted(std::move(socket), std::move(negotiation)));
}

bool NbdServer::try_free_slot() {
  const std::optional<std::string> volume_name = slots_.evict_connection();
  if (!volume_name) return false;
  runtime_.count_event("nbd.connection_evicted");
  if (is_log_allowed()) runtime_.get_logger().warn("nbd_connection_evicted volume={:?}", *volume_name);
  return true;
}

bool NbdServer::is_log_allowed() {
  if (runtime_.now() < next_log_time_) return false;
  next_log_time_ = runtime_.now() + kLogInterval;
  return true;
}

void NbdServer::log_refusal(std::string_view cause) {
  runtime_.count_event("nbd.connection_refused");
  if (refusal_observer_) refusal_observer_(std::string(cause));
  if (!is_log_allowed()) return;
  runtime_.get_logger().warn("nbd_connection_refused cause={:?} connection_count={}", cause, get_connection_count());
}

Task<> NbdServer::shut_down() {
  listeners_.cancel_all();
  is_stopping_.set();
  co_await connections_.join();
}

Task<> NbdServer::accept_connections(std::unique_ptr<Listener> listener) {
  while (true) {
    Result<std::unique_ptr<Socket>> socket = co_await listener->accept();
    if (socket) {
      serve_connection(std::move(*socket));
      continue;
    }
    log_refusal(socket.error().message);
    co_await sleep_for(kAcceptRetryDelay);
  }
}

Task<> NbdServer::run_until_evicted(std::unique_ptr<Socket> socket, std::optional<NbdNegotiation> negotiation) {
  Event ended;
  nbd::ConnectionSlots::Slot slot(slots_, sessions_, ended);
  TaskScope scope(runtime_);
  scope.spawn([&]() -> Task<> {
    co_await run_connection(std::move(socket), std::move(negotiation), slot);
    ended.set();
  });
  co_await ended.wait();
}

Task<> NbdServer::run_connection(std::unique_ptr<Socket> socket, std::optional<NbdNegotiation> negotiation,
                                 SessionProvider& sessions) {
  if (settings_.tls_context) {
    nbd::TlsConnection connection(runtime_, sessions, *access_, admission_, settings_);
    co_return co_await connection.run(std::move(socket), std::move(negotiation), is_stopping_);
  }
  nbd::Connection connection(runtime_, *socket, sessions, admission_, settings_, std::move(negotiation));
  co_await connection.run(is_stopping_);
}

}  // namespace strew
