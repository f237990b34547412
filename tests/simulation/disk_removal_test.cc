// Removing dead disks ends a journal recovery that would otherwise wait for them indefinitely.
#include <gtest/gtest.h>

#include "tests/simulation/harness/cluster.h"
#include "tests/simulation/test_seeds.h"

namespace strew {
namespace {

constexpr size_t kDeadMachineCount = 5;

TEST(DiskRemovalTest, WaitingJournalIsDecidedOnceItsSilentDisksAreRemoved) {
  SimulatedCluster cluster(get_test_seed(), {.machine_count = 18, .gateway_count = 1, .volume_count = 1});
  Simulator& simulator = cluster.get_simulator();
  bool is_written = false;
  ASSERT_TRUE(cluster.bring_up([&](SimulatedProcess& /*process*/, SessionProvider& sessions) -> Task<> {
    if (is_written) co_return;
    while (cluster.get_volumes().empty()) co_await sleep_for(100ms);
    const auto session = (co_await sessions.open_session(cluster.get_volumes().front().export_name)).value();
    Buffer data = Buffer::allocate_zeroed(kBlockBytes);
    data.data()[0] = 1;
    is_written = (co_await session->write(0, std::move(data))).has_value();
  }));
  const nlohmann::json disks = cluster.call_api("GET", "/v1/disks").value();
  ASSERT_TRUE(simulator.run_until([&] { return is_written; }, 60s));

  // The write has 7 slices left, and only the silent disks could tell whether it has more.
  ClusterMember& gateway = cluster.get_member(ClusterMember::Role::kGateway, 0);
  cluster.crash(gateway);
  std::vector<std::string> dead_disk_paths;
  for (const nlohmann::json& disk : disks) {
    const nlohmann::json& lanes = disk.at("lane_indexes");
    if (lanes.empty() || lanes.front() != 0 || dead_disk_paths.size() == kDeadMachineCount) continue;
    cluster.crash(cluster.find_member(disk.at("machine").get<std::string>()));
    dead_disk_paths.push_back(fmt::format("/v1/disks/{}", disk.at("id").get<uint32_t>()));
  }
  simulator.run_for(5s);
  cluster.start(gateway);
  simulator.run_for(120s);
  EXPECT_EQ(simulator.get_event_count("controller.takeover_started"), 1);
  EXPECT_NE(cluster.call_api("GET", "/v1/status")->dump().find("must fence 8 disks"), std::string::npos);
  EXPECT_EQ(simulator.get_event_count("controller.journal_decided"), 0);

  for (const std::string& path : dead_disk_paths) {
    EXPECT_TRUE(has_error(cluster.call_api("DELETE", path), ErrorCode::kConflict));
    EXPECT_TRUE(cluster.call_api("DELETE", path, {{"force", true}}));
  }
  ASSERT_TRUE(simulator.run_until([&] { return simulator.get_event_count("controller.journal_decided") == 1; }, 60s));
  EXPECT_NE(cluster.call_api("GET", "/v1/status")->dump().find("may have lost writes"), std::string::npos);
  EXPECT_TRUE(cluster.check_no_violation());
}

}  // namespace
}  // namespace strew
