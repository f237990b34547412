#include "chunk/read/fragment_read.h"

#include "chunk/fragment_requests.h"
#include "protocol/node_methods.h"

namespace strew {
namespace {

// A reconstruction that reads more blocks per target block starts only after the stall delay.
constexpr size_t kMaxHedgeReadAmplification = 32;

}  // namespace

FragmentRead::FragmentRead(ChunkContext& context, HedgePolicy& policy, const FragmentSelection& target,
                           const Range& range, wire::TrafficClass traffic_class, BatchedRun batched)
    : Reconstruction(context.runtime, target.chunk, FragmentSet().set(target.fragment_index), target.runs),
      context_(context),
      policy_(policy),
      chunk_(target.chunk),
      range_(range),
      target_index_(target.fragment_index),
      run_(get_covering_run(target.runs)),
      traffic_class_(traffic_class),
      batched_(batched),
      now_(context.runtime.now()) {}

Result<Buffer> FragmentRead::take_result() {
  record_abandoned_fetches();
  if (!batched_blocks_.empty()) return Buffer();
  if (find_decode_plan() != nullptr) {
    context_.runtime.count_event("chunk.read_reconstructed");
    if (chunk_.code == Code::kClay) context_.runtime.count_event("chunk.clay_read_reconstructed");
  }
  if (Buffer stored = take_target(target_index_); !stored.empty()) return stored;
  if (absent_.any() && context_.deleter.was_deleted(chunk_.id)) {
    return make_error(ErrorCode::kNotFound, "chunk {} of volume {} was deleted", chunk_.id.get_serial(),
                      chunk_.id.volume);
  }
  return std::unexpected(describe_failure());
}

// The rotation spreads the reconstruction of one fragment over all 11 others.
uint64_t FragmentRead::get_cost(size_t index) {
  if (!rotation_) rotation_ = context_.runtime.generate_random() % kFragmentCount;
  return (*rotation_ + index) % kFragmentCount;
}

Error FragmentRead::describe_failure() const {
  ErrorCode code = ErrorCode::kUnavailable;
  // The target's blocks are readable again when its disk answers, however many other fragments are lost.
  if (const FragmentSet lost = absent_ | corrupt_; lost[target_index_] && lost.count() > kParityFragmentCount) {
    code = corrupt_.any() ? ErrorCode::kCorrupt : ErrorCode::kNotFound;
  }
  return {code, fmt::format("chunk {} of volume {} has fewer than {} readable fragments: {} failed, of which {} are "
                            "absent and {} corrupt; {}",
                            chunk_.id.get_serial(), chunk_.id.volume, kDataFragmentCount, count_sources(State::kFailed),
                            absent_.count(), corrupt_.count(),
                            get_check_failure().empty() ? last_failure_ : get_check_failure())};
}

Duration FragmentRead::get_stall_delay() const {
  const ChunkClientSettings& settings = context_.settings;
  return policy_.get_stall_delay(is_client() ? settings.min_stall_delay : settings.min_background_stall_delay);
}

TimePoint FragmentRead::get_late_time(const Fetch& fetch) const {
  const TimePoint stall_time = fetch.get_progress_time() + get_stall_delay();
  if (!is_client() || fetch.was_hedge_denied) return stall_time;
  return std::min(stall_time, std::max(fetch.get_progress_time(), fetch.handshake_time) +
                                  policy_.get_hedge_delay(context_.settings.min_hedge_delay));
}

// A handshake postpones the hedge, because the reconstruction would need up to 8 more. It does not once the disk has
// missed a read, because the handshake with a dead node never ends.
TimePoint FragmentRead::find_handshake_time(DiskId disk) const {
  const wire::DiskInfo* info = context_.view.find_disk(disk);
  if (!is_client() || info == nullptr || context_.monitor.has_missed_read(disk)) return TimePoint::min();
  return std::min(now_, context_.rpc.get_handshake_end_time(info->address(), get_call_options().channel));
}

TimePoint FragmentRead::get_next_late_time() {
  TimePoint earliest = kNoDeadline;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (get_state(index) == State::kPending) earliest = std::min(earliest, get_late_time(fetches_[index]));
  }
  return earliest;
}

