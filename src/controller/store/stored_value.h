// The encoding of every value in the metadata store: one byte of format version, then a protobuf message.
#pragma once

#include <google/protobuf/message_lite.h>

#include <string>

#include "base/result.h"

namespace strew {

std::string encode_stored_value(const google::protobuf::MessageLite& message);
// Both return kCorrupt for an unknown format version. key is used only in messages.
Result<> check_stored_format(std::string_view key, std::string_view value);
Result<> decode_stored_value(std::string_view key, std::string_view value, google::protobuf::MessageLite& message);
// Both are results of encode_stored_value, for one message type.
void merge_stored_value(std::string& value, std::string_view added_value);

}  // namespace strew
