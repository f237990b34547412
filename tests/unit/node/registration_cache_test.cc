#include "node/disk/registration_cache.h"

#include "tests/unit/node/memory_registration_cache.h"
#include "tests/unit/node/node_fixture.h"

namespace strew {
namespace {

class RegistrationCacheTest : public testing::Test, public NodeHarness {
 protected:
  RegistrationCacheTest() {
    settings.disk.registration_cache = cache;
    restart_node();
    image = disk.read_bytes(0, kDiskBytes);
  }

  void roll_back_in_control_outage() {
    is_controller_up = false;
    node_process.crash();
    disk.write_bytes(0, image.span());
    restart_node();
    simulator.run_for(10s);
  }

  std::shared_ptr<MemoryRegistrationCache> cache = std::make_shared<MemoryRegistrationCache>();
  Buffer image;
};

TEST_F(RegistrationCacheTest, RolledBackDiskKeepsItsFencesAndIsDetectedLater) {
  next_lane = 4;
  live_lanes = {1, 3};
  simulator.run_for(10s);
  ASSERT_TRUE(recover_lane(1));
  ASSERT_TRUE(recover_lane(2));
  roll_back_in_control_outage();
  for (const uint64_t lane : {1, 2}) {
    EXPECT_EQ(get_error_code(renew_lease(lane)), ErrorCode::kFenced);
    EXPECT_EQ(get_error_code(append_slice(lane, 0)), ErrorCode::kFenced);
  }
  EXPECT_TRUE(renew_lease(3));
  EXPECT_EQ(append_slice(3, 0).value().body.machine(), 5);
  EXPECT_EQ(write_fragment(make_chunk(1)).value().body.machine(), 5);
  EXPECT_EQ(get_error_code(recover_lane(3)), ErrorCode::kUnavailable);

  simulator.run_for(1min);
  is_controller_up = true;
  simulator.run_for(10s);
  EXPECT_EQ(get_report().incarnation(), 1);
  const RecoveredLane lane = recover_lane(3).value();
  EXPECT_FALSE(lane.is_complete);
  EXPECT_TRUE(lane.slices.contains(0));
}

TEST_F(RegistrationCacheTest, ResumedDiskGivesTheLeaderNoProofUntilItRegisters) {
  wire::MeasureRangesRequest measure;
  measure.set_disk(1);
  roll_back_in_control_outage();
  ASSERT_TRUE(renew_lease(1));
  EXPECT_EQ(call(kProbeNode, {}).value().body.healthy_disks_size(), 0);
  EXPECT_EQ(get_error_code(call(kMeasureRanges, measure)), ErrorCode::kUnavailable);

  is_controller_up = true;
  simulator.run_for(10s);
  EXPECT_THAT(call(kProbeNode, {}).value().body.healthy_disks(), testing::Contains(1));
  EXPECT_TRUE(call(kMeasureRanges, measure));
}

TEST_F(RegistrationCacheTest, DiskWithoutAnEntryWaitsForAController) {
  cache->entries.clear();
  roll_back_in_control_outage();
  EXPECT_EQ(get_error_code(renew_lease(1)), ErrorCode::kUnavailable);
  EXPECT_EQ(get_error_code(write_fragment(make_chunk(1))), ErrorCode::kUnavailable);
}

TEST_F(RegistrationCacheTest, RollbackOfOneSliceIsNoProofOfItsAbsence) {
  next_lane = 2;
  live_lanes = {1};
  ASSERT_TRUE(append_slice(1, 0));
  image = disk.read_bytes(0, kDiskBytes);
  ASSERT_TRUE(append_slice(1, 1));
  node_process.crash();
  disk.write_bytes(0, image.span());
  restart_node();
  ASSERT_EQ(get_report().incarnation(), 0);
  EXPECT_FALSE(recover_lane(1).value().is_complete);
}

TEST_F(RegistrationCacheTest, RestartLeavesALaneCompleteWhoseLastSliceIsKeptOrTruncated) {
  next_lane = 2;
  live_lanes = {1};
  ASSERT_TRUE(append_slice(1, 0));
  restart_node();
  ASSERT_TRUE(append_slice(1, 1));
  ASSERT_TRUE(renew_lease(1, 2));
  simulator.run_for(20s);
  restart_node();
  const RecoveredLane lane = recover_lane(1).value();
  EXPECT_TRUE(lane.slices.empty());
  EXPECT_TRUE(lane.is_complete);
}

TEST_F(RegistrationCacheTest, FenceIsNotConfirmedUntilItIsCached) {
  cache->is_read_only = true;
  EXPECT_EQ(get_error_code(recover_lane(1)), ErrorCode::kUnavailable);
  cache->is_read_only = false;
  EXPECT_TRUE(recover_lane(1));
}

}  // namespace
}  // namespace strew
