#include "runtime/stream.h"

#include <algorithm>
#include <cstring>

namespace strew {
namespace {

constexpr size_t kMinReadBufferBytes = 4 * kKiB;
constexpr size_t kMaxReadBufferBytes = 256 * kKiB;
constexpr size_t kDirectReadBytes = 64 * kKiB;
constexpr size_t kMinUnbufferedBytes = 128 * kKiB;
constexpr size_t kScratchBytes = 4 * kKiB;
constexpr size_t kMaxCopiedBytes = 256;

}  // namespace

Task<Result<>> StreamReader::fill(size_t size) {
  while (end_ - begin_ < size) {
    const size_t capacity = std::max({size, receive_bytes_, kMinReadBufferBytes});
    Buffer target =
        capacity <= buffer_.size() && buffer_.size() <= kMaxReadBufferBytes ? buffer_ : Buffer::allocate(capacity);
    if (end_ > begin_) std::memmove(target.data(), buffer_.data() + begin_, end_ - begin_);
    buffer_ = std::move(target);
    end_ -= std::exchange(begin_, 0);
    CO_ASSIGN_OR_RETURN(const size_t received, co_await socket_.receive(buffer_.slice(end_, capacity - end_)));
    end_ += received;
    if (end_ == capacity) receive_bytes_ = std::min(2 * capacity, kMaxReadBufferBytes);
  }
  co_return {};
}

bool StreamReader::has_large_buffer() const { return std::max(buffer_.size(), receive_bytes_) > kMinReadBufferBytes; }

Task<Result<Buffer>> StreamReader::read(size_t size) {
  if (size == 0) co_return Buffer();
  if (size < kDirectReadBytes && end_ - begin_ < size) CO_RETURN_IF_ERROR(co_await fill(size));
  Buffer result = size < kDirectReadBytes ? Buffer::allocate(size) : Buffer::allocate_aligned(size);
  if (size >= kDirectReadBytes) {
    CO_RETURN_IF_ERROR(co_await read_into(result));
  } else {
    std::copy_n(buffer_.data() + std::exchange(begin_, begin_ + size), size, result.data());
  }
  co_return result;
}

Task<Result<>> StreamReader::read_into(Buffer destination) {
  const size_t size = destination.size();
  size_t offset = std::min(size, end_ - begin_);
  std::copy_n(buffer_.data() + begin_, offset, destination.data());
  consume(offset);
  if (size >= kMinUnbufferedBytes) receive_bytes_ = 0;
  while (offset < size) {
    const Result<size_t> received = co_await socket_.receive(destination.slice(offset, size - offset));
    if (has_error(received, ErrorCode::kTimeout)) {
      buffer_ = Buffer::copy_from(destination.span().first(offset));
      begin_ = 0;
      end_ = offset;
    }
    CO_RETURN_IF_ERROR(received);
    offset += *received;
  }
  co_return {};
}

MutableBytes StreamWriter::append_uninitialized(size_t size) {
  if (scratch_.size() - scratch_used_ < size) {
    queue_scratch();
    scratch_ = Buffer::allocate(std::max(size, kScratchBytes));
  }
  unsent_bytes_ += size;
  appended_.notify_all();
  return scratch_.span().subspan(std::exchange(scratch_used_, scratch_used_ + size), size);
}

void StreamWriter::append(Buffer data) {
  if (data.size() <= kMaxCopiedBytes) {
    std::copy_n(data.data(), data.size(), append_uninitialized(data.size()).data());
    return;
  }
  queue_scratch();
  unsent_bytes_ += data.size();
  queue_.push_back(std::move(data));
  appended_.notify_all();
}

void StreamWriter::append_ciphertext(BufferChain data) {
  ciphertext_ranges_.push_back({unsent_bytes_ - sending_bytes_, get_total_size(data)});
  for (Buffer& part : data) append(std::move(part));
}

void StreamWriter::queue_scratch() {
  if (scratch_used_ == 0) return;
  queue_.push_back(scratch_.slice(0, scratch_used_));
  scratch_ = scratch_.slice(scratch_used_, scratch_.size() - scratch_used_);
  scratch_used_ = 0;
}

Task<Result<>> StreamWriter::run() {
  while (true) {
    while (unsent_bytes_ == 0) co_await appended_.wait();
    co_await defer_until_idle();
    queue_scratch();
    sending_bytes_ = unsent_bytes_;
    CO_RETURN_IF_ERROR(
        co_await socket_.send_with_ciphertext(std::exchange(queue_, {}), std::exchange(ciphertext_ranges_, {})));
    unsent_bytes_ -= std::exchange(sending_bytes_, 0);
    sent_.notify_all();
  }
}

Task<> StreamWriter::drain(size_t max_bytes) {
  while (unsent_bytes_ > max_bytes) co_await sent_.wait();
}

}  // namespace strew
