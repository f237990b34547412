// Encoding, repair, decoding and partial reads are one algorithm: a depth-first search from the target symbols through
// the code's equations, which emits each kernel call after those that it depends on.
//
// With c and c' two partners, u and u' their uncoupled symbols and k the coupling factor: u = c + k c', u' = c' + k c.
#include "erasure/clay.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <bit>
#include <optional>
#include <ranges>

#include "base/buffer.h"
#include "base/units.h"
#include "erasure/matrix_kernel.h"
#include "erasure/reed_solomon.h"

namespace strew {
namespace {

constexpr size_t kGroupCount = kFragmentCount / kClayGroupSize;
constexpr size_t kSymbolCount = kFragmentCount * kClayLayerCount;
constexpr size_t kCacheLineBytes = 64;
constexpr size_t kValueCount = 2 * kSymbolCount;
// Part of the disk format. Any value but 0 and 1 makes the coupling invertible.
constexpr uint8_t kCouplingFactor = 2;

struct Symbol {
  size_t fragment;
  size_t layer;

  size_t get_digit_weight() const { return size_t{1} << 2 * (kGroupCount - 1 - fragment / kClayGroupSize); }
  size_t get_digit() const { return layer / get_digit_weight() % kClayGroupSize; }
  bool is_pivot() const { return fragment % kClayGroupSize == get_digit(); }
  // Exchanges the fragment's position in its group with the layer's digit. A pivot's symbol is its own partner.
  Symbol get_partner() const {
    const size_t position = fragment % kClayGroupSize;
    const size_t digit = get_digit();
    return {fragment - position + digit, layer - digit * get_digit_weight() + position * get_digit_weight()};
  }

  uint16_t get_stored_id() const { return fragment * kClayLayerCount + layer; }
  uint16_t get_uncoupled_id() const { return get_stored_id() + (is_pivot() ? 0 : kSymbolCount); }
};

using SumCoefficients = std::array<uint8_t, 2>;

struct CouplingCoefficients {
  uint8_t determinant = 1 ^ gf_mul(kCouplingFactor, kCouplingFactor);
  // u from c and c', and equally c from u and c'.
  SumCoefficients add_partner = {1, kCouplingFactor};
  // u from c and u'.
  SumCoefficients add_uncoupled_partner = {determinant, kCouplingFactor};
  // c from u and u'.
  SumCoefficients invert_pair = {gf_inv(determinant), gf_mul(kCouplingFactor, gf_inv(determinant))};
  // c from u' and c'.
  SumCoefficients extract_partner = {gf_inv(kCouplingFactor), gf_inv(kCouplingFactor)};
};

const CouplingCoefficients& get_coupling_coefficients() {
  static const CouplingCoefficients coefficients;
  return coefficients;
}

}  // namespace

FragmentSet get_clay_group(size_t fragment_index) {
  return FragmentSet((1U << kClayGroupSize) - 1) << (fragment_index - fragment_index % kClayGroupSize);
}

class ClaySchedule::Builder {
 public:
  Builder(ClaySchedule& schedule, FragmentSet readable) : schedule_(schedule), readable_(readable) {}

  // Gives all layers the same sources: the readable fragments of the other groups, and one sibling of the target for
  // each unreadable one. Only the layers whose pivot is the target, such a sibling or an unreadable one are then
  // decoded (journal/design/repair-without-a-survivor.md). The nearest sibling's layers form the longest runs.
  void choose_repair_sources(size_t target) {
    repair_sources_ = readable_ & ~get_clay_group(target);
    for (size_t distance = 1; repair_sources_.count() < kDataFragmentCount; ++distance) {
      repair_sources_[target ^ distance] = readable_[target ^ distance];
    }
  }

  void add_target(Symbol symbol) {
    is_external_.set(symbol.get_stored_id());
    const Symbol partner = symbol.get_partner();
    if (symbol.is_pivot()) {
      decode_uncoupled(symbol);
    } else if (!readable_[partner.fragment]) {
      add_sum(symbol.get_stored_id(), coefficients_.invert_pair, {decode_uncoupled(symbol), decode_uncoupled(partner)});
    } else if (repair_sources_.any() ? !repair_sources_[partner.fragment]
                                     : (readable_ | get_clay_group(symbol.fragment)).all()) {
      // The target is the pivot of the partner's layer, so the decode of that layer serves 4 of its symbols.
      add_sum(symbol.get_stored_id(), coefficients_.extract_partner, {decode_uncoupled(partner), read_stored(partner)});
    } else {
      add_sum(symbol.get_stored_id(), coefficients_.add_partner, {decode_uncoupled(symbol), read_stored(partner)});
    }
  }

