// The storage of large buffers, from huge pages that are never returned to the system.
//
// The allocator gives large blocks back after a few seconds, so a burst of traffic would begin with page faults.
#pragma once

#include <cstddef>

namespace strew {

// Starts to use a pool of size_bytes, of which resident_bytes are made resident at once. Call it before starting
// threads.
void enable_buffer_pool(size_t size_bytes, size_t resident_bytes);

// Both are thread-safe. Returns null if the pool has no block for that size.
void* allocate_pooled_block(size_t size_bytes);
// Returns false if the block is not from the pool.
bool free_pooled_block(void* block, size_t size_bytes);

}  // namespace strew
