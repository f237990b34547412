#include "rpc/frame_stream.h"

#include "base/scope_exit.h"
#include "erasure/checksum.h"
#include "runtime/task_scope.h"

namespace strew {
namespace {

// Smaller frames are parsed in the read buffer, many per receive. Larger payloads are received into their own buffer.
constexpr size_t kMaxBufferedFrameBytes = 64 * kKiB;
constexpr size_t kMaxErrorMessageBytes = 16 * kKiB;

}  // namespace

Task<Error> FrameStream::run(std::unique_ptr<Socket> socket, FrameHandler handle_frame, size_t max_unsent_bytes,
                             FrameFormat format) {
  socket_ = socket.get();
  frames_.set_format(format);
  // Also on cancellation, because the stream may be destroyed later, on another thread.
  const ScopeExit stop_transfers([this] {
    close({ErrorCode::kClosed, "the connection has stopped"});
    pacer_.stop();
  });
  TaskScope scope(co_await get_executor());
  scope.spawn(close_on_failure(writer_.run()));
  scope.spawn(close_on_failure(read_frames(std::move(handle_frame), max_unsent_bytes, format.has_checksums)));
  co_await closed_.wait();
  co_return close_cause_;
}

void FrameStream::close(Error cause) {
  if (is_closed()) return;
  close_cause_ = std::move(cause);
  closed_.set();
}

Task<> FrameStream::close_on_failure(Task<Result<>> task) {
  Result<> result = co_await task;
  if (!result) close(std::move(result.error()));
}

Task<Result<size_t>> FrameStream::receive(Buffer destination) {
  CO_ASSIGN_OR_RETURN(const size_t size, co_await socket_->receive(std::move(destination)));
  received_bytes_ += size;
  bytes_received_.notify_all();
  co_return size;
}

Task<Result<>> FrameStream::read_frames(FrameHandler handle_frame, size_t max_unsent_bytes, bool has_checksums) {
  StreamReader reader(*this);
  const size_t header_bytes = (has_checksums ? kChecksumFrameBytes : 0) + kFrameHeaderBytes;
  while (true) {
    if (writer_.get_unsent_bytes() > max_unsent_bytes) co_await writer_.drain(max_unsent_bytes);
    if (reader.get_buffered().size() < header_bytes) CO_RETURN_IF_ERROR(co_await reader.fill(header_bytes));
    if (has_checksums) {
      CO_ASSIGN_OR_RETURN(content_checksum_, verify_frame_header(reader.get_buffered()));
      reader.consume(kChecksumFrameBytes);
    }
    CO_ASSIGN_OR_RETURN(const FrameHeader header, decode_frame_header(reader.get_buffered()));
    reader.consume(kFrameHeaderBytes);
    if (header.type == FrameType::kPiece) {
      CO_RETURN_IF_ERROR(co_await read_piece(reader, header, handle_frame));
      continue;
    }
    // The connection is probably idle, and the next receive would hold the buffer of its last burst.
    if (header.type == FrameType::kKeepalive && reader.has_large_buffer() && reader.get_buffered().empty()) {
      reader.release_buffer();
    }
    const size_t payload_bytes = header.is_paced() || header.type == FrameType::kGrant ? 0 : header.payload_bytes;
    const size_t size = header.body_bytes + payload_bytes;
    if (size > kMaxBufferedFrameBytes) {
      CO_RETURN_IF_ERROR(co_await read_large_frame(reader, header, handle_frame));
    } else {
      if (reader.get_buffered().size() < size) CO_RETURN_IF_ERROR(co_await reader.fill(size));
      const Bytes content = reader.get_buffered().first(size);
      Frame frame{.header = header, .body = content.first(header.body_bytes)};
      frame.is_damaged = is_content_damaged(frame.body, content.last(payload_bytes));
      if (payload_bytes > 0) frame.payload.push_back(Buffer::copy_from(content.last(payload_bytes)));
      reader.consume(size);
      CO_RETURN_IF_ERROR(route_frame(frame, handle_frame));
    }
    if (size > 0) link_.ingress.record_client_bytes(size);
  }
}

bool FrameStream::is_content_damaged(Bytes body, Bytes payload) const {
  return content_checksum_ && compute_checksum(payload, compute_checksum(body)) != *content_checksum_;
}

Result<> FrameStream::route_frame(Frame& frame, const FrameHandler& handle_frame) {
  if (frame.is_damaged && frame.header.type != FrameType::kRequest) {
    return make_error(ErrorCode::kInvalidArgument, "a frame of type {} fails its checksum: it was damaged in transit",
                      std::to_underlying(frame.header.type));
  }
  switch (frame.header.type) {
    case FrameType::kKeepalive:
      return {};
    case FrameType::kClusterId:
      clusters_.set_peer_id(to_string_view(frame.body));
      return {};
    case FrameType::kChecksum:
      return make_error(ErrorCode::kInvalidArgument, "a checksum frame is in the position of another frame");
    case FrameType::kGrant:
      return pacer_.handle_grant(frame.header);
    case FrameType::kAcknowledgement:
      return pacer_.handle_acknowledgement(frame.header);
    default:
      return handle_frame(frame);
  }
}

Task<Result<>> FrameStream::read_large_frame(StreamReader& reader, FrameHeader header,
                                             const FrameHandler& handle_frame) {
  CO_ASSIGN_OR_RETURN(const Buffer body, co_await reader.read(header.body_bytes));
  CO_ASSIGN_OR_RETURN(Buffer payload, co_await reader.read(header.payload_bytes));
  Frame frame{.header = header, .body = body.span(), .is_damaged = is_content_damaged(body.span(), payload.span())};
  if (!payload.empty()) frame.payload.push_back(std::move(payload));
  co_return route_frame(frame, handle_frame);
}

Task<Result<>> FrameStream::read_piece(StreamReader& reader, FrameHeader header, const FrameHandler& handle_frame) {
  CO_ASSIGN_OR_RETURN(const Buffer destination, pacer_.start_piece(header));
  CO_RETURN_IF_ERROR(co_await reader.read_into(destination));
  std::optional<PayloadPacer::ReceivedMessage> message =
      pacer_.finish_piece(header, is_content_damaged({}, destination.span()));
  if (!message) co_return {};
  Frame frame{.header = message->header, .payload = {std::move(message->payload)}, .is_damaged = message->is_damaged};
  co_return route_frame(frame, handle_frame);
}

void FrameStream::append_unsent_cluster_id() {
  if (const std::string* id = clusters_.take_unsent_id()) {
    frames_.append_frame({.type = FrameType::kClusterId, .body_bytes = static_cast<uint32_t>(id->size())},
                         to_bytes(*id));
  }
}

Result<> FrameStream::append_message(FrameHeader header, const google::protobuf::MessageLite& body, BufferChain payload,
                                     OfferOptions options) {
  const size_t body_bytes = body.ByteSizeLong();
  const size_t payload_bytes = get_total_size(payload);
  RETURN_IF_ERROR(check_frame_sizes(body_bytes, payload_bytes));
  if (is_closed()) return {};
  header.body_bytes = body_bytes;
  header.payload_bytes = payload_bytes;
  if (header.is_paced()) {
    RETURN_IF_ERROR(pacer_.offer_payload(header, std::exchange(payload, {}), std::move(options)));
  } else {
    link_.egress.record_client_bytes(body_bytes + payload_bytes);
  }
  append_unsent_cluster_id();
  ++appended_frame_count_;
  frames_.append_frame(header, body, std::move(payload));
  return {};
}

void FrameStream::append_error(uint32_t call_id, const Error& error) {
  if (is_closed()) return;
  const Bytes text = to_bytes(std::string_view(error.message).substr(0, kMaxErrorMessageBytes));
  const FrameHeader header{.type = FrameType::kError,
                           .code = std::to_underlying(error.code),
                           .call_id = call_id,
                           .body_bytes = static_cast<uint32_t>(text.size())};
  append_unsent_cluster_id();
  ++appended_frame_count_;
  frames_.append_frame(header, text);
}

void FrameStream::append_notice(FrameType type, uint32_t call_id) {
  if (is_closed()) return;
  ++appended_frame_count_;
  frames_.append_frame({.type = type, .call_id = call_id});
}

Result<> parse_body(Bytes bytes, google::protobuf::MessageLite& message) {
  if (message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return {};
  return make_error(ErrorCode::kInvalidArgument, "an RPC body of {} bytes is not a valid {}", bytes.size(),
                    message.GetTypeName());
}

}  // namespace strew
