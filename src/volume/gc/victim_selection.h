// Chooses the chunks that GC rewrites, and how urgent that is. No I/O.
//
// A chunk's score is the space that collecting it frees per block moved, weighted by its age: a young chunk is still
// emptying, so it is cheaper later. Each score has a free fraction of the cluster at which GC frees space exactly as
// fast as writes use it. All gateways see the same fraction, so together they collect the best chunks of the cluster.
#pragma once

#include <span>
#include <vector>

#include "journal/extent.h"

namespace strew {

// A chunk up to this utilization is collected however much space is free.
inline constexpr double kMinCollectionThreshold = 0.25;
inline constexpr double kMaxCollectionThreshold = 0.95;
inline constexpr double kMaxAgeWeight = 2;

// The disk space of a chunk's data fragments, in blocks. Each has one more sector for its checksums.
uint64_t get_footprint(uint64_t block_count);
// The live share of the chunk's footprint.
double get_utilization(const ChunkUsage& usage);

// age_blocks were written since the chunk, by a gateway that stores stored_blocks.
double get_age_weight(uint64_t age_blocks, uint64_t stored_blocks);
double get_score(const ChunkUsage& usage, double age_weight);
// The blocks to free per block written, from 0 to 2, while chunks of this score are the best.
double get_reclaim_ratio(double score, double free_fraction);
// The score at which that ratio is 0.
double get_min_score(double free_fraction);
// The utilization at which that ratio is 1 for an old chunk.
double get_collection_threshold(double free_fraction);

// The live blocks that one pass aims to move. It scans an index of extent_count extents, so they grow with that.
uint64_t get_pass_blocks(uint64_t min_chunk_count, uint32_t chunk_blocks, uint64_t extent_count);

// Keeps the shortest prefix with max_blocks live blocks, and returns its live blocks.
uint64_t truncate_victims(std::vector<ChunkUsage>& victims, uint64_t max_blocks);

struct Candidate {
  ChunkUsage usage;
  double score = 0;
};

struct Selection {
  std::vector<ChunkUsage> victims;  // The best first.
  double score = 0;
  bool has_more = false;  // Further candidates were left for a later pass.
};

// Selects the best candidates of a volume, which hold get_pass_blocks live blocks if there are enough, or none if
// rewriting them would save too little for the scan of the index. Each call takes logarithmic time.
class VictimSelector {
 public:
  VictimSelector(uint64_t min_chunk_count, uint32_t chunk_blocks, uint64_t extent_count)
      : min_chunk_count_(min_chunk_count), chunk_blocks_(chunk_blocks), extent_count_(extent_count) {}

  void reserve_candidates(size_t count) { heap_.reserve(count); }
  void add_candidate(const Candidate& candidate);
  // Makes the best remaining candidate a victim. Returns false if the selection was complete.
  bool select_next();
  // Completes the selection.
  Selection take_selection();

 private:
  uint64_t min_chunk_count_;
  uint32_t chunk_blocks_;
  uint64_t extent_count_;
  std::vector<Candidate> heap_;
  Selection selection_;
  uint64_t live_blocks_ = 0;
  uint64_t footprint_ = 0;
};

// Estimates when each chunk of a volume was written, from samples that thin out with their age.
class ChunkTimeline {
 public:
  // The chunks from next_serial on are written at this time or later.
  void add_sample(uint64_t next_serial, uint64_t time);
  // Returns UINT64_MAX for a chunk from before the first sample.
  uint64_t get_age(uint64_t serial, uint64_t now) const;

 private:
  struct Sample {
    uint64_t next_serial;
    uint64_t time;
  };

  std::vector<Sample> samples_;
};

}  // namespace strew
