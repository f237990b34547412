#include "chunk/read/fragment_read.h"

#include "chunk/fragment_requests.h"
#include "chunk/read/checked_decode.h"

namespace strew {
namespace {

// Larger client reads use the bulk connection, so that small ones do not queue behind them.
constexpr uint32_t kMaxForegroundBlocks = 16;
// A reconstruction that reads more blocks per target block starts only after the stall delay.
constexpr size_t kMaxHedgeReadAmplification = 32;
constexpr Duration kMinBusyBackoff = 8ms;
constexpr Duration kMaxBusyBackoff = 512ms;

}  // namespace

FragmentRead::FragmentRead(ChunkContext& context, HedgePolicy& policy, const Chunk& chunk, const Range& range,
                           size_t target_index, BlockRun run, wire::TrafficClass traffic_class)
    : context_(context),
      policy_(policy),
      chunk_(chunk),
      range_(range),
      target_index_(target_index),
      run_(run),
      traffic_class_(traffic_class),
      now_(context.runtime.now()),
      tasks_(context.runtime) {}

Task<Result<Buffer>> FragmentRead::run() {
  policy_.record_request();
  if (has_healthy_home(target_index_)) start_fetch(target_index_, {run_});
  while (true) {
    const size_t failed_count = std::ranges::count(fetches_, State::kFailed, &Fetch::state);
    if (std::optional<Result<Buffer>> result = advance()) {
      record_abandoned_fetches();
      co_return std::move(*result);
    }
    // A fetch can fail without suspending, and then nothing would notify this task.
    if (std::cmp_greater(std::ranges::count(fetches_, State::kFailed, &Fetch::state), failed_count)) continue;
    const bool is_notified = co_await changed_.wait(get_next_late_time());
    // If this thread was busy, the replies may have arrived and only be waiting to be processed.
    if (!is_notified) co_await defer_until_idle();
    now_ = context_.runtime.now();
    if (!is_notified) mark_late_fetches();
  }
}

std::optional<Result<Buffer>> FragmentRead::advance() {
  Fetch& target = fetches_[target_index_];
  if (target.state == State::kDone) return target.blocks.gather({run_});
  if (absent_.any() && context_.deleter.was_deleted(chunk_.id)) {
    return make_error(ErrorCode::kNotFound, "chunk {} of volume {} was deleted", chunk_.id.get_serial(),
                      chunk_.id.volume);
  }
  if (target.state == State::kPending) return std::nullopt;

  Result<DecodePlan> plan = plan_reconstruction(false);
  if (!plan && target.state == State::kIdle) {
    start_fetch(target_index_, {run_});
    return std::nullopt;
  }
  if (!plan) plan = plan_reconstruction(true);
  if (plan) return execute_plan(*plan);
  if (target.state == State::kFailed) return std::unexpected(describe_failure());
  return std::nullopt;
}

Result<DecodePlan> FragmentRead::plan_reconstruction(bool may_use_unhealthy) {
  Candidates candidates;
  // The rotation spreads the reconstruction of one fragment over all 11 others.
  const size_t rotation = context_.runtime.generate_random() % kFragmentCount;
  const auto add_candidates = [&](State state, std::optional<bool> is_healthy = std::nullopt) {
    for (size_t step = 0; step < kFragmentCount; ++step) {
      const size_t index = (rotation + step) % kFragmentCount;
      if (index == target_index_ || fetches_[index].state != state) continue;
      if (!is_healthy || has_healthy_home(index) == *is_healthy) candidates.push_back(static_cast<uint8_t>(index));
    }
  };
  add_candidates(State::kDone);
  add_candidates(State::kPending);
  add_candidates(State::kIdle, true);
  if (may_use_unhealthy) {
    add_candidates(State::kIdle, false);
    add_candidates(State::kLate);
    candidates.resize(std::min(candidates.size(), kDataFragmentCount));
  }
  return get_codec(chunk_.code).plan_decode(chunk_, candidates, FragmentSet().set(target_index_), run_);
}

std::optional<Buffer> FragmentRead::execute_plan(const DecodePlan& plan) {
  bool is_complete = true;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (!plan.sources[index]) continue;
    const Fetch& fetch = fetches_[index];
    const BlockRuns missing = fetch.blocks.find_missing(plan.source_runs[index]);
    if (missing.empty()) continue;
    is_complete = false;
    if (fetch.state == State::kIdle || fetch.state == State::kDone) start_fetch(index, missing);
  }
  if (!is_complete) return std::nullopt;