// With Clay, each further unreadable fragment multiplies the blocks of a partial read, up to whole fragments.
bool FragmentRead::is_cheap_to_replace(size_t index) {
  const Result<DecodePlan> plan = plan_decode(get_targets(), false, FragmentSet().set(index));
  return !plan || plan->count_source_blocks() <= kMaxHedgeReadAmplification * run_.block_count;
}

// A reconstruction would then wait as long as the read that it replaces, and add to the backlog.
bool FragmentRead::is_stripe_congested() const {
  const auto is_congested = [&](DiskId disk) { return context_.monitor.get_read_window(disk).is_congested(); };
  return is_client() && std::cmp_greater(std::ranges::count_if(range_.layout, is_congested), kParityFragmentCount);
}

void FragmentRead::mark_late_fetches() {
  now_ = context_.runtime.now();
  for (size_t index = 0; index < kFragmentCount; ++index) {
    Fetch& fetch = fetches_[index];
    if (get_state(index) != State::kPending || now_ < get_late_time(fetch)) continue;
    fetch.handshake_time = find_handshake_time(fetch.disk);
    if (now_ < get_late_time(fetch)) continue;
    if (is_stripe_congested()) {
      context_.runtime.count_event("chunk.reconstruction_postponed");
      fetch.postponement_time = now_;
    } else if (now_ - fetch.get_progress_time() >= get_stall_delay()) {
      context_.runtime.count_event("chunk.read_stalled");
      mark_late(index);
    } else if (is_cheap_to_replace(index) &&
               policy_.try_spend_budget(index == target_index_ ? kDataFragmentCount : 1)) {
      context_.runtime.count_event("chunk.read_hedged");
      mark_late(index);
    } else {
      context_.runtime.count_event("chunk.hedge_denied");
      fetch.was_hedge_denied = true;
    }
  }
}

