#include "gateway/vhost/vhost_connection.h"

#include <fcntl.h>

#include <algorithm>

#include "gateway/vhost/capacity_tracker.h"
#include "gateway/vhost/connection_holder.h"
#include "gateway/vhost/event_file.h"
#include "gateway/vhost/kept_device.h"
#include "gateway/vhost/socket_directory.h"
#include "gateway/vhost/vhost_protocol.h"
#include "protocol/volume_name.h"
#include "runtime/linux/linux_runtime.h"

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
constexpr Duration kHolderCheckInterval = 250ms;
// Bounds the rate at which a client can start processes.
constexpr Duration kHolderStartInterval = 10ms;

// The result is closed if the message has no descriptor.
FileDescriptor take_descriptor(ControlMessage& message) {
  return message.descriptors.empty() ? FileDescriptor() : std::move(message.descriptors.front());
}

Result<> check_features(uint64_t features, uint64_t offered_features) {
  if ((features & ~offered_features) == 0) return {};
  return make_error(ErrorCode::kInvalidArgument, "the features {:#x} were not offered", features & ~offered_features);
}

class DeviceConnection final : private frontend::ReloadPause::Participant {
 public:
  DeviceConnection(GatewayServices services, std::string export_name, std::unique_ptr<Socket> socket)
      : services_(std::move(services)), export_name_(std::move(export_name)), socket_(std::move(socket)) {
    device_.volume_name = strip_export_suffix(export_name_);
    device_.serial_number = get_serial_number(export_name_);
    pause_.add_connection(*this);
  }

