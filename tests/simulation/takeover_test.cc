// Takeovers with exact numbers of slices. The cluster has 12 disks, so every lane contains all of them.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <boost/endian/conversion.hpp>

#include "erasure/checksum.h"
#include "journal/format.pb.h"
#include "journal/lane.h"
#include "protocol/gateway_methods.h"
#include "protocol/journal_methods.h"
#include "protocol/node_methods.h"
#include "tests/simulation/harness/stripe_corruptor.h"
#include "tests/simulation/session_fixture.h"
#include "volume/applied_writes.h"

namespace strew {
namespace {

using testing::HasSubstr;

class TakeoverTest : public SessionFixture {
 protected:
  explicit TakeoverTest(size_t volume_count = 1)
      : SessionFixture({.machine_count = 12, .gateway_count = 3, .volume_count = volume_count}) {}

  void SetUp() override {
    SessionFixture::SetUp();
    ASSERT_TRUE(write_blocks(0, 0, 'a'));
    simulator.run_for(1s);
  }

  void isolate_owner() {
    for (ClusterMember& member : cluster.get_members())
      simulator.get_network().partition(get_gateway(0), member.process);
  }
  void partition_owner_from_node(size_t index) {
    simulator.get_network().partition(get_gateway(0), cluster.get_node(index).process);
  }
  // Crashes the owner after one attempt to send the write, so that it reaches no second lane.
  void crash_owner_during_write(uint64_t block, char value, size_t block_count = 1) {
    crash_owner_during_write(open_session(get_gateway(0), 0).value(), block, value, block_count);
  }
  void crash_owner_during_write(std::unique_ptr<Session> session, uint64_t block, char value, size_t block_count = 1) {
    {
      TaskScope write(get_gateway(0));
      write.spawn(session->write(block * kBlockBytes, make_block(value, block_count)));
      simulator.run_for(10ms);
    }
    session = nullptr;
    crash_gateway(0);
  }
  wire::JournalRecord update_lanes(const wire::UpdateLanesRequest& request) {
    return cluster.get_admin().run(cluster.get_admin_controller().call(kUpdateLanes, request)).value();
  }
  // Nodes 0 and 1 miss the write. They are not restarted, because the gateway would then rewrite the batch at once.
  Result<> write_with_ten_slices(uint64_t block, char value) {
    SimulatedNetwork& network = simulator.get_network();
    for (const size_t index : {0, 1}) network.partition(get_gateway(0), cluster.get_node(index).process);
    Result<> written = write_blocks(0, block, value);
    for (const size_t index : {0, 1}) network.reset_connections(cluster.get_node(index).process);
    network.heal();
    return written;
  }
  std::string get_problems() { return cluster.call_api("GET", "/v1/status").value().at("problems").dump(); }

  SimulatedDisk& get_disk(size_t index) { return SimulatedCluster::get_disk(cluster.get_node(index), 0); }
  void copy_disks(std::initializer_list<size_t> indexes) {
    for (const size_t index : indexes) copies[index] = get_disk(index).take_snapshot();
  }
  void restart_nodes_on_copies() {
    for (const auto& [index, copy] : copies) {
      cluster.crash(cluster.get_node(index), true);
      get_disk(index).restore_snapshot(copy);
      cluster.start(cluster.get_node(index));
    }
  }
  virtual Result<> write_before_power_loss(char value, size_t block_count) {
    return write_blocks(0, 0, value, block_count);
  }
  // Cuts the power of all machines after a write to block 0 and its marker have reached 10 nodes. All but the first
  // slice_count of those then roll back.
  void cut_power_after_write(char value, size_t block_count, size_t slice_count, size_t down_index = 10) {
    copies.clear();
    for (size_t index = slice_count; index <= kWriteQuorum; ++index) copy_disks({index});
    copies.erase(down_index);
    for (const size_t index : {down_index, kFragmentCount - 1}) cluster.crash(cluster.get_node(index), true);
    ASSERT_TRUE(write_before_power_loss(value, block_count));
    for (ClusterMember& member : cluster.get_members()) cluster.crash(member, true);
    restart_nodes_on_copies();
  }

