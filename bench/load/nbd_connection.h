// A non-blocking NBD client. libnbd parses the URI and negotiates. The transmission phase uses simple replies and is
// implemented here, so that one system call carries many requests or replies.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <span>

#include "load/connection.h"
#include "load/tls_stream.h"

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

class NbdConnection final : public Connection {
 public:
  // Blocks for at most `timeout`.
  static Result<std::unique_ptr<NbdConnection>> connect(const std::string& uri, Duration timeout);

  NbdConnection(int descriptor, uint64_t size_bytes) : descriptor_(descriptor), size_bytes_(size_bytes) {}
  explicit NbdConnection(std::unique_ptr<TlsStream> tls)
      : descriptor_(tls->get_descriptor()), size_bytes_(tls->get_export_size_bytes()), tls_(std::move(tls)) {}
  ~NbdConnection() override;

  int get_descriptor() const override { return descriptor_; }
  uint64_t get_size_bytes() const override { return size_bytes_; }
  size_t get_unsent_bytes() const override { return output_.get_data().size(); }

  std::byte* enqueue_command(const Command& command) override;
  Result<> send_commands() override;
  Result<> receive_replies(CompletionHandler handler) override;
  void fail_commands(std::string_view error, CompletionHandler handler) override;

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
