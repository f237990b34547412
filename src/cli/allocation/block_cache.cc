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

#include <array>
#include <cstdint>
#include <new>
#include <utility>

namespace {

constexpr size_t kClassBytes = 16;
constexpr size_t kMaxCachedSize = 12288;  // An aligned buffer of two sectors.
constexpr size_t kMaxCachedBytes = size_t{4} << 20;

struct FreeBlock {
  FreeBlock* next;
};

struct Cache {
  std::array<FreeBlock*, kMaxCachedSize / kClassBytes + 1> lists;
  size_t available_bytes;  // 0 before the thread's first deallocation, and after its exit handler.
  bool is_initialized;
};

// It has no destructor, which would add a check of its initialization to every access.
constinit thread_local Cache cache{};

struct CacheExitHandler {
  ~CacheExitHandler() {
    strew::free_cached_blocks();
    cache.available_bytes = 0;
  }
};

[[gnu::noinline]] void free_uncached_block(void* pointer) {
  mi_free(pointer);
  if (!strew::is_block_cache_enabled || std::exchange(cache.is_initialized, true)) return;
  thread_local const CacheExitHandler exit_handler;
  cache.available_bytes = kMaxCachedBytes;
}

size_t get_class(size_t size) { return (size + kClassBytes - 1) / kClassBytes; }

}  // namespace

void strew::free_cached_blocks() {
  for (size_t index = 0; index < cache.lists.size(); ++index) {
    FreeBlock*& list = cache.lists[index];
    while (list != nullptr) {
      mi_free(std::exchange(list, list->next));
      cache.available_bytes += index * kClassBytes;
    }
  }
}

void* operator new(size_t size) {
  if (size > kMaxCachedSize) return mi_new(size);
  const size_t index = get_class(size);
  FreeBlock* block = cache.lists[index];
  if (block == nullptr) return mi_new(index * kClassBytes);
  cache.lists[index] = block->next;
  cache.available_bytes += index * kClassBytes;
  return block;
}

void* operator new(size_t size, const std::nothrow_t& /*tag*/) noexcept {
  return mi_new_nothrow(size > kMaxCachedSize ? size : get_class(size) * kClassBytes);
}

void operator delete(void* pointer) noexcept { mi_free(pointer); }

void operator delete(void* pointer, size_t size) noexcept {
  if (pointer == nullptr || size == 0 || size > kMaxCachedSize || cache.available_bytes < kMaxCachedSize) {
    return free_uncached_block(pointer);
  }
  const size_t index = get_class(size);
  cache.lists[index] = new (pointer) FreeBlock{cache.lists[index]};
  cache.available_bytes -= index * kClassBytes;
}