  // Crashes the owner, and appends make_slice(index) on the first member_count members of a lane as its next batch.
  void append_after_crash(size_t member_count, const std::function<Buffer(size_t index)>& make_slice) {
    wire::UpdateLanesRequest record_request;
    record_request.set_journal(locate_volume(0).journal());
    crash_gateway(0);
    SimulatedProcess& admin = cluster.get_admin();
    const wire::JournalRecord record = update_lanes(record_request);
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

  std::map<size_t, SimulatedDisk::Snapshot> copies;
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

TEST_F(TakeoverTest, KeptBatchWithEightSlicesSurvivesTwoDiskLossesBeforeItsAdoption) {
  for (size_t index = 0; index < 4; ++index) cluster.crash(cluster.get_node(index), true);
  crash_owner_during_write(0, 'b');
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
  ASSERT_TRUE(write_with_ten_slices(0, 'b'));
  simulator.run_for(1500ms);
  ASSERT_TRUE(write_blocks(0, 1, 'c'));
  simulator.run_for(100ms);
  crash_gateway(0);
  erase_nodes({2, 3, 4});
  start_nodes({2, 3, 4});
  remove_failed_disks();
  ASSERT_TRUE(wait_for_event("recovery.batch_lost"));
  EXPECT_TRUE(has_error(read_block(1, 0), ErrorCode::kDataLoss));
  EXPECT_EQ(read_block(1, 1).value_or(0), 'c');
  EXPECT_THAT(get_problems(), HasSubstr("their addresses return EIO"));
}

// An acknowledged write of 'b' to block 0 has 7 slices left, and no later batch shows that it was acknowledged.
class PossibleLossTest : public TakeoverTest {
 protected:
  void SetUp() override {
    TakeoverTest::SetUp();
    ASSERT_TRUE(write_with_ten_slices(0, 'b'));
    crash_gateway(0);
    erase_nodes({2, 3, 4});
    start_nodes({2, 3, 4});
    remove_failed_disks();
    ASSERT_TRUE(wait_for_event("recovery.possible_loss"));
    ASSERT_THAT(get_problems(), HasSubstr("strew loss revert"));
  }
};

TEST_F(PossibleLossTest, EarlierContentIsServedOnlyAfterAnOperatorRevertsToIt) {
  EXPECT_FALSE(read_block(1, 0));
  EXPECT_TRUE(write_blocks(1, 1, 'c'));
  EXPECT_EQ(cluster.call_api("GET", "/v1/losses")->at(0).at("undecided_ranges"),
            nlohmann::json::parse(R"([{"offset": 0, "size_bytes": 4096}])"));
  ASSERT_TRUE(cluster.call_api("DELETE", "/v1/losses"));
  EXPECT_FALSE(read_block(1, 0));
  ASSERT_TRUE(cluster.call_api("DELETE", "/v1/possible-losses"));
  EXPECT_EQ(read_block(1, 0).value_or(0), 'a');
}

TEST_F(PossibleLossTest, RepeatingTheWriteEndsTheReportWithoutAnOperator) {
  ASSERT_TRUE(write_blocks(1, 0, 'b'));
  EXPECT_EQ(read_block(1, 0).value_or(0), 'b');
  EXPECT_TRUE(is_success(wait_for_health(cluster, "ok")));
}

TEST_F(TakeoverTest, LastBatchWithSevenSlicesGivesAnErrorIfAnEarlierOneIsLost) {
  crash_nodes({0, 1});
  ASSERT_TRUE(write_blocks(0, 1, 'c'));
  ASSERT_TRUE(write_blocks(0, 0, 'b'));
  crash_gateway(0);
  erase_nodes({2, 3, 4});
  start_nodes({0, 1, 2, 3, 4});
  remove_failed_disks();
  ASSERT_TRUE(wait_for_event("recovery.batch_lost"));
  EXPECT_TRUE(has_error(read_block(1, 0), ErrorCode::kDataLoss));
  EXPECT_THAT(get_problems(), HasSubstr("their addresses return EIO"));
}

TEST_F(TakeoverTest, VolumeThatIsDeletedDuringItsTakeoverIsForgotten) {
  simulator.run_for(1s);  // The owner is then idle for over 1 s, also if its clock is slow.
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
  ASSERT_TRUE(has_error(cluster.call_api("DELETE", "/v1/volumes/volume0", {{"force", true}, {"permanent", true}}),
                        ErrorCode::kBusy));
  ASSERT_TRUE(has_error(cluster.call_api("GET", "/v1/volumes/volume0"), ErrorCode::kNotFound));
  simulator.run_for(10s);
  simulator.get_network().heal();
  ASSERT_TRUE(wait_for_event("controller.journal_decided"));
  simulator.run_for(5s);
  EXPECT_TRUE(wait_for_health(cluster, "ok"));
  EXPECT_TRUE(wait_for_event("gateway.takeover_finished"));
}

TEST_F(TakeoverTest, LaneAddedByAnUpdateThatTimedOutIsRetired) {
  wire::UpdateLanesRequest request;
  request.set_journal(locate_volume(0).journal());
  request.set_revision(update_lanes(request).revision());
  request.set_min_up_count(kFragmentCount);
  ASSERT_EQ(update_lanes(request).lanes_size(), 4);
  simulator.run_for(60s);
  EXPECT_EQ(update_lanes(request).lanes_size(), 3);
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
    header.set_format_version(kBatchFormatVersion + 1);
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

TEST_F(TakeoverTest, BatchWithAnUnknownKeyKeepsItsJournalAndIsNeitherServedNorLost) {
  const wire::VolumeRecord volume = locate_volume(0);
  const uint64_t sequence = simulator.get_event_count("journal.batch_sealed") + 1;
  const Record record{RecordType::kData, VolumeId{volume.id()}, volume.epoch(), {0, 1}, make_block('b')};
  const EncodedBatch slices = encode_batch(
      {.journal = JournalId{volume.journal()}, .sequence = sequence, .commit = sequence, .has_inline_data = true},
      {&record, 1}, DataKey(Secret{1}));
  append_after_crash(kFragmentCount, [&](size_t index) { return flatten(slices[index]); });
  EXPECT_FALSE(read_block(1, 0));
  simulator.run_for(10min);
  EXPECT_GT(simulator.get_event_count("recovery.data_key_missing"), 0);
  EXPECT_EQ(simulator.get_event_count("recovery.batch_lost"), 0);
  EXPECT_EQ(locate_volume(0).journal(), volume.journal());
  EXPECT_NE(cluster.call_api("GET", "/v1/status").value().at("health"), "ok");
}

TEST_F(TakeoverTest, BatchIsNotSentOnALaneWithoutAWriteQuorum) {
  crash_nodes({0, 1, 2, 3});
  simulator.run_for(2s);
  partition_owner_from_node(4);
  crash_owner_during_write(0, 'b');
  EXPECT_EQ(read_block(1, 0).value_or(0), 'a');
  EXPECT_EQ(simulator.get_event_count("recovery.undecided"), 0);
}

TEST_F(TakeoverTest, BatchIsNotSentOnANewLaneBeforeItsFirstProbe) {
  for (const size_t index : {0, 1, 2}) partition_owner_from_node(index);
  simulator.run_for(3s);
  wire::UpdateLanesRequest request;
  request.set_journal(locate_volume(0).journal());
  request.set_revision(update_lanes(request).revision());
  request.set_min_up_count(kFragmentCount);
  update_lanes(request);
  EXPECT_FALSE(write_blocks(0, 0, 'b'));
  crash_gateway(0);
  EXPECT_EQ(read_block(1, 0).value_or(0), 'a');
}

TEST_F(TakeoverTest, UnavailableCommittedBatchDoesNotBlockLaterOnes) {
  ASSERT_TRUE(write_with_ten_slices(0, 'b'));
  simulator.run_for(1500ms);
  ASSERT_TRUE(write_blocks(0, 1, 'c'));
  ASSERT_TRUE(write_blocks(0, 2, 'd'));
  simulator.run_for(100ms);
  crash_gateway(0);
  crash_nodes({2, 3, 4});
  EXPECT_EQ(read_block(1, 1).value_or(0), 'c');
  EXPECT_FALSE(read_block(1, 0));
  start_nodes({2, 3, 4});
  EXPECT_EQ(read_block(1, 0).value_or(0), 'b');
}

TEST_F(TakeoverTest, FailedDisksThatReturnLoseNoWrite) {
  crash_gateway(0);
  const auto restart_nodes = [&](double error_probability) {
    for (size_t index = 0; index < 5; ++index) {
      SimulatedCluster::get_disk(cluster.get_node(index), 0)
          .set_faults({.read_error_probability = error_probability, .write_error_probability = error_probability});
      crash_nodes({index});
      start_nodes({index});
    }
  };
  restart_nodes(1);
  simulator.run_for(150s);
  restart_nodes(0);
  ASSERT_TRUE(wait_for_event("volume.adopted"));
  EXPECT_EQ(read_block(1, 0).value_or(0), 'a');
  EXPECT_EQ(simulator.get_event_count("recovery.batch_lost"), 0);
}

TEST_F(TakeoverTest, SlowPagesLeaveNoBatchUndecided) {
  for (uint64_t block = 0; block < 128; block += 4) ASSERT_TRUE(write_blocks(0, block, 'b', 4));
  crash_gateway(0);
  ASSERT_TRUE(wait_for_event("controller.takeover_started"));
  for (size_t index = 0; index < 5; ++index) {
    SimulatedCluster::get_disk(cluster.get_node(index), 0).set_faults({.bytes_per_second = 24 * kKiB});
  }
  simulator.run_for(6s);
  ASSERT_EQ(simulator.get_event_count("controller.journal_decided"), 0);
  ASSERT_TRUE(wait_for_event("controller.journal_decided"));
  EXPECT_EQ(simulator.get_event_count("recovery.undecided"), 0);
}

// The copies are so recent that the controller detects no rollback.
class DiskRollbackTest : public TakeoverTest {
 protected:
  DiskRollbackTest() : TakeoverTest(2) {}

  void TearDown() override {
    EXPECT_EQ(simulator.get_event_count("controller.disk_rolled_back"), 0);
    EXPECT_EQ(simulator.get_event_count("recovery.possible_loss"), 0);
    TakeoverTest::TearDown();
  }

  // Cuts the power of all machines when only the first slice_count nodes have stored a write of 'b' to block 0.
  void cut_power_during_write(size_t slice_count) {
    std::unique_ptr<Session> session = open_session(get_gateway(0), 0).value();
    for (size_t index = slice_count; index < kFragmentCount; ++index) cluster.crash(cluster.get_node(index), true);
    crash_owner_during_write(std::move(session), 0, 'b');
    for (ClusterMember& member : cluster.get_members()) cluster.crash(member, true);
  }
  Result<> write_second_volume(size_t gateway_index) {
    ASSIGN_OR_RETURN(const auto session, open_session(get_gateway(gateway_index), 1));
    return get_gateway(gateway_index).run(session->write(0, make_block('x')));
  }
};

TEST_F(DiskRollbackTest, FourOldDisksDoNotDiscardAWrite) {
  copy_disks({0, 1, 2, 3});
  ASSERT_TRUE(write_blocks(0, 0, 'b'));
  simulator.run_for(20ms);
  crash_gateway(0);
  restart_nodes_on_copies();
  EXPECT_EQ(read_block(1, 0).value_or(0), 'b');
}

TEST_F(DiskRollbackTest, CopiesFromAControllerOutageDoNotDiscardWrites) {
  for (ClusterMember& controller : cluster.list_members(ClusterMember::Role::kController)) cluster.crash(controller);
  copy_disks({0, 1, 2, 3});
  for (char value = 'b'; value <= 'z'; ++value) {
    ASSERT_TRUE(write_blocks(0, 0, value));
    simulator.run_for(1s);
  }
  crash_gateway(0);
  restart_nodes_on_copies();
  cluster.start_all();
  ASSERT_TRUE(wait_for_event("volume.adopted"));
  EXPECT_EQ(read_block(1, 0).value_or(0), 'z');
}

TEST_F(DiskRollbackTest, OneOldDiskAndTwoPausedNodesDoNotDiscardAWriteWithTenSlices) {
  for (const size_t index : {0, 1}) partition_owner_from_node(index);
  copy_disks({2});
  ASSERT_TRUE(write_blocks(0, 0, 'b'));
  cluster.crash(cluster.get_member(ClusterMember::Role::kGateway, 0), true);
  restart_nodes_on_copies();
  ASSERT_TRUE(wait_for_event("controller.takeover_started"));
  for (const size_t index : {3, 4}) cluster.get_node(index).process.pause();
  simulator.run_for(8s);
  for (const size_t index : {3, 4}) cluster.get_node(index).process.resume();
  EXPECT_EQ(read_block(1, 0).value_or(0), 'b');
}

TEST_F(TakeoverTest, WriteOnADegradedLaneGivesAnErrorAfterThreeRollbacks) {
  crash_nodes({0, 1});
  copy_disks({2, 3, 4});
  ASSERT_TRUE(write_blocks(0, 0, 'b'));
  simulator.run_for(5ms);
  crash_gateway(0);
  simulator.run_for(20ms);
  restart_nodes_on_copies();
  start_nodes({0, 1});
  EXPECT_FALSE(read_block(1, 0));
  EXPECT_THAT(get_problems(), HasSubstr("may have lost writes"));
  EXPECT_EQ(simulator.get_event_count("controller.disk_rolled_back"), 0);
}

TEST_F(DiskRollbackTest, PausedOwnerStaysFencedAfterFourFencedDisksRollBack) {
  const std::unique_ptr<Session> session = open_session(get_gateway(0), 0).value();
  partition_from_controllers(get_gateway(0));
  get_gateway(0).pause();
  // The recoverer fences only the first 8 disks.
  for (size_t index = 8; index < kFragmentCount; ++index) {
    for (const size_t gateway : {1, 2}) {
      simulator.get_network().partition(get_gateway(gateway), cluster.get_node(index).process);
    }
  }
  for (size_t index = 0; index < 4; ++index) partition_from_controllers(cluster.get_node(index).process);
  copy_disks({0, 1, 2, 3});
  ASSERT_TRUE(wait_for_event("controller.journal_decided"));
  simulator.run_for(100ms);
  crash_gateway(1);
  crash_gateway(2);
  restart_nodes_on_copies();
  simulator.get_network().heal();
  partition_from_controllers(get_gateway(0));
  for (const size_t index : {4, 5, 6, 7}) partition_owner_from_node(index);
  simulator.run_for(3s);
  get_gateway(0).resume();
  EXPECT_FALSE(get_gateway(0).run(session->read(0, kBlockBytes)));
}

TEST_F(DiskRollbackTest, TotalPowerLossDiscardsAPartialBatchWithoutAReport) {
  cut_power_during_write(7);
  cluster.start_all();
  ASSERT_TRUE(wait_for_event("volume.adopted"));
  EXPECT_EQ(read_block(1, 0).value_or(0), 'a');
  EXPECT_TRUE(wait_for_health(cluster, "ok"));
}

TEST_F(DiskRollbackTest, TotalPowerLossThatDestroysFourMachinesLeavesTheVolumeReadable) {
  cut_power_during_write(3);
  cluster.start_all();
  crash_nodes({8, 9, 10, 11});
  ASSERT_TRUE(wait_for_event("controller.journal_decided"));
  EXPECT_EQ(read_block(1, 0).value_or(0), 'a');
}

TEST_F(DiskRollbackTest, DisksThatRestartedBeforeABatchProveItsAbsence) {
  crash_nodes({7, 8, 9});
  start_nodes({7, 8, 9});
  simulator.run_for(5s);
  for (const size_t index : {7, 8, 9}) partition_owner_from_node(index);
  for (const size_t index : {10, 11}) cluster.crash(cluster.get_node(index), true);
  crash_owner_during_write(0, 'b');
  EXPECT_EQ(read_block(1, 0).value_or(0), 'a');
  EXPECT_EQ(simulator.get_event_count("recovery.undecided"), 0);
}

TEST_F(TakeoverTest, WriteWithTenSlicesGivesAnErrorAfterThreeUndetectedRollbacks) {
  cut_power_after_write('b', 1, 7);
  cluster.start_all();
  ASSERT_TRUE(wait_for_event("volume.adopted"));
  EXPECT_FALSE(read_block(1, 0));
  EXPECT_THAT(get_problems(), HasSubstr("strew loss revert"));
  EXPECT_EQ(simulator.get_event_count("controller.disk_rolled_back"), 0);
}

TEST_F(DiskRollbackTest, PartialBatchBlocksNoReadWithOneMachineDown) {
  cut_power_during_write(7);
  cluster.start_all();
  crash_nodes({11});
  ASSERT_TRUE(wait_for_event("volume.adopted"));
  EXPECT_EQ(read_block(1, 0).value_or(0), 'a');
}

TEST_F(DiskRollbackTest, PartialBatchBlocksNoReadWithThreeDisksDestroyed) {
  cut_power_during_write(7);
  erase_nodes({9, 10, 11});
  cluster.start_all();
  remove_failed_disks();
  EXPECT_EQ(read_block(1, 0).value_or(0), 'a');
}

TEST_F(TakeoverTest, RestartsDuringATakeoverDoNotAddUp) {
  for (size_t index = 0; index < 10; ++index) {
    simulator.run_for(1s);
    crash_gateway(0);
    cluster.start(cluster.get_member(ClusterMember::Role::kGateway, 0));
  }
  const Duration start_time = simulator.get_time();
  EXPECT_EQ(read_block(1, 0).value_or(0), 'a');
  EXPECT_LT(simulator.get_time() - start_time, 2s);
}

TEST_F(TakeoverTest, RemedyInStatusEndsAnUndecidedBatch) {
  cut_power_after_write('b', 1, 7);
  cluster.start_all();
  crash_nodes({11});
  ASSERT_TRUE(wait_for_event("recovery.undecided"));
  ASSERT_TRUE(wait_for_health(cluster, "degraded"));
  const nlohmann::json disks = cluster.call_api("GET", "/v1/disks").value();
  const std::string machine = cluster.get_node(11).process.name;
  const int id = std::ranges::find_if(disks, [&](const auto& disk) { return disk.at("machine") == machine; })->at("id");
  EXPECT_THAT(get_problems(), HasSubstr(fmt::format("wait for disk {} on {}: ", id, machine)));
  EXPECT_THAT(get_problems(), HasSubstr("strew disk remove ID --force"));
  ASSERT_TRUE(cluster.call_api("DELETE", fmt::format("/v1/disks/{}", id), {{"force", true}}));
  ASSERT_TRUE(wait_for_event("recovery.possible_loss"));
  EXPECT_THAT(get_problems(), HasSubstr("strew loss revert"));
  ASSERT_TRUE(cluster.call_api("DELETE", "/v1/possible-losses"));
  EXPECT_EQ(read_block(1, 0).value_or(0), 'a');
  EXPECT_TRUE(write_blocks(1, 0, 'c'));
}

TEST_F(DiskRollbackTest, UndecidedBatchBlocksNoOtherReadOrVolumeUntilItsDiskAnswers) {
  ASSERT_TRUE(write_second_volume(0));
  ASSERT_TRUE(write_blocks(0, 1, 'c'));
  cut_power_after_write('b', 1, 8);
  cluster.start_all();
  crash_nodes({7});
  ASSERT_TRUE(wait_for_event("recovery.undecided"));
  EXPECT_TRUE(write_second_volume(1));
  EXPECT_EQ(read_block(1, 1).value_or(0), 'c');
  EXPECT_FALSE(read_block(1, 0));
  // The next recoverer continues from the recorded bounds.
  crash_gateway(0);
  EXPECT_EQ(read_block(1, 1).value_or(0), 'c');
  start_nodes({7});
  EXPECT_EQ(read_block(1, 0).value_or(0), 'b');
  EXPECT_TRUE(write_blocks(1, 0, 'd'));
}

// Each write has its own slot, and a new session.
class RepeatedWriteTest : public TakeoverTest {
 protected:
  ClientWriteAttempt make_attempt(size_t gateway_index = 0) {
    return {.tag = make_tag(),
            .tag_generation = open_session(get_gateway(gateway_index), 0).value()->get_tag_generation()};
  }
  Result<> write_block(uint64_t block, char value, ClientWriteAttempt attempt) {
    ASSIGN_OR_RETURN(const auto session, open_session(get_gateway(0), 0));
    return get_gateway(0).run(session->write_once(block * kBlockBytes, kBlockBytes, make_block(value), attempt));
  }
  Result<> repeat_write(uint64_t block, char value, ClientWriteAttempt attempt) {
    attempt.is_repeat = true;
    return write_block(block, value, attempt);
  }
  void add_tags(size_t tag_count) {
    const std::unique_ptr<Session> session = open_session(get_gateway(0), 0).value();
    for (size_t count = 0; count < tag_count; count += 256) {
      std::vector<Task<Result<>>> trims;
      while (trims.size() < 256) trims.push_back(session->write_once(9 * kBlockBytes, kBlockBytes, {}, {make_tag()}));
      for (const Result<>& result : get_gateway(0).run(await_all(std::move(trims)))) ASSERT_TRUE(result);
    }
  }

 private:
  WriteTag make_tag() {
    ++tag_count_;
    return {.slot = tag_count_ * WriteTag::kSlotsPerRequest, .id = tag_count_};
  }

  uint64_t tag_count_ = 0;
};

TEST_F(RepeatedWriteTest, JournalDoesNotShowTheIdOfAWrite) {
  const StripeCorruptor observer(cluster);
  const ClientWriteAttempt attempt = make_attempt();
  ASSERT_TRUE(write_block(0, 'b', attempt));
  const WriteTag stored = observer.decrypt_records(observer.get_batches().begin()->first).at(0).tags.at(0);
  EXPECT_EQ(stored.slot, attempt.tag.slot);
  EXPECT_FALSE(stored.matches_id(attempt.tag.id, UINT32_MAX));
}

TEST_F(RepeatedWriteTest, RepeatOfAWriteWhoseIdAnEarlierReleaseStoredIsSkipped) {
  const ClientWriteAttempt attempt = make_attempt();
  const wire::VolumeRecord volume = locate_volume(0);
  const uint64_t sequence = simulator.get_event_count("journal.batch_sealed") + 1;
  Record record{RecordType::kData, VolumeId{volume.id()}, volume.epoch(), {0, 1}, make_block('b')};
  record.tags = {{attempt.tag.slot, attempt.tag.id + (kBlockBytes << 32)}};
  const EncodedBatch slices = encode_stored_batch(
      {JournalId{volume.journal()}, sequence, sequence, 0, /*format_version=*/3, sequence, /*has_inline_data=*/true},
      {&record, 1});
  append_after_crash(kFragmentCount, [&](size_t index) { return flatten(slices[index]); });
  ASSERT_EQ(read_block(1, 0).value_or(0), 'b');
  ASSERT_TRUE(wait_for_event("volume.adopted"));
  ASSERT_TRUE(write_blocks(1, 0, 'c'));
  const std::unique_ptr<Session> session = open_session(get_gateway(1), 0).value();
  ASSERT_TRUE(
      get_gateway(1).run(session->write_once(0, kBlockBytes, make_block('b'), {attempt.tag, /*is_repeat=*/true})));
  EXPECT_EQ(read_block(1, 0), 'c');
}

TEST_F(RepeatedWriteTest, RepeatWhoseTagWasDroppedChangesNothing) {
  const ClientWriteAttempt overwritten = make_attempt();
  const ClientWriteAttempt intact = make_attempt();
  ASSERT_TRUE(write_block(0, 'b', overwritten));
  ASSERT_TRUE(write_block(1, 'b', intact));
  ASSERT_TRUE(write_blocks(0, 0, 'c'));
  add_tags(AppliedWrites::kMaxTagCount);
  EXPECT_TRUE(has_error(repeat_write(0, 'b', overwritten), ErrorCode::kIo));
  EXPECT_EQ(read_block(0, 0), 'c');
  EXPECT_TRUE(repeat_write(1, 'b', intact));
}

// A row of docs/known-issues.md: the repeat is expected to fail.
TEST_F(RepeatedWriteTest, RepeatOfAnOverwrittenWriteSucceedsAfterItsTagWasDropped) {
  const ClientWriteAttempt attempt = make_attempt();
  ASSERT_TRUE(write_block(0, 'b', attempt));
  ASSERT_TRUE(write_blocks(0, 0, 'c'));
  add_tags(AppliedWrites::kMaxTagCount);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(repeat_write(0, 'b', attempt)), "repeat_write");
}

TEST_F(RepeatedWriteTest, UnappliedWriteRunsAfterATakeoverAlthoughOlderTagsWereDropped) {
  add_tags(AppliedWrites::kMaxTagCount + 1);
  const ClientWriteAttempt local = make_attempt(0);
  const ClientWriteAttempt forwarded = make_attempt(1);
  crash_owner_during_write(8, 'x');
  cluster.start_all();
  ASSERT_TRUE(repeat_write(0, 'b', local));
  ASSERT_TRUE(repeat_write(1, 'b', forwarded));
  EXPECT_EQ(read_block(0, 0), 'b');
  EXPECT_EQ(read_block(0, 1), 'b');
}

TEST_F(RepeatedWriteTest, RenumberedRepeatRunsOnlyIfNoAttemptWasApplied) {
  ClientWriteAttempt applied = make_attempt();
  ClientWriteAttempt unapplied = make_attempt();
  ASSERT_TRUE(write_block(0, 'b', applied));
  applied.tag.id += WriteTag::kStableIdMask + 1;
  applied.is_renumbered = unapplied.is_renumbered = true;
  EXPECT_TRUE(repeat_write(0, 'b', applied));
  ASSERT_TRUE(write_blocks(0, 0, 'c'));
  EXPECT_TRUE(has_error(repeat_write(0, 'b', applied), ErrorCode::kIo));
  EXPECT_EQ(read_block(0, 0), 'c');
  EXPECT_TRUE(repeat_write(0, 'd', unapplied));
  EXPECT_EQ(read_block(0, 0), 'd');
}

// Blocks 0 to 3 have 'a', and an undecided write of 'b'. The parameter tells whether node 7, which is down, has the
// eighth slice of that write. If not, an operator reverts the write.
class UndecidedBlocksTest : public TakeoverTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    TakeoverTest::SetUp();
    ASSERT_TRUE(write_blocks(0, 0, 'a', 4));
    interrupt_write('b', 4, GetParam() ? 8 : 7);
  }

