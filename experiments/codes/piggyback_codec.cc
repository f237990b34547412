#include "experiments/codes/piggyback_codec.h"

#include <algorithm>

#include "erasure/reed_solomon.h"

namespace strew {
namespace {

constexpr FragmentSet kCarriers = 0b1110'0000'0000;

// Returns the parity fragment that carries a data fragment's first half.
size_t get_carrier(size_t data_index) { return kDataFragmentCount + 1 + data_index / 3; }

void add_bytes(const uint8_t* __restrict source, size_t size_bytes, uint8_t* __restrict target) {
  for (size_t offset = 0; offset < size_bytes; ++offset) target[offset] ^= source[offset];
}

size_t find_first(FragmentSet fragments) { return std::countr_zero(fragments.to_ulong()); }

class PiggybackCodec final : public ChunkCodec {
 public:
  void compute_parity(const Chunk& chunk, const StoredFragments& fragments) const override {
    STREW_CHECK(chunk.get_fragment_blocks() % 2 == 0);
    StripePointers stripe{};
    std::ranges::transform(fragments, stripe.begin(), &Buffer::data);
    encode_reed_solomon(stripe, fragments[0].size());
    toggle_piggybacks(stripe, kCarriers, fragments[0].size() / 2);
  }

  // A partial read through a piggyback is not implemented, and gets no sources.
  void choose_sources(std::span<const uint8_t> candidates, DecodePlan& plan) const override {
    std::vector<uint8_t> ascending(candidates.begin(), candidates.end());
    std::ranges::sort(ascending);
    plain_.choose_sources(ascending, plan);
    const BlockRun run = plan.target_run;
    const FragmentSet targets = plan.targets;
    const uint32_t half = plan.chunk.get_fragment_blocks() / 2;
    if (run != get_whole_fragment_run(plan.chunk)) {
      if (run.first_block + run.block_count > half && ((plan.sources | targets) & kCarriers).any())
        plan.sources.reset();
      return;
    }
    const size_t target = find_first(targets);
    if (targets.count() > 1 || !kDataFragments[target] || candidates.size() < kFragmentCount - 1) return;
    plan.sources.set(get_carrier(target));
    for (size_t index = 0; index < kFragmentCount; ++index) {
      const bool shares_carrier = kDataFragments[index] && get_carrier(index) == get_carrier(target);
      if (plan.sources[index]) plan.source_runs[index] = {shares_carrier ? run : BlockRun{half, half}};
    }
  }

  void compute_targets(const DecodePlan& plan, const StoredFragments& inputs,
                       const StoredFragments& outputs) const override {
    if (plan.target_run != get_whole_fragment_run(plan.chunk)) return plain_.compute_targets(plan, inputs, outputs);
    (plan.sources.count() > kDataFragmentCount ? repair_data_fragment : decode_whole)(plan, inputs, outputs);
  }

  uint32_t count_unchecked_repair_blocks(const Chunk& chunk) const override {
    constexpr uint32_t kHalfCount = 6 * 11 + 2 * 10 + 4 * 16;
    return kHalfCount * chunk.get_fragment_blocks() / 2;
  }

 private:
  static void toggle_piggybacks(const StripePointers& stripe, FragmentSet carriers, size_t half_bytes) {
    for (size_t index = 0; index < kDataFragmentCount; ++index) {
      if (carriers[get_carrier(index)]) add_bytes(stripe[index], half_bytes, stripe[get_carrier(index)] + half_bytes);
    }
  }

  // The decode of the second halves also gives the carrier without its piggyback, which exposes the piggyback.
  static void repair_data_fragment(const DecodePlan& plan, const StoredFragments& inputs,
                                   const StoredFragments& outputs) {
    const size_t half_bytes = get_stored_fragment_bytes(plan.chunk) / 2;
    const size_t target = find_first(plan.targets);
    const size_t carrier = get_carrier(target);
    StripePointers stripe{};
    for (size_t index = 0; index < kFragmentCount; ++index) {
      if (plan.sources[index]) stripe[index] = inputs[index].end() - half_bytes;
    }
    stripe[target] = outputs[target].data() + half_bytes;
    stripe[carrier] = outputs[target].data();
    decode_reed_solomon(stripe, half_bytes, plan.sources & ~kCarriers, FragmentSet(plan.targets).set(carrier));
    for (size_t index = 0; index < kFragmentCount; ++index) {
      if (index != carrier && inputs[index].size() != 2 * half_bytes) continue;
      add_bytes(inputs[index].data(), half_bytes, outputs[target].data());
    }
  }

  static void decode_whole(const DecodePlan& plan, const StoredFragments& inputs, const StoredFragments& outputs) {
    const size_t half_bytes = get_stored_fragment_bytes(plan.chunk) / 2;
    const FragmentSet computed = (plan.targets | kDataFragments) & ~plan.sources;
    StoredFragments fragments = inputs;
    StripePointers first_halves{};
    StripePointers second_halves{};
    for (size_t index = 0; index < kFragmentCount; ++index) {
      if (computed[index]) fragments[index] = plan.targets[index] ? outputs[index] : Buffer::allocate(2 * half_bytes);
      if (plan.sources[index] && kCarriers[index]) fragments[index] = Buffer::copy_from(inputs[index].span());
      if (fragments[index].empty()) continue;
      first_halves[index] = fragments[index].data();
      second_halves[index] = fragments[index].data() + half_bytes;
    }
    decode_reed_solomon(first_halves, half_bytes, plan.sources, computed);
    toggle_piggybacks(first_halves, plan.sources, half_bytes);
    decode_reed_solomon(second_halves, half_bytes, plan.sources, plan.targets);
    toggle_piggybacks(first_halves, plan.targets, half_bytes);
  }

  const ChunkCodec& plain_ = get_codec(Code::kReedSolomon);
};

}  // namespace

const ChunkCodec& get_piggyback_codec() {
  static const PiggybackCodec codec;
  return codec;
}

}  // namespace strew
