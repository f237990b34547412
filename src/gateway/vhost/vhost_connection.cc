#include "gateway/vhost/vhost_connection.h"

#include <fcntl.h>
#include <sys/eventfd.h>

#include <algorithm>

#include "gateway/vhost/request_dispatcher.h"
#include "gateway/vhost/socket_directory.h"
#include "gateway/vhost/vhost_protocol.h"

namespace strew::vhost {
namespace {

constexpr uint64_t kFeatures = kBlockFeatures | kLogFeature | kIndirectFeature | kProtocolFeature | kVersion1Feature;
// MQ, LOG_SHMFD, REPLY_ACK, BACKEND_REQ and CONFIG.
constexpr uint64_t kProtocolFeatures = 1 << 0 | 1 << 1 | 1 << 3 | 1 << 5 | 1 << 9;
constexpr uint32_t kEventQueueIndexMask = 0xff;

constexpr Duration kConfigTimeout = 60s;
constexpr Duration kReopenDelay = 100ms;
constexpr Duration kPeerCheckInterval = 200ms;
constexpr Duration kMaxExchangeGap = 500ms;  // Between two messages of one handshake.
constexpr Duration kSizeCheckInterval = 1s;
constexpr Duration kRemoteSizeCheckInterval = 30s;

// The result is closed if the message has no descriptor.
FileDescriptor take_nonblocking_descriptor(ControlMessage& message) {
  if (message.descriptors.empty()) return {};
  ::fcntl(message.descriptors.front().get(), F_SETFL, O_NONBLOCK);
  return std::move(message.descriptors.front());
}

Result<> check_features(uint64_t features, uint64_t offered_features) {
  if ((features & ~offered_features) == 0) return {};
  return make_error(ErrorCode::kInvalidArgument, "the features {:#x} were not offered", features & ~offered_features);
}

class DeviceConnection {
 public:
  DeviceConnection(GatewayServices services, std::string export_name, const Socket& socket)
      : services_(std::move(services)), export_name_(std::move(export_name)), socket_(socket) {
    device_.serial_number = get_serial_number(export_name_);
  }

  Task<Error> run() {
    tasks_.spawn(close_after(process_messages()));
    co_await is_closing_.wait();
    co_return close_cause_;
  }

 private:
  // task returns only errors.
  Task<> close_after(Task<Result<>> task) {
    close_cause_ = (co_await task).error();
    is_closing_.set();
  }

  Task<Result<>> process_messages() {
    if (!control_->is_open()) co_return make_error(ErrorCode::kBusy, "the process has no file descriptor left");
    for (bool is_first = true;; is_first = false) {
      CO_ASSIGN_OR_RETURN(ControlMessage message, co_await receive_message(control_));
      // A client that only probes the socket opens no session.
      if (is_first) tasks_.spawn(close_after(run_sessions()));
      last_message_time_ = kNoDeadline;
      CO_RETURN_IF_ERROR(co_await handle_message(message));
      if ((message.header.flags & kNeedsReplyFlag) != 0) CO_RETURN_IF_ERROR(send_reply(message, uint64_t{0}));
      last_message_time_ = runtime_.now();
      device_.has_work.set();
    }
  }

  template <typename T>
  Result<> send_reply(ControlMessage& request, T payload, size_t size_bytes = sizeof(T)) {
    request.header.flags &= ~kNeedsReplyFlag;
    return send_message(control_->get(), request.header.type, kReplyFlag, get_object_bytes(payload).first(size_bytes));
  }

  Task<Result<>> handle_message(ControlMessage& message) {
    switch (message.header.type) {
      case MessageType::kGetFeatures:
        co_return send_reply(message, kFeatures);
      case MessageType::kSetFeatures:
        co_return set_features(message.get_payload<uint64_t>());
      case MessageType::kGetProtocolFeatures:
        co_return send_reply(message, kProtocolFeatures);
      case MessageType::kSetProtocolFeatures:
        co_return check_features(message.get_payload<uint64_t>(), kProtocolFeatures);
      case MessageType::kGetQueueCount:
        co_return send_reply(message, uint64_t{kMaxQueueCount});
      case MessageType::kGetConfig:
        co_return co_await send_config(message);
      case MessageType::kSetBackendChannel:
        backend_channel_ = take_nonblocking_descriptor(message);
        co_return {};
      case MessageType::kSetMemoryTable:
        co_return set_memory_table(message);
      case MessageType::kSetLogBase:
        co_return set_log(message);
      case MessageType::kSetRingSize:
      case MessageType::kSetRingAddresses:
      case MessageType::kSetRingEnable:
        co_return configure_queue(message);
      case MessageType::kSetRingCall:
        set_interrupt_event(message);
        co_return {};
      case MessageType::kSetRingKick:
        co_return start_queue(message);
      case MessageType::kGetRingBase:
        co_return co_await stop_queue(message);
      case MessageType::kSetRingBase:  // The used ring has it, and is also right after a crash.
      case MessageType::kSetRingError:
      case MessageType::kSetOwner:
      case MessageType::kResetOwner:
        co_return {};
    }
    co_return make_error(ErrorCode::kInvalidArgument, "message type {} is not supported",
                         std::to_underlying(message.header.type));
  }

