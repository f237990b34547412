#include "gateway/vhost/connection_holder.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <atomic>
#include <csignal>

namespace strew::vhost {

struct ConnectionHolder::SharedState {
  SavedConnection connection;
  sockaddr_un address{};
  int lifetime_socket = -1;
  std::atomic<bool> is_in_message = false;
  std::atomic<bool> is_device_stopping = false;
};

namespace {

using Clock = std::chrono::steady_clock;
using SharedState = ConnectionHolder::SharedState;

constexpr auto kHandoverInterval = 500ms;
// The messages that stop a device follow each other at once.
constexpr auto kMaxStopMessageGap = 1s;
// QEMU's monitor and guest are blocked while it awaits a reply.
constexpr auto kMessageTimeout = 60s;

SharedState* map_state(int descriptor) {
  void* address = ::mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  return address == MAP_FAILED ? nullptr : static_cast<SharedState*>(address);
}

std::span<const SavedConnection::Queue> get_queues(const SavedConnection& connection) {
  return {connection.queues.data(), connection.queue_count};
}

std::span<const int> get_region_files(const SavedConnection& connection) {
  return {connection.region_files.data(), connection.memory_table.region_count};
}

std::vector<int> list_descriptors(const SavedConnection& connection) {
  std::vector<int> descriptors{connection.control, connection.backend_channel, connection.log_file};
  for (const int file : get_region_files(connection)) descriptors.push_back(file);
  for (const SavedConnection::Queue& queue : get_queues(connection)) {
    descriptors.insert(descriptors.end(), {queue.kick_event, queue.interrupt_event});
  }
  std::erase(descriptors, -1);
  return descriptors;
}

// Returns an error number.
int spawn_holder(const std::vector<int>& descriptors, int state_descriptor) {
  (void)std::signal(SIGCHLD, SIG_IGN);  // A gateway has no other children, and waits for none.
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  for (const int descriptor : descriptors) ::posix_spawn_file_actions_adddup2(&actions, descriptor, descriptor);
  // The signal that stops the gateway may go to its whole process group.
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  sigset_t signals;
  ::sigemptyset(&signals);
  ::posix_spawnattr_setsigmask(&attributes, &signals);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK);
  std::array<std::string, 3> arguments{"strew", std::string(kHolderCommand), std::to_string(state_descriptor)};
  std::array<char*, 4> pointers{arguments[0].data(), arguments[1].data(), arguments[2].data(), nullptr};
  const int error_number = ::posix_spawn(nullptr, "/proc/self/exe", &actions, &attributes, pointers.data(), environ);
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  return error_number;
}

template <typename T>
Result<> send_value(int socket, MessageType type, T payload, std::span<const int> descriptors = {}) {
  pollfd entry{.fd = socket, .events = POLLOUT};
  ::poll(&entry, 1, -1);
  return send_message(socket, type, 0, get_object_bytes(payload), descriptors);
}

// Repeats the messages with which QEMU has configured the device. The log precedes the features, as when it starts.
Result<> send_configuration(int gateway, const SavedConnection& connection, bool is_device_started) {
  if (connection.backend_channel >= 0) {
    RETURN_IF_ERROR(
        send_value(gateway, MessageType::kSetBackendChannel, uint64_t{0}, {&connection.backend_channel, 1}));
  }
  if (!is_device_started) return {};
  RETURN_IF_ERROR(
      send_value(gateway, MessageType::kSetMemoryTable, connection.memory_table, get_region_files(connection)));
  RETURN_IF_ERROR(send_value(gateway, MessageType::kSetLogBase, connection.log, {&connection.log_file, 1}));
  RETURN_IF_ERROR(send_value(gateway, MessageType::kSetFeatures, connection.features));
  for (const SavedConnection::Queue& queue : get_queues(connection)) {
    const uint64_t index = queue.index;
    RETURN_IF_ERROR(send_value(gateway, MessageType::kSetRingSize, RingValue{queue.index, queue.size}));
    RETURN_IF_ERROR(send_value(gateway, MessageType::kSetRingAddresses, RingLocation{queue.index, 0, queue.addresses}));
    if (queue.interrupt_event >= 0) {
      RETURN_IF_ERROR(send_value(gateway, MessageType::kSetRingCall, index, {&queue.interrupt_event, 1}));
    }
    RETURN_IF_ERROR(send_value(gateway, MessageType::kSetRingKick, index, {&queue.kick_event, 1}));
    const uint32_t indexes = uint32_t{queue.base_index} << 16 | queue.initial_available_index;
    RETURN_IF_ERROR(send_value(gateway, MessageType::kSetRingBase, RingValue{queue.index, indexes}));
    if (queue.is_enabled) RETURN_IF_ERROR(send_value(gateway, MessageType::kSetRingEnable, RingValue{queue.index, 1}));
  }
  return {};
}

class HolderProcess {
 public:
  explicit HolderProcess(const SharedState& state) : state_(state) {}

