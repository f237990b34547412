// The loop is written once. Its operations take vectors by reference, because a function without the extension cannot
// pass them by value, and are inlined into the entry point of their extension.
#include "erasure/clay_repair_kernel.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <cstring>

#include "base/result.h"
#include "erasure/gfni.h"

namespace strew {
namespace {

#ifdef __x86_64__

struct GfniOperations {
  using Vector = __m512i;
  using Factor = uint64_t;

  static Factor prepare_factor(uint8_t factor) { return kBitMatrices[factor]; }
  [[gnu::target("gfni,avx512f,avx512bw")]] static void add_product(Vector& sum, const Vector& bytes, Factor factor) {
    sum ^= multiply_by_bit_matrix(bytes, factor);
  }
  [[gnu::target("gfni,avx512f,avx512bw")]] static void add_double(Vector& sum, const Vector& bytes) {
    add_product(sum, bytes, kBitMatrices[2]);
  }
};

struct Avx2Operations {
  // A whole cache line, so that each table and each address is loaded once for it.
  struct Vector {
    __m256i halves[2];  // NOLINT(modernize-avoid-c-arrays): std::array drops the vector's alignment.
  };
  // The products with each value of the low and of the high 4 bits.
  using Factor = std::array<std::array<uint8_t, 16>, 2>;

