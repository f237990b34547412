// The messages of vhost-user that a block device needs (docs/interop/vhost-user.rst in QEMU).
#pragma once

#include <array>
#include <cstring>

#include "gateway/vhost/virtqueue.h"
#include "runtime/linux/file_descriptor.h"
#include "runtime/task.h"

namespace strew::vhost {

// NOLINTNEXTLINE(performance-enum-size): it is a field of the header.
enum class MessageType : uint32_t {
  kGetFeatures = 1,
  kSetFeatures = 2,
  kSetOwner = 3,
  kResetOwner = 4,
  kSetMemoryTable = 5,
  kSetLogBase = 6,
  kSetRingSize = 8,
  kSetRingAddresses = 9,
  kSetRingBase = 10,
  kGetRingBase = 11,
  kSetRingKick = 12,
  kSetRingCall = 13,
  kSetRingError = 14,
  kGetProtocolFeatures = 15,
  kSetProtocolFeatures = 16,
  kGetQueueCount = 17,
  kSetRingEnable = 18,
  kSetBackendChannel = 21,
  kGetConfig = 24,
  kSetConfig = 25,
  // Not part of vhost-user. A ConnectionHolder sends them before and after its copy of QEMU's configuration.
  kBeginHandover = 0x5354'0001,  // It has QEMU's connection, and HandoverState as its payload.
  kFinishHandover = 0x5354'0002,
};
// On the back end's channel.
inline constexpr MessageType kConfigChangeMessage{2};

inline constexpr uint32_t kVersionFlag = 1;
inline constexpr uint32_t kReplyFlag = 4;
inline constexpr uint32_t kNeedsReplyFlag = 8;

inline constexpr uint64_t kLogFeature = 1 << 26;
inline constexpr uint64_t kIndirectFeature = 1 << 28;
inline constexpr uint64_t kProtocolFeature = 1 << 30;
inline constexpr uint64_t kVersion1Feature = uint64_t{1} << 32;

inline constexpr size_t kMaxRegionCount = 8;
inline constexpr uint16_t kMaxQueueCount = 256;

struct HandoverState {
  uint32_t is_new_client = 0;
  uint32_t is_suspended = 0;
};

struct ControlHeader {
  MessageType type = MessageType::kGetFeatures;
  uint32_t flags = 0;
  uint32_t size_bytes = 0;
};

struct RingValue {
  uint32_t queue_index = 0;
  uint32_t value = 0;
};

struct RingLocation {
  uint32_t queue_index = 0;
  uint32_t flags = 0;
  RingAddresses addresses;
  uint64_t log_address = 0;  // Without an IOMMU it is the used ring's guest address.
};

struct MemoryTable {
  uint32_t region_count = 0;
  uint32_t padding = 0;
  std::array<RegionDescription, kMaxRegionCount> regions;
};

struct LogDescription {
  uint64_t size_bytes = 0;
  uint64_t file_offset = 0;
};

struct ConfigSpace {
  uint32_t offset = 0;
  uint32_t size_bytes = 0;
  uint32_t flags = 0;
  std::array<uint8_t, 256> data{};
};

struct ControlMessage {
  // Bytes that the sender omitted are 0.
  template <typename T>
  T get_payload() const {
    static_assert(sizeof(T) <= sizeof(payload));
    T value;
    std::memcpy(&value, payload.data(), sizeof(T));
    return value;
  }

  ControlHeader header;
  std::array<uint8_t, sizeof(ConfigSpace)> payload{};
  std::vector<FileDescriptor> descriptors;
};

// True for the messages with which QEMU stops a device.
inline bool is_stop_message(MessageType type, RingValue payload) {
  return type == MessageType::kGetRingBase || (type == MessageType::kSetRingEnable && payload.value == 0);
}

Task<> wait_until_readable(std::shared_ptr<FileDescriptor> file);
// Returns kClosed at the end of the stream. It does not suspend if the whole message has arrived.
Task<Result<ControlMessage>> receive_message(std::shared_ptr<FileDescriptor> socket);
// It never waits: a peer that has left the socket's buffer full gets an error.
Result<> send_message(int socket, MessageType type, uint32_t flags, Bytes payload,
                      std::span<const int> descriptors = {});

}  // namespace strew::vhost