  Task<Error> run(const std::optional<wire::KeptVhostConnection>& kept) {
    if (kept) {
      if (const Result<> restored = restore_state(*kept); !restored) co_return restored.error();
    }
    tasks_.spawn(close_after(process_messages()));
    co_await is_closing_.wait();
    if (!is_logging()) release_holder();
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
    while (true) {
      co_await wait_until_readable(control_);
      // A holder's messages go on, because only a complete handover can be saved.
      if (client_control_ == nullptr) co_await pause_.wait_until_ended();
      const bool is_first = !std::exchange(has_received_message_, true);
      is_in_message_ = true;
      if (holder_) holder_->begin_message();
      CO_ASSIGN_OR_RETURN(ControlMessage message, co_await receive_message(control_));
      const MessageType type = message.header.type;
      if (type == MessageType::kBeginHandover) CO_RETURN_IF_ERROR(begin_handover(message, is_first));
      // A client that only probes the socket opens no session.
      if (is_first) start_sessions();
      last_message_time_ = kNoDeadline;
      const bool is_stop = !is_stopped() && is_stop_message(type, message.get_payload<RingValue>());
      const bool has_descriptors = !message.descriptors.empty();
      const ConnectionHolder* const previous_holder = holder_.get();
      if (is_stop && holder_ == nullptr) start_holder();
      if (holder_ && is_stop) holder_->record_device_stop();
      CO_RETURN_IF_ERROR(co_await handle_message(message));
      if ((message.header.flags & kNeedsReplyFlag) != 0) CO_RETURN_IF_ERROR(send_reply(message, uint64_t{0}));
      if (!is_stop || is_stopped()) update_holder(type, has_descriptors || is_stop);
      if (holder_) holder_->finish_message();
      is_in_message_ = false;
      last_message_time_ = runtime_.now();
      device_.has_work.set();
      if (holder_ && holder_.get() != previous_holder) co_await sleep_for(kHolderStartInterval);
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
      case MessageType::kSetConfig:  // No field is writable.
        co_return (message.header.flags & kNeedsReplyFlag) != 0 ? send_reply(message, uint64_t{1}) : Result<>();
      case MessageType::kSetBackendChannel:
        client_.backend_channel = take_descriptor(message);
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
      case MessageType::kBeginHandover:
        co_return {};
      case MessageType::kFinishHandover:
        co_return finish_handover(message);
      case MessageType::kSetRingBase:
        co_return client_control_ != nullptr ? restore_initial_index(message) : configure_queue(message);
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
    device_.is_suspended = requires_log && (device_.is_suspended || (is_stopped() && !client_.log_file.is_open()));
    if (std::exchange(device_.requires_log, requires_log) && !requires_log) device_.memory.remove_log();
    device_.requires_enabling = (features & kProtocolFeature) != 0;
    client_.features = features;
    for (auto& [index, queue] : device_.queues) {
      if (!queue.ring) continue;
      if (!requires_log) queue.ring->set_log_state(LogState::kComplete);
      if (requires_log && !device_.is_suspended && queue.ring->has_pending()) {
        queue.ring->set_log_state(LogState::kUnread);
      }
    }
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
    const virtio_blk_config config = make_block_config(capacity_tracker_.take_config_bytes());
    space.data = {};
    std::memcpy(space.data.data(), &config, sizeof(config));
    std::shift_left(space.data.begin(), space.data.end(), space.offset);
    client_.is_new_client |= !client_.has_started;
    if (capacity_tracker_.is_config_temporary()) send_config_change();
    co_return send_reply(message, space, offsetof(ConfigSpace, data) + space.size_bytes);
  }

  Result<> set_memory_table(ControlMessage& message) {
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
    client_.memory_table = table;
    client_.region_files = std::move(message.descriptors);
    return {};
  }

  Result<> set_log(ControlMessage& message) {
    const auto log = message.get_payload<LogDescription>();
    if (message.descriptors.empty()) return make_error(ErrorCode::kInvalidArgument, "the log has no file descriptor");
    if (!device_.requires_log && !is_stopped()) RETURN_IF_ERROR(prepare_for_migration());
    RETURN_IF_ERROR(device_.memory.set_log(message.descriptors.front().get(), log.file_offset, log.size_bytes));
    // This order of messages is that of a reconnect. At the close, QEMU has discarded the marks that it had not read.
    if (device_.requires_log && !client_.log_file.is_open()) device_.memory.mark_all_dirty();
    client_.log = log;
    client_.log_file = take_descriptor(message);
    return send_reply(message, uint64_t{0});
  }

  // A guest that has added no request may be paused, and QEMU would then migrate it without stopping its queues.
  // QEMU tolerates a close at this message. It then reads the used indexes, and reconnects with the log on.
  // A guest that has consumed a completion since its reconnect has run, so QEMU stops its queues without a close.
  Result<> prepare_for_migration() {
    bool needs_stop = false;
    bool has_guest_run = false;
    for (const auto& [index, queue] : device_.queues) {
      if (!queue.ring) continue;
      if (queue.ring->load_available_index() != queue.initial_available_index) return {};
      needs_stop |= queue.ring->has_running() || queue.ring->get_used_index() != queue.base_index;
      has_guest_run |= queue.ring->load_used_event() != queue.initial_used_event;
    }
    if (!needs_stop) device_.is_suspended = true;
    // Only a reconnect starts the queues of a paused guest.
    if (!needs_stop || has_guest_run || client_.is_new_client || client_.has_stopped_queue) return {};
    return make_error(ErrorCode::kClosed, "a migration begins, and the guest may have been paused since its reconnect");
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
    if (type == MessageType::kSetRingBase) queue->base_index = static_cast<uint16_t>(value);
    if (type == MessageType::kSetRingEnable) queue->is_enabled = value != 0;
    if (type == MessageType::kSetRingAddresses) queue->addresses = message.get_payload<RingLocation>().addresses;
    return {};
  }

  void set_interrupt_event(ControlMessage& message) {
    DeviceQueue& queue = device_.queues[message.get_payload<uint32_t>() & kEventQueueIndexMask];
    queue.interrupt_event = take_descriptor(message);
    // QEMU may no longer read the event that got the last interrupt.
    if (queue.ring) queue.send_interrupt();
  }

  // It does not wait for a kick, and sends an interrupt, because a crashed gateway may have lost either.
  Result<> start_queue(ControlMessage& message) {
    const uint32_t index = message.get_payload<uint32_t>() & kEventQueueIndexMask;
    const auto kick_event = std::make_shared<FileDescriptor>(take_descriptor(message));
    if (!kick_event->is_open()) return make_error(ErrorCode::kInvalidArgument, "queue {} has no kick event", index);
    DeviceQueue& queue = device_.queues[index];
    if (!queue.ring) {
      ASSIGN_OR_RETURN(Virtqueue ring,
                       Virtqueue::open(device_.memory, queue.addresses, queue.size, runtime_.generate_random()));
      RETURN_IF_ERROR(check_guest_memory(ring));
      queue.ring = std::move(ring);
      queue.initial_available_index = queue.ring->load_available_index();
      queue.initial_used_event = queue.ring->load_used_event();
      if (!device_.requires_log) queue.ring->set_log_state(LogState::kComplete);
      if (client_.is_new_client && queue.ring->has_served_requests()) capacity_tracker_.require_interrupt();
      if (queue.ring->has_pending()) {
        runtime_.get_logger().info("vhost_requests_recovered export={:?} queue={}", export_name_, index);
      }
    }
    client_.has_started = true;
    queue.kick_event = kick_event;
    queue.is_stopping = false;
    queue.send_interrupt();
    start_kick_reader(index, queue);
    return {};
  }

  void start_kick_reader(uint32_t index, const DeviceQueue& queue) {
    kick_readers_.erase(index);
    kick_readers_.try_emplace(index, runtime_).first->second.spawn(close_after(receive_kicks(queue, queue.kick_event)));
  }

  // A guest that has arrived without some of the pages that it read would write their old content to its disk.
  Result<> check_guest_memory(Virtqueue& ring) const {
    if (client_.is_new_client && ring.get_log_state() == LogState::kUnread) ring.set_log_state(LogState::kLost);
    if (ring.get_log_state() != LogState::kLost) return {};
    return make_error(ErrorCode::kDataLoss,
                      "the guest's memory may be corrupt, because its live migration completed while its disk was "
                      "disconnected: stop this QEMU and continue the source, or reset the guest");
  }

  void resume_after_new_request(const DeviceQueue& queue) {
    if (device_.is_suspended && queue.ring && queue.ring->load_available_index() != queue.initial_available_index) {
      device_.is_suspended = false;
    }
  }

  Task<Result<>> receive_kicks(const DeviceQueue& queue, std::shared_ptr<FileDescriptor> kick_event) {
    while (true) {
      co_await wait_until_readable(kick_event);
      CO_RETURN_IF_ERROR(reset_event(kick_event->get()));
      resume_after_new_request(queue);
      device_.has_work.set();
    }
  }

  Task<Result<>> stop_queue(ControlMessage& message) {
    const uint32_t index = message.get_payload<RingValue>().queue_index;
    CO_ASSIGN_OR_RETURN(DeviceQueue* const queue, find_queue(index));
    if (!queue->ring) co_return send_reply(message, RingValue{index, 0});
    queue->is_stopping = true;
    while (!device_.is_suspended && queue->ring->has_pending()) {
      if (socket_->get_peer_state() != PeerState::kConnected) {
        co_return make_error(ErrorCode::kClosed, "the peer closed the connection while queue {} drained", index);
      }
      co_await device_.request_completed.wait(runtime_.now() + kPeerCheckInterval);
    }
    if (queue->ring->take_notification()) queue->send_interrupt();
    const RingValue base{index, queue->ring->get_used_index()};
    queue->ring->set_log_state(LogState::kComplete);
    queue->ring.reset();
    queue->kick_event.reset();
    client_.is_new_client = false;
    client_.has_stopped_queue = true;
    kick_readers_.erase(index);
    // QEMU frees the log of a stopped device.
    if (is_stopped()) device_.memory.remove_log();
    if (is_stopped()) device_.is_suspended = false;
    co_return send_reply(message, base);
  }

  void start_sessions() {
    tasks_.spawn(close_after(run_sessions()));
    tasks_.spawn(hold_idle_device());
  }

  Task<Result<>> run_sessions() {
    while (true) {
      Result<std::unique_ptr<Session>> session = co_await services_.sessions.open_session(export_name_);
      if (has_error(session, ErrorCode::kNotFound)) co_return std::unexpected(session.error());
      if (session) {
        CO_RETURN_IF_ERROR(co_await (kept_session_ ? (*session)->attach_kept_client(*socket_, *kept_session_)
                                                   : (*session)->attach_client(*socket_)));
        kept_session_.reset();
        runtime_.count_event("vhost.session_opened");
        co_await serve_session(**session);
        session->reset();
        // QEMU 7.2 does not reconnect after a close within its handshake. Only a drain can be waiting for its reply.
        while (last_message_time_ != kNoDeadline && !is_control_idle()) co_await sleep_for(kReopenDelay);
        if (!is_logging() && !is_stopped() && last_message_time_ != kNoDeadline) {
          co_return make_error(ErrorCode::kSessionEnded, "the session has ended");
        }
      }
      co_await sleep_for(kReopenDelay);
    }
  }

  Task<> serve_session(Session& session) {
    session.remove_write_timeout();
    const auto dispatcher = std::make_unique<RequestDispatcher>(runtime_, device_, session, services_.admission);
    has_volume_size_.set();
    session_ = &session;
    co_await session.get_end_event().wait();
    session_ = nullptr;
  }

  bool is_control_idle() const { return last_message_time_ < runtime_.now() - kMaxExchangeGap; }
  bool is_stopped() const { return kick_readers_.empty(); }
  bool is_logging() const { return device_.requires_log && device_.memory.has_log() && !is_stopped(); }

  // QEMU answers with GET_CONFIG, which must not fall into an exchange.
  bool may_announce_size() const {
    return !is_stopped() && is_control_idle() && client_.backend_channel.is_open() && !pause_.is_active();
  }
  void send_config_change() const { (void)send_message(client_.backend_channel.get(), kConfigChangeMessage, 0, {}); }

  // The messages up to kFinishHandover come from a holder, and the client is the peer of the passed socket.
  Result<> begin_handover(ControlMessage& message, bool is_first) {
    if (!is_first || message.descriptors.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "a handover must be the first message, and have a socket");
    }
    socket_ = static_cast<LinuxRuntime&>(runtime_).adopt_socket(take_descriptor(message));
    client_control_ = duplicate_socket();
    const auto handover = message.get_payload<HandoverState>();
    client_.is_new_client = handover.is_new_client != 0;
    device_.is_suspended = handover.is_suspended != 0;
    return {};
  }

