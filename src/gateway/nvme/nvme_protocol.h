// The wire format of NVMe/TCP, and of the NVMe commands that the target supports. All integers are little-endian.
#pragma once

#include <array>
#include <boost/endian/arithmetic.hpp>

#include "base/units.h"
#include "gateway/frontend/wire_structure.h"

namespace strew::nvme {

using Uint16 = boost::endian::little_uint16_t;
using Uint32 = boost::endian::little_uint32_t;
using Uint64 = boost::endian::little_uint64_t;

inline constexpr uint32_t kSectorBytes = 512;
inline constexpr uint32_t kPageBytes = 4 * kKiB;
inline constexpr uint32_t kDigestBytes = 4;
inline constexpr uint32_t kNamespaceId = 1;
inline constexpr uint32_t kVersion = 0x10400;
inline constexpr uint16_t kAnyControllerId = 0xffff;

inline constexpr uint32_t kMaxTransferBytes = 4 * kMiB;
inline constexpr uint32_t kMaxHostDataPduBytes = kMiB;
// Only for fabrics and admin commands. The capsule of an I/O command has no data.
inline constexpr uint32_t kMaxCapsuleDataBytes = 8 * kKiB;
inline constexpr uint32_t kMaxDiscardBytes = 2 * kGiB;
inline constexpr uint16_t kMaxQueueEntryCount = 512;
// One thread serves all queues of a volume.
inline constexpr uint16_t kMaxIoQueueCount = 2;

enum class PduType : uint8_t {
  kInitializeRequest = 0,
  kInitializeResponse = 1,
  kHostTermination = 2,
  kControllerTermination = 3,
  kCommand = 4,
  kResponse = 5,
  kHostData = 6,
  kControllerData = 7,
  kReadyToTransfer = 9,
};

enum PduFlag : uint8_t { kHasHeaderDigest = 1 << 0, kHasDataDigest = 1 << 1, kIsLastData = 1 << 2 };

enum class FatalError : uint8_t {
  kInvalidHeaderField = 1,
  kSequenceError = 2,
  kHeaderDigestError = 3,
  kTransferOutOfRange = 4,
  kTransferLimitExceeded = 5,
  kUnsupportedParameter = 6,
};

inline constexpr uint8_t kFabricsOpcode = 0x7f;
enum class FabricsType : uint8_t {
  kSetProperty = 0,
  kConnect = 1,
  kGetProperty = 4,
  kSendAuthentication = 5,
  kReceiveAuthentication = 6,
};
enum class AdminOpcode : uint8_t {
  kGetLogPage = 0x02,
  kIdentify = 0x06,
  kAbort = 0x08,
  kSetFeatures = 0x09,
  kGetFeatures = 0x0a,
  kRequestEvent = 0x0c,
  kKeepAlive = 0x18,
};
enum class IoOpcode : uint8_t { kFlush = 0, kWrite = 1, kRead = 2, kManageDataset = 9 };

enum class Property : uint8_t { kCapabilities = 0, kVersion = 8, kConfiguration = 0x14, kStatus = 0x1c };
inline constexpr uint32_t kEnableBit = 1;                        // Of Property::kConfiguration.
inline constexpr uint32_t kAuthenticationRequiredBit = 1 << 17;  // Of the result of Connect.
inline constexpr uint32_t kDeallocateBit = 1 << 2;               // Of dword 11 of Dataset Management.

// The status code, its type from bit 8, and Do Not Retry in bit 14. Linux deletes a controller whose Connect gets that
// bit.
enum class Status : uint16_t {
  kSuccess = 0,
  kSequenceError = 0x000c,
  kTransientTransportError = 0x0022,
  kControllerBusy = 0x0181,
  kUnknownController = 0x0182,
  // Linux repeats a command with one of these two without limit, and one with any other status at most 5 times.
  kPathError = 0x0300,
  kPathInaccessible = 0x0302,
  kInvalidOpcode = 0x4001,
  kInvalidField = 0x4002,
  kInvalidNamespace = 0x400b,
  kInvalidDataLength = 0x400f,
  kInvalidDescriptorType = 0x4011,
  kOutOfRange = 0x4080,
  kEventRequestLimitExceeded = 0x4105,
  kInvalidLogPage = 0x4109,
  kIncompatibleFormat = 0x4180,
  kInvalidConnectParameters = 0x4182,
  kInvalidHost = 0x4184,
  kAuthenticationRequired = 0x4191,
  kWriteFault = 0x4280,
  kUnrecoveredReadError = 0x4281,
};

enum class DescriptorType : uint8_t { kInCapsule = 0x01, kTransport = 0x5a };

// These structures have their wire layout: the integer types are unaligned, so there is no padding.

struct PduHeader {
  PduType type{};
  uint8_t flags = 0;
  uint8_t header_bytes = 0;  // Without the digest.
  uint8_t data_offset = 0;
  Uint32 total_bytes = 0;
};

// Follows the PduHeader of both initialization PDUs.
struct Initialization {
  Uint16 format_version = 0;
  uint8_t alignment_index = 0;  // The sender wants data at multiples of 4 * (alignment_index + 1) bytes.
  uint8_t digest_flags = 0;     // Of PduFlag.
  Uint32 max_data_bytes = 0;    // Only in the response.
  std::array<uint8_t, 112> reserved{};
};

struct Termination {
  Uint16 error = 0;
  Uint32 field_offset = 0;
  std::array<uint8_t, 10> reserved{};
};

// Follows the PduHeader of both data PDUs and of R2T.
struct TransferHeader {
  Uint16 command_id = 0;
  Uint16 tag = 0;
  Uint32 offset = 0;
  Uint32 size_bytes = 0;
  Uint32 reserved = 0;
};

struct Command {
  bool is_fabrics(FabricsType type) const {
    return opcode == kFabricsOpcode && (namespace_id & 0xff) == std::to_underlying(type);
  }

  uint8_t opcode = 0;
  uint8_t flags = 0;
  Uint16 id = 0;
  Uint32 namespace_id = 0;  // A fabrics command has its type in the low byte.
  std::array<uint8_t, 16> reserved{};
  Uint64 data_offset = 0;
  Uint32 data_bytes = 0;
  std::array<uint8_t, 3> reserved_in_descriptor{};
  DescriptorType descriptor_type = DescriptorType::kTransport;
  Uint32 dword10 = 0;
  Uint32 dword11 = 0;
  Uint32 dword12 = 0;
  Uint32 dword13 = 0;
  Uint32 dword14 = 0;
  Uint32 dword15 = 0;
};

struct Completion {
  Uint64 result = 0;
  Uint16 queue_head = 0;
  Uint16 queue_id = 0;
  Uint16 command_id = 0;
  Uint16 shifted_status = 0;  // Bit 0 is unused.
};

struct ConnectData {
  std::array<uint8_t, 16> host_id{};
  Uint16 controller_id = kAnyControllerId;
  std::array<uint8_t, 238> reserved{};
  std::array<char, 256> subsystem_nqn{};
  std::array<char, 256> host_nqn{};
  std::array<uint8_t, 256> padding{};
};

struct DatasetRange {
  Uint32 attributes = 0;
  Uint32 sector_count = 0;
  Uint64 first_sector = 0;
};

static_assert(sizeof(Initialization) == 120 && sizeof(Command) == 64 && sizeof(ConnectData) == 1024);

// The outcome of a command.
struct Reply {
  Status status = Status::kSuccess;
  uint64_t result = 0;
  BufferChain data;
};

}  // namespace strew::nvme
