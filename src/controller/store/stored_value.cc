#include "controller/store/stored_value.h"

namespace strew {
namespace {

constexpr uint8_t kFormatVersion = 3;

}  // namespace

std::string encode_stored_value(const google::protobuf::MessageLite& message) {
  std::string value(1, kFormatVersion);
  message.AppendToString(&value);
  return value;
}

Result<> check_stored_format(std::string_view key, std::string_view value) {
  const uint8_t version = value.empty() ? 0 : static_cast<uint8_t>(value.front());
  if (version >= 1 && version <= kFormatVersion) return {};
  return make_error(ErrorCode::kCorrupt, "etcd key {} has format version {}, and this program reads versions 1 to {}",
                    key, version, kFormatVersion);
}

Result<> decode_stored_value(std::string_view key, std::string_view value, google::protobuf::MessageLite& message) {
  RETURN_IF_ERROR(check_stored_format(key, value));
  value.remove_prefix(1);
  if (message.ParseFromArray(value.data(), static_cast<int>(value.size()))) return {};
  return make_error(ErrorCode::kCorrupt, "the value of etcd key {} is not a {}", key, message.GetTypeName());
}

void merge_stored_value(std::string& value, std::string_view added_value) { value.append(added_value.substr(1)); }

}  // namespace strew
