// A fragment is cut into sections of 128, 64, 32 and 16 blocks, so that no chunk needs more padding than with
// Reed-Solomon. The remaining blocks, fewer than 16, are Reed-Solomon stripes.
#include "chunk/codec/clay_codec.h"

#include <algorithm>
#include <bit>
#include <map>

#include "erasure/clay.h"
#include "erasure/reed_solomon.h"

namespace strew {
namespace {

using BlockMasks = std::array<BlockMask, kFragmentCount>;
// The stored blocks by fragment index and block index. Null for those that are neither read nor computed.
using BlockPointers = std::array<std::array<uint8_t*, kMaxFragmentBlocks>, kFragmentCount>;

// The position of one codeword, which is the same in every fragment. The two codewords of a section of 128 blocks
// alternate, so that a repair reads both in one run.
struct Codeword {
  uint32_t first_block;
  uint32_t block_stride;
  uint32_t block_count;

  size_t get_block(size_t layer) const { return first_block + layer * block_count / kClayLayerCount * block_stride; }

  LayerSet find_layers(const BlockMask& blocks) const {
    LayerSet layers;
    for (size_t layer = 0; layer < kClayLayerCount; ++layer) layers[layer] = blocks[get_block(layer)];
    return layers;
  }

  BlockMask find_blocks(LayerSet layers) const {
    BlockMask blocks;
    for (uint64_t rest = layers.to_ullong(); rest != 0; rest &= rest - 1) blocks.set(get_block(std::countr_zero(rest)));
    return blocks;
  }
};

absl::InlinedVector<Codeword, 3> list_codewords(const Chunk& chunk) {
  const uint32_t fragment_blocks = chunk.get_fragment_blocks();
  static_assert(kMaxFragmentBlocks == 2 * kClayLayerCount);
  if (fragment_blocks == kMaxFragmentBlocks) return {{0, 2, kClayLayerCount}, {1, 2, kClayLayerCount}};
  absl::InlinedVector<Codeword, 3> codewords;
  for (uint32_t first_block = 0; fragment_blocks - first_block >= kMinClayFragmentBlocks;) {
    codewords.push_back({first_block, 1, std::bit_floor(fragment_blocks - first_block)});
    first_block += codewords.back().block_count;
  }
  return codewords;
}

// Returns the part of run that no codeword covers. It may be empty.
BlockRun find_remainder(const Chunk& chunk, BlockRun run) {
  const uint32_t end_block = run.first_block + run.block_count;
  const uint32_t codeword_blocks = chunk.get_fragment_blocks() / kMinClayFragmentBlocks * kMinClayFragmentBlocks;
  const uint32_t first_block = std::clamp(codeword_blocks, run.first_block, end_block);
  return {first_block, end_block - first_block};
}

void set_block_pointers(const Chunk& chunk, std::span<uint8_t*> pointers, std::span<const BlockRun> runs,
                        const Buffer& stored) {
  size_t offset = 0;
  for (const BlockRun& run : runs) {
    for (uint32_t block = 0; block < run.block_count; ++block, offset += get_stored_block_bytes(chunk)) {
      pointers[run.first_block + block] = stored.data() + offset;
    }
  }
  STREW_CHECK(offset == stored.size());
}

void run_schedule(const Chunk& chunk, const ClaySchedule& schedule, const Codeword& codeword,
                  const BlockPointers& blocks) {
  const size_t block_bytes = get_coded_block_bytes(chunk);
  const size_t symbol_bytes = codeword.block_count * block_bytes / kClayLayerCount;
  SymbolPointers symbols{};
  for (size_t index = 0; index < kFragmentCount; ++index) {
    for (size_t layer = 0; layer < kClayLayerCount; ++layer) {
      uint8_t* block = blocks[index][codeword.get_block(layer)];
      if (block != nullptr) symbols[index][layer] = block + layer * symbol_bytes % block_bytes;
    }
  }
  schedule.run(symbols, symbol_bytes);
}

void decode_remainder(const Chunk& chunk, BlockRun run, const BlockPointers& blocks, FragmentSet sources,
                      FragmentSet targets) {
  const BlockRun remainder = find_remainder(chunk, run);
  if (remainder.block_count == 0) return;
  StripePointers stripe{};
  for (size_t index = 0; index < kFragmentCount; ++index) stripe[index] = blocks[index][remainder.first_block];
  decode_reed_solomon(stripe, remainder.block_count * get_stored_block_bytes(chunk), sources, targets);
}

// Prefers two whole groups to the order of the candidates: the repair of the third group reads them anyway.
FragmentSet choose_base_sources(std::span<const uint8_t> candidates, FragmentSet readable) {
  for (size_t index = 0; index < kFragmentCount; index += kClayGroupSize) {
    if ((readable | get_clay_group(index)).all()) return ~get_clay_group(index);
  }
  FragmentSet sources;
  for (const uint8_t index : candidates) {
    if (readable[index] && sources.count() < kDataFragmentCount) sources.set(index);
  }
  return sources;
}

// Uses all readable fragments if that reads less than the whole codeword of 8 of them.
ClaySchedule make_schedule(const DecodePlan& plan, const Codeword& codeword, LayerSet layers) {
  ClaySchedule schedule(plan.readable, plan.targets, layers);
  size_t block_count = 0;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    block_count += codeword.find_blocks(schedule.get_source_layers(index)).count();
  }
  if (block_count < kDataFragmentCount * codeword.block_count || plan.readable == plan.base_sources) return schedule;
  return {plan.base_sources, plan.targets, layers};
}

// All chunks of a range have the same one. The result is valid until the next call.
const ClaySchedule& get_whole_schedule(const DecodePlan& plan, const Codeword& codeword) {
  constexpr size_t kMaxCachedCount = 64;
  thread_local std::map<std::array<uint64_t, 4>, ClaySchedule> schedules;
  const std::array<uint64_t, 4> key{plan.readable.to_ulong(), plan.base_sources.to_ulong(), plan.targets.to_ulong(),
                                    codeword.block_count};
  if (const auto entry = schedules.find(key); entry != schedules.end()) return entry->second;
  if (schedules.size() == kMaxCachedCount) schedules.clear();
  return schedules.emplace(key, make_schedule(plan, codeword, LayerSet().set())).first->second;
}

void visit_schedules(const DecodePlan& plan, auto visit) {
  const BlockMask target_blocks = to_block_mask({&plan.target_run, 1});
  for (const Codeword& codeword : list_codewords(plan.chunk)) {
    const LayerSet layers = codeword.find_layers(target_blocks);
    if (layers.all()) {
      visit(get_whole_schedule(plan, codeword), codeword);
    } else if (layers.any()) {
      visit(make_schedule(plan, codeword, layers), codeword);
    }
  }
}

class ClayCodec final : public ChunkCodec {
 public:
  void compute_parity(const Chunk& chunk, const StoredFragments& fragments) const override {
    const BlockRun whole = get_whole_fragment_run(chunk);
    BlockPointers blocks{};
    for (size_t index = 0; index < kFragmentCount; ++index)
      set_block_pointers(chunk, blocks[index], {&whole, 1}, fragments[index]);
    for (const Codeword& codeword : list_codewords(chunk))
      run_schedule(chunk, ClaySchedule::get_encoder(), codeword, blocks);
    decode_remainder(chunk, whole, blocks, kDataFragments, ~kDataFragments);
  }

