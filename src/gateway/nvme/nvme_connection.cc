#include "gateway/nvme/nvme_connection.h"

#include <algorithm>

#include "protocol/volume_name.h"

namespace strew::nvme {
namespace {

// For the host to read a refusal. A close with unread input would reset the connection, and could discard it.
constexpr Duration kLingerTimeout = 2s;
constexpr Duration kConnectionLogInterval = 1s;
// A connection stops reading beyond this, not counting the data of reads.
constexpr uint64_t kMaxUnsentControlBytes = 256 * kKiB;
// Controller IDs are unique in a subsystem, so each portal has its own range. Other gateways share the remaining ones.
constexpr uint32_t kControllerIdsPerPortal = 0x2000;
constexpr uint32_t kControllerIdCount = 0xfff0;
constexpr int kMaxControllerIdAttemptCount = 16;
constexpr uint32_t kChapProtocolFields = 0xe9010100;  // SECP, SPSP1 and SPSP0 of dword 10.

std::string read_nqn(const std::array<char, 256>& field) { return {field.begin(), std::ranges::find(field, '\0')}; }

// identity is from Socket::get_peer_identity. A listener on "::" shows an IPv4 peer with a prefix.
bool has_peer_address(const std::string& identity, const std::string& address) {
  return identity == "host " + address || identity == "host ::ffff:" + address;
}

bool is_host_admitted(const wire::HostAttachment& attachment, const std::string& host_nqn, const Socket& socket) {
  return attachment.host_nqn() == host_nqn &&
         (attachment.unauthenticated_address().empty() ||
          has_peer_address(socket.get_peer_identity(), attachment.unauthenticated_address()));
}

}  // namespace

QueueConnection::QueueConnection(ServerContext& context, Socket& socket, frontend::ConnectionSlots::Slot& slot,
                                 std::optional<PendingConnect> connect)
    : context_(context),
      runtime_(context.runtime),
      socket_(socket),
      slot_(slot),
      connect_(std::move(connect)),
      has_moved_here_(connect_.has_value()),
      memory_(context.admission.memory,
              [this] {
                runtime_.count_event("nvme.host_evicted");
                runtime_.get_logger().warn("nvme_stalled_host_evicted host={:?} held_bytes={}", names_.host_nqn,
                                           memory_.get_total_bytes());
                is_closing_.set();
              }),
      reply_socket_(socket, memory_),
      reader_(socket, connect_ ? Buffer::copy_from(to_bytes(connect_->unread_input)) : Buffer()),
      writer_(reply_socket_),
      stream_(runtime_, reader_, writer_, connect_ ? connect_->format : PduFormat()),
      admin_commands_(runtime_),
      watchers_(runtime_),
      loops_(runtime_) {}

QueueConnection::~QueueConnection() {
  loops_.cancel_all();
  end_queue();
}

void QueueConnection::end_queue() {
  watchers_.cancel_all();
  admin_commands_.cancel_all();
  if (controller_ == nullptr) return;
  if (io_queue_) controller_->remove_io_queue(queue_id_);
  io_queue_.reset();
  if (queue_id_ == 0) {
    controller_->disable_controller();
    context_.controllers.erase({controller_->get_subsystem().get_identity().credential, controller_->get_id()});
  }
  controller_ = nullptr;
}

Task<> QueueConnection::run(Event& is_stopping) {
  loops_.spawn(close_after(is_stopping));
  loops_.spawn([this]() -> Task<> {
    (void)co_await writer_.run();
    is_closing_.set();
  });
  loops_.spawn(serve_host());
  co_await is_closing_.wait();
}

Task<> QueueConnection::close_after(Event& event) {
  co_await event.wait();
  is_closing_.set();
}

Task<> QueueConnection::serve_host() {
  const Error error = (co_await receive_input()).error();
  end_queue();
  const bool is_refusal = error.code == ErrorCode::kInvalidArgument || error.code == ErrorCode::kUnauthenticated;
  if (error.code != ErrorCode::kClosed && runtime_.now() >= context_.next_log_time) {
    context_.next_log_time = runtime_.now() + kConnectionLogInterval;
    runtime_.get_logger().info("nvme_connection_failed peer={:?} host={:?} queue={} error={:?}",
                               socket_.get_peer_identity(), names_.host_nqn, queue_id_, error.message);
  }
  if (is_refusal) {
    loops_.spawn(wait_for_host_close());
    co_await sleep_for(kLingerTimeout);
  }
  is_closing_.set();
}

Task<> QueueConnection::wait_for_host_close() {
  while (co_await reader_.fill(1)) reader_.consume(reader_.get_buffered().size());
  co_await writer_.drain();
  is_closing_.set();
}

// Returns only an error. It is kInvalidArgument or kUnauthenticated if a refusal has been queued.
Task<Result<>> QueueConnection::receive_input() {
  if (!connect_) {
    CO_RETURN_IF_ERROR(
        co_await await_with_deadline(receive_connect(), runtime_.now() + context_.settings.connect_timeout));
  }
  CO_RETURN_IF_ERROR(
      co_await await_with_deadline(establish_queue(), runtime_.now() + context_.settings.handshake_timeout));
  co_return co_await receive_commands();
}

// A host may take IOCCSZ to cover the fabrics commands of an I/O queue too, and then waits for R2T.
Task<Result<std::pair<Command, Buffer>>> QueueConnection::receive_handshake_command() {
  co_await writer_.drain(kMaxUnsentControlBytes);
  CO_ASSIGN_OR_RETURN(const HostPdu pdu, co_await stream_.receive_header());
  if (!pdu.command) co_return std::unexpected(stream_.check_transfer(*pdu.transfer, {}, 0).error());
  const Command& command = *pdu.command;
  const bool has_data =
      command.is_fabrics(FabricsType::kConnect) || command.is_fabrics(FabricsType::kSendAuthentication);
  if (!has_data || pdu.data_bytes > 0 || command.data_bytes == 0 || command.data_bytes > kMaxCapsuleDataBytes) {
    CO_ASSIGN_OR_RETURN(Buffer data, co_await stream_.receive_data(pdu.data_bytes));
    co_return std::pair(command, std::move(data));
  }
  const TransferHeader request{.command_id = command.id, .size_bytes = command.data_bytes};
  stream_.send_ready_to_transfer(request);
  const Buffer data = Buffer::allocate(command.data_bytes);
  for (uint32_t received_bytes = 0; received_bytes < data.size();) {
    CO_ASSIGN_OR_RETURN(const HostPdu next, co_await stream_.receive_header());
    if (!next.transfer)
      co_return stream_.terminate_connection(FatalError::kSequenceError, "a command interrupts the handshake");
    CO_RETURN_IF_ERROR(stream_.check_transfer(*next.transfer, request, received_bytes));
    CO_RETURN_IF_ERROR(co_await stream_.receive_data_into(data.slice(received_bytes, next.data_bytes)));
    received_bytes += next.data_bytes;
  }
  co_return std::pair(command, data);
}

Task<Result<>> QueueConnection::receive_connect() {
  CO_RETURN_IF_ERROR(co_await stream_.initialize_connection());
  CO_ASSIGN_OR_RETURN(const auto received, co_await receive_handshake_command());
  const auto& [command, data] = received;
  connect_ = {.format = stream_.get_format(), .command = command};
  if (!command.is_fabrics(FabricsType::kConnect))
    co_return refuse_connect(Status::kSequenceError, "the first command is not Connect");
  if (data.size() != sizeof(ConnectData)) {
    co_return refuse_connect(Status::kInvalidDataLength, fmt::format("Connect has {} bytes of data", data.size()));
  }
  connect_->data = load_structure<ConnectData>(data.span());
  co_return {};
}

std::unexpected<Error> QueueConnection::refuse_connect(Status status, std::string message) {
  runtime_.count_event("nvme.connect_refused");
  stream_.send_reply(connect_->command.id, {status});
  return std::unexpected(Error{ErrorCode::kUnauthenticated, std::move(message)});
}

Task<Result<>> QueueConnection::join_controller() {
  const std::optional<VolumeCredential> credential = parse_subsystem_nqn(names_.subsystem_nqn);
  const auto refuse_host = [&] {
    return refuse_connect(
        Status::kInvalidHost,
        fmt::format("the host is not attached to subsystem {:?} from this address", names_.subsystem_nqn));
  };
  if (!credential) co_return refuse_host();
  if (const auto entry = context_.controllers.find({*credential, connect_->data.controller_id});
      queue_id_ != 0 && entry != context_.controllers.end()) {
    if (!is_host_admitted(entry->second->get_subsystem().get_identity().attachment, names_.host_nqn, socket_))
      co_return refuse_host();
    controller_ = entry->second;
    co_return {};
  }
  Result<std::unique_ptr<Subsystem>> subsystem = co_await context_.subsystems.open_subsystem(*credential);
  if (has_error(subsystem, ErrorCode::kUnauthenticated)) co_return refuse_host();
  if (!subsystem) co_return refuse_connect(Status::kControllerBusy, subsystem.error().message);
  const SubsystemIdentity& identity = (*subsystem)->get_identity();
  if (!is_host_admitted(identity.attachment, names_.host_nqn, socket_)) co_return refuse_host();
  if (context_.settings.move_connection && !has_moved_here_) {
    co_await writer_.drain();
    connect_->unread_input = to_string_view(reader_.get_buffered());
    if (co_await context_.settings.move_connection(identity.export_name, socket_, *connect_)) {
      co_return make_error(ErrorCode::kClosed, "the connection has moved to another thread");
    }
  }
  if (queue_id_ == 0) co_return create_controller(std::move(*subsystem));
  co_return refuse_connect(Status::kUnknownController,
                           fmt::format("controller {} does not exist", connect_->data.controller_id.value()));
}

Result<> QueueConnection::create_controller(std::unique_ptr<Subsystem> subsystem) {
  const SubsystemIdentity& identity = subsystem->get_identity();
  const auto& portals = identity.attachment.portals();
  const auto portal = std::ranges::find(portals, context_.settings.advertised_address);
  const uint32_t first_id =
      kControllerIdsPerPortal * (portal == portals.end() ? kMaxPortalCount : portal - portals.begin());
  const uint32_t id_count = portal == portals.end() ? kControllerIdCount - first_id : kControllerIdsPerPortal;
  for (int count = 0; count < kMaxControllerIdAttemptCount; ++count) {
    const uint16_t id = first_id + runtime_.generate_random() % id_count;
    std::shared_ptr<HostController>& entry = context_.controllers[{identity.credential, id}];
    if (entry != nullptr) continue;
    controller_ = entry =
        std::make_shared<HostController>(runtime_, std::move(subsystem), id, /*is_optimized=*/first_id == 0,
                                         std::chrono::milliseconds(connect_->command.dword12));
    return {};
  }
  return refuse_connect(Status::kControllerBusy, "the subsystem has too many controllers");
}

Task<Result<>> QueueConnection::establish_queue() {
  const Command& connect = connect_->command;
  names_ = {read_nqn(connect_->data.host_nqn), read_nqn(connect_->data.subsystem_nqn)};
  queue_id_ = connect.dword10 >> 16;
  const uint32_t entry_count = (connect.dword11 & UINT16_MAX) + 1;
  if ((connect.dword10 & UINT16_MAX) != 0)
    co_return refuse_connect(Status::kIncompatibleFormat, "RECFMT of Connect is not 0");
  if (queue_id_ > kMaxIoQueueCount || entry_count < 2 || entry_count > kMaxQueueEntryCount ||
      (queue_id_ == 0 && connect_->data.controller_id != kAnyControllerId)) {
    co_return refuse_connect(Status::kInvalidConnectParameters,
                             fmt::format("Connect has QID {}, SQSIZE {} and CNTLID {}", queue_id_, entry_count - 1,
                                         connect_->data.controller_id.value()));
  }
  stream_.set_queue(queue_id_, entry_count);
  CO_RETURN_IF_ERROR(co_await join_controller());
  if (!controller_->get_subsystem().get_identity().attachment.unauthenticated_address().empty()) {
    CO_RETURN_IF_ERROR(co_await start_queue());
    stream_.send_reply(connect.id, {.result = controller_->get_id()});
    co_return {};
  }
  names_.secret_tenant = controller_->get_subsystem().get_identity().attachment.secret_tenant();
  authenticator_.emplace(runtime_, context_.cluster_key, names_);
  stream_.send_reply(connect.id, {.result = controller_->get_id() | kAuthenticationRequiredBit});
  while (!authenticator_->is_authenticated()) {
    CO_ASSIGN_OR_RETURN(const auto received, co_await receive_handshake_command());
    const auto& [command, data] = received;
    Reply reply = is_authentication_command(command) ? exchange_authentication(command, data)
                                                     : Reply{Status::kAuthenticationRequired};
    if (authenticator_->is_authenticated()) CO_RETURN_IF_ERROR(co_await start_queue());
    stream_.send_reply(command.id, std::move(reply));
    CO_RETURN_IF_ERROR(check_authentication());
  }
  co_return {};
}

// After a failure the connection closes without a reply, so that the host tries again.
Task<Result<>> QueueConnection::start_queue() {
  Subsystem& subsystem = controller_->get_subsystem();
  const std::string& export_name = subsystem.get_identity().export_name;
  slot_.join_group(export_name);
  watchers_.spawn(close_after(subsystem.get_detach_event()));
  if (queue_id_ == 0) {
    runtime_.count_event("nvme.controller_created");
    watchers_.spawn([this]() -> Task<> {
      co_await controller_->run_timers();
      runtime_.count_event("nvme.keep_alive_expired");
      runtime_.get_logger().warn("nvme_keep_alive_expired host={:?}", names_.host_nqn);
      is_closing_.set();
    });
    co_return {};
  }
  Result<std::unique_ptr<Session>> session = co_await subsystem.open_session();
  if (!session) co_return make_error(ErrorCode::kUnavailable, "{}", session.error().message);
  if (!controller_->add_io_queue(queue_id_, is_closing_)) {
    co_return make_error(ErrorCode::kConflict, "controller {} is disabled, or already has this queue",
                         controller_->get_id());
  }
  runtime_.count_event("nvme.session_opened");
  io_queue_.emplace(runtime_, stream_, *controller_, std::move(*session), context_.admission, memory_,
                    context_.settings.max_request_bytes);
  memory_.set_volume(strip_export_suffix(export_name));
  watchers_.spawn(close_after(io_queue_->get_end_event()));
  co_return {};
}

bool QueueConnection::is_authentication_command(const Command& command) const {
  return authenticator_ && (command.is_fabrics(FabricsType::kSendAuthentication) ||
                            command.is_fabrics(FabricsType::kReceiveAuthentication));
}

Reply QueueConnection::exchange_authentication(const Command& command, const Buffer& data) {
  if ((command.dword10 & ~uint32_t{UINT8_MAX}) != kChapProtocolFields) return {Status::kInvalidField};
  if (command.data_bytes != command.dword11 || command.data_bytes > kMaxCapsuleDataBytes)
    return {Status::kInvalidDataLength};
  if (command.is_fabrics(FabricsType::kSendAuthentication)) {
    authenticator_->accept_message(data.span());
    if (queue_id_ == 0 && authenticator_->is_authenticated()) controller_->set_key_id(authenticator_->get_key_id());
    return {};
  }
  const Buffer message = authenticator_->take_output();
  if (message.empty()) return {Status::kSequenceError};
  const Buffer padded = Buffer::allocate_zeroed(command.data_bytes);
  std::copy_n(message.begin(), std::min(message.size(), padded.size()), padded.begin());
  return {.data = {padded}};
}

// Before the queue is ready, the host may still fetch the message that explains a failure.
Result<> QueueConnection::check_authentication() const {
  if (authenticator_->get_failure().empty() || (authenticator_->has_output() && watchers_.get_task_count() == 0))
    return {};
  runtime_.count_event("nvme.authentication_failed");
  return make_error(ErrorCode::kUnauthenticated, "the authentication failed: {}", authenticator_->get_failure());
}

Task<Result<>> QueueConnection::receive_commands() {
  const uint64_t max_unsent_bytes =
      kMaxUnsentControlBytes +
      (io_queue_ ? std::max<uint64_t>(context_.settings.max_request_bytes, kMaxTransferBytes) : 0);
  while (true) {
    if (writer_.get_unsent_bytes() > max_unsent_bytes) co_await writer_.drain(max_unsent_bytes);
    CO_ASSIGN_OR_RETURN(const HostPdu pdu, co_await stream_.receive_header());
    if (is_closing_.is_set()) co_return make_error(ErrorCode::kClosed, "the connection is closing");
    controller_->record_command();
    if (pdu.transfer) {
      if (!io_queue_) co_return stream_.check_transfer(*pdu.transfer, {}, 0);
      CO_RETURN_IF_ERROR(co_await io_queue_->receive_data(*pdu.transfer));
      continue;
    }
    Result<Buffer> data;
    if (pdu.data_bytes > 0) data = co_await stream_.receive_data(pdu.data_bytes);
    if (has_error(data, ErrorCode::kCorrupt)) {
      stream_.send_reply(pdu.command->id, {Status::kTransientTransportError});
      continue;
    }
    CO_RETURN_IF_ERROR(data);
    CO_RETURN_IF_ERROR(start_command(*pdu.command, *data));
  }
}

Result<> QueueConnection::start_command(const Command& command, const Buffer& data) {
  if (is_authentication_command(command)) {
    stream_.send_reply(command.id, exchange_authentication(command, data));
    return check_authentication();
  }
  if (command.is_fabrics(FabricsType::kConnect)) {
    stream_.send_reply(command.id, {Status::kSequenceError});
    return {};
  }
  if (io_queue_) {
    if (data.empty()) return io_queue_->start_command(command);
    stream_.send_reply(command.id, {Status::kInvalidDescriptorType});
    return {};
  }
  if (admin_commands_.get_task_count() == kMaxQueueEntryCount) {
    return stream_.terminate_connection(FatalError::kSequenceError,
                                        fmt::format("more than {} commands are outstanding", kMaxQueueEntryCount));
  }
  admin_commands_.spawn(run_admin_command(command));
  return {};
}

Task<> QueueConnection::run_admin_command(Command command) {
  stream_.send_reply(command.id, co_await controller_->execute_command(command));
}

}  // namespace strew::nvme
