#include "chunk/write/write_attempt.h"

#include "base/deadline.h"
#include "base/scope_exit.h"
#include "chunk/fragment_requests.h"
#include "protocol/conversions.h"
#include "protocol/node_methods.h"
#include "protocol/restart_check.h"
#include "protocol/space_reserve.h"
#include "runtime/thread.h"

namespace strew {
namespace {

constexpr Duration kViewCheckInterval = 100ms;
// Longer than the interval at which a node reports progress.
constexpr Duration kMinProgressTimeout = 2s;
constexpr Duration kMinStragglerWait = 10ms;
constexpr Duration kMaxStragglerWait = 2s;
// A fragment is stalled when it has taken this many times as long as the quorum, plus kMinStallDelay.
constexpr int kStallFactor = 4;
constexpr Duration kMinStallDelay = 500ms;

}  // namespace

WriteAttempt::WriteAttempt(ChunkContext& context, const Chunk& chunk, WriteTarget target,
                           wire::TrafficClass traffic_class, StoredFragments fragments)
    : context_(context),
      chunk_(chunk),
      range_(std::move(target.range)),
      traffic_class_(traffic_class),
      start_time_(context.runtime.now()),
      pending_(target.usable),
      writes_(context.runtime) {
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (target.usable[index]) writes_.spawn(write_fragment(index, std::move(fragments[index])));
  }
}

Task<Result<>> WriteAttempt::wait_for_quorum(TimePoint& deadline) {
  const TimePoint initial_deadline = deadline;
  while (count_machines() < kWriteQuorum) {
    deadline = postpone_deadline(initial_deadline, start_time_, *progress_time_);
    if (const size_t possible_count = count_machines() + pending_.count(); possible_count < kWriteQuorum) {
      const bool is_full = possible_count + full_.count() >= kWriteQuorum;
      co_return make_error(is_full ? ErrorCode::kNoSpace : ErrorCode::kTooFewHomes,
                           "at most {} machines can store the chunk, and a write needs {}; {}", possible_count,
                           kWriteQuorum, last_failure_.empty() ? "some disks share a machine" : last_failure_);
    }
    if (context_.runtime.now() >= std::max(deadline, progress_time_->load() + kMinProgressTimeout)) {
      co_return make_error(ErrorCode::kTooFewHomes, "{} machines have stored the chunk in time, and a write needs {}",
                           count_machines(), kWriteQuorum);
    }
    co_await wait_for_change();
  }
  stall_time_ = start_time_ + kStallFactor * (context_.runtime.now() - start_time_) + kMinStallDelay;
  co_return {};
}

Task<> WriteAttempt::wait_for_stragglers() {
  const TimePoint now = context_.runtime.now();
  FragmentSet awaited;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    awaited[index] = context_.monitor.is_healthy(range_.layout[index], Access::kWrite, now);
  }
  const TimePoint deadline = now + std::clamp(now - start_time_, kMinStragglerWait, kMaxStragglerWait);
  while ((pending_ & awaited).any()) {
    if (!co_await changed_.wait(deadline)) break;
  }
}

Task<> WriteAttempt::wait_for_change() {
  if (co_await changed_.wait(context_.runtime.now() + kViewCheckInterval)) co_return;
  const bool has_stalled = is_stalled();
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (!pending_[index]) continue;
    if (has_stalled) context_.monitor.record_stall(range_.layout[index], Access::kWrite);
    if (!context_.monitor.is_up(range_.layout[index])) {
      record_failure(index, {ErrorCode::kUnavailable, "the controller reports it as down"});
    }
  }
}

void WriteAttempt::abandon_pending() {
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (pending_[index]) context_.monitor.record_stall(range_.layout[index], Access::kWrite);
  }
  writes_.cancel_all();
  pending_.reset();
  changed_.notify_all();
}

