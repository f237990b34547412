#include "runtime/tls/ghash.h"

#include <gtest/gtest.h>

#include <random>

#include "runtime/tls/record_layer.h"

namespace strew {
namespace {

class GhashTest : public testing::Test {
 protected:
  GhashTest() {
    std::ranges::generate(data, std::ref(generator));
    for (size_t size = 1; size <= 1600; ++size) sizes.push_back(size);
    sizes.push_back(RecordLayer::kMaxUnencryptedBytes);
  }

  // The parts are short and long, some are empty, and they start at any alignment.
  void visit_random_parts(Bytes bytes, auto visit) {
    while (!bytes.empty()) {
      const size_t size = std::min<size_t>(bytes.size(), generator() % (2U << generator() % 14));
      visit(bytes.first(size));
      bytes = bytes.subspan(size);
    }
  }

  Bytes choose_content(size_t size) { return data.span().subspan(generator() % kMaxOffset, size); }

  static constexpr size_t kMaxOffset = 4096;

  std::mt19937 generator{1};
  Buffer data = Buffer::allocate(kMaxOffset + RecordLayer::kMaxUnencryptedBytes);
  std::vector<size_t> sizes;
};

// An ordinary record takes its associated data as its header, and is computed by libipsec-mb alone.
TEST_F(GhashTest, GmacEqualsTheGcmTagOfAnEmptyPlaintextAcrossKeyUpdates) {
  TrafficKey key(Secret{1});
  TrafficKey reference_key(Secret{1});
  for (const size_t size : sizes) {
    if (size % 7 == 0) {
      key.update_secret();
      reference_key.update_secret();
    }
    const Bytes content = choose_content(size);
    TrafficKey::Tag expected{};
    reference_key.start_record(content);
    reference_key.finish_encryption(expected.data());
    key.start_gmac();
    visit_random_parts(content, [&](Bytes part) { key.extend_gmac(part); });
    ASSERT_EQ(key.finish_gmac(), expected) << "size " << size;
  }
}

// TrafficKey uses only the largest.
TEST_F(GhashTest, AllVectorSizesGiveTheSameHash) {
  for (const size_t vector_bytes : Ghash::list_vector_sizes()) {
    for (const size_t size : sizes) {
      Ghash::Block hash_key{};
      std::ranges::generate(hash_key, std::ref(generator));
      Ghash reference(hash_key, Ghash::list_vector_sizes().front());
      Ghash hash(hash_key, vector_bytes);
      const Bytes content = choose_content(size);
      reference.extend(content);
      visit_random_parts(content, [&](Bytes part) { hash.extend(part); });
      ASSERT_EQ(hash.finish(), reference.finish()) << "vector_bytes " << vector_bytes << ", size " << size;
    }
  }
}

}  // namespace
}  // namespace strew
