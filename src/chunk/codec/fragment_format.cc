#include "chunk/codec/fragment_format.h"

#include <array>
#include <bit>
#include <boost/endian/arithmetic.hpp>
#include <boost/endian/conversion.hpp>
#include <cstring>

#include "chunk/codec/block_cipher.h"
#include "erasure/checksum.h"

namespace strew {
namespace {

// What every stored block of a chunk repeats after its coded bytes. Format 2 has only the digests, and format 1
// nothing.
struct SharedFields {
  std::array<boost::endian::little_uint32_t, kParityFragmentCount> digests{};
  boost::endian::little_uint64_t key_id = 0;
};
constexpr size_t kSharedFieldsOffset = kBlockBytes + kChecksumBytes;
static_assert(kSharedFieldsOffset + sizeof(SharedFields) + kChecksumBytes == kStoredBlockBytes);

size_t get_shared_field_bytes(const Chunk& chunk) {
  return get_stored_block_bytes(chunk) - get_coded_block_bytes(chunk) - kChecksumBytes;
}

void store_shared_fields(const Chunk& chunk, const SharedFields& fields, uint8_t* block) {
  std::memcpy(block + kSharedFieldsOffset, &fields, get_shared_field_bytes(chunk));
}

BlockTweak make_tweak(const Chunk& chunk, size_t fragment_index, uint32_t block_index) {
  return {chunk.id.get_serial(), std::to_underlying(chunk.id.volume),
          static_cast<uint32_t>(fragment_index * chunk.get_fragment_blocks() + block_index)};
}

// The one pass over a block's data. All of its checksums derive from the result.
uint32_t hash_block_data(const Chunk& chunk, size_t fragment_index, uint32_t block_index, const uint8_t* block) {
  const std::array<boost::endian::little_uint32_t, 7> identity = {std::to_underlying(chunk.format),
                                                                  chunk.id.position,
                                                                  std::to_underlying(chunk.id.volume),
                                                                  chunk.id.epoch,
                                                                  chunk.id.sequence,
                                                                  static_cast<uint32_t>(fragment_index),
                                                                  block_index};
  const uint32_t seed = compute_checksum({reinterpret_cast<const uint8_t*>(identity.data()), sizeof(identity)});
  return compute_checksum({block, kBlockBytes}, seed);
}

// A CRC is linear like the code, so without the multiplication the XOR of three valid blocks could be valid too.
uint32_t to_content_checksum(uint32_t data_hash) { return data_hash * 0x9e3779b1U; }

uint32_t to_block_checksum(const Chunk& chunk, uint32_t data_hash, const uint8_t* block) {
  return compute_checksum({block + kBlockBytes, block + get_stored_block_bytes(chunk) - kChecksumBytes}, data_hash);
}

void store_block_checksum(const Chunk& chunk, uint32_t data_hash, uint8_t* block) {
  boost::endian::store_little_u32(block + get_stored_block_bytes(chunk) - kChecksumBytes,
                                  to_block_checksum(chunk, data_hash, block));
}

uint32_t extend_digest(uint32_t digest, uint32_t data_hash, const uint8_t* block) {
  return compute_checksum({block + kBlockBytes, kChecksumBytes}, digest + data_hash);
}

// Takes the bitwise majority of three sources, so that a bit that flips in one of their buffers is not stored.
SharedFields load_shared_fields(const Chunk& chunk, const StoredFragments& sources) {
  absl::InlinedVector<const uint8_t*, 3> copies;
  for (const Buffer& source : sources) {
    if (!source.empty() && copies.size() < 3) copies.push_back(source.data() + kSharedFieldsOffset);
  }
  STREW_CHECK(copies.size() == 3);
  std::array<uint8_t, sizeof(SharedFields)> bytes{};
  for (size_t index = 0; index < get_shared_field_bytes(chunk); ++index) {
    bytes[index] = (copies[0][index] & copies[1][index]) | ((copies[0][index] | copies[1][index]) & copies[2][index]);
  }
  return std::bit_cast<SharedFields>(bytes);
}

Result<> decrypt_stored_blocks(const Chunk& chunk, size_t fragment_index, uint32_t first_block, Bytes stored,
                               const DataKeyRing& keys, uint8_t* output) {
  std::optional<BlockCipher> cipher;
  DataKeyId cipher_key_id{};
  for (uint32_t index = 0; index < stored.size() / kStoredBlockBytes; ++index) {
    const Bytes block = stored.subspan(index * kStoredBlockBytes, kStoredBlockBytes);
    if (const DataKeyId key_id = get_key_id(chunk, block); !cipher || key_id != cipher_key_id) {
      ASSIGN_OR_RETURN(const DataKey* key, keys.get_key(key_id));
      cipher.emplace(*key, CipherDomain::kChunk);
      cipher_key_id = key_id;
    }
    cipher->decrypt_blocks(make_tweak(chunk, fragment_index, first_block + index), block.first(kBlockBytes),
                           output + index * kBlockBytes);
  }
  return {};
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

// Each block is hashed while the cipher's output is in the cache. Until the fragments are sealed, the hash is kept
// where the block's checksum belongs.
StoredFragments fill_data_fragments(const Chunk& chunk, const BufferChain& data, const DataKey* key) {
  static constexpr std::array<uint8_t, kBlockBytes> kZeros{};
  StoredFragments fragments;
  for (Buffer& fragment : fragments) fragment = Buffer::allocate(get_stored_fragment_bytes(chunk));
  const uint32_t fragment_blocks = chunk.get_fragment_blocks();
  const size_t stride = get_stored_block_bytes(chunk);
  uint32_t count = 0;
  std::optional<BlockCipher> cipher;
  if (key != nullptr) cipher.emplace(*key, CipherDomain::kChunk);
  const auto append_block = [&](const uint8_t* source) {
    const auto [fragment_index, block_index] = std::pair(count / fragment_blocks, count % fragment_blocks);
    uint8_t* block = fragments[fragment_index].data() + block_index * stride;
    if (cipher && count < chunk.block_count) {
      cipher->encrypt_blocks(make_tweak(chunk, fragment_index, block_index), {source, kBlockBytes}, block);
    } else {
      std::memcpy(block, source, kBlockBytes);
    }
    const uint32_t data_hash = hash_block_data(chunk, fragment_index, block_index, block);
    boost::endian::store_little_u32(block + kBlockBytes, to_content_checksum(data_hash));
    boost::endian::store_little_u32(block + stride - kChecksumBytes, data_hash);
    ++count;
  };
  STREW_CHECK(get_total_size(data) == chunk.block_count * kBlockBytes);
  for (const Buffer& piece : data) {
    STREW_CHECK(piece.size() % kBlockBytes == 0);
    for (size_t offset = 0; offset < piece.size(); offset += kBlockBytes) append_block(piece.data() + offset);
  }
  while (count < kDataFragmentCount * fragment_blocks) append_block(kZeros.data());
  return fragments;
}

void seal_encoded_fragments(const Chunk& chunk, const StoredFragments& fragments, DataKeyId key_id) {
  STREW_CHECK(chunk.is_encrypted() == (key_id != DataKeyId{}));
  const size_t stride = get_stored_block_bytes(chunk);
  SharedFields fields{.key_id = std::to_underlying(key_id)};
  for (size_t parity = 0; parity < kParityFragmentCount; ++parity) {
    uint8_t* block = fragments[kDataFragmentCount + parity].data();
    for (uint32_t block_index = 0; block_index < chunk.get_fragment_blocks(); ++block_index, block += stride) {
      const uint32_t data_hash = hash_block_data(chunk, kDataFragmentCount + parity, block_index, block);
      boost::endian::store_little_u32(block + stride - kChecksumBytes, data_hash);
      fields.digests[parity] = extend_digest(fields.digests[parity], data_hash, block);
    }
  }
  for (const Buffer& fragment : fragments) {
    for (uint8_t* block = fragment.begin(); block != fragment.end(); block += stride) {
      store_shared_fields(chunk, fields, block);
      store_block_checksum(chunk, boost::endian::load_little_u32(block + stride - kChecksumBytes), block);
    }
  }
}

// One pass over the data serves the check and the new checksum, so a later change of a block fails that checksum.
Result<> seal_decoded_blocks(const Chunk& chunk, size_t fragment_index, uint32_t first_block, MutableBytes stored,
                             const StoredFragments& sources) {
  const bool is_data = kDataFragments[fragment_index];
  STREW_CHECK(is_data || stored.size() == get_stored_fragment_bytes(chunk));
  const SharedFields fields = load_shared_fields(chunk, sources);
  uint32_t digest = 0;
  uint32_t block_index = first_block;
  for (uint8_t* block = stored.data(); block != stored.data() + stored.size();
       block += get_stored_block_bytes(chunk), ++block_index) {
    const uint32_t data_hash = hash_block_data(chunk, fragment_index, block_index, block);
    if (is_data && boost::endian::load_little_u32(block + kBlockBytes) != to_content_checksum(data_hash)) {
      return make_error(ErrorCode::kCorrupt, "decoded block {} of fragment {} fails its writer's checksum", block_index,
                        fragment_index);
    }
    if (!is_data) digest = extend_digest(digest, data_hash, block);
    store_shared_fields(chunk, fields, block);
    store_block_checksum(chunk, data_hash, block);
  }
  if (is_data || digest == fields.digests[fragment_index - kDataFragmentCount]) return {};
  return make_error(ErrorCode::kCorrupt, "decoded fragment {} fails its writer's digest", fragment_index);
}

void write_block_checksums(const Chunk& chunk, size_t fragment_index, uint32_t first_block, MutableBytes stored) {
  const size_t stride = get_stored_block_bytes(chunk);
  STREW_CHECK(stored.size() % stride == 0);
  for (uint8_t* block = stored.data(); block != stored.data() + stored.size(); block += stride) {
    store_block_checksum(chunk, hash_block_data(chunk, fragment_index, first_block++, block), block);
  }
}

Result<> verify_stored_blocks(const Chunk& chunk, size_t fragment_index, std::span<const BlockRun> runs, Bytes stored) {
  const size_t stride = get_stored_block_bytes(chunk);
  const size_t expected_bytes = count_blocks(runs) * stride;
  if (stored.size() != expected_bytes) {
    return make_error(ErrorCode::kCorrupt, "fragment {} has {} bytes, expected {}", fragment_index, stored.size(),
                      expected_bytes);
  }
  const uint8_t* block = stored.data();
  for (const BlockRun& run : runs) {
    for (uint32_t index = run.first_block; index < run.first_block + run.block_count; ++index) {
      if (boost::endian::load_little_u32(block + stride - kChecksumBytes) !=
          to_block_checksum(chunk, hash_block_data(chunk, fragment_index, index, block), block)) {
        return make_error(ErrorCode::kCorrupt, "block {} of fragment {} fails its checksum", index, fragment_index);
      }
      block += stride;
    }
  }
  return {};
}

Result<> verify_stored_fragment(const Chunk& chunk, size_t fragment_index, Bytes stored) {
  return verify_stored_blocks(chunk, fragment_index, std::array{get_whole_fragment_run(chunk)}, stored);
}

DataKeyId get_key_id(const Chunk& chunk, Bytes stored) {
  if (!chunk.is_encrypted()) return {};
  STREW_CHECK(stored.size() >= kStoredBlockBytes);
  return DataKeyId{
      boost::endian::load_little_u32(stored.data() + kSharedFieldsOffset + offsetof(SharedFields, key_id))};
}

Result<> append_plaintext(const Chunk& chunk, size_t fragment_index, uint32_t first_block, const Buffer& stored,
                          const DataKeyRing& keys, BufferChain& blocks) {
  STREW_CHECK(kDataFragments[fragment_index]);
  if (!chunk.is_encrypted()) {
    append_block_data(chunk, stored, blocks);
    return {};
  }
  Buffer plaintext = Buffer::allocate(stored.size() / kStoredBlockBytes * kBlockBytes);
  RETURN_IF_ERROR(decrypt_stored_blocks(chunk, fragment_index, first_block, stored.span(), keys, plaintext.data()));
  blocks.push_back(std::move(plaintext));
  return {};
}

// A stored block is longer than its plaintext, so once one output ends before its input, all later ones do.
Result<> InPlaceDecryptor::append_plaintext(const Chunk& chunk, size_t fragment_index, uint32_t first_block,
                                            const Buffer& stored, BufferChain& blocks) {
  const size_t offset = stored.data() - payload_.data();
  STREW_CHECK(used_bytes_ <= offset && offset + stored.size() <= payload_.size());
  if (!chunk.is_encrypted()) {
    used_bytes_ = offset + stored.size();
    return strew::append_plaintext(chunk, fragment_index, first_block, stored, keys_, blocks);
  }
  Bytes remaining = stored.span();
  if (used_bytes_ + kBlockBytes > offset) {
    RETURN_IF_ERROR(strew::append_plaintext(chunk, fragment_index, first_block++, stored.slice(0, kStoredBlockBytes),
                                            keys_, blocks));
    remaining = remaining.subspan(kStoredBlockBytes);
  }
  if (remaining.empty()) return {};
  Buffer plaintext = payload_.slice(used_bytes_, remaining.size() / kStoredBlockBytes * kBlockBytes);
  used_bytes_ += plaintext.size();
  RETURN_IF_ERROR(decrypt_stored_blocks(chunk, fragment_index, first_block, remaining, keys_, plaintext.data()));
  blocks.push_back(std::move(plaintext));
  return {};
}

void append_block_data(const Chunk& chunk, const Buffer& stored, BufferChain& blocks) {
  for (size_t offset = 0; offset < stored.size(); offset += get_stored_block_bytes(chunk)) {
    blocks.push_back(stored.slice(offset, kBlockBytes));
  }
}

}  // namespace strew
