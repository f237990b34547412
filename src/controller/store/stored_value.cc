#include "controller/store/stored_value.h"

namespace strew {
namespace {

constexpr char kFormatVersion = 1;

}  // namespace

std::string encode_stored_value(const google::protobuf::MessageLite& message) {
  std::string value(1, kFormatVersion);
  message.AppendToString(&value);
  return value;
}

Result<> decode_stored_value(const MetadataEntry& entry, google::protobuf::MessageLite& message) {
  if (!entry.value.starts_with(kFormatVersion)) {
    return make_error(ErrorCode::kCorrupt, "etcd key {} has format version {}, and this program reads version {}",
                      entry.key, entry.value.empty() ? 0 : static_cast<uint8_t>(entry.value.front()),
                      int{kFormatVersion});
  }
  if (!message.ParseFromArray(entry.value.data() + 1, static_cast<int>(entry.value.size() - 1))) {
    return make_error(ErrorCode::kCorrupt, "the value of etcd key {} is not a {}", entry.key, message.GetTypeName());
  }
  return {};
}

}  // namespace strew