// A disk is avoided only if the others were faster. Under overload the direct read finishes first, and none is.
void FragmentRead::record_abandoned_fetches() {
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (get_state(index) != State::kLate) continue;
    const Fetch& fetch = fetches_[index];
    const Duration age = now_ - fetch.get_progress().start_time;
    policy_.record_latency(age);
    if (!is_client() || get_state(target_index_) == State::kDone) continue;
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

bool FragmentRead::is_healthy(size_t index) const {
  return context_.monitor.is_healthy(list_homes(index).front(), Access::kRead, now_);
}

Task<> FragmentRead::fetch_fragment(size_t index, BlockRuns runs) {
  Fetch& fetch = fetches_[index] = {.own_progress = {now_}};
  const auto homes = list_homes(index);
  size_t absent_count = 0;
  size_t corrupt_count = 0;
  for (const DiskId disk : homes) {
    const wire::DiskInfo* info = context_.view.find_disk(disk);
    if (info == nullptr) continue;
    if (disk != homes.front() && get_state(index) == State::kPending &&
        !context_.monitor.is_healthy(disk, Access::kRead, context_.runtime.now())) {
      // Typically a failed former home. Reconstruction starts without waiting for it.
      mark_late(index);
    }
    fetch.disk = disk;
    const bool is_removed = info->is_removed();
    ReadBatch::Reply batched;
    if (batched_.batch != nullptr && batched_.batch->get_disk() == disk && index == target_index_) {
      STREW_CHECK(runs == BlockRuns{run_});
      batched = co_await wait_for_batch(index);
    }
    if (batched && !batched->empty()) {
      record_success(index, disk);
      batched_blocks_ = std::move(*batched);
      stop();
      co_return finish_fetch(index, std::move(runs), {});
    }
    Result<Buffer> stored = batched ? co_await send_read(disk, index, runs) : std::unexpected(batched.error());
    stored = check_reply(index, runs, disk, std::move(stored));
    if (stored) {
      co_return finish_fetch(index, std::move(runs), std::move(*stored));
    }
    if (stored.error().code == ErrorCode::kCorrupt) {
      ++corrupt_count;
    } else if (stored.error().code == ErrorCode::kNotFound || is_removed) {
      ++absent_count;
    }
    last_failure_ = fmt::format("disk {}: {}", disk, stored.error().message);
  }
  absent_[index] = absent_count == homes.size();
  corrupt_[index] = corrupt_count > 0 && absent_count + corrupt_count == homes.size();
  if (absent_.any() && context_.deleter.was_deleted(chunk_.id)) stop();
  fail_source(index);
  // No decode is possible any more, but if a failed source is only silent, the others may still prove a loss.
  const FragmentSet lost = absent_ | corrupt_;
  if (!lost[target_index_] || count_sources(State::kFailed) <= kParityFragmentCount) co_return;
  FragmentSet required;
  for (size_t other_index = 0; other_index < kFragmentCount && lost.count() <= kParityFragmentCount; ++other_index) {
    const wire::DiskInfo* info = context_.view.find_disk(range_.layout[other_index]);
    required[other_index] = !is_client() || is_healthy(other_index) || (info != nullptr && info->is_removed());
  }
  require_reads(required);
}

Task<ReadBatch::Reply> FragmentRead::wait_for_batch(size_t index) {
  const auto [batch, run_index] = std::exchange(batched_, {});
  fetches_[index].batch = batch;
  co_await batch->get_finish_event().wait();
  co_return std::move(batch->get_replies()[run_index]);
}

void FragmentRead::record_success(size_t index, DiskId disk) {
  now_ = context_.runtime.now();
  const Duration latency = now_ - fetches_[index].get_progress().start_time;
  policy_.record_latency(latency);
  if (is_client() && latency < get_stall_delay()) context_.monitor.record_success(disk, Access::kRead);
}

Task<Result<Buffer>> FragmentRead::send_read(DiskId disk, size_t index, const BlockRuns& runs) {
  Fetch& fetch = fetches_[index];
  fetch.batch = nullptr;
  // Otherwise a loss audit would wait for background_timeout at each chunk that needs this disk.
  if (!is_client() && context_.monitor.is_unresponsive(disk)) {
    co_return make_error(ErrorCode::kUnavailable, "it is not up, and a recent read has timed out");
  }
  const CallOptions options = get_call_options();
  const wire::ReadFragmentRequest request = make_read_request(disk, chunk_.id, index, runs, traffic_class_);
  const auto reply = co_await run_read_call(
      context_, disk, options, count_blocks(runs) * kBlockBytes, fetch.own_progress,
      [&](const std::string& address) { return context_.rpc.call(kReadFragment, address, request, options); });
  if (reply) co_return flatten(reply->payload);
  if (!is_client() && has_error(reply, ErrorCode::kTimeout)) context_.monitor.record_background_timeout(disk);
  co_return std::unexpected(reply.error());
}

Result<Buffer> FragmentRead::check_reply(size_t index, const BlockRuns& runs, DiskId disk, Result<Buffer> stored) {
  now_ = context_.runtime.now();
  const Result<> result =
      stored ? verify_stored_blocks(chunk_, index, runs, stored->span()) : std::unexpected(std::move(stored.error()));
  if (result) {
    record_success(index, disk);
    return stored;
  }
  context_.monitor.record_error(disk, result.error());
  if (result.error().code == ErrorCode::kCorrupt && !context_.deleter.was_deleted(chunk_.id)) {
    context_.runtime.count_event("chunk.checksum_mismatch");
    context_.runtime.get_logger().warn("fragment_corrupt disk={} volume={} serial={} error={:?}", disk,
                                       chunk_.id.volume, chunk_.id.get_serial(), result.error().message);
    context_.reporter.report_corrupt(chunk_.id, index);
  }
  return std::unexpected(result.error());
}

CallOptions FragmentRead::get_call_options() const {
  if (!is_client()) {
    return {.timeout = context_.settings.background_timeout,
            .channel = Channel::kBackground,
            .priority = to_priority(traffic_class_)};
  }
  return make_client_read_options(context_, policy_, chunk_.id.volume, run_.block_count);
}

}  // namespace strew
