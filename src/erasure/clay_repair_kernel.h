// The Clay repair of one fragment from the 11 others, in one pass over the symbols and without temporaries.
// The encoder uses it too, without siblings.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "erasure/geometry.h"

namespace strew {

// One of the 16 layers in which the target is the pivot of its group. It gives 4 of the target's symbols.
struct ClayRepairLayer {
  // The 8 symbols of the two other groups. Each is uncoupled by adding twice its partner, which is null for a pivot.
  std::array<uint8_t*, kDataFragmentCount> sources;
  std::array<uint8_t*, kDataFragmentCount> partners;
  // The symbols of the 3 other fragments of the target's group. Each that is not null is added to one of the
  // outputs 1 to 3.
  std::array<uint8_t*, kParityFragmentCount - 1> siblings;
  std::array<uint8_t*, kParityFragmentCount> outputs;
};

// Output i is the sum over j of source_factors[j][i] times uncoupled source j, plus sibling_factor times its sibling.
struct ClayRepairFactors {
  std::array<std::array<uint8_t, kParityFragmentCount>, kDataFragmentCount> source_factors;
  uint8_t sibling_factor;
};

enum class VectorExtension : uint8_t { kGfni, kAvx2 };

inline constexpr size_t kMinClayRepairSymbolBytes = 64;

// Those that this processor has, the fastest first. It may be empty.
const std::vector<VectorExtension>& list_vector_extensions();

// Requires a listed extension, and that no output overlaps another symbol.
void repair_clay_layers(VectorExtension extension, const ClayRepairFactors& factors,
                        std::span<const ClayRepairLayer> layers, size_t symbol_bytes);

}  // namespace strew