  // Returns when the connection has been passed on or may close.
  void hold_connection() {
    std::array<pollfd, 2> entries{
        {{.fd = state_.lifetime_socket, .events = POLLIN}, {.fd = control_, .events = POLLRDHUP}}};
    while (::poll(entries.data(), entries.size(), -1) <= 0) {
    }
    char release_byte = 0;
    if (entries[1].revents != 0 || ::recv(state_.lifetime_socket, &release_byte, 1, MSG_DONTWAIT) == 1) return;
    if (state_.is_device_stopping) begin_device_stop();
    if (state_.is_in_message) {
      if (!is_stopping_) return;
      // QEMU sends nothing after a message whose reply it awaits.
      std::array<uint8_t, 64 * kKiB> input{};
      while (::recv(control_, input.data(), input.size(), MSG_DONTWAIT) > 0) {
      }
      send_failure();
    }
    if (connection_.is_held_only_for_stop && !is_stopping_ && !answer_stop_message()) return;
    serve_until_handover();
  }

 private:
  void serve_until_handover() {
    std::optional<Clock::time_point> message_deadline;
    while (true) {
      const int16_t events = message_deadline ? POLLRDHUP : POLLRDHUP | POLLIN;
      pollfd entry{.fd = control_, .events = events};
      ::poll(&entry, 1, kHandoverInterval.count());
      if ((entry.revents & ~POLLIN) != 0) return;
      if (entry.revents == POLLIN) {
        if (answer_stop_message()) continue;
        message_deadline = Clock::now() + kMessageTimeout;
      }
      if (!message_deadline && is_stopping_ && Clock::now() < last_stop_time_ + kMaxStopMessageGap) continue;
      if (hand_over() || (message_deadline && Clock::now() >= *message_deadline)) return;
    }
  }

  // Returns false, and consumes nothing, for another message.
  bool answer_stop_message() {
    struct {
      ControlHeader header;
      RingValue value;
    } message;
    if ((connection_.queue_count == 0 && !connection_.is_held_only_for_stop && !is_stopping_) ||
        ::recv(control_, &message, sizeof(message), MSG_PEEK | MSG_DONTWAIT) != sizeof(message)) {
      return false;
    }
    // A cancelled migration needs no log, and the next one sends every page. The first word has the low features.
    if (message.header.type == MessageType::kSetFeatures && (message.value.queue_index & kLogFeature) == 0)
      mark_log_complete();
    if (!is_stop_message(message.header.type, message.value)) return false;
    ::recv(control_, &message, sizeof(message), MSG_DONTWAIT);
    begin_device_stop();
    if (message.header.type == MessageType::kGetRingBase || (message.header.flags & kNeedsReplyFlag) != 0) {
      send_failure();
    }
    return true;
  }

  // QEMU reads the log right after it has stopped the queues.
  void begin_device_stop() {
    last_stop_time_ = Clock::now();
    if (!std::exchange(is_stopping_, true)) mark_log_complete();
  }

  void mark_log_complete() const {
    GuestMemory memory;
    for (size_t index = 0; index < connection_.memory_table.region_count; ++index) {
      (void)memory.add_region(connection_.memory_table.regions[index], connection_.region_files[index]);
    }
    for (const SavedConnection::Queue& queue : get_queues(connection_)) {
      Result<Virtqueue> ring = Virtqueue::open(memory, queue.addresses, queue.size);
      if (ring) ring->set_log_state(LogState::kComplete);
    }
  }

