// Takeovers with exact numbers of slices. The cluster has 12 disks, so every lane contains all of them.
#include <gmock/gmock.h>

#include <boost/endian/conversion.hpp>

#include "erasure/checksum.h"
#include "journal/format.pb.h"
#include "journal/lane_set.h"
#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

using testing::HasSubstr;

class TakeoverTest : public SessionFixture {
 protected:
  TakeoverTest() : SessionFixture({.machine_count = 12, .gateway_count = 3, .volume_count = 1}) {}

  void SetUp() override {
    SessionFixture::SetUp();
    ASSERT_TRUE(write_blocks(0, 0, 'a'));
    simulator.run_for(1s);
  }

  void isolate_owner() {
    for (ClusterMember& member : cluster.get_members())
      simulator.get_network().partition(get_gateway(0), member.process);
  }
  std::string get_problems() { return cluster.call_api("GET", "/v1/status").value().at("problems").dump(); }

  // Crashes the owner, and appends make_slice(index) on the first member_count members of a lane as its next batch.
  void append_after_crash(size_t member_count, const std::function<Buffer(size_t index)>& make_slice) {
    wire::UpdateLanesRequest record_request;
    record_request.set_journal(locate_volume(0).journal());
    crash_gateway(0);
    SimulatedProcess& admin = cluster.get_admin();
    const wire::JournalRecord record =
        admin.run(cluster.get_admin_controller().call(kUpdateLanes, record_request)).value();
    const nlohmann::json disks = cluster.call_api("GET", "/v1/disks").value();
    for (size_t index = 0; index < member_count; ++index) {
      wire::AppendSliceRequest request;
      *request.mutable_target() = make_lane_target(record.id(), record.lanes(0), index);
      request.set_sequence(simulator.get_event_count("journal.batch_sealed") + 1);
      const auto is_target = [&](const nlohmann::json& disk) { return disk.at("id") == request.target().disk(); };
      const std::string address = std::ranges::find_if(disks, is_target)->at("address");
      ASSERT_TRUE(
          admin.run(cluster.get_admin_rpc().call(kAppendSlice, address, request, {.payload = {make_slice(index)}})));
    }
  }
};

TEST_F(TakeoverTest, ErasedDisksDoNotCountAsAbsent) {
  crash_nodes({0, 1});
  ASSERT_TRUE(write_blocks(0, 0, 'b'));
  crash_gateway(0);
  erase_nodes({2, 3});
  start_nodes({0, 1, 2, 3});
  EXPECT_EQ(read_block(1, 0).value_or(0), 'b');
}

TEST_F(TakeoverTest, IsolatedOwnerDoesNotAnswerFromItsMemtable) {
  const std::unique_ptr<Session> session = open_session(get_gateway(0), 0).value();
  isolate_owner();
  ASSERT_TRUE(wait_for_event("volume.adopted"));
  ASSERT_TRUE(write_blocks(1, 0, 'b'));
  EXPECT_FALSE(get_gateway(0).run(session->read(0, kBlockBytes)));
}

TEST_F(TakeoverTest, ClockJumpDoesNotShortenTheWaitForTheLease) {
  crash_gateway(0);
  ASSERT_TRUE(wait_for_event("controller.takeover_started"));
  const Duration start_time = simulator.get_time();
  simulator.run_for(1s);
  get_gateway(1).jump_clock_forward(kLeaseDuration);
  get_gateway(2).jump_clock_forward(kLeaseDuration);
  ASSERT_TRUE(wait_for_event("controller.journal_decided"));
  EXPECT_GE(simulator.get_time() - start_time, kLeaseDuration);
}

TEST_F(TakeoverTest, KeptBatchWithEightSlicesSurvivesTwoDiskLossesBeforeItsAdoption) {
  // Silent nodes and an early crash keep the batch from being sent on a second lane.
  for (size_t index = 0; index < 4; ++index) cluster.crash(cluster.get_node(index), true);
  {
    const std::unique_ptr<Session> session = open_session(get_gateway(0), 0).value();
    TaskScope write(get_gateway(0));
    write.spawn(session->write(0, make_block('b')));
    simulator.run_for(10ms);
  }
  crash_gateway(0);
  ASSERT_EQ(read_block(1, 0).value_or(0), 'b');
  ASSERT_EQ(simulator.get_event_count("volume.adopted"), 0);

  crash_gateway(1);
  crash_gateway(2);
  erase_nodes({4, 5});
  cluster.start_all();
  simulator.run_for(90s);
  EXPECT_EQ(read_block(1, 0).value_or(0), 'b');
  EXPECT_TRUE(write_blocks(1, 0, 'c'));
}

