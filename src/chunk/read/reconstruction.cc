#include "chunk/read/reconstruction.h"

#include <algorithm>
#include <tuple>

namespace strew {

Task<> Reconstruction::obtain_targets() {
  TaskScope fetches(co_await get_executor());
  while (!is_stopped_) {
    if (std::exchange(needs_plan_, false)) choose_decode();
    const bool is_reading = start_fetches(fetches);
    if (needs_plan_) continue;  // A fetch has ended without suspending.
    if (!is_reading) {
      if (decode_ == nullptr || decode_targets()) co_return;
    } else if (!co_await changed_.wait(get_next_late_time())) {
      // If this thread was busy, the replies may have arrived and only be waiting to be processed.
      co_await defer_until_idle();
      mark_late_fetches();
    }
  }
}

void Reconstruction::set_state(size_t index, State state) {
  const State previous = std::exchange(sources_[index].state, state);
  needs_plan_ |= previous != State::kPending || state != State::kDone;
  changed_.notify_all();
}

void Reconstruction::finish_fetch(size_t index, BlockRuns runs, Buffer blocks) {
  sources_[index].blocks.add(std::move(runs), std::move(blocks));
  set_state(index, State::kDone);
}

void Reconstruction::discard_blocks(size_t index) {
  STREW_CHECK(get_state(index) == State::kDone);
  sources_[index].blocks = {};
  set_state(index, State::kIdle);
}

void Reconstruction::add_target(size_t index) {
  targets_.set(index);
  needs_plan_ = true;
}

// An unhealthy target is read directly before other unhealthy sources are tried in its place.
void Reconstruction::choose_decode() {
  FragmentSet failed;
  FragmentSet late;
  FragmentSet unhealthy;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (!targets_[index]) continue;
    failed[index] = get_state(index) == State::kFailed;
    late[index] = get_state(index) == State::kLate;
    unhealthy[index] = get_state(index) == State::kIdle && !is_healthy(index);
  }
  decode_.reset();
  for (const auto& [targets, uses_all_sources] :
       {std::pair(failed | late | unhealthy, false), std::pair(failed | late, true), std::pair(failed, true)}) {
    if (targets.none()) return;
    if (Result<DecodePlan> plan = plan_decode(targets, uses_all_sources)) {
      decode_ = std::make_unique<Decode>(std::move(*plan));
      return;
    }
  }
}

Result<DecodePlan> Reconstruction::plan_decode(FragmentSet targets, bool uses_all_sources,
                                               FragmentSet ignored_sources) {
  absl::InlinedVector<std::tuple<bool, State, uint64_t, uint8_t>, kFragmentCount> ranks;
  for (uint8_t index = 0; index < kFragmentCount; ++index) {
    const State state = get_state(index);
    if ((targets | excluded_sources_ | ignored_sources)[index] || state == State::kFailed) continue;
    ranks.emplace_back(state == State::kLate || (state == State::kIdle && !is_healthy(index)), state, get_cost(index),
                       index);
  }
  std::ranges::sort(ranks);
  absl::InlinedVector<uint8_t, kFragmentCount> candidates;
  for (const auto& [is_avoided, state, cost, index] : ranks) {
    if (!is_avoided || (uses_all_sources && candidates.size() < kDataFragmentCount)) candidates.push_back(index);
  }
  return get_codec(chunk_.code).plan_decode(chunk_, candidates, targets, run_);
}

bool Reconstruction::start_fetches(TaskScope& fetches) {
  const DecodePlan* plan = decode_ == nullptr ? nullptr : &decode_->plan;
  const FragmentSet direct = (targets_ | required_reads_) & ~(plan == nullptr ? FragmentSet() : plan->targets);
  bool is_reading = false;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    Source& source = sources_[index];
    const bool is_decode_source = plan != nullptr && plan->sources[index];
    if ((!direct[index] && !is_decode_source) || source.state == State::kFailed) continue;
    if (source.state == State::kPending && source.blocks.empty()) {
      is_reading = true;
      continue;
    }
    BlockRuns missing = direct[index] ? source.blocks.find_missing(selected_runs_) : BlockRuns();
    if (missing.empty() && is_decode_source) missing = source.blocks.find_missing(plan->source_runs[index]);
    if (missing.empty()) continue;
    is_reading = true;
    if (source.state == State::kPending || source.state == State::kLate) continue;
    source.state = State::kPending;
    fetches.spawn(fetch_fragment(index, std::move(missing)));
    needs_plan_ |= source.state == State::kDone;
  }
  return is_reading;
}

bool Reconstruction::decode_targets() {
  const DecodePlan& plan = decode_->plan;
  if (!check_failure_.empty() && !plan.is_check_independent()) {
    check_failure_ = "the fragments disagree, and no further one can decide between them";
  } else {
    StoredFragments inputs;
    for (size_t index = 0; index < kFragmentCount; ++index) {
      if (plan.sources[index]) inputs[index] = sources_[index].blocks.gather(plan.source_runs[index]);
    }
    Result<StoredFragments> outputs = get_codec(chunk_.code).decode_blocks(plan, inputs);
    if (outputs) {
      decode_->outputs = std::move(*outputs);
      decode_->is_done = true;
      return true;
    }
    if (verify_deferred_sources()) return false;
    check_failure_ = outputs.error().message;
    runtime_.count_event("chunk.decode_check_failed");
    runtime_.get_logger().error("decode_check_failed volume={} serial={} sources={:#05x} error={:?}", chunk_.id.volume,
                                chunk_.id.get_serial(), plan.sources.to_ulong(), check_failure_);
  }
  excluded_sources_.set(plan.choose_excluded_source(runtime_.generate_random()));
  needs_plan_ = true;
  return false;
}

Buffer Reconstruction::take_target(size_t index) {
  if (decode_ == nullptr || decode_->outputs[index].empty()) {
    return has_run(index) ? sources_[index].blocks.gather(selected_runs_) : Buffer();
  }
  FetchedBlocks decoded;
  decoded.add({run_}, std::move(decode_->outputs[index]));
  return decoded.gather(selected_runs_);
}

}  // namespace strew
