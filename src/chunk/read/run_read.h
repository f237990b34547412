// One read of several runs of chunks. Each run has a part in each data fragment that holds some of its blocks.
//
// A client's parts on healthy disks are read in one ReadBatch per disk, under one timer. Any other part, and one whose
// batch fails or reaches the hedge delay, is read by the ChunkReader.
#pragma once

#include <list>

#include "chunk/read/chunk_reader.h"

namespace strew {

class RunRead {
 public:
  RunRead(ChunkContext& context, ChunkReader& reader, wire::TrafficClass traffic_class)
      : context_(context), reader_(reader), traffic_class_(traffic_class), tasks_(context.runtime) {}

  // Called once.
  Task<RunResults> read_runs(std::span<const ChunkRun> runs);

 private:
  struct Part {
    size_t run_index;
    FragmentRun run;
    Result<BufferChain> blocks;
  };
  struct PartBatch {
    PartBatch(ChunkContext& context, DiskId disk, bool is_offloaded, TimePoint start_time)
        : batch(context, disk, is_offloaded, start_time) {}

    ReadBatch batch;
    absl::InlinedVector<Part*, 1> parts;
    HedgePolicy* policy = nullptr;
    bool is_adopted = false;  // By a FragmentRead for each of its parts.
  };

  Result<> add_parts(size_t run_index, const ChunkRun& run);
  void start_parts(bool is_offloaded);
  // Returns the disk if it is the fragment's only location.
  std::optional<DiskId> find_location(const FragmentRun& run) const;
  Task<> read_batch(PartBatch& entry);
  Task<> read_part(Part& part, BatchedRun batched);
  void finish_part();
  TimePoint get_late_time(PartBatch& entry) const;

  ChunkContext& context_;
  ChunkReader& reader_;
  wire::TrafficClass traffic_class_;
  absl::InlinedVector<Part, 1> parts_;
  std::list<PartBatch> batches_;
  size_t finished_count_ = 0;
  Event finished_;
  TaskScope tasks_;
};

}  // namespace strew