  // An invalid header fails any request without a close. QEMU then takes a queue's position from its used ring.
  void send_failure() const {
    const std::array<uint8_t, sizeof(ControlHeader)> header{};
    ::send(control_, header.data(), header.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  }

  // Returns true once a gateway may have begun to read the connection.
  bool hand_over() const {
    const FileDescriptor gateway(::socket(AF_UNIX, SOCK_STREAM, 0));
    const bool is_started = connection_.queue_count > 0 && !is_stopping_;
    const HandoverState handover{connection_.is_new_client && connection_.queue_count == 0,
                                 connection_.is_suspended && is_started};
    if (::connect(gateway.get(), reinterpret_cast<const sockaddr*>(&state_.address), sizeof(state_.address)) != 0 ||
        !send_value(gateway.get(), MessageType::kBeginHandover, handover, {&control_, 1}) ||
        !send_configuration(gateway.get(), connection_, is_started) ||
        !send_value(gateway.get(), MessageType::kFinishHandover, uint64_t{0})) {
      return false;
    }
    std::array<pollfd, 2> entries{{{.fd = gateway.get(), .events = POLLIN}, {.fd = control_, .events = POLLRDHUP}}};
    struct [[gnu::packed]] {
      std::array<MessageType, 3> header;
      uint64_t payload;
    } reply{};
    while (::poll(entries.data(), entries.size(), -1) > 0 && entries[1].revents == 0 &&
           ::recv(gateway.get(), &reply, sizeof(reply), MSG_WAITALL) == sizeof(reply)) {
      if (reply.header[0] == MessageType::kFinishHandover) return true;
    }
    return false;
  }

  const SharedState& state_;
  const SavedConnection& connection_ = state_.connection;
  const int control_ = connection_.control;
  bool is_stopping_ = false;
  Clock::time_point last_stop_time_;
};

}  // namespace

Result<std::unique_ptr<ConnectionHolder>> ConnectionHolder::start_process(const SavedConnection& connection,
                                                                          const std::string& socket_path) {
  const FileDescriptor state_file(::memfd_create("vhost-connection", MFD_CLOEXEC));
  std::array<int, 2> socket_ends{-1, -1};
  const bool has_files = state_file.is_open() && ::ftruncate(state_file.get(), sizeof(SharedState)) == 0 &&
                         ::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, socket_ends.data()) == 0;
  const FileDescriptor read_end(socket_ends[0]);
  FileDescriptor write_end(socket_ends[1]);
  SharedState* const state = has_files ? map_state(state_file.get()) : nullptr;
  if (state == nullptr) return make_system_error(ErrorCode::kIo, "share", "the connection's state");
  new (state) SharedState{.connection = connection, .address = {AF_UNIX}, .lifetime_socket = read_end.get()};
  socket_path.copy(state->address.sun_path, sizeof(state->address.sun_path) - 1);
  std::unique_ptr<ConnectionHolder> holder(new ConnectionHolder(state, std::move(write_end)));
  std::vector<int> descriptors = list_descriptors(connection);
  descriptors.insert(descriptors.end(), {state_file.get(), read_end.get()});
  const int error_number = spawn_holder(descriptors, state_file.get());
  if (error_number != 0) return make_system_error(ErrorCode::kIo, "start", "the holder process", error_number);
  return holder;
}

ConnectionHolder::~ConnectionHolder() { ::munmap(state_, sizeof(SharedState)); }

void ConnectionHolder::release_connection() { release_process(lifetime_socket_); }

bool ConnectionHolder::is_device_stopping() const { return state_->is_device_stopping; }

void ConnectionHolder::release_process(const FileDescriptor& lifetime_socket) {
  ::send(lifetime_socket.get(), "", 1, MSG_DONTWAIT | MSG_NOSIGNAL);
}

void ConnectionHolder::begin_message() { state_->is_in_message = true; }

void ConnectionHolder::record_device_stop() {
  begin_message();
  state_->is_device_stopping = true;
}

void ConnectionHolder::finish_message() { state_->is_in_message = false; }

void ConnectionHolder::update_connection(const SavedConnection& connection) {
  state_->connection = connection;
  state_->is_device_stopping = false;
}

int run_connection_holder(int state_descriptor) {
  ::prctl(PR_SET_NAME, "vhost-holder");
  const SharedState* const state = map_state(state_descriptor);
  if (state == nullptr) return 1;
  HolderProcess(*state).hold_connection();
  return 0;
}

}  // namespace strew::vhost
