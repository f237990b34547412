#include <gtest/gtest.h>

#include <boost/endian/conversion.hpp>
#include <random>

#include "chunk/codec/chunk_codec.h"
#include "chunk/read/fetched_blocks.h"
#include "erasure/checksum.h"
#include "tests/unit/chunk/fake_cluster.h"

namespace strew {
namespace {

constexpr ChunkId kId{.position = 5, .volume = VolumeId{2}, .epoch = 3, .sequence = 4};

class CodecTest : public testing::TestWithParam<std::tuple<Code, ChunkFormat>> {
 protected:
  static Chunk make_chunk(uint16_t block_count) {
    return {kId, block_count, std::get<Code>(GetParam()), std::get<ChunkFormat>(GetParam())};
  }

  void encode(uint16_t block_count) {
    chunk = make_chunk(block_count);
    data = make_random_blocks(block_count, block_count);
    fragments = codec.encode_chunk(
        chunk, {data.slice(0, kBlockBytes), data.slice(kBlockBytes, data.size() - kBlockBytes)}, key);
  }

  // Parity is only ever rebuilt whole.
  FragmentSet get_targets(FragmentSet lost, BlockRun run) const {
    return run == get_whole_fragment_run(chunk) ? lost : lost & kDataFragments;
  }

  Result<DecodePlan> plan_without(FragmentSet lost, BlockRun run) const {
    std::vector<uint8_t> candidates;
    for (uint8_t index = kFragmentCount; index-- > 0;) {
      if (!lost[index]) candidates.push_back(index);
    }
    return codec.plan_decode(chunk, candidates, get_targets(lost, run), run);
  }

  Buffer read_run(size_t index, BlockRun run) const {
    const size_t stride = get_stored_block_bytes(chunk);
    return fragments[index].slice(run.first_block * stride, run.block_count * stride);
  }

  StoredFragments read_sources(const DecodePlan& plan) const {
    StoredFragments inputs;
    for (size_t index = 0; index < kFragmentCount; ++index) {
      BufferChain pieces;
      for (const BlockRun& source_run : plan.source_runs[index]) pieces.push_back(read_run(index, source_run));
      inputs[index] = flatten(pieces);
    }
    return inputs;
  }

  void expect_rebuild(FragmentSet lost, BlockRun run) const {
    if (get_targets(lost, run).none()) return;
    const DecodePlan plan = plan_without(lost, run).value();
    ASSERT_TRUE((plan.sources & lost).none());
    const StoredFragments outputs = codec.decode_blocks(plan, read_sources(plan)).value();
    for (size_t index = 0; index < kFragmentCount; ++index) {
      ASSERT_TRUE(!(plan.targets | get_targets(lost, run))[index] ||
                  std::ranges::equal(outputs[index], read_run(index, run)))
          << lost << " " << index;
    }
  }

