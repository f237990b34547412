// One read of consecutive blocks of one fragment, the target.
//
// A healthy target is read directly. If it is not healthy, fails or is late, the blocks are reconstructed, and
// whichever finishes first is returned. A source that fails or is late is replaced in the same way. Unhealthy disks are
// read last, so a wrong health estimate delays a read but never fails it. Only verified blocks are returned or
// decoded.
#pragma once

#include "chunk/chunk_context.h"
#include "chunk/codec/chunk_codec.h"
#include "chunk/read/fetched_blocks.h"
#include "chunk/read/hedge_policy.h"

namespace strew {

class FragmentRead {
 public:
  // The references outlive the object.
  FragmentRead(ChunkContext& context, HedgePolicy& policy, const Chunk& chunk, const Range& range, size_t target_index,
               BlockRun run, wire::TrafficClass traffic_class);

  // Returns the stored blocks. Returns kNotFound, kCorrupt or kUnavailable.
  Task<Result<Buffer>> run();

  // Whether some fragment was absent from all of its homes.
  bool has_absent_fragment() const { return absent_.any(); }

 private:
  enum class State : uint8_t { kIdle, kPending, kLate, kDone, kFailed };
  struct Fetch {
    State state = State::kIdle;
    bool was_hedge_denied = false;
    DiskId disk{};  // The home being read.
    TimePoint start_time;
    FetchedBlocks blocks;  // Also those of earlier requests.
  };
  using Candidates = absl::InlinedVector<uint8_t, kFragmentCount>;

  // Starts the reads that are needed now. Returns the result once there is one.
  std::optional<Result<Buffer>> advance();
  Result<DecodePlan> plan_reconstruction(bool may_use_unhealthy);
  // Starts the plan's reads, and decodes if all of them are done.
  std::optional<Buffer> execute_plan(const DecodePlan& plan);
  Error describe_failure() const;

  TimePoint get_late_time(const Fetch& fetch) const;
  TimePoint get_next_late_time() const;
  bool is_cheap_to_replace(size_t index);
  void mark_late_fetches();
  void record_abandoned_fetches();

  absl::InlinedVector<DiskId, 2> list_homes(size_t index) const;
  bool has_healthy_home(size_t index) const;
  void start_fetch(size_t index, const BlockRuns& runs);
  Task<> fetch_fragment(size_t index, BlockRuns runs);
  Result<Buffer> check_reply(size_t index, const BlockRuns& runs, DiskId disk, Result<Message<wire::Empty>> reply);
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
  TimePoint now_;  // Of the latest step.
  std::array<Fetch, kFragmentCount> fetches_;
  FragmentSet absent_;
  FragmentSet corrupt_;
  bool has_failed_check_ = false;
  std::string last_failure_;
  Condition changed_;
  TaskScope tasks_;
};

}  // namespace strew
