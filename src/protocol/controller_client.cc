#include "protocol/controller_client.h"

#include <algorithm>

#include "protocol/view_methods.h"

namespace strew {
namespace {

// Of all gateways together, in each RequestClass.
constexpr uint64_t kMaxVolumeCallCount = 8192;
// Assumed until the first view. After a power loss no gateway has one, and all of their guests wait.
constexpr uint32_t kAssumedJournalCount = 2048;
constexpr Duration kPollIntervalPerJournal = 250us;
constexpr Duration kMinPollInterval = 250ms;
constexpr Duration kMaxPollInterval = 1s;
constexpr Duration kVolumeReportIntervalPerJournal = 1250us;
constexpr Duration kMinVolumeReportInterval = 1s;
constexpr Duration kMaxVolumeReportInterval = 10s;
// Below the idle timeout of a connection, so that a new leader needs no handshakes.
constexpr Duration kProbeInterval = 20s;
constexpr Duration kProbeTimeout = 1s;
constexpr Duration kProbeRetryDelay = 100ms;
constexpr Duration kMinBackoff = 100ms;
constexpr Duration kMaxBackoff = 2s;
// For the classes that no guest waits for. It equals kMaxBackoff in a small cluster.
constexpr int kPollsPerMaxBackgroundBackoff = 8;

// The other classes are periodic, or have handlers that return kBusy for reasons other than load.
bool has_backoff(RequestClass request_class) {
  using enum RequestClass;
  return request_class != kNodeLiveness && request_class != kGatewayLiveness && request_class != kPoll &&
         request_class != kMapPage && request_class != kOperator;
}

}  // namespace

ControllerClient::ClassState::ClassState() : volume_call_shares(kMaxVolumeCallCount) {}

ControllerClient::ControllerClient(RpcClient& rpc, const std::vector<std::string>& addresses)
    : rpc_(rpc), peers_(addresses.size()) {
  for (size_t index = 0; index < addresses.size(); ++index) peers_[index].address = addresses[index];
}

Duration compute_poll_interval(size_t journal_count) {
  return std::clamp(static_cast<int64_t>(journal_count) * kPollIntervalPerJournal, kMinPollInterval, kMaxPollInterval);
}

Duration ControllerClient::get_volume_report_interval() const {
  const Duration interval = journal_count_ * kVolumeReportIntervalPerJournal;
  return interval <= kMinVolumeReportInterval ? 0s : std::min(interval, kMaxVolumeReportInterval);
}

Task<Result<Semaphore::Permit>> ControllerClient::admit_call(RequestPolicy policy, Duration timeout) {
  Executor& executor = co_await get_executor();
  if (!probes_ && peers_.size() > 1) {
    probes_.emplace(executor);
    for (Peer& peer : peers_) probes_->spawn(probe_peer(peer));
  }
  Result<Semaphore::Permit> shares = co_await await_with_deadline(wait_for_capacity(policy), executor.now() + timeout);
  if (shares) co_return std::move(*shares);
  co_return make_error(ErrorCode::kBusy, "the leader has not answered earlier calls within {} s", to_seconds(timeout));
}

Task<Result<Semaphore::Permit>> ControllerClient::wait_for_capacity(RequestPolicy policy) {
  ClassState& state = classes_[std::to_underlying(policy.request_class)];
  Semaphore::Permit shares;
  if (policy.is_called_per_volume) {
    shares = co_await state.volume_call_shares.acquire(journal_count_ == 0 ? kAssumedJournalCount : journal_count_);
  }
  while (rpc_.get_runtime().now() < state.backoff_end_time) co_await sleep_until(state.backoff_end_time);
  co_return shares;
}

// The backoff doubles with each refusal after its end. Its random half keeps the gateways from retrying together.
void ControllerClient::update_backoff(RequestClass request_class, bool is_refused) {
  ClassState& state = classes_[std::to_underlying(request_class)];
  Runtime& runtime = rpc_.get_runtime();
  if (is_refused) {
    last_refusal_time_ = runtime.now();
  } else {
    state.backoff = {};
  }
  if (!is_refused || !has_backoff(request_class) || runtime.now() < state.backoff_end_time) return;
  const bool is_background =
      request_class == RequestClass::kDamageReport || request_class == RequestClass::kMaintenance;
  state.backoff = std::clamp(2 * state.backoff, kMinBackoff,
                             is_background ? kPollsPerMaxBackgroundBackoff * get_poll_interval() : kMaxBackoff);
  const Duration jitter(runtime.generate_random() % (state.backoff / 2).count());
  state.backoff_end_time = runtime.now() + state.backoff - jitter;
}

// The delay is below the callers' shortest timeout, so that their next call fails with kUnavailable too, and not kBusy.
void ControllerClient::delay_next_calls(RequestClass request_class) {
  const Duration max_delay = get_poll_interval() - kMinPollInterval;
  if (max_delay == 0s || !has_backoff(request_class)) return;
  Runtime& runtime = rpc_.get_runtime();
  const Duration jitter(runtime.generate_random() % (max_delay / 2).count());
  TimePoint& end_time = classes_[std::to_underlying(request_class)].backoff_end_time;
  if (runtime.now() >= end_time) end_time = runtime.now() + max_delay - jitter;
}

Task<> ControllerClient::probe_peer(Peer& peer) {
  for (Executor& executor = co_await get_executor();;) {
    co_await peer.timed_out.wait(executor.now() + kProbeInterval);
    if (co_await rpc_.call(kProbeController, peer.address, {},
                           {.timeout = kProbeTimeout, .restarts_timeout_on_progress = true})) {
      peer.timed_out.reset();
    } else {
      co_await sleep_for(kProbeRetryDelay);
    }
  }
}

// A dead leader would otherwise cost each call its timeout until the next one is elected.
bool ControllerClient::should_skip(const Peer& peer) const {
  const auto has_timed_out = [](const Peer& candidate) { return candidate.timed_out.is_set(); };
  return has_timed_out(peer) && !std::ranges::all_of(peers_, has_timed_out);
}

}  // namespace strew
