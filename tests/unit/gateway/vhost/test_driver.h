// A guest's memory and its driver's side of one virtqueue. Guest and client addresses are equal.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>

#include "gateway/vhost/request_dispatcher.h"

namespace strew::vhost {

inline FileDescriptor create_memory_file(uint64_t size_bytes, int seals = F_SEAL_SHRINK) {
  FileDescriptor file(::memfd_create("guest", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  STREW_CHECK(::ftruncate(file.get(), size_bytes) == 0 && ::fcntl(file.get(), F_ADD_SEALS, seals) == 0);
  return file;
}

class TestDriver {
 public:
  static constexpr uint16_t kQueueSize = 8;
  static constexpr RingAddresses kAddresses{.descriptors = 0, .used = 128, .available = 200};
  static constexpr uint64_t kRequestAddress = 256;
  static constexpr uint64_t kRequestBytes = 80;  // A table of 3 descriptors, the header and the status.
  static constexpr uint64_t kDataAddress = 1024;
  static constexpr uint64_t kRegionBytes = 16 * kKiB;  // There are two adjacent regions.

  explicit TestDriver(GuestMemory& memory, uint16_t ring_index = 0) : memory_(memory), used_index_(ring_index) {
    for (const uint64_t address : {uint64_t{0}, kRegionBytes}) {
      STREW_CHECK(memory.add_region({address, kRegionBytes, address, 0}, create_memory_file(kRegionBytes).get()));
    }
    store_value(kAddresses.available + 2, ring_index);
    store_value(kAddresses.used + 2, ring_index);
  }

  Virtqueue open_queue() const { return Virtqueue::open(memory_, kAddresses, kQueueSize).value(); }

  void store_value(uint64_t address, auto value) const { STREW_CHECK(memory_.write(address, get_object_bytes(value))); }
  template <typename T>
  T load_value(uint64_t address) const {
    T value{};
    STREW_CHECK(memory_.read(address, get_object_bytes(value)));
    return value;
  }

  static uint64_t get_table_address(uint16_t head) { return kRequestAddress + head * kRequestBytes; }
  uint8_t get_status(uint16_t head) const { return load_value<uint8_t>(get_table_address(head) + 64); }

  void submit_request(uint16_t head, uint32_t type, uint64_t sector = 0, uint64_t data_address = kDataAddress,
                      uint32_t data_bytes = kVirtioSectorBytes) const {
    const uint64_t table = get_table_address(head);
    const bool is_input = type == VIRTIO_BLK_T_IN || type == VIRTIO_BLK_T_GET_ID;
    const uint16_t data_flags = RingDescriptor::kHasNext | (is_input ? RingDescriptor::kIsWritable : 0);
    store_value(table, RingDescriptor{table + 48, 16, RingDescriptor::kHasNext, 1});
    store_value(table + 16, RingDescriptor{data_address, data_bytes, data_flags, 2});
    store_value(table + 32, RingDescriptor{table + 64, 1, RingDescriptor::kIsWritable});
    store_value(table + 48, virtio_blk_outhdr{type, 0, sector});
    store_value(table + 64, uint8_t{UINT8_MAX});
    store_value(head * sizeof(RingDescriptor), RingDescriptor{table, 48, RingDescriptor::kIsIndirect});
    const auto index = load_value<uint16_t>(kAddresses.available + 2);
    store_value(kAddresses.available + 4 + sizeof(head) * (index % kQueueSize), head);
    store_value(kAddresses.available + 2, static_cast<uint16_t>(index + 1));
  }

  // Returns the head and the length of each new completion.
  std::vector<std::array<uint32_t, 2>> take_completions() {
    std::vector<std::array<uint32_t, 2>> entries;
    for (; used_index_ != load_value<uint16_t>(kAddresses.used + 2); ++used_index_) {
      const uint64_t address = kAddresses.used + 4 + sizeof(entries[0]) * (used_index_ % kQueueSize);
      entries.push_back(load_value<std::array<uint32_t, 2>>(address));
    }
    return entries;
  }

 private:
  GuestMemory& memory_;
  uint16_t used_index_;
};

}  // namespace strew::vhost
