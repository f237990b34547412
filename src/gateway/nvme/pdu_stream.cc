#include "gateway/nvme/pdu_stream.h"

#include <isa-l/crc.h>

#include <algorithm>

namespace strew::nvme {
namespace {

constexpr uint8_t kMaxAlignmentIndex = 31;
constexpr uint8_t kDigestFlags = kHasHeaderDigest | kHasDataDigest;
// A connection whose PDUs are this far apart waits with a small buffer, since most connections are idle.
constexpr Duration kSlowHostInterval = 5ms;

uint32_t extend_crc(uint32_t state, Bytes bytes) {
  return crc32_iscsi(const_cast<uint8_t*>(bytes.data()), static_cast<int>(bytes.size()), state);
}

}  // namespace

uint32_t compute_digest(std::span<const Buffer> pieces) {
  uint32_t state = UINT32_MAX;
  for (const Buffer& piece : pieces) state = extend_crc(state, piece.span());
  return ~state;
}

uint32_t compute_digest(Bytes bytes) { return ~extend_crc(UINT32_MAX, bytes); }

void PduStream::set_queue(uint16_t queue_id, uint16_t entry_count) {
  STREW_CHECK(entry_count >= 2);
  queue_id_ = queue_id;
  entry_count_ = entry_count;
  queue_head_ = 1;  // Connect was the first command.
}

Task<Result<>> PduStream::initialize_connection() {
  constexpr uint8_t kPduBytes = sizeof(PduHeader) + sizeof(Initialization);
  CO_RETURN_IF_ERROR(co_await reader_.fill(sizeof(PduHeader)));
  last_header_ = consume_structure<PduHeader>(reader_);
  if (last_header_.type != PduType::kInitializeRequest) {
    co_return terminate_connection(FatalError::kSequenceError, "the first PDU is not an ICReq");
  }
  if (last_header_.header_bytes != kPduBytes || last_header_.total_bytes != kPduBytes) {
    co_return terminate_connection(
        FatalError::kInvalidHeaderField, "the ICReq does not have 128 bytes",
        last_header_.header_bytes != kPduBytes ? offsetof(PduHeader, header_bytes) : offsetof(PduHeader, total_bytes));
  }
  CO_RETURN_IF_ERROR(co_await reader_.fill(sizeof(Initialization)));
  const auto request = consume_structure<Initialization>(reader_);
  if (request.format_version != 0 || request.alignment_index > kMaxAlignmentIndex) {
    co_return terminate_connection(
        FatalError::kUnsupportedParameter,
        fmt::format("the ICReq has PFV {} and HPDA {}", request.format_version.value(), request.alignment_index),
        sizeof(PduHeader) + (request.format_version != 0 ? 0 : offsetof(Initialization, alignment_index)));
  }
  format_ = {.has_header_digest = (request.digest_flags & kHasHeaderDigest) != 0,
             .has_data_digest = (request.digest_flags & kHasDataDigest) != 0,
             .data_alignment_bytes = static_cast<uint8_t>(4 * (request.alignment_index + 1))};
  append_structures(
      writer_, PduHeader{.type = PduType::kInitializeResponse, .header_bytes = kPduBytes, .total_bytes = kPduBytes},
      Initialization{.digest_flags = static_cast<uint8_t>(request.digest_flags & kDigestFlags),
                     .max_data_bytes = kMaxHostDataPduBytes});
  co_return {};
}

Result<> PduStream::validate_header() {
  const PduHeader& header = last_header_;
  const auto refuse_field = [&](std::string_view name, uint32_t value, uint32_t offset) {
    return terminate_connection(
        FatalError::kInvalidHeaderField,
        fmt::format("{} {} is invalid in a PDU of type {}", name, value, std::to_underlying(header.type)), offset);
  };
  if (header.type == PduType::kHostTermination) return make_error(ErrorCode::kClosed, "the host sent an H2CTermReq");
  if (header.type == PduType::kInitializeRequest) {
    return terminate_connection(FatalError::kSequenceError, "the ICReq is repeated");
  }
  const bool is_command = header.type == PduType::kCommand;
  if (!is_command && header.type != PduType::kHostData) return refuse_field("type", std::to_underlying(header.type), 0);
  if (header.header_bytes != sizeof(PduHeader) + (is_command ? sizeof(Command) : sizeof(TransferHeader))) {
    return refuse_field("HLEN", header.header_bytes, offsetof(PduHeader, header_bytes));
  }
  const uint32_t header_end = header.header_bytes + get_header_digest_bytes();
  const bool has_data = !is_command || header.total_bytes != header_end;
  const uint8_t expected_flags =
      (format_.has_header_digest ? kHasHeaderDigest : 0) | (format_.has_data_digest && has_data ? kHasDataDigest : 0);
  if ((header.flags & (has_data ? kDigestFlags : kHasHeaderDigest)) != expected_flags) {
    return refuse_field("FLAGS", header.flags, offsetof(PduHeader, flags));
  }
  if (!has_data) return {};
  const uint32_t overhead_bytes =
      std::max<uint32_t>(header.data_offset, header_end) + (format_.has_data_digest ? kDigestBytes : 0);
  if (header.total_bytes <= overhead_bytes) {
    return refuse_field("PLEN", header.total_bytes, offsetof(PduHeader, total_bytes));
  }
  const uint32_t max_bytes = is_command ? kMaxCapsuleDataBytes : kMaxHostDataPduBytes;
  if (header.total_bytes - overhead_bytes > max_bytes) {
    return terminate_connection(
        FatalError::kTransferLimitExceeded,
        fmt::format("a PDU has {} bytes of data, and the limit is {}", header.total_bytes - overhead_bytes, max_bytes));
  }
  if (header.data_offset < header_end) return refuse_field("PDO", header.data_offset, offsetof(PduHeader, data_offset));
  return {};
}

Task<Result<HostPdu>> PduStream::receive_header() {
  if (reader_.get_buffered().empty()) {
    const TimePoint previous_wait_time = std::exchange(wait_time_, runtime_.now());
    if (wait_time_ - previous_wait_time > kSlowHostInterval) reader_.release_buffer();
  }
  if (reader_.get_buffered().size() < sizeof(PduHeader)) CO_RETURN_IF_ERROR(co_await reader_.fill(sizeof(PduHeader)));
  const PduHeader& header = last_header_ = load_structure<PduHeader>(reader_.get_buffered());
  CO_RETURN_IF_ERROR(validate_header());
  const uint32_t header_end = header.header_bytes + get_header_digest_bytes();
  const uint32_t data_offset = header.total_bytes == header_end ? header_end : header.data_offset;
  if (reader_.get_buffered().size() < data_offset) CO_RETURN_IF_ERROR(co_await reader_.fill(data_offset));
  const Bytes bytes = reader_.get_buffered();
  if (format_.has_header_digest &&
      load_structure<Uint32>(bytes.subspan(header.header_bytes)) != compute_digest(bytes.first(header.header_bytes))) {
    co_return terminate_connection(FatalError::kHeaderDigestError, "a header digest is wrong");
  }
  HostPdu pdu;
  if (header.total_bytes > data_offset) {
    pdu.data_bytes = header.total_bytes - data_offset - (format_.has_data_digest ? kDigestBytes : 0);
  }
  if (header.type == PduType::kCommand) {
    pdu.command = load_structure<Command>(bytes.subspan(sizeof(PduHeader)));
    queue_head_ = queue_head_ + 1 == entry_count_ ? 0 : queue_head_ + 1;
  } else {
    pdu.transfer = load_structure<TransferHeader>(bytes.subspan(sizeof(PduHeader)));
    if (pdu.transfer->size_bytes != pdu.data_bytes) {
      co_return terminate_connection(
          FatalError::kInvalidHeaderField,
          fmt::format("DATAL is {} in a PDU with {} bytes of data", pdu.transfer->size_bytes.value(), pdu.data_bytes),
          sizeof(PduHeader) + offsetof(TransferHeader, size_bytes));
    }
  }
  reader_.consume(data_offset);
  co_return pdu;
}

Task<Result<>> PduStream::verify_data_digest(Buffer data) {
  CO_RETURN_IF_ERROR(co_await reader_.fill(kDigestBytes));
  if (consume_structure<Uint32>(reader_) == compute_digest(data.span())) co_return {};
  runtime_.count_event("nvme.data_digest_wrong");
  co_return make_error(ErrorCode::kCorrupt, "a data digest is wrong");
}

Task<Result<Buffer>> PduStream::receive_data(uint32_t size_bytes) {
  Result<Buffer> data = co_await reader_.read(size_bytes);
  if (data && format_.has_data_digest && size_bytes > 0) CO_RETURN_IF_ERROR(co_await verify_data_digest(*data));
  co_return data;
}

Task<Result<>> PduStream::receive_data_into(Buffer destination) {
  CO_RETURN_IF_ERROR(co_await reader_.read_into(destination));
  if (format_.has_data_digest) CO_RETURN_IF_ERROR(co_await verify_data_digest(std::move(destination)));
  co_return {};
}

Result<> PduStream::check_transfer(const TransferHeader& pdu, const TransferHeader& request, uint32_t received_bytes) {
  if (pdu.command_id == request.command_id && pdu.tag == request.tag && pdu.offset == request.offset + received_bytes &&
      pdu.size_bytes <= request.size_bytes - received_bytes) {
    return {};
  }
  return terminate_connection(FatalError::kTransferOutOfRange,
                              fmt::format("no R2T has requested {} bytes at offset {} of command {}",
                                          pdu.size_bytes.value(), pdu.offset.value(), pdu.command_id.value()));
}

template <WireStructure Body>
void PduStream::send_header(PduType type, const Body& body, uint32_t data_bytes) {
  constexpr uint8_t kHeaderBytes = sizeof(PduHeader) + sizeof(Body);
  uint32_t size_bytes = kHeaderBytes + get_header_digest_bytes();
  PduHeader header{.type = type, .header_bytes = kHeaderBytes, .total_bytes = size_bytes};
  if (format_.has_header_digest) header.flags = kHasHeaderDigest;
  if (data_bytes > 0) {
    size_bytes = divide_rounding_up(size_bytes, format_.data_alignment_bytes) * format_.data_alignment_bytes;
    header.flags |= kIsLastData | (format_.has_data_digest ? kHasDataDigest : 0);
    header.data_offset = size_bytes;
    header.total_bytes = size_bytes + data_bytes + (format_.has_data_digest ? kDigestBytes : 0);
  }
  const MutableBytes output = writer_.append_uninitialized(size_bytes);
  std::ranges::copy(get_structure_bytes(header), output.begin());
  std::ranges::copy(get_structure_bytes(body), output.begin() + sizeof(header));
  std::ranges::fill(output.subspan(kHeaderBytes), 0);
  if (!format_.has_header_digest) return;
  const Uint32 digest = compute_digest(output.first(kHeaderBytes));
  std::ranges::copy(get_structure_bytes(digest), output.begin() + kHeaderBytes);
}

void PduStream::send_ready_to_transfer(const TransferHeader& request) {
  send_header(PduType::kReadyToTransfer, request);
}

void PduStream::send_reply(uint16_t command_id, Reply reply) {
  if (const uint32_t size_bytes = get_total_size(reply.data); size_bytes > 0) {
    send_header(PduType::kControllerData, TransferHeader{.command_id = command_id, .size_bytes = size_bytes},
                size_bytes);
    const Uint32 digest = format_.has_data_digest ? compute_digest(reply.data) : 0;
    for (Buffer& piece : reply.data) writer_.append(std::move(piece));
    if (format_.has_data_digest) append_structures(writer_, digest);
  }
  send_header(PduType::kResponse,
              Completion{reply.result, queue_head_, queue_id_, command_id, std::to_underlying(reply.status) << 1});
}

std::unexpected<Error> PduStream::terminate_connection(FatalError error, std::string message, uint32_t field_offset) {
  constexpr uint8_t kHeaderBytes = sizeof(PduHeader) + sizeof(Termination);
  append_structures(writer_,
                    PduHeader{.type = PduType::kControllerTermination,
                              .header_bytes = kHeaderBytes,
                              .total_bytes = kHeaderBytes + sizeof(last_header_)},
                    Termination{.error = std::to_underlying(error), .field_offset = field_offset}, last_header_);
  runtime_.count_event("nvme.protocol_violation");
  return std::unexpected(Error{ErrorCode::kInvalidArgument, std::move(message)});
}

}  // namespace strew::nvme
