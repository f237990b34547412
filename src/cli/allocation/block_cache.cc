// Replaces operator new and delete with a per-thread LIFO cache in front of mimalloc.
//
// mimalloc reuses a freed block only after the other free blocks of its page, by when it has left the CPU's cache. A
// request allocates about 12 coroutine frames and buffers, and reuses those of the previous request.
//
// Invariants:
// - Every block from operator new has the full size of its class, so any block of a class can replace another.
// - A thread caches blocks only while a handler is registered that frees them at its exit.
#include "cli/allocation/block_cache.h"

#include <mimalloc.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <new>
#include <utility>

namespace {

constexpr size_t kMaxCachedSize = 32768;  // Larger buffers have base/buffer_pool.h.
// Each class has its own limit. Under a common one, the blocks that a flush frees would displace the coroutine frames.
constexpr size_t kMaxStackBytes = 256 * size_t{1024};

struct SizeClass {
  size_t index;
  size_t size_bytes;
};

// Like mimalloc's, the classes are 16 bytes apart up to 128, and then four to each doubling. So rounding wastes nothing
// more, and buffers of similar sizes reuse each other.
constexpr SizeClass get_class(size_t size) {
  const size_t last_offset = std::max<size_t>(size, 1) - 1;
  const size_t shift = std::bit_width(last_offset | 127) - 3;
  const size_t step_count = last_offset >> shift;
  return {4 * (shift - 4) + step_count, (step_count + 1) << shift};
}

constexpr size_t kClassCount = get_class(kMaxCachedSize).index + 1;

// The stacks are arrays, because following a link in a block would wait for memory after every sleep of the thread.
struct Cache {
  uint32_t max_stack_bytes;  // 0 before the thread's first deallocation, and after its exit handler.
  bool is_initialized;
  std::array<uint8_t, kClassCount> block_counts;
  std::array<std::array<void*, UINT8_MAX>, kClassCount> stacks;
};

// It has no destructor, which would add a check of its initialization to every access.
constinit thread_local Cache cache{};

struct CacheExitHandler {
  ~CacheExitHandler() {
    strew::free_cached_blocks();
    cache.max_stack_bytes = 0;
  }
};

[[gnu::noinline]] void free_uncached_block(void* pointer) {
  mi_free(pointer);
  if (!strew::is_block_cache_enabled || std::exchange(cache.is_initialized, true)) return;
  thread_local const CacheExitHandler exit_handler;
  cache.max_stack_bytes = kMaxStackBytes;
}

}  // namespace

void strew::free_cached_blocks() {
  for (size_t index = 0; index < kClassCount; ++index) {
    while (cache.block_counts[index] > 0) mi_free(cache.stacks[index][--cache.block_counts[index]]);
  }
}

void* operator new(size_t size) {
  if (size > kMaxCachedSize) return mi_new(size);
  const SizeClass size_class = get_class(size);
  uint8_t& block_count = cache.block_counts[size_class.index];
  return block_count == 0 ? mi_new(size_class.size_bytes) : cache.stacks[size_class.index][--block_count];
}

void* operator new(size_t size, const std::nothrow_t& /*tag*/) noexcept {
  return mi_new_nothrow(size > kMaxCachedSize ? size : get_class(size).size_bytes);
}

void operator delete(void* pointer) noexcept { mi_free(pointer); }

void operator delete(void* pointer, size_t size) noexcept {
  if (pointer == nullptr || size > kMaxCachedSize) return free_uncached_block(pointer);
  const SizeClass size_class = get_class(size);
  uint8_t& block_count = cache.block_counts[size_class.index];
  if (block_count == UINT8_MAX || block_count * size_class.size_bytes >= cache.max_stack_bytes) {
    return free_uncached_block(pointer);
  }
  cache.stacks[size_class.index][block_count++] = pointer;
}
