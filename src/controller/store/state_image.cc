#include "controller/store/state_image.h"

#include <isa-l/crc64.h>

#include "base/buffer.h"

namespace strew {
namespace {

uint64_t hash_entry(std::string_view key, std::string_view value) {
  const uint64_t key_hash = crc64_ecma_refl(key.size(), to_bytes(key).data(), key.size());
  return crc64_ecma_refl(key_hash, to_bytes(value).data(), value.size());
}

}  // namespace

void StateImage::set_value(const std::string& key, std::optional<std::string> value) {
  digest_ += compute_digest_change(key, value);
  if (const auto previous = values_.extract(key)) size_bytes_ -= key.size() + previous.mapped().size();
  if (!value) return;
  size_bytes_ += key.size() + value->size();
  values_.emplace(key, std::move(*value));
}

uint64_t StateImage::compute_digest_change(const std::string& key, const std::optional<std::string>& value) const {
  const std::string* previous = find_value(key);
  return (value ? hash_entry(key, *value) : 0) - (previous != nullptr ? hash_entry(key, *previous) : 0);
}

const std::string* StateImage::find_value(const std::string& key) const {
  const auto found = values_.find(key);
  return found == values_.end() ? nullptr : &found->second;
}

}  // namespace strew
