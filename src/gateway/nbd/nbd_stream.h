// Reads and writes NBD's wire structures on a stream.
#pragma once

#include "gateway/nbd/nbd_protocol.h"
#include "runtime/stream.h"

namespace strew::nbd {

template <WireStructure... Structures>
void append_structures(StreamWriter& writer, const Structures&... structures) {
  uint8_t* cursor = writer.append_uninitialized((sizeof(Structures) + ...)).data();
  ((std::memcpy(cursor, &structures, sizeof(Structures)), cursor += sizeof(Structures)), ...);
}

inline void append_text(StreamWriter& writer, std::string_view text) {
  std::ranges::copy(text, writer.append_uninitialized(text.size()).begin());
}

// Requires that the structure is buffered.
template <WireStructure T>
T consume_structure(StreamReader& reader) {
  const T value = load_structure<T>(reader.get_buffered());
  reader.consume(sizeof(T));
  return value;
}

}  // namespace strew::nbd
