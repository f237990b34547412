// GHASH (NIST SP 800-38D) of associated data without a plaintext, with VPCLMULQDQ. libipsec-mb 1.3 uses that
// instruction only together with AVX-512, and with 4 multiplications per block instead of 3. See
// journal/design/ghash.md.
//
// Invariant: no branch and no address depends on the key or on the data.
#pragma once

#include <array>
#include <vector>

#include "base/buffer.h"

namespace strew {

class Ghash {
 public:
  using Block = std::array<uint8_t, 16>;

  // extend prefetches this far ahead of the bytes that it hashes.
  static constexpr size_t kPrefetchDistanceBytes = 2048;

  // The vector sizes in bytes that this processor supports, the largest first. It may be empty.
  static const std::vector<size_t>& list_vector_sizes();

  Ghash(const Block& hash_key, size_t vector_bytes);
  Ghash(const Ghash&) = delete;
  Ghash& operator=(const Ghash&) = delete;
  // Overwrites the key.
  ~Ghash();

  bool is_empty() const { return size_bytes_ == 0; }
  void extend(Bytes bytes);
  // Returns the hash of the bytes since the last call, of their padding and of their size.
  Block finish();

 private:
  static constexpr size_t kVectorsPerStep = 8;
  static constexpr size_t kMaxStepBytes = kVectorsPerStep * 64;

  template <typename Operations>
  void hash_steps_with(Bytes bytes);
  void hash_steps_with_avx2(Bytes bytes);
  void hash_steps_with_avx512(Bytes bytes);
  // The size of bytes is a multiple of step_bytes_.
  void hash_steps(Bytes bytes);

  // One power of the key for each block of a step, the highest first, and the XOR of the halves of each.
  alignas(64) std::array<Block, kMaxStepBytes / sizeof(Block)> powers_{};
  alignas(64) std::array<Block, kMaxStepBytes / sizeof(Block)> folded_powers_{};
  alignas(64) std::array<uint8_t, kMaxStepBytes> incomplete_step_{};
  Block sum_{};
  uint64_t size_bytes_ = 0;
  size_t step_bytes_;
};

}  // namespace strew
