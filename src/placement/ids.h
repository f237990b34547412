// Identifiers. The controller allocates the numeric ones from 1 and never reuses them; 0 means none.
#pragma once

#include <compare>
#include <cstdint>
#include <utility>

namespace strew {

enum class RackId : uint32_t {};  // 0 is no rack label.
enum class MachineId : uint32_t {};
enum class DiskId : uint32_t {};
enum class VolumeId : uint32_t {};
enum class JournalId : uint64_t {};
enum class LaneId : uint64_t {};

inline uint32_t format_as(MachineId id) { return std::to_underlying(id); }
inline uint32_t format_as(DiskId id) { return std::to_underlying(id); }
inline uint32_t format_as(VolumeId id) { return std::to_underlying(id); }
inline uint64_t format_as(JournalId id) { return std::to_underlying(id); }
inline uint64_t format_as(LaneId id) { return std::to_underlying(id); }

// A point of the placement ring.
using RingPosition = uint32_t;
inline constexpr uint64_t kRingPositionCount = uint64_t{1} << 32;

// Unique forever by (volume, epoch, sequence). The writer chooses the position, which selects the range. IDs sort by
// position, so the chunks of a range are adjacent in a disk's catalog.
struct ChunkId {
  RingPosition position = 0;
  VolumeId volume{};
  uint32_t epoch = 0;
  uint32_t sequence = 0;

  // Orders the chunks of one volume by age.
  uint64_t get_serial() const { return uint64_t{epoch} << 32 | sequence; }

  auto operator<=>(const ChunkId&) const = default;
};

}  // namespace strew
