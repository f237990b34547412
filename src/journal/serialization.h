// The stored messages of a volume, to and from buffers.
#pragma once

#include "base/buffer.h"
#include "journal/format.pb.h"

namespace strew {

inline Buffer serialize_message(const google::protobuf::MessageLite& message) {
  Buffer buffer = Buffer::allocate(message.ByteSizeLong());
  message.SerializeWithCachedSizesToArray(buffer.data());
  return buffer;
}

[[nodiscard]] inline bool parse_message(Bytes bytes, google::protobuf::MessageLite& message) {
  return message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

}  // namespace strew
