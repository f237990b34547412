// A non-blocking connection to one volume, over NBD, NVMe/TCP or vhost-user.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "load/types.h"

namespace strew::load {

class Connection {
 public:
  struct Command {
    Request request;
    uint64_t history_token = 0;  // The version of a write, or the logical start time of a read.
  };
  // `error` is empty on success. `data` is the payload of a successful read.
  using CompletionHandler = absl::FunctionRef<void(const Command&, std::string_view error, const std::byte* data)>;

  Connection() = default;
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  virtual ~Connection() = default;

  // For edge-triggered epoll.
  virtual int get_descriptor() const = 0;
  virtual uint64_t get_size_bytes() const = 0;
  virtual size_t get_unsent_bytes() const = 0;

  // For a write, the caller must fill in the returned payload before any other call.
  virtual std::byte* enqueue_command(const Command& command) = 0;
  // Both proceed until they would block. After an error the connection is unusable.
  virtual Result<> send_commands() = 0;
  virtual Result<> receive_replies(CompletionHandler handler) = 0;
  virtual void fail_commands(std::string_view error, CompletionHandler handler) = 0;
};

// `uri` is an NBD URI, an NVMe URI or vhost:SOCKET_PATH. Blocks for at most `timeout`.
Result<std::unique_ptr<Connection>> open_connection(const std::string& uri, Duration timeout);

}  // namespace strew::load