  // Lets values that are not live at the same time share a slot, which keeps the temporaries in the CPU's cache.
  void assign_slots() {
    std::array<std::optional<uint16_t>, kValueCount> slots;
    std::vector<uint16_t> free_slots;
    for (const Step& step : std::views::reverse(schedule_.steps_)) {
      for (size_t index = 0; index < kFragmentCount; ++index) {
        const ValueId value = step.values[index];
        if (!step.inputs[index] || is_external_[value] || slots[value]) continue;
        if (free_slots.empty()) free_slots.push_back(schedule_.slot_count_++);
        slots[value] = free_slots.back();
        schedule_.temporaries_.push_back({value, free_slots.back()});
        free_slots.pop_back();
      }
      for (size_t index = 0; index < kFragmentCount; ++index) {
        const std::optional<uint16_t> slot = slots[step.values[index]];
        if (step.outputs[index] && slot) free_slots.push_back(*slot);
      }
    }
  }

 private:
  ValueId read_stored(Symbol symbol) {
    schedule_.source_layers_[symbol.fragment].set(symbol.layer);
    is_external_.set(symbol.get_stored_id());
    return symbol.get_stored_id();
  }

  // Requires a readable fragment. The recursion ends because the partner's layer has one unreadable pivot less.
  ValueId compute_uncoupled(Symbol symbol) {
    const ValueId stored = read_stored(symbol);
    if (symbol.is_pivot()) return stored;
    const Symbol partner = symbol.get_partner();
    if (readable_[partner.fragment]) {
      add_sum(symbol.get_uncoupled_id(), coefficients_.add_partner, {stored, read_stored(partner)});
    } else {
      add_sum(symbol.get_uncoupled_id(), coefficients_.add_uncoupled_partner, {stored, decode_uncoupled(partner)});
    }
    return symbol.get_uncoupled_id();
  }

  // Requires a fragment that is not among the layer's sources.
  ValueId decode_uncoupled(Symbol symbol) {
    std::optional<size_t>& step_index = decode_steps_[symbol.layer];
    if (!step_index) step_index = add_decode(symbol.layer);
    Step& step = schedule_.steps_[*step_index];
    STREW_CHECK(!step.inputs[symbol.fragment]);
    step.outputs.set(symbol.fragment);
    return step.values[symbol.fragment] = symbol.get_uncoupled_id();
  }

  // Returns the index of the step, which has no outputs yet.
  size_t add_decode(size_t layer) {
    Step step{.inputs = repair_sources_.any() ? repair_sources_ : choose_sources(layer)};
    for (size_t fragment = 0; fragment < kFragmentCount; ++fragment) {
      if (step.inputs[fragment]) step.values[fragment] = compute_uncoupled({fragment, layer});
    }
    schedule_.steps_.push_back(step);
    return schedule_.steps_.size() - 1;
  }

  // A pivot costs one read, a symbol with a readable partner two, and any other the decode of another layer.
  FragmentSet choose_sources(size_t layer) const {
    std::array<std::pair<int, size_t>, kFragmentCount> costs;
    for (size_t fragment = 0; fragment < kFragmentCount; ++fragment) {
      const Symbol symbol{fragment, layer};
      int cost = readable_[symbol.get_partner().fragment] ? 1 : 2;
      if (symbol.is_pivot()) cost = 0;
      costs[fragment] = {readable_[fragment] ? cost : 3, fragment};
    }
    std::ranges::sort(costs);
    FragmentSet sources;
    for (size_t rank = 0; rank < kDataFragmentCount; ++rank) sources.set(costs[rank].second);
    return sources;
  }

  void add_sum(ValueId result, const SumCoefficients& coefficients, std::array<ValueId, 2> terms) {
    schedule_.steps_.push_back({coefficients.data(), 0b011, 0b100, {terms[0], terms[1], result}});
  }

