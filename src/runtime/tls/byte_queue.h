// A byte string in pieces that is consumed from its front, without copying.
#pragma once

#include <algorithm>

#include "base/buffer.h"

namespace strew {

class ByteQueue {
 public:
  ByteQueue() = default;
  explicit ByteQueue(BufferChain pieces) : pieces_(std::move(pieces)), size_(get_total_size(pieces_)) {}

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

  // Requires that no piece is empty.
  // Merges the earlier pieces first, so that a peer that sends single bytes cannot make each retain a large buffer.
  void append(Buffer piece) {
    if (pieces_.size() > index_ + 1) *this = ByteQueue({take_prefix(size_)});
    pieces_.erase(pieces_.begin(), pieces_.begin() + std::exchange(index_, 0));
    size_ += piece.size();
    pieces_.push_back(std::move(piece));
  }

  // Removes size bytes, and passes each contiguous part of them to visit.
  template <std::invocable<Bytes> Visit>
  void consume(size_t size, Visit visit) {
    STREW_CHECK(size <= size_);
    size_ -= size;
    while (size > 0) {
      const Bytes piece = pieces_[index_].span();
      const Bytes part = piece.subspan(offset_, std::min(size, piece.size() - offset_));
      if (!part.empty()) visit(part);
      size -= part.size();
      offset_ += part.size();
      if (offset_ < piece.size()) break;
      pieces_[index_++] = {};
      offset_ = 0;
    }
  }
  void consume_into(MutableBytes destination) {
    uint8_t* cursor = destination.data();
    consume(destination.size(), [&](Bytes part) { cursor = std::copy_n(part.data(), part.size(), cursor); });
  }
  // Copies only if the bytes span several pieces. Requires that size is positive.
  Buffer take_prefix(size_t size) {
    STREW_CHECK(size > 0 && size <= size_);
    const bool is_contiguous = size <= pieces_[index_].size() - offset_;
    Buffer prefix = is_contiguous ? pieces_[index_].slice(offset_, size) : Buffer::allocate(size);
    if (!is_contiguous) copy_prefix(prefix.span());
    consume(size, [](Bytes) {});
    return prefix;
  }

  // Never copies.
  BufferChain take_pieces(size_t size) {
    BufferChain pieces;
    consume(size, [&](Bytes part) { pieces.push_back(pieces_[index_].slice(offset_, part.size())); });
    return pieces;
  }

  void copy_prefix(MutableBytes destination) const {
    STREW_CHECK(destination.size() <= size_);
    for (size_t index = index_, offset = offset_; !destination.empty(); ++index, offset = 0) {
      const size_t size = std::min(destination.size(), pieces_[index].size() - offset);
      std::copy_n(pieces_[index].data() + offset, size, destination.data());
      destination = destination.subspan(size);
    }
  }

 private:
  BufferChain pieces_;
  size_t size_ = 0;
  size_t index_ = 0;   // Of the first piece with unconsumed bytes.
  size_t offset_ = 0;  // In that piece.
};

}  // namespace strew
