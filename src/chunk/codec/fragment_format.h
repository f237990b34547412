// The stored form of a fragment (docs/formats/chunk.md): its blocks in order, each followed by its checksum.
//
// The same bytes are on the wire and on the disk. The checksum covers the block's identity, so a block of another
// chunk, fragment or offset fails it.
#pragma once

#include <absl/container/inlined_vector.h>

#include <bitset>
#include <cstdint>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "protocol/chunk.h"

namespace strew {

inline constexpr size_t kStoredBlockBytes = kBlockBytes + sizeof(uint32_t);

// Consecutive blocks of one fragment.
struct BlockRun {
  uint32_t first_block = 0;
  uint32_t block_count = 0;

  bool operator==(const BlockRun&) const = default;
};
using BlockRuns = absl::InlinedVector<BlockRun, 1>;
using BlockMask = std::bitset<kMaxFragmentBlocks>;

size_t count_blocks(std::span<const BlockRun> runs);
BlockMask to_block_mask(std::span<const BlockRun> runs);
// Returns the fewest runs, in ascending order.
BlockRuns to_block_runs(BlockMask mask);

inline size_t get_stored_fragment_bytes(const Chunk& chunk) { return chunk.get_fragment_blocks() * kStoredBlockBytes; }
inline BlockRun get_whole_fragment_run(const Chunk& chunk) { return {0, chunk.get_fragment_blocks()}; }

// Returns the address of each block. Each piece of data holds whole blocks.
std::vector<const uint8_t*> list_blocks(const BufferChain& data);
// Copies blocks from first_block into the stored form, with zeros for those past the end. Writes no checksums.
void copy_blocks(std::span<const uint8_t* const> blocks, size_t first_block, uint32_t block_count, uint8_t* stored);

// Writes the checksum of each stored block. stored holds whole stored blocks, the first of which is first_block.
void write_block_checksums(const ChunkId& id, size_t fragment_index, uint32_t first_block, MutableBytes stored);

// Returns kCorrupt unless stored is exactly the blocks of the runs, in order, with valid checksums.
Result<> verify_stored_blocks(const ChunkId& id, size_t fragment_index, std::span<const BlockRun> runs, Bytes stored);
// As verify_stored_blocks, for a whole fragment.
Result<> verify_stored_fragment(const Chunk& chunk, size_t fragment_index, Bytes stored);

// Appends the data of each stored block to blocks, without copying.
void append_block_data(const Buffer& stored, BufferChain& blocks);

}  // namespace strew
