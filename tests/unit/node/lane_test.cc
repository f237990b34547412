#include <numeric>

#include "journal/batch_format.h"
#include "protocol/truncation.h"
#include "tests/unit/node/node_fixture.h"

namespace strew {
namespace {

using testing::ElementsAre;
using testing::Key;

class LaneTest : public NodeTest {
 protected:
  LaneTest() {
    next_lane = 3;
    live_lanes = {1, 2};
  }

  uint64_t find_slice_on_disk(uint64_t lane, uint64_t sequence) const {
    return find_on_disk(make_slice(lane, sequence, 32));
  }
  void erase_sector(uint64_t offset) {
    disk.write_bytes(offset - offset % kSectorBytes, Buffer::allocate_zeroed(kSectorBytes));
  }
};

TEST_F(LaneTest, RecoveryReturnsUnorderedAndRepeatedSlicesInOrder) {
  for (const uint64_t sequence : {7, 2, 7, 4}) ASSERT_EQ(append_slice(1, sequence, kMiB).value().body.machine(), 5);
  ASSERT_TRUE(append_slice(2, 3));
  restart_node();
  const RecoveredLane lane = recover_lane(1).value();
  EXPECT_TRUE(lane.is_complete);
  EXPECT_THAT(lane.slices, ElementsAre(Key(2), Key(4), Key(7)));
}

TEST_F(LaneTest, SliceWithAFlippedBitOrAnotherIndexIsRefused) {
  const Record record{.type = RecordType::kData, .blocks = {0, 1}, .payload = Buffer::allocate_zeroed(kBlockBytes)};
  const EncodedBatch slices = encode_stored_batch({.journal = JournalId{101}, .sequence = 1}, std::span(&record, 1));
  const Buffer slice = flatten(slices[3]);
  auto request = make_lane_request<wire::AppendSliceRequest>(1);
  request.set_sequence(1);
  const auto append = [&](const Buffer& payload) { return client_process.run(send(kAppendSlice, request, {payload})); };
  request.set_slice_index(4);
  EXPECT_TRUE(has_error(append(slice), ErrorCode::kCorrupt));
  request.set_slice_index(3);
  for (size_t offset = 0; offset < slice.size(); ++offset) {
    const Buffer damaged = Buffer::copy_from(slice.span());
    damaged.data()[offset] ^= 1U << (offset % 8);
    ASSERT_TRUE(has_error(append(damaged), ErrorCode::kCorrupt)) << offset;
  }
  EXPECT_TRUE(append(slice));
}

TEST_F(LaneTest, TruncationThatFailsItsChecksumDropsNoSlice) {
  for (const uint64_t sequence : {1, 2}) ASSERT_TRUE(append_slice(1, sequence));
  auto append = make_lane_request<wire::AppendSliceRequest>(1);
  append.set_sequence(3);
  append.set_truncation(34);
  append.set_truncation_checksum(compute_truncation_checksum(101, 2));
  EXPECT_TRUE(has_error(client_process.run(send(kAppendSlice, append, {make_slice(1, 3, 600)})), ErrorCode::kCorrupt));
  auto renewal = make_lane_request<wire::RenewLeaseRequest>(1);
  renewal.set_truncation(34);
  renewal.set_truncation_checksum(append.truncation_checksum());
  EXPECT_TRUE(has_error(call(kRenewLease, renewal), ErrorCode::kCorrupt));
  renewal.set_truncation(2);
  EXPECT_TRUE(call(kRenewLease, renewal));
  EXPECT_THAT(recover_lane(1).value().slices, ElementsAre(Key(2)));
}

TEST_F(LaneTest, ConcurrentAppendsOfSeveralLanesShareDeviceWrites) {
  disk.set_faults({.extra_latency = 20ms});
  uint64_t data_write_count = 0;
  uint64_t data_bytes = 0;
  disk.set_write_observer([&](uint64_t offset, const Buffer& data) {
    if (offset < areas.data.first_sector * kSectorBytes) return;
    ++data_write_count;
    data_bytes += data.size();
  });
  for (uint64_t index = 0; index < 60; ++index) client_process.spawn(send_append(1 + index % 3, index, 600, 0));
  simulator.run_for(1s);
  disk.set_write_observer(nullptr);
  EXPECT_LE(data_write_count, 2);
  EXPECT_LE(data_bytes, 11 * kSectorBytes);
  EXPECT_EQ(recover_lane(2).value().slices.size(), 20);
}

TEST_F(LaneTest, SliceThatIsResentWhileItIsQueuedIsWrittenOnce) {
  constexpr uint64_t kSliceBytes = 32 * kKiB;
  disk.set_faults({.extra_latency = 100ms});
  uint64_t data_bytes = 0;
  disk.set_write_observer([&](uint64_t offset, const Buffer& data) {
    if (offset >= areas.data.first_sector * kSectorBytes) data_bytes += data.size();
  });
  for (int copy = 0; copy < 4; ++copy) {
    client_process.spawn(send_append(1, 5, kSliceBytes, 0));
    simulator.run_for(10ms);
  }
  EXPECT_TRUE(append_slice(1, 5, kSliceBytes));
  disk.set_write_observer(nullptr);
  EXPECT_GT(data_bytes, kSliceBytes);
  EXPECT_LT(data_bytes, 2 * kSliceBytes);
}

TEST_F(LaneTest, CorruptSliceIsFoundWithoutARecoveryAndShownToTheOwner) {
  ASSERT_TRUE(append_slice(1, 5));
  const auto renew_lease = [&](uint64_t lane) {
    return call(kRenewLease, make_lane_request<wire::RenewLeaseRequest>(lane)).value().body;
  };
  simulator.run_for(120s);
  const wire::RenewLeaseResponse intact = renew_lease(1);
  EXPECT_FALSE(intact.is_damaged());
  erase_sector(find_slice_on_disk(1, 5));
  simulator.run_for(20s);
  EXPECT_NE(renew_lease(1).open_id(), intact.open_id());
  EXPECT_TRUE(renew_lease(1).is_damaged());
  EXPECT_FALSE(renew_lease(2).is_damaged());
}

TEST_F(LaneTest, SliceLeavesACommitWhosePaddingIsCorrupt) {
  ASSERT_TRUE(append_slice(1, 5, 600));
  const uint64_t offset = find_slice_on_disk(1, 5);
  disk.write_bytes(offset - offset % kSectorBytes + 3000, make_slice(2, 9, 32));
  simulator.run_for(12s);
  restart_node();
  const RecoveredLane lane = recover_lane(1).value();
  EXPECT_TRUE(lane.is_complete);
  EXPECT_THAT(lane.slices, ElementsAre(Key(5)));
}

TEST_F(LaneTest, SpareSlicePassesTheFenceAndLeavesItInPlace) {
  ASSERT_TRUE(recover_lane(1));
  auto request = make_lane_request<wire::AppendSliceRequest>(1);
  request.set_sequence(5);
  request.set_is_spare(true);
  ASSERT_TRUE(call(kAppendSlice, request, {make_slice(1, 5, 600)}));
  restart_node();
  EXPECT_EQ(get_error_code(append_slice(1, 5)), ErrorCode::kFenced);
  EXPECT_THAT(recover_lane(1).value().slices, ElementsAre(Key(5)));
}

TEST_F(LaneTest, FenceRefusesAppendsAndRenewalsAfterRestart) {
  ASSERT_TRUE(renew_lease(1));
  simulator.run_for(600ms);
  EXPECT_THAT(last_heartbeat.renewed_journals(), ElementsAre(101));
  ASSERT_TRUE(recover_lane(1));
  restart_node();
  EXPECT_EQ(get_error_code(append_slice(1, 0)), ErrorCode::kFenced);
  EXPECT_EQ(get_error_code(renew_lease(1)), ErrorCode::kFenced);
  EXPECT_TRUE(append_slice(2, 0));
}

TEST_F(LaneTest, RecoveryWaitsForAppendsInProgress) {
  disk.set_faults({.extra_latency = 100ms});
  client_process.spawn(send_append(1, 0, 600, 0));
  simulator.run_for(20ms);
  client_process.spawn(send_append(1, 1, 600, 0));
  simulator.run_for(20ms);
  EXPECT_THAT(recover_lane(1).value().slices, ElementsAre(Key(0), Key(1)));
}

TEST_F(LaneTest, AppendBelowTruncationMakesTheTruncationDurable) {
  ASSERT_TRUE(renew_lease(1, 10));
  ASSERT_TRUE(append_slice(1, 5));
  restart_node();
  EXPECT_EQ(recover_lane(1).value().truncation, 10);
}

TEST_F(LaneTest, RetiredLaneStaysRefusedAfterStaleControllerReply) {
  ASSERT_TRUE(append_slice(1, 0));
  ASSERT_TRUE(append_slice(2, 0));
  live_lanes = {2};
  simulator.run_for(1s);
  next_lane = 2;
  live_lanes = {1};
  restart_node();
  EXPECT_EQ(get_error_code(append_slice(1, 1)), ErrorCode::kFenced);
  EXPECT_FALSE(recover_lane(1).value().is_complete);
  EXPECT_THAT(recover_lane(2).value().slices, ElementsAre(Key(0)));
}

TEST_F(LaneTest, LanesAreRetiredDurablyAmongThousandsOfLiveLanes) {
  next_lane = 5000;
  live_lanes.resize(next_lane - 1);
  std::iota(live_lanes.begin(), live_lanes.end(), 1);
  const std::vector<uint64_t> stale_lanes = live_lanes;
  const std::array<uint64_t, 3> retired_lanes{1, 2050, 4998};
  for (const uint64_t lane : retired_lanes) {
    ASSERT_TRUE(append_slice(lane, 0));
    ASSERT_TRUE(append_slice(lane + 1, 0));
  }
  for (const uint64_t lane : retired_lanes) std::erase(live_lanes, lane);
  simulator.run_for(1s);
  EXPECT_EQ(simulator.get_event_count("lanes.retired"), retired_lanes.size());
  live_lanes = stale_lanes;
  restart_node();
  for (const uint64_t lane : retired_lanes) {
    EXPECT_EQ(get_error_code(append_slice(lane, 1)), ErrorCode::kFenced);
    EXPECT_THAT(recover_lane(lane + 1).value().slices, ElementsAre(Key(0)));
  }
}

TEST_F(LaneTest, RolledBackDiskRefusesEarlierLanesAndIsIncomplete) {
  ASSERT_TRUE(append_slice(1, 0));
  const SimulatedDisk::Snapshot snapshot = disk.take_snapshot();
  ASSERT_TRUE(append_slice(1, 1));
  simulator.run_for(5s);
  node_process.crash();
  disk.restore_snapshot(snapshot);
  is_controller_up = false;
  restart_node();
  EXPECT_EQ(get_error_code(recover_lane(1)), ErrorCode::kUnavailable);
  EXPECT_EQ(get_error_code(renew_lease(1)), ErrorCode::kUnavailable);

  is_controller_up = true;
  simulator.run_for(1s);
  EXPECT_EQ(get_error_code(append_slice(1, 2)), ErrorCode::kConflict);
  const RecoveredLane lane = recover_lane(1).value();
  EXPECT_FALSE(lane.is_complete);
  EXPECT_THAT(lane.slices, ElementsAre(Key(0)));
  EXPECT_TRUE(recover_lane(2, 1).value().is_complete);
}

TEST_F(LaneTest, OnlyANewLaneOrARenewalSentAfterTheRestartProvesAbsence) {
  const auto renew = [&](uint64_t lane, uint64_t open_id, uint64_t unsent_sequence) {
    auto request = make_lane_request<wire::RenewLeaseRequest>(lane);
    request.set_open_id(open_id);
    request.set_unsent_sequence(unsent_sequence);
    return call(kRenewLease, request).value().body.open_id();
  };
  const auto get_first_proven_sequence = [&](uint64_t lane) {
    const auto page = call(kRecoverLane, make_lane_request<wire::RecoverLaneRequest>(lane)).value().body;
    return page.has_first_sequence_since_open() ? std::optional(page.first_sequence_since_open()) : std::nullopt;
  };
  const uint64_t old_open_id = renew(1, 0, 0);
  restart_node();
  const uint64_t new_open_id = renew(1, old_open_id, 5);
  renew(2, new_open_id, 7);
  renew(2, new_open_id, 9);
  EXPECT_EQ(get_first_proven_sequence(1), std::nullopt);
  EXPECT_EQ(get_first_proven_sequence(2), 7);
  EXPECT_EQ(get_first_proven_sequence(3), 0);
}

TEST_F(LaneTest, BitFlipInLastCommitMakesOnlyEarlierLanesIncomplete) {
  ASSERT_TRUE(append_slice(1, 0));
  node_process.crash();
  disk.flip_bit(find_slice_on_disk(1, 0));
  restart_node();
  restart_node();
  EXPECT_FALSE(recover_lane(1).value().is_complete);
  EXPECT_TRUE(recover_lane(3).value().is_complete);
}

TEST_F(LaneTest, ErasedSectorBeforeLaterCommitIsDamage) {
  for (const uint64_t sequence : {0, 1, 2}) ASSERT_TRUE(append_slice(1, sequence));
  node_process.crash();
  erase_sector(find_slice_on_disk(1, 1));
  restart_node();
  const RecoveredLane lane = recover_lane(1).value();
  EXPECT_FALSE(lane.is_complete);
  EXPECT_THAT(lane.slices, ElementsAre(Key(0), Key(2)));
}

TEST_F(LaneTest, ErasedLastSectorOfSealedSegmentIsDamage) {
  ASSERT_TRUE(append_slice(1, 0));
  simulator.run_for(settings.disk.max_segment_age + 1s);
  erase_sector(find_slice_on_disk(1, 0));
  restart_node();
  EXPECT_FALSE(recover_lane(1).value().is_complete);
}

TEST_F(LaneTest, BitFlipFoundByReadMakesItsLaneIncomplete) {
  for (const uint64_t lane : {1, 2}) ASSERT_TRUE(append_slice(lane, 0));
  disk.flip_bit(find_slice_on_disk(1, 0));
  EXPECT_FALSE(recover_lane(1).value().is_complete);
  EXPECT_FALSE(recover_lane(1).value().is_complete);
  EXPECT_TRUE(recover_lane(2).value().is_complete);
}

TEST_F(LaneTest, SlowLaneDoesNotPinTheSegmentsOfABusyLane) {
  for (uint64_t sequence = 0; sequence < 1500; ++sequence) {
    ASSERT_TRUE(append_slice(1, sequence, 30'000, sequence));
    if (sequence % 2 == 0) ASSERT_TRUE(append_slice(2, sequence, 100));
  }
  simulator.run_for(20s);
  EXPECT_LT(get_report().used_bytes(), 512 * kKiB);
  restart_node();
  const RecoveredLane lane = recover_lane(2).value();
  EXPECT_TRUE(lane.is_complete);
  EXPECT_EQ(lane.slices.size(), 750);

  live_lanes.clear();
  simulator.run_for(20s);
  EXPECT_EQ(get_report().used_bytes(), 64 * kKiB);
}

TEST_F(LaneTest, FullDiskRefusesAppendsUntilTruncation) {
  uint64_t sequence = 0;
  while (append_slice(1, sequence, 200'000)) ++sequence;
  EXPECT_EQ(get_error_code(append_slice(1, sequence, 200'000)), ErrorCode::kNoSpace);
  EXPECT_GT(sequence * 200'000, get_report().capacity_bytes() * 9 / 10);
  ASSERT_TRUE(renew_lease(1, sequence));
  simulator.run_for(1s);
  EXPECT_TRUE(append_slice(1, sequence, 200'000));
}

}  // namespace
}  // namespace strew
