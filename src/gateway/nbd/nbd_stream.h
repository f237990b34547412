// Writes NBD's text on a stream.
#pragma once

#include "gateway/nbd/nbd_protocol.h"
#include "runtime/stream.h"

namespace strew::nbd {

inline void append_text(StreamWriter& writer, std::string_view text) {
  std::ranges::copy(text, writer.append_uninitialized(text.size()).begin());
}

}  // namespace strew::nbd
