// Commits: the framing that the catalog log, checkpoints and lane segments share (docs/formats/disk.md).
//
// A commit is one device write of whole sectors. Each 512-byte unit of it, the size that a crash keeps or loses as a
// whole, carries the region's nonce and a checksum. A unit with both is valid, one with neither was never written, and
// one with only one of them is damaged. A commit is written only after the previous one is durable, so a unit of a
// later commit also proves that an incomplete commit is damaged rather than torn.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "node/disk/extent.h"

namespace strew {

inline constexpr size_t kUnitBytes = 512;
inline constexpr size_t kUnitPayloadBytes = 494;
// The payloads of a region's units form its stream. A commit's part of the stream starts with its payload's size.
inline constexpr size_t kSectorPayloadBytes = kSectorBytes / kUnitBytes * kUnitPayloadBytes;
inline constexpr size_t kCommitHeaderBytes = sizeof(uint32_t);

constexpr uint64_t count_commit_sectors(uint64_t payload_bytes) {
  return divide_rounding_up(kCommitHeaderBytes + payload_bytes, kSectorPayloadBytes);
}
constexpr uint64_t get_commit_capacity_bytes(uint64_t sector_count) {
  return sector_count * kSectorPayloadBytes - kCommitHeaderBytes;
}
constexpr uint64_t get_payload_stream_offset(uint64_t first_sector) {
  return first_sector * kSectorPayloadBytes + kCommitHeaderBytes;
}

// A sector of a region.
struct RegionPosition {
  uint64_t nonce = 0;  // Random for each use of a region.
  uint64_t sector = 0;
};

// Returns aligned sectors that hold the concatenated pieces. The tag is random, so that the units of two attempts at
// the same position never combine into one commit.
Buffer encode_commit(RegionPosition position, uint32_t tag, std::span<const Bytes> pieces);

// Whether all units of the sectors, which start at position, are valid.
bool are_sectors_valid(RegionPosition position, Bytes sectors);

struct Commit {
  uint64_t first_sector = 0;
  Buffer payload;
};

struct CommitScan {
  std::vector<Commit> commits;  // After damage, these include the intact commits that follow it.
  uint64_t end_sector = 0;      // The end of the commits that precede the first missing one.
  bool is_damaged = false;
};

// Precondition: sectors starts at position, which is the start of a commit or the end of the last one.
CommitScan scan_commits(RegionPosition position, Bytes sectors);

// Returns size bytes of the region's stream, or kCorrupt. sectors starts at position.
Result<Buffer> extract_stream_bytes(RegionPosition position, Bytes sectors, uint64_t stream_offset, size_t size);

}  // namespace strew
