// The pool is cut into slabs of one huge page. A slab stays with the size class that first needs it.
#include "base/buffer_pool.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <mutex>
#include <span>

#include "base/result.h"
#include "base/units.h"

namespace strew {
namespace {

constexpr size_t kSlabBytes = 2 * kMiB;
constexpr size_t kMinPooledBytes = 32 * kKiB;
constexpr std::array<size_t, 7> kBlocksPerSlab = {26, 13, 10, 7, 5, 3, 2};

struct FreeBlock {
  FreeBlock* next;
};

// The most recently freed block is used first, because it may still be in the processor's cache.
struct alignas(64) SizeClass {
  std::mutex mutex;
  FreeBlock* first_free = nullptr;
};

std::span<char> pool;
std::atomic<size_t> used_bytes = 0;
std::array<SizeClass, kBlocksPerSlab.size()> size_classes;

size_t get_block_bytes(size_t class_index) {
  return kSlabBytes / kBlocksPerSlab[class_index] / kBlockBytes * kBlockBytes;
}

size_t find_class_index(size_t size_bytes) {
  size_t index = 0;
  while (index < kBlocksPerSlab.size() && get_block_bytes(index) < size_bytes) ++index;
  return index;
}

}  // namespace

void enable_buffer_pool(size_t size_bytes, size_t resident_bytes) {
  void* mapping = ::mmap(nullptr, size_bytes + kSlabBytes, PROT_READ | PROT_WRITE,
                         MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  STREW_CHECK(mapping != MAP_FAILED);
  pool = {static_cast<char*>(mapping) + -reinterpret_cast<uintptr_t>(mapping) % kSlabBytes, size_bytes};
  ::madvise(pool.data(), size_bytes, MADV_HUGEPAGE);
  ::madvise(pool.data(), std::min(size_bytes, resident_bytes / kSlabBytes * kSlabBytes), MADV_POPULATE_WRITE);
}

void* allocate_pooled_block(size_t size_bytes) {
  if (size_bytes < kMinPooledBytes || pool.empty()) return nullptr;
  const size_t index = find_class_index(size_bytes);
  if (index == kBlocksPerSlab.size()) return nullptr;
  SizeClass& size_class = size_classes[index];
  {
    const std::scoped_lock lock(size_class.mutex);
    if (FreeBlock* block = size_class.first_free) return std::exchange(size_class.first_free, block->next);
  }
  if (used_bytes >= pool.size()) return nullptr;
  const size_t offset = used_bytes.fetch_add(kSlabBytes);
  if (offset + kSlabBytes > pool.size()) return nullptr;
  pool[offset] = 0;  // Takes the page fault outside the lock.
  for (size_t rank = 1; rank < kBlocksPerSlab[index]; ++rank) {
    free_pooled_block(&pool[offset + rank * get_block_bytes(index)], size_bytes);
  }
  return &pool[offset];
}

bool free_pooled_block(void* block, size_t size_bytes) {
  if (reinterpret_cast<uintptr_t>(block) - reinterpret_cast<uintptr_t>(pool.data()) >= pool.size()) return false;
  SizeClass& size_class = size_classes[find_class_index(size_bytes)];
  const std::scoped_lock lock(size_class.mutex);
  size_class.first_free = new (block) FreeBlock{size_class.first_free};
  return true;
}

}  // namespace strew
