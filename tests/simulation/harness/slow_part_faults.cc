// The faults of FaultSchedule that leave a member running, but slow or half reachable.
#include "tests/simulation/harness/fault_schedule.h"

namespace strew {

bool FaultSchedule::set_link_conditions(ClusterMember& member, const LinkConditions& conditions) {
  simulator_.get_network().set_link_conditions(member.process, conditions);
  schedule_end(generate_duration(),
               [this, &member] { simulator_.get_network().set_link_conditions(member.process, {}); });
  return true;
}

bool FaultSchedule::limit_bandwidth(ClusterMember& member) {
  return set_link_conditions(member, {.bytes_per_second = (256 * kKiB) << random_.generate_below(6)});
}

bool FaultSchedule::starve_processor(ClusterMember& member) {
  member.process.set_processor_percent(random_.generate_between(1, 30));
  schedule_end(generate_duration(), [&member] { member.process.set_processor_percent(100); });
  return true;
}

bool FaultSchedule::stall_clients(ClusterMember& member) {
  return member.role == ClusterMember::Role::kGateway && slow_clients_.start_clients(member);
}

// It never heals, so the recovery checks run with it. Repair must reach each of the two nodes through others.
bool FaultSchedule::partition_permanently(ClusterMember& member) {
  const ClusterMember& peer = cluster_.get_node(random_.generate_below(cluster_.get_settings().machine_count));
  if (member.role != ClusterMember::Role::kNode || &peer == &member) return false;
  if (std::exchange(has_permanent_partition_, true)) return false;
  simulator_.get_network().partition(member.process, peer.process);
  return true;
}

bool FaultSchedule::slow_disk(ClusterMember& member) {
  if (random_.generate_bool(0.3)) {
    return set_disk_faults(member, {.bytes_per_second = (128 * kKiB) << random_.generate_below(7)}, false);
  }
  static constexpr std::array<Duration, 5> kLatencies{3ms, 30ms, 200ms, 1000ms, 1000ms};
  return set_disk_faults(member, {.extra_latency = random_.choose_element(kLatencies)}, false);
}

}  // namespace strew
