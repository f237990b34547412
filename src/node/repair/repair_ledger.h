// Counts the fragments that a repair task has accounted for, and derives the task's result from the counts. No I/O.
//
// The controller commits a move on that result, and the former disk then drops its copy.
//
// Invariants:
// - A member is complete only if it was fenced for every listing, and its count equals the number of listed chunks.
//   So an empty ledger completes nothing, and neither does a task that omits or abandons a chunk.
// - Each listed chunk is counted once. Chunks may finish in any order.
#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <optional>

#include "protocol/chunk.h"

namespace strew {

// Why the layout members need no further write for one chunk. The sets are disjoint.
struct ChunkOutcome {
  FragmentSet present;       // The member has listed the fragment, which makes it durable, and no read has refuted it.
  FragmentSet acknowledged;  // The member has acknowledged the write as durable, or has a tombstone for the chunk.
  FragmentSet unobtainable;  // No source can ever supply the fragment. The task reports the chunk as unrecoverable.
};

class RepairLedger {
 public:
  struct CompletedPart {
    RingPosition end = 0;  // Exclusive.
    FragmentSet members;
  };

  // Adds the chunks of a listing, for which fenced_members have refused older writers. Requires is_finished().
  void add_listing(FragmentSet fenced_members, absl::btree_set<ChunkId> chunks);
  // These members will not be complete, whatever is counted for them. Requires a listing.
  void exclude_members(FragmentSet members);
  // Requires that the chunk is pending.
  void finish_chunk(const ChunkId& id, const ChunkOutcome& outcome);

  bool is_finished() const { return pending_chunks_.empty(); }
  // The members that hold their fragment of every listed chunk. Empty while a chunk is pending.
  FragmentSet get_complete_members() const { return is_finished() ? find_fully_counted_members() : FragmentSet(); }
  // The same for the positions below that of the first pending chunk, if there is one.
  std::optional<CompletedPart> find_completed_part() const;

 private:
  FragmentSet find_fully_counted_members() const;

  std::optional<FragmentSet> fenced_members_;
  absl::btree_set<ChunkId> pending_chunks_;
  uint64_t listed_count_ = 0;
  uint64_t finished_count_ = 0;
  std::array<uint64_t, kFragmentCount> fragment_counts_{};
};

}  // namespace strew