  // Afterwards gateway 0 owns the volume again, and node 7 is down.
  void interrupt_write(char value, size_t block_count, size_t slice_count, size_t down_index = 10) {
    cut_power_after_write(value, block_count, slice_count, down_index);
    cluster.start_all();
    crash_nodes({7});
    ASSERT_TRUE(wait_for_next_event("volume.adopted"));
  }
  [[nodiscard]] bool wait_for_next_event(std::string_view name) {
    const uint64_t count = simulator.get_event_count(name);
    return simulator.run_until([&] { return simulator.get_event_count(name) > count; }, 60s);
  }
  // A block that cannot be read is '!'.
  std::string read_values(size_t gateway_index) {
    std::string values;
    for (uint64_t block = 0; block < 4; ++block) values += read_block(gateway_index, block).value_or('!');
    return values;
  }
  void expect_values_after_decision(std::string_view if_kept, std::string_view if_discarded,
                                    int further_revert_count = 0) {
    start_nodes({7});
    if (const int journal_count = (GetParam() ? 0 : 1) + further_revert_count; journal_count > 0) {
      const auto check_reported = [&]() -> Result<> {
        const std::string problems = get_problems();
        auto parts = std::views::split(problems, std::string_view("may have lost writes"));
        if (std::ranges::distance(parts) == journal_count + 1) return {};
        return make_error(ErrorCode::kTimeout, "expected {} possible losses in {}", journal_count, problems);
      };
      ASSERT_TRUE(is_success(cluster.wait_until(check_reported, 60s)));
      ASSERT_TRUE(cluster.call_api("DELETE", "/v1/possible-losses"));
    }
    EXPECT_EQ(read_values(2), GetParam() ? if_kept : if_discarded);
    EXPECT_TRUE(is_success(wait_for_health(cluster, "ok")));
  }
};

INSTANTIATE_TEST_SUITE_P(IsKept, UndecidedBlocksTest, testing::Bool());

TEST_P(UndecidedBlocksTest, DecisionReplacesNoLaterWriteOrTrim) {
  const std::unique_ptr<Session> session = open_session(get_gateway(0), 0).value();
  ASSERT_TRUE(write_blocks(0, 1, 'c'));
  ASSERT_TRUE(get_gateway(0).run(session->write_zeros(2 * kBlockBytes, kBlockBytes)));
  EXPECT_TRUE(
      has_error(get_gateway(0).run(session->write(512, make_block('d').slice(0, 512))), ErrorCode::kTooFewHomes));
  EXPECT_FALSE(cluster.call_api("POST", "/v1/snapshots/volume0", {{"name", "first"}}));
  using std::string_view_literals::operator""sv;
  EXPECT_EQ(read_values(0), "!c\0!"sv);
  expect_values_after_decision("bc\0b"sv, "ac\0a"sv);
  EXPECT_TRUE(cluster.call_api("POST", "/v1/snapshots/volume0", {{"name", "second"}}));
}

TEST_P(UndecidedBlocksTest, BlocksStayUndecidedThroughAFlushATakeoverAndAHandoff) {
  ASSERT_TRUE(write_blocks(0, 1, 'c'));
  ASSERT_TRUE(wait_for_next_event("flush.blocks_written"));
  simulator.run_for(100ms);
  crash_gateway(0);
  cluster.start(cluster.get_member(ClusterMember::Role::kGateway, 0));
  ASSERT_TRUE(wait_for_next_event("volume.adopted"));
  EXPECT_EQ(read_values(1), "!c!!");
  ASSERT_GT(simulator.get_event_count("volume.released"), 0);
  ASSERT_TRUE(write_blocks(1, 2, 'd'));
  // These truncate the journal, and cause checkpoints and GC.
  for (uint64_t index = 0; index < 100; ++index) ASSERT_TRUE(write_blocks(1, 10 + index * 7 % 200, 'x', 16));
  crash_gateway(1);
  EXPECT_EQ(read_values(2), "!cd!");
  cluster.start(cluster.get_member(ClusterMember::Role::kGateway, 1));
  expect_values_after_decision("bcdb", "acda");
}

TEST_P(UndecidedBlocksTest, DetachedVolumeGetsNoSnapshotBeforeTheDecision) {
  ASSERT_TRUE(wait_for_health(cluster, "degraded"));
  wire::ForwardRequest request;
  request.set_volume(locate_volume(0).id());
  request.set_operation(wire::ForwardRequest::HAND_OFF);
  wire::LocateVolumeRequest locate_request;
  locate_request.set_volume(request.volume());
  SimulatedProcess& admin = cluster.get_admin();
  const auto location = admin.run(cluster.get_admin_controller().call(kLocateVolume, locate_request)).value();
  simulator.run_for(2s);
  ASSERT_TRUE(admin.run(cluster.get_admin_rpc().call(kForward, location.serving_address(), request)));
  ASSERT_TRUE(wait_for_event("volume.released"));
  ASSERT_EQ(locate_volume(0).journal(), 0);
  EXPECT_FALSE(cluster.call_api("POST", "/v1/snapshots/volume0", {{"name", "first"}}));
  expect_values_after_decision("bbbb", "aaaa");
  EXPECT_TRUE(cluster.call_api("POST", "/v1/snapshots/volume0", {{"name", "second"}}));
}

TEST_P(UndecidedBlocksTest, DiscardedOverwriteLeavesTheEarlierBatchToBeDecided) {
  interrupt_write('c', 2, 7, 7);
  ASSERT_TRUE(wait_for_health(cluster, "degraded"));
  EXPECT_THAT(get_problems(), testing::ContainsRegex("wait for journal [0-9]+ and [0-9]+"));
  expect_values_after_decision("bbbb", "aaaa", 1);
}

class UndecidedRepeatTest : public UndecidedBlocksTest {
 protected:
  static constexpr WriteTag kTag{.slot = WriteTag::kSlotsPerRequest, .id = 1};