  StoredFragments inputs;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (plan.sources[index]) inputs[index] = fetches_[index].blocks.gather(plan.source_runs[index]);
  }
  context_.runtime.count_event("chunk.read_reconstructed");
  if (chunk_.code == Code::kClay) context_.runtime.count_event("chunk.clay_read_reconstructed");
  Result<StoredFragments> outputs = decode_checked_blocks(context_.runtime, plan, inputs, has_failed_check_);
  if (outputs) return std::move((*outputs)[target_index_]);
  last_failure_ = outputs.error().message;
  fetches_[plan.choose_excluded_source(context_.runtime.generate_random())].state = State::kFailed;
  return std::nullopt;
}

Error FragmentRead::describe_failure() const {
  ErrorCode code = ErrorCode::kUnavailable;
  if ((absent_ | corrupt_).count() > kParityFragmentCount) {
    code = corrupt_.any() ? ErrorCode::kCorrupt : ErrorCode::kNotFound;
  }
  return {code, fmt::format("chunk {} of volume {} has fewer than {} readable fragments: {} failed, of which {} are "
                            "absent and {} corrupt; {}",
                            chunk_.id.get_serial(), chunk_.id.volume, kDataFragmentCount,
                            std::ranges::count(fetches_, State::kFailed, &Fetch::state), absent_.count(),
                            corrupt_.count(), last_failure_)};
}

Duration FragmentRead::get_stall_delay() const {
  const ChunkClientSettings& settings = context_.settings;
  return policy_.get_stall_delay(is_client() ? settings.min_stall_delay : settings.min_background_stall_delay);
}

TimePoint FragmentRead::get_late_time(const Fetch& fetch) const {
  const bool may_hedge = is_client() && !fetch.was_hedge_denied;
  return fetch.start_time +
         (may_hedge ? policy_.get_hedge_delay(context_.settings.min_hedge_delay) : get_stall_delay());
}

TimePoint FragmentRead::get_next_late_time() const {
  TimePoint earliest = kNoDeadline;
  for (const Fetch& fetch : fetches_) {
    if (fetch.state == State::kPending) earliest = std::min(earliest, get_late_time(fetch));
  }
  return earliest;
}

// With Clay, each further unreadable fragment multiplies the blocks of a partial read, up to whole fragments.
bool FragmentRead::is_cheap_to_replace(size_t index) {
  const State state = std::exchange(fetches_[index].state, State::kLate);
  const Result<DecodePlan> plan = plan_reconstruction(false);
  fetches_[index].state = state;
  return !plan || plan->count_source_blocks() <= kMaxHedgeReadAmplification * run_.block_count;
}

void FragmentRead::mark_late_fetches() {
  for (size_t index = 0; index < kFragmentCount; ++index) {
    Fetch& fetch = fetches_[index];
    if (fetch.state != State::kPending || now_ < get_late_time(fetch)) continue;
    if (now_ - fetch.start_time >= get_stall_delay()) {
      context_.runtime.count_event("chunk.read_stalled");
      fetch.state = State::kLate;
    } else if (is_cheap_to_replace(index) &&
               policy_.try_spend_budget(index == target_index_ ? kDataFragmentCount : 1)) {
      context_.runtime.count_event("chunk.read_hedged");
      fetch.state = State::kLate;
    } else {
      context_.runtime.count_event("chunk.hedge_denied");
      fetch.was_hedge_denied = true;
    }
  }
}

// A disk is avoided only if the others were faster. Under overload the direct read finishes first, and none is.
void FragmentRead::record_abandoned_fetches() {
  for (const Fetch& fetch : fetches_) {
    if (fetch.state != State::kLate) continue;
    const Duration age = now_ - fetch.start_time;
    policy_.record_latency(age);
    if (!is_client() || (fetches_[target_index_].state == State::kDone)) continue;
    if (age >= get_stall_delay()) {
      context_.monitor.record_stall(fetch.disk, Access::kRead);
    } else {
      context_.monitor.record_late_read(fetch.disk);
    }
  }
}

// The healthy homes come first, and among them the layout's disk.
absl::InlinedVector<DiskId, 2> FragmentRead::list_homes(size_t index) const {
  absl::InlinedVector<DiskId, 2> homes{range_.layout[index]};
  for (const FormerHome& home : range_.former_homes) {
    if (home.fragment_index == index) homes.push_back(home.disk);
  }
  if (homes.size() > 1) {
    const auto first_healthy = std::ranges::find_if(
        homes, [&](DiskId disk) { return context_.monitor.is_healthy(disk, Access::kRead, now_); });
    if (first_healthy != homes.end()) std::iter_swap(homes.begin(), first_healthy);
  }
  return homes;
}

