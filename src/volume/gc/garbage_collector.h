// Decides which volume's chunks are collected next, and when.
//
// A round ranks the volumes by their best chunks, and runs a pass on each of the leading ones. The steps of a pass wait
// for the write pacer. Short chunks are merged and plaintext ones rewritten beside that, at their own rate.
#pragma once

#include <map>

#include "volume/gc/collection_pass.h"
#include "volume/gc/plaintext_migrator.h"
#include "volume/gc/short_chunk_merger.h"
#include "volume/gc/victim_selection.h"

namespace strew {

class GarbageCollector {
 public:
  GarbageCollector(VolumeContext& context, const VolumeMap& volumes) : context_(context), volumes_(volumes) {}

  Task<> run();

 private:
  // The state in which a volume had no victims, so that it is not examined again until that changes.
  struct Examination {
    uint64_t chunk_change_count = 0;
    uint64_t live_blocks = 0;
    double min_score = 0;
  };
  struct Deferral {
    TimePoint end_time;
    uint64_t resolution_count = 0;
  };
  struct History {
    uint32_t epoch = 0;
    ChunkTimeline timeline;
    std::weak_ptr<LockedVolume> lock;  // A pass shares it with the steps of the one before.
    std::optional<Examination> examination;
    // Chunks of the base are listed until their relocation is resolved. These are not selected meanwhile.
    absl::btree_map<uint64_t, Deferral> deferrals;
  };
  struct Proposal {
    std::weak_ptr<Volume> volume;
    Selection selection;
  };

  bool can_collect(Volume& volume) const;
  bool needs_examination(Volume& volume, double min_score);
  Task<Selection> select_chunks(Volume& volume, double min_score);
  Task<std::vector<Proposal>> rank_volumes();
  double get_space_budget_blocks() const;
  Task<bool> wait_until_due(const Selection& selection, TimePoint deadline, const CollectionPass* pass);
  Task<Result<CollectionPass>> start_pass(std::shared_ptr<Volume> volume, std::vector<ChunkUsage> victims,
                                          bool can_leave_remainder);
  Task<> run_pass(std::shared_ptr<Volume> volume, const Selection& selection, TaskScope& steps);
  Task<> run_step(CollectionPass::Step step);
  void defer_chunk(const ChunkId& id);
  Task<> merge_short_chunks();
  Duration get_round_duration() const;

  VolumeContext& context_;
  const VolumeMap& volumes_;
  std::map<VolumeId, History> histories_;
  uint64_t stored_blocks_ = 0;  // Of all volumes, as of the last round.
  uint64_t clock_blocks_ = 0;
  uint64_t moving_chunk_count_ = 0;  // Of the paced steps in flight.
  size_t examined_count_ = 0;        // Volumes and chunks of the last round.
  TimePoint start_time_ = context_.services.runtime.now();
  ShortChunkMerger merger_{context_};
  PlaintextMigrator migrator_{context_};
};

}  // namespace strew
