#include "gateway/nbd/nbd_protocol.h"

#include <algorithm>

namespace strew::nbd {
namespace {

static_assert(sizeof(Request) == 28 && sizeof(SimpleReply) == 16 && sizeof(ChunkHeader) == 20);

class OptionParser {
 public:
  explicit OptionParser(Bytes data) : remaining_(data) {}

  Result<Bytes> read_bytes(size_t size_bytes, std::string_view field) {
    if (size_bytes > remaining_.size()) {
      return make_error(ErrorCode::kInvalidArgument, "the {} needs {} bytes, but the option has {} left", field,
                        size_bytes, remaining_.size());
    }
    return std::exchange(remaining_, remaining_.subspan(size_bytes)).first(size_bytes);
  }

  template <WireStructure Integer>
  Result<size_t> read_integer(std::string_view field) {
    ASSIGN_OR_RETURN(const Bytes bytes, read_bytes(sizeof(Integer), field));
    return load_structure<Integer>(bytes).value();
  }

  Result<std::string> read_string(std::string_view field) {
    ASSIGN_OR_RETURN(const size_t size_bytes, read_integer<Uint32>(field));
    if (size_bytes > kMaxStringBytes) {
      return make_error(ErrorCode::kInvalidArgument, "the {} has {} bytes, and the limit is {}", field, size_bytes,
                        kMaxStringBytes);
    }
    ASSIGN_OR_RETURN(const Bytes bytes, read_bytes(size_bytes, field));
    return std::string(to_string_view(bytes));
  }

  Result<> check_end() const {
    if (remaining_.empty()) return {};
    return make_error(ErrorCode::kInvalidArgument, "the option has {} trailing bytes", remaining_.size());
  }

 private:
  Bytes remaining_;
};

// Returns nothing for an unknown command. A server that offers FUA must accept it on every command.
std::optional<uint16_t> get_allowed_flags(Command command, const Features& features) {
  switch (command) {
    case Command::kRead:
      return kFua | (features.has_structured_replies ? kDoNotFragment : 0);
    case Command::kWriteZeroes:
      return kFua | kNoHole | kFastZero;
    case Command::kBlockStatus:
      return kFua | kRequestOne;
    case Command::kWrite:
    case Command::kDisconnect:
    case Command::kFlush:
    case Command::kTrim:
    case Command::kCache:
      return kFua;
  }
  return std::nullopt;
}

}  // namespace

Result<std::string> parse_export_request(Bytes data) {
  OptionParser parser(data);
  ASSIGN_OR_RETURN(std::string export_name, parser.read_string("export name"));
  ASSIGN_OR_RETURN(const size_t request_count, parser.read_integer<Uint16>("information request count"));
  RETURN_IF_ERROR(parser.read_bytes(request_count * sizeof(Uint16), "information request list"));
  RETURN_IF_ERROR(parser.check_end());
  return export_name;
}

Result<MetaContextRequest> parse_meta_context_request(Bytes data) {
  OptionParser parser(data);
  MetaContextRequest request;
  ASSIGN_OR_RETURN(request.export_name, parser.read_string("export name"));
  ASSIGN_OR_RETURN(const size_t query_count, parser.read_integer<Uint32>("query count"));
  for (size_t index = 0; index < query_count; ++index) {
    ASSIGN_OR_RETURN(request.queries.emplace_back(), parser.read_string("query"));
  }
  RETURN_IF_ERROR(parser.check_end());
  return request;
}

uint16_t get_transmission_flags(const Features& features) {
  return kHasFlags | kSendFlush | kSendFua | kSendCache | (features.is_exclusive ? 0 : kCanMultiConn) |
         (features.is_read_only ? kReadOnly : kSendTrim | kSendWriteZeroes | kSendFastZero) |
         (features.has_structured_replies ? kSendDoNotFragment : 0);
}

std::optional<RequestError> find_request_error(const Request& request, const Features& features,
                                               uint64_t export_size_bytes) {
  const Command command = request.get_command();
  const uint64_t offset = request.offset;
  const uint32_t size_bytes = request.size_bytes;
  const std::optional<uint16_t> allowed_flags = get_allowed_flags(command, features);
  if (!allowed_flags) return {{ErrorNumber::kInvalid, fmt::format("unknown command {}", request.command.value())}};
  if (const unsigned flags = request.flags & ~*allowed_flags; flags != 0) {
    return {{ErrorNumber::kInvalid,
             fmt::format("flags {:#x} are not valid for command {}", flags, request.command.value())}};
  }
  if (command == Command::kFlush || command == Command::kDisconnect) return std::nullopt;

  if (features.is_read_only && is_write_command(command))
    return {{ErrorNumber::kNotPermitted, "the export is read-only"}};
  if (command == Command::kBlockStatus && features.contexts.empty()) {
    return {{ErrorNumber::kInvalid, "block status needs a meta context, such as base:allocation"}};
  }
  if (command == Command::kBlockStatus && size_bytes == 0) return {{ErrorNumber::kInvalid, "block status of length 0"}};
  if ((command == Command::kRead || command == Command::kWrite) && size_bytes > kMaxPayloadBytes) {
    return {{command == Command::kRead ? ErrorNumber::kOverflow : ErrorNumber::kInvalid,
             fmt::format("length {} is above the limit of {}", size_bytes, kMaxPayloadBytes)}};
  }
  if (offset > export_size_bytes || size_bytes > export_size_bytes - offset) {
    const bool is_write = command == Command::kWrite || command == Command::kWriteZeroes;
    return {{is_write ? ErrorNumber::kNoSpace : ErrorNumber::kInvalid,
             fmt::format("offset {} and length {} exceed the volume size {}", offset, size_bytes, export_size_bytes)}};
  }
  return std::nullopt;
}

RequestError to_request_error(const Error& error) {
  // ENOSPC is the only error on which QEMU, by default, pauses the guest and retries.
  const bool is_retryable = error.code == ErrorCode::kTooFewHomes || error.code == ErrorCode::kNoSpace;
  return {is_retryable ? ErrorNumber::kNoSpace : ErrorNumber::kIo, error.message};
}

std::string sanitize_message(std::string_view text) {
  std::string message(text.substr(0, kMaxMessageBytes));
  std::ranges::replace_if(message, [](char character) { return character < ' ' || character > '~'; }, '?');
  return message;
}

}  // namespace strew::nbd
