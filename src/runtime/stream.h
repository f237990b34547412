// Buffered reading and batched writing on a Socket, shared by RPC and NBD.
#pragma once

#include "runtime/runtime.h"
#include "runtime/sync.h"

namespace strew {

class StreamReader {
 public:
  // unread is what an earlier reader of the socket had buffered.
  explicit StreamReader(Socket& socket, Buffer unread = {})
      : socket_(socket), buffer_(std::move(unread)), end_(buffer_.size()) {}

  Socket& get_socket() const { return socket_; }

  // Waits until get_buffered() has at least size bytes. Meant for headers and other small items.
  Task<Result<>> fill(size_t size);
  // Valid until the next fill or read.
  Bytes get_buffered() const { return buffer_.span().subspan(begin_, end_ - begin_); }
  void consume(size_t size) { begin_ += size; }
  bool has_large_buffer() const;
  // Returns to the smallest buffer. Requires that nothing is buffered.
  void release_buffer() {
    buffer_ = {};
    begin_ = end_ = receive_bytes_ = 0;
  }

  // Returns the next size bytes in a buffer of their own, which is block-aligned from 64 KiB up.
  Task<Result<Buffer>> read(size_t size);
  // Fills destination with the next bytes, and buffers no further ones. After kTimeout, it has consumed none.
  Task<Result<>> read_into(Buffer destination);

 private:
  Socket& socket_;
  Buffer buffer_;
  size_t begin_ = 0;
  size_t end_ = 0;
  // Doubles when a receive fills it, which saves calls. A large item resets it, because the next one is probably large
  // too, and its buffered part would be copied.
  size_t receive_bytes_ = 0;
};

// Sends all that is appended during one loop iteration with one system call.
class StreamWriter {
 public:
  explicit StreamWriter(Socket& socket) : socket_(socket) {}

  // Appends size bytes, which the caller fills before it next suspends.
  MutableBytes append_uninitialized(size_t size);
  void append(Buffer data);
  // For bytes that may travel without further encryption.
  void append_ciphertext(BufferChain data);

  // Sends until the socket fails.
  Task<Result<>> run();
  // Waits until at most max_bytes are unsent. Requires that run() is running.
  Task<> drain(size_t max_bytes = 0);
  size_t get_unsent_bytes() const { return unsent_bytes_; }

 private:
  void queue_scratch();

  Socket& socket_;
  BufferChain queue_;
  Buffer scratch_;  // Collects small items. The first scratch_used_ bytes are not in queue_ yet.
  size_t scratch_used_ = 0;
  size_t unsent_bytes_ = 0;
  size_t sending_bytes_ = 0;            // The part of unsent_bytes_ that has left queue_.
  CiphertextRanges ciphertext_ranges_;  // Of queue_.
  Condition appended_;
  Condition sent_;
};

}  // namespace strew