  // The guest may have added a request since the holder's is_suspended was saved.
  // The upper half of the value is the base that QEMU has set.
  Result<> restore_initial_index(const ControlMessage& message) {
    const auto [index, value] = message.get_payload<RingValue>();
    ASSIGN_OR_RETURN(DeviceQueue* const queue, find_queue(index));
    queue->initial_available_index = static_cast<uint16_t>(value);
    queue->base_index = static_cast<uint16_t>(value >> 16);
    resume_after_new_request(*queue);
    return {};
  }

  Result<> finish_handover(ControlMessage& message) {
    if (client_control_ == nullptr || !client_control_->is_open()) {
      return make_error(ErrorCode::kInvalidArgument, "a handover has no socket");
    }
    const std::shared_ptr<FileDescriptor> holder_socket = std::exchange(control_, std::move(client_control_));
    start_holder();
    runtime_.get_logger().info("vhost_connection_taken_over export={:?}", export_name_);
    message.header.flags &= ~kNeedsReplyFlag;
    uint64_t status = 0;
    (void)send_message(holder_socket->get(), message.header.type, kReplyFlag, get_object_bytes(status));
    return {};
  }

  // Called after a message. needs_new_process tells that it has changed the descriptors to save.
  void update_holder(MessageType type, bool needs_new_process) {
    if (client_control_ != nullptr) return;  // The previous holder is still responsible.
    if (is_logging()) {
      if (holder_ == nullptr || needs_new_process) return start_holder();
      return holder_->update_connection(save_connection());
    }
    // These precede the start of a queue.
    if (!is_stopped() || type == MessageType::kSetFeatures || type == MessageType::kSetMemoryTable ||
        type == MessageType::kSetBackendChannel) {
      return release_holder();
    }
    const bool ends_exchange = type == MessageType::kGetRingBase || type == MessageType::kGetConfig;
    if (ends_exchange && (holder_ == nullptr || needs_new_process)) start_holder();
  }

