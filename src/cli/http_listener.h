// Serves HTTP with httplib's parser and router, but does all socket I/O on an event loop of its own.
//
// Invariants:
// - A worker thread gets only a complete request and returns a complete response, so it never waits for a client.
// - Connections and unsent responses are bounded. At either limit, the connection that has waited longest for its
// client
//   is closed.
// - A connection carries one request.
#pragma once

#include <httplib.h>

#include <memory>
#include <optional>
#include <thread>

#include "runtime/linux/mailbox.h"
#include "runtime/tls/tls_context.h"

namespace strew {

// Only its handlers are used. It opens no socket.
class HttpRouter : public httplib::Server {
 public:
  // Returns the bytes of the response, or none if request is empty.
  std::string route_request(std::string_view request, std::string_view peer_host);
};

class HttpListener {
 public:
  // The router gets a request with a larger Content-Length without its body.
  static constexpr size_t kMaxBodyBytes = 64 * kKiB;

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
