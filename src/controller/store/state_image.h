// The keys and values of one control state, with a digest that any missing, added or altered key changes.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

namespace strew {

class StateImage {
 public:
  // No value deletes the key.
  void set_value(const std::string& key, std::optional<std::string> value);
  // Returns what set_value would add to the digest.
  uint64_t compute_digest_change(const std::string& key, const std::optional<std::string>& value) const;

  const std::string* find_value(const std::string& key) const;
  const std::map<std::string, std::string>& get_values() const { return values_; }
  uint64_t get_digest() const { return digest_; }
  uint64_t get_size_bytes() const { return size_bytes_; }

 private:
  std::map<std::string, std::string> values_;
  uint64_t digest_ = 0;
  uint64_t size_bytes_ = 0;
};

}  // namespace strew
