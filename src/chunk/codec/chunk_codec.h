// Turns a chunk into stored fragments, and rebuilds lost ones. A codec has no state and does no I/O: it tells the
// caller which blocks to read, so no caller depends on the code.
//
// Every code is systematic: data fragment i holds blocks [i * n, (i + 1) * n) of the chunk, padded with zero blocks,
// where n is Chunk::get_fragment_blocks().
//
// Invariant: no decoded block is returned unchecked. Formats 2 and 3 have the writer's checksum of each. In format 1,
// one stored fragment is computed again from the decoded ones, and must match.
#pragma once

#include <array>
#include <span>

#include "chunk/codec/fragment_format.h"

namespace strew {

// The reads that rebuild the blocks target_run of each fragment in targets.
struct DecodePlan {
  Chunk chunk;
  FragmentSet targets;
  BlockRun target_run;
  FragmentSet sources;
  std::array<BlockRuns, kFragmentCount> source_runs;  // Ascending and disjoint. Empty outside sources.
  // Set only by the Clay codec, for decode_blocks: the candidates, and the 8 that it uses where more do not help.
  FragmentSet readable;
  FragmentSet base_sources;

  // Only in format 1: the source that is computed again.
  size_t check_index = 0;

  uint32_t count_source_blocks() const;
  // False if the check cannot detect that the writer stored wrong parity.
  bool is_check_independent() const {
    return chunk.format != ChunkFormat::kVersion1 || sources.count() > kDataFragmentCount;
  }
  // Chooses the parity source to leave out after a failed check.
  size_t choose_excluded_source(uint64_t random) const;
};

class ChunkCodec {
 public:
  virtual ~ChunkCodec() = default;

  // Returns the 12 stored fragments, each in its own allocation. data has chunk.block_count blocks, and each piece
  // holds whole blocks. key is unused if the chunk's format is not encrypted.
  StoredFragments encode_chunk(const Chunk& chunk, const BufferChain& data, const DataKey& key) const;
  // As encode_chunk, for the result of append_block_data and get_key_id.
  StoredFragments encode_stored_data(const Chunk& chunk, const BufferChain& data, DataKeyId key_id) const;

  // Chooses what to read. candidates are the distinct indexes of the readable fragments, the most preferred first;
  // targets among them are ignored. Returns kUnavailable if they do not suffice. A code may use all of them to read
  // fewer bytes, so list slow fragments only to reach 8. When a read fails, plan again without its fragment.
  // target_run is the whole fragment if a target is parity.
  Result<DecodePlan> plan_decode(const Chunk& chunk, std::span<const uint8_t> candidates, FragmentSet targets,
                                 BlockRun target_run) const;

  // Returns the stored form of plan.target_run for each target, or kCorrupt if it fails its check. inputs holds the
  // verified stored blocks of each source's runs, in order.
  Result<StoredFragments> decode_blocks(const DecodePlan& plan, const StoredFragments& inputs) const;

  // Returns the blocks read by 12 rebuilds, one of each fragment with all the others readable.
  uint32_t count_repair_blocks(const Chunk& chunk) const;

  // What each code defines. These functions use only the coded bytes of a stored block.
  virtual void compute_parity(const Chunk& chunk, const StoredFragments& fragments) const = 0;
  // Sets the plan's sources and their runs. candidates has 8 or more indexes, none of which is a target.
  virtual void choose_sources(std::span<const uint8_t> candidates, DecodePlan& plan) const = 0;
  virtual void compute_targets(const DecodePlan& plan, const StoredFragments& inputs,
                               const StoredFragments& outputs) const = 0;
  virtual uint32_t count_unchecked_repair_blocks(const Chunk& chunk) const = 0;
};

// Returns the code for a new chunk. A short one is Reed-Solomon whatever is configured.
Code choose_code(Code configured_code, const Chunk& chunk);

const ChunkCodec& get_codec(Code code);

}  // namespace strew
