// Replaces operator new and delete with a per-thread LIFO cache in front of mimalloc.
//
// mimalloc reuses a freed block only after the other free blocks of its page, by when it has left the CPU's cache. A
// request allocates a dozen coroutine frames and buffers, and this file hands it those of the previous request.
//
// Invariant: every block from operator new has the full size of its class, so any block of a class can replace another.
#include <mimalloc.h>

#include <array>
#include <cstdint>
#include <new>

namespace {

constexpr size_t kClassBytes = 16;
constexpr size_t kMaxCachedSize = 12288;  // An aligned buffer of two sectors.
constexpr size_t kMaxCachedBytes = size_t{4} << 20;

struct FreeBlock {
  FreeBlock* next;
};

struct Cache {
  std::array<FreeBlock*, kMaxCachedSize / kClassBytes + 1> lists;
  size_t size_bytes;
};

constinit thread_local Cache cache{};

size_t get_class(size_t size) { return (size + kClassBytes - 1) / kClassBytes; }

}  // namespace

void* operator new(size_t size) {
  if (size > kMaxCachedSize) return mi_new(size);
  const size_t index = get_class(size);
  FreeBlock* block = cache.lists[index];
  if (block == nullptr) return mi_new(index * kClassBytes);
  cache.lists[index] = block->next;
  cache.size_bytes -= index * kClassBytes;
  return block;
}

void* operator new(size_t size, const std::nothrow_t& /*tag*/) noexcept {
  return mi_new_nothrow(size > kMaxCachedSize ? size : get_class(size) * kClassBytes);
}

void operator delete(void* pointer) noexcept { mi_free(pointer); }

void operator delete(void* pointer, size_t size) noexcept {
  if (pointer == nullptr || size == 0 || size > kMaxCachedSize || cache.size_bytes >= kMaxCachedBytes) {
    return mi_free(pointer);
  }
  const size_t index = get_class(size);
  cache.lists[index] = new (pointer) FreeBlock{cache.lists[index]};
  cache.size_bytes += index * kClassBytes;
}
