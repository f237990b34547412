#include "chunk/codec/reed_solomon_codec.h"

#include <algorithm>

#include "erasure/reed_solomon.h"

namespace strew {
namespace {

// Block b of every fragment forms one Reed-Solomon stripe. The code works bytewise, so one kernel call covers all
// blocks, including their bytes that are not coded and are set afterwards.
class ReedSolomonCodec final : public ChunkCodec {
 public:
  void compute_parity(const Chunk& chunk, const StoredFragments& fragments) const override {
    StripePointers stripe{};
    std::ranges::transform(fragments, stripe.begin(), &Buffer::data);
    encode_reed_solomon(stripe, get_stored_fragment_bytes(chunk));
  }

  void choose_sources(std::span<const uint8_t> candidates, DecodePlan& plan) const override {
    for (const uint8_t index : candidates.first(kDataFragmentCount)) {
      plan.sources.set(index);
      plan.source_runs[index] = {plan.target_run};
    }
  }

  void compute_targets(const DecodePlan& plan, const StoredFragments& inputs,
                       const StoredFragments& outputs) const override {
    StripePointers stripe{};
    for (size_t index = 0; index < kFragmentCount; ++index)
      stripe[index] = (plan.targets[index] ? outputs : inputs)[index].data();
    decode_reed_solomon(stripe, plan.target_run.block_count * get_stored_block_bytes(plan.chunk), plan.sources,
                        plan.targets);
  }

  uint32_t count_unchecked_repair_blocks(const Chunk& chunk) const override {
    return kFragmentCount * kDataFragmentCount * chunk.get_fragment_blocks();
  }
};

}  // namespace

const ChunkCodec& get_reed_solomon_codec() {
  static const ReedSolomonCodec codec;
  return codec;
}

}  // namespace strew
