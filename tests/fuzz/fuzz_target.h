// What each fuzz target defines, and the framing of inputs that have several parts.
//
// A target adds valid checksums or authentication around its input, so that mutations reach the parsers behind them.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/buffer.h"

namespace strew {

// The meaning of kind is up to the target, which takes it modulo its number of kinds.
struct InputSection {
  uint8_t kind = 0;
  std::string content;
};
using FuzzInput = std::vector<InputSection>;

// Valid inputs, built with the product's encoders. They are written to the corpus directory at each start.
std::vector<FuzzInput> make_seed_inputs();
// Aborts if an invariant does not hold.
void run_fuzz_input(const FuzzInput& input);

inline std::string copy_to_string(Bytes bytes) { return std::string(to_string_view(bytes)); }

}  // namespace strew