  // Neither the handshake of a reconnect nor the start of a device has a last message that could start the holder.
  Task<> hold_idle_device() {
    while (true) {
      co_await sleep_for(kHolderCheckInterval);
      co_await pause_.wait_until_ended();
      const bool is_configured = client_.features != 0;
      if (holder_ == nullptr && client_control_ == nullptr && (!is_stopped() || !is_configured) && is_control_idle()) {
        start_holder();
      }
    }
  }

  void start_holder() {
    auto holder = ConnectionHolder::start_process(save_connection(), services_.socket_path);
    release_holder();
    if (holder) {
      holder_ = std::move(*holder);
    } else if (!std::exchange(has_logged_holder_error_, true)) {
      runtime_.get_logger().warn("vhost_holder_not_started export={:?} cause={:?}", export_name_,
                                 holder.error().message);
    }
  }

  void release_holder() {
    if (holder_) holder_->release_connection();
    holder_.reset();
  }

  SavedConnection save_connection() const {
    SavedConnection saved{control_->get(), client_.backend_channel.get(), client_.features, client_.is_new_client};
    saved.is_held_only_for_stop = !is_stopped() && !is_logging();
    if (!is_logging()) return saved;
    saved.is_suspended = device_.is_suspended;
    saved.memory_table = client_.memory_table;
    std::ranges::transform(client_.region_files, saved.region_files.begin(), &FileDescriptor::get);
    saved.log = client_.log;
    saved.log_file = client_.log_file.get();
    for (const auto& [index, queue] : device_.queues) {
      if (!queue.ring) continue;
      saved.queues[saved.queue_count++] = {index,
                                           queue.size,
                                           queue.addresses,
                                           queue.is_enabled,
                                           queue.kick_event->get(),
                                           queue.interrupt_event.get(),
                                           queue.initial_available_index,
                                           queue.base_index};
    }
    return saved;
  }

