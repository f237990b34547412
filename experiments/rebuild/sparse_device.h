// An in-memory device that stores only the non-zero part of each sector. Unwritten space and padding take no
// memory. Chunks are encrypted, so the model needs 12 bytes of memory for each lost byte.
#pragma once

#include <algorithm>
#include <cstring>
#include <string>
#include <vector>

#include "runtime/runtime.h"

namespace strew {

struct SparseDisk {
  struct Sector {
    uint32_t offset = 0;
    std::string bytes;
  };

  static constexpr uint64_t kSizeBytes = 5 * kGiB;
  static constexpr size_t kSectorsPerPage = 256;

  Sector& get_sector(uint64_t offset) {
    std::vector<Sector>& page = pages[offset / kBlockBytes / kSectorsPerPage];
    page.resize(kSectorsPerPage);
    return page[offset / kBlockBytes % kSectorsPerPage];
  }

  std::map<uint64_t, std::vector<Sector>> pages;
  uint64_t transferred_bytes = 0;
};

class SparseDevice final : public Device {
 public:
  explicit SparseDevice(SparseDisk& disk) : disk_(disk) {}

  uint64_t get_size_bytes() const override { return SparseDisk::kSizeBytes; }
  Task<Result<>> check_presence() override { co_return {}; }

  Task<Result<>> read(uint64_t offset, Buffer destination) override {
    co_await sleep_for(kLatency);
    disk_.transferred_bytes += destination.size();
    std::memset(destination.data(), 0, destination.size());
    for (size_t begin = 0; begin < destination.size(); begin += kBlockBytes) {
      const SparseDisk::Sector& sector = disk_.get_sector(offset + begin);
      std::ranges::copy(sector.bytes, destination.data() + begin + sector.offset);
    }
    co_return {};
  }

  Task<Result<>> write(uint64_t offset, BufferChain data) override {
    co_await sleep_for(kLatency);
    for (const Buffer& piece : data) {
      disk_.transferred_bytes += piece.size();
      for (size_t begin = 0; begin < piece.size(); begin += kBlockBytes, offset += kBlockBytes) {
        store_sector(piece.data() + begin, disk_.get_sector(offset));
      }
    }
    co_return {};
  }

 private:
  static constexpr Duration kLatency = 60us;
  static constexpr size_t kScanBytes = 64;

  static void store_sector(const uint8_t* data, SparseDisk::Sector& sector) {
    static constexpr std::array<uint8_t, kScanBytes> kZeros{};
    size_t begin = 0;
    size_t end = kBlockBytes;
    while (begin < end && std::memcmp(data + begin, kZeros.data(), kScanBytes) == 0) begin += kScanBytes;
    while (begin < end && std::memcmp(data + end - kScanBytes, kZeros.data(), kScanBytes) == 0) end -= kScanBytes;
    while (begin < end && data[begin] == 0) ++begin;
    while (begin < end && data[end - 1] == 0) --end;
    sector = {static_cast<uint32_t>(begin), std::string(data + begin, data + end)};
  }

  SparseDisk& disk_;
};

}  // namespace strew
