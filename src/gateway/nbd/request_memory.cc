#include "gateway/nbd/request_memory.h"

namespace strew::nbd {
namespace {

constexpr uint64_t kFreeBytesPerHeldByte = 4;
// An account below this passes the queue however long its head has waited.
constexpr uint64_t kSmallAccountBytes = 256 * kKiB;
constexpr uint64_t kPeakStartBytes = 128 * kMiB;
constexpr uint64_t kPeakEndBytes = 8 * kMiB;
constexpr Duration kPeakCheckInterval = 2s;
constexpr Duration kStallCheckInterval = 100ms;
constexpr Duration kLogInterval = 10s;

}  // namespace

RequestMemory::RequestMemory(Runtime& runtime, uint64_t limit_bytes, std::function<void()> release_free_pages)
    : runtime_(runtime), limit_bytes_(std::max(limit_bytes, kMinLimitBytes)), tasks_(runtime) {
  if (release_free_pages) tasks_.spawn(release_pages_after_peaks(std::move(release_free_pages)));
}

Task<> RequestMemory::release_pages_after_peaks(std::function<void()> release_free_pages) {
  bool has_peaked = false;
  while (true) {
    max_used_bytes_ = used_bytes_;
    co_await sleep_for(kPeakCheckInterval);
    has_peaked |= max_used_bytes_ > kPeakStartBytes;
    if (max_used_bytes_ < kPeakEndBytes && std::exchange(has_peaked, false)) release_free_pages();
  }
}

bool RequestMemory::has_free_bytes(uint64_t account_bytes) const {
  return used_bytes_ + kFreeBytesPerHeldByte * account_bytes <= limit_bytes_;
}

void RequestMemory::evict_stalled_account() {
  const TimePoint latest_start_time = runtime_.now() - kStallTimeout;
  Account* largest = nullptr;
  uint64_t largest_bytes = 0;
  for (const Transfer& transfer : transfers_) {
    if (transfer.start_time > latest_start_time) break;
    if (transfer.account.get_total_bytes() <= largest_bytes) continue;
    largest = &transfer.account;
    largest_bytes = largest->get_total_bytes();
  }
  if (largest != nullptr && largest->evict_) std::exchange(largest->evict_, nullptr)();
}

void RequestMemory::Account::set_usage(uint64_t request_bytes, uint64_t reply_bytes) {
  if (request_bytes + reply_bytes < get_total_bytes()) memory_.released_.notify_all();
  memory_.used_bytes_ = memory_.used_bytes_ - get_total_bytes() + request_bytes + reply_bytes;
  memory_.max_used_bytes_ = std::max(memory_.max_used_bytes_, memory_.used_bytes_);
  request_bytes_ = request_bytes;
  reply_bytes_ = reply_bytes;
}

bool RequestMemory::Account::try_reserve(uint64_t size_bytes) {
  if (size_bytes == 0) return true;
  const uint64_t account_bytes = get_total_bytes() + size_bytes;
  if (memory_.queue_lock_.get_available() == 0 && account_bytes >= memory_.bypass_limit_bytes_) return false;
  if (!memory_.has_free_bytes(account_bytes)) return false;
  set_usage(request_bytes_ + size_bytes, reply_bytes_);
  return true;
}

Task<> RequestMemory::Account::wait_and_reserve(uint64_t size_bytes) {
  Runtime& runtime = memory_.runtime_;
  runtime.count_event("nbd.memory_wait");
  if (runtime.now() >= memory_.next_log_time_) {
    memory_.next_log_time_ = runtime.now() + kLogInterval;
    runtime.get_logger().warn("nbd_request_waits_for_memory size_bytes={} used_bytes={} limit_bytes={}", size_bytes,
                              memory_.used_bytes_, memory_.limit_bytes_);
  }
  const Semaphore::Permit lock = co_await memory_.queue_lock_.acquire();
  const TimePoint bypass_deadline = runtime.now() + kMaxBypassTime;
  while (!memory_.has_free_bytes(size_bytes)) {
    const TimePoint now = runtime.now();
    memory_.bypass_limit_bytes_ = now < bypass_deadline ? size_bytes : std::min(size_bytes, kSmallAccountBytes);
    memory_.evict_stalled_account();
    co_await memory_.released_.wait(now + kStallCheckInterval);
  }
  set_usage(request_bytes_ + size_bytes, reply_bytes_);
}

Task<Result<>> AccountedSocket::send(BufferChain data) {
  const size_t size_bytes = get_total_size(data);
  for (size_t offset = 0; offset < size_bytes; offset += RequestMemory::kSliceBytes) {
    const size_t slice_bytes = std::min(RequestMemory::kSliceBytes, size_bytes - offset);
    BufferChain slice = slice_bytes == size_bytes ? std::exchange(data, {}) : slice_chain(data, offset, slice_bytes);
    const RequestMemory::Transfer transfer(account_);
    CO_RETURN_IF_ERROR(co_await socket_.send(std::move(slice)));
  }
  account_.release_sent_bytes(size_bytes);
  co_return {};
}

}  // namespace strew::nbd
