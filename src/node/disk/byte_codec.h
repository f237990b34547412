// Little-endian integers in the disk formats.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <type_traits>
#include <vector>

#include "base/buffer.h"

namespace strew {

static_assert(std::endian::native == std::endian::little);

// A type whose bytes in memory are its encoding.
template <typename T>
concept Unpadded = std::has_unique_object_representations_v<T>;

template <Unpadded T>
Bytes get_value_bytes(const T& value) {
  return {reinterpret_cast<const uint8_t*>(&value), sizeof(value)};
}

template <Unpadded T>
T load_value(const uint8_t* source) {
  T value;
  std::memcpy(&value, source, sizeof(value));
  return value;
}

template <Unpadded T>
void store_value(uint8_t* destination, const T& value) {
  std::memcpy(destination, &value, sizeof(value));
}

template <Unpadded... Values>
void append_values(std::vector<uint8_t>& output, const Values&... values) {
  size_t offset = output.size();
  output.resize(offset + (sizeof(values) + ...));
  ((store_value(output.data() + offset, values), offset += sizeof(values)), ...);
}

// Reading past the end returns zeros and sets has_overrun, so a parser checks once per record.
class ByteReader {
 public:
  explicit ByteReader(Bytes input) : input_(input) {}

  template <Unpadded T>
  T read() {
    const size_t offset = offset_;
    return skip(sizeof(T)) ? load_value<T>(input_.data() + offset) : T{};
  }
  bool skip(size_t size) {
    has_overrun_ = has_overrun_ || size > input_.size() - offset_;
    offset_ = has_overrun_ ? input_.size() : offset_ + size;
    return !has_overrun_;
  }

  size_t get_offset() const { return offset_; }
  bool is_at_end() const { return offset_ == input_.size(); }
  bool has_overrun() const { return has_overrun_; }

 private:
  Bytes input_;
  size_t offset_ = 0;
  bool has_overrun_ = false;
};

}  // namespace strew
