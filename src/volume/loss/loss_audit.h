// Finds which chunks of a volume and of its snapshots are lost, and which addresses that affects. It changes nothing.
#pragma once

#include <set>

#include "volume/volume.h"

namespace strew {

struct LostChunk {
  Chunk chunk;
  BlockSet unreadable_offsets;
  bool has_unreadable_copy = false;  // Of a replicated chunk that is readable nevertheless.
  bool is_accepted = false;          // An acceptance covers as many unreadable blocks as it has.

  // True if it has fewer than 8 fragments, but those have all of its blocks, or one copy of them.
  bool is_readable() const { return unreadable_offsets.get_intervals().empty(); }
  bool is_replaceable() const { return is_readable() || is_accepted; }
  uint32_t count_unreadable_blocks() const;
};

struct LossFindings {
  // Those that the volume or a snapshot refers to, by serial.
  std::map<uint64_t, LostChunk> chunks;
  SerialSet probed_serials;  // The candidates that the volume or a snapshot refers to.
  // The lost chunks that the volume itself refers to, by their role.
  std::vector<Chunk> run_chunks;
  std::vector<Chunk> base_chunks;
  std::vector<Extent> data_extents;
  BlockSet lost_blocks;
  bool has_marked_blocks = false;           // The index marks some of them as lost, so no fragment restores them.
  std::vector<std::string> snapshot_names;  // Those that refer to a lost chunk, or mark blocks as lost.
  // Of the snapshots without clones: their lost data chunks, and the roots whose index has a lost chunk.
  SerialSet snapshot_data_serials;
  std::set<std::string> damaged_snapshot_roots;
  // Blocks of these chunks are neither readable nor lost, as on a silent disk. chunks has only their proven damage.
  SerialSet unavailable_serials;
  bool has_unavailable_index = false;  // So any chunk may have references that the audit has missed.
  // The addresses of the volume in those blocks or in unavailable index pages, and the snapshots that have any.
  BlockSet unavailable_blocks;
  std::vector<std::string> unavailable_snapshot_names;

  bool is_partial() const { return has_unavailable_index || !unavailable_serials.empty(); }
  // Whether the audit may have missed damage of the chunk.
  bool is_unresolved(uint64_t serial) const {
    return unavailable_serials.contains(serial) || (has_unavailable_index && !probed_serials.contains(serial));
  }
  bool is_readable(const ChunkId& id) const;
  bool has_unaccepted_loss() const;
  // Visits the addresses of a stored extent that cannot be read.
  void visit_unreadable_blocks(const Extent& extent, absl::FunctionRef<void(BlockRange)> visit) const;
};

struct AuditScope {
  SerialSet candidates;
  bool includes_all_chunks = false;
  SerialSet unrepairable;  // The candidates of which repair has found fewer than 8 fragments.
};

// Reads the indexes, and those of their chunks that are in the scope.
// The caller keeps the volume's chunks from being deleted meanwhile.
Task<Result<LossFindings>> audit_volume(Volume& volume, AuditScope scope);

}  // namespace strew
