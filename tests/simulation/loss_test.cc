// Stripes that fall below 8 fragments.
#include <gmock/gmock.h>

#include "tests/simulation/loss_fixture.h"

namespace strew {
namespace {

using testing::HasSubstr;

TEST_F(LossTest, LostWriteBeforeACheckpointReturnsAnErrorUntilItIsOverwritten) {
  ASSERT_TRUE(write_blocks(0, 0, 'a', 128));
  ASSERT_TRUE(write_blocks(0, 7, 'b'));
  merge_index();
  ASSERT_TRUE(write_blocks(0, 200, 'c'));
  corrupt_batches(RecordType::kData, {7, 8});
  restart_gateway();
  ASSERT_EQ(read_value(7), kError);
  EXPECT_EQ(read_value(6), 'a');
  EXPECT_EQ(read_value(200), 'c');
  EXPECT_EQ(wait_for_loss()["ranges"], nlohmann::json::parse(R"([{"offset": 28672, "size_bytes": 4096}])"));
  EXPECT_THAT(get_problems(), HasSubstr("strew loss accept volume0"));
  restart_gateway();
  EXPECT_EQ(read_value(7), kError);
  ASSERT_TRUE(write_blocks(0, 7, 'd'));
  EXPECT_EQ(read_value(7), 'd');
}

TEST_F(LossTest, LostLastWriteOfAnIdleJournalReturnsAnError) {
  ASSERT_TRUE(write_blocks(0, 0, 'a', 128));
  crash_nodes({0, 1});
  ASSERT_TRUE(write_blocks(0, 7, 'b'));
  simulator.run_for(500ms);
  crash_gateway(0);
  destroy_disks({2, 3, 4});
  ASSERT_TRUE(wait_for_event("recovery.batch_lost"));
  EXPECT_EQ(read_value(7), kError);
}

TEST_F(LossTest, LastBatchWithSevenSlicesAndOnlyIndexRecordsIsKept) {
  ASSERT_TRUE(write_blocks(0, 7, 'a'));
  simulator.run_for(1s);
  crash_nodes({0, 1});
  ASSERT_TRUE(get_gateway(0).run(open_session(get_gateway(0), 0).value()->write_zeros(7 * kBlockBytes, kBlockBytes)));
  crash_gateway(0);
  erase_nodes({2, 3, 4});
  cluster.start_all();
  ASSERT_TRUE(wait_for_event("volume.adopted"));
  EXPECT_EQ(read_value(7), 0);
  EXPECT_EQ(simulator.get_event_count("recovery.possible_loss"), 0);
}

TEST_F(LossTest, WriteSurvivesFourLossesAfterAnUndetectedRollbackOfAnotherDisk) {
  ASSERT_TRUE(write_blocks(0, 7, 'a'));
  simulator.run_for(500ms);
  SimulatedDisk& disk = SimulatedCluster::get_disk(cluster.get_node(0), 0);
  const SimulatedDisk::Snapshot snapshot = disk.take_snapshot();
  ASSERT_TRUE(write_blocks(0, 7, 'b'));
  simulator.run_for(20ms);
  crash_nodes({0});
  disk.restore_snapshot(snapshot);
  start_nodes({0});
  simulator.run_for(1s);
  ASSERT_TRUE(is_success(wait_for_health(cluster, "ok")));
  ASSERT_EQ(simulator.get_event_count("flush.idle_volume_flushed"), 0);
  crash_gateway(0);
  erase_nodes({1, 2, 3, 4});
  restart_gateway();
  EXPECT_EQ(read_value(7), 'b');
}

TEST_F(LossTest, JournalThatLacksAllSlicesOfABatchIsServedOnlyAfterAnOperatorRevertsIt) {
  ASSERT_TRUE(write_blocks(0, 0, 'a', 128));
  ASSERT_TRUE(write_blocks(0, 7, 'b'));
  ASSERT_TRUE(write_blocks(0, 200, 'c'));
  simulator.run_for(50ms);
  corrupt_batches(RecordType::kData, {7, 8}, FragmentSet().set());
  crash_gateway(0);
  cluster.start_all();
  ASSERT_TRUE(wait_for_event("recovery.possible_loss"));
  ASSERT_TRUE(cluster.call_api("DELETE", "/v1/losses"));
  EXPECT_EQ(read_value(7), kError);
  EXPECT_THAT(get_problems(), HasSubstr("strew loss revert"));
  ASSERT_TRUE(cluster.call_api("DELETE", "/v1/possible-losses"));
  EXPECT_EQ(read_value(7), 'a');
  EXPECT_EQ(read_value(200), 'c');
  EXPECT_EQ(wait_for_loss()["has_lost_writes"], true);
  ASSERT_TRUE(cluster.call_api("DELETE", "/v1/losses"));
  expect_full_recovery();
}

TEST_F(LossTest, LostRootRecordsLoseNothing) {
  ASSERT_TRUE(write_blocks(0, 0, 'a', 128));
  merge_index();
  ASSERT_TRUE(write_blocks(0, 200, 'c'));
  corrupt_batches(RecordType::kRoot);
  restart_gateway();
  simulator.run_for(60s);
  EXPECT_EQ(read_value(7), 'a');
  EXPECT_EQ(read_value(200), 'c');
  EXPECT_EQ(read_value(300), 0);
}

TEST_F(LossTest, LostFlushAndRelocationRecordsLoseNothing) {
  ASSERT_TRUE(write_blocks(0, 0, 'a', 256));
  ASSERT_TRUE(write_blocks(0, 2, 'b', 252));
  ASSERT_TRUE(write_blocks(0, 1, 'c'));
  ASSERT_TRUE(write_blocks(0, 500, 'c'));
  ASSERT_TRUE(wait_for_event("gc.chunks_collected"));
  ASSERT_TRUE(wait_for_event("flush.blocks_written"));
  ASSERT_TRUE(write_blocks(0, 600, 'd'));
  ASSERT_TRUE(write_blocks(0, 601, 'd'));
  crash_gateway(0);
  size_t corrupted_count = 0;
  for (const auto& [key, batch] : corruptor.get_batches()) {
    const std::vector<Record>& headers = batch.slices.get_record_headers();
    if (!headers.empty() && std::ranges::count(headers, RecordType::kData, &Record::type) == 0) {
      corrupted_count += corruptor.corrupt_batch(key, kFirstFive);
    }
  }
  ASSERT_GT(corrupted_count, 0);
  restart_gateway();
  EXPECT_EQ(simulator.get_event_count("recovery.batch_lost"), 0);
  const std::string values{read_value(0), read_value(1), read_value(2), read_value(255), read_value(500)};
  EXPECT_EQ(values, "acbac");
}

// Small writes keep the journal busy, so that those records share their batches with coded data.
TEST_F(LossTest, LostBatchKeepsItsFlushAndRelocationRecords) {
  {
    const std::unique_ptr<Session> session = open_session(get_gateway(0), 0).value();
    TaskScope writers(get_gateway(0));
    for (uint64_t block = 700; block < 704; ++block) {
      writers.spawn([&, block]() -> Task<> {
        while (co_await session->write(block * kBlockBytes, make_block('e'))) co_await sleep_for((block - 700) * 100us);
      });
    }
    ASSERT_TRUE(write_blocks(0, 0, 'a', 256));
    ASSERT_TRUE(write_blocks(0, 2, 'b', 252));
    ASSERT_TRUE(write_blocks(0, 1, 'c'));
    ASSERT_TRUE(write_blocks(0, 500, 'c'));
    ASSERT_TRUE(wait_for_event("gc.chunks_collected"));
    for (uint64_t block = 501; block < 700; ++block) ASSERT_TRUE(write_blocks(0, block, 'd'));
    ASSERT_TRUE(wait_for_event("flush.blocks_written"));
    ASSERT_TRUE(write_blocks(0, 600, 'd'));
    ASSERT_TRUE(write_blocks(0, 601, 'd'));
  }
  crash_gateway(0);
  std::set<RecordType> lost_batch_types;
  for (const auto& [key, batch] : corruptor.get_batches()) {
    const std::vector<Record>& headers = batch.slices.get_record_headers();
    const bool has_only_data = std::ranges::count(headers, RecordType::kData, &Record::type) == std::ssize(headers);
    if (has_only_data || batch.slices.is_self_contained() || corruptor.corrupt_batch(key, kFirstFive) == 0) continue;
    for (const Record& record : headers) lost_batch_types.insert(record.type);
  }
  ASSERT_THAT(lost_batch_types, testing::IsSupersetOf({RecordType::kMapping, RecordType::kRelocation}));
  restart_gateway();
  ASSERT_GT(simulator.get_event_count("recovery.batch_lost"), 0);
  const std::string values{read_value(0), read_value(1), read_value(2), read_value(255), read_value(500)};
  EXPECT_EQ(values, "acbac");
}

TEST_F(LossTest, LostDataChunkIsListedAndKeptUntilTheLossIsAccepted) {
  ASSERT_TRUE(write_blocks(0, 0, 'a', 64));
  simulator.run_for(100ms);
  corrupt_chunks(true);
  EXPECT_EQ(read_value(39), kError);
  EXPECT_EQ(read_value(40), 'a');
  ASSERT_EQ(wait_for_loss()["lost_bytes"], 40 * kBlockBytes);

  ASSERT_TRUE(write_blocks(0, 0, 'b', 64));
  restart_gateway();
  simulator.run_for(120s);
  EXPECT_FALSE(check_no_leaked_space(cluster));
  EXPECT_THAT(get_problems(), HasSubstr("strew loss accept volume0"));
  accept_loss();
  expect_full_recovery();
}

TEST_F(LossTest, AcceptanceRestoresTheRedundancyOfTheBlocksThatRemain) {
  ASSERT_TRUE(write_blocks(0, 0, 'a', 64));
  simulator.run_for(100ms);
  corrupt_chunks(true);
  const std::unique_ptr<Session> session = open_session(get_gateway(0), 0).value();
  const Result<> written = get_gateway(0).run(session->write(0, make_block('b').slice(0, 512)));
  ASSERT_TRUE(has_error(written, ErrorCode::kDataLoss));
  wait_for_loss();
  accept_loss();
  expect_full_recovery();
  EXPECT_EQ(read_value(39), kError);
  EXPECT_EQ(read_value(40), 'a');
}

TEST_F(LossTest, RepairFindsALostChunkThatNoClientReads) {
  ASSERT_TRUE(write_blocks(0, 0, 'a', 64));
  simulator.run_for(100ms);
  destroy_disks({0, 1, 2, 3, 4});
  ASSERT_EQ(wait_for_loss()["lost_chunk_count"], 1);
  accept_loss();
  expect_full_recovery();
}

TEST_F(LossTest, RangesAndLanesWithNineRemovedDisksAreReplaced) {
  ASSERT_TRUE(write_blocks(0, 0, 'a', 64));
  simulator.run_for(500ms);
  crash_gateway(0);
  // The holders of the control state are replaced between the two steps. Ranges and lanes are not.
  erase_nodes({0, 1, 2, 3, 4});
  start_nodes({0, 1, 2, 3, 4});
  simulator.run_for(20s);
  destroy_disks({5, 6, 7, 8});
  ASSERT_EQ(wait_for_loss()["lost_chunk_count"], 1);
  ASSERT_TRUE(write_blocks(0, 0, 'b', 64));
  ASSERT_TRUE(cluster.call_api("DELETE", "/v1/losses"));
  expect_full_recovery();
  EXPECT_EQ(read_value(0), 'b');
}

TEST_F(LossTest, UnrepairableChunkWhoseBlocksAllRemainIsRewrittenWithoutALoss) {
  ASSERT_TRUE(write_blocks(0, 0, 'a'));
  ASSERT_TRUE(wait_for_event("flush.blocks_written"));
  simulator.run_for(100ms);
  const ChunkId id = corruptor.get_chunks().begin()->first;
  ASSERT_TRUE(corruptor.corrupt_chunk(id, kFirstFive << 1));
  report_corruption(id);
  ASSERT_TRUE(wait_for_event("loss.data_chunks_replaced"));
  expect_full_recovery();
  EXPECT_EQ(read_value(0), 'a');
  EXPECT_EQ(simulator.get_event_count("loss.recorded"), 0);
}

TEST_F(LossTest, LossEndsByItselfWhenTheFragmentsReturn) {
  ASSERT_TRUE(write_blocks(0, 0, 'a', 64));
  simulator.run_for(100ms);
  corrupt_chunks(true);
  EXPECT_EQ(read_value(0), kError);
  ASSERT_FALSE(wait_for_loss().empty());
  corruptor.restore_bytes();
  EXPECT_EQ(read_value(0), 'a');
  expect_full_recovery();
}

TEST_F(LossTest, LostIndexBaseAffectsOnlyItsAddressesAndIsReplacedAfterAcceptance) {
  ASSERT_TRUE(write_blocks(0, 0, 'a', 128));
  merge_index();
  simulator.run_for(100ms);
  corrupt_chunks(false, kAllData);
  restart_gateway();
  ASSERT_TRUE(write_blocks(0, 200, 'b', 128));
  EXPECT_EQ(read_value(0), kError);
  EXPECT_EQ(read_value(200), 'b');
  ASSERT_FALSE(wait_for_loss().empty());
  accept_loss();
  expect_full_recovery();
  EXPECT_EQ(read_value(0), kError);
  EXPECT_EQ(read_value(200), 'b');
}

TEST_F(LossTest, PartialWriteToALostIndexPageFailsWithDataLoss) {
  ASSERT_TRUE(write_blocks(0, 0, 'a', 128));
  merge_index();
  simulator.run_for(100ms);
  corrupt_chunks(false, kAllData);
  restart_gateway();
  ASSERT_EQ(read_value(0), kError);
  ASSERT_FALSE(wait_for_loss().empty());
  const std::unique_ptr<Session> session = open_session(get_gateway(0), 0).value();
  EXPECT_TRUE(has_error(get_gateway(0).run(session->write(0, make_block('b').slice(0, 512))), ErrorCode::kDataLoss));
}

TEST_F(LossTest, LostLastBlockOfAnUnalignedVolumeCanBeOverwritten) {
  constexpr uint64_t kLastOffset = 256 * kBlockBytes;
  ASSERT_TRUE(cluster.call_api("POST", "/v1/volumes", {{"name", "unaligned"}, {"size_bytes", kLastOffset + 1024}}));
  SimulatedProcess& gateway = get_gateway(0);
  const std::unique_ptr<Session> session = gateway.run(providers.at(gateway.name)->open_session("unaligned")).value();
  ASSERT_TRUE(gateway.run(session->write(kLastOffset, make_block('a').slice(0, 1024))));
  simulator.run_for(120s);
  corrupt_chunks(true, kAllData);
  ASSERT_FALSE(gateway.run(session->read(kLastOffset, 1024)));
  ASSERT_FALSE(wait_for_loss().empty());
  const Buffer data = make_block('b').slice(0, 1024);
  for (const uint64_t offset : {kLastOffset, kLastOffset + 512}) {
    EXPECT_TRUE(has_error(gateway.run(session->write(offset, data.slice(0, 512))), ErrorCode::kDataLoss));
  }
  ASSERT_TRUE(gateway.run(session->write(kLastOffset, data)));
  EXPECT_TRUE(std::ranges::equal(flatten(gateway.run(session->read(kLastOffset, 1024)).value()), data));
}

TEST_F(LossTest, BaseWithOneLostAndOneReadableChunkIsNotAuditedInALoop) {
  ASSERT_TRUE(write_blocks(0, 0, 'a', 128));
  merge_index();
  simulator.run_for(100ms);
  // The merge wrote the segment and then the segment list, each of one block.
  std::map<uint64_t, ChunkId> ids_by_serial;
  for (const auto& [id, fragments] : corruptor.get_chunks()) ids_by_serial[id.get_serial()] = id;
  const auto list_chunk = ids_by_serial.rbegin();
  ASSERT_TRUE(corruptor.corrupt_chunk(list_chunk->second, kFirstFive << 1));
  ASSERT_TRUE(corruptor.corrupt_chunk(std::next(list_chunk)->second, kAllData));
  report_corruption(list_chunk->second);
  ASSERT_FALSE(wait_for_loss().empty());
  simulator.run_for(60s);
  EXPECT_LT(simulator.get_event_count("loss.audit_started"), 10);
  EXPECT_EQ(simulator.get_event_count("loss.merge_requested"), 0);
  accept_loss();
  expect_full_recovery();
}

TEST_F(LossTest, IndexRunWithOneDataFragmentLosesNothingAndIsRewritten) {
  ASSERT_TRUE(write_blocks(0, 0, 'a'));
  ASSERT_TRUE(write_blocks(0, 1000, 'b'));
  ASSERT_TRUE(cluster.call_api("POST", "/v1/snapshots/volume0", {{"name", "first"}}));
  simulator.run_for(1s);
  ASSERT_TRUE(cluster.call_api("POST", "/v1/snapshots/volume0/first/rollback"));
  ASSERT_TRUE(cluster.call_api("DELETE", "/v1/snapshots/volume0/first"));
  corrupt_chunks(false, FragmentSet().set().reset(6));
  restart_gateway();
  EXPECT_TRUE(write_blocks(0, 1, 'c'));
  EXPECT_EQ(read_value(1000), 'b');
  EXPECT_EQ(read_value(500), 0);
  ASSERT_TRUE(wait_for_event("loss.runs_rewritten"));
  expect_full_recovery();
  EXPECT_EQ(simulator.get_event_count("loss.recorded"), 0);
}

TEST_F(LossTest, LostIndexRunOfASnapshotAffectsOnlyItsAddressesAfterARollback) {
  ASSERT_TRUE(write_blocks(0, 128, 'a', 128));
  ASSERT_TRUE(cluster.call_api("POST", "/v1/snapshots/volume0", {{"name", "first"}}));
  simulator.run_for(1s);
  corrupt_chunks(false, kDataFragments);
  restart_gateway();
  EXPECT_EQ(read_value(128), 'a');
  nlohmann::json loss = wait_for_loss();
  ASSERT_EQ(loss["snapshots"], nlohmann::json::array({"first"}));
  EXPECT_EQ(loss["lost_bytes"], 0);

  EXPECT_FALSE(cluster.call_api("POST", "/v1/snapshots/volume0/first/rollback"));
  ASSERT_TRUE(cluster.call_api("POST", "/v1/snapshots/volume0/first/rollback", {{"force", true}}));
  SimulatedProcess& gateway = get_gateway(0);
  const std::string export_name = locate_volume(0).export_name();
  const std::unique_ptr<Session> session = gateway.run(providers.at(gateway.name)->open_session(export_name)).value();
  EXPECT_FALSE(gateway.run(session->read(128 * kBlockBytes, kBlockBytes)));
  EXPECT_EQ(flatten(gateway.run(session->read(0, kBlockBytes)).value()).data()[0], 0);
  accept_loss();
  EXPECT_FALSE(gateway.run(session->read(128 * kBlockBytes, kBlockBytes)));
  EXPECT_TRUE(gateway.run(session->write(128 * kBlockBytes, make_block('b'))));
  ASSERT_TRUE(cluster.call_api("DELETE", "/v1/snapshots/volume0/first"));
  expect_full_recovery();
}

}  // namespace
}  // namespace strew
