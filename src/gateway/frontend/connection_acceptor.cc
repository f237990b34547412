#include "gateway/frontend/connection_acceptor.h"

namespace strew::frontend {
namespace {

// accept fails repeatedly while the process has no file descriptors left.
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr Duration kRefusalLogInterval = 10s;

}  // namespace

ConnectionAcceptor::ConnectionAcceptor(Runtime& runtime, SessionProvider& sessions, size_t max_connection_count)
    : runtime_(runtime),
      sessions_(sessions),
      max_connection_count_(max_connection_count),
      connections_(runtime),
      listeners_(runtime) {}

Result<> ConnectionAcceptor::listen(const std::string& address, Handler handler) {
  ASSIGN_OR_RETURN(std::unique_ptr<Listener> listener, runtime_.listen(address));
  listeners_.spawn(accept_connections(std::move(listener), std::move(handler)));
  return {};
}

void ConnectionAcceptor::serve_connection(std::unique_ptr<Socket> socket, Handler handler) {
  if (is_stopping_.is_set() || (get_connection_count() >= max_connection_count_ && !try_free_slot())) {
    return log_refusal(is_stopping_.is_set() ? "the gateway is stopping" : "the limit of connections is reached");
  }
  connections_.spawn(run_until_evicted(std::move(socket), std::move(handler)));
}

bool ConnectionAcceptor::try_free_slot() {
  const std::optional<std::string> volume_name = slots_.evict_connection();
  if (!volume_name) return false;
  runtime_.count_event("nbd.connection_evicted");
  if (is_log_allowed()) runtime_.get_logger().warn("nbd_connection_evicted volume={:?}", *volume_name);
  return true;
}

bool ConnectionAcceptor::is_log_allowed() {
  if (runtime_.now() < next_log_time_) return false;
  next_log_time_ = runtime_.now() + kRefusalLogInterval;
  return true;
}

void ConnectionAcceptor::log_refusal(std::string_view cause) {
  runtime_.count_event("nbd.connection_refused");
  if (refusal_observer_) refusal_observer_(std::string(cause));
  if (!is_log_allowed()) return;
  runtime_.get_logger().warn("nbd_connection_refused cause={:?} connection_count={}", cause, get_connection_count());
}

Task<> ConnectionAcceptor::shut_down() {
  listeners_.cancel_all();
  is_stopping_.set();
  co_await connections_.join();
}

Task<> ConnectionAcceptor::accept_connections(std::unique_ptr<Listener> listener, Handler handler) {
  while (true) {
    Result<std::unique_ptr<Socket>> socket = co_await listener->accept();
    if (socket) {
      serve_connection(std::move(*socket), handler);
      continue;
    }
    log_refusal(socket.error().message);
    co_await sleep_for(kAcceptRetryDelay);
  }
}

Task<> ConnectionAcceptor::run_until_evicted(std::unique_ptr<Socket> socket, Handler handler) {
  Event ended;
  ConnectionSlots::Slot slot(slots_, sessions_, ended);
  TaskScope scope(runtime_);
  scope.spawn([&]() -> Task<> {
    co_await handler(std::move(socket), slot);
    ended.set();
  });
  co_await ended.wait();
}

}  // namespace strew::frontend
