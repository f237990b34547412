// Obtains the missing fragments of one chunk: the Reconstruction whose sources are the copies that a task has listed.
// A fragment that a former home holds is copied, and the others are decoded.
//
// Invariant: the sources of a decode stay unverified only while its first plan holds. The decoded blocks must match
// their writer's checksums, which a corrupt source prevents. A failed or late read or a failed check verifies them all.
#pragma once

#include "chunk/read/reconstruction.h"
#include "node/repair/helper_reads.h"
#include "node/repair/repair_inventory.h"
#include "node/repair/repair_ledger.h"

namespace strew {

// How often a read in progress is compared with the controller's view of its disk.
inline constexpr Duration kImpairmentPollInterval = 250ms;

// What a task shares with the bulk threads that work for it.
struct RepairScope {
  Range range;
  DiskDirectory disks;
  FragmentSet avoided_sources;
  std::atomic<wire::TrafficClass> traffic_class;
  FragmentSet optional_members;
  std::atomic<uint64_t> partial_bytes = 0;  // See RepairTask::get_partial_bytes.
};

struct RebuiltChunk {
  StoredFragments fragments;  // Those to write to their layout members.
  FragmentSet corrupt;        // The layout member holds a copy that failed its checksum.
  ChunkOutcome outcome;       // Without the acknowledgements of those writes.
  bool is_unrecoverable = false;
  std::set<DiskId> unreachable_disks;
};

class ChunkRebuilder final : private Reconstruction {
 public:
  // The references must outlive it. Only the layout members in writable get fragments.
  ChunkRebuilder(RepairContext& context, HelperReads& reads, const RepairScope& scope, const ChunkInventory& inventory,
                 FragmentSet writable);

  // With is_scrub, it also reads every fragment in the layout. on_read gets the size of each successful read.
  Task<RebuiltChunk> run(bool is_scrub, std::function<void(size_t size_bytes)> on_read);

 private:
  struct Source {
    std::vector<const wire::DiskInfo*> copies;  // Those that have not failed. The first is read next.
    bool has_corrupt_former_copy = false;
    bool has_unreachable_copy = false;
    bool is_avoided = false;
    bool was_late = false;
    uint64_t load = 0;
    BlockRuns deferred_runs;
    Buffer deferred_blocks;  // Read from the first copy. Empty once verified.
  };

  Task<> fetch_fragment(size_t index, BlockRuns runs) override;
  bool is_healthy(size_t index) const override { return !sources_[index].is_avoided; }
  uint64_t get_cost(size_t index) override { return get_targets()[index] ? 0 : sources_[index].load; }
  TimePoint get_next_late_time() override;
  void mark_late_fetches() override;
  bool verify_deferred_sources() override;

  Result<> verify_or_defer(size_t index, const BlockRuns& runs, const Buffer& blocks);
  void record_read_failure(size_t index, ErrorCode code);
  void collect_fragments();

  RepairContext& context_;
  HelperReads& reads_;
  const Layout& layout_;
  const std::atomic<wire::TrafficClass>& traffic_class_;
  std::function<void(size_t)> on_read_;
  const Chunk& chunk_;
  FragmentSet writable_;
  bool is_scrub_ = false;
  bool defers_verification_ = false;
  std::array<Source, kFragmentCount> sources_;
  TimePoint start_time_;
  size_t extra_decode_bytes_;  // What decoding from 8 whole fragments would read beyond the current plan.
  TimePoint hedge_time_ = kNoDeadline;
  TimePoint stall_time_ = kNoDeadline;
  RebuiltChunk result_;
};

// About the bytes that a rebuild of the targets reads if all other fragments answer.
size_t estimate_read_bytes(const Chunk& chunk, FragmentSet targets);

// The indexes whose layout member does not hold its fragment.
FragmentSet find_missing_fragments(const Layout& layout, const ChunkInventory& inventory);

}  // namespace strew
