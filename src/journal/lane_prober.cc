#include "journal/lane_prober.h"

#include "protocol/node_methods.h"
#include "runtime/task_scope.h"

namespace strew {
namespace {

constexpr Duration kRenewalInterval = 500ms;
constexpr Duration kOfferPeriod = 50ms;  // The end of each interval.
constexpr uint64_t kIntervalsPerIdleProbe = 10;

}  // namespace

// A member must have answered twice since its disk was opened, because it learns from that which batches it has seen.
bool LaneProber::is_healthy(const Lane& lane) const {
  return lanes_.count_healthy(lane) == kFragmentCount &&
         std::ranges::all_of(lane.members, [](const Lane::Member& member) {
           return member.is_reachable && member.lease_start && member.lease_start->open_id == member.open_id;
         });
}

bool LaneProber::is_idle(const Lane& lane) const {
  return &lane != lanes_.get_active().get() && lane.end_sequence <= lane.probed_truncation &&
         std::ranges::all_of(lanes_.get_all(), [&](const std::shared_ptr<Lane>& other) { return is_healthy(*other); });
}

void LaneProber::copy_failure_to_skipped_lanes(const wire::DiskInfo& failed_disk, ErrorCode code) {
  const bool is_machine_failure = code == ErrorCode::kUnavailable || code == ErrorCode::kTimeout;
  for (const std::shared_ptr<Lane>& lane : lanes_.get_all()) {
    for (Lane::Member& member : lane->members) {
      const wire::DiskInfo* disk = member.find_disk(services_.view);
      if (!lane->is_probe_skipped || disk == nullptr) continue;
      if (disk->id() != failed_disk.id() && !(is_machine_failure && disk->machine() == failed_disk.machine())) continue;
      member.is_reachable = false;
      member.unhealthy_until = services_.runtime.now() + kUnhealthyPeriod;
    }
  }
}

// By the clocks of a skipped lane's members the lease may have expired, so each read would need 8 of them, in two round
// trips. The first probe reads those clocks, and the second starts the lease from the readings.
Task<> LaneProber::refresh_switched_lanes() {
  while (true) {
    co_await lanes_.wait_for_switch();
    const std::shared_ptr<Lane> lane = lanes_.get_active();
    if (!lane->is_probe_skipped) continue;
    co_await probe_lane(lane);
    // The lane may have been retired meanwhile, and no takeover would fence it.
    if (lane == lanes_.get_active()) co_await probe_lane(lane);
  }
}

Task<> LaneProber::run() {
  TaskScope renewals(services_.runtime);
  renewals.spawn(refresh_switched_lanes());
  TimePoint next_full_probe_time = services_.runtime.now();
  for (uint64_t interval_index = 0;; ++interval_index) {
    // The urgent probes between skip the members with an unanswered renewal, or they would multiply an overload.
    const bool is_full_probe = services_.runtime.now() >= next_full_probe_time;
    if (is_full_probe) next_full_probe_time = services_.runtime.now() + kRenewalInterval;
    const std::shared_ptr<Probe> carried = std::exchange(carried_probe_, nullptr);
    for (const std::shared_ptr<Lane>& lane : lanes_.get_all()) {
      lane->is_probe_skipped = interval_index % kIntervalsPerIdleProbe != 0 && is_idle(*lane);
      if (carried != nullptr && carried->lane == lane && carried->accepted.all()) {
        services_.runtime.count_event("journal.probe_carried");
      } else if (!lane->is_probe_skipped) {
        renewals.spawn(probe_lane(lane, is_full_probe ? UINT32_MAX : 1));
      }
    }
    if (!lanes_.has_unexpired_lease() || !lanes_.get_active()->has_write_quorum()) {
      co_await sleep_for(kUrgentRenewalInterval);
      continue;
    }
    next_full_probe_time = services_.runtime.now();
    co_await sleep_for(kRenewalInterval - kOfferPeriod);
    is_probe_offered_ = true;
    co_await sleep_for(kOfferPeriod);
    is_probe_offered_ = false;
  }
}

LaneProber::Probe LaneProber::start_probe(std::shared_ptr<Lane> lane) const {
  Probe probe{std::move(lane), services_.runtime.now(), lanes_.get_truncation()};
  std::ranges::transform(probe.lane->members, probe.member_start_times.begin(), &Lane::Member::latest_time);
  return probe;
}

std::shared_ptr<LaneProber::Probe> LaneProber::take_due_probe() {
  if (!std::exchange(is_probe_offered_, false)) return nullptr;
  return carried_probe_ = std::make_shared<Probe>(start_probe(lanes_.get_active()));
}

wire::RenewLeaseRequest LaneProber::make_renewal(const Probe& probe, size_t index) const {
  const Lane::Member& member = probe.lane->members[index];
  wire::RenewLeaseRequest request;
  *request.mutable_target() = member.target;
  lanes_.copy_truncation_to(request);
  request.set_open_id(member.open_id);
  request.set_unsent_sequence(probe.lane->end_sequence);
  return request;
}

Task<> LaneProber::probe_lane(std::shared_ptr<Lane> lane, uint32_t max_outstanding_count) {
  Probe probe = start_probe(lane);
  const uint64_t round = barrier_.start_round();
  TaskScope calls(services_.runtime);
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (lane->members[index].outstanding_renewal_count >= max_outstanding_count) continue;
    calls.spawn([&, index]() -> Task<> {
      Lane::Member& member = lane->members[index];
      const wire::DiskInfo* disk = member.find_disk(services_.view);
      if (disk == nullptr) co_return;
      const wire::RenewLeaseRequest request = make_renewal(probe, index);
      ++member.outstanding_renewal_count;
      const auto reply = co_await services_.rpc.call(kRenewLease, disk->address(), request,
                                                     {.timeout = kRenewalTimeout,
                                                      .restarts_timeout_on_progress = true,
                                                      .progress_time = lanes_.get_renewal_progress_time()});
      --member.outstanding_renewal_count;
      if (reply) {
        record_acceptance(probe, index, request, reply->body);
        co_return barrier_.record_acceptances(round, probe.accepted.count());
      }
      if (probe.start_time >= member.probe_time) {
        member.probe_time = probe.start_time;
        member.is_reachable = false;
      }
      if (disk = member.find_disk(services_.view); disk != nullptr)
        copy_failure_to_skipped_lanes(*disk, reply.error().code);
      lanes_.report_failure(*lane, index, reply.error().code);
    });
  }
  co_await calls.join();
}

void LaneProber::record_acceptance(Probe& probe, size_t index, const wire::RenewLeaseRequest& request,
                                   const wire::RenewLeaseResponse& reply) {
  Lane& lane = *probe.lane;
  probe.accepted.set(index);
  if (probe.accepted.count() == kLeaseQuorum) {
    lanes_.extend_lease(probe.start_time);
    for (size_t other = 0; other < kFragmentCount; ++other)
      lane.members[other].lease_start = probe.member_start_times[other];
  }
  if (probe.accepted.count() == kWriteQuorum) lanes_.record_write_quorum();
  if (probe.accepted.all()) lane.probed_truncation = std::max(lane.probed_truncation, probe.truncation);
  Lane::Member& member = lane.members[index];
  if (probe.start_time < member.probe_time) return;
  member.probe_time = probe.start_time;
  member.is_reachable = true;
  member.latest_time.emplace(reply);
  member.is_damaged = reply.is_damaged();
  if (member.open_id == reply.open_id()) return;
  // A first reply says nothing about the batches that were sent before its request.
  lanes_.record_reopening(member, member.open_id == 0 ? request.unsent_sequence() : lane.end_sequence);
  member.open_id = reply.open_id();
}

}  // namespace strew
