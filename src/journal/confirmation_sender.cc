#include "journal/confirmation_sender.h"

#include <algorithm>
#include <numeric>

#include "protocol/node_methods.h"

namespace strew {
namespace {

// A round waits for the slowest of its members, so with one in flight the reads would queue behind it.
constexpr size_t kMaxRoundsInFlight = 4;
// Bounds what reads queue at a slow or paused node.
constexpr uint32_t kMaxOutstandingReadRenewals = 2 * kMaxRoundsInFlight;
constexpr Duration kMinHedgeDelay = 1ms;
constexpr Duration kMaxHedgeDelay = 20ms;
// If nearly all recent rounds have taken kMaxHedgeDelay, the cause is no single member, and hedges only add load.
constexpr Duration kMinBacklogLatency = kMaxHedgeDelay * 9 / 10;
constexpr Duration kBacklogHedgeDelay = 250ms;
constexpr Duration kMaxAppendWait = 2ms;
// More unsent bytes may be a backlog, and not the requests of this loop iteration.
constexpr size_t kMaxSharedPacketBytes = kKiB;
// For this long after it has caused a hedge, a member is not chosen just because that saves a packet.
constexpr Duration kLateMemberPeriod = 100ms;

}  // namespace

// The reads that arrive in one iteration of the event loop, or while kMaxRoundsInFlight are in flight, share a round.
Task<> ConfirmationSender::run() {
  TaskScope renewals(services_.runtime);
  TaskScope confirmations(services_.runtime);
  for (uint64_t handled_round = 0;;) {
    co_await confirmations.join(kMaxRoundsInFlight - 1);
    co_await barrier_.wait_for_request(handled_round);
    co_await defer_until_idle();
    // Waiting for a batch saves the renewals. The bound makes that rare while the nodes are fast, and usual while they
    // are overloaded.
    const TimePoint deadline = services_.runtime.now() + std::min(mean_latency_, kMaxAppendWait);
    if (predict_append_() <= deadline) co_await barrier_.wait_for_start(barrier_.get_requested_round(), deadline);
    handled_round = barrier_.get_requested_round();
    confirmations.spawn(obtain_confirmation(handled_round, renewals));
  }
}

Task<> ConfirmationSender::obtain_confirmation(uint64_t number, TaskScope& renewals) {
  Runtime& runtime = services_.runtime;
  const TimePoint start_time = runtime.now();
  std::shared_ptr<Round> round;
  if (barrier_.is_started(number)) {
    runtime.count_event("journal.confirmation_shared");  // With an append or a probe.
  } else {
    round = start_round();
    for (size_t count = barrier_.get_quorum(); count > 0; --count) renewals.spawn(send_renewal(round));
  }
  const Duration hedge_delay = mean_latency_ >= kMinBacklogLatency
                                   ? kBacklogHedgeDelay
                                   : std::clamp(3 * mean_latency_, kMinHedgeDelay, kMaxHedgeDelay);
  co_await barrier_.wait_for_round(number, start_time + hedge_delay);
  mean_latency_ += (std::min(runtime.now() - start_time, kMaxHedgeDelay) - mean_latency_) / 16;
  if (barrier_.is_confirmed(number)) co_return;

  runtime.count_event("journal.confirmation_hedged");
  if (round != nullptr) {
    for (const size_t index : std::span(round->member_order).first(round->sent_count)) {
      if (!round->accepted[index]) round->lane->members[index].hedge_time = runtime.now();
    }
    while (round->sent_count < kFragmentCount) renewals.spawn(send_renewal(round));
    co_await barrier_.wait_for_round(number, runtime.now() + kUrgentRenewalInterval);
  }
  while (!barrier_.is_confirmed(number)) {
    renewals.spawn(prober_.probe_lane(lanes_.get_active(), kMaxOutstandingReadRenewals));
    co_await barrier_.wait_for_round(number, runtime.now() + kUrgentRenewalInterval);
  }
}

// The order ignores latencies, by which all gateways would choose the same nodes.
std::shared_ptr<ConfirmationSender::Round> ConfirmationSender::start_round() {
  auto round = std::make_shared<Round>(barrier_.start_round(), lanes_.get_active());
  const Lane& lane = *round->lane;
  const TimePoint now = services_.runtime.now();
  FragmentSet shared;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    shared[index] = lane.members[index].hedge_time < now - kLateMemberPeriod && can_share_packet(lane.members[index]);
  }
  std::iota(round->member_order.begin(), round->member_order.end(), 0);
  std::ranges::sort(round->member_order, {}, [&](size_t index) {
    const Lane::Member& member = lane.members[index];
    return std::tuple(!member.is_reachable || now < member.unhealthy_until, !shared[index], member.hedge_time,
                      (index + std::to_underlying(lane.id)) % kFragmentCount);
  });
  return round;
}

// True if a request, such as the read itself, is about to be sent to the member's node.
bool ConfirmationSender::can_share_packet(const Lane::Member& member) const {
  const wire::DiskInfo* disk = member.find_disk(services_.view);
  const size_t size_bytes = disk == nullptr ? 0 : services_.rpc.get_unsent_bytes(disk->address(), Channel::kForeground);
  return size_bytes > 0 && size_bytes <= kMaxSharedPacketBytes;
}

Task<> ConfirmationSender::send_renewal(std::shared_ptr<Round> round) {
  while (round->sent_count < kFragmentCount) {
    const size_t index = round->member_order[round->sent_count++];
    Lane::Member& member = round->lane->members[index];
    const wire::DiskInfo* disk = member.find_disk(services_.view);
    if (disk == nullptr || member.outstanding_renewal_count >= kMaxOutstandingReadRenewals) continue;
    wire::RenewLeaseRequest request;
    *request.mutable_target() = member.target;
    ++member.outstanding_renewal_count;
    const auto reply = co_await services_.rpc.call(kRenewLease, disk->address(), request, {.timeout = kRenewalTimeout});
    --member.outstanding_renewal_count;
    if (reply) {
      round->accepted.set(index);
      round->leased[index] = member.is_within_lease(MemberTime(reply->body));
      if (!round->leased[index]) services_.runtime.count_event("journal.renewal_outside_lease");
      barrier_.record_acceptances(round->number, round->accepted.count(), round->leased.count());
    } else {
      lanes_.report_failure(*round->lane, index, reply.error().code);
    }
    if (round->leased[index] || barrier_.is_confirmed(round->number)) co_return;
  }
}

}  // namespace strew
