// Controls the per-thread cache of freed blocks in block_cache.cc.
#pragma once

#include <atomic>

namespace strew {

// Only nodes and gateways set it. In a controller, blocks from other threads would fill each cache over hours, and no
// request would gain from that (journal/measurements/soak.md).
inline constinit std::atomic<bool> is_block_cache_enabled = false;

// Empties the cache of the calling thread.
void free_cached_blocks();

}  // namespace strew
