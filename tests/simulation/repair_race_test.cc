// Races between repair and writers or returning disks. No scrub runs, so a fragment that repair misses stays missing.
#include <ranges>

#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

constexpr size_t kRaceChunkBlockCount = 64;

class RepairRaceTest : public SessionFixture {
 protected:
  explicit RepairRaceTest(size_t machine_count = 12) : SessionFixture(make_settings(machine_count)) {}

  // A merge rewrites chunks, which would hide a race.
  static ClusterSettings make_settings(size_t machine_count) {
    ClusterSettings settings{.machine_count = machine_count, .gateway_count = 1, .volume_count = 1};
    settings.gateway.volume.merge_bytes_per_second = 0;
    return settings;
  }

  void write_chunks() {
    for (size_t index = 0; index < 8; ++index) {
      ASSERT_TRUE(write_blocks(0, index * kRaceChunkBlockCount, 'a', kRaceChunkBlockCount));
    }
  }

  Result<> wait_for_full_redundancy() {
    RETURN_IF_ERROR(wait_for_health(cluster, "ok"));
    return cluster.wait_until([this] { return verify_chunks(cluster); }, 60s, 10s);
  }
};

TEST_F(RepairRaceTest, DiskThatReturnsOnlyWhileAChunkIsUndecodableGetsItsFragmentLater) {
  crash_nodes({0, 1});
  simulator.run_for(2s);
  ASSERT_TRUE(write_blocks(0, 0, 'a', kRaceChunkBlockCount));
  simulator.run_for(1s);
  crash_nodes({2, 3, 4});
  start_nodes({0});
  ASSERT_TRUE(wait_for_event("repair.commit_held"));
  crash_nodes({0});
  start_nodes({1, 2, 3, 4});
  simulator.run_for(20s);
  start_nodes({0});
  EXPECT_TRUE(is_success(wait_for_full_redundancy()));
}

class SpareMachineTest : public RepairRaceTest {
 protected:
  SpareMachineTest() : RepairRaceTest(kFragmentCount + 1) {}
};

using StaleWriterTest = SpareMachineTest;

// The gateway reaches all 13 nodes but no controller, so it does not learn that the first node is being rebuilt.
TEST_F(StaleWriterTest, ChunksWrittenWithAnOldLayoutReachTheNewHome) {
  const std::unique_ptr<Session> session = open_session(get_gateway(0), 0).value();
  simulator.run_for(1s);
  partition_from_controllers(get_gateway(0));
  for (ClusterMember& member : cluster.get_members()) {
    if (member.role != ClusterMember::Role::kGateway) {
      simulator.get_network().partition(cluster.get_node(0).process, member.process);
    }
  }
  ASSERT_TRUE(wait_for_event("repair.move_committed"));
  simulator.run_for(5s);
  for (size_t index = 0; index < 8; ++index) {
    const Buffer data = make_block('a', kRaceChunkBlockCount);
    ASSERT_TRUE(get_gateway(0).run(session->write(index * data.size(), data)));
  }
  simulator.run_for(1s);
  crash_nodes({0});
  simulator.get_network().heal();
  EXPECT_TRUE(is_success(wait_for_full_redundancy()));
}

using PartitionedRepairTest = SpareMachineTest;

// The controller hears every node. In each range that lacks the second node, that node is the only possible target.
TEST_F(PartitionedRepairTest, TargetThatCannotReachEightSourcesIsRebuiltByAnotherNode) {
  write_chunks();
  for (size_t index = 2; index < 8; ++index) {
    simulator.get_network().partition(cluster.get_node(1).process, cluster.get_node(index).process);
  }
  crash_nodes({0});
  ASSERT_TRUE(wait_for_event("repair.too_few_fenced"));
  const auto check_repaired = [this]() -> Result<> {
    ASSIGN_OR_RETURN(const nlohmann::json repair, cluster.call_api("GET", "/v1/repair"));
    if (repair.at("degraded_ranges") == 0) return verify_chunks(cluster);
    return make_error(ErrorCode::kTimeout, "{}", repair.dump());
  };
  EXPECT_TRUE(is_success(cluster.wait_until(check_repaired, 300s)));
}

class SurplusFragmentTest : public SpareMachineTest {
 protected:
  // The first node is silent until its fragments have moved, and is then cleaned.
  void move_fragments_of_first_node() {
    const auto is_not_gateway = [](const ClusterMember& member) {
      return member.role != ClusterMember::Role::kGateway;
    };
    const SimulatedProcess& node = cluster.get_node(0).process;
    for (const ClusterMember& member : cluster.get_members() | std::views::filter(is_not_gateway)) {
      simulator.get_network().block_link(node, member.process);
    }
    ASSERT_TRUE(wait_for_event("repair.move_committed"));
    simulator.run_for(5s);
    for (const ClusterMember& member : cluster.get_members() | std::views::filter(is_not_gateway)) {
      simulator.get_network().unblock_link(node, member.process);
    }
    simulator.run_for(10s);
  }

  Result<> wait_for_cleanup() {
    simulator.run_for(5s);
    return cluster.wait_until([this] { return check_no_leaked_space(cluster); }, 60s);
  }
};

TEST_F(SurplusFragmentTest, FragmentsThatARollbackRestoresAreDroppedAgain) {
  write_chunks();
  simulator.run_for(1s);
  SimulatedDisk& disk = SimulatedCluster::get_disk(cluster.get_node(0), 0);
  SimulatedDisk::Snapshot snapshot = disk.take_snapshot();
  move_fragments_of_first_node();
  ASSERT_TRUE(is_success(wait_for_cleanup()));
  crash_nodes({0});
  disk.restore_snapshot(std::move(snapshot));
  start_nodes({0});
  ASSERT_TRUE(wait_for_event("controller.disk_rolled_back"));
  EXPECT_TRUE(is_success(wait_for_cleanup()));
}

TEST_F(SurplusFragmentTest, WriteThatArrivesAfterTheCleanupLeavesNoFragment) {
  write_chunks();  // Opens the connections.
  simulator.get_network().set_link_delay(get_gateway(0), cluster.get_node(0).process, 60s);
  write_chunks();
  move_fragments_of_first_node();
  simulator.run_for(60s);
  EXPECT_TRUE(is_success(wait_for_cleanup()));
}

}  // namespace
}  // namespace strew
