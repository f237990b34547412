#include "chunk/read/fragment_read.h"

#include "chunk/fragment_requests.h"
#include "protocol/node_methods.h"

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
    : Reconstruction(context.runtime, chunk, FragmentSet().set(target_index), run),
      context_(context),
      policy_(policy),
      chunk_(chunk),
      range_(range),
      target_index_(target_index),
      run_(run),
      traffic_class_(traffic_class),
      now_(context.runtime.now()) {}

Result<Buffer> FragmentRead::take_result() {
  record_abandoned_fetches();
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
    const Duration age = now_ - fetch.start_time;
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
  Fetch& fetch = fetches_[index] = {.start_time = now_};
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
    Result<Buffer> stored = check_reply(index, runs, disk, co_await send_read(disk, index, runs));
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

Task<Result<Message<wire::Empty>>> FragmentRead::send_read(DiskId disk, size_t index, const BlockRuns& runs) {
  // Otherwise a loss audit would wait for background_timeout at each chunk that needs this disk.
  if (!is_client() && context_.monitor.is_unresponsive(disk)) {
    co_return make_error(ErrorCode::kUnavailable, "it is not up, and a recent read has timed out");
  }
  const CallOptions options = get_call_options();
  RequestWindow::Permit permit;
  if (options.channel == Channel::kForeground) {
    RequestWindow& window = context_.monitor.get_read_window(disk);
    uint64_t size_bytes = 0;
    for (const BlockRun& run : runs) size_bytes += run.block_count * kBlockBytes;
    permit = window.try_acquire(size_bytes);
    if (!permit) {
      Fetch& fetch = fetches_[index];
      fetch.awaited_window = &window;
      permit = co_await window.acquire(options.flow, size_bytes, options.timeout);
      fetch.awaited_window = nullptr;
      fetch.start_time = context_.runtime.now();
    }
    if (!permit) {
      co_return make_error(ErrorCode::kTimeout, "no read succeeded within {} s", to_seconds(options.timeout));
    }
  }
  const TimePoint send_time = context_.runtime.now();
  const wire::ReadFragmentRequest request = make_read_request(disk, chunk_.id, index, runs, traffic_class_);
  for (Duration backoff = kMinBusyBackoff;; backoff *= 2) {
    const wire::DiskInfo* info = context_.view.find_disk(disk);
    if (info == nullptr) co_return make_error(ErrorCode::kUnavailable, "the controller no longer lists it");
    auto reply = co_await context_.rpc.call(kReadFragment, info->address(), request, options);
    if (reply) permit.complete(send_time, context_.runtime.now());
    if (!is_client() && has_error(reply, ErrorCode::kTimeout)) context_.monitor.record_background_timeout(disk);
    if (!has_error(reply, ErrorCode::kBusy) || backoff > kMaxBusyBackoff) co_return reply;
    // The node has no memory even to queue the request. Reconstruction would send 8 more, and prolong the overload.
    context_.runtime.count_event("chunk.busy_read_retried");
    co_await sleep_for(backoff + Duration(context_.runtime.generate_random() % backoff.count()));
  }
}

Result<Buffer> FragmentRead::check_reply(size_t index, const BlockRuns& runs, DiskId disk,
                                         Result<Message<wire::Empty>> reply) {
  now_ = context_.runtime.now();
  Buffer stored = reply ? flatten(reply->payload) : Buffer();
  const Result<> result =
      reply ? verify_stored_blocks(chunk_, index, runs, stored.span()) : std::unexpected(std::move(reply.error()));
  if (result) {
    const Duration latency = now_ - fetches_[index].start_time;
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
          .channel = run_.block_count <= kMaxForegroundBlocks ? Channel::kForeground : Channel::kBulk,
          .flow = std::to_underlying(chunk_.id.volume),
          .response_bytes = run_.block_count * kBlockBytes};
}

}  // namespace strew