Task<> WriteAttempt::write_fragment(size_t index, Buffer fragment) {
  const DiskId disk = range_.layout[index];
  start_ids_[index] = context_.view.find_disk(disk)->start_id();
  const Result<wire::WriteFragmentResponse> reply = co_await send_fragment(index, std::move(fragment));
  if (!reply) {
    context_.monitor.record_error(disk, reply.error());
    co_return record_failure(index, reply.error());
  }
  *progress_time_ = context_.runtime.now();
  if (reply->has_newer_range()) {
    context_.runtime.count_event("chunk.write_fenced");
    if (const Result<Range> newer = from_wire(reply->newer_range())) context_.view.apply_range(*newer);
    co_return record_failure(index, {ErrorCode::kConflict, "the range has a newer version"});
  }
  if (context_.runtime.now() < stall_time_) context_.monitor.record_success(disk, Access::kWrite);
  context_.monitor.record_used_bytes(disk, reply->used_bytes());
  machines_[index] = MachineId{reply->machine()};
  pending_.reset(index);
  durable_.set(index);
  changed_.notify_all();
}

Task<Result<wire::WriteFragmentResponse>> WriteAttempt::send_fragment(size_t index, Buffer fragment) {
  const DiskId disk = range_.layout[index];
  const auto size_bytes = static_cast<int64_t>(fragment.size());
  context_.monitor.add_pending_bytes(disk, size_bytes);
  const ScopeExit release_bytes([&] { context_.monitor.add_pending_bytes(disk, -size_bytes); });

  const wire::WriteFragmentRequest request = make_write_request(range_, chunk_, index, traffic_class_);
  const bool is_client = traffic_class_ == wire::TRAFFIC_CLIENT;
  CallOptions options{
      .timeout = is_client ? context_.settings.client_write_timeout : context_.settings.background_timeout,
      .channel = is_client ? Channel::kBulk : Channel::kBackground,
      .payload = {std::move(fragment)},
      .priority = to_priority(traffic_class_),
      .flow = std::to_underlying(chunk_.id.volume),
      .is_idempotent = true,
      .progress_time = is_client ? progress_time_.get() : nullptr,
      .is_payload_ciphertext = chunk_.is_encrypted()};
  const std::string& address = context_.view.find_disk(disk)->address();
  const bool is_offloaded = is_client && context_.balancer.should_offload();
  if (is_offloaded) context_.runtime.count_event("chunk.write_offloaded");
  Thread& thread = is_offloaded ? context_.rpc.get_bulk_thread(address) : context_.runtime.get_main_thread();
  CO_ASSIGN_OR_RETURN(auto reply,
                      co_await thread.run([&rpc = context_.rpc, address, request, owned_options = std::move(options),
                                           owner = progress_time_]() mutable {
                        return rpc.call(kWriteFragment, address, request, std::move(owned_options));
                      }));
  co_return std::move(reply.body);
}

void WriteAttempt::record_failure(size_t index, const Error& error) {
  const DiskId disk = range_.layout[index];
  if (error.code == ErrorCode::kNoSpace) {
    full_.set(index);
    // The disk has no free space for this class. Classes with a smaller reserve may still use it.
    const uint64_t capacity_bytes = context_.view.find_disk(disk)->capacity_bytes();
    const uint64_t reserved_bytes = std::min(capacity_bytes, get_reserved_bytes(capacity_bytes, traffic_class_));
    context_.monitor.record_used_bytes(disk, capacity_bytes - reserved_bytes);
  }
  last_failure_ = fmt::format("disk {}: {}", disk, error.message);
  pending_.reset(index);
  changed_.notify_all();
}

bool WriteAttempt::may_have_missed_restart_check() const {
  const TimePoint checked_time = context_.runtime.now() - kRestartCheckDelay;
  if (start_time_ < checked_time && context_.view.get_refresh_time() < checked_time) return true;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (durable_[index] && context_.view.find_disk(range_.layout[index])->start_id() != start_ids_[index]) return true;
  }
  return false;
}

// A node that does not know its machine ID yet answers 0, and does not count.
size_t WriteAttempt::count_machines() const {
  size_t count = 0;
  for (auto machine = machines_.begin(); machine != machines_.end(); ++machine) {
    if (*machine != MachineId{} && std::find(machines_.begin(), machine, *machine) == machine) ++count;
  }
  return count;
}

}  // namespace strew
