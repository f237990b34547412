#include "runtime/emulation/emulated_socket.h"

#include <algorithm>

namespace strew {
namespace {

// The defaults of Linux: the largest TCP send buffer, and the largest packet with segmentation offload.
constexpr size_t kSocketBufferBytes = 4 * kMiB;
constexpr size_t kPacketBytes = 64 * kKiB;
constexpr size_t kMinStagingBytes = 2 * kKiB;
constexpr size_t kMaxCopiedBytes = 16 * kKiB;

// On a fast link a segment is 200 us of packets, because each costs a timer and a system call.
size_t get_segment_bytes(const Throttle& throttle) {
  return std::clamp(round_up(throttle.get_bandwidth() / 5000, kPacketBytes), kPacketBytes, 4 * kPacketBytes);
}

}  // namespace

void EmulatedSocket::enqueue(Direction& direction, Throttle& throttle, TimePoint now, Segment segment) {
  segment.position = throttle.enqueue(now, segment.size);
  direction.queued_bytes += segment.size;
  direction.segments.push_back(std::move(segment));
  direction.changed.notify_all();
}

Task<Result<>> EmulatedSocket::send(BufferChain data) {
  if (link_.outbound.is_unlimited() && !outbound_.is_pumping && !outbound_.error) return inner_->send(std::move(data));
  return send_throttled(std::move(data));
}

Task<Result<>> EmulatedSocket::send_throttled(BufferChain data) {
  Executor& executor = co_await get_executor();
  const size_t segment_bytes = get_segment_bytes(link_.outbound) + kMinStagingBytes;  // With room for framing.
  for (size_t index = 0; index < data.size();) {
    while (!outbound_.error && outbound_.queued_bytes >= kSocketBufferBytes) co_await outbound_.changed.wait();
    if (outbound_.error) co_return std::unexpected(*outbound_.error);
    Segment segment;
    while (index < data.size() && segment.size < segment_bytes) {
      Buffer& piece = data[index];
      const size_t size = std::min(piece.size(), segment_bytes - segment.size);
      segment.pieces.push_back(piece.slice(0, size));
      segment.size += size;
      piece = piece.slice(size, piece.size() - size);
      if (piece.empty()) ++index;
    }
    enqueue(outbound_, link_.outbound, executor.now(), std::move(segment));
    if (!outbound_.is_pumping) start_pump(executor, outbound_, pump_outbound());
  }
  co_return {};
}

Task<> EmulatedSocket::pump_outbound() {
  while (!outbound_.segments.empty() && !outbound_.error) {
    co_await link_.outbound.wait_until_served(outbound_.segments.front().position);
    const TimePoint now = (co_await get_executor()).now();
    BufferChain served;
    do {
      std::ranges::move(outbound_.segments.front().pieces, std::back_inserter(served));
      outbound_.segments.pop_front();
    } while (!outbound_.segments.empty() && link_.outbound.get_delay(now, outbound_.segments.front().position) == 0s);
    const size_t size = get_total_size(served);
    const Result<> result = co_await inner_->send(std::move(served));
    if (!result) outbound_.error = result.error();
    outbound_.queued_bytes -= size;
    outbound_.changed.notify_all();
  }
  outbound_.is_pumping = false;
}

void EmulatedSocket::start_pump(Executor& executor, Direction& direction, Task<> pump) {
  if (!scope_) scope_.emplace(executor);
  direction.is_pumping = true;
  scope_->spawn(std::move(pump));
}

Task<> EmulatedSocket::release_thread() {
  if (!scope_) co_return;
  is_releasing_ = true;
  inner_->interrupt_receive();
  inbound_.changed.notify_all();
  co_await scope_->join();
  scope_.reset();
  is_releasing_ = false;
}

bool EmulatedSocket::is_inbound_unlimited() const {
  return link_.inbound.is_unlimited() && inbound_.segments.empty() && !inbound_.is_pumping && !inbound_.error;
}

Task<Result<size_t>> EmulatedSocket::receive(Buffer destination) {
  Executor& executor = co_await get_executor();
  if (is_inbound_unlimited()) {
    CO_ASSIGN_OR_RETURN(const size_t size, co_await inner_->receive(destination));
    // The limit may have been set during the receive.
    if (!link_.inbound.is_unlimited())
      co_await link_.inbound.wait_until_served(link_.inbound.enqueue(executor.now(), size));
    co_return size;
  }
  CO_RETURN_IF_ERROR(co_await wait_for_served_bytes());
  const TimePoint now = executor.now();
  size_t offset = 0;
  do {
    const Buffer piece = take_served_bytes(destination.size() - offset);
    std::ranges::copy(piece, destination.data() + offset);
    offset += piece.size();
  } while (offset < destination.size() && !inbound_.segments.empty() &&
           link_.inbound.get_delay(now, inbound_.segments.front().position) == 0s);
  co_return offset;
}

Task<Result<Buffer>> EmulatedSocket::receive_buffer(size_t max_bytes) {
  if (is_inbound_unlimited()) co_return co_await Socket::receive_buffer(max_bytes);
  CO_RETURN_IF_ERROR(co_await wait_for_served_bytes());
  co_return take_served_bytes(max_bytes);
}

Task<Result<>> EmulatedSocket::wait_for_served_bytes() {
  while (inbound_.segments.empty()) {
    if (inbound_.error) co_return std::unexpected(*inbound_.error);
    if (inbound_.is_pumping) {
      co_await inbound_.changed.wait();
    } else {
      start_pump(co_await get_executor(), inbound_, pump_inbound());
    }
  }
  co_await link_.inbound.wait_until_served(inbound_.segments.front().position);
  co_return {};
}

Buffer EmulatedSocket::take_served_bytes(size_t max_bytes) {
  Buffer& piece = inbound_.segments.front().pieces.front();
  Buffer taken = piece.slice(0, std::min(piece.size(), max_bytes));
  piece = piece.slice(taken.size(), piece.size() - taken.size());
  if (piece.empty()) inbound_.segments.pop_front();
  inbound_.queued_bytes -= taken.size();
  inbound_.changed.notify_all();
  return taken;
}

// The staging buffer starts small, because most of a node's connections carry only small messages.
Task<> EmulatedSocket::pump_inbound() {
  Executor& executor = co_await get_executor();
  Buffer staging = Buffer::allocate(kMinStagingBytes);
  do {
    while (inbound_.queued_bytes >= kSocketBufferBytes && !is_releasing_) co_await inbound_.changed.wait();
    if (is_releasing_) break;
    const Result<size_t> size = co_await inner_->receive(staging);
    if (!size) {
      if (!has_error(size, ErrorCode::kTimeout)) inbound_.error = size.error();
      break;
    }
    Buffer received = staging.slice(0, *size);
    if (*size < std::min(staging.size(), kMaxCopiedBytes)) {
      received = Buffer::copy_from(received.span());
    } else {
      staging = Buffer::allocate(std::min(8 * staging.size(), get_segment_bytes(link_.inbound) + kMinStagingBytes));
    }
    enqueue(inbound_, link_.inbound, executor.now(), {.pieces = {std::move(received)}, .size = *size});
  } while (!link_.inbound.is_unlimited());
  inbound_.is_pumping = false;
  inbound_.changed.notify_all();
}

}  // namespace strew
