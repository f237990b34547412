// A leader whose thread or commits are the bottleneck, and the guests of restarted gateways, which used to overload it.
#include <gmock/gmock.h>

#include "protocol/view_methods.h"
#include "protocol/volume_methods.h"
#include "tests/simulation/assertions.h"
#include "tests/simulation/harness/recovery_checks.h"
#include "tests/simulation/harness/status_monitor.h"

namespace strew {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

// The limits that docs/architecture.md states.
constexpr Duration kMaxDetectionDelay = 30s;
constexpr double kMaxDetectionSlowdown = 1.1;

// The usual requests take half of the leader's thread, as in the largest cluster, and the flood is ten times as many.
class LeaderOverloadTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr double kUsualUtilization = 0.5;
  static constexpr int kFloodFactor = 10;

  void SetUp() override {
    ASSERT_TRUE(is_success(workload.start()));
    status_monitor.emplace(cluster);
    simulator.run_for(10s);
    const uint64_t start_count = count_events("request_started");
    simulator.run_for(10s);
    usual_request_interval = Duration(10s) / (count_events("request_started") - start_count);
    const auto cost = std::chrono::duration_cast<Duration>(usual_request_interval * kUsualUtilization);
    for (ClusterMember& controller : cluster.list_members(ClusterMember::Role::kController)) {
      controller.process.set_event_cost("controller.request_started", cost);
      controller.process.set_event_cost("controller.request_shed", cost / 50);
    }
    leader_address = cluster.find_leader().process.name + ":1";
    for (const auto& [name, count] : simulator.get_event_counts()) start_counts.emplace(name, count);
  }

  uint64_t count_events(const std::string& name) { return simulator.get_event_count("controller." + name); }
  uint64_t count_new_events(const std::string& name) { return count_events(name) - start_counts["controller." + name]; }

  void start_flood() { flood.spawn(send_flood()); }

  // It is an open loop, which neither waits for replies nor backs off.
  Task<> send_flood() {
    TaskScope calls(cluster.get_admin());
    for (uint64_t index = 0;; ++index, co_await sleep_for(usual_request_interval / kFloodFactor)) {
      const auto volume = std::to_underlying(cluster.get_volumes()[index % cluster.get_volumes().size()].id);
      wire::LocateVolumeRequest lookup;
      lookup.set_volume(volume);
      wire::ReportDamageRequest damage;
      damage.add_reports()->set_needs_check(true);
      wire::ListJournalVolumesRequest listing;
      listing.set_journal(1);
      if (index % 4 == 0) calls.spawn(call_leader(kLocateVolume, lookup));
      if (index % 4 == 1) calls.spawn(call_leader(kReportDamage, damage));
      if (index % 4 == 2) calls.spawn(call_leader(kListJournalVolumes, listing));
      if (index % 4 == 3) calls.spawn(call_leader(kGetClusterView, wire::GetClusterViewRequest()));
    }
  }

  template <typename Request, typename Response>
  Task<> call_leader(Method<Request, Response> method, Request request) {
    if (co_await cluster.get_admin_rpc().call(method, leader_address, request, {.timeout = 1s})) {
      ++timely_reply_counts[method.number];
    }
  }

  // Returns the time until the leader has counted the event.
  Duration wait_for_event(const std::string& name) {
    const Duration start_time = simulator.get_time();
    EXPECT_TRUE(simulator.run_until([&] { return count_new_events(name) > 0; }, 120s)) << name;
    return simulator.get_time() - start_time;
  }

  void expect_full_recovery() {
    flood.cancel_all();
    cluster.start_all();
    EXPECT_TRUE(is_success(check_recovery(cluster, workload)));
    EXPECT_THAT(workload.get_counts().read_errors, IsEmpty());
    EXPECT_THAT(workload.get_counts().write_errors, IsEmpty());
    EXPECT_EQ(count_new_events("term_started"), 0);
    EXPECT_EQ(count_new_events("takeover_started"), 0);
  }