bool FragmentRead::has_healthy_home(size_t index) const {
  return context_.monitor.is_healthy(list_homes(index).front(), Access::kRead, now_);
}

void FragmentRead::start_fetch(size_t index, const BlockRuns& runs) {
  Fetch& fetch = fetches_[index];
  fetch.state = State::kPending;
  fetch.was_hedge_denied = false;
  fetch.start_time = now_;
  tasks_.spawn(fetch_fragment(index, runs));
}

Task<> FragmentRead::fetch_fragment(size_t index, BlockRuns runs) {
  Fetch& fetch = fetches_[index];
  const auto homes = list_homes(index);
  size_t absent_count = 0;
  for (const DiskId disk : homes) {
    const wire::DiskInfo* info = context_.view.find_disk(disk);
    if (info == nullptr) continue;
    if (disk != homes.front() && fetch.state == State::kPending &&
        !context_.monitor.is_healthy(disk, Access::kRead, context_.runtime.now())) {
      // Typically a failed former home. Reconstruction starts without waiting for it.
      fetch.state = State::kLate;
      changed_.notify_all();
    }
    fetch.disk = disk;
    const bool is_removed = info->is_removed();
    const wire::ReadFragmentRequest request = make_read_request(disk, chunk_.id, index, runs, traffic_class_);
    auto reply = co_await context_.rpc.call(kReadFragment, info->address(), request, get_call_options());
    // A full queue is treated as a slow disk. Failing at once would repeat whole reads, and so prolong the overload.
    for (Duration backoff = kMinBusyBackoff; has_error(reply, ErrorCode::kBusy) && backoff <= kMaxBusyBackoff;
         backoff *= 2) {
      context_.runtime.count_event("chunk.busy_read_retried");
      co_await sleep_for(backoff + Duration(context_.runtime.generate_random() % backoff.count()));
      reply = co_await context_.rpc.call(kReadFragment, info->address(), request, get_call_options());
    }
    Result<Buffer> stored = check_reply(index, runs, disk, std::move(reply));
    if (stored) {
      fetch.blocks.add(std::move(runs), std::move(*stored));
      fetch.state = State::kDone;
      co_return changed_.notify_all();
    }
    if (stored.error().code == ErrorCode::kNotFound || is_removed) ++absent_count;
    last_failure_ = fmt::format("disk {}: {}", disk, stored.error().message);
  }
  absent_[index] = absent_count == homes.size();
  fetch.state = State::kFailed;
  changed_.notify_all();
}

Result<Buffer> FragmentRead::check_reply(size_t index, const BlockRuns& runs, DiskId disk,
                                         Result<Message<wire::Empty>> reply) {
  Buffer stored = reply ? flatten(reply->payload) : Buffer();
  const Result<> result =
      reply ? verify_stored_blocks(chunk_, index, runs, stored.span()) : std::unexpected(std::move(reply.error()));
  if (result) {
    const Duration latency = context_.runtime.now() - fetches_[index].start_time;
    policy_.record_latency(latency);
    if (is_client() && latency < get_stall_delay()) context_.monitor.record_success(disk, Access::kRead);
    return stored;
  }
  context_.monitor.record_error(disk, result.error());
  if (result.error().code == ErrorCode::kCorrupt && !context_.deleter.was_deleted(chunk_.id)) {
    context_.runtime.count_event("chunk.checksum_mismatch");
    context_.runtime.get_logger().warn("fragment_corrupt disk={} volume={} serial={} error={:?}", disk,
                                       chunk_.id.volume, chunk_.id.get_serial(), result.error().message);
    context_.reporter.report_corrupt(chunk_.id, index);
    corrupt_.set(index);
  }
  return std::unexpected(result.error());
}

CallOptions FragmentRead::get_call_options() const {
  if (!is_client()) {
    return {.timeout = context_.settings.background_timeout,
            .channel = Channel::kBackground,
            .priority = to_priority(traffic_class_)};
  }
  return {.timeout = std::max(context_.settings.client_read_timeout, 2 * get_stall_delay()),
          .channel = run_.block_count <= kMaxForegroundBlocks ? Channel::kForeground : Channel::kBulk};
}

}  // namespace strew
