// Writes chunks.
//
// Invariants:
// - A chunk is returned only when 10 fragments are durable on distinct machines (P1).
// - Each other fragment of a returned chunk becomes durable or is reported as missing.
// - An attempt that is not returned, because it failed or was cancelled, is deleted, and its ID is never used again.
#pragma once

#include <list>

#include "chunk/chunk_store.h"
#include "chunk/write/write_attempt.h"

namespace strew {

class ChunkWriter {
 public:
  ChunkWriter(ChunkContext& context, PositionChooser& chooser)
      : context_(context), chooser_(chooser), tasks_(context.runtime) {}

  Task<Result<Chunk>> write_chunk(BufferChain data, wire::TrafficClass traffic_class,
                                  ChunkStore::IdAllocator allocate_id, TimePoint deadline);

  // Whether fragments of a chunk that was returned are still being written.
  bool is_writing(const ChunkId& id) const;
  // The lowest serial of such a chunk of the volume, or UINT64_MAX.
  uint64_t get_first_writing_serial(VolumeId volume) const;
  bool has_stalled_writes() const;

 private:
  Semaphore& get_encoding_slots(wire::TrafficClass traffic_class);
  Task<Result<StoredFragments>> encode_fragments(const Chunk& chunk, const BufferChain& data, const DataKey& key,
                                                 const WriteTarget& target);
  Task<Result<>> run_attempt(std::unique_ptr<WriteAttempt> attempt, wire::TrafficClass traffic_class,
                             TimePoint& deadline);
  Task<> finish_attempt(std::unique_ptr<WriteAttempt> attempt);
  void limit_stragglers();

  ChunkContext& context_;
  PositionChooser& chooser_;
  std::list<WriteAttempt*> finishing_;  // The oldest first.
  Semaphore background_encoding_slots_{1};
  std::optional<Semaphore> client_encoding_slots_;  // The bulk threads start after this object.
  TaskScope tasks_;
};

}  // namespace strew