  const ChunkCodec& codec = get_codec(std::get<Code>(GetParam()));
  const DataKey key{Secret{1}};
  Chunk chunk;
  Buffer data;
  StoredFragments fragments;
};

TEST_P(CodecTest, DataFragmentsHoldTheBlocksAndZeroPadding) {
  DataKeyRing keys;
  ASSERT_TRUE(keys.add_key(key));
  for (const uint16_t block_count : {1, 7, 8, 9, 1023, 1024}) {
    encode(block_count);
    BufferChain blocks;
    BufferChain plaintext;
    for (size_t index = 0; index < kFragmentCount; ++index) {
      ASSERT_TRUE(verify_stored_fragment(chunk, index, fragments[index].span()));
      if (index >= kDataFragmentCount) continue;
      append_block_data(chunk, fragments[index], blocks);
      ASSERT_TRUE(append_plaintext(chunk, index, 0, fragments[index], keys, plaintext));
    }
    EXPECT_TRUE(std::ranges::equal(flatten(plaintext).span().first(data.size()), data)) << block_count;
    const Buffer padding = Buffer::allocate_zeroed((blocks.size() - block_count) * kBlockBytes);
    EXPECT_TRUE(std::ranges::equal(flatten(slice_chain(blocks, data.size(), padding.size())), padding)) << block_count;
    EXPECT_NE(std::ranges::equal(flatten(blocks).span().first(data.size()), data), chunk.is_encrypted());
  }
}

TEST_P(CodecTest, RebuildsBlocksAfterEveryLossOfUpToFourFragments) {
  encode(kMaxChunkBlocks);
  for (unsigned lost = 1; lost < 1U << kFragmentCount; ++lost) {
    if (std::popcount(lost) <= 4) expect_rebuild(lost, {lost % (kMaxFragmentBlocks - 1), 2});
  }
}

TEST_P(CodecTest, RebuildsWholeFragments) {
  encode(kMaxChunkBlocks);
  for (const unsigned lost : {0x001, 0x800, 0x00f, 0x8a1}) expect_rebuild(lost, get_whole_fragment_run(chunk));
}

// 125 blocks per fragment are Clay sections of 64, 32 and 16 blocks and a remainder.
TEST_P(CodecTest, RebuildsRunsAcrossSectionsAfterEveryLossOfUpToFourFragments) {
  encode(999);
  for (unsigned lost = 1; lost < 1U << kFragmentCount; ++lost) {
    if (std::popcount(lost) <= 4) expect_rebuild(lost, {lost % 121, 1 + lost % 5});
  }
}

TEST_P(CodecTest, RebuildsWholeFragmentsAfterEveryLossOfUpToFourFragments) {
  encode(150);
  for (unsigned lost = 1; lost < 1U << kFragmentCount; ++lost) {
    if (std::popcount(lost) <= 4) expect_rebuild(lost, get_whole_fragment_run(chunk));
  }
}

TEST_P(CodecTest, RebuildsEachFragmentOfChunksOfAnySize) {
  for (const uint16_t block_count : {1, 120, 128, 256, 512, 700, 1016, 1017}) {
    encode(block_count);
    for (size_t index = 0; index < kFragmentCount; ++index) expect_rebuild(1U << index, get_whole_fragment_run(chunk));
  }
}

TEST_P(CodecTest, NoRebuildReadsMoreThanEightFragmentsAndTheCheckOfFormat1) {
  for (const uint16_t block_count : {128, 999}) {
    chunk = make_chunk(block_count);
    for (unsigned lost = 1; lost < 1U << kFragmentCount; ++lost) {
      if (std::popcount(lost) > 4) continue;
      const DecodePlan plan = plan_without(lost, get_whole_fragment_run(chunk)).value();
      ASSERT_LE(plan.count_source_blocks(),
                (kDataFragmentCount + (chunk.format == ChunkFormat::kVersion1)) * chunk.get_fragment_blocks())
          << lost;
    }
  }
}

TEST_P(CodecTest, RepairBlockCountMatchesThePlans) {
  for (uint16_t block_count = 1; block_count <= kMaxChunkBlocks; block_count += kDataFragmentCount) {
    chunk = make_chunk(block_count);
    size_t read_blocks = 0;
    for (size_t index = 0; index < kFragmentCount; ++index) {
      read_blocks += plan_without(1U << index, get_whole_fragment_run(chunk)).value().count_source_blocks();
    }
    ASSERT_EQ(codec.count_repair_blocks(chunk), read_blocks) << block_count;
  }
}

TEST_P(CodecTest, RefusesFiveLostFragments) {
  encode(kMaxChunkBlocks);
  EXPECT_TRUE(has_error(plan_without(0b11111, {0, 1}), ErrorCode::kUnavailable));
}

TEST_P(CodecTest, DetectsFlippedTruncatedAndMisplacedBlocks) {
  encode(16);
  const Buffer block = Buffer::copy_from(read_run(3, {1, 1}).span());
  const auto is_valid = [&](const ChunkId& id, size_t index, uint32_t block_index, Bytes stored) {
    return verify_stored_blocks({.id = id, .format = chunk.format}, index, std::array{BlockRun{block_index, 1}}, stored)
        .has_value();
  };
  ASSERT_TRUE(is_valid(kId, 3, 1, block.span()));
  EXPECT_FALSE(is_valid(kId, 3, 0, block.span()));
  EXPECT_FALSE(is_valid(kId, 4, 1, block.span()));
  EXPECT_FALSE(is_valid({kId.position, kId.volume, kId.epoch, kId.sequence + 1}, 3, 1, block.span()));
  EXPECT_FALSE(is_valid(kId, 3, 1, block.span().first(kBlockBytes)));
  EXPECT_FALSE(is_valid(kId, 3, 1, Buffer::allocate_zeroed(block.size()).span()));
  block.data()[100] ^= 1;
  EXPECT_FALSE(is_valid(kId, 3, 1, block.span()));
}

TEST_P(CodecTest, BlockChecksumMatchesTheDocumentedFormat) {
  encode(16);
  const Buffer stored = read_run(9, {1, 1});
  std::vector<uint8_t> input;
  for (const uint8_t field : {int{std::to_underlying(chunk.format)}, 5, 2, 3, 4, 9, 1})
    input.insert(input.end(), {field, 0, 0, 0});
  input.insert(input.end(), stored.begin(), stored.end() - 4);
  EXPECT_EQ(boost::endian::load_little_u32(stored.end() - 4), compute_checksum(input));
}

// The flip stands for a fault of the memory after the source was verified or, with new checksums, of the encoder.
TEST_P(CodecTest, FlippedBitInASourceNeverGivesAWrongResult) {
  encode(200);
  std::mt19937 random(1);
  size_t detected_count = 0;
  for (size_t trial = 0; trial < 400; ++trial) {
    const size_t target = trial % kFragmentCount;
    const DecodePlan plan = plan_without(1U << target, get_whole_fragment_run(chunk)).value();
    const size_t source = (target + 1 + random() % (kFragmentCount - 1)) % kFragmentCount;
    const Buffer original = std::exchange(fragments[source], Buffer::copy_from(fragments[source].span()));
    const size_t stride = get_stored_block_bytes(chunk);
    const size_t offset = trial % 5 == 0 ? kBlockBytes + random() % (stride - kBlockBytes) : random() % original.size();
    fragments[source].data()[offset] ^= 1U << random() % 8;
    if (random() % 2 == 0) write_block_checksums(chunk, source, 0, fragments[source].span());
    const Result<StoredFragments> outputs = codec.decode_blocks(plan, read_sources(plan));
    ASSERT_TRUE(has_error(outputs, ErrorCode::kCorrupt) || std::ranges::equal((*outputs)[target], fragments[target]));
    detected_count += !outputs;
    fragments[source] = original;
  }
  EXPECT_GT(detected_count, 100);
}

// Every target with every set of up to 3 further unreadable fragments, intact and with one flipped bit in a source.
TEST_P(CodecTest, RebuildsOneFragmentWhileOthersAreUnreadable) {
  std::mt19937 random(1);
  size_t case_count = 0;
  size_t detected_count = 0;
  for (const uint16_t block_count : {150, 512}) {
    encode(block_count);
    for (unsigned lost = 1; lost < 1U << kFragmentCount; ++lost) {
      for (size_t target = 0; std::popcount(lost) <= 4 && target < kFragmentCount; ++target) {
        if (!FragmentSet(lost)[target]) continue;
        std::vector<uint8_t> candidates;
        for (uint8_t index = 0; index < kFragmentCount; ++index) {
          if (!FragmentSet(lost)[index]) candidates.push_back(index);
        }
        std::ranges::shuffle(candidates, random);
        const DecodePlan plan =
            codec.plan_decode(chunk, candidates, 1U << target, get_whole_fragment_run(chunk)).value();
        ASSERT_TRUE((plan.sources & FragmentSet(lost)).none());
        // Format 1 checks the result with a ninth source.
        const size_t max_source_count = kDataFragmentCount + (chunk.format == ChunkFormat::kVersion1 ? 1 : 0);
        ASSERT_LE(plan.count_source_blocks(), max_source_count * chunk.get_fragment_blocks());
        const StoredFragments inputs = read_sources(plan);
        ASSERT_TRUE(std::ranges::equal(codec.decode_blocks(plan, inputs).value()[target], fragments[target]))
            << block_count << " " << lost << " " << target;

        const Buffer& source =
            inputs[*std::ranges::find_if(candidates, [&](uint8_t index) { return plan.sources[index]; })];
        uint8_t& byte = source.data()[random() % source.size()];
        byte ^= 1;
        const Result<StoredFragments> outputs = codec.decode_blocks(plan, inputs);
        byte ^= 1;
        ASSERT_TRUE(has_error(outputs, ErrorCode::kCorrupt) ||
                    std::ranges::equal((*outputs)[target], fragments[target]));
        ++case_count;
        detected_count += !outputs;
      }
    }
  }
  EXPECT_GT(detected_count, case_count / 4);
}

INSTANTIATE_TEST_SUITE_P(Codes, CodecTest,
                         testing::Combine(testing::Values(Code::kReedSolomon, Code::kClay),
                                          testing::Values(ChunkFormat::kVersion1, ChunkFormat::kVersion2,
                                                          ChunkFormat::kVersion3)));

TEST(FetchedBlocks, GathersRunsFromSeveralReplies) {
  const Buffer stored = make_random_blocks(7, 1);
  const auto get_blocks = [&](size_t first_block, size_t block_count) {
    return stored.slice(first_block * kStoredBlockBytes, block_count * kStoredBlockBytes);
  };
  FetchedBlocks blocks;
  blocks.add({{0, 1}, {4, 2}}, flatten({get_blocks(0, 1), get_blocks(4, 2)}));
  EXPECT_EQ(blocks.find_missing({{0, 128}}), (BlockRuns{{1, 3}, {6, 122}}));
  blocks.add({{1, 3}}, get_blocks(1, 3));
  EXPECT_TRUE(blocks.find_missing({{0, 6}}).empty());
  EXPECT_TRUE(std::ranges::equal(blocks.gather({{0, 5}}), get_blocks(0, 5)));
}

}  // namespace
}  // namespace strew
