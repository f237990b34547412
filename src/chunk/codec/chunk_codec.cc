#include "chunk/codec/chunk_codec.h"

#include <algorithm>

#include "chunk/codec/clay_codec.h"
#include "chunk/codec/reed_solomon_codec.h"

namespace strew {
namespace {

using Indexes = absl::InlinedVector<uint8_t, kFragmentCount>;

StoredFragments complete_fragments(const ChunkCodec& codec, const Chunk& chunk, StoredFragments fragments,
                                   DataKeyId key_id) {
  codec.compute_parity(chunk, fragments);
  seal_encoded_fragments(chunk, fragments, key_id);
  return fragments;
}

// Whole fragments are aligned, so that a disk takes them without a copy.
StoredFragments compute_outputs(const ChunkCodec& codec, const DecodePlan& plan, const StoredFragments& inputs) {
  StoredFragments outputs;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (!plan.targets[index]) continue;
    outputs[index] = Buffer::allocate_aligned(plan.target_run.block_count * get_stored_block_bytes(plan.chunk));
  }
  codec.compute_targets(plan, inputs, outputs);
  return outputs;
}

// Returns blocks that contain target_run, and that any 8 fragments determine in the other 4.
BlockRun get_stripe_run(const DecodePlan& plan) {
  return plan.chunk.code == Code::kClay ? get_whole_fragment_run(plan.chunk) : plan.target_run;
}

// Sets the stripe run of the targets in fragments, from that of the 8 sources.
void compute_stripe(const ChunkCodec& codec, const DecodePlan& checked_plan, FragmentSet sources, FragmentSet targets,
                    StoredFragments& fragments) {
  DecodePlan plan{.chunk = checked_plan.chunk, .targets = targets, .target_run = get_stripe_run(checked_plan)};
  Indexes candidates;
  for (uint8_t index = 0; index < kFragmentCount; ++index) {
    if (sources[index]) candidates.push_back(index);
  }
  codec.choose_sources(candidates, plan);
  const StoredFragments outputs = compute_outputs(codec, plan, fragments);
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (!targets[index]) continue;
    fragments[index] = outputs[index];
    write_block_checksums(plan.chunk, index, plan.target_run.first_block, fragments[index].span());
  }
}

// Two stripes that agree in 7 fragments differ in all the others. So a wrong target gives a wrong check fragment,
// unless that fragment was itself a wrong source of the target, which the last verification covers as far as it can.
Result<StoredFragments> decode_format_1(const ChunkCodec& codec, const DecodePlan& plan,
                                        const StoredFragments& inputs) {
  const FragmentSet checked = FragmentSet().set(plan.check_index);
  StoredFragments fragments = inputs;
  compute_stripe(codec, plan, plan.is_check_independent() ? plan.sources & ~checked : plan.sources, plan.targets,
                 fragments);
  FragmentSet check_sources = plan.targets;
  for (size_t index = 0; check_sources.count() < kDataFragmentCount; ++index) {
    if (plan.sources[index] && !checked[index]) check_sources.set(index);
  }
  compute_stripe(codec, plan, check_sources, checked, fragments);
  if (!std::ranges::equal(fragments[plan.check_index], inputs[plan.check_index])) {
    return make_error(ErrorCode::kCorrupt, "the decoded fragments {:#05x} disagree with fragment {}",
                      plan.targets.to_ulong(), plan.check_index);
  }
  const size_t stride = get_stored_block_bytes(plan.chunk);
  const size_t offset = (plan.target_run.first_block - get_stripe_run(plan).first_block) * stride;
  StoredFragments outputs;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    RETURN_IF_ERROR(verify_stored_blocks(plan.chunk, index, plan.source_runs[index], inputs[index].span()));
    if (plan.targets[index]) outputs[index] = fragments[index].slice(offset, plan.target_run.block_count * stride);
  }
  return outputs;
}

}  // namespace

uint32_t DecodePlan::count_source_blocks() const {
  uint32_t block_count = 0;
  for (const BlockRuns& runs : source_runs) block_count += count_blocks(runs);
  return block_count;
}

size_t DecodePlan::choose_excluded_source(uint64_t random) const {
  const FragmentSet parity = sources & ~kDataFragments;
  absl::InlinedVector<size_t, kFragmentCount> indexes;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if ((parity.any() ? parity : sources)[index]) indexes.push_back(index);
  }
  return indexes[random % indexes.size()];
}

StoredFragments ChunkCodec::encode_chunk(const Chunk& chunk, const BufferChain& data, const DataKey& key) const {
  if (!chunk.is_encrypted()) return encode_stored_data(chunk, data, {});
  return complete_fragments(*this, chunk, fill_data_fragments(chunk, data, &key), key.id);
}

StoredFragments ChunkCodec::encode_stored_data(const Chunk& chunk, const BufferChain& data, DataKeyId key_id) const {
  return complete_fragments(*this, chunk, fill_data_fragments(chunk, data, nullptr), key_id);
}

Result<DecodePlan> ChunkCodec::plan_decode(const Chunk& chunk, std::span<const uint8_t> candidates, FragmentSet targets,
                                           BlockRun target_run) const {
  Indexes readable;
  std::ranges::copy_if(candidates, std::back_inserter(readable), [&](uint8_t index) { return !targets[index]; });
  if (readable.size() < kDataFragmentCount) {
    return make_error(ErrorCode::kUnavailable, "{} fragments are readable, and decoding needs {}", readable.size(),
                      kDataFragmentCount);
  }
  DecodePlan plan{.chunk = chunk, .targets = targets, .target_run = target_run};
  if (chunk.format != ChunkFormat::kVersion1) {
    choose_sources(readable, plan);
    return plan;
  }
  readable.resize(std::min(readable.size(), kDataFragmentCount + 1));
  for (const uint8_t index : readable) {
    plan.sources.set(index);
    plan.source_runs[index] = {get_stripe_run(plan)};
  }
  plan.check_index = readable.back();
  return plan;
}

Result<StoredFragments> ChunkCodec::decode_blocks(const DecodePlan& plan, const StoredFragments& inputs) const {
  for (size_t index = 0; index < kFragmentCount; ++index) {
    STREW_CHECK(inputs[index].size() == count_blocks(plan.source_runs[index]) * get_stored_block_bytes(plan.chunk));
  }
  if (plan.chunk.format == ChunkFormat::kVersion1) return decode_format_1(*this, plan, inputs);
  StoredFragments outputs = compute_outputs(*this, plan, inputs);
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (!plan.targets[index]) continue;
    RETURN_IF_ERROR(seal_decoded_blocks(plan.chunk, index, plan.target_run.first_block, outputs[index].span(), inputs));
  }
  return outputs;
}

uint32_t ChunkCodec::count_repair_blocks(const Chunk& chunk) const {
  if (chunk.format != ChunkFormat::kVersion1) return count_unchecked_repair_blocks(chunk);
  return kFragmentCount * (kDataFragmentCount + 1) * chunk.get_fragment_blocks();
}

Code choose_code(Code configured_code, const Chunk& chunk) {
  return chunk.get_fragment_blocks() < kMinClayFragmentBlocks ? Code::kReedSolomon : configured_code;
}

const ChunkCodec& get_codec(Code code) {
  switch (code) {
    case Code::kReedSolomon:
      return get_reed_solomon_codec();
    case Code::kClay:
      return get_clay_codec();
  }
  abort_on_violation("code is a known Code");
}

}  // namespace strew
