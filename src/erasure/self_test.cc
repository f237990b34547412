#include "erasure/self_test.h"

#include <algorithm>
#include <random>

#include "erasure/checksum.h"
#include "erasure/clay.h"
#include "erasure/reed_solomon.h"

namespace strew {
namespace {

// Covers whole vectors and a partial one.
constexpr size_t kSymbolBytes = 132;
constexpr size_t kFragmentBytes = kClayLayerCount * kSymbolBytes;
// The CRC32C of the 12 fragments, by code.
constexpr std::array<uint32_t, 2> kExpectedChecksums = {0x62556d63, 0xb8090154};

void compute_fragments(Code code, const Buffer& stripe, FragmentSet targets) {
  StripePointers fragments{};
  SymbolPointers symbols{};
  for (size_t index = 0; index < kFragmentCount; ++index) {
    fragments[index] = stripe.data() + index * kFragmentBytes;
    if (targets[index]) std::fill_n(fragments[index], kFragmentBytes, 0);
    for (size_t layer = 0; layer < kClayLayerCount; ++layer)
      symbols[index][layer] = fragments[index] + layer * kSymbolBytes;
  }
  if (code == Code::kReedSolomon) return decode_reed_solomon(fragments, kFragmentBytes, ~targets, targets);
  ClaySchedule(~targets, targets, LayerSet().set()).run(symbols, kSymbolBytes);
}

}  // namespace

Result<> run_coding_self_test() {
  const Buffer stripe = Buffer::allocate(kFragmentCount * kFragmentBytes);
  std::ranges::generate(stripe, std::minstd_rand());
  for (const Code code : {Code::kReedSolomon, Code::kClay}) {
    // The first is the encoder.
    for (const unsigned targets : {0xf00, 0x004, 0x121, 0x090, 0x80b}) {
      compute_fragments(code, stripe, targets);
      const uint32_t checksum = compute_checksum(stripe.span());
      if (checksum == kExpectedChecksums[std::to_underlying(code)]) continue;
      return make_error(ErrorCode::kCorrupt,
                        "the erasure coding self-test failed (code {}, fragments {:#05x}, checksum {:#010x}): the "
                        "processor, the memory or the ISA-L library computes wrong results",
                        std::to_underlying(code), targets, checksum);
    }
  }
  return {};
}

}  // namespace strew
