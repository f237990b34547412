#include "rpc/frame.h"

#include <boost/endian/conversion.hpp>

#include "erasure/checksum.h"
#include "rpc/cluster_identity.h"

namespace strew {
namespace {

constexpr uint8_t kBulkFlag = 0x80;  // In the priority byte.

bool has_valid_fields(const FrameHeader& header) {
  if (header.type == FrameType::kRequest || header.type == FrameType::kResponse) return true;
  if (header.may_be_paced()) return false;
  if (header.type == FrameType::kError) return header.code > 0 && header.code <= UINT8_MAX && header.payload_bytes == 0;
  if (header.type == FrameType::kClusterId) return header.body_bytes <= kMaxClusterIdBytes && header.payload_bytes == 0;
  if (header.type == FrameType::kChecksum) return header.body_bytes == sizeof(uint32_t) && header.payload_bytes == 0;
  const bool has_size = header.type == FrameType::kGrant || header.type == FrameType::kPiece;
  return header.body_bytes == 0 && (header.payload_bytes > 0) == has_size;
}

FrameHeader make_checksum_header(Bytes encoded_header) {
  return {.type = FrameType::kChecksum, .call_id = compute_checksum(encoded_header), .body_bytes = sizeof(uint32_t)};
}

}  // namespace

Result<> check_frame_sizes(size_t body_bytes, size_t payload_bytes) {
  if (body_bytes <= kMaxFrameBodyBytes && payload_bytes <= kMaxFramePayloadBytes) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "an RPC message with {} body bytes and {} payload bytes exceeds the limits of {} and {}",
                    body_bytes, payload_bytes, kMaxFrameBodyBytes, kMaxFramePayloadBytes);
}

void encode_frame_header(const FrameHeader& header, MutableBytes destination) {
  destination[0] = std::to_underlying(header.type);
  destination[1] = std::to_underlying(header.priority) | (header.is_bulk ? kBulkFlag : 0);
  boost::endian::store_little_u16(&destination[2], header.code);
  boost::endian::store_little_u32(&destination[4], header.call_id);
  boost::endian::store_little_u32(&destination[8], header.body_bytes);
  boost::endian::store_little_u32(&destination[12], header.payload_bytes);
}

Result<FrameHeader> decode_frame_header(Bytes input) {
  if (input.size() < kFrameHeaderBytes) {
    return make_error(ErrorCode::kInvalidArgument, "a frame header of {} bytes is truncated", input.size());
  }
  const uint8_t priority = input[1] & ~kBulkFlag;
  if (input[0] < std::to_underlying(FrameType::kRequest) || input[0] > std::to_underlying(FrameType::kChecksum) ||
      priority >= kPriorityCount) {
    return make_error(ErrorCode::kInvalidArgument, "a frame has unknown type {} or priority {}", input[0], input[1]);
  }
  const FrameHeader header{.type = static_cast<FrameType>(input[0]),
                           .priority = static_cast<Priority>(priority),
                           .is_bulk = (input[1] & kBulkFlag) != 0,
                           .code = boost::endian::load_little_u16(&input[2]),
                           .call_id = boost::endian::load_little_u32(&input[4]),
                           .body_bytes = boost::endian::load_little_u32(&input[8]),
                           .payload_bytes = boost::endian::load_little_u32(&input[12])};
  RETURN_IF_ERROR(check_frame_sizes(header.body_bytes, header.payload_bytes));
  if (!has_valid_fields(header)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a frame of type {} has invalid fields: priority={} code={} body_bytes={} payload_bytes={}",
                      input[0], input[1], header.code, header.body_bytes, header.payload_bytes);
  }
  return header;
}

void encode_checksum_frame(Bytes encoded_header, Bytes body, std::span<const Buffer> payload,
                           MutableBytes destination) {
  uint32_t checksum = compute_checksum(body);
  for (const Buffer& part : payload) checksum = compute_checksum(part.span(), checksum);
  encode_frame_header(make_checksum_header(encoded_header), destination);
  boost::endian::store_little_u32(&destination[kFrameHeaderBytes], checksum);
}

Result<uint32_t> verify_frame_header(Bytes input) {
  if (decode_frame_header(input) == make_checksum_header(input.subspan(kChecksumFrameBytes, kFrameHeaderBytes))) {
    return boost::endian::load_little_u32(&input[kFrameHeaderBytes]);
  }
  return make_error(ErrorCode::kInvalidArgument, "a frame header fails its checksum: it was damaged in transit");
}

}  // namespace strew
