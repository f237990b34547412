// The frames of an authenticated connection. docs/formats/rpc.md describes the format.
#pragma once

#include <cstdint>
#include <span>

#include "base/buffer.h"
#include "base/result.h"
#include "base/units.h"
#include "scheduling/priority.h"

namespace strew {

inline constexpr size_t kFrameHeaderBytes = 16;
inline constexpr size_t kChecksumFrameBytes = kFrameHeaderBytes + sizeof(uint32_t);
inline constexpr size_t kMaxFrameBodyBytes = 128 * kMiB;
inline constexpr size_t kMaxFramePayloadBytes = 64 * kMiB;
inline constexpr size_t kMaxUnpacedPayloadBytes = 32 * kKiB;
inline constexpr size_t kMaxPacedBodyBytes = 4 * kKiB;

// The values are part of the wire format.
enum class FrameType : uint8_t {
  kRequest = 1,
  kResponse = 2,
  kError = 3,
  kKeepalive = 4,
  kGrant = 5,
  kPiece = 6,
  kAcknowledgement = 7,
  kCancel = 8,
  kProgress = 9,
  kClusterId = 10,
  kChecksum = 11,
};

// What the handshake has chosen for a connection.
struct FrameFormat {
  bool has_cluster_ids = false;
  bool has_checksums = false;  // A checksum frame precedes every other frame.
};

struct FrameHeader {
  // Such a call can also be cancelled, and gets progress frames.
  bool may_be_paced() const { return is_bulk || priority != Priority::kClient; }
  // True if the payload does not follow the body, but travels in piece frames.
  bool is_paced() const {
    return may_be_paced() && payload_bytes > kMaxUnpacedPayloadBytes && body_bytes <= kMaxPacedBodyBytes;
  }

  FrameType type = FrameType::kKeepalive;
  Priority priority = Priority::kClient;
  bool is_bulk = false;  // The call uses Channel::kBulk.
  uint16_t code = 0;     // The method number of a request, or the ErrorCode of an error.
  uint32_t call_id = 0;
  uint32_t body_bytes = 0;
  uint32_t payload_bytes = 0;  // In a grant, the number of bytes granted.

  bool operator==(const FrameHeader&) const = default;
};

// Returns kInvalidArgument if a frame cannot carry these sizes.
Result<> check_frame_sizes(size_t body_bytes, size_t payload_bytes);

// Requires kFrameHeaderBytes of destination.
void encode_frame_header(const FrameHeader& header, MutableBytes destination);

// Decodes the header at the start of any input.
Result<FrameHeader> decode_frame_header(Bytes input);

// Writes the checksum frame that precedes the frame with these bytes. Requires kChecksumFrameBytes of destination.
void encode_checksum_frame(Bytes encoded_header, Bytes body, std::span<const Buffer> payload, MutableBytes destination);

// input starts with a checksum frame and the next header. Returns the checksum of that frame's body and payload, or
// kInvalidArgument if the header is damaged.
Result<uint32_t> verify_frame_header(Bytes input);

}  // namespace strew
