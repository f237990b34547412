// Obtains the missing fragments of one chunk: by copying those that a former home holds, and decoding the others.
//
// A failed or slow read is followed by a new plan. A read that fails removes its copy from the choices, and one that is
// slow moves its fragment to the end of them while it keeps running. So a Clay repair from 11 sources becomes a decode
// from fewer, which keeps the blocks that it has read.
#pragma once

#include "chunk/codec/chunk_codec.h"
#include "chunk/read/fetched_blocks.h"
#include "node/repair/helper_reads.h"
#include "node/repair/repair_inventory.h"

namespace strew {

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
  FragmentSet unavailable;    // Needed and not obtained now, although the sources may answer later.
  bool is_unrecoverable = false;
  uint64_t partial_bytes = 0;  // Its part of RepairScope::partial_bytes.
  std::set<DiskId> unreachable_disks;
};

class ChunkRebuilder {
 public:
  // The references must outlive it. Only the layout members in writable get fragments.
  ChunkRebuilder(RepairContext& context, HelperReads& reads, const RepairScope& scope, const ChunkInventory& inventory,
                 FragmentSet writable);

  // With is_scrub, it also reads every fragment in the layout. on_read gets the size of each successful read.
  Task<RebuiltChunk> run(bool is_scrub, std::function<void(size_t size_bytes)> on_read);

 private:
  struct Source {
    std::vector<const wire::DiskInfo*> copies;  // Those that have not failed. The first is read next.
    bool has_unreachable_copy = false;
    bool is_reading = false;
    bool is_slow = false;
    bool is_excluded = false;
    uint64_t load = 0;
    FetchedBlocks blocks;

    bool is_avoided() const { return is_slow && (is_reading || blocks.empty()); }
  };

  struct Plan {
    std::array<BlockRuns, kFragmentCount> runs;  // All reads that it needs.
    std::optional<DecodePlan> decode;
  };

  Plan make_plan(bool is_scrub) const;
  std::vector<uint8_t> rank_candidates(FragmentSet targets) const;
  bool has_whole_fragment(size_t index) const;
  // Returns false if the plan's reads are all complete.
  bool start_reads(const Plan& plan, TaskScope& reads);
  Task<> read_source(size_t index, BlockRuns runs);
  void record_read_failure(size_t index, ErrorCode code);
  void hedge_running_reads();
  // Returns false if the result failed its check.
  bool decode_fragments(const DecodePlan& plan);
  void collect_copies();

  RepairContext& context_;
  HelperReads& reads_;
  const Layout& layout_;
  const std::atomic<wire::TrafficClass>& traffic_class_;
  std::function<void(size_t)> on_read_;
  Chunk chunk_;
  FragmentSet writable_;
  FragmentSet missing_;
  std::array<Source, kFragmentCount> sources_;
  bool has_failed_check_ = false;
  bool needs_plan_ = true;
  size_t running_read_count_ = 0;
  size_t completed_read_count_ = 0;
  Condition read_finished_;
  RebuiltChunk result_;
};

// About the bytes that a rebuild of the targets reads if all other fragments answer.
size_t estimate_read_bytes(const Chunk& chunk, FragmentSet targets);

// The indexes whose layout member does not hold its fragment.
FragmentSet find_missing_fragments(const Layout& layout, const ChunkInventory& inventory);

}  // namespace strew
