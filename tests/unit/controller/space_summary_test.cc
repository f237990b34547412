// free_bytes of status is the space that stripes can fill.
#include "protocol/space_reserve.h"
#include "tests/unit/controller/test_cluster.h"

namespace strew {
namespace {

class SpaceSummaryTest : public ControllerTest {
 protected:
  uint64_t get_free_bytes() {
    simulator.run_for(4s);
    return get_json("/v1/status").at("free_bytes");
  }

  const uint64_t disk_free_bytes = kGiB - get_reserved_bytes(kGiB, wire::TRAFFIC_CLIENT);
};

TEST_F(SpaceSummaryTest, DrainingAndSilentDisksAreNotFree) {
  start_cluster(15, 1);
  EXPECT_NEAR(get_free_bytes(), 15 * disk_free_bytes, kMiB);
  ASSERT_TRUE(call_api("PATCH", "/v1/disks/" + std::to_string(nodes[0].get_disk().id()), {{"is_draining", true}}));
  EXPECT_NEAR(get_free_bytes(), 14 * disk_free_bytes, kMiB);
  EXPECT_EQ(get_json("/v1/status").at("capacity_bytes"), 14 * kGiB);
  nodes[1].process->crash();
  EXPECT_NEAR(get_free_bytes(), 13 * disk_free_bytes, kMiB);
}

TEST_F(SpaceSummaryTest, FullestOfTwelveMachinesLimitsTheOthers) {
  start_cluster(12, 1);
  nodes[0].get_disk().set_used_bytes(disk_free_bytes - 100 * kMiB);
  EXPECT_NEAR(get_free_bytes(), 12 * (100 * kMiB), kMiB);
}

TEST_F(SpaceSummaryTest, SpaceAboveAReducedWeightIsNotFree) {
  start_cluster(14, 1);
  ASSERT_TRUE(
      call_api("PATCH", "/v1/disks/" + std::to_string(nodes[0].get_disk().id()), {{"weight_bytes", 256 * kMiB}}));
  EXPECT_NEAR(get_free_bytes(), 13 * disk_free_bytes + 256 * kMiB, kMiB);
}

TEST_F(SpaceSummaryTest, LargeClusterWithoutRackLabelsHasANotice) {
  start_cluster(50, 1);
  EXPECT_TRUE(call_api("GET", "/v1/status").value().at("problems").dump().contains("has a rack label"));
}

TEST_F(SpaceSummaryTest, SmallClusterWithoutRackLabelsHasNoNotice) {
  start_cluster(49, 1);
  EXPECT_FALSE(call_api("GET", "/v1/status").value().at("problems").dump().contains("has a rack label"));
}

}  // namespace
}  // namespace strew