  void choose_sources(std::span<const uint8_t> candidates, DecodePlan& plan) const override {
    for (const uint8_t index : candidates) plan.readable.set(index);
    plan.base_sources = choose_base_sources(candidates, plan.readable);

    BlockMasks masks;
    visit_schedules(plan, [&](const ClaySchedule& schedule, const Codeword& codeword) {
      for (size_t index = 0; index < kFragmentCount; ++index) {
        masks[index] |= codeword.find_blocks(schedule.get_source_layers(index));
      }
    });
    const BlockMask remainder = to_block_mask(std::array{find_remainder(plan.chunk, plan.target_run)});
    for (size_t index = 0; index < kFragmentCount; ++index) {
      if (plan.base_sources[index]) masks[index] |= remainder;
      plan.sources[index] = masks[index].any();
      plan.source_runs[index] = to_block_runs(masks[index]);
    }
  }

  void compute_targets(const DecodePlan& plan, const StoredFragments& inputs,
                       const StoredFragments& outputs) const override {
    BlockPointers blocks{};
    for (size_t index = 0; index < kFragmentCount; ++index) {
      if (plan.sources[index]) set_block_pointers(plan.chunk, blocks[index], plan.source_runs[index], inputs[index]);
      if (plan.targets[index]) set_block_pointers(plan.chunk, blocks[index], {&plan.target_run, 1}, outputs[index]);
    }
    visit_schedules(plan, [&](const ClaySchedule& schedule, const Codeword& codeword) {
      run_schedule(plan.chunk, schedule, codeword, blocks);
    });
    decode_remainder(plan.chunk, plan.target_run, blocks, plan.base_sources, plan.targets);
  }

  // A data fragment needs a quarter of each other fragment. A parity fragment needs every fourth symbol, which is in
  // more than a quarter of the blocks if a symbol is smaller than a block.
  uint32_t count_unchecked_repair_blocks(const Chunk& chunk) const override {
    constexpr size_t kSurvivorCount = kFragmentCount - 1;
    size_t block_count =
        kFragmentCount * kDataFragmentCount * find_remainder(chunk, get_whole_fragment_run(chunk)).block_count;
    for (const Codeword& codeword : list_codewords(chunk)) {
      block_count += kDataFragmentCount * kSurvivorCount * codeword.block_count / kClayGroupSize;
      block_count += kClayGroupSize * std::min(kSurvivorCount * kClayLayerCount / kClayGroupSize,
                                               kDataFragmentCount * codeword.block_count);
    }
    return block_count;
  }
};

}  // namespace

const ChunkCodec& get_clay_codec() {
  static const ClayCodec codec;
  return codec;
}

}  // namespace strew
