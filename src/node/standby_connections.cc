#include "node/standby_connections.h"

#include <algorithm>

#include "protocol/node_methods.h"
#include "runtime/thread.h"

namespace strew {
namespace {

// Handshakes are in progress for a third of the time.
constexpr int kPausePerHandshakeTime = 2;
// An unreachable peer delays the next one by this long.
constexpr Duration kMaxTimePerNewPeer = 500ms;
constexpr size_t kMaxWaitingPeerCount = 32;
constexpr Duration kMinStandbyBackoff = 1s;
constexpr Duration kMaxStandbyBackoff = 30s;
// The leader announces each of 1,000 peers every 500 s, unless it is silent or removed.
constexpr Duration kUnreachablePeerLifetime = 15min;

}  // namespace

Task<Result<>> send_echo(RpcClient& rpc, size_t thread_rank, std::string address, size_t size_bytes, Duration timeout) {
  Runtime& runtime = rpc.get_runtime();
  Thread& thread = runtime.get_thread(std::min(1 + thread_rank, runtime.get_bulk_thread_count()));
  return thread.run([&rpc, peer = std::move(address), size_bytes, timeout]() -> Task<Result<>> {
    CallOptions options{.timeout = timeout, .channel = Channel::kBackground};
    if (size_bytes > 0) std::ranges::fill(options.payload.emplace_back(Buffer::allocate(size_bytes)), uint8_t{0});
    CO_RETURN_IF_ERROR(co_await rpc.call(kEcho, peer, {}, std::move(options)));
    co_return {};
  });
}

void StandbyConnections::add_peer(const std::string& address) {
  if (!announcement_times_.contains(address) && !has_capacity()) return;
  if (!announcement_times_.insert_or_assign(address, runtime_.now()).second) return;
  new_addresses_.push_back(address);
  if (new_addresses_.size() == 1) tasks_.spawn(connect_new_peers());
}

std::optional<size_t> StandbyConnections::get_peer_count_if_ready() const {
  if (!has_capacity() || new_addresses_.size() >= kMaxWaitingPeerCount) return std::nullopt;
  return announcement_times_.size();
}

Task<> StandbyConnections::connect_new_peers() {
  for (; !new_addresses_.empty(); new_addresses_.pop_front()) {
    const TimePoint start_time = runtime_.now();
    const TimePoint deadline = start_time + kMaxTimePerNewPeer;
    const auto first_attempt_ended = std::make_shared<Event>();
    tasks_.spawn(keep_connected(new_addresses_.front(), first_attempt_ended));
    co_await first_attempt_ended->wait(deadline);
    co_await sleep_until(std::min(deadline, runtime_.now() + kPausePerHandshakeTime * (runtime_.now() - start_time)));
  }
}

// The echoes also reopen the connections after the peer has restarted.
Task<> StandbyConnections::keep_connected(std::string address, std::shared_ptr<Event> first_attempt_ended) {
  for (Duration backoff = kMinStandbyBackoff;;) {
    const bool is_connected = co_await send_echoes(address);
    first_attempt_ended->set();
    if (!is_connected && runtime_.now() > announcement_times_.at(address) + kUnreachablePeerLifetime) break;
    co_await sleep_for(is_connected ? kStandbyEchoInterval : backoff);
    backoff = is_connected ? kMinStandbyBackoff : std::min(2 * backoff, kMaxStandbyBackoff);
  }
  announcement_times_.erase(address);
}

// The first thread's echo goes alone, so that an unreachable peer costs one attempt.
Task<bool> StandbyConnections::send_echoes(const std::string& address) {
  const Duration timeout = CallOptions().timeout;
  if (!co_await send_echo(rpc_, 0, address, 0, timeout)) co_return false;
  std::vector<Task<Result<>>> echoes;
  for (size_t rank = 1; rank < count_repair_threads(); ++rank) {
    echoes.push_back(send_echo(rpc_, rank, address, 0, timeout));
  }
  co_return std::ranges::all_of(co_await await_all(std::move(echoes)), &Result<>::has_value);
}

}  // namespace strew
