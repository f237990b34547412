#include "load/vhost_connection.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/virtio_blk.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <bit>
#include <cstring>
#include <optional>
#include <utility>
#include <vector>

namespace strew::load {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kQueueSize = 1024;
constexpr uint64_t kMemoryBytes = uint64_t{16} << 30;  // Sparse.

// VHOST_USER_F_PROTOCOL_FEATURES, VIRTIO_F_VERSION_1 and VIRTIO_RING_F_INDIRECT_DESC.
constexpr uint64_t kFeatures = 1 << 30 | uint64_t{1} << 32 | 1 << 28;
constexpr uint64_t kConfigProtocolFeature = 1 << 9;
constexpr uint16_t kNextFlag = 1;
constexpr uint16_t kWriteFlag = 2;
constexpr uint16_t kIndirectFlag = 4;

enum ControlRequest : uint8_t {
  kSetFeatures = 2,
  kSetOwner = 3,
  kSetMemoryTable = 5,
  kSetRingSize = 8,
  kSetRingAddresses = 9,
  kSetRingBase = 10,
  kSetRingKick = 12,
  kSetRingCall = 13,
  kSetProtocolFeatures = 16,
  kSetRingEnable = 18,
  kGetConfig = 24,
};

struct QueueDescriptor {
  uint64_t address;
  uint32_t size_bytes;
  uint16_t flags;
  uint16_t next_index;
};

struct SharedRequest {
  std::array<QueueDescriptor, 3> table;
  virtio_blk_outhdr header;
  uint8_t status;
};

// The start of the shared memory. Payloads follow it. A guest address is an offset in that memory.
struct alignas(kBlockBytes) SharedQueue {
  std::array<QueueDescriptor, kQueueSize> descriptors;
  uint16_t available_flags;
  std::atomic<uint16_t> available_index;
  std::array<uint16_t, kQueueSize> available_heads;
  alignas(kBlockBytes) std::atomic<uint16_t> used_flags;
  std::atomic<uint16_t> used_index;
  std::array<std::array<uint32_t, 2>, kQueueSize> used_entries;
  alignas(kBlockBytes) std::array<SharedRequest, kQueueSize> requests;
};

class VhostConnection final : public Connection {
 public:
  ~VhostConnection() override {
    if (queue_ != MAP_FAILED) munmap(queue_, kMemoryBytes);
    for (const int descriptor : {socket_, memory_file_, kick_event_, call_event_, epoll_}) close(descriptor);
  }

  // Sets errno if it fails.
  bool connect_device(const std::string& path, Duration timeout) {
    sockaddr_un address{.sun_family = AF_UNIX};
    errno = ENAMETOOLONG;
    if (path.copy(address.sun_path, sizeof(address.sun_path) - 1) < path.size()) return false;
    const timeval limit{.tv_sec = timeout / 1s, .tv_usec = timeout % 1s / 1us};
    for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) setsockopt(socket_, SOL_SOCKET, option, &limit, sizeof(limit));
    return connect(socket_, reinterpret_cast<sockaddr*>(&address), sizeof(address)) == 0 && watch_descriptor(socket_) &&
           watch_descriptor(call_event_) && map_memory() && start_queue() && read_capacity();
  }

  int get_descriptor() const override { return epoll_; }
  uint64_t get_size_bytes() const override { return size_bytes_; }
  size_t get_unsent_bytes() const override { return 0; }

  std::byte* enqueue_command(const Command& command) override {
    if (free_heads_.empty()) {
      free_heads_.push_back(slots_.size());
      slots_.emplace_back();
    }
    const size_t head = free_heads_.back();
    free_heads_.pop_back();
    Slot& slot = slots_[head];
    slot.command = command;
    const uint32_t size_bytes = command.request.block_count * kBlockBytes;
    if (slot.capacity_bytes < size_bytes) {
      slot.capacity_bytes = std::bit_ceil(size_bytes);
      slot.address = std::exchange(allocated_bytes_, allocated_bytes_ + slot.capacity_bytes);
    }
    if (has_overflowed()) {
      unsent_payload_.resize(size_bytes);
      return unsent_payload_.data();
    }
    SharedRequest& shared = queue_->requests[head];
    const bool is_write = command.request.is_write;
    shared.header.type = is_write ? VIRTIO_BLK_T_OUT : VIRTIO_BLK_T_IN;
    shared.header.sector = command.request.first_block * (kBlockBytes / 512);
    shared.status = VIRTIO_BLK_S_IOERR;
    shared.table = {{{get_address(&shared.header), sizeof(shared.header), kNextFlag, 1},
                     {slot.address, size_bytes, is_write ? kNextFlag : uint16_t{kNextFlag | kWriteFlag}, 2},
                     {get_address(&shared.status), 1, kWriteFlag, 0}}};
    queue_->descriptors[head] = {get_address(&shared.table), sizeof(shared.table), kIndirectFlag, 0};
    queue_->available_heads[available_index_++ % kQueueSize] = head;
    return get_pointer(slot.address);
  }

  Result<> send_commands() override {
    if (has_overflowed()) {
      return std::unexpected(fmt::format("--depth exceeds {} requests or {} bytes", kQueueSize, kMemoryBytes));
    }
    if (queue_->available_index.exchange(available_index_) != available_index_ && queue_->used_flags == 0) {
      eventfd_write(kick_event_, 1);
    }
    return {};
  }