  Result<> set_features(uint64_t features) {
    RETURN_IF_ERROR(check_features(features, kFeatures));
    const bool requires_log = (features & kLogFeature) != 0;
    if (std::exchange(device_.requires_log, requires_log) && !requires_log) device_.memory.remove_log();
    device_.requires_enabling = (features & kProtocolFeature) != 0;
    return {};
  }

  Task<Result<>> send_config(ControlMessage& message) {
    auto space = message.get_payload<ConfigSpace>();
    if (space.offset > space.data.size() || space.size_bytes > space.data.size() - space.offset) {
      co_return make_error(ErrorCode::kInvalidArgument, "{} bytes at offset {} exceed the configuration space",
                           space.size_bytes, space.offset);
    }
    if (!co_await has_volume_size_.wait(runtime_.now() + kConfigTimeout)) {
      co_return make_error(ErrorCode::kTimeout, "the volume was not opened within {} s", kConfigTimeout / 1s);
    }
    const virtio_blk_config config = make_block_config(volume_bytes_);
    space.data = {};
    std::memcpy(space.data.data(), &config, sizeof(config));
    std::shift_left(space.data.begin(), space.data.end(), space.offset);
    announced_bytes_ = volume_bytes_;
    co_return send_reply(message, space, offsetof(ConfigSpace, data) + space.size_bytes);
  }

  Result<> set_memory_table(const ControlMessage& message) {
    const auto table = message.get_payload<MemoryTable>();
    if (table.region_count != message.descriptors.size()) {
      return make_error(ErrorCode::kInvalidArgument, "the memory table has {} regions and {} file descriptors",
                        table.region_count, message.descriptors.size());
    }
    // After an error, the requests that complete before the close still have the old regions.
    GuestMemory memory = device_.memory;
    memory.remove_regions();
    for (size_t index = 0; index < table.region_count; ++index) {
      RETURN_IF_ERROR(memory.add_region(table.regions[index], message.descriptors[index].get()));
    }
    device_.memory = std::move(memory);
    return {};
  }

  Result<> set_log(ControlMessage& message) {
    const auto log = message.get_payload<LogDescription>();
    if (message.descriptors.empty()) return make_error(ErrorCode::kInvalidArgument, "the log has no file descriptor");
    RETURN_IF_ERROR(device_.memory.set_log(message.descriptors.front().get(), log.file_offset, log.size_bytes));
    return send_reply(message, uint64_t{0});
  }

  Result<DeviceQueue*> find_queue(uint32_t index) {
    if (index < kMaxQueueCount) return &device_.queues[index];
    return make_error(ErrorCode::kInvalidArgument, "queue index {} is not below {}", index, kMaxQueueCount);
  }

  // The size and the addresses take effect when the queue starts.
  Result<> configure_queue(const ControlMessage& message) {
    const auto [index, value] = message.get_payload<RingValue>();
    ASSIGN_OR_RETURN(DeviceQueue* const queue, find_queue(index));
    const MessageType type = message.header.type;
    if (type == MessageType::kSetRingSize) queue->size = value;
    if (type == MessageType::kSetRingEnable) queue->is_enabled = value != 0;
    if (type == MessageType::kSetRingAddresses) queue->addresses = message.get_payload<RingLocation>().addresses;
    return {};
  }

  void set_interrupt_event(ControlMessage& message) {
    DeviceQueue& queue = device_.queues[message.get_payload<uint32_t>() & kEventQueueIndexMask];
    queue.interrupt_event = take_nonblocking_descriptor(message);
    // QEMU may no longer read the event that got the last interrupt.
    if (queue.ring) queue.send_interrupt();
  }

  // It does not wait for a kick, and sends an interrupt, because a crashed gateway may have lost either.
  Result<> start_queue(ControlMessage& message) {
    const uint32_t index = message.get_payload<uint32_t>() & kEventQueueIndexMask;
    const auto kick_event = std::make_shared<FileDescriptor>(take_nonblocking_descriptor(message));
    if (!kick_event->is_open()) return make_error(ErrorCode::kInvalidArgument, "queue {} has no kick event", index);
    DeviceQueue& queue = device_.queues[index];
    if (!queue.ring) {
      ASSIGN_OR_RETURN(queue.ring, Virtqueue::open(device_.memory, queue.addresses, queue.size));
      if (queue.ring->has_pending()) {
        runtime_.get_logger().info("vhost_requests_recovered export={:?} queue={}", export_name_, index);
      }
    }
    queue.is_stopping = false;
    queue.send_interrupt();
    kick_readers_.erase(index);
    kick_readers_.try_emplace(index, runtime_).first->second.spawn(close_after(receive_kicks(kick_event)));
    return {};
  }

