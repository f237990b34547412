// The systematic 8+4 Clay code (Vajha et al., "Clay Codes", FAST 2018), which repairs one fragment from a quarter of
// each of the 11 others. docs/formats/chunk.md defines it.
//
// A codeword has 64 layers, and one symbol, a string of bytes, per fragment and layer. The fragments form 3 groups of
// 4. A layer's index has one base-4 digit per group, which selects that group's pivot fragment. Every symbol that is
// not a pivot's has a partner: a symbol of the pivot in another layer. Adding a multiple of its partner to a stored
// symbol gives its uncoupled symbol, and the uncoupled symbols of each layer are a Reed-Solomon stripe.
#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <optional>
#include <vector>

#include "erasure/clay_repair_kernel.h"

namespace strew {

inline constexpr size_t kClayLayerCount = 64;
inline constexpr size_t kClayGroupSize = 4;

using LayerSet = std::bitset<kClayLayerCount>;
// By fragment index and layer. Null for the symbols that are neither read nor computed.
using SymbolPointers = std::array<std::array<uint8_t*, kClayLayerCount>, kFragmentCount>;

// Returns the fragments of the group that contains fragment_index.
FragmentSet get_clay_group(size_t fragment_index);

// The kernel calls that compute some symbols of a codeword, and the symbols that those calls read.
class ClaySchedule {
 public:
  // Computes target_layers of each target. Requires 8 or more readable fragments, none of which is a target.
  ClaySchedule(FragmentSet readable, FragmentSet targets, LayerSet target_layers);

  // Computes all parity symbols from the data symbols.
  static const ClaySchedule& get_encoder();

  LayerSet get_source_layers(size_t fragment_index) const { return source_layers_[fragment_index]; }

  // Requires pointers to symbol_bytes bytes for the source layers and the target layers.
  void run(const SymbolPointers& symbols, size_t symbol_bytes) const;
  // The three ways in which run works. The second requires that all layers of one target are computed from 11
  // fragments, and the third is that of get_encoder().
  void run_steps(const SymbolPointers& symbols, size_t symbol_bytes) const;
  void run_single_pass(VectorExtension extension, const SymbolPointers& symbols, size_t symbol_bytes) const;
  static void encode_in_single_pass(VectorExtension extension, const SymbolPointers& symbols, size_t symbol_bytes);

 private:
  class Builder;

  // Identifies a stored or an uncoupled symbol.
  using ValueId = uint16_t;

  // A sum of two multiples, or the Reed-Solomon decode of one layer.
  struct Step {
    const uint8_t* sum_coefficients = nullptr;  // Null for a decode.
    FragmentSet inputs;                         // Indexes into values, as are outputs.
    FragmentSet outputs;
    std::array<ValueId, kFragmentCount> values{};
  };

  struct TemporaryValue {
    ValueId value;
    uint16_t slot;
  };

  std::array<LayerSet, kFragmentCount> source_layers_;
  std::vector<Step> steps_;
  std::vector<TemporaryValue> temporaries_;
  size_t slot_count_ = 0;
  std::optional<size_t> single_pass_target_;
};

}  // namespace strew
