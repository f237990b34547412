#include "chunk/codec/reed_solomon_codec.h"

#include <algorithm>
#include <vector>

#include "erasure/reed_solomon.h"

namespace strew {
namespace {

// Fragments are processed this many blocks at a time. 12 such tiles fit in a level 2 cache, and each is long enough for
// the prefetcher (journal/erasure_coding.md).
constexpr uint32_t kTileBlocks = 8;

// Block b of every fragment forms one Reed-Solomon stripe. The code works bytewise, so one kernel call covers a tile
// together with its checksum fields, and the outputs' checksums are written afterwards.
class ReedSolomonCodec final : public ChunkCodec {
 public:
  StoredFragments encode_chunk(const Chunk& chunk, const BufferChain& data) const override {
    const std::vector<const uint8_t*> blocks = list_blocks(data);
    STREW_CHECK(blocks.size() == chunk.block_count);
    StoredFragments fragments;
    for (Buffer& fragment : fragments) fragment = Buffer::allocate(get_stored_fragment_bytes(chunk));

    const uint32_t fragment_blocks = chunk.get_fragment_blocks();
    for (uint32_t block = 0; block < fragment_blocks; block += kTileBlocks) {
      const BlockRun tile{block, std::min(kTileBlocks, fragment_blocks - block)};
      const StripePointers stripe = get_stripe(fragments, FragmentSet().set(), block);
      for (size_t index = 0; index < kDataFragmentCount; ++index) {
        copy_blocks(blocks, index * fragment_blocks + block, tile.block_count, stripe[index]);
      }
      encode_reed_solomon(stripe, tile.block_count * kStoredBlockBytes);
      write_tile_checksums(chunk.id, stripe, FragmentSet().set(), tile);
    }
    return fragments;
  }

  Result<DecodePlan> plan_decode(const Chunk& chunk, std::span<const uint8_t> candidates, FragmentSet targets,
                                 BlockRun target_run) const override {
    DecodePlan plan{.chunk = chunk, .targets = targets, .target_run = target_run};
    for (const uint8_t index : candidates) {
      if (targets[index]) continue;
      plan.sources.set(index);
      plan.source_runs[index] = {target_run};
      if (plan.sources.count() == kDataFragmentCount) return plan;
    }
    return make_too_few_sources_error(plan.sources);
  }

  StoredFragments decode_blocks(const DecodePlan& plan, const StoredFragments& inputs) const override {
    const size_t size_bytes = plan.target_run.block_count * kStoredBlockBytes;
    StoredFragments outputs;
    for (size_t index = 0; index < kFragmentCount; ++index) {
      STREW_CHECK(!plan.sources[index] || inputs[index].size() == size_bytes);
      if (plan.targets[index]) outputs[index] = Buffer::allocate(size_bytes);
    }
    for (uint32_t block = 0; block < plan.target_run.block_count; block += kTileBlocks) {
      const BlockRun tile{plan.target_run.first_block + block,
                          std::min(kTileBlocks, plan.target_run.block_count - block)};
      StripePointers stripe = get_stripe(inputs, plan.sources, block);
      for (size_t index = 0; index < kFragmentCount; ++index) {
        if (plan.targets[index]) stripe[index] = outputs[index].data() + block * kStoredBlockBytes;
      }
      decode_reed_solomon(stripe, tile.block_count * kStoredBlockBytes, plan.sources, plan.targets);
      write_tile_checksums(plan.chunk.id, stripe, plan.targets, tile);
    }
    return outputs;
  }

  uint32_t count_repair_blocks(const Chunk& chunk) const override {
    return kFragmentCount * kDataFragmentCount * chunk.get_fragment_blocks();
  }

 private:
  static StripePointers get_stripe(const StoredFragments& fragments, FragmentSet indexes, uint32_t block) {
    StripePointers stripe{};
    for (size_t index = 0; index < kFragmentCount; ++index) {
      if (indexes[index]) stripe[index] = fragments[index].data() + block * kStoredBlockBytes;
    }
    return stripe;
  }

  static void write_tile_checksums(const ChunkId& id, const StripePointers& stripe, FragmentSet indexes,
                                   BlockRun tile) {
    for (size_t index = 0; index < kFragmentCount; ++index) {
      if (indexes[index]) {
        write_block_checksums(id, index, tile.first_block, {stripe[index], tile.block_count * kStoredBlockBytes});
      }
    }
  }
};

}  // namespace

const ChunkCodec& get_reed_solomon_codec() {
  static const ReedSolomonCodec codec;
  return codec;
}

}  // namespace strew
