// The NBD wire format, and its parsing and validation. Nothing here does I/O. All integers are big-endian.
#pragma once

#include <boost/endian/arithmetic.hpp>
#include <cstring>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/units.h"
#include "gateway/frontend/wire_structure.h"

namespace strew::nbd {

using Uint16 = boost::endian::big_uint16_t;
using Uint32 = boost::endian::big_uint32_t;
using Uint64 = boost::endian::big_uint64_t;

inline constexpr uint64_t kGreetingMagic = 0x4e42444d41474943;
inline constexpr uint64_t kOptionMagic = 0x49484156454f5054;
inline constexpr uint64_t kOptionReplyMagic = 0x3e889045565a9;
inline constexpr uint32_t kRequestMagic = 0x25609513;
inline constexpr uint32_t kSimpleReplyMagic = 0x67446698;
inline constexpr uint32_t kStructuredReplyMagic = 0x668e33ef;

inline constexpr uint32_t kMaxPayloadBytes = 32 * kMiB;
inline constexpr uint32_t kMaxOptionBytes = 64 * kKiB;
inline constexpr uint32_t kMaxStringBytes = 4096;
// The length that the protocol recommends. QEMU drops the connection on an error chunk above 1,000 bytes.
inline constexpr size_t kMaxMessageBytes = 256;

inline constexpr std::string_view kAllocationContext = "base:allocation";
inline constexpr uint32_t kFirstContextId = 1;
inline constexpr uint32_t kStateHoleAndZero = 3;
inline constexpr std::string_view kDirtyBitmapPrefix = "qemu:dirty-bitmap:";
inline constexpr uint32_t kStateDirty = 1;

enum HandshakeFlag : uint16_t { kFixedNewstyle = 1 << 0, kNoZeroes = 1 << 1 };

enum TransmissionFlag : uint16_t {
  kHasFlags = 1 << 0,
  kReadOnly = 1 << 1,
  kSendFlush = 1 << 2,
  kSendFua = 1 << 3,
  kSendTrim = 1 << 5,
  kSendWriteZeroes = 1 << 6,
  kSendDoNotFragment = 1 << 7,
  kCanMultiConn = 1 << 8,
  kSendCache = 1 << 10,
  kSendFastZero = 1 << 11,
};

enum CommandFlag : uint16_t {
  kFua = 1 << 0,
  kNoHole = 1 << 1,
  kDoNotFragment = 1 << 2,
  kRequestOne = 1 << 3,
  kFastZero = 1 << 4,
};

enum class Option : uint32_t {
  kExportName = 1,
  kAbort = 2,
  kList = 3,
  kStartTls = 5,
  kInfo = 6,
  kGo = 7,
  kStructuredReply = 8,
  kListMetaContext = 9,
  kSetMetaContext = 10,
};

enum class OptionReply : uint32_t {
  kAck = 1,
  kInfo = 3,
  kMetaContext = 4,
  kUnsupported = 0x80000001,
  kPolicy = 0x80000002,
  kInvalid = 0x80000003,
  kTlsRequired = 0x80000005,
  kUnknown = 0x80000006,
  kTooBig = 0x80000009,
};

enum InfoType : uint16_t { kInfoExport = 0, kInfoDescription = 2, kInfoBlockSize = 3 };

enum class Command : uint16_t {
  kRead = 0,
  kWrite = 1,
  kDisconnect = 2,
  kFlush = 3,
  kTrim = 4,
  kCache = 5,
  kWriteZeroes = 6,
  kBlockStatus = 7,
};

inline bool is_write_command(Command command) {
  return command == Command::kWrite || command == Command::kTrim || command == Command::kWriteZeroes;
}

enum class ChunkType : uint16_t { kNone = 0, kOffsetData = 1, kBlockStatus = 5, kError = 0x8001 };
inline constexpr uint16_t kChunkDone = 1;

enum class ErrorNumber : uint32_t { kNotPermitted = 1, kIo = 5, kInvalid = 22, kNoSpace = 28, kOverflow = 75 };

// These structures have their wire layout: the integer types are unaligned, so there is no padding.

struct Greeting {
  Uint64 magic = kGreetingMagic;
  Uint64 option_magic = kOptionMagic;
  Uint16 flags = kFixedNewstyle | kNoZeroes;
};

struct OptionHeader {
  Uint64 magic = kOptionMagic;
  Uint32 option = 0;
  Uint32 size_bytes = 0;
};

struct OptionReplyHeader {
  Uint64 magic = kOptionReplyMagic;
  Uint32 option = 0;
  Uint32 type = 0;
  Uint32 size_bytes = 0;
};

struct ExportDescription {
  Uint64 size_bytes = 0;
  Uint16 flags = 0;
};

struct BlockSizes {
  Uint32 minimum_bytes = 1;
  Uint32 preferred_bytes = kBlockBytes;
  Uint32 maximum_bytes = kMaxPayloadBytes;
};

struct Request {
  Command get_command() const { return Command{command.value()}; }

  Uint32 magic = kRequestMagic;
  Uint16 flags = 0;
  Uint16 command = 0;
  Uint64 cookie = 0;
  Uint64 offset = 0;
  Uint32 size_bytes = 0;
};

struct SimpleReply {
  Uint32 magic = kSimpleReplyMagic;
  Uint32 error = 0;
  Uint64 cookie = 0;
};

struct ChunkHeader {
  Uint32 magic = kStructuredReplyMagic;
  Uint16 flags = kChunkDone;
  Uint16 type = 0;
  Uint64 cookie = 0;
  Uint32 size_bytes = 0;
};

struct ErrorChunk {
  Uint32 error = 0;
  Uint16 message_bytes = 0;
};

struct BlockDescriptor {
  Uint32 size_bytes = 0;
  Uint32 flags = 0;
};

// What the handshake agreed on.
struct Features {
  bool has_structured_replies = false;
  bool is_read_only = false;
  std::vector<std::string> contexts;  // The selected meta contexts, with IDs from kFirstContextId.
  bool is_exclusive = false;          // Only for the handshake.
};

struct MetaContextRequest {
  std::string export_name;
  std::vector<std::string> queries;
};

struct RequestError {
  ErrorNumber number;
  std::string message;
};

// Returns the export name in the data of NBD_OPT_INFO or NBD_OPT_GO.
Result<std::string> parse_export_request(Bytes data);
Result<MetaContextRequest> parse_meta_context_request(Bytes data);

uint16_t get_transmission_flags(const Features& features);
// Returns why the request must be refused, if it must.
std::optional<RequestError> find_request_error(const Request& request, const Features& features,
                                               uint64_t export_size_bytes);
RequestError to_request_error(const Error& error);
// Returns at most kMaxMessageBytes of the text, as printable ASCII.
std::string sanitize_message(std::string_view text);

}  // namespace strew::nbd
