#include "base/buffer.h"

#include <algorithm>
#include <cstdlib>
#include <new>

#include "base/buffer_pool.h"
#include "base/units.h"

namespace strew {

Buffer Buffer::allocate(size_t size) {
  Buffer buffer;
  void* block = allocate_pooled_block(sizeof(Storage) + size);
  buffer.storage_ = new (block != nullptr ? block : ::operator new(sizeof(Storage) + size)) Storage{1, size};
  buffer.data_ = reinterpret_cast<uint8_t*>(buffer.storage_ + 1);
  buffer.size_ = size;
  return buffer;
}

Buffer Buffer::allocate_aligned(size_t size) {
  Buffer buffer = allocate(size + kBlockBytes - sizeof(Storage));
  buffer.data_ += -reinterpret_cast<uintptr_t>(buffer.data_) % kBlockBytes;
  buffer.size_ = size;
  return buffer;
}

Buffer Buffer::allocate_zeroed(size_t size) {
  Buffer buffer = allocate(size);
  std::ranges::fill(buffer, uint8_t{0});
  return buffer;
}

Buffer Buffer::copy_from(Bytes bytes) {
  Buffer buffer = allocate(bytes.size());
  std::copy_n(bytes.data(), bytes.size(), buffer.data());
  return buffer;
}

// The only owner needs no atomic write.
void Buffer::release_storage() {
  std::atomic<size_t>& count = storage_->reference_count;
  if (count.load(std::memory_order_acquire) != 1 && count.fetch_sub(1, std::memory_order_acq_rel) != 1) return;
  const size_t size_bytes = sizeof(Storage) + storage_->capacity_bytes;
  if (!free_pooled_block(storage_, size_bytes)) ::operator delete(storage_, size_bytes);
}

size_t get_total_size(const BufferChain& chain) {
  size_t size = 0;
  for (const Buffer& piece : chain) size += piece.size();
  return size;
}

Buffer flatten(const BufferChain& chain) {
  if (chain.size() == 1) return chain.front();
  Buffer result = Buffer::allocate(get_total_size(chain));
  uint8_t* cursor = result.data();
  for (const Buffer& piece : chain) cursor = std::copy_n(piece.data(), piece.size(), cursor);
  return result;
}

BufferChain slice_chain(const BufferChain& chain, size_t offset, size_t size) {
  BufferChain result;
  for (const Buffer& piece : chain) {
    if (size == 0) break;
    const size_t skipped = std::min(offset, piece.size());
    const size_t taken = std::min(size, piece.size() - skipped);
    if (taken > 0) result.push_back(piece.slice(skipped, taken));
    offset -= skipped;
    size -= taken;
  }
  STREW_CHECK(size == 0);
  return result;
}

}  // namespace strew
