// Large client writes of one volume that share a chunk. Full chunks cost fewer messages per byte, and less to repair.
//
// Invariants:
// - The writes of a group do not overlap, and one record commits them all.
// - A write that was cancelled is left out of that record.
// - A group waits for more writes only while the volume has others in flight, or has lately had about two chunks'
//   worth at once. So a shallow queue is never delayed.
#pragma once

#include <memory>
#include <vector>

#include "base/buffer.h"
#include "journal/block_set.h"
#include "journal/write_tag.h"
#include "runtime/sync.h"

namespace strew {

class Volume;
struct ChunkWriteGroup;

// The groups of one volume.
struct ChunkWriteQueue {
  std::shared_ptr<ChunkWriteGroup> open_group;  // Accepts writes.
  uint64_t blocks_in_flight = 0;
  uint64_t queued_blocks = 0;                     // Of all large writes that are not acknowledged.
  Duration last_write_time{};                     // How long the last group's chunk took.
  TimePoint deep_end_time = TimePoint::min();     // Until then, the clients are expected to fill each group.
  TimePoint backoff_end_time = TimePoint::min();  // They have failed to, and until then nothing is expected.
  uint64_t filled_count = 0;                      // Groups since the last that timed out.
  Condition changed;
};

// Counts a large write from its arrival, and with a negative block_count at its end.
void add_queued_blocks(Volume& volume, int64_t block_count);

// Makes one attempt to store the blocks in a chunk, and returns the batch of the record that refers to them. After an
// error no such record exists. The deadline is as for ChunkStore::write_chunk.
Task<Result<uint64_t>> write_in_chunk_group(Volume& volume, BlockRange blocks, Buffer data, std::vector<WriteTag> tags,
                                            TimePoint deadline);

}  // namespace strew
