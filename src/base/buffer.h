// Reference-counted byte ranges. Copies of a buffer may be on different threads.
#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <utility>

#include "base/result.h"

namespace strew {

using Bytes = std::span<const uint8_t>;
using MutableBytes = std::span<uint8_t>;

inline Bytes to_bytes(std::string_view text) { return {reinterpret_cast<const uint8_t*>(text.data()), text.size()}; }
inline std::string_view to_string_view(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// Copies share their bytes. Bytes must not change once a buffer has been passed to another component.
class Buffer {
 public:
  // The content is uninitialized.
  static Buffer allocate(size_t size);
  // As allocate, at an address that is a multiple of kBlockBytes.
  static Buffer allocate_aligned(size_t size);
  static Buffer allocate_zeroed(size_t size);
  static Buffer copy_from(Bytes bytes);

  Buffer() = default;
  Buffer(const Buffer& other) : storage_(other.storage_), data_(other.data_), size_(other.size_) {
    if (storage_ != nullptr) storage_->reference_count.fetch_add(1, std::memory_order_relaxed);
  }
  Buffer(Buffer&& other) noexcept
      : storage_(std::exchange(other.storage_, nullptr)),
        data_(std::exchange(other.data_, nullptr)),
        size_(std::exchange(other.size_, 0)) {}
  Buffer& operator=(Buffer other) noexcept {
    std::swap(storage_, other.storage_);
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
    return *this;
  }
  ~Buffer() {
    if (storage_ != nullptr) release_storage();
  }

  uint8_t* data() const { return data_; }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  uint8_t* begin() const { return data_; }
  uint8_t* end() const { return data_ + size_; }
  MutableBytes span() const { return {data_, size_}; }

  Buffer slice(size_t offset, size_t size) const {
    STREW_CHECK(offset <= size_ && size <= size_ - offset);
    Buffer result(*this);
    result.data_ += offset;
    result.size_ = size;
    return result;
  }

 private:
  struct alignas(16) Storage {
    std::atomic<size_t> reference_count;
    size_t capacity_bytes;  // They follow this header.
  };

  void release_storage();

  Storage* storage_ = nullptr;
  uint8_t* data_ = nullptr;
  size_t size_ = 0;
};

// A byte string in pieces.
using BufferChain = absl::InlinedVector<Buffer, 2>;

size_t get_total_size(const BufferChain& chain);
// Returns the chain as one buffer. Copies unless it has exactly one piece.
Buffer flatten(const BufferChain& chain);
// Returns size bytes from offset, without copying. Requires that the chain has them.
BufferChain slice_chain(const BufferChain& chain, size_t offset, size_t size);

}  // namespace strew
