// A non-blocking NBD client. libnbd parses the URI and negotiates. The transmission phase uses simple replies and is
// implemented here, so that one system call carries many requests or replies.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <span>

#include "load/tls_stream.h"
#include "load/types.h"

namespace strew::load {

// A contiguous FIFO of bytes that grows on demand.
class ByteQueue {
 public:
  std::span<const std::byte> get_data() const { return {storage_.get() + begin_, end_ - begin_}; }
  // Returns writable space of at least `size_bytes` after the data.
  std::span<std::byte> reserve(size_t size_bytes);
  void commit(size_t size_bytes) { end_ += size_bytes; }
  void consume(size_t size_bytes);

 private:
  std::unique_ptr<std::byte[]> storage_;
  size_t capacity_ = 0;
  size_t begin_ = 0;
  size_t end_ = 0;
};

class NbdConnection {
 public:
  struct Command {
    Request request;
    uint64_t history_token = 0;  // The version of a write, or the logical start time of a read.
  };
  // `error` is empty on success. `data` is the payload of a successful read.
  using CompletionHandler = absl::FunctionRef<void(const Command&, std::string_view error, const std::byte* data)>;

  // Blocks for at most `timeout`.
  static Result<std::unique_ptr<NbdConnection>> connect(const std::string& uri, Duration timeout);

  NbdConnection(int descriptor, uint64_t size_bytes) : descriptor_(descriptor), size_bytes_(size_bytes) {}
  explicit NbdConnection(std::unique_ptr<TlsStream> tls)
      : descriptor_(tls->get_descriptor()), size_bytes_(tls->get_export_size_bytes()), tls_(std::move(tls)) {}
  NbdConnection(const NbdConnection&) = delete;
  NbdConnection& operator=(const NbdConnection&) = delete;
  ~NbdConnection();

  int get_descriptor() const { return descriptor_; }
  uint64_t get_size_bytes() const { return size_bytes_; }
  size_t get_unsent_bytes() const { return output_.get_data().size(); }

  // For a write, the caller must fill in the returned payload before any other call.
  std::byte* enqueue_command(const Command& command);
  // Both proceed until the socket would block. After an error the connection is unusable.
  Result<> send_commands();
  Result<> receive_replies(CompletionHandler handler);
  void fail_commands(std::string_view error, CompletionHandler handler);

 private:
  ssize_t send_bytes(std::span<const std::byte> data);
  // Returns the number of bytes that the next reply still lacks.
  Result<size_t> parse_replies(CompletionHandler handler);

  int descriptor_;
  uint64_t size_bytes_;
  std::unique_ptr<TlsStream> tls_;  // If set, it owns the descriptor.
  uint64_t last_cookie_ = 0;
  absl::flat_hash_map<uint64_t, Command> commands_by_cookie_;
  ByteQueue output_;
  ByteQueue input_;
  size_t missing_bytes_ = 0;  // Of the reply at the front of input_.
};

}  // namespace strew::load