  const CouplingCoefficients& coefficients_ = get_coupling_coefficients();
  ClaySchedule& schedule_;
  FragmentSet readable_;
  FragmentSet repair_sources_;            // Empty unless all layers of one target are computed.
  std::bitset<kValueCount> is_external_;  // In the caller's memory.
  std::array<std::optional<size_t>, kClayLayerCount> decode_steps_;
};

ClaySchedule::ClaySchedule(FragmentSet readable, FragmentSet targets, LayerSet target_layers) {
  STREW_CHECK(readable.count() >= kDataFragmentCount && (readable & targets).none());
  Builder builder(*this, readable);
  if (targets.count() == 1 && target_layers.all()) {
    const size_t target = std::countr_zero(targets.to_ulong());
    builder.choose_repair_sources(target);
    if ((readable | targets).all()) single_pass_target_ = target;
  }
  for (size_t layer = 0; layer < kClayLayerCount; ++layer) {
    for (size_t fragment = 0; target_layers[layer] && fragment < kFragmentCount; ++fragment) {
      if (targets[fragment]) builder.add_target({fragment, layer});
    }
  }
  builder.assign_slots();
}

const ClaySchedule& ClaySchedule::get_encoder() {
  static const ClaySchedule encoder(kDataFragments, ~kDataFragments, LayerSet().set());
  return encoder;
}

void ClaySchedule::run(const SymbolPointers& symbols, size_t symbol_bytes) const {
  const std::vector<VectorExtension>& extensions = list_vector_extensions();
  if (extensions.empty() || symbol_bytes < kMinClayRepairSymbolBytes) return run_steps(symbols, symbol_bytes);
  if (this == &get_encoder()) return encode_in_single_pass(extensions.front(), symbols, symbol_bytes);
  if (single_pass_target_) return run_single_pass(extensions.front(), symbols, symbol_bytes);
  run_steps(symbols, symbol_bytes);
}

// In each layer whose pivot is the target, the two other groups decode the uncoupled symbols of its group. The target's
// is its stored symbol, and each of the 3 others gives the partner of a sibling.
void ClaySchedule::run_single_pass(VectorExtension extension, const SymbolPointers& symbols,
                                   size_t symbol_bytes) const {
  static_assert(kCouplingFactor == 2 && kClayGroupSize == kParityFragmentCount);
  STREW_CHECK(single_pass_target_.has_value());
  const size_t target = single_pass_target_.value_or(0);
  const FragmentSet others = ~get_clay_group(target);
  const auto get_member = [&](size_t output) { return target ^ output; };
  const auto get_source = [&](size_t index) {
    return index < target - target % kClayGroupSize ? index : index + kClayGroupSize;
  };
  ClayRepairFactors factors{.sibling_factor = get_coupling_coefficients().extract_partner[0]};
  for (size_t index = 0; index < kDataFragmentCount; ++index) {
    for (size_t output = 0; output < kClayGroupSize; ++output) {
      factors.source_factors[index][output] = gf_mul(get_decode_factor(others, get_source(index), get_member(output)),
                                                     output == 0 ? 1 : factors.sibling_factor);
    }
  }
  const auto get_pointer = [&](Symbol symbol) { return symbols[symbol.fragment][symbol.layer]; };
  std::array<ClayRepairLayer, kClayLayerCount / kClayGroupSize> layers{};
  for (size_t layer = 0, layer_count = 0; layer < kClayLayerCount; ++layer) {
    if (!Symbol{target, layer}.is_pivot()) continue;
    ClayRepairLayer& operands = layers[layer_count++];
    for (size_t index = 0; index < kDataFragmentCount; ++index) {
      const Symbol symbol{get_source(index), layer};
      operands.sources[index] = get_pointer(symbol);
      operands.partners[index] = symbol.is_pivot() ? nullptr : get_pointer(symbol.get_partner());
    }
    for (size_t output = 0; output < kClayGroupSize; ++output) {
      const Symbol symbol{get_member(output), layer};
      operands.outputs[output] = get_pointer(symbol.get_partner());
      if (output > 0) operands.siblings[output - 1] = get_pointer(symbol);
    }
  }
  repair_clay_layers(extension, factors, layers, symbol_bytes);
}

// The partners of a parity symbol are in the same 4 consecutive layers. So the kernel computes their 16 uncoupled
// symbols, and the 6 pairs among those are coupled while they are in the cache.
void ClaySchedule::encode_in_single_pass(VectorExtension extension, const SymbolPointers& symbols,
                                         size_t symbol_bytes) {
  ClayRepairFactors factors{};
  for (size_t index = 0; index < kDataFragmentCount; ++index) {
    for (size_t output = 0; output < kParityFragmentCount; ++output) {
      factors.source_factors[index][output] = get_decode_factor(kDataFragments, index, kDataFragmentCount + output);
    }
  }
  const auto [own_factor, partner_factor] = get_coupling_coefficients().invert_pair;
  const std::array pair_coefficients{own_factor, partner_factor, partner_factor, own_factor};
  const size_t slot_bytes = round_up(symbol_bytes, kCacheLineBytes);
  const Buffer slots = Buffer::allocate_aligned(kClayGroupSize * kClayGroupSize * slot_bytes);
  const auto get_stored = [&](Symbol symbol) { return symbols[symbol.fragment][symbol.layer]; };
  const auto get_uncoupled = [&](Symbol symbol) {
    const size_t slot = symbol.fragment % kClayGroupSize * kClayGroupSize + symbol.get_digit();
    return symbol.is_pivot() ? get_stored(symbol) : slots.data() + slot * slot_bytes;
  };
  for (size_t first_layer = 0; first_layer < kClayLayerCount; first_layer += kClayGroupSize) {
    std::array<ClayRepairLayer, kClayGroupSize> layers{};
    for (size_t layer = first_layer; ClayRepairLayer & operands : layers) {
      for (size_t index = 0; index < kDataFragmentCount; ++index) {
        const Symbol symbol{index, layer};
        operands.sources[index] = get_stored(symbol);
        operands.partners[index] = symbol.is_pivot() ? nullptr : get_stored(symbol.get_partner());
      }
      for (size_t output = 0; output < kParityFragmentCount; ++output) {
        operands.outputs[output] = get_uncoupled({kDataFragmentCount + output, layer});
      }
      ++layer;
    }
    repair_clay_layers(extension, factors, layers, symbol_bytes);
    for (size_t output = 1; output < kParityFragmentCount; ++output) {
      for (size_t digit = 0; digit < output; ++digit) {
        const Symbol symbol{kDataFragmentCount + output, first_layer + digit};
        std::array uncoupled{get_uncoupled(symbol), get_uncoupled(symbol.get_partner())};
        std::array stored{get_stored(symbol), get_stored(symbol.get_partner())};
        multiply_matrix(pair_coefficients.data(), uncoupled, stored, symbol_bytes);
      }
    }
  }
}

void ClaySchedule::run_steps(const SymbolPointers& symbols, size_t symbol_bytes) const {
  std::array<uint8_t*, kValueCount> values{};
  std::ranges::copy(symbols | std::views::join, values.begin());
  const Buffer slots = Buffer::allocate_aligned(slot_count_ * symbol_bytes);
  for (const auto& [value, slot] : temporaries_) values[value] = slots.data() + slot * symbol_bytes;

  for (const Step& step : steps_) {
    // A symbol is too short for the processor's prefetcher, and those of a chunk do not fit in its level 2 cache.
    if (const Step* next = &step + 1; next != std::to_address(steps_.end()) && next->sum_coefficients != nullptr) {
      for (size_t offset = 0; offset < symbol_bytes; offset += kCacheLineBytes) {
        __builtin_prefetch(values[next->values[0]] + offset, 0, 2);
        __builtin_prefetch(values[next->values[1]] + offset, 0, 2);
      }
    }
    StripePointers operands{};
    std::ranges::transform(step.values, operands.begin(), [&](ValueId value) { return values[value]; });
    if (step.sum_coefficients == nullptr) {
      decode_reed_solomon(operands, symbol_bytes, step.inputs, step.outputs);
    } else {
      multiply_matrix(step.sum_coefficients, std::span(operands).first(2), std::span(operands).subspan(2, 1),
                      symbol_bytes);
    }
  }
}

}  // namespace strew
