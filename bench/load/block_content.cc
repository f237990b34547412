#include "load/block_content.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace strew::load {
namespace {

using Header = std::array<uint64_t, 3>;
using Block = std::array<std::byte, kBlockBytes>;

constexpr uint64_t kOddMultiplier = 0xd6e8feb86659fd93;
constexpr Block kZeroBlock{};

uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 32)) * kOddMultiplier;
  return value ^ (value >> 32);
}

#ifdef __x86_64__
[[gnu::target_clones("arch=x86-64-v4", "default")]]
#endif
void fill_words(uint64_t counter, std::byte* block) {
  for (size_t offset = 0; offset < kBlockBytes; offset += sizeof(uint64_t)) {
    counter += kOddMultiplier;
    const uint64_t word = mix_bits(counter);
    std::memcpy(block + offset, &word, sizeof(word));
  }
}

}  // namespace

void encode_block(uint64_t volume_tag, uint64_t block_index, Version version, std::byte* block) {
  const Header header{volume_tag, block_index, version};
  fill_words(mix_bits(mix_bits(mix_bits(volume_tag) + block_index) + version), block);
  std::memcpy(block, header.data(), sizeof(header));
}

Result<Version> decode_block(uint64_t volume_tag, uint64_t block_index, const std::byte* block) {
  if (std::memcmp(block, kZeroBlock.data(), kBlockBytes) == 0) return 0;
  Header header;
  std::memcpy(header.data(), block, sizeof(header));
  const auto [stored_tag, stored_index, stored_version] = header;
  if (stored_tag != volume_tag || stored_index != block_index) {
    return std::unexpected(fmt::format("foreign block: header has volume_tag={:x} block_index={}, expected tag {:x}",
                                       stored_tag, stored_index, volume_tag));
  }
  const auto version = static_cast<Version>(stored_version);
  Block expected;
  encode_block(volume_tag, block_index, version, expected.data());
  if (std::memcmp(block, expected.data(), kBlockBytes) == 0) return version;
  const auto offset = std::mismatch(expected.begin(), expected.end(), block).first - expected.begin();
  return std::unexpected(fmt::format("torn block: differs from version {} at byte {}", version, offset));
}

}  // namespace strew::load
