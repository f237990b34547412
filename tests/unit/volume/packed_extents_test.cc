#include "volume/index/packed_extents.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace strew {
namespace {

std::vector<Extent> unpack_extents(const Buffer& bytes) {
  std::vector<Extent> extents;
  PackedExtents::parse(bytes.span())
      .value()
      .visit_extents(kAllBlocks, Extent::Kind::kUnknown, [&](const Extent& extent) {
        if (extent.kind != Extent::Kind::kUnknown) extents.push_back(extent);
        return true;
      });
  return extents;
}

TEST(PackedExtentsTest, RoundTripsColumnsOfEveryWidthAndReadsVersion1) {
  std::mt19937_64 random(1);
  for (uint32_t bit_count = 0; bit_count <= 32; ++bit_count) {
    const auto draw_value = [&] { return static_cast<uint32_t>(random() % (uint64_t{1} << bit_count)); };
    std::vector<Extent> extents(1 + random() % 100);
    std::map<uint64_t, Chunk> chunks_by_serial;
    uint64_t previous_end = 0;
    for (Extent& extent : extents) {
      const uint64_t first = previous_end + draw_value();
      extent = {{first, first + 1 + draw_value()}, static_cast<Extent::Kind>(2 - draw_value() % 3)};
      if (extent.kind == Extent::Kind::kStored) {
        extent.blocks.end = first + 1 + draw_value() % 512;
        extent.chunk = Chunk::from_encoding({draw_value(), VolumeId{draw_value()}, draw_value(), draw_value()},
                                            kMaxChunkBlocks, draw_value() % Chunk::kEncodingCount);
        extent.chunk = chunks_by_serial.try_emplace(extent.chunk.id.get_serial(), extent.chunk).first->second;
        extent.chunk_offset = draw_value() % 513;
      }
      previous_end = extent.blocks.end;
    }
    if (bit_count % 2 == 1) extents.push_back({{previous_end, kBlockAddressLimit}, Extent::Kind::kLost});
    ASSERT_EQ(unpack_extents(pack_extents(extents)), extents) << bit_count;
    ASSERT_EQ(unpack_extents(encode_extents(extents)), extents) << bit_count;
  }
}

TEST(PackedExtentsTest, RejectsAnExtentBeyondItsChunk) {
  const Extent extent{{0, 3}, Extent::Kind::kStored, {.block_count = 64}, 62};
  EXPECT_TRUE(has_error(PackedExtents::parse(pack_extents({&extent, 1}).span()), ErrorCode::kCorrupt));
}

}  // namespace
}  // namespace strew
