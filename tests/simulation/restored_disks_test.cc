// More disks than a stripe tolerates return as older images, and later as they were.
#include <gmock/gmock.h>

#include "tests/simulation/loss_fixture.h"

namespace strew {
namespace {

using testing::HasSubstr;

class RestoredDisksTest : public LossTest {
 protected:
  using Images = std::vector<SimulatedDisk::Snapshot>;

  Images take_images() {
    Images images;
    for (const ClusterMember& node : cluster.list_members(ClusterMember::Role::kNode)) {
      images.push_back(SimulatedCluster::get_disk(node, 0).take_snapshot());
    }
    return images;
  }
  // Stops all nodes, and returns the images that it has replaced.
  Images replace_images(const Images& images) {
    for (ClusterMember& node : cluster.list_members(ClusterMember::Role::kNode)) cluster.crash(node);
    Images replaced = take_images();
    for (size_t index = 0; index < images.size(); ++index) {
      SimulatedCluster::get_disk(cluster.get_node(index), 0).restore_snapshot(images[index]);
    }
    return replaced;
  }
  // Returns the current images. The older ones have 'a' in block 7, and the current ones 'b'.
  Images start_takeover_on_older_images() {
    EXPECT_TRUE(write_blocks(0, 7, 'a'));
    const Images older = take_images();
    for (int round = 0; round < 10; ++round, simulator.run_for(1s)) EXPECT_TRUE(write_blocks(0, 7, 'a'));
    EXPECT_TRUE(write_blocks(0, 7, 'b'));
    crash_gateway(0);
    Images current = replace_images(older);
    cluster.start_all();
    EXPECT_TRUE(wait_for_event("recovery.possible_loss"));
    return current;
  }
  void expect_listed_loss_until_images_are_restored(Duration start_interval) {
    const Images older = take_images();
    ASSERT_TRUE(write_blocks(0, 0, 'a', 256));
    simulator.run_for(15s);
    ASSERT_TRUE(is_success(wait_for_health(cluster, "ok")));
    const Images current = replace_images(older);
    for (ClusterMember& node : cluster.list_members(ClusterMember::Role::kNode)) {
      cluster.start(node);
      simulator.run_for(start_interval);
    }
    ASSERT_TRUE(wait_for_event("controller.disk_rolled_back"));
    for (int round = 0; round < 120; ++round, simulator.run_for(500ms)) {
      ASSERT_NE(cluster.call_api("GET", "/v1/status").value().at("health"), "ok");
    }
    EXPECT_THAT(get_problems(), HasSubstr("volume volume0 has lost"));
    replace_images(current);
    cluster.start_all();
    EXPECT_TRUE(is_success(wait_for_health(cluster, "ok")));
    EXPECT_EQ(read_value(0), 'a');
  }
};

TEST_F(RestoredDisksTest, TakeoverReadsDisksAgainThatWereRestored) {
  replace_images(start_takeover_on_older_images());
  cluster.start_all();
  ASSERT_TRUE(wait_for_event("recovery.restarted_member_read"));
  simulator.run_for(5s);
  ASSERT_TRUE(cluster.call_api("DELETE", "/v1/possible-losses"));
  EXPECT_EQ(read_value(7), 'b');
}

TEST_F(RestoredDisksTest, RevertWaitsForDisksThatAreBeingRestored) {
  replace_images(start_takeover_on_older_images());
  start_nodes({0, 1, 2, 3, 4, 5});
  ASSERT_TRUE(cluster.call_api("DELETE", "/v1/possible-losses"));
  simulator.run_for(3s);
  cluster.start_all();
  EXPECT_EQ(read_value(7), 'b');
}

TEST_F(RestoredDisksTest, ChunksThatAllDisksLackAreListedAsLost) { expect_listed_loss_until_images_are_restored(0s); }

TEST_F(RestoredDisksTest, ChunksThatAllDisksLackAreListedIfTheNodesStartInTurn) {
  expect_listed_loss_until_images_are_restored(20ms);
}

}  // namespace
}  // namespace strew
