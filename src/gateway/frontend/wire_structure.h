// Structures that have their wire layout, and their transfer on a stream.
#pragma once

#include <cstring>

#include "runtime/stream.h"

namespace strew {

template <typename T>
concept WireStructure = alignof(T) == 1 && std::is_trivially_copyable_v<T>;

// Requires that bytes has at least sizeof(T) bytes.
template <WireStructure T>
T load_structure(Bytes bytes) {
  STREW_CHECK(bytes.size() >= sizeof(T));
  T value;
  std::memcpy(&value, bytes.data(), sizeof(T));
  return value;
}

template <WireStructure T>
Bytes get_structure_bytes(const T& structure) {
  return {reinterpret_cast<const uint8_t*>(&structure), sizeof(T)};
}

template <WireStructure... Structures>
void append_structures(StreamWriter& writer, const Structures&... structures) {
  uint8_t* cursor = writer.append_uninitialized((sizeof(Structures) + ...)).data();
  ((std::memcpy(cursor, &structures, sizeof(Structures)), cursor += sizeof(Structures)), ...);
}

// Requires that the structure is buffered.
template <WireStructure T>
T consume_structure(StreamReader& reader) {
  const T value = load_structure<T>(reader.get_buffered());
  reader.consume(sizeof(T));
  return value;
}

}  // namespace strew
