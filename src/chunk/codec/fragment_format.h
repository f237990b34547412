// The stored form of a fragment (docs/formats/chunk.md): its blocks in order, each followed by checksums.
//
// The same bytes are on the wire and on the disk. The checksum covers the block's identity, so a block of another
// chunk, fragment or offset fails it. All checksums are of the ciphertext, so only encoding and append_plaintext need
// the data key.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <bitset>
#include <cstdint>
#include <span>

#include "base/buffer.h"
#include "protocol/chunk.h"
#include "protocol/data_key.h"

namespace strew {

inline constexpr size_t kChecksumBytes = sizeof(uint32_t);
// The ID of the data key, and 4 zeros that make a stored block a multiple of 32 bytes.
inline constexpr size_t kKeyFieldBytes = 8;
// In the current format: the ciphertext, its content checksum, the parity fragments' digests, the key field, and the
// block's checksum.
inline constexpr size_t kStoredBlockBytes = kBlockBytes + (kParityFragmentCount + 2) * kChecksumBytes + kKeyFieldBytes;

inline size_t get_stored_block_bytes(const Chunk& chunk) {
  if (chunk.format == ChunkFormat::kVersion1) return kBlockBytes + kChecksumBytes;
  return chunk.is_encrypted() ? kStoredBlockBytes : kStoredBlockBytes - kKeyFieldBytes;
}
// The prefix of a stored block that the parity covers.
inline size_t get_coded_block_bytes(const Chunk& chunk) {
  return chunk.format == ChunkFormat::kVersion1 ? kBlockBytes : kBlockBytes + kChecksumBytes;
}

// Stored blocks by fragment index. Fragments that a call does not use are empty.
using StoredFragments = std::array<Buffer, kFragmentCount>;

// Consecutive blocks of one fragment.
struct BlockRun {
  uint32_t first_block = 0;
  uint32_t block_count = 0;

  bool operator==(const BlockRun&) const = default;
};
using BlockRuns = absl::InlinedVector<BlockRun, 1>;
using BlockMask = std::bitset<kMaxFragmentBlocks>;

size_t count_blocks(std::span<const BlockRun> runs);
// From the first block of ascending runs to their last.
inline BlockRun get_covering_run(std::span<const BlockRun> runs) {
  return {runs.front().first_block, runs.back().first_block + runs.back().block_count - runs.front().first_block};
}
BlockMask to_block_mask(std::span<const BlockRun> runs);
// Returns the fewest runs, in ascending order.
BlockRuns to_block_runs(BlockMask mask);

inline size_t get_stored_fragment_bytes(const Chunk& chunk) {
  return chunk.get_fragment_blocks() * get_stored_block_bytes(chunk);
}
inline BlockRun get_whole_fragment_run(const Chunk& chunk) { return {0, chunk.get_fragment_blocks()}; }

// Returns 12 fragments, of which only the coded bytes of the data fragments are set. Each piece of data holds
// whole blocks. They are encrypted if there is a key, and otherwise copied.
StoredFragments fill_data_fragments(const Chunk& chunk, const BufferChain& data, const DataKey* key);
// Completes 12 fragments whose coded bytes are set.
void seal_encoded_fragments(const Chunk& chunk, const StoredFragments& fragments, DataKeyId key_id);

// Completes blocks of format 2 or later whose coded bytes were decoded from sources. Returns kCorrupt unless they
// match the writer's checksums. Requires 3 or more sources, and that a parity fragment is whole.
Result<> seal_decoded_blocks(const Chunk& chunk, size_t fragment_index, uint32_t first_block, MutableBytes stored,
                             const StoredFragments& sources);

// Writes the last checksum of each block. stored holds whole stored blocks, the first of which is first_block.
void write_block_checksums(const Chunk& chunk, size_t fragment_index, uint32_t first_block, MutableBytes stored);

// Returns kCorrupt unless stored is exactly the blocks of the runs, in order, with valid checksums.
Result<> verify_stored_blocks(const Chunk& chunk, size_t fragment_index, std::span<const BlockRun> runs, Bytes stored);
// As verify_stored_blocks, for a whole fragment.
Result<> verify_stored_fragment(const Chunk& chunk, size_t fragment_index, Bytes stored);

// Returns the key of the first stored block, or 0 if the chunk is not encrypted.
DataKeyId get_key_id(const Chunk& chunk, Bytes stored);

// Appends the client's data of verified stored blocks of a data fragment, the first of which is first_block. Returns
// kUnavailable if keys lacks their key.
Result<> append_plaintext(const Chunk& chunk, size_t fragment_index, uint32_t first_block, const Buffer& stored,
                          const DataKeyRing& keys, BufferChain& blocks);

// Decrypts the runs of one reply into the memory of the stored blocks before them, which the verification has just
// brought into the cache. Only a block without such memory gets a buffer of its own.
class InPlaceDecryptor {
 public:
  // Nothing else may use the bytes of payload that precede a run once that is appended.
  InPlaceDecryptor(Buffer payload, const DataKeyRing& keys) : payload_(std::move(payload)), keys_(keys) {}

  // As the function above. stored is a slice of the payload that follows those of earlier calls.
  Result<> append_plaintext(const Chunk& chunk, size_t fragment_index, uint32_t first_block, const Buffer& stored,
                            BufferChain& blocks);

 private:
  const Buffer payload_;
  const DataKeyRing& keys_;
  size_t used_bytes_ = 0;  // The prefix of payload_ that may hold results.
};

// Appends the data of each stored block to blocks as it is stored, without copying.
void append_block_data(const Chunk& chunk, const Buffer& stored, BufferChain& blocks);

}  // namespace strew
