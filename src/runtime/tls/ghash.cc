// The arithmetic is that of POLYVAL, on blocks whose bytes are reversed (RFC 8452, appendix A). The operations take
// vectors by reference, because a function without the extension cannot pass them by value.
#include "runtime/tls/ghash.h"

#include <immintrin.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <bit>
#include <cstring>

namespace strew {
namespace {

constexpr auto kReductionConstant = static_cast<int64_t>(0xc200000000000000);
constexpr int kSwappedHalves = 0x4e;
constexpr size_t kGhashLineBytes = 64;

// Karatsuba's three products, summed over blocks.
template <typename Vector>
struct Products {
  Vector low{};
  Vector middle{};
  Vector high{};
};

[[gnu::target("avx2")]] __m128i get_reversal_mask() { return _mm_set_epi64x(0x0001020304050607, 0x08090a0b0c0d0e0f); }

[[gnu::target("avx2,pclmul")]] __m128i reduce_products(const Products<__m128i>& products) {
  const __m128i middle = products.middle ^ products.low ^ products.high;
  __m128i low = products.low ^ _mm_slli_si128(middle, 8);
  for (int half = 0; half < 2; ++half) {
    low = _mm_shuffle_epi32(low, kSwappedHalves) ^ _mm_clmulepi64_si128(low, _mm_set1_epi64x(kReductionConstant), 0);
  }
  return low ^ products.high ^ _mm_srli_si128(middle, 8);
}

[[gnu::target("avx2")]] __m128i fold_halves(__m128i value) { return value ^ _mm_shuffle_epi32(value, kSwappedHalves); }

[[gnu::target("avx2,pclmul")]] Ghash::Block multiply_blocks(const Ghash::Block& left, const Ghash::Block& right) {
  const auto first = std::bit_cast<__m128i>(left);
  const auto second = std::bit_cast<__m128i>(right);
  return std::bit_cast<Ghash::Block>(reduce_products(
      {_mm_clmulepi64_si128(first, second, 0x00), _mm_clmulepi64_si128(fold_halves(first), fold_halves(second), 0x00),
       _mm_clmulepi64_si128(first, second, 0x11)}));
}

Ghash::Block reverse_block(Ghash::Block block) {
  std::ranges::reverse(block);
  return block;
}

// mulX_POLYVAL of the reversed key.
Ghash::Block convert_hash_key(const Ghash::Block& hash_key) {
  const auto [low, high] = std::bit_cast<std::array<uint64_t, 2>>(reverse_block(hash_key));
  const uint64_t carry = high >> 63;
  return std::bit_cast<Ghash::Block>(
      std::array{low << 1 ^ carry, (high << 1 | low >> 63) ^ (-carry & static_cast<uint64_t>(kReductionConstant))});
}

struct Avx2HashOperations {
  using Vector = __m256i;

  [[gnu::target("avx2")]] static void reverse_and_add(Vector& blocks, __m128i first_block) {
    blocks = _mm256_shuffle_epi8(blocks, _mm256_broadcastsi128_si256(get_reversal_mask())) ^
             _mm256_zextsi128_si256(first_block);
  }
  [[gnu::target("avx2,vpclmulqdq")]] static void add_products(Products<Vector>& sums, const Vector& blocks,
                                                              const Vector& powers, const Vector& folded_powers) {
    sums.low ^= _mm256_clmulepi64_epi128(blocks, powers, 0x00);
    sums.middle ^= _mm256_clmulepi64_epi128(blocks ^ _mm256_shuffle_epi32(blocks, kSwappedHalves), folded_powers, 0x00);
    sums.high ^= _mm256_clmulepi64_epi128(blocks, powers, 0x11);
  }
  [[gnu::target("avx2")]] static __m128i add_lanes(const Vector& blocks) {
    return _mm256_castsi256_si128(blocks) ^ _mm256_extracti128_si256(blocks, 1);
  }
};

struct Avx512HashOperations {
  using Vector = __m512i;

