// The encoding of every value in the metadata store: one byte of format version, then a protobuf message.
#pragma once

#include <google/protobuf/message_lite.h>

#include <string>

#include "runtime/metadata_store.h"

namespace strew {

std::string encode_stored_value(const google::protobuf::MessageLite& message);
// Returns kCorrupt for another format version too.
Result<> decode_stored_value(const MetadataEntry& entry, google::protobuf::MessageLite& message);

}  // namespace strew
