// A gateway's read of blocks of one fragment: the Reconstruction whose sources are the homes of a range, and
// whose reads are late by the HedgePolicy.
#pragma once

#include "chunk/read/read_batch.h"
#include "chunk/read/reconstruction.h"

namespace strew {

// Blocks of one fragment of a chunk.
struct FragmentSelection {
  Chunk chunk;
  uint32_t fragment_index = 0;
  BlockRuns runs;  // Ascending.
};

class FragmentRead final : public Reconstruction {
 public:
  // The references outlive the object.
  FragmentRead(ChunkContext& context, HedgePolicy& policy, const FragmentSelection& target, const Range& range,
               wire::TrafficClass traffic_class, BatchedRun batched);

  // Called after obtain_targets. Returns the stored blocks, or kNotFound, kCorrupt or kUnavailable. They are empty if
  // the batch has delivered the client's data.
  Result<Buffer> take_result();
  BufferChain& get_batched_blocks() { return batched_blocks_; }

  // Whether some fragment was absent from all of its homes.
  bool has_absent_fragment() const { return absent_.any(); }
  // After a failure: whether shorter runs may be decodable, because the fragments may be corrupt at different blocks.
  bool may_succeed_in_parts() const {
    return run_.block_count > 1 && corrupt_.count() > 1 &&
           count_sources(State::kFailed) - corrupt_.count() < kParityFragmentCount;
  }

 private:
  struct Fetch {
    const ReadProgress& get_progress() const { return batch != nullptr ? batch->get_progress() : own_progress; }
    TimePoint get_progress_time() const { return std::max(get_progress().get_progress_time(), postponement_time); }

    bool was_hedge_denied = false;
    TimePoint postponement_time = TimePoint::min();
    TimePoint handshake_time = TimePoint::min();  // When its connection was last known to be in the handshake.
    DiskId disk{};                                // The home being read.
    ReadProgress own_progress;
    const ReadBatch* batch = nullptr;  // Set if it has adopted a run of that batch.
  };

  Task<> fetch_fragment(size_t index, BlockRuns runs) override;
  bool is_healthy(size_t index) const override;
  uint64_t get_cost(size_t index) override;
  TimePoint get_next_late_time() override;
  void mark_late_fetches() override;

  Error describe_failure() const;
  TimePoint get_late_time(const Fetch& fetch) const;
  TimePoint find_handshake_time(DiskId disk) const;
  bool is_stripe_congested() const;
  bool is_cheap_to_replace(size_t index);
  void record_abandoned_fetches();
  absl::InlinedVector<DiskId, 2> list_homes(size_t index) const;
  Task<ReadBatch::Reply> wait_for_batch(size_t index);
  void record_success(size_t index, DiskId disk);
  Task<Result<Buffer>> send_read(DiskId disk, size_t index, const BlockRuns& runs);
  Result<Buffer> check_reply(size_t index, const BlockRuns& runs, DiskId disk, Result<Buffer> stored);
  CallOptions get_call_options() const;
  bool is_client() const { return traffic_class_ == wire::TRAFFIC_CLIENT; }
  Duration get_stall_delay() const;

  ChunkContext& context_;
  HedgePolicy& policy_;
  const Chunk& chunk_;
  const Range& range_;
  const size_t target_index_;
  const BlockRun run_;
  const wire::TrafficClass traffic_class_;
  BatchedRun batched_;  // Empty once it is adopted.
  TimePoint now_;       // Of the latest step.
  BufferChain batched_blocks_;
  std::optional<size_t> rotation_;
  std::array<Fetch, kFragmentCount> fetches_;
  FragmentSet absent_;
  FragmentSet corrupt_;
  std::string last_failure_;
};

}  // namespace strew