  [[gnu::target("avx512f,avx512bw")]] static void reverse_and_add(Vector& blocks, __m128i first_block) {
    blocks =
        _mm512_shuffle_epi8(blocks, _mm512_broadcast_i32x4(get_reversal_mask())) ^ _mm512_zextsi128_si512(first_block);
  }
  [[gnu::target("avx512f,vpclmulqdq")]] static void add_products(Products<Vector>& sums, const Vector& blocks,
                                                                 const Vector& powers, const Vector& folded_powers) {
    sums.low ^= _mm512_clmulepi64_epi128(blocks, powers, 0x00);
    sums.middle ^= _mm512_clmulepi64_epi128(blocks ^ _mm512_shuffle_epi32(blocks, _MM_PERM_BADC), folded_powers, 0x00);
    sums.high ^= _mm512_clmulepi64_epi128(blocks, powers, 0x11);
  }
  [[gnu::target("avx512f")]] static __m128i add_lanes(const Vector& blocks) {
    return Avx2HashOperations::add_lanes(_mm512_castsi512_si256(blocks) ^ _mm512_extracti64x4_epi64(blocks, 1));
  }
};

}  // namespace

const std::vector<size_t>& Ghash::list_vector_sizes() {
  static const std::vector<size_t> sizes = [] {
    std::vector<size_t> supported;
    if (!__builtin_cpu_supports("vpclmulqdq") || !__builtin_cpu_supports("pclmul")) return supported;
    if (__builtin_cpu_supports("avx512bw")) supported.push_back(sizeof(__m512i));
    if (__builtin_cpu_supports("avx2")) supported.push_back(sizeof(__m256i));
    return supported;
  }();
  return sizes;
}

Ghash::Ghash(const Block& hash_key, size_t vector_bytes) : step_bytes_(kVectorsPerStep * vector_bytes) {
  STREW_CHECK(std::ranges::count(list_vector_sizes(), vector_bytes) == 1);
  const size_t last_index = step_bytes_ / sizeof(Block) - 1;
  powers_[last_index] = convert_hash_key(hash_key);
  for (size_t index = last_index; index > 0; --index) {
    powers_[index - 1] = multiply_blocks(powers_[index], powers_[last_index]);
  }
  for (size_t index = 0; index <= last_index; ++index) {
    const auto [low, high] = std::bit_cast<std::array<uint64_t, 2>>(powers_[index]);
    folded_powers_[index] = std::bit_cast<Block>(std::array{low ^ high, low ^ high});
  }
}

Ghash::~Ghash() {
  OPENSSL_cleanse(powers_.data(), sizeof(powers_));
  OPENSSL_cleanse(folded_powers_.data(), sizeof(folded_powers_));
  OPENSSL_cleanse(sum_.data(), sizeof(sum_));
}

// The first vector goes last, because only it depends on the previous step. A prefetch beyond a buffer cannot fault.
template <typename Operations>
[[gnu::always_inline]] inline void Ghash::hash_steps_with(Bytes bytes) {
  using Vector = Operations::Vector;
  auto sum = std::bit_cast<__m128i>(sum_);
  for (size_t step_offset = 0; step_offset < bytes.size(); step_offset += kVectorsPerStep * sizeof(Vector)) {
    Products<Vector> sums;
#pragma unroll
    for (size_t rank = 1; rank <= kVectorsPerStep; ++rank) {
      const size_t offset = (kVectorsPerStep - rank) * sizeof(Vector);
      if (offset % kGhashLineBytes == 0)
        __builtin_prefetch(&bytes[step_offset + offset] + kPrefetchDistanceBytes, 0, 2);
      Vector blocks;
      Vector powers;
      Vector folded_powers;
      std::memcpy(&blocks, &bytes[step_offset + offset], sizeof(Vector));
      std::memcpy(&powers, &powers_[offset / sizeof(Block)], sizeof(Vector));
      std::memcpy(&folded_powers, &folded_powers_[offset / sizeof(Block)], sizeof(Vector));
      Operations::reverse_and_add(blocks, offset == 0 ? sum : __m128i{});
      Operations::add_products(sums, blocks, powers, folded_powers);
    }
    sum = reduce_products(
        {Operations::add_lanes(sums.low), Operations::add_lanes(sums.middle), Operations::add_lanes(sums.high)});
  }
  sum_ = std::bit_cast<Block>(sum);
}

[[gnu::target("avx2,pclmul,vpclmulqdq"), gnu::flatten]] void Ghash::hash_steps_with_avx2(Bytes bytes) {
  hash_steps_with<Avx2HashOperations>(bytes);
}

[[gnu::target("avx512f,avx512bw,pclmul,vpclmulqdq"), gnu::flatten]] void Ghash::hash_steps_with_avx512(Bytes bytes) {
  hash_steps_with<Avx512HashOperations>(bytes);
}

void Ghash::hash_steps(Bytes bytes) {
  if (step_bytes_ == kMaxStepBytes) return hash_steps_with_avx512(bytes);
  hash_steps_with_avx2(bytes);
}

void Ghash::extend(Bytes bytes) {
  const size_t buffered_bytes = std::exchange(size_bytes_, size_bytes_ + bytes.size()) % step_bytes_;
  if (buffered_bytes > 0) {
    const Bytes head = bytes.first(std::min(bytes.size(), step_bytes_ - buffered_bytes));
    std::ranges::copy(head, &incomplete_step_[buffered_bytes]);
    if (buffered_bytes + head.size() < step_bytes_) return;
    hash_steps(std::span(incomplete_step_).first(step_bytes_));
    bytes = bytes.subspan(head.size());
  }
  const size_t tail_bytes = bytes.size() % step_bytes_;
  hash_steps(bytes.first(bytes.size() - tail_bytes));
  std::ranges::copy(bytes.last(tail_bytes), incomplete_step_.begin());
}

Ghash::Block Ghash::finish() {
  const auto hash_block = [this](Block reversed) {
    std::ranges::transform(reversed, sum_, reversed.begin(), std::bit_xor());
    sum_ = multiply_blocks(reversed, powers_[step_bytes_ / sizeof(Block) - 1]);
  };
  const size_t buffered_bytes = size_bytes_ % step_bytes_;
  for (size_t offset = 0; offset < buffered_bytes; offset += sizeof(Block)) {
    Block block{};
    std::copy_n(&incomplete_step_[offset], std::min(sizeof(Block), buffered_bytes - offset), block.begin());
    hash_block(reverse_block(block));
  }
  hash_block(std::bit_cast<Block>(std::array<uint64_t, 2>{0, 8 * std::exchange(size_bytes_, 0)}));
  return reverse_block(std::exchange(sum_, {}));
}

}  // namespace strew
