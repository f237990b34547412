#include "erasure/clay.h"

#include <gtest/gtest.h>
#include <isa-l/erasure_code.h>

#include <algorithm>
#include <random>
#include <utility>

namespace strew {
namespace {

constexpr size_t kSymbolBytes = 64;
using Symbols = std::array<std::array<std::array<uint8_t, kSymbolBytes>, kClayLayerCount>, kFragmentCount>;

void run_schedule(const ClaySchedule& schedule, Symbols& symbols) {
  SymbolPointers pointers{};
  for (size_t index = 0; index < kFragmentCount; ++index) {
    for (size_t layer = 0; layer < kClayLayerCount; ++layer) pointers[index][layer] = symbols[index][layer].data();
  }
  schedule.run(pointers, kSymbolBytes);
}

class ClayCode : public testing::Test {
 protected:
  ClayCode() {
    std::mt19937 random(1);
    for (size_t index = 0; index < kDataFragmentCount; ++index) {
      for (auto& symbol : encoded[index]) std::ranges::generate(symbol, std::ref(random));
    }
    run_schedule(ClaySchedule::get_encoder(), encoded);
  }

  // Decodes from only the symbols that the schedule declares, and returns their number.
  size_t expect_decode(FragmentSet lost, FragmentSet targets, LayerSet layers) const {
    const ClaySchedule schedule(~lost, targets, layers);
    Symbols symbols{};
    size_t read_count = 0;
    for (size_t index = 0; index < kFragmentCount; ++index) {
      const LayerSet source_layers = schedule.get_source_layers(index);
      EXPECT_TRUE(!lost[index] || source_layers.none());
      read_count += source_layers.count();
      for (size_t layer = 0; layer < kClayLayerCount; ++layer) {
        if (source_layers[layer]) symbols[index][layer] = encoded[index][layer];
      }
    }
    run_schedule(schedule, symbols);
    for (size_t index = 0; index < kFragmentCount; ++index) {
      for (size_t layer = 0; targets[index] && layer < kClayLayerCount; ++layer) {
        EXPECT_TRUE(!layers[layer] || symbols[index][layer] == encoded[index][layer]) << lost << " " << layer;
      }
    }
    return read_count;
  }