  bool is_negotiating() const override { return is_in_message_ || client_control_ != nullptr; }

  // Without a session, the pending requests wait for the next one, which may be the successor's.
  size_t count_running_requests() const override {
    size_t request_count = 0;
    for (const auto& [index, queue] : device_.queues) {
      if (queue.ring && session_ != nullptr) request_count += queue.ring->count_running() + (queue.is_stopping ? 1 : 0);
    }
    return request_count;
  }

  bool try_save_state(wire::KeptThread& thread) override {
    if (is_negotiating() || count_running_requests() > 0) return false;
    if (is_closing_.is_set()) return true;
    wire::KeptVhostConnection& kept = *thread.add_vhost_connections();
    kept.set_socket(frontend::keep_descriptor(thread, control_->get()));
    kept.set_export_name(export_name_);
    if (session_ != nullptr) kept_session_ = session_->save_session();
    if (kept_session_) *kept.mutable_session() = *kept_session_;
    save_device(client_, device_, thread, kept);
    kept.set_has_received_message(has_received_message_);
    kept.set_announced_bytes(capacity_tracker_.get_announced_bytes());
    kept.set_needs_capacity_interrupt(capacity_tracker_.needs_interrupt());
    if (holder_) kept.set_holder_socket(frontend::keep_descriptor(thread, holder_->get_lifetime_socket()));
    kept.set_is_device_stopping(holder_ && holder_->is_device_stopping());
    return true;
  }

