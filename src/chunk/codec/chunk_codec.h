// Turns a chunk into stored fragments, and rebuilds lost ones. A codec has no state and does no I/O: it tells the
// caller which blocks to read, so no caller depends on the code.
//
// Every code is systematic: data fragment i holds blocks [i * n, (i + 1) * n) of the chunk, padded with zero blocks,
// where n is Chunk::get_fragment_blocks().
#pragma once

#include <array>
#include <span>

#include "chunk/codec/fragment_format.h"

namespace strew {

// Stored blocks by fragment index. Fragments that a call does not use are empty.
using StoredFragments = std::array<Buffer, kFragmentCount>;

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

  uint32_t count_source_blocks() const;
};

class ChunkCodec {
 public:
  virtual ~ChunkCodec() = default;

  // Returns the 12 stored fragments, each in its own allocation. data has chunk.block_count blocks, and each piece
  // holds whole blocks.
  virtual StoredFragments encode_chunk(const Chunk& chunk, const BufferChain& data) const = 0;

  // Chooses what to read. candidates are the distinct indexes of the readable fragments, the most preferred first;
  // targets among them are ignored. Returns kUnavailable if they do not suffice. A code may use all of them to read
  // fewer bytes, so list slow fragments only to reach 8. When a read fails, plan again without its fragment.
  virtual Result<DecodePlan> plan_decode(const Chunk& chunk, std::span<const uint8_t> candidates, FragmentSet targets,
                                         BlockRun target_run) const = 0;

  // Returns the stored form of plan.target_run for each target. inputs holds the verified stored blocks of each
  // source's runs, in order.
  virtual StoredFragments decode_blocks(const DecodePlan& plan, const StoredFragments& inputs) const = 0;

  // Returns the blocks read by 12 rebuilds, one of each fragment with all the others readable.
  virtual uint32_t count_repair_blocks(const Chunk& chunk) const = 0;

 protected:
  static std::unexpected<Error> make_too_few_sources_error(FragmentSet readable);
};

// Returns the code for a new chunk. A short one is Reed-Solomon whatever is configured.
Code choose_code(Code configured_code, const Chunk& chunk);

const ChunkCodec& get_codec(Code code);

}  // namespace strew
