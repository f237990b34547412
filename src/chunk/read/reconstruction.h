// Obtains the same run of blocks from some fragments of one chunk, the targets: for a client's read, and for repair.
//
// A target is read directly. If its source is unhealthy, fails or is late, it is decoded from other fragments, and
// whichever finishes first is used. A source of the decode that fails or is late is replaced in the same way, and the
// blocks that were read are kept. A subclass reads the fragments, and decides when a read is late.
//
// Invariants:
// - Unhealthy and late sources are used last, so a wrong estimate delays the result but never prevents it.
// - Only verified blocks are returned, and no decoded block is returned unchecked. A subclass may leave the sources of
// a
//   decode unverified until that check fails.
#pragma once

#include "chunk/codec/chunk_codec.h"
#include "chunk/read/fetched_blocks.h"
#include "runtime/runtime.h"
#include "runtime/task_scope.h"

namespace strew {

class Reconstruction {
 public:
  // Returns when every target is obtained, or cannot be. Reads that are still running are cancelled.
  Task<> obtain_targets();

 protected:
  // In the order of preference as a source. Only a read that is in progress is pending or late.
  enum class State : uint8_t { kDone, kPending, kIdle, kLate, kFailed };

  // chunk outlives the object. Only selected_runs are obtained, which ascend and are not empty. A decode covers their
  // gaps too.
  Reconstruction(Runtime& runtime, const Chunk& chunk, FragmentSet targets, BlockRuns selected_runs)
      : runtime_(runtime),
        chunk_(chunk),
        run_(get_covering_run(selected_runs)),
        selected_runs_(std::move(selected_runs)),
        targets_(targets) {}
  ~Reconstruction() = default;

  // Ends by calling finish_fetch or fail_source.
  virtual Task<> fetch_fragment(size_t index, BlockRuns runs) = 0;
  virtual bool is_healthy(size_t index) const = 0;
  // Of sources that are otherwise equal, those with the lowest cost are read.
  virtual uint64_t get_cost(size_t index) = 0;
  // mark_late_fetches is called at this time, unless a read ends earlier.
  virtual TimePoint get_next_late_time() = 0;
  virtual void mark_late_fetches() = 0;
  // Called after a failed check. Returns true if a source was corrupt, and has been passed to discard_blocks.
  virtual bool verify_deferred_sources() { return false; }

  void finish_fetch(size_t index, BlockRuns runs, Buffer blocks);
  // Requires that no read of the source is in progress.
  void discard_blocks(size_t index);
  void fail_source(size_t index) { set_state(index, State::kFailed); }
  void mark_late(size_t index) { set_state(index, State::kLate); }
  void add_target(size_t index);
  // These are read even if no target needs them.
  void require_reads(FragmentSet fragments) { required_reads_ = fragments; }
  void stop() { is_stopped_ = true; }

  // Plans a decode from the sources that are healthy and not late. With uses_all_sources, others complete the 8.
  Result<DecodePlan> plan_decode(FragmentSet targets, bool uses_all_sources, FragmentSet ignored_sources = {});

  State get_state(size_t index) const { return sources_[index].state; }
  size_t count_sources(State state) const { return std::ranges::count(sources_, state, &Source::state); }
  FragmentSet get_targets() const { return targets_; }

  // These describe the result of obtain_targets. The buffer is empty if the target was not obtained.
  Buffer take_target(size_t index);
  const DecodePlan* find_decode_plan() const {
    return decode_ != nullptr && decode_->is_done ? &decode_->plan : nullptr;
  }
  // Empty unless decoded blocks have failed their check.
  const std::string& get_check_failure() const { return check_failure_; }

 private:
  struct Source {
    State state = State::kIdle;
    FetchedBlocks blocks;  // Also those of earlier plans.
  };
  struct Decode {
    DecodePlan plan;
    StoredFragments outputs;
    bool is_done = false;
  };

  void set_state(size_t index, State state);
  bool has_run(size_t index) const { return sources_[index].blocks.find_missing(selected_runs_).empty(); }
  void choose_decode();
  // Returns whether a read that is needed is in progress.
  bool start_fetches(TaskScope& fetches);
  // Returns false if the result failed its check.
  bool decode_targets();

  Runtime& runtime_;
  const Chunk& chunk_;
  const BlockRun run_;
  const BlockRuns selected_runs_;
  FragmentSet targets_;
  FragmentSet required_reads_;
  FragmentSet excluded_sources_;  // Left out after a failed check.
  std::array<Source, kFragmentCount> sources_;
  std::unique_ptr<Decode> decode_;
  bool needs_plan_ = true;
  bool is_stopped_ = false;
  std::string check_failure_;
  Condition changed_;
};

}  // namespace strew
