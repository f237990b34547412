#include "gateway/nbd/nbd_connection.h"

#include <algorithm>

#include "base/scope_exit.h"
#include "gateway/nbd/nbd_stream.h"
#include "protocol/volume_name.h"

namespace strew::nbd {
namespace {

constexpr size_t kMaxDescriptorCount = 8192;
// A connection whose requests are this far apart waits with a small buffer, since most connections are idle.
constexpr Duration kSlowClientInterval = 5ms;
constexpr Duration kIdleInterval = 1s;
constexpr Duration kDeliveryTimeout = 2s;
constexpr Duration kFailureLogInterval = 1s;
constexpr Duration kReopenRetryDelay = 100ms;

std::string get_volume_name(const std::string& export_name) {
  return strip_export_suffix(strip_snapshot_name(export_name));
}

uint64_t get_transfer_bytes(const Request& request) {
  const Command command = request.get_command();
  return command == Command::kRead || command == Command::kWrite ? request.size_bytes.value() : 0;
}

ChunkHeader make_final_chunk(const Request& request, ChunkType type, size_t size_bytes) {
  return {.type = std::to_underlying(type), .cookie = request.cookie, .size_bytes = size_bytes};
}

uint32_t get_max_descriptor_count(const Request& request) {
  return (request.flags & kRequestOne) != 0 ? 1 : kMaxDescriptorCount;
}

// Merges equal neighbors, and describes no more than the request asks for.
std::vector<BlockDescriptor> make_descriptors(const Request& request, const std::vector<AllocationExtent>& extents,
                                              bool is_bitmap) {
  const uint32_t allocated_flags = is_bitmap ? kStateDirty : 0;
  const uint32_t unallocated_flags = is_bitmap ? 0 : kStateHoleAndZero;
  std::vector<BlockDescriptor> descriptors;
  uint64_t remaining_bytes = request.size_bytes;
  for (const AllocationExtent& extent : extents) {
    const auto size_bytes = static_cast<uint32_t>(std::min(extent.size_bytes, remaining_bytes));
    if (size_bytes == 0) continue;
    const uint32_t flags = extent.is_allocated ? allocated_flags : unallocated_flags;
    if (descriptors.empty() || descriptors.back().flags != flags) {
      if (descriptors.size() == get_max_descriptor_count(request)) break;
      descriptors.push_back({.flags = flags});
    }
    descriptors.back().size_bytes += size_bytes;
    remaining_bytes -= size_bytes;
  }
  return descriptors;
}

}  // namespace

Connection::Connection(Runtime& runtime, Socket& socket, SessionProvider& sessions,
                       frontend::RequestAdmission& admission, const NbdSettings& settings,
                       std::optional<NbdNegotiation> negotiation, const Socket* transport)
    : runtime_(runtime),
      sessions_(sessions),
      admission_(admission),
      settings_(settings),
      negotiation_(std::move(negotiation)),
      memory_(admission.memory, [this] { evict_client(); }),
      client_socket_(socket),
      reply_socket_(client_socket_, memory_),
      reader_(socket, negotiation_ ? Buffer::copy_from(to_bytes(negotiation_->unread_input)) : Buffer()),
      writer_(reply_socket_),
      replies_(runtime, (transport != nullptr ? *transport : socket).get_descriptor(), reader_, writer_, &requests_),
      requests_(runtime),
      loops_(runtime) {
  admission.pause.add_connection(*this);
  if (get_kept_connection() == nullptr) return;
  negotiation_->unread_input = {};
  writer_.append(
      Buffer::copy_from(to_bytes(std::exchange(*negotiation_->kept_connection->mutable_unsent_output(), {}))));
  memory_.set_volume(get_volume_name(get_kept_connection()->session().export_name()));
  memory_.finish_request(0, writer_.get_unsent_bytes());
  discarded_bytes_ = get_kept_connection()->discarded_bytes();
  replies_.require_probe();
}

Task<> Connection::run(Event& is_stopping) {
  loops_.spawn([this, &is_stopping]() -> Task<> {
    co_await is_stopping.wait();
    if (unsent_output_ == nullptr) is_closing_.set();
  });
  loops_.spawn([this]() -> Task<> {
    co_await client_socket_.get_discard_event().wait();
    co_await watch_closed_client();
  });
  loops_.spawn(send_replies());
  loops_.spawn(receive_input());
  co_await is_closing_.wait();
  if (!is_finished_.is_set()) {
    loops_.spawn(finish_requests());
    loops_.spawn(watch_closed_client());
  }
  co_await is_finished_.wait();
  runtime_.count_event("nbd.dropped_requests", requests_.get_task_count());
}

// A request of a client that has gone must not wait without limit, because later writes wait for it.
Task<> Connection::watch_closed_client() {
  while (true) {
    const uint64_t ended_count = ended_request_count_;
    co_await sleep_for(settings_.close_timeout);
    if (ended_count == ended_request_count_ && requests_.get_task_count() > 0 && !export_.session->is_throttled() &&
        reply_socket_.get_peer_state() != PeerState::kConnected)
      co_return drop_requests();
  }
}

Task<> Connection::send_replies() {
  (void)co_await writer_.run();
  // The requests before NBD_CMD_DISC complete, whatever happens to their replies.
  if (has_disconnect_request_) co_await requests_.join();
  drop_requests();
}

Task<> Connection::receive_input() {
  Result<Export> negotiated =
      co_await (get_kept_connection() != nullptr
                    ? reopen_export()
                    : await_with_deadline(negotiate_export(reader_, writer_, sessions_, settings_, negotiation_),
                                          runtime_.now() + settings_.handshake_timeout));
  if (!negotiated) {
    if (negotiated.error().code != ErrorCode::kClosed) {
      runtime_.count_event("nbd.handshake_failed");
      runtime_.get_logger().info("nbd_handshake_failed error={:?}", sanitize_message(negotiated.error().message));
    }
    co_return drop_requests();
  }
  export_ = std::move(*negotiated);
  if (get_kept_connection() == nullptr) memory_.set_volume(get_volume_name(export_.name));
  if (export_.features.has_structured_replies) replies_.enable_structured_replies();
  if (replies_.is_tcp()) export_.session->set_close_detector(replies_);
  runtime_.count_event("nbd.session_opened");
  loops_.spawn(watch_session());

  const Result<> result = co_await receive_requests();
  if (unsent_output_ != nullptr) co_return;
  if (result) {
    has_disconnect_request_ = true;
    export_.session->record_disconnect_request();
    co_return is_closing_.set();
  }
  // The half-close of a unix socket leaves it connected, but the client has ended the connection itself.
  if (has_error(result, ErrorCode::kClosed) && reply_socket_.get_peer_state() == PeerState::kConnected)
    export_.session->record_disconnect_request();
  runtime_.count_event(result.error().code == ErrorCode::kInvalidArgument ? "nbd.malformed_request"
                                                                          : "nbd.connection_lost");
  runtime_.get_logger().info("nbd_connection_lost export={:?} error={:?}", export_.name, result.error().message);
  drop_requests();
}

// The client has no timeout for this, so it waits for as long as a request would.
Task<Result<Export>> Connection::reopen_export() {
  const wire::KeptNbdConnection& kept = *get_kept_connection();
  Export reopened{.name = kept.session().export_name()};
  while (true) {
    Result<std::unique_ptr<Session>> session = co_await sessions_.open_session(reopened.name);
    if (session) {
      reopened.session = std::move(*session);
      break;
    }
    if (session.error().code == ErrorCode::kNotFound || reply_socket_.get_peer_state() != PeerState::kConnected) {
      co_return std::unexpected(session.error());
    }
    co_await sleep_for(kReopenRetryDelay);
  }
  CO_RETURN_IF_ERROR(co_await reopened.session->attach_kept_client(reader_.get_socket(), kept.session()));
  reopened.features = {kept.has_structured_replies(), reopened.session->is_read_only(),
                       std::vector(kept.contexts().begin(), kept.contexts().end())};
  co_return reopened;
}

// A probe waits behind the replies that the client does not read.
void Connection::close_if_client_stalls() {
  if (!replies_.is_probing() || writer_.get_unsent_bytes() == 0 || is_closing_.is_set()) return;
  evict_client();
}

bool Connection::try_save_state(wire::KeptThread& thread) {
  Socket& socket = reader_.get_socket();
  if (socket.get_descriptor() < 0 || is_negotiating()) return true;
  // The successor reads NBD_CMD_DISC again, which is still in next_request_.
  if (is_finished_.is_set() || (is_closing_.is_set() && !has_disconnect_request_)) return true;
  if (replies_.has_partial_header()) return false;
  STREW_CHECK(requests_.get_task_count() == 0);
  if (unsent_output_ == nullptr) socket.detach_stream(unsent_output_ = std::make_shared<BufferChain>());
  if (is_awaiting_header_ || is_receiving_payload_ || writer_.get_unsent_bytes() > 0) return false;

  wire::KeptNbdConnection& saved = *thread.add_nbd_connections();
  if (export_.session == nullptr) {
    saved = *get_kept_connection();
  } else {
    *saved.mutable_session() = export_.session->save_session();
    saved.set_size_bytes(size_bytes_);
    saved.set_has_structured_replies(export_.features.has_structured_replies);
    saved.mutable_contexts()->Add(export_.features.contexts.begin(), export_.features.contexts.end());
  }
  saved.set_socket(frontend::keep_descriptor(thread, socket.get_descriptor()));
  std::string& input = *saved.mutable_unread_input();
  if (next_request_) input.assign(reinterpret_cast<const char*>(&*next_request_), sizeof(Request));
  saved.set_discarded_bytes(discarded_bytes_);
  input.append(to_string_view(next_payload_.span())).append(to_string_view(reader_.get_buffered()));
  for (const Buffer& piece : *unsent_output_) saved.mutable_unsent_output()->append(to_string_view(piece.span()));
  return true;
}

Task<> Connection::watch_session() {
  co_await export_.session->get_end_event().wait();
  runtime_.count_event("nbd.session_ended");
  drop_requests();
}

Task<> Connection::finish_requests() {
  co_await requests_.join();
  // A stopping gateway serves no other volume either, so it does not wait long for a slow client.
  loops_.spawn([this]() -> Task<> {
    co_await sleep_for(has_disconnect_request_ ? settings_.close_timeout : kDeliveryTimeout);
    runtime_.count_event("nbd.close_timeout");
    is_finished_.set();
  });
  co_await writer_.drain();
  if (unsent_output_ != nullptr) co_return;  // The successor of a reload sends the rest.
  // A request that arrives after the close resets the connection, which discards the replies in the kernel's buffer.
  if (!has_disconnect_request_) (void)co_await replies_.wait_until_delivered();
  is_finished_.set();
}

void Connection::drop_requests() {
  is_closing_.set();
  is_finished_.set();
}

void Connection::evict_client() {
  runtime_.count_event("nbd.client_evicted");
  runtime_.get_logger().warn("nbd_stalled_client_evicted export={:?} held_bytes={}", export_.name,
                             memory_.get_total_bytes());
  drop_requests();
}

// Returns success on NBD_CMD_DISC. While the connection is closing it reads on and ignores the requests, because
// closing a TCP socket that has unread input resets it, which may discard replies.
Task<Result<>> Connection::receive_requests() {
  Session& session = *export_.session;
  size_bytes_ = get_kept_connection() != nullptr ? get_kept_connection()->size_bytes() : session.get_size_bytes();
  bool is_input_complete = false;
  while (true) {
    if (client_socket_.get_discard_event().is_set() && !std::exchange(is_input_complete, true))
      CO_RETURN_IF_ERROR(co_await receive_final_input());
    if (reader_.get_buffered().size() < sizeof(Request)) CO_RETURN_IF_ERROR(co_await receive_header());
    const auto request = consume_structure<Request>(reader_);
    if (request.magic != kRequestMagic) {
      co_return make_error(ErrorCode::kInvalidArgument, "invalid request magic {:#x}", request.magic.value());
    }
    next_request_ = request;
    if (admission_.pause.is_active()) co_await admission_.pause.wait_until_ended();
    if (request.get_command() == Command::kDisconnect) co_return {};
    if (is_input_complete && !is_write_command(request.get_command())) {
      next_request_.reset();
      continue;
    }

    const std::optional<RequestError> error = find_request_error(request, export_.features, size_bytes_);
    const uint64_t transfer_bytes = error ? 0 : get_transfer_bytes(request);
    if (!error) replies_.add_request(request);
    const bool has_payload = request.get_command() == Command::kWrite;
    if (admission_.should_reserve_limits(session, transfer_bytes)) co_await session.reserve_limits(transfer_bytes);
    if (!try_reserve_capacity(transfer_bytes, has_payload)) co_await reserve_capacity(transfer_bytes, has_payload);

    if (error) {
      if (has_payload) CO_RETURN_IF_ERROR(co_await discard_input(request.size_bytes));
      next_request_.reset();
      runtime_.count_event("nbd.invalid_request");
      if (!is_closing_.is_set()) send_error(request, *error);
      continue;
    }
    if (has_payload) {
      large_writes_.set_incoming_bytes(transfer_bytes);
      if (reader_.get_buffered().size() >= transfer_bytes) {
        CO_ASSIGN_OR_RETURN(next_payload_, co_await reader_.read(transfer_bytes));
      } else {
        CO_RETURN_IF_ERROR(co_await receive_payload(transfer_bytes));
      }
      large_writes_.set_incoming_bytes(0);
    }
    // A rate limit bounds the load already, and the requests that it delays must not hold permits.
    std::unique_ptr<frontend::AdmissionQueue::Grant> grant;
    if (!session.is_throttled()) {
      frontend::AdmissionQueue& queue = is_write_command(request.get_command()) ? admission_.writes : admission_.reads;
      grant = queue.make_grant(co_await queue.acquire_permit(memory_, requests_.get_task_count() == 0, transfer_bytes),
                               session);
    }
    if (admission_.pause.is_active()) co_await admission_.pause.wait_until_ended();
    next_request_.reset();
    Buffer payload = std::exchange(next_payload_, {});
    if (is_closing_.is_set() || session.get_end_event().is_set()) {
      release_request(request);
      continue;
    }
    requests_.spawn(execute_request(request, std::move(payload), std::move(grant)));
  }
}

// Buffers the rest of a closed socket's input. Fails unless it ends with NBD_CMD_DISC, or with a payload that looks so.
Task<Result<>> Connection::receive_final_input() {
  Result<> filled;
  while (filled) filled = co_await reader_.fill(2 * reader_.get_buffered().size() + sizeof(Request));
  if (const Bytes input = reader_.get_buffered(); input.size() >= sizeof(Request)) {
    const auto last = load_structure<Request>(input.last(sizeof(Request)));
    if (last.magic == kRequestMagic && last.get_command() == Command::kDisconnect) co_return {};
  }
  co_return filled;
}

Task<Result<>> Connection::receive_header() {
  while (true) {
    if (reader_.get_buffered().empty()) {
      const TimePoint previous_wait_time = std::exchange(wait_time_, runtime_.now());
      if (wait_time_ - previous_wait_time > kSlowClientInterval) reader_.release_buffer();
    }
    if (reader_.has_large_buffer() && !std::exchange(is_buffer_watched_, true)) {
      loops_.spawn(release_buffer_when_idle());
    }
    is_awaiting_header_ = true;
    Result<> filled = co_await reader_.fill(sizeof(Request));
    is_awaiting_header_ = false;
    if (!has_error(filled, ErrorCode::kTimeout) || unsent_output_ != nullptr) co_return filled;
  }
}

// The last receive of a burst waits with the burst's buffer. receive_header repeats it with a small one.
Task<> Connection::release_buffer_when_idle() {
  while (reader_.has_large_buffer()) {
    co_await sleep_for(kIdleInterval);
    if (is_awaiting_header_ && runtime_.now() - wait_time_ >= kIdleInterval) reader_.get_socket().interrupt_receive();
  }
  is_buffer_watched_ = false;
}

// A request above the byte limit runs alone.
bool Connection::try_reserve_capacity(uint64_t size_bytes, bool is_write) {
  const uint64_t used_bytes = memory_.get_request_bytes() + writer_.get_unsent_bytes();
  return requests_.get_task_count() < settings_.max_request_count &&
         (used_bytes == 0 || used_bytes + size_bytes <= settings_.max_request_bytes) &&
         memory_.try_reserve(size_bytes, is_write);
}

Task<> Connection::reserve_capacity(uint64_t size_bytes, bool is_write) {
  runtime_.count_event("nbd.back_pressure");
  while (!try_reserve_capacity(size_bytes, is_write)) {
    if (writer_.get_unsent_bytes() > 0) {
      co_await writer_.drain(writer_.get_unsent_bytes() - 1);
    } else if (requests_.get_task_count() > 0) {
      co_await requests_.join(requests_.get_task_count() - 1);
    } else {
      co_return co_await memory_.wait_and_reserve(size_bytes, is_write);
    }
  }
}

Task<Result<>> Connection::receive_payload(size_t size_bytes) {
  is_receiving_payload_ = true;
  const ScopeExit end_receive([&] { is_receiving_payload_ = false; });
  if (size_bytes <= frontend::RequestMemory::kSliceBytes) {
    const frontend::RequestMemory::Transfer transfer(memory_);
    CO_ASSIGN_OR_RETURN(next_payload_, co_await reader_.read(size_bytes));
    co_return {};
  }
  const Buffer payload = Buffer::allocate_aligned(size_bytes);
  for (size_t offset = 0; offset < size_bytes; offset += frontend::RequestMemory::kSliceBytes) {
    const frontend::RequestMemory::Transfer transfer(memory_);
    const size_t slice_bytes = std::min(frontend::RequestMemory::kSliceBytes, size_bytes - offset);
    CO_RETURN_IF_ERROR(co_await reader_.read_into(payload.slice(offset, slice_bytes)));
    next_payload_ = payload.slice(0, offset + slice_bytes);
  }
  co_return {};
}

Task<Result<>> Connection::discard_input(uint64_t size_bytes) {
  is_receiving_payload_ = true;
  const ScopeExit end_receive([&] { is_receiving_payload_ = false; });
  while (discarded_bytes_ < size_bytes) {
    CO_RETURN_IF_ERROR(co_await reader_.fill(1));
    const size_t piece_bytes = std::min<uint64_t>(size_bytes - discarded_bytes_, reader_.get_buffered().size());
    reader_.consume(piece_bytes);
    discarded_bytes_ += piece_bytes;
  }
  discarded_bytes_ = 0;
  co_return {};
}

Task<> Connection::execute_request(Request request, Buffer payload,
                                   std::unique_ptr<frontend::AdmissionQueue::Grant> grant) {
  const Command command = request.get_command();
  const ScopeExit release_bytes([&] { release_request(request); });
  // Every acknowledged write is durable, so there is nothing to flush. Cache is only a hint.
  if (command == Command::kFlush || command == Command::kCache ||
      (request.size_bytes == 0 && command != Command::kWrite)) {
    co_return send_success(request);
  }

  Session& session = *export_.session;
  if (command == Command::kRead) {
    Result<BufferChain> data = co_await session.read(request.offset, request.size_bytes);
    if (data && grant != nullptr) grant->record_success();
    co_return data ? send_data(request, std::move(*data)) : handle_failure(request, data.error());
  }
  if (command == Command::kBlockStatus) co_return co_await execute_block_status(request);
  if (payload.size() >= frontend::LargeWriteBatcher::kMinWriteBytes)
    co_await large_writes_.wait_for_batch(payload.size());
  const Result<> result =
      co_await (command == Command::kWrite ? session.write(request.offset, std::move(payload))
                                           : session.write_zeros(request.offset, request.size_bytes));
  if (result && grant != nullptr) grant->record_success();
  co_return result ? send_success(request) : handle_failure(request, result.error());
}

void Connection::release_request(const Request& request) {
  ++ended_request_count_;
  memory_.finish_request(get_transfer_bytes(request), writer_.get_unsent_bytes());
  replies_.remove_request(request);
}

void Connection::send_success(const Request& request) {
  if (export_.features.has_structured_replies &&
      (request.get_command() == Command::kRead || replies_.has_partial_header())) {
    replies_.append_header(make_final_chunk(request, ChunkType::kNone, 0));
  } else {
    replies_.append_header(SimpleReply{.cookie = request.cookie});
  }
}

void Connection::send_data(const Request& request, BufferChain data) {
  if (const size_t size_bytes = get_total_size(data); size_bytes != request.size_bytes) {
    return handle_failure(request, {ErrorCode::kIo, fmt::format("the volume returned {} bytes for a read of {}",
                                                                size_bytes, request.size_bytes.value())});
  }
  if (export_.features.has_structured_replies) {
    const size_t chunk_bytes = sizeof(request.offset) + request.size_bytes;
    replies_.append_header(make_final_chunk(request, ChunkType::kOffsetData, chunk_bytes));
    append_structures(writer_, request.offset);
  } else {
    replies_.append_header(SimpleReply{.cookie = request.cookie});
  }
  for (Buffer& piece : data) writer_.append(std::move(piece));
}

// The reply has one chunk for each context. Their extents may end at different offsets.
Task<> Connection::execute_block_status(Request request) {
  Session& session = *export_.session;
  const uint32_t max_count = get_max_descriptor_count(request);
  std::vector<std::vector<BlockDescriptor>> chunks;
  for (const std::string& context : export_.features.contexts) {
    const bool is_bitmap = context != kAllocationContext;
    auto query = is_bitmap ? session.get_dirty_extents(context.substr(kDirtyBitmapPrefix.size()), request.offset,
                                                       request.size_bytes, max_count)
                           : session.get_allocation(request.offset, request.size_bytes, max_count);
    const auto extents = co_await query;
    if (!extents) co_return handle_failure(request, extents.error());
    chunks.push_back(make_descriptors(request, *extents, is_bitmap));
    if (chunks.back().empty()) co_return handle_failure(request, {ErrorCode::kIo, "the volume returned no extent"});
  }
  for (size_t index = 0; index < chunks.size(); ++index) {
    ChunkHeader header = make_final_chunk(request, ChunkType::kBlockStatus,
                                          sizeof(Uint32) + chunks[index].size() * sizeof(BlockDescriptor));
    if (index + 1 < chunks.size()) header.flags = 0;
    replies_.append_header(header);
    append_structures(writer_, Uint32(kFirstContextId + index));
    for (const BlockDescriptor& descriptor : chunks[index]) append_structures(writer_, descriptor);
  }
}

void Connection::send_error(const Request& request, const RequestError& error) {
  const uint32_t number = std::to_underlying(error.number);
  if (!export_.features.has_structured_replies) {
    return replies_.append_header(SimpleReply{.error = number, .cookie = request.cookie});
  }
  const std::string message = sanitize_message(error.message);
  replies_.append_header(make_final_chunk(request, ChunkType::kError, sizeof(ErrorChunk) + message.size()));
  append_structures(writer_, ErrorChunk{number, static_cast<uint16_t>(message.size())});
  append_text(writer_, message);
}

void Connection::handle_failure(const Request& request, const Error& error) {
  // After the session's end any error may stem from that end. The client resends the request when it reconnects.
  if (error.code == ErrorCode::kSessionEnded || export_.session->get_end_event().is_set()) return drop_requests();
  const RequestError request_error = to_request_error(error);
  runtime_.count_event(request_error.number == ErrorNumber::kNoSpace ? "nbd.retryable_error" : "nbd.io_error");
  if (const TimePoint now = runtime_.now(); now >= next_log_time_) {
    next_log_time_ = now + kFailureLogInterval;
    runtime_.get_logger().warn("nbd_request_failed export={:?} command={} offset={} size_bytes={} error={:?}",
                               export_.name, request.command.value(), request.offset.value(),
                               request.size_bytes.value(), error.message);
  }
  send_error(request, request_error);
}

}  // namespace strew::nbd