  static const Factor& prepare_factor(uint8_t factor) {
    static const std::array<Factor, 256> tables = [] {
      std::array<Factor, 256> products{};
      for (size_t index = 0; index < products.size() * 16; ++index) {
        products[index / 16][0][index % 16] = gf_mul(index / 16, index % 16);
        products[index / 16][1][index % 16] = gf_mul(index / 16, index % 16 * 16);
      }
      return products;
    }();
    return tables[factor];
  }
  [[gnu::target("avx2")]] static void add_product(Vector& sum, const Vector& bytes, const Factor& factor) {
    const __m256i mask = _mm256_set1_epi8(0x0f);
    const auto* tables = reinterpret_cast<const __m128i*>(&factor);
    const __m256i low_table = _mm256_broadcastsi128_si256(_mm_loadu_si128(tables));
    const __m256i high_table = _mm256_broadcastsi128_si256(_mm_loadu_si128(tables + 1));
#pragma unroll
    for (size_t half = 0; half < 2; ++half) {
      sum.halves[half] ^= _mm256_shuffle_epi8(low_table, bytes.halves[half] & mask) ^
                          _mm256_shuffle_epi8(high_table, _mm256_srli_epi16(bytes.halves[half], 4) & mask);
      asm("" : "+x"(sum.halves[half]));  // Otherwise clang reorders the sums, and spills their terms.
    }
  }
  [[gnu::target("avx2")]] static void add_double(Vector& sum, const Vector& bytes) {
#pragma unroll
    for (size_t half = 0; half < 2; ++half) {
      const __m256i value = bytes.halves[half];
      const __m256i overflows = _mm256_cmpgt_epi8(_mm256_setzero_si256(), value);
      sum.halves[half] ^= _mm256_add_epi8(value, value) ^ (overflows & _mm256_set1_epi8(kFieldPolynomial & 0xff));
    }
  }
};

// A symbol is too short for the processor's prefetcher, and the sources of a repair are rarely in a cache.
[[gnu::always_inline]] inline void prefetch_layer(const ClayRepairLayer& layer, size_t offset) {
#pragma unroll
  for (size_t index = 0; index < kDataFragmentCount; ++index) {
    __builtin_prefetch(layer.sources[index] + offset, 0, 2);
    if (layer.partners[index] != nullptr) __builtin_prefetch(layer.partners[index] + offset, 0, 2);
    if (index < layer.siblings.size() && layer.siblings[index] != nullptr)
      __builtin_prefetch(layer.siblings[index] + offset, 0, 2);
    if (index < layer.outputs.size()) __builtin_prefetch(layer.outputs[index] + offset, 0, 2);
  }
}

template <typename Operations>
[[gnu::always_inline]] inline void repair_layers(const ClayRepairFactors& factors,
                                                 std::span<const ClayRepairLayer> layers, size_t symbol_bytes) {
  using Vector = Operations::Vector;
  std::array<std::array<typename Operations::Factor, kParityFragmentCount>, kDataFragmentCount> source_factors;
  for (size_t index = 0; index < kDataFragmentCount; ++index) {
    std::ranges::transform(factors.source_factors[index], source_factors[index].begin(), Operations::prepare_factor);
  }
  const typename Operations::Factor sibling_factor = Operations::prepare_factor(factors.sibling_factor);
  for (size_t layer_index = 0; layer_index < layers.size(); ++layer_index) {
    const ClayRepairLayer& layer = layers[layer_index];
    const ClayRepairLayer& next_layer = layers[std::min(layer_index + 1, layers.size() - 1)];
    // The symbols of a full chunk have the same alignment. All vectors but the first and the last follow it.
    const size_t skew_bytes = reinterpret_cast<uintptr_t>(layer.sources[0]) % sizeof(Vector);
    for (size_t start = 0; start < symbol_bytes + skew_bytes; start += sizeof(Vector)) {
      const size_t offset = std::min(start - std::min(start, skew_bytes), symbol_bytes - sizeof(Vector));
      prefetch_layer(next_layer, offset);
      Vector
          sums[kParityFragmentCount]{};  // NOLINT(modernize-avoid-c-arrays): std::array drops the vector's alignment.
      Vector bytes;
#pragma unroll
      for (size_t source = 0; source < kDataFragmentCount; ++source) {
        Vector uncoupled;
        std::memcpy(&uncoupled, layer.sources[source] + offset, sizeof(Vector));
        if (layer.partners[source] != nullptr) {
          std::memcpy(&bytes, layer.partners[source] + offset, sizeof(Vector));
          Operations::add_double(uncoupled, bytes);
        }
#pragma unroll
        for (size_t output = 0; output < kParityFragmentCount; ++output) {
          Operations::add_product(sums[output], uncoupled, source_factors[source][output]);
        }
      }
#pragma unroll
      for (size_t output = 0; output < kParityFragmentCount; ++output) {
        if (output > 0 && layer.siblings[output - 1] != nullptr) {
          std::memcpy(&bytes, layer.siblings[output - 1] + offset, sizeof(Vector));
          Operations::add_product(sums[output], bytes, sibling_factor);
        }
        std::memcpy(layer.outputs[output] + offset, &sums[output], sizeof(Vector));
      }
    }
  }
}

[[gnu::target("gfni,avx512f,avx512bw"), gnu::flatten]] void repair_with_gfni(const ClayRepairFactors& factors,
                                                                             std::span<const ClayRepairLayer> layers,
                                                                             size_t symbol_bytes) {
  repair_layers<GfniOperations>(factors, layers, symbol_bytes);
}

[[gnu::target("avx2"), gnu::flatten]] void repair_with_avx2(const ClayRepairFactors& factors,
                                                            std::span<const ClayRepairLayer> layers,
                                                            size_t symbol_bytes) {
  repair_layers<Avx2Operations>(factors, layers, symbol_bytes);
}

#endif

}  // namespace

const std::vector<VectorExtension>& list_vector_extensions() {
  static const std::vector<VectorExtension> extensions = [] {
    std::vector<VectorExtension> supported;
#ifdef __x86_64__
    if (has_gfni()) supported.push_back(VectorExtension::kGfni);
    if (__builtin_cpu_supports("avx2")) supported.push_back(VectorExtension::kAvx2);
#endif
    return supported;
  }();
  return extensions;
}

void repair_clay_layers([[maybe_unused]] VectorExtension extension, [[maybe_unused]] const ClayRepairFactors& factors,
                        [[maybe_unused]] std::span<const ClayRepairLayer> layers, size_t symbol_bytes) {
  STREW_CHECK(symbol_bytes >= kMinClayRepairSymbolBytes);
#ifdef __x86_64__
  (extension == VectorExtension::kGfni ? repair_with_gfni : repair_with_avx2)(factors, layers, symbol_bytes);
#endif
}

}  // namespace strew
