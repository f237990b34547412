// Accepts the connections of a gateway's network frontends, within one limit for all of them.
#pragma once

#include <functional>

#include "gateway/frontend/connection_slots.h"
#include "runtime/runtime.h"
#include "runtime/task_scope.h"

namespace strew::frontend {

class ConnectionAcceptor {
 public:
  // Serves one connection. It is cancelled if the connection is evicted.
  using Handler = std::function<Task<>(std::unique_ptr<Socket>, ConnectionSlots::Slot&)>;

  // The slots open their sessions through sessions.
  ConnectionAcceptor(Runtime& runtime, SessionProvider& sessions, size_t max_connection_count);

  // Starts accepting connections. It may be called for several addresses.
  Result<> listen(const std::string& address, Handler handler);
  // Serves a connection that was accepted elsewhere.
  void serve_connection(std::unique_ptr<Socket> socket, Handler handler);
  // Stops listening, sets the stop event, and waits until every handler has returned.
  Task<> shut_down();
  // Stops listening, and cancels every handler.
  void drop_connections() {
    listeners_.cancel_all();
    connections_.cancel_all();
  }

  Event& get_stop_event() { return is_stopping_; }
  // The observer is called with the cause whenever a connection cannot be accepted.
  void set_refusal_observer(std::function<void(std::string)> observer) { refusal_observer_ = std::move(observer); }
  size_t get_connection_count() const { return connections_.get_task_count(); }

 private:
  bool try_free_slot();
  bool is_log_allowed();
  void log_refusal(std::string_view cause);
  Task<> accept_connections(std::unique_ptr<Listener> listener, Handler handler);
  Task<> run_until_evicted(std::unique_ptr<Socket> socket, Handler handler);

  Runtime& runtime_;
  SessionProvider& sessions_;
  size_t max_connection_count_;
  ConnectionSlots slots_;
  TimePoint next_log_time_ = TimePoint::min();
  Event is_stopping_;
  std::function<void(std::string)> refusal_observer_;
  TaskScope connections_;
  TaskScope listeners_;
};

}  // namespace strew::frontend
