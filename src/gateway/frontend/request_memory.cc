#include "gateway/frontend/request_memory.h"

#include "base/scope_exit.h"

namespace strew::frontend {
namespace {

constexpr uint64_t kFreeBytesPerHeldByte = 4;
// An account below this passes the queue however long its head has waited.
constexpr uint64_t kSmallAccountBytes = 256 * kKiB;
// With this much free, an overdue read of any size passes.
constexpr uint64_t kReadReserveBytes = 48 * kMiB;
constexpr uint64_t kPeakStartBytes = 128 * kMiB;
constexpr uint64_t kPeakEndBytes = 8 * kMiB;
constexpr Duration kPeakCheckInterval = 2s;
constexpr Duration kStallCheckInterval = 100ms;
constexpr Duration kLogInterval = 10s;

}  // namespace

RequestMemory::RequestMemory(Runtime& runtime, uint64_t limit_bytes, std::function<Task<>(Runtime&)> release_free_pages)
    : runtime_(runtime), limit_bytes_(std::max(limit_bytes, kMinLimitBytes)), tasks_(runtime) {
  if (release_free_pages) tasks_.spawn(release_pages_after_peaks(std::move(release_free_pages)));
}

Task<> RequestMemory::release_pages_after_peaks(std::function<Task<>(Runtime&)> release_free_pages) {
  bool has_peaked = false;
  while (true) {
    max_used_bytes_ = used_bytes_;
    co_await sleep_for(kPeakCheckInterval);
    has_peaked |= max_used_bytes_ > kPeakStartBytes;
    if (max_used_bytes_ < kPeakEndBytes && std::exchange(has_peaked, false)) co_await release_free_pages(runtime_);
  }
}

RequestMemory::Waiter* RequestMemory::find_oldest_waiter() {
  for (Waiter& waiter : waiters_) {
    if (!holds_most_memory(*waiter.volume)) return &waiter;
  }
  return nullptr;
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
  uint64_t& volume_bytes = volume_->second.used_bytes;
  STREW_CHECK(volume_bytes >= get_total_bytes());
  volume_bytes = volume_bytes - get_total_bytes() + request_bytes + reply_bytes;
  if (write_bytes_ > request_bytes) memory_.write_bytes_ -= std::exchange(write_bytes_, request_bytes) - request_bytes;
  memory_.max_used_bytes_ = std::max(memory_.max_used_bytes_, memory_.used_bytes_);
  request_bytes_ = request_bytes;
  reply_bytes_ = reply_bytes;
}

void RequestMemory::Account::add_request(uint64_t size_bytes, bool is_write) {
  set_usage(request_bytes_ + size_bytes, reply_bytes_);
  if (!is_write) return;
  write_bytes_ += size_bytes;
  memory_.write_bytes_ += size_bytes;
}

RequestMemory::Account::Account(RequestMemory& memory, std::function<void()> evict)
    : memory_(memory), volume_(memory.volumes_.try_emplace("").first), evict_(std::move(evict)) {
  ++volume_->second.account_count;
}

RequestMemory::Account::~Account() {
  set_usage(0, 0);
  leave_volume();
}

void RequestMemory::Account::set_volume(const std::string& name) {
  STREW_CHECK(get_total_bytes() == 0);
  leave_volume();
  volume_ = memory_.volumes_.try_emplace(name).first;
  ++volume_->second.account_count;
}

void RequestMemory::Account::leave_volume() {
  if (--volume_->second.account_count == 0) memory_.volumes_.erase(volume_);
}

// It ignores the queue of the account's own volume.
bool RequestMemory::Account::can_reserve(uint64_t size_bytes, bool is_write) const {
  const VolumeShare& volume = volume_->second;
  const uint64_t account_bytes = get_total_bytes() + size_bytes;
  uint64_t needed_bytes = kFreeBytesPerHeldByte * account_bytes;
  // Writes that wait without limit may never free more.
  if (!is_write && volume.used_bytes < kSmallAccountBytes && volume.head != nullptr && volume.head->is_overdue) {
    needed_bytes = std::min(needed_bytes, kReadReserveBytes);
  }
  const Waiter* oldest = memory_.find_oldest_waiter();
  if (oldest != nullptr && (oldest->volume == &volume || may_pass(*oldest, is_write))) oldest = nullptr;
  if (oldest != nullptr && account_bytes >= oldest->size_bytes) return false;
  if (account_bytes >= kSmallAccountBytes) {
    if (oldest != nullptr && oldest->is_overdue && volume.used_bytes >= kSmallAccountBytes) return false;
    const uint64_t read_reserve_bytes = std::max(memory_.limit_bytes_ / 16, kReadReserveBytes + size_bytes);
    if (is_write && memory_.write_bytes_ + read_reserve_bytes > memory_.limit_bytes_) return false;
    needed_bytes = std::max(needed_bytes, std::min(volume.used_bytes, memory_.limit_bytes_ / 4));
  }
  return memory_.used_bytes_ + needed_bytes <= memory_.limit_bytes_;
}

bool RequestMemory::Account::try_reserve(uint64_t size_bytes, bool is_write) {
  if (size_bytes == 0) return true;
  if (const Waiter* head = volume_->second.head; head != nullptr && !may_pass(*head, is_write)) {
    const uint64_t account_bytes = get_total_bytes() + size_bytes;
    if (account_bytes >= head->size_bytes || (head->is_overdue && account_bytes >= kSmallAccountBytes)) return false;
  }
  if (!can_reserve(size_bytes, is_write)) return false;
  add_request(size_bytes, is_write);
  return true;
}

Task<> RequestMemory::Account::wait_and_reserve(uint64_t size_bytes, bool is_write) {
  Runtime& runtime = memory_.runtime_;
  runtime.count_event("nbd.memory_wait");
  if (runtime.now() >= memory_.next_log_time_) {
    memory_.next_log_time_ = runtime.now() + kLogInterval;
    runtime.get_logger().warn("nbd_request_waits_for_memory size_bytes={} used_bytes={} limit_bytes={}", size_bytes,
                              memory_.used_bytes_, memory_.limit_bytes_);
  }
  VolumeShare& volume = volume_->second;
  // A read does not queue behind a write, which may wait without limit.
  while (volume.head != nullptr && may_pass(*volume.head, is_write)) {
    if (try_reserve(size_bytes, is_write)) co_return;
    co_await memory_.released_.wait(runtime.now() + kStallCheckInterval);
  }
  const Semaphore::Permit lock = co_await volume.queue_lock.acquire();
  Waiter waiter;
  waiter.volume = &volume;
  waiter.size_bytes = size_bytes;
  waiter.is_write = is_write;
  volume.head = &waiter;
  memory_.waiters_.push_back(waiter);
  const ScopeExit leave_queue([&] {
    volume.head = nullptr;
    waiter.unlink();
    if (Waiter* oldest = memory_.find_oldest_waiter()) oldest->is_oldest.notify_all();
  });
  const TimePoint bypass_deadline = runtime.now() + kMaxBypassTime;
  while (!can_reserve(size_bytes, is_write)) {
    const TimePoint now = runtime.now();
    waiter.is_overdue = now >= bypass_deadline;
    // A release wakes at most two waiters.
    const bool is_next = memory_.holds_most_memory(volume) || memory_.find_oldest_waiter() == &waiter;
    if (is_next) memory_.evict_stalled_account();
    co_await (is_next ? memory_.released_ : waiter.is_oldest).wait(now + kStallCheckInterval);
  }
  add_request(size_bytes, is_write);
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

}  // namespace strew::frontend
