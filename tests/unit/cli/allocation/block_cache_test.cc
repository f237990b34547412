#include <gtest/gtest.h>
#include <mimalloc.h>

#include <thread>
#include <vector>

#include "cli/allocation/block_cache.h"
#include "cli/allocator.h"

namespace strew {
namespace {

constexpr size_t kAllocationBytes = 1000;

TEST(BlockCache, FreedBlockIsReusedFirst) {
  is_block_cache_enabled = true;
  ::operator delete(::operator new(kAllocationBytes), kAllocationBytes);  // Initializes the cache.
  void* const block = ::operator new(kAllocationBytes);
  const auto address = reinterpret_cast<uintptr_t>(block);
  ::operator delete(block, kAllocationBytes);
  void* const next_block = ::operator new(kAllocationBytes);
  EXPECT_EQ(reinterpret_cast<uintptr_t>(next_block), address);
  ::operator delete(next_block, kAllocationBytes);
}

TEST(BlockCache, ManyFreedBlocksDoNotDisplaceAnotherSize) {
  is_block_cache_enabled = true;
  std::vector<void*> payloads(4096);
  for (void*& payload : payloads) payload = ::operator new(4096);
  void* const block = ::operator new(kAllocationBytes);
  const auto address = reinterpret_cast<uintptr_t>(block);
  for (void* payload : payloads) ::operator delete(payload, 4096);
  ::operator delete(block, kAllocationBytes);
  void* const next_block = ::operator new(kAllocationBytes);
  EXPECT_EQ(reinterpret_cast<uintptr_t>(next_block), address);
  ::operator delete(next_block, kAllocationBytes);
}

TEST(BlockCache, ReusedBlockIsLargeEnoughForEverySize) {
  is_block_cache_enabled = true;
  for (size_t size = 0; size < 40'000; ++size) {
    void* const block = ::operator new(size);
    ASSERT_GE(mi_usable_size(block), size);
    ::operator delete(block, size);
  }
}

TEST(BlockCache, ThreadExitDoesNotLeakCachedBlocks) {
  is_block_cache_enabled = true;
  constexpr size_t kBlockCount = 2000;
  const size_t initial_bytes = count_allocated_bytes();
  std::vector<void*> blocks(kBlockCount);
  for (void*& block : blocks) block = ::operator new(kAllocationBytes);
  ASSERT_GT(count_allocated_bytes(), initial_bytes + kBlockCount * kAllocationBytes / 2);
  std::thread([&] {
    for (void* block : blocks) ::operator delete(block, kAllocationBytes);
  }).join();
  mi_collect(/*force=*/true);
  EXPECT_LT(count_allocated_bytes(), initial_bytes + kBlockCount * kAllocationBytes / 10);
}

}  // namespace
}  // namespace strew
