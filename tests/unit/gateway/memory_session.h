// One volume in memory, exported as "disk".
#pragma once

#include <algorithm>

#include "gateway/session.h"

namespace strew {

struct MemoryVolume : SessionProvider {
  explicit MemoryVolume(uint64_t size_bytes) : bytes(size_bytes) { is_running.set(); }
  Task<Result<std::unique_ptr<Session>>> open_session(std::string export_name) override;

  std::vector<uint8_t> bytes;
  std::optional<Error> error;  // Fails every request.
  Event is_running;            // Requests wait for it.
  Event end_event;
  bool is_throttled = false;
  Duration service_time{};  // If it is not zero, requests run one at a time and take this long.
  Semaphore service_slot{1};
  size_t started_count = 0;
  size_t session_count = 0;
};

class MemorySession : public Session {
 public:
  explicit MemorySession(MemoryVolume& volume) : volume_(volume) { ++volume_.session_count; }
  ~MemorySession() override { --volume_.session_count; }

  uint64_t get_size_bytes() const override { return volume_.bytes.size(); }
  Event& get_end_event() override { return volume_.end_event; }
  bool is_throttled() const override { return volume_.is_throttled; }

  Task<Result<BufferChain>> read(uint64_t offset, uint64_t size_bytes) override {
    STREW_CHECK(size_bytes > 0);
    CO_ASSIGN_OR_RETURN(const MutableBytes bytes, co_await access_bytes(offset, size_bytes));
    co_return BufferChain{Buffer::copy_from(bytes.first(size_bytes / 2)),
                          Buffer::copy_from(bytes.subspan(size_bytes / 2))};
  }

  Task<Result<>> write(uint64_t offset, Buffer data) override {
    CO_ASSIGN_OR_RETURN(const MutableBytes bytes, co_await access_bytes(offset, data.size()));
    std::copy_n(data.data(), data.size(), bytes.data());
    co_return {};
  }

  Task<Result<>> write_zeros(uint64_t offset, uint64_t size_bytes) override {
    STREW_CHECK(size_bytes > 0);
    CO_ASSIGN_OR_RETURN(const MutableBytes bytes, co_await access_bytes(offset, size_bytes));
    std::ranges::fill(bytes, 0);
    co_return {};
  }

  // Returns one extent per block, which is allocated if it is not all zeros.
  Task<Result<std::vector<AllocationExtent>>> get_allocation(uint64_t offset, uint64_t size_bytes,
                                                             uint32_t /*max_extent_count*/) override {
    STREW_CHECK(size_bytes > 0);
    CO_ASSIGN_OR_RETURN(MutableBytes bytes, co_await access_bytes(offset, size_bytes));
    std::vector<AllocationExtent> extents;
    while (!bytes.empty()) {
      const size_t extent_bytes = std::min(bytes.size(), kBlockBytes);
      extents.push_back({extent_bytes, std::ranges::any_of(bytes.first(extent_bytes), std::identity())});
      bytes = bytes.subspan(extent_bytes);
    }
    co_return extents;
  }

 private:
  Task<Result<MutableBytes>> access_bytes(uint64_t offset, uint64_t size_bytes) {
    STREW_CHECK(offset <= get_size_bytes() && size_bytes <= get_size_bytes() - offset);
    ++volume_.started_count;
    co_await volume_.is_running.wait();
    if (volume_.service_time > 0s) {
      const Semaphore::Permit slot = co_await volume_.service_slot.acquire();
      co_await sleep_for(volume_.service_time);
    }
    if (volume_.error) co_return std::unexpected(*volume_.error);
    co_return MutableBytes(volume_.bytes).subspan(offset, size_bytes);
  }

  MemoryVolume& volume_;
};

inline Task<Result<std::unique_ptr<Session>>> MemoryVolume::open_session(std::string export_name) {
  if (export_name != "disk" && !export_name.starts_with("disk-"))
    co_return make_error(ErrorCode::kNotFound, "no volume is named {}", export_name);
  co_return std::make_unique<MemorySession>(*this);
}

}  // namespace strew
