#include <gmock/gmock.h>

#include <random>
#include <set>

#include "chunk/codec/block_cipher.h"
#include "chunk/codec/chunk_codec.h"
#include "tests/unit/chunk/fake_cluster.h"

namespace strew {
namespace {

TEST(ChunkEncryption, CipherGivesItsKnownAnswer) { EXPECT_TRUE(run_cipher_self_test()); }

TEST(ChunkEncryption, EqualPlaintextGivesOtherCiphertextInEachBlockChunkVolumeAndKey) {
  const Buffer zeros = Buffer::allocate_zeroed(16 * kBlockBytes);
  std::set<std::string> units;
  for (const auto& [id, secret] : std::initializer_list<std::pair<ChunkId, Secret>>{{{0, VolumeId{1}, 1, 1}, {1}},
                                                                                    {{0, VolumeId{2}, 1, 1}, {1}},
                                                                                    {{0, VolumeId{1}, 2, 1}, {1}},
                                                                                    {{0, VolumeId{1}, 1, 2}, {1}},
                                                                                    {{0, VolumeId{1}, 1, 1}, {2}}}) {
    const Chunk chunk{id, 16};
    const StoredFragments fragments = get_codec(chunk.code).encode_chunk(chunk, {zeros}, DataKey(secret));
    BufferChain blocks;
    for (size_t index = 0; index < kDataFragmentCount; ++index) append_block_data(chunk, fragments[index], blocks);
    const Buffer ciphertext = flatten(blocks);
    for (size_t offset = 0; offset < ciphertext.size(); offset += 16) {
      ASSERT_TRUE(units.emplace(to_string_view(ciphertext.span().subspan(offset, 16))).second);
    }
  }
}

// A CRC of the plaintext, or any other value that does not depend on the key, would confirm a guess of the content.
TEST(ChunkEncryption, EveryStoredChecksumDependsOnTheKey) {
  const Chunk chunk{{0, VolumeId{1}, 1, 1}, kDataFragmentCount};
  const Buffer data = make_random_blocks(chunk.block_count, 1);
  const StoredFragments first = get_codec(chunk.code).encode_chunk(chunk, {data}, DataKey(Secret{1}));
  const StoredFragments second = get_codec(chunk.code).encode_chunk(chunk, {data}, DataKey(Secret{2}));
  for (size_t index = 0; index < kFragmentCount; ++index) {
    for (size_t offset = 0; offset < kStoredBlockBytes; offset += kChecksumBytes) {
      const Bytes word = first[index].span().subspan(offset, kChecksumBytes);
      if (std::ranges::count(word, 0) == kChecksumBytes) continue;
      ASSERT_FALSE(std::ranges::equal(word, second[index].span().subspan(offset, kChecksumBytes))) << offset;
    }
  }
}

// The runs are of encrypted and plaintext chunks, and some are skipped as a corrupt one is.
TEST(ChunkEncryption, DecryptionInPlaceKeepsEveryEarlierResult) {
  const DataKey key(Secret{1});
  DataKeyRing keys;
  ASSERT_TRUE(keys.add_key(key));
  const Buffer data = make_random_blocks(16 * kDataFragmentCount, 1);
  std::array chunks{Chunk{{0, VolumeId{1}, 1, 1}, 16 * kDataFragmentCount},
                    Chunk{{0, VolumeId{1}, 1, 2}, 16 * kDataFragmentCount}};
  chunks[1].format = ChunkFormat::kVersion2;
  const auto encode_first_fragment = [&](const Chunk& chunk) {
    return get_codec(chunk.code).encode_chunk(chunk, {data}, key)[0];
  };
  const std::array fragments{encode_first_fragment(chunks[0]), encode_first_fragment(chunks[1])};
  std::mt19937 random(1);
  for (int round = 0; round < 200; ++round) {
    std::vector<std::pair<size_t, uint32_t>> runs;  // The index of the chunk, and the first block.
    BufferChain stored;
    while (stored.size() < 6) {
      const auto [index, first_block] = runs.emplace_back(random() % 4 / 3, random() % 12);
      const size_t stride = get_stored_block_bytes(chunks[index]);
      stored.push_back(fragments[index].slice(first_block * stride, (1 + random() % 4) * stride));
    }
    const Buffer payload = flatten(stored);
    InPlaceDecryptor decryptor(payload, keys);
    BufferChain actual;
    BufferChain expected;
    for (size_t rank = 0, offset = 0; rank < runs.size(); offset += stored[rank++].size()) {
      if (random() % 5 == 0) continue;
      const auto [index, first_block] = runs[rank];
      ASSERT_TRUE(decryptor.append_plaintext(chunks[index], 0, first_block, payload.slice(offset, stored[rank].size()),
                                             actual));
      expected.push_back(data.slice(first_block * kBlockBytes, stored[rank].size() / kBlockBytes * kBlockBytes));
    }
    ASSERT_TRUE(std::ranges::equal(flatten(actual), flatten(expected))) << round;
  }
}

TEST(ChunkEncryption, ReadWithoutTheKeyIsUnavailableAndReportsNoDamage) {
  FakeCluster cluster;
  const Buffer data = make_random_blocks(31, 1);
  const Chunk chunk = cluster.write_completely(data);
  ASSERT_TRUE(chunk.is_encrypted());
  const DataKey other_key(Secret{2});
  const StoredFragments fragments = get_codec(chunk.code).encode_chunk(chunk, {data}, other_key);
  for (size_t index = 0; index < kFragmentCount; ++index) {
    cluster.nodes[index].fragments.at({chunk.id, index}) = fragments[index];
  }
  cluster.nodes[0].error = ErrorCode::kUnavailable;
  for (const auto& [first_block, block_count] : {std::pair(0, 1), std::pair(5, 1), std::pair(0, 31)}) {
    const Result<Buffer> blocks = cluster.read(chunk, first_block, block_count);
    ASSERT_TRUE(has_error(blocks, ErrorCode::kUnavailable));
    EXPECT_THAT(blocks.error().message,
                testing::HasSubstr(fmt::format("data key {:08x}", std::to_underlying(other_key.id))));
  }
  cluster.simulator.run_for(10s);
  EXPECT_TRUE(cluster.reports.empty());

  ASSERT_TRUE(cluster.view.get_data_keys().add_key(other_key));
  EXPECT_TRUE(std::ranges::equal(cluster.read(chunk, 0, 31).value(), data));
}

}  // namespace
}  // namespace strew
