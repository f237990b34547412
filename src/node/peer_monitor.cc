#include "node/peer_monitor.h"

#include <algorithm>

namespace strew {
namespace {

constexpr Duration kEchoTimeout = 1s;
constexpr Duration kMaxProbeDelay = 100ms;
constexpr Duration kMaxRepeatTime = 250ms;
constexpr Duration kMinRetransmissionDelay = 120ms;
constexpr size_t kMaxEchoBytes = kMiB;
// The probes of an unreachable peer are skipped for this long, and repeat the last outcome.
constexpr Duration kMinProbeBackoff = 100ms;
constexpr Duration kMaxProbeBackoff = 10s;

}  // namespace

wire::TransferReport PeerMonitor::take_report() {
  repair_.move_observations_to(report_);
  report_.set_scheduling_delay_us(scheduling_delay_ / 1us);
  const TrafficScheduler::Activity egress = rpc_.get_link().egress.get_activity();
  report_.set_paced_sent_bytes(egress.completed_bytes - std::exchange(reported_sent_bytes_, egress.completed_bytes));
  // Payloads also wait for a peer that has stalled, but then little is in flight.
  report_.set_is_egress_saturated(egress.waiting_bytes > egress.window_bytes &&
                                  2 * egress.in_flight_bytes > egress.window_bytes);
  if (const std::optional<size_t> count = standby_.get_peer_count_if_ready()) report_.set_standby_peer_count(*count);
  return std::exchange(report_, {});
}

void PeerMonitor::apply_heartbeat_reply(const wire::NodeHeartbeatResponse& reply) {
  if (reply.has_probe()) tasks_.spawn(run_probe(reply.probe()));
  if (!reply.peer_address().empty()) standby_.add_peer(reply.peer_address());
  for (const std::string& address : reply.further_peer_addresses()) standby_.add_peer(address);
}

// The empty request keeps a handshake out of the measurement. The delay after it keeps the measured request from
// always meeting a starved peer while that runs.
Task<> PeerMonitor::run_probe(wire::LinkProbe probe) {
  wire::LinkProbeResult result;
  result.set_machine(probe.machine());
  result.set_outcome(wire::LinkProbeResult::UNREACHABLE);
  if (backoffs_[probe.machine()].is_active(runtime_.now())) {
    runtime_.count_event("node.probe_skipped");
  } else if (!co_await send_echo(rpc_, 0, probe.address(), 0, kEchoTimeout)) {
    backoffs_[probe.machine()].try_start(runtime_.now(), kMinProbeBackoff, kMaxProbeBackoff);
  } else {
    backoffs_.erase(probe.machine());
    const TimePoint planned_time = runtime_.now() + Duration(runtime_.generate_random() % kMaxProbeDelay.count());
    co_await sleep_until(planned_time);
    const TimePoint start_time = runtime_.now();
    scheduling_delay_ += (std::min(start_time - planned_time, kEchoTimeout) - scheduling_delay_) / 4;
    const size_t size_bytes = std::min<size_t>(probe.size_bytes(), kMaxEchoBytes);
    const Result<> answer = co_await send_echo(rpc_, 0, probe.address(), size_bytes, 2 * kEchoTimeout);
    result.set_outcome(answer ? wire::LinkProbeResult::ANSWERED : wire::LinkProbeResult::PAYLOAD_LOST);
    Duration latency = runtime_.now() - start_time;
    if (answer && probe.repeat_count() > 0) latency = co_await find_retransmission(probe, latency);
    result.set_latency_us(latency / 1us);
  }
  *report_.add_probes() = std::move(result);
}

// Returns the latency of the first request that seems to have been retransmitted, or else probe_latency.
Task<Duration> PeerMonitor::find_retransmission(const wire::LinkProbe& probe, Duration probe_latency) {
  const TimePoint end_time = runtime_.now() + kMaxRepeatTime;
  for (uint32_t count = 0; count < probe.repeat_count() && runtime_.now() < end_time; ++count) {
    const TimePoint start_time = runtime_.now();
    (void)co_await send_echo(rpc_, 0, probe.address(), 0, kEchoTimeout);
    const Duration latency = runtime_.now() - start_time;
    if (latency > 3 * probe_latency + kMinRetransmissionDelay) co_return latency;
  }
  co_return probe_latency;
}

}  // namespace strew