TEST_F(TakeoverTest, CommittedBatchWithSevenSlicesGivesAnErrorAndIsReported) {
  crash_nodes({0, 1});
  ASSERT_TRUE(write_blocks(0, 0, 'b'));
  start_nodes({0, 1});
  simulator.run_for(1500ms);
  ASSERT_TRUE(write_blocks(0, 1, 'c'));
  simulator.run_for(100ms);
  crash_gateway(0);
  erase_nodes({2, 3, 4});
  start_nodes({2, 3, 4});
  ASSERT_TRUE(wait_for_event("recovery.batch_lost"));
  EXPECT_TRUE(has_error(read_block(1, 0), ErrorCode::kDataLoss));
  EXPECT_EQ(read_block(1, 1).value_or(0), 'c');
  EXPECT_THAT(get_problems(), HasSubstr("their addresses return EIO"));
}

TEST_F(TakeoverTest, LastBatchWithSevenSlicesIsReportedAsAPossibleLoss) {
  crash_nodes({0, 1});
  ASSERT_TRUE(write_blocks(0, 0, 'b'));
  crash_gateway(0);
  erase_nodes({2, 3, 4});
  start_nodes({0, 1, 2, 3, 4});
  ASSERT_TRUE(wait_for_event("recovery.possible_loss"));
  EXPECT_EQ(read_block(1, 0).value_or(0), 'a');
  EXPECT_THAT(get_problems(), HasSubstr("may have been acknowledged"));
}

TEST_F(TakeoverTest, VolumeThatIsDeletedDuringItsTakeoverIsForgotten) {
  // A handoff writes a checkpoint, which the takeover then cannot read.
  ASSERT_EQ(read_block(1, 0).value_or(0), 'a');
  simulator.run_for(2s);
  ASSERT_EQ(simulator.get_event_count("checkpoint.run_written"), 1);
  ASSERT_EQ(read_block(0, 0).value_or(0), 'a');
  simulator.run_for(2s);
  ASSERT_EQ(read_block(0, 0).value_or(0), 'a');
  simulator.run_for(2s);
  ASSERT_EQ(read_block(0, 0).value_or(0), 'a');
  crash_gateway(0);
  cluster.start(cluster.get_member(ClusterMember::Role::kGateway, 0));
  ASSERT_TRUE(wait_for_event("controller.takeover_started"));
  simulator.run_for(1s);
  // The recoverer has listed the volume. Its decision waits until the nodes have swept the volume's chunks.
  partition_from_controllers(get_gateway(0));
  ASSERT_TRUE(cluster.call_api("DELETE", "/v1/volumes/volume0"));
  simulator.run_for(10s);
  simulator.get_network().heal();
  ASSERT_TRUE(wait_for_event("controller.journal_decided"));
  simulator.run_for(5s);
  EXPECT_TRUE(wait_for_health(cluster, "ok"));
}

TEST_F(TakeoverTest, LaneAddedByAnUpdateThatTimedOutIsRetired) {
  wire::UpdateLanesRequest request;
  request.set_journal(locate_volume(0).journal());
  const auto update_lanes = [&] {
    return cluster.get_admin().run(cluster.get_admin_controller().call(kUpdateLanes, request)).value();
  };
  request.set_revision(update_lanes().revision());
  request.set_min_up_count(kFragmentCount);
  ASSERT_EQ(update_lanes().lanes_size(), 4);
  simulator.run_for(60s);
  EXPECT_EQ(update_lanes().lanes_size(), 3);
}

// The node computes its own checksum on arrival, so only the recoverer can detect this corruption.
TEST_F(TakeoverTest, SliceThatWasCorruptedBeforeItReachedTheDiskIsSkipped) {
  append_after_crash(1, [](size_t /*index*/) { return make_block('x'); });
  EXPECT_EQ(read_block(1, 0).value_or(0), 'a');
  EXPECT_EQ(simulator.get_event_count("recovery.corrupt_slice"), 1);
}

TEST_F(TakeoverTest, BatchOfANewerFormatLeavesTheJournalUndecided) {
  append_after_crash(kFragmentCount, [](size_t index) {
    wire::BatchHeader header;
    header.set_format_version(2);
    const std::string encoded = header.SerializeAsString();
    const Buffer slice = Buffer::copy_from(to_bytes(std::string(8, 0) + encoded));
    boost::endian::store_little_u32(slice.data(), compute_checksum({}, compute_checksum(to_bytes(encoded)) + index));
    boost::endian::store_little_u32(slice.data() + 4, encoded.size());
    return slice;
  });
  EXPECT_FALSE(read_block(1, 0));
  EXPECT_EQ(simulator.get_event_count("recovery.newer_format"), kFragmentCount);
  EXPECT_EQ(simulator.get_event_count("controller.journal_decided"), 0);
}

}  // namespace
}  // namespace strew
