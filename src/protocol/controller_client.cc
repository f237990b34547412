#include "protocol/controller_client.h"

#include <algorithm>

#include "protocol/view_methods.h"
#include "protocol/volume_methods.h"

namespace strew {
namespace {

// Of all gateways together. The leader answers this many well within their timeout.
constexpr uint64_t kMaxVolumeCallCount = 8192;
// Assumed until the first view. After a power loss no gateway has one, and all of their guests wait.
constexpr uint32_t kAssumedJournalCount = 2048;
constexpr Duration kPollIntervalPerJournal = 250us;
constexpr Duration kMinPollInterval = 250ms;
constexpr Duration kMaxPollInterval = 1s;
// Below the idle timeout of a connection, so that a new leader needs no handshakes.
constexpr Duration kProbeInterval = 20s;
constexpr Duration kProbeTimeout = 1s;
constexpr Duration kProbeRetryDelay = 100ms;

bool is_called_per_volume(uint16_t method_number) {
  return method_number == kLocateVolume.number || method_number == kMoveVolumes.number ||
         method_number == kSyncSnapshots.number;
}

Task<Result<Semaphore::Permit>> acquire_shares(Semaphore& shares, uint64_t count) {
  co_return co_await shares.acquire(count);
}

}  // namespace

ControllerClient::ControllerClient(RpcClient& rpc, const std::vector<std::string>& addresses)
    : rpc_(rpc), peers_(addresses.size()), volume_call_shares_(kMaxVolumeCallCount) {
  for (size_t index = 0; index < addresses.size(); ++index) peers_[index].address = addresses[index];
}

Duration ControllerClient::get_poll_interval() const {
  return std::clamp(journal_count_ * kPollIntervalPerJournal, kMinPollInterval, kMaxPollInterval);
}

Task<Result<Semaphore::Permit>> ControllerClient::admit_call(uint16_t method_number, Duration timeout) {
  Executor& executor = co_await get_executor();
  if (!probes_ && peers_.size() > 1) {
    probes_.emplace(executor);
    for (Peer& peer : peers_) probes_->spawn(probe_peer(peer));
  }
  if (!is_called_per_volume(method_number)) co_return Semaphore::Permit();
  const uint32_t share_count = journal_count_ == 0 ? kAssumedJournalCount : journal_count_;
  Result<Semaphore::Permit> shares =
      co_await await_with_deadline(acquire_shares(volume_call_shares_, share_count), executor.now() + timeout);
  if (shares) co_return std::move(*shares);
  co_return make_error(ErrorCode::kUnavailable, "the leader has not answered earlier calls within {} s",
                       to_seconds(timeout));
}

Task<> ControllerClient::probe_peer(Peer& peer) {
  for (Executor& executor = co_await get_executor();;) {
    co_await peer.timed_out.wait(executor.now() + kProbeInterval);
    if (co_await rpc_.call(kProbeController, peer.address, {}, {.timeout = kProbeTimeout})) {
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
