#include "protocol/data_key.h"

#include <boost/endian/conversion.hpp>

namespace strew {

DataKey::DataKey(const Secret& key_secret)
    : secret(key_secret),
      id(DataKeyId{
          std::max(boost::endian::load_little_u32(derive_secret(secret, "strew data key id v1").data()), 1U)}) {}

Result<const DataKey*> DataKeyRing::get_current_key() const {
  if (const DataKey* key = current_key_) return key;
  return make_error(ErrorCode::kUnavailable, "no controller has sent the data key yet");
}

Result<const DataKey*> DataKeyRing::get_key(DataKeyId id) const {
  for (size_t index = 0, key_count = key_count_; index < key_count; ++index) {
    if (const auto& key = keys_[index]; key && key->id == id) return &*key;
  }
  return make_error(ErrorCode::kUnavailable, "data key {:08x} is not available: see `strew status`",
                    std::to_underlying(id));
}

Result<> DataKeyRing::add_key(const DataKey& key) {
  if (const Result<const DataKey*> known = get_key(key.id)) {
    if ((*known)->secret == key.secret) return {};
    return make_error(ErrorCode::kConflict, "two data keys have the ID {:08x}", std::to_underlying(key.id));
  }
  if (key_count_ == kMaxKeyCount) return make_error(ErrorCode::kNoSpace, "more than {} data keys", kMaxKeyCount);
  keys_[key_count_] = key;
  ++key_count_;
  return {};
}

Result<> DataKeyRing::set_current_key(const DataKey& key) {
  RETURN_IF_ERROR(add_key(key));
  current_key_ = *get_key(key.id);
  return {};
}

}  // namespace strew