  SimulatedCluster cluster{GetParam(), {}};
  Simulator& simulator = cluster.get_simulator();
  Workload workload{cluster, {.think_time = {200ms, 1s}, .session_duration = {1h, 1h}}};
  std::optional<StatusMonitor> status_monitor;
  Duration usual_request_interval{};
  std::string leader_address;
  std::map<std::string, uint64_t> start_counts;
  std::map<uint16_t, uint64_t> timely_reply_counts;  // By method number.
  TaskScope flood{cluster.get_admin()};
};

TEST_P(LeaderOverloadTest, TenTimesTheUsualRequestRateCostsOnlyTime) {
  start_flood();
  simulator.run_for(10s);
  EXPECT_THAT(cluster.call_api("GET", "/v1/status").value().at("problems").dump(), HasSubstr("leader is overloaded"));
  simulator.run_for(2 * kMaxDetectionDelay);
  timely_reply_counts.clear();
  EXPECT_TRUE(cluster.call_api("POST", "/v1/volumes", {{"name", "new"}, {"size_bytes", kMiB}}));
  EXPECT_TRUE(is_success(workload.wait_for_progress(5s)));
  simulator.run_for(10s);

  EXPECT_EQ(timely_reply_counts.size(), 4) << "a class of requests has starved";
  EXPECT_GT(count_new_events("request_shed"), count_new_events("request_started"));
  EXPECT_EQ(count_new_events("disk_suspect"), 0);
  expect_full_recovery();
}

TEST_P(LeaderOverloadTest, DeadMachineIsDetectedWithinTheBound) {
  start_flood();
  simulator.run_for(1s);
  cluster.crash(cluster.get_node(0), /*is_power_loss=*/true);
  const Duration usual_time = cluster.get_settings().controller.machine_grace_period + 1s;
  EXPECT_LT(wait_for_event("disk_failed"), kMaxDetectionDelay + usual_time * kMaxDetectionSlowdown);
  EXPECT_GT(count_new_events("detection_paused"), 0);
  EXPECT_EQ(count_new_events("disk_suspect"), 1);
  expect_full_recovery();
}

TEST_P(LeaderOverloadTest, DiskThatReturnsErrorsFailsWithoutDelay) {
  start_flood();
  simulator.run_for(5s);
  SimulatedCluster::get_disk(cluster.get_node(0), 0)
      .set_faults({.read_error_probability = 1, .write_error_probability = 1});
  EXPECT_LT(wait_for_event("disk_failed"), 5s);
  expect_full_recovery();
}

INSTANTIATE_TEST_SUITE_P(Seeds, LeaderOverloadTest, testing::Values(1, 2));

TEST(WaitingGuestsTest, RestartedGatewayOpensAllVolumesFromOneListing) {
  constexpr size_t kGuestCount = 40;
  SimulatedCluster cluster(1, {.gateway_count = 1, .volume_count = kGuestCount, .volume_bytes = 64 * kKiB});
  Simulator& simulator = cluster.get_simulator();
  Workload workload(cluster, {.think_time = {1s, 4s}, .session_duration = {1h, 1h}, .poll_interval = {1s, 4s}});
  ASSERT_TRUE(is_success(workload.start()));
  ASSERT_TRUE(is_success(workload.wait_for_progress(60s)));

  for (ClusterMember& member : cluster.get_members()) cluster.crash(member, /*is_power_loss=*/true);
  const uint64_t lookup_count = simulator.get_event_count("gateway.volume_lookup");
  const uint64_t listed_count = simulator.get_event_count("gateway.lookup_answered_by_listing");
  cluster.start(cluster.get_member(ClusterMember::Role::kGateway, 0));
  simulator.run_for(10s);
  cluster.start_all();
  ASSERT_TRUE(is_success(workload.wait_for_progress(60s)));
  EXPECT_EQ(simulator.get_event_count("gateway.lookup_answered_by_listing") - listed_count, kGuestCount);
  EXPECT_LE(simulator.get_event_count("gateway.volume_lookup") - lookup_count, 2 * kGuestCount);
  EXPECT_TRUE(is_success(check_recovery(cluster, workload)));
}

}  // namespace
}  // namespace strew
