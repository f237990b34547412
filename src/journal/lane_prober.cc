#include "journal/lane_prober.h"

#include "protocol/node_methods.h"
#include "runtime/task_scope.h"

namespace strew {
namespace {

constexpr Duration kRenewalInterval = 500ms;

}  // namespace

Task<> LaneProber::run() {
  TaskScope renewals(services_.runtime);
  while (true) {
    for (const std::shared_ptr<Lane>& lane : lanes_.get_all()) renewals.spawn(probe_lane(lane));
    const bool is_urgent = !lanes_.has_unexpired_lease() || !lanes_.get_active()->has_write_quorum();
    co_await sleep_for(is_urgent ? kUrgentRenewalInterval : kRenewalInterval);
  }
}

Task<> LaneProber::probe_lane(std::shared_ptr<Lane> lane, uint32_t max_outstanding_count) {
  const TimePoint start_time = services_.runtime.now();
  const uint64_t round = barrier_.start_round();
  size_t success_count = 0;
  std::array<std::optional<MemberTime>, kFragmentCount> start_times;
  std::ranges::transform(lane->members, start_times.begin(), &Lane::Member::latest_time);
  const auto extend_lease = [&] {
    lanes_.extend_lease(start_time);
    for (size_t index = 0; index < kFragmentCount; ++index) lane->members[index].lease_start = start_times[index];
  };
  TaskScope calls(services_.runtime);
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (lane->members[index].outstanding_renewal_count >= max_outstanding_count) continue;
    calls.spawn([&, index]() -> Task<> {
      Lane::Member& member = lane->members[index];
      const wire::DiskInfo* disk = member.find_disk(services_.view);
      if (disk == nullptr) co_return;
      wire::RenewLeaseRequest request;
      *request.mutable_target() = member.target;
      request.set_truncation(lanes_.get_truncation());
      request.set_open_id(member.open_id);
      request.set_unsent_sequence(lane->end_sequence);
      ++member.outstanding_renewal_count;
      const auto reply =
          co_await services_.rpc.call(kRenewLease, disk->address(), request, {.timeout = kRenewalTimeout});
      --member.outstanding_renewal_count;
      if (start_time >= member.probe_time) {
        member.probe_time = start_time;
        record_probe(*lane, index, request, reply);
      }
      if (!reply) co_return lanes_.report_failure(*lane, index, reply.error().code);
      if (++success_count == kLeaseQuorum) extend_lease();
      barrier_.record_acceptances(round, success_count);
    });
  }
  co_await calls.join();
  if (success_count >= kWriteQuorum) lanes_.record_write_quorum();
}

void LaneProber::record_probe(Lane& lane, size_t index, const wire::RenewLeaseRequest& request,
                              const Result<Message<wire::RenewLeaseResponse>>& reply) {
  Lane::Member& member = lane.members[index];
  member.is_reachable = reply.has_value();
  if (!reply) return;
  member.latest_time.emplace(reply->body);
  member.is_damaged = reply->body.is_damaged();
  if (member.open_id == reply->body.open_id()) return;
  // A first reply says nothing about the batches that were sent before its request.
  lanes_.record_reopening(member, member.open_id == 0 ? request.unsent_sequence() : lane.end_sequence);
  member.open_id = reply->body.open_id();
}

}  // namespace strew