  Symbols encoded{};
};

// Follows docs/formats/chunk.md with scalar arithmetic, so that a change of the disk format fails it.
TEST_F(ClayCode, ParityMatchesTheDocumentedFormat) {
  const auto get_uncoupled_byte = [&](size_t index, size_t layer, size_t offset) -> uint8_t {
    const size_t shift = 4 - 2 * (index / 4);
    const size_t digit = layer >> shift & 3;
    const size_t partner_layer = layer ^ (digit ^ index % 4) << shift;
    const uint8_t partner = digit == index % 4 ? 0 : encoded[index / 4 * 4 + digit][partner_layer][offset];
    return encoded[index][layer][offset] ^ gf_mul(2, partner);
  };
  for (size_t layer = 0; layer < kClayLayerCount; ++layer) {
    for (size_t parity = kDataFragmentCount; parity < kFragmentCount; ++parity) {
      uint8_t expected = 0;
      for (size_t data = 0; data < kDataFragmentCount; ++data) {
        expected ^= gf_mul(get_uncoupled_byte(data, layer, layer), gf_inv(parity ^ data));
      }
      ASSERT_EQ(get_uncoupled_byte(parity, layer, layer), expected) << parity << " " << layer;
    }
  }
}

TEST_F(ClayCode, RepairsEachFragmentFromAQuarterOfTheOthers) {
  for (size_t index = 0; index < kFragmentCount; ++index) {
    const FragmentSet lost = FragmentSet().set(index);
    EXPECT_EQ(expect_decode(lost, lost, LayerSet().set()), 11 * kClayLayerCount / 4);
  }
}

// The symbols are random and so no codeword, which also compares the terms that a codeword would cancel. They are
// unaligned, and one unused byte follows each.
TEST(ClaySinglePass, EqualsTheStepsWithEachExtensionAndWritesOnlyTheTarget) {
  if (list_vector_extensions().empty()) GTEST_SKIP() << "the processor has neither GFNI nor AVX2";
  for (const size_t symbol_bytes : {64, 65, 95, 127, 1025, 4100}) {
    std::vector<uint8_t> initial(kFragmentCount * kClayLayerCount * (symbol_bytes + 1));
    std::ranges::generate(initial, std::mt19937(symbol_bytes));
    const auto make_pointers = [&](std::vector<uint8_t>& bytes) {
      SymbolPointers pointers{};
      for (size_t index = 0; index < kFragmentCount * kClayLayerCount; ++index) {
        pointers[index / kClayLayerCount][index % kClayLayerCount] = &bytes[index * (symbol_bytes + 1)];
      }
      return pointers;
    };
    for (size_t target = 0; target < kFragmentCount; ++target) {
      const ClaySchedule schedule(~FragmentSet().set(target), FragmentSet().set(target), LayerSet().set());
      std::vector<uint8_t> expected = initial;
      schedule.run_steps(make_pointers(expected), symbol_bytes);
      ASSERT_NE(expected, initial);
      for (const VectorExtension extension : list_vector_extensions()) {
        std::vector<uint8_t> actual = initial;
        schedule.run_single_pass(extension, make_pointers(actual), symbol_bytes);
        ASSERT_TRUE(actual == expected) << symbol_bytes << " " << target << " " << int{std::to_underlying(extension)};
      }
    }
    std::vector<uint8_t> expected = initial;
    ClaySchedule::get_encoder().run_steps(make_pointers(expected), symbol_bytes);
    for (const VectorExtension extension : list_vector_extensions()) {
      std::vector<uint8_t> actual = initial;
      ClaySchedule::encode_in_single_pass(extension, make_pointers(actual), symbol_bytes);
      ASSERT_TRUE(actual == expected) << symbol_bytes << " " << int{std::to_underlying(extension)};
    }
  }
}

TEST_F(ClayCode, RepairsTwoFragmentsOfAGroupFromHalfOfTheOthers) {
  EXPECT_EQ(expect_decode(0b1001'0000, 0b1001'0000, LayerSet().set()), 10 * kClayLayerCount / 2);
}

TEST_F(ClayCode, EachFurtherUnreadableFragmentAddsSevenQuartersToARepair) {
  for (unsigned lost = 1; lost < 1U << kFragmentCount; ++lost) {
    for (size_t target = 0; std::popcount(lost) <= 4 && target < kFragmentCount; ++target) {
      if (!FragmentSet(lost)[target]) continue;
      const size_t quarter_count = 11 + 7 * (std::popcount(lost) - 1);
      ASSERT_EQ(expect_decode(lost, 1U << target, LayerSet().set()), quarter_count * kClayLayerCount / 4) << lost;
    }
  }
}

TEST_F(ClayCode, DecodesEveryLossOfUpToFourFragments) {
  for (unsigned lost = 1; lost < 1U << kFragmentCount; ++lost) {
    if (std::popcount(lost) <= 4) expect_decode(lost, lost, LayerSet().set());
  }
}

TEST_F(ClayCode, DecodesSingleSymbolsOfEachTargetUnderEveryLoss) {
  std::mt19937 random(2);
  for (unsigned lost = 1; lost < 1U << kFragmentCount; ++lost) {
    for (size_t target = 0; std::popcount(lost) <= 4 && target < kFragmentCount; ++target) {
      if (FragmentSet(lost)[target]) expect_decode(lost, 1U << target, LayerSet().set(random() % kClayLayerCount));
    }
  }
}

TEST_F(ClayCode, OneSymbolOfOneLostFragmentNeedsAtMost15Symbols) {
  for (size_t target = 0; target < kFragmentCount; ++target) {
    for (size_t layer = 0; layer < kClayLayerCount; ++layer) {
      EXPECT_LE(expect_decode(1U << target, 1U << target, LayerSet().set(layer)), 15);
    }
  }
}

}  // namespace
}  // namespace strew
