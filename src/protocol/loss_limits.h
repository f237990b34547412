// The bounds of a volume's loss record, which is part of its entry in the catalog.
#pragma once

#include <cstdint>

namespace strew {

// No chunk has this serial. As a suspect, it asks for the lost blocks that a clone or a rollback took from a snapshot.
inline constexpr uint64_t kLostWritesSerial = UINT64_MAX;
// Nor has any chunk these. As a suspect, each asks for an audit of all chunks. A later request has another value, so
// that an audit which was already running does not answer it.
inline constexpr uint64_t kFirstFullAuditSerial = uint64_t{UINT32_MAX} << 32;

constexpr bool is_full_audit_serial(uint64_t serial) {
  return serial >= kFirstFullAuditSerial && serial != kLostWritesSerial;
}

// For each list of serials.
inline constexpr int kMaxListedLostChunks = 2048;
// For each list of ranges. The volume's owner has the complete lists, and returns them in pages.
inline constexpr int kMaxListedLostRanges = 256;
inline constexpr int kLossRangesPerPage = 1024;
// In one ReconcileResponse.
inline constexpr int kMaxListedUnrecoverableChunks = 1024;

}  // namespace strew
