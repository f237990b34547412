#include "chunk/codec/fragment_format.h"

#include <array>
#include <boost/endian/arithmetic.hpp>
#include <boost/endian/conversion.hpp>
#include <cstring>

#include "erasure/checksum.h"

namespace strew {
namespace {

// Checksummed before each block, so that a block of another version of this format never verifies.
constexpr uint32_t kFragmentFormatVersion = 1;

uint32_t compute_block_checksum(const ChunkId& id, size_t fragment_index, uint32_t block_index, const uint8_t* block) {
  const std::array<boost::endian::little_uint32_t, 7> identity = {kFragmentFormatVersion,
                                                                  id.position,
                                                                  std::to_underlying(id.volume),
                                                                  id.epoch,
                                                                  id.sequence,
                                                                  static_cast<uint32_t>(fragment_index),
                                                                  block_index};
  const uint32_t seed = compute_checksum({reinterpret_cast<const uint8_t*>(identity.data()), sizeof(identity)});
  return compute_checksum({block, kBlockBytes}, seed);
}

}  // namespace

size_t count_blocks(std::span<const BlockRun> runs) {
  size_t block_count = 0;
  for (const BlockRun& run : runs) block_count += run.block_count;
  return block_count;
}

BlockMask to_block_mask(std::span<const BlockRun> runs) {
  BlockMask mask;
  for (const BlockRun& run : runs) mask |= ~BlockMask() >> (kMaxFragmentBlocks - run.block_count) << run.first_block;
  return mask;
}

BlockRuns to_block_runs(BlockMask mask) {
  BlockRuns runs;
  for (uint32_t block = 0; block < kMaxFragmentBlocks && mask.any(); ++block) {
    if (!mask[block]) continue;
    mask.reset(block);
    if (runs.empty() || runs.back().first_block + runs.back().block_count != block) runs.push_back({block, 0});
    ++runs.back().block_count;
  }
  return runs;
}

std::vector<const uint8_t*> list_blocks(const BufferChain& data) {
  std::vector<const uint8_t*> blocks;
  for (const Buffer& piece : data) {
    STREW_CHECK(piece.size() % kBlockBytes == 0);
    for (size_t offset = 0; offset < piece.size(); offset += kBlockBytes) blocks.push_back(piece.data() + offset);
  }
  return blocks;
}

void copy_blocks(std::span<const uint8_t* const> blocks, size_t first_block, uint32_t block_count, uint8_t* stored) {
  for (size_t block = first_block; block < first_block + block_count; ++block, stored += kStoredBlockBytes) {
    if (block < blocks.size()) {
      std::memcpy(stored, blocks[block], kBlockBytes);
    } else {
      std::memset(stored, 0, kBlockBytes);
    }
  }
}

void write_block_checksums(const ChunkId& id, size_t fragment_index, uint32_t first_block, MutableBytes stored) {
  STREW_CHECK(stored.size() % kStoredBlockBytes == 0);
  uint32_t block_index = first_block;
  for (size_t offset = 0; offset < stored.size(); offset += kStoredBlockBytes) {
    uint8_t* block = stored.data() + offset;
    boost::endian::store_little_u32(block + kBlockBytes,
                                    compute_block_checksum(id, fragment_index, block_index++, block));
  }
}

Result<> verify_stored_blocks(const ChunkId& id, size_t fragment_index, std::span<const BlockRun> runs, Bytes stored) {
  const size_t expected_bytes = count_blocks(runs) * kStoredBlockBytes;
  if (stored.size() != expected_bytes) {
    return make_error(ErrorCode::kCorrupt, "fragment {} has {} bytes, expected {}", fragment_index, stored.size(),
                      expected_bytes);
  }
  const uint8_t* block = stored.data();
  for (const BlockRun& run : runs) {
    for (uint32_t index = run.first_block; index < run.first_block + run.block_count; ++index) {
      if (boost::endian::load_little_u32(block + kBlockBytes) !=
          compute_block_checksum(id, fragment_index, index, block)) {
        return make_error(ErrorCode::kCorrupt, "block {} of fragment {} fails its checksum", index, fragment_index);
      }
      block += kStoredBlockBytes;
    }
  }
  return {};
}

Result<> verify_stored_fragment(const Chunk& chunk, size_t fragment_index, Bytes stored) {
  return verify_stored_blocks(chunk.id, fragment_index, std::array{get_whole_fragment_run(chunk)}, stored);
}

void append_block_data(const Buffer& stored, BufferChain& blocks) {
  for (size_t offset = 0; offset < stored.size(); offset += kStoredBlockBytes) {
    blocks.push_back(stored.slice(offset, kBlockBytes));
  }
}

}  // namespace strew
