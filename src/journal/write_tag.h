// Identifies a write that its frontend repeats if the reply is lost (journal/bugs/vhost-write-took-effect-twice.md).
#pragma once

#include <cstdint>

namespace strew {

struct WriteTag {
  // A request has this many consecutive slots, one for each sector at which a part of it can start.
  static constexpr uint64_t kSlotsPerRequest = uint64_t{1} << 22;
  static constexpr uint64_t kBytesPerSlot = 512;
  // These bits of an ID do not depend on the request's sequence number, which a frontend may have to change.
  static constexpr uint64_t kStableIdMask = (uint64_t{1} << 44) - 1;
  // A volume's tag generation rises with the number of tags that it has had, and wraps around at this limit.
  static constexpr uint32_t kGenerationLimit = 1U << 28;

  // The tag of the part that starts offset bytes into this write.
  WriteTag get_part_tag(uint64_t offset) const { return {slot + offset / kBytesPerSlot, id + offset}; }
  bool matches_id(uint64_t other_id, uint64_t mask) const { return ((id ^ other_id) & mask) == 0; }
  bool operator==(const WriteTag&) const = default;

  uint64_t slot = 0;  // A client reuses it only once it will not repeat the previous write.
  uint64_t id = 0;    // The same in every attempt, also in another slot.
};

struct ClientWriteAttempt {
  WriteTag tag;
  bool is_repeat = false;       // An earlier attempt may have been submitted.
  bool is_renumbered = false;   // The ID of an earlier attempt may differ outside kStableIdMask.
  uint32_t tag_generation = 0;  // The volume had reached it before the first attempt.
};

}  // namespace strew