  Task<Result<>> receive_kicks(std::shared_ptr<FileDescriptor> kick_event) {
    while (true) {
      co_await wait_until_readable(kick_event);
      eventfd_t count = 0;
      const ssize_t size_bytes = ::read(kick_event->get(), &count, sizeof(count));
      if (size_bytes == 0 || (size_bytes < 0 && errno != EAGAIN)) {
        co_return make_error(ErrorCode::kInvalidArgument, "a kick event is not an eventfd");
      }
      device_.has_work.set();
    }
  }

  Task<Result<>> stop_queue(ControlMessage& message) {
    const uint32_t index = message.get_payload<RingValue>().queue_index;
    CO_ASSIGN_OR_RETURN(DeviceQueue* const queue, find_queue(index));
    if (!queue->ring) co_return send_reply(message, RingValue{index, 0});
    queue->is_stopping = true;
    while (queue->ring->has_pending()) {
      if (socket_.get_peer_state() != PeerState::kConnected) {
        co_return make_error(ErrorCode::kClosed, "the peer closed the connection while queue {} drained", index);
      }
      co_await device_.request_completed.wait(runtime_.now() + kPeerCheckInterval);
    }
    if (queue->ring->take_notification()) queue->send_interrupt();
    const RingValue base{index, queue->ring->get_used_index()};
    queue->ring.reset();
    kick_readers_.erase(index);
    // QEMU frees the log of a stopped device.
    if (kick_readers_.empty()) device_.memory.remove_log();
    co_return send_reply(message, base);
  }

  Task<Result<>> run_sessions() {
    while (true) {
      const Result<std::unique_ptr<Session>> session = co_await services_.sessions.open_session(export_name_);
      if (has_error(session, ErrorCode::kNotFound)) co_return std::unexpected(session.error());
      if (session) {
        CO_RETURN_IF_ERROR(co_await (*session)->attach_client(socket_));
        runtime_.count_event("vhost.session_opened");
        co_await serve_session(**session);
        if ((*session)->get_end_event().is_set()) break;
      } else {
        co_await sleep_for(kReopenDelay);
      }
    }
    // QEMU 7.2 does not reconnect after a close within its handshake. Only a drain can be waiting for its reply.
    while (last_message_time_ != kNoDeadline && !is_control_idle()) co_await sleep_for(kReopenDelay);
    co_return make_error(ErrorCode::kSessionEnded, "the session has ended");
  }

  bool is_control_idle() const { return last_message_time_ < runtime_.now() - kMaxExchangeGap; }

  // Returns when the session has ended, or when the volume has outgrown it and no request is running.
  Task<> serve_session(Session& session) {
    session.remove_write_timeout();
    volume_bytes_ = session.get_size_bytes();
    has_volume_size_.set();
    const auto dispatcher = std::make_unique<RequestDispatcher>(runtime_, device_, session, services_.admission);
    TimePoint remote_check_time = runtime_.now() + kRemoteSizeCheckInterval;
    while (!co_await session.get_end_event().wait(runtime_.now() + kSizeCheckInterval)) {
      announce_size();
      const bool may_call_controller = runtime_.now() >= remote_check_time;
      if (may_call_controller) remote_check_time = runtime_.now() + kRemoteSizeCheckInterval;
      if (co_await services_.find_volume_size(export_name_, may_call_controller) <= volume_bytes_) continue;
      if (co_await await_with_deadline(dispatcher->drain_requests(), runtime_.now() + kSizeCheckInterval)) break;
    }
  }

  // QEMU does not read the size when it reconnects. It answers with GET_CONFIG, which must not fall into an exchange.
  void announce_size() {
    const bool is_idle = !kick_readers_.empty() && is_control_idle();
    if (announced_bytes_ == volume_bytes_ || !is_idle || !backend_channel_.is_open()) return;
    if (send_message(backend_channel_.get(), kConfigChangeMessage, 0, {})) announced_bytes_ = volume_bytes_;
  }

  GatewayServices services_;
  Runtime& runtime_ = services_.runtime;
  std::string export_name_;
  const Socket& socket_;
  // Socket cannot receive file descriptors, and an operation on the ring must own the one that it uses.
  std::shared_ptr<FileDescriptor> control_ =
      std::make_shared<FileDescriptor>(::fcntl(socket_.get_descriptor(), F_DUPFD_CLOEXEC, 0));
  FileDescriptor backend_channel_;
  DeviceState device_;
  uint64_t volume_bytes_ = 0;
  uint64_t announced_bytes_ = 0;
  Event has_volume_size_;
  TimePoint last_message_time_;  // kNoDeadline while one is being handled.
  Error close_cause_{ErrorCode::kClosed};
  Event is_closing_;
  std::map<uint32_t, TaskScope> kick_readers_;  // Of the started queues.
  TaskScope tasks_{runtime_};
};

}  // namespace

Task<> serve_connection(GatewayServices services, std::string export_name, std::unique_ptr<Socket> socket) {
  DeviceConnection connection(services, export_name, *socket);
  const Error cause = co_await connection.run();
  services.runtime.get_logger().log(cause.code == ErrorCode::kClosed ? spdlog::level::info : spdlog::level::warn,
                                    "vhost_connection_closed export={:?} cause={:?}", export_name, cause.message);
}

}  // namespace strew::vhost
