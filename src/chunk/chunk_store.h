// The interface of the chunk layer to volumes and gateways.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "chunk/codec/fragment_format.h"
#include "protocol/chunk.h"
#include "protocol/common.pb.h"
#include "runtime/task.h"

namespace strew {

// Consecutive blocks of one chunk.
struct ChunkRun {
  Chunk chunk;
  uint32_t first_block = 0;
  uint32_t block_count = 0;
};
using RunResults = std::vector<Result<BufferChain>>;

class ChunkStore {
 public:
  // Returns a new ID, without a position, for each attempt to write a chunk.
  using IdAllocator = std::function<ChunkId()>;

  virtual ~ChunkStore() = default;

  // Stores 1 to kMaxChunkBlocks blocks; each piece of data holds whole blocks. Returns once 10 fragments are durable
  // on distinct machines. The others complete in the background or are reported to the controller. It tries a few
  // ranges, deletes the abandoned attempts, and then returns kTooFewHomes or kNoSpace. So it does at the deadline,
  // which is postponed by the time for which the write advances.
  virtual Task<Result<Chunk>> write_chunk(BufferChain data, wire::TrafficClass traffic_class, IdAllocator allocate_id,
                                          TimePoint deadline) = 0;

  // Returns verified blocks, as pieces of whole blocks. It reconstructs from the other fragments when a disk is down,
  // slow or wrong. If 8 fragments cannot be had it fails within seconds, and the caller repeats its index lookup.
  virtual Task<Result<BufferChain>> read_chunk(Chunk chunk, uint32_t first_block, uint32_t block_count,
                                               wire::TrafficClass traffic_class) = 0;
  // As read_chunk with TRAFFIC_CLIENT for each run. Short runs on one disk may share a request.
  virtual Task<RunResults> read_client_runs(std::span<const ChunkRun> runs);
  // As read_chunk with TRAFFIC_GC, but returns only the blocks of runs, which ascend. Each fragment takes one request.
  virtual Task<Result<BufferChain>> read_runs_for_gc(Chunk chunk, std::span<const BlockRun> runs);

  // Deletes the chunk in the background. Sweep removes the fragments that this misses.
  virtual void delete_chunk(const ChunkId& id) = 0;

  // Asks the controller to check that the chunk has all of its fragments.
  virtual void request_check(const ChunkId& id) = 0;

  // Whether a chunk lacks a fragment and the controller has not recorded that yet.
  virtual bool has_unreported_damage() const = 0;
  // As has_unreported_damage, but only for requested checks, and for reports that take longer than usual.
  virtual bool has_overdue_damage() const = 0;

  // Returns the lowest serial of the volume's chunks that may lack a fragment without the controller having recorded
  // that, or UINT64_MAX. It covers the chunks that write_chunk has returned, and requested checks.
  virtual uint64_t get_first_unchecked_serial(VolumeId volume) const = 0;

  // Predicts in constant time whether write_chunk would find a range: success, kTooFewHomes or kNoSpace.
  virtual Result<> check_writable(wire::TrafficClass traffic_class) = 0;

  // The code of new chunks that are long enough for it.
  virtual Code get_code() const = 0;

  // The share of the space open to client writes that is still free, from 0 to 1, weighted to the fuller disks.
  virtual double get_free_fraction() = 0;

  // Counts up whenever fragments may have been left on a disk, for sweep to remove.
  virtual uint64_t get_missed_delete_count() const = 0;
};

}  // namespace strew
