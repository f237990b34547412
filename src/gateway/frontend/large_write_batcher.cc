#include "gateway/frontend/large_write_batcher.h"

namespace strew::frontend {

Task<> LargeWriteBatcher::wait_for_batch(uint64_t size_bytes) {
  constexpr uint64_t kChunkBytes = kMaxChunkBlocks * kBlockBytes;
  const uint64_t batch_index = batch_index_;
  held_bytes_ += size_bytes;
  if (held_bytes_ + kMinWriteBytes <= kChunkBytes) {
    co_await yield_to_io();  // Lets the connection read the next header, if it has arrived.
    if (batch_index == batch_index_ && incoming_bytes_ >= kMinWriteBytes &&
        held_bytes_ + incoming_bytes_ <= kChunkBytes) {
      co_await released_.wait((co_await get_executor()).now() + kMaxDelay);
    }
  }
  if (batch_index != batch_index_) co_return;
  ++batch_index_;
  held_bytes_ = 0;
  released_.notify_all();
}

}  // namespace strew::frontend
