// The shape of a stripe.
#pragma once

#include <bitset>
#include <cstddef>
#include <cstdint>

#include "base/units.h"

namespace strew {

inline constexpr size_t kDataFragmentCount = 8;
inline constexpr size_t kFragmentCount = 12;
inline constexpr size_t kParityFragmentCount = kFragmentCount - kDataFragmentCount;
// A write is acknowledged when this many fragments are durable on distinct machines.
inline constexpr size_t kWriteQuorum = 10;

inline constexpr uint32_t kMaxChunkBlocks = 4 * kMiB / kBlockBytes;
inline constexpr uint32_t kMaxFragmentBlocks = kMaxChunkBlocks / kDataFragmentCount;

using FragmentSet = std::bitset<kFragmentCount>;
inline constexpr FragmentSet kDataFragments((1U << kDataFragmentCount) - 1);

// The values are part of the disk and wire formats.
enum class Code : uint8_t {
  kReedSolomon = 0,
  kClay = 1,
};

// The bytes read per byte rebuilt, after the loss of one fragment.
inline constexpr double kReedSolomonReadAmplification = 8;
inline constexpr double kClayReadAmplification = 2.75;

}  // namespace strew
