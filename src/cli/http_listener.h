// Serves HTTP with httplib's parser and router, but does all socket I/O on an event loop of its own.
//
// Invariants:
// - Each complete request gets a thread of its own, which returns a complete response. So it waits neither for another
//   request nor for a slow client.
// - Connections and unsent responses are bounded. At either limit, the connection that has waited longest for its
//   client is closed.
// - A connection carries one request at a time. It is closed after one whose end is not certain.
#pragma once

#include <httplib.h>

#include <memory>
#include <optional>
#include <thread>

#include "runtime/linux/mailbox.h"
#include "runtime/tls/tls_context.h"

namespace strew {

// The sender of a request that is being handled. Thread-safe.
class HttpPeer {
 public:
  using Callback = std::move_only_function<void(bool is_waiting)>;

  virtual ~HttpPeer() = default;
  // Finds out whether the sender's socket is open at some time after this call. callback runs on the listener's thread,
  // unless the request has been answered. Precondition: the previous callback has run.
  virtual void probe(Callback callback) = 0;
};

// Only its handlers are used. It opens no socket.
class HttpRouter : public httplib::Server {
 public:
  HttpRouter();

  // Returns the bytes of the response, or none if request is empty.
  // The response announces is_last.
  std::string route_request(std::string_view request, bool is_last, std::string_view peer_host,
                            std::shared_ptr<HttpPeer> peer);
  // For a handler.
  static std::shared_ptr<HttpPeer> get_current_peer();
};

class HttpListener {
 public:
  // The router gets a request with a larger Content-Length without its body.
  static constexpr size_t kMaxBodyBytes = 64 * kKiB;
  static constexpr size_t kMaxConnectionCount = 1024;

  HttpListener() = default;
  HttpListener(const HttpListener&) = delete;
  HttpListener& operator=(const HttpListener&) = delete;
  // Waits for the handlers that are running.
  ~HttpListener();

  // Called at most once. router outlives this object, and process_name is for log lines.
  Result<> listen(const std::string& address, const std::optional<TlsContext>& tls_context, HttpRouter& router,
                  const std::string& process_name);

 private:
  std::shared_ptr<Mailbox> mailbox_;
  Event should_stop_;  // Used only by the thread.
  std::jthread thread_;
};

}  // namespace strew
