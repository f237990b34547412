// Moves the live blocks of some chunks of one volume, in steps that the caller paces.
//
// One scan of the index finds the blocks. The pass and its steps hold the base lock, so the overlay shows every change
// since. For a merge, it applies those changes to what it has found, and releases the lock. The oldest victims go
// first, which keeps blocks of similar age together.
//
// Invariant: only a step that frees what it takes keeps a chunk in GC's reserve. Such a step moves whole victims into
// one chunk, so it depends on no other write. Otherwise the partial steps of many gateways could use up the reserve.
#pragma once

#include <deque>

#include "volume/gc/relocation.h"
#include "volume/gc/victim_scan.h"

namespace strew {

struct LockedVolume {
  std::shared_ptr<Volume> volume;
  Semaphore::Permit base_lock;
};

class CollectionPass {
 public:
  // The blocks of a step are in memory together, and are sorted by address. The larger the step, the narrower the
  // addresses of each new chunk, and the sooner a sequential overwrite frees it.
  static constexpr uint64_t kMinChunksPerStep = 2;
  static constexpr uint64_t kMaxChunksPerStep = 8;

  struct Step {
    std::vector<ChunkId> emptied_chunks;
    double saved_blocks = 0;   // Negative if a victim is only begun.
    uint64_t chunk_count = 0;  // That it writes.
    Task<> task;
  };

  // With can_leave_remainder, blocks that would make a short chunk stay in the last victim.
  static Task<Result<CollectionPass>> start(std::shared_ptr<LockedVolume> locked, std::vector<ChunkUsage> victims,
                                            bool can_leave_remainder);

  // Also true when the volume is needed for something else.
  bool is_finished() const;
  Task<Step> take_step(uint64_t max_chunk_count);
  // For a finished pass. If only a merge has ended it, this lets the merge commit, and returns the new lock under
  // which the pass goes on. Otherwise it returns null, and the pass must not be used again.
  Task<std::shared_ptr<LockedVolume>> resume_after_merge();

 private:
  static Task<> move_extents(std::shared_ptr<LockedVolume> locked, std::vector<LiveExtent> live,
                             std::vector<ScannedVictim> emptied, bool can_use_reserve);
  Task<> refresh_victims(uint64_t max_blocks);
  uint64_t choose_step_blocks(uint64_t max_blocks, bool can_use_reserve);

  std::shared_ptr<LockedVolume> locked_;
  std::deque<ScannedVictim> victims_;
  // For each of the first victims, the extents that are still to be moved, the lowest offset last.
  std::deque<std::vector<Extent>> live_extents_;
  bool can_leave_remainder_ = false;
  bool has_remainder_only_ = false;
  bool has_stepped_ = false;
};

}  // namespace strew
