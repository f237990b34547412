// The interface from a role to the operating system. There are two implementations: io_uring and the simulator.
//
// Every operation may be cancelled by destroying its task. The implementation then keeps the buffers alive until the
// kernel is done with them, and a cancelled write may still take effect.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "base/cluster_version.h"
#include "base/result.h"
#include "runtime/event_counts.h"
#include "runtime/logger.h"
#include "runtime/task.h"

namespace strew {

enum class PeerState : uint8_t { kConnected, kClosed, kUnreachable };

struct CiphertextRange {
  size_t offset = 0;
  size_t size_bytes = 0;
};
using CiphertextRanges = absl::InlinedVector<CiphertextRange, 1>;

// A byte stream. At most one receive and one send are outstanding. A cancelled one ends the use of its direction.
class Socket {
 public:
  virtual ~Socket() = default;
  // Fills a non-empty prefix of destination and returns its size. Returns kClosed at the end of the stream.
  virtual Task<Result<size_t>> receive(Buffer destination) = 0;
  // As receive, in a buffer that the socket chooses. That saves a copy if the socket already holds the bytes.
  virtual Task<Result<Buffer>> receive_buffer(size_t max_bytes);
  // Makes an outstanding receive that has no bytes yet give kTimeout, after which the socket stays usable. It is a
  // hint.
  virtual void interrupt_receive() {}
  // Sends all of data.
  virtual Task<Result<>> send(BufferChain data) = 0;
  // As send. The ranges of data are ascending and are ciphertext, so a socket that encrypts may only authenticate them.
  virtual Task<Result<>> send_with_ciphertext(BufferChain data, CiphertextRanges /*ranges*/) {
    return send(std::move(data));
  }
  // Afterwards any one thread of the runtime may use the socket. Requires that no operation is outstanding.
  virtual Task<> release_thread() { co_return; }
  // For moving the connection to another runtime. It is -1 unless this is a plain socket of the operating system.
  virtual int get_descriptor() const { return -1; }
  // For moving the connection to another program: interrupts both directions for good. From then on, a receive gives
  // kTimeout, and a send succeeds but appends its remaining bytes to unsent. Requires get_descriptor() >= 0.
  virtual void detach_stream(const std::shared_ptr<BufferChain>& /*unsent*/) {}
  // True only if the bytes certainly stay on this machine.
  virtual bool is_local() const { return false; }
  // Asks the kernel, so it shows a close that is queued behind unread input. On TCP, a half-close counts as a close.
  virtual PeerState get_peer_state() const { return PeerState::kConnected; }
  // Names the peer in a way that its next connection shares: its process on a unix socket, and otherwise its host.
  virtual std::string get_peer_identity() const { return "unknown"; }
};

class Listener {
 public:
  virtual ~Listener() = default;
  virtual Task<Result<std::unique_ptr<Socket>>> accept() = 0;
};

struct DeviceSpan {
  uint64_t offset = 0;
  uint64_t size_bytes = 0;
};
using DeviceSpans = absl::InlinedVector<DeviceSpan, 1>;

// A file or block device. Offsets, sizes and buffer addresses are multiples of kBlockBytes. Errors are kIo.
// Any thread of the runtime may read and write.
class Device {
 public:
  virtual ~Device() = default;
  virtual uint64_t get_size_bytes() const = 0;
  // Fills destination. A short read is an error.
  virtual Task<Result<>> read(uint64_t offset, Buffer destination) = 0;
  // Fills destination with the spans, in order.
  virtual Task<Result<>> read_spans(DeviceSpans spans, Buffer destination);
  // Returns when data is durable. A crash before that keeps any subset of its 512-byte sectors. So does the error
  // kNoSpace, which means that the storage under a sparse device is full.
  virtual Task<Result<>> write(uint64_t offset, BufferChain data) = 0;
  // As write, but data is durable only after a sync that starts when this has returned. Reads see it at once.
  virtual Task<Result<>> write_unsynced(uint64_t offset, BufferChain data) { return write(offset, std::move(data)); }
  // After an error, any unsynced write may be lost, whatever later syncs return.
  virtual Task<Result<>> sync() { co_return {}; }
  // Fails if the open device was deleted or has shrunk, whatever its path names now. Refreshes get_size_bytes() and
  // is_out_of_space().
  virtual Task<Result<>> check_presence() = 0;
  // Whether the device is sparse, and the storage under it is nearly full.
  virtual bool is_out_of_space() const { return false; }
  // Two hints for a sparse device. preallocate keeps the content of the interval, and discard may destroy it.
  virtual Task<> preallocate(uint64_t /*offset*/, uint64_t /*size_bytes*/) { co_return; }
  // Returns whether the storage has accepted it.
  virtual Task<bool> discard(uint64_t /*offset*/, uint64_t /*size_bytes*/) { co_return false; }
  // Whether discarding free space is worth its cost while the storage is not full.
  virtual bool benefits_from_discard() const { return false; }
};

class Thread;

// It is also the executor of the main thread. Its worker threads (runtime/thread.h) may use everything else, except
// listen and open_device.
class Runtime : public Executor, public EventCounts {
 public:
  explicit Runtime(size_t thread_index = 0);
  ~Runtime() override;

  // Not for secrets.
  virtual uint64_t generate_random() = 0;
  // For nonces and unique IDs. Cryptographic outside the simulator.
  virtual void fill_secure_random(MutableBytes destination) = 0;

  // An address is "host:port" or "unix:PATH".
  virtual Result<std::unique_ptr<Listener>> listen(const std::string& address) = 0;
  virtual Task<Result<std::unique_ptr<Socket>>> connect(std::string address) = 0;
  // Opens an existing file or block device exclusively.
  virtual Task<Result<std::unique_ptr<Device>>> open_device(std::string path) = 0;

  // A log line is an event name followed by key=value fields.
  virtual spdlog::logger& get_logger() = 0;

  VersionGate& get_version_gate() { return version_gate_; }

  Thread& get_main_thread() { return get_thread(0); }
  Thread& get_current_thread() { return get_thread(get_current_thread_index()); }
  Thread& get_thread(size_t index) { return *threads_[index]; }
  size_t get_bulk_thread_count() const { return bulk_thread_count_; }
  // Returns the bulk threads in rotation, or the main thread if there is none.
  Thread& choose_bulk_thread();
  size_t get_latency_thread_count() const { return latency_thread_count_; }
  // Those of the bulk threads, and then those of the latency threads.
  std::vector<size_t> list_worker_thread_indexes() const;

 protected:
  // The loop lasts as long as the runtime, and is reused by later WorkerThreads.
  virtual Executor& start_worker_loop(size_t thread_index) = 0;
  // Returns after function has run on that loop.
  virtual void call_on_worker_loop(size_t thread_index, Function function) = 0;

 private:
  friend class WorkerThreads;

  VersionGate version_gate_;
  std::array<std::unique_ptr<Thread>, kMaxThreadCount> threads_;
  size_t bulk_thread_count_ = 0;
  size_t latency_thread_count_ = 0;
  std::atomic<size_t> choice_count_ = 0;
  std::atomic<uint64_t> thread_epoch_ = 0;  // Odd while a WorkerThreads exists.
};

}  // namespace strew
