// One request for runs of blocks on one healthy disk, which is the first attempt of a client's read.
//
// It has no fault handling. If it is late, or a run fails, a FragmentRead adopts that run: it takes the batch for its
// own direct read, so nothing is sent twice (journal/design/aged-reads.md).
#pragma once

#include "chunk/fragment_requests.h"
#include "chunk/read/read_call.h"

namespace strew {

class ReadBatch {
 public:
  // The client's data. It is empty if the run is intact but its key is missing.
  using Reply = Result<BufferChain>;
  using Runs = absl::InlinedVector<FragmentRun, 1>;
  using Replies = absl::InlinedVector<Reply, 1>;

  // An offloaded batch is sent by a bulk thread, on the bulk channel whatever its size.
  ReadBatch(ChunkContext& context, DiskId disk, bool is_offloaded, TimePoint start_time)
      : context_(context), disk_(disk), is_offloaded_(is_offloaded), progress_{start_time} {}

  // An empty batch takes any run.
  bool can_add(const FragmentRun& run) const {
    return block_count_ + run.blocks.block_count <= (is_offloaded_ ? kMaxFragmentBlocks : kMaxForegroundBlocks);
  }
  void add_run(const FragmentRun& run) {
    runs_.push_back(run);
    block_count_ += run.blocks.block_count;
  }

  // Sends the request, and sets the replies and then the finish event.
  Task<> send(const HedgePolicy& policy);

  DiskId get_disk() const { return disk_; }
  // Selects the HedgePolicy. An offloaded batch waits in the same queues as the largest reads.
  uint32_t get_policy_block_count() const { return is_offloaded_ ? kMaxFragmentBlocks : block_count_; }
  const ReadProgress& get_progress() const { return progress_; }
  Event& get_finish_event() { return finished_; }
  // In the order of add_run.
  Replies& get_replies() { return replies_; }

 private:
  ChunkContext& context_;
  DiskId disk_;
  bool is_offloaded_;
  ReadProgress progress_;
  Runs runs_;
  uint32_t block_count_ = 0;
  Replies replies_;
  Event finished_;
};

// A run of a batch.
struct BatchedRun {
  ReadBatch* batch = nullptr;
  size_t index = 0;
};

}  // namespace strew