  Result<> restore_state(const wire::KeptVhostConnection& kept) {
    const FileDescriptor previous_holder = take_kept_descriptor(kept.holder_socket());
    RETURN_IF_ERROR(restore_device(kept, runtime_, client_, device_));
    runtime_.count_event("vhost.connection_kept");
    if (kept.has_session()) kept_session_ = kept.session();
    if (kept.capacity_bytes() != 0) has_volume_size_.set();
    capacity_tracker_.set_announced_bytes(kept.announced_bytes());
    if (kept.needs_capacity_interrupt()) capacity_tracker_.require_interrupt();
    for (const auto& [index, queue] : device_.queues) {
      if (!queue.ring) continue;
      // The predecessor may have consumed a kick, or not sent its last interrupt.
      resume_after_new_request(queue);
      queue.send_interrupt();
      start_kick_reader(index, queue);
    }
    last_message_time_ = runtime_.now();
    has_received_message_ = kept.has_received_message();
    if (has_received_message_) start_sessions();
    if (!previous_holder.is_open()) return {};
    start_holder();
    ConnectionHolder::release_process(previous_holder);
    if (holder_ == nullptr || !kept.is_device_stopping()) return {};
    holder_->record_device_stop();
    holder_->finish_message();
    return {};
  }

  // Socket cannot receive file descriptors, and an operation on the ring must own the one that it uses.
  std::shared_ptr<FileDescriptor> duplicate_socket() const {
    return std::make_shared<FileDescriptor>(::fcntl(socket_->get_descriptor(), F_DUPFD_CLOEXEC, 0));
  }

  GatewayServices services_;
  Runtime& runtime_ = services_.runtime;
  frontend::ReloadPause& pause_ = services_.admission.pause;
  std::string export_name_;
  std::unique_ptr<ConnectionHolder> holder_;  // It is destroyed after all that writes to the guest's memory.
  bool has_logged_holder_error_ = false;
  std::unique_ptr<Socket> socket_;
  std::shared_ptr<FileDescriptor> control_ = duplicate_socket();
  std::shared_ptr<FileDescriptor> client_control_;  // During a handover.
  ClientConfiguration client_;
  DeviceState device_;
  Session* session_ = nullptr;                     // While it has a dispatcher.
  std::optional<wire::KeptSession> kept_session_;  // From before a reload, until the client is attached again.
  bool has_received_message_ = false;
  bool is_in_message_ = false;
  Event has_volume_size_;
  TimePoint last_message_time_;  // kNoDeadline while one is being handled.
  Error close_cause_{ErrorCode::kClosed};
  Event is_closing_;
  std::map<uint32_t, TaskScope> kick_readers_;  // Of the started queues.
  CapacityTracker capacity_tracker_{runtime_, device_.capacity,
                                    std::bind_front(services_.find_volume_size, export_name_),
                                    [this] { return may_announce_size(); }, [this] { send_config_change(); }};
  TaskScope tasks_{runtime_};
};

}  // namespace

Task<> serve_connection(GatewayServices services, std::string export_name, std::unique_ptr<Socket> socket,
                        std::optional<wire::KeptVhostConnection> kept) {
  DeviceConnection connection(services, export_name, std::move(socket));
  const Error cause = co_await connection.run(kept);
  services.runtime.get_logger().log(cause.code == ErrorCode::kClosed ? spdlog::level::info : spdlog::level::warn,
                                    "vhost_connection_closed export={:?} cause={:?}", export_name, cause.message);
}

}  // namespace strew::vhost