  Result<> write_with_tag(char value, size_t block_count, bool is_repeat) {
    ASSIGN_OR_RETURN(const auto session, open_session(get_gateway(0), 0));
    const ClientWriteAttempt attempt{kTag, is_repeat};
    return get_gateway(0).run(
        session->write_once(0, block_count * kBlockBytes, make_block(value, block_count), attempt));
  }
  Result<> write_before_power_loss(char value, size_t block_count) override {
    if (value != 'b') return UndecidedBlocksTest::write_before_power_loss(value, block_count);
    return write_with_tag(value, block_count, /*is_repeat=*/false);
  }
  Result<> repeat_write() { return write_with_tag('b', 4, /*is_repeat=*/true); }
};

INSTANTIATE_TEST_SUITE_P(IsKept, UndecidedRepeatTest, testing::Bool());

TEST_P(UndecidedRepeatTest, RepeatBeforeAnyOtherWriteNeedsNoDecision) {
  ASSERT_TRUE(repeat_write());
  ASSERT_TRUE(write_blocks(0, 1, 'c'));
  ASSERT_TRUE(repeat_write());
  EXPECT_EQ(read_values(0), "bcbb");
}

TEST_P(UndecidedRepeatTest, RepeatAfterAnotherWriteRunsOnlyIfTheFirstAttemptWasDiscarded) {
  ASSERT_TRUE(write_blocks(0, 1, 'c'));
  ASSERT_TRUE(has_error(repeat_write(), ErrorCode::kTooFewHomes));
  ASSERT_TRUE(wait_for_health(cluster, "degraded"));
  expect_values_after_decision("bcbb", "acaa");
  ASSERT_TRUE(repeat_write());
  EXPECT_EQ(read_values(0), GetParam() ? "bcbb" : "bbbb");
}

TEST_P(UndecidedRepeatTest, RepeatChangesNothingIfAnOverwriteHasEndedTheDecision) {
  ASSERT_TRUE(write_blocks(0, 0, 'c', 4));
  EXPECT_TRUE(is_success(repeat_write()));
  EXPECT_EQ(read_values(0), "cccc");
}

TEST_P(UndecidedRepeatTest, RepeatSucceedsAfterAnOverwriteByAnotherClient) {
  ASSERT_TRUE(write_blocks(0, 0, 'c'));
  EXPECT_TRUE(is_success(repeat_write()));
  EXPECT_EQ(read_values(0), "cbbb");
  ASSERT_TRUE(write_blocks(0, 1, 'd'));
  EXPECT_TRUE(is_success(repeat_write()));
  EXPECT_EQ(read_values(0), "cdbb");
}

TEST_P(UndecidedRepeatTest, RepeatWaitsIfAnOverwriteInALaterJournalIsUndecided) {
  interrupt_write('c', 2, 7, 7);
  EXPECT_TRUE(has_error(repeat_write(), ErrorCode::kTooFewHomes));
}

TEST_P(UndecidedRepeatTest, TagOutlastsTheDecisionOfALaterJournal) {
  interrupt_write('c', 2, 7, 7);
  ASSERT_TRUE(wait_for_health(cluster, "degraded"));
  expect_values_after_decision("bbbb", "aaaa", 1);
  ASSERT_TRUE(write_blocks(0, 1, 'd'));
  ASSERT_TRUE(repeat_write());
  EXPECT_EQ(read_values(0), GetParam() ? "bdbb" : "bbbb");
}

// Another session overwrites 3 blocks of the tagged write in the same batch.
class UndecidedOverwriteTest : public UndecidedRepeatTest {
 protected:
  Result<> write_before_power_loss(char value, size_t block_count) override {
    ASSIGN_OR_RETURN(const auto session, open_session(get_gateway(0), 0));
    ASSIGN_OR_RETURN(const auto other_session, open_session(get_gateway(0), 0));
    std::vector<Task<Result<>>> writes;
    writes.push_back(session->write_once(0, block_count * kBlockBytes, make_block(value, block_count), {kTag}));
    writes.push_back(other_session->write(kBlockBytes, make_block('c', 3)));
    for (const Result<>& result : get_gateway(0).run(await_all(std::move(writes)))) RETURN_IF_ERROR(result);
    return {};
  }
};

INSTANTIATE_TEST_SUITE_P(IsKept, UndecidedOverwriteTest, testing::Values(true));

TEST_P(UndecidedOverwriteTest, RepeatDoesNotReplaceTheOverwrite) {
  // The repeat is skipped if the available slices have the whole payload of its first attempt.
  const Result<> early_result = repeat_write();
  EXPECT_TRUE(early_result || has_error(early_result, ErrorCode::kTooFewHomes));
  expect_values_after_decision("bccc", "aaaa");
  ASSERT_TRUE(repeat_write());
  EXPECT_EQ(read_values(0), "bccc");
}

class TwoOwnersTest : public TakeoverTest {
 protected:
  TwoOwnersTest() : TakeoverTest(2) {}
};

TEST_F(TwoOwnersTest, SecondOwnerReadsTheSparesThatTheFirstHasStored) {
  const auto write_second_volume = [&](size_t gateway_index, uint64_t block, char value) {
    const std::unique_ptr<Session> session = open_session(get_gateway(gateway_index), 1).value();
    return get_gateway(gateway_index).run(session->write(block * kBlockBytes, make_block(value, 4)));
  };
  ASSERT_TRUE(write_second_volume(0, 0, 'a'));
  simulator.run_for(1s);
  copy_disks({8, 9});
  crash_nodes({10, 11});
  ASSERT_TRUE(write_blocks(0, 0, 'b', 4));
  ASSERT_TRUE(write_second_volume(0, 0, 'b'));
  for (ClusterMember& member : cluster.get_members()) cluster.crash(member, true);
  restart_nodes_on_copies();
  cluster.start_all();
  crash_nodes({7});
  ASSERT_TRUE(simulator.run_until([&] { return simulator.get_event_count("volume.adopted") == 2; }, 60s));
  simulator.run_for(10s);
  ASSERT_TRUE(write_second_volume(1, 100, 'c'));
  ASSERT_TRUE(simulator.run_until([&] { return get_gateway(1).get_event_count("recovery.undecided") > 0; }, 60s));

  // Only the first owner ever reads the eighth slice.
  simulator.get_network().partition(get_gateway(1), cluster.get_node(7).process);
  start_nodes({7});
  ASSERT_TRUE(wait_for_event("volume.undecided_blocks_resolved"));
  ASSERT_GT(get_gateway(0).get_event_count("recovery.spare_stored"), 0);
  erase_nodes({7});
  start_nodes({7});
  simulator.get_network().heal();
  remove_failed_disks();

  const std::unique_ptr<Session> session = open_session(get_gateway(1), 1).value();
  const Result<BufferChain> data = get_gateway(1).run(session->read(0, kBlockBytes));
  ASSERT_TRUE(data) << data.error().message;
  EXPECT_EQ(flatten(*data).data()[0], 'b');
}

}  // namespace
}  // namespace strew