  Result<> receive_replies(CompletionHandler handler) override {
    std::array<epoll_event, 2> events{};
    const int event_count = epoll_wait(epoll_, events.data(), events.size(), 0);
    for (; used_index_ != queue_->used_index; ++used_index_) {
      const uint32_t head = queue_->used_entries[used_index_ % kQueueSize][0];
      const auto command = head < slots_.size() ? std::exchange(slots_[head].command, {}) : std::nullopt;
      if (!command) return std::unexpected(fmt::format("head {} was completed, but is not in flight", head));
      free_heads_.push_back(head);
      handler(*command, queue_->requests[head].status == VIRTIO_BLK_S_OK ? "" : "EIO",
              get_pointer(slots_[head].address));
    }
    for (int index = 0; index < event_count; ++index) {
      if (events[index].data.fd == socket_) return std::unexpected("closed by the server");
    }
    return {};
  }

  void fail_commands(std::string_view error, CompletionHandler handler) override {
    for (const Slot& slot : std::exchange(slots_, {})) {
      if (slot.command) handler(*slot.command, error, nullptr);
    }
  }

 private:
  struct Slot {
    std::optional<Command> command;
    uint64_t address = 0;
    uint32_t capacity_bytes = 0;
  };

  bool has_overflowed() const { return slots_.size() > kQueueSize || allocated_bytes_ > kMemoryBytes; }
  std::byte* get_pointer(uint64_t address) const { return reinterpret_cast<std::byte*>(queue_) + address; }
  uint64_t get_address(const void* pointer) const { return static_cast<const std::byte*>(pointer) - get_pointer(0); }

  bool watch_descriptor(int descriptor) const {
    epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.fd = descriptor}};
    return epoll_ctl(epoll_, EPOLL_CTL_ADD, descriptor, &event) == 0;
  }

  bool map_memory() {
    if (ftruncate(memory_file_, kMemoryBytes) != 0 || fcntl(memory_file_, F_ADD_SEALS, F_SEAL_SHRINK) != 0)
      return false;
    queue_ =
        static_cast<SharedQueue*>(mmap(nullptr, kMemoryBytes, PROT_READ | PROT_WRITE, MAP_SHARED, memory_file_, 0));
    return queue_ != MAP_FAILED;
  }

  template <typename Word>
  bool send_request(ControlRequest request, std::vector<Word> payload, int descriptor = -1) const {
    std::array<uint32_t, 3> header{request, 1, static_cast<uint32_t>(payload.size() * sizeof(Word))};
    std::array<iovec, 2> vectors{{{header.data(), sizeof(header)}, {payload.data(), header[2]}}};
    alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(int))> control{};
    const cmsghdr rights{.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(control.data(), &rights, sizeof(rights));
    std::memcpy(control.data() + CMSG_LEN(0), &descriptor, sizeof(descriptor));
    const msghdr message{.msg_iov = vectors.data(),
                         .msg_iovlen = vectors.size(),
                         .msg_control = control.data(),
                         .msg_controllen = descriptor < 0 ? 0 : control.size()};
    return sendmsg(socket_, &message, MSG_NOSIGNAL) > 0;
  }

  bool start_queue() const {
    const auto to_number = [](const void* pointer) { return reinterpret_cast<uint64_t>(pointer); };
    return send_request<uint64_t>(kSetOwner, {}) &&
           send_request<uint64_t>(kSetProtocolFeatures, {kConfigProtocolFeature}) &&
           send_request<uint64_t>(kSetFeatures, {kFeatures}) &&
           send_request<uint64_t>(kSetMemoryTable, {1, 0, kMemoryBytes, to_number(queue_), 0}, memory_file_) &&
           send_request<uint32_t>(kSetRingSize, {0, kQueueSize}) && send_request<uint32_t>(kSetRingBase, {0, 0}) &&
           send_request<uint64_t>(kSetRingAddresses,
                                  {0, to_number(&queue_->descriptors), to_number(&queue_->used_flags),
                                   to_number(&queue_->available_flags), 0}) &&
           send_request<uint64_t>(kSetRingCall, {0}, call_event_) &&
           send_request<uint64_t>(kSetRingKick, {0}, kick_event_) && send_request<uint32_t>(kSetRingEnable, {0, 1});
  }

  bool read_capacity() {
    if (!send_request<uint32_t>(kGetConfig, {0, sizeof(uint64_t), 0, 0, 0})) return false;
    std::array<uint64_t, 4> reply{};
    errno = ECONNRESET;
    if (recv(socket_, reply.data(), sizeof(reply), MSG_WAITALL) != sizeof(reply)) return false;
    size_bytes_ = reply.back() * 512;
    return true;
  }

  int socket_ = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
  int memory_file_ = memfd_create("strew_load", MFD_CLOEXEC | MFD_ALLOW_SEALING);
  int kick_event_ = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  int call_event_ = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  int epoll_ = epoll_create1(EPOLL_CLOEXEC);
  SharedQueue* queue_ = static_cast<SharedQueue*>(MAP_FAILED);
  uint64_t size_bytes_ = 0;
  uint64_t allocated_bytes_ = sizeof(SharedQueue);
  uint16_t available_index_ = 0;
  uint16_t used_index_ = 0;
  std::vector<Slot> slots_;  // By head.
  std::vector<size_t> free_heads_;
  std::vector<std::byte> unsent_payload_;  // After an overflow.
};

}  // namespace

Result<std::unique_ptr<Connection>> connect_vhost(const std::string& socket_path, Duration timeout) {
  auto connection = std::make_unique<VhostConnection>();
  if (connection->connect_device(socket_path, timeout)) return connection;
  return std::unexpected(fmt::format("cannot connect to vhost:{}: {}", socket_path, strerrordesc_np(errno)));
}

}  // namespace strew::load
