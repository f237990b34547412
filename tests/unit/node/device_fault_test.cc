// Unreadable sectors, exhausted storage under a sparse device, growth, and the release of a refused device.
#include "node/catalog/catalog_redundancy.h"
#include "node/disk/disk_io.h"
#include "tests/unit/node/node_fixture.h"

namespace strew {
namespace {

using testing::HasSubstr;

class DeviceFaultTest : public NodeTest {
 protected:
  uint64_t find_fragment(const Chunk& chunk) { return find_on_disk(make_fragment(chunk).span().first(64)); }
  size_t get_slot_index() { return simulator.get_event_count("catalog.checkpoint_written") % 2; }
  void erase_sector(uint64_t sector) { disk.write_bytes(sector * kSectorBytes, Buffer::allocate_zeroed(kSectorBytes)); }
  // Leaves a checkpoint of one sector, and a log whose length the superblock records.
  void write_checkpoint_and_log() {
    const size_t slot = get_slot_index();
    do {
      ASSERT_TRUE(write_fragment(make_chunk(1), 1, wire::TRAFFIC_REPAIR_1_LOST));
    } while (get_slot_index() == slot);
    simulator.run_for(5s);
  }
};

TEST_F(DeviceFaultTest, UnreadableSectorDamagesOneFragmentHoweverOftenItIsRead) {
  ASSERT_TRUE(write_fragment(make_chunk(1)) && write_fragment(make_chunk(2)));
  disk.make_unreadable(find_fragment(make_chunk(1)));
  for (size_t count = 0; count < 2 * DiskIo::kMaxReadErrorCount; ++count) {
    ASSERT_EQ(get_error_code(check_fragment(make_chunk(1))), ErrorCode::kCorrupt);
  }
  EXPECT_TRUE(check_fragment(make_chunk(2)));
  EXPECT_TRUE(write_fragment(make_chunk(1), 1, wire::TRAFFIC_REPAIR_1_LOST));
  EXPECT_TRUE(check_fragment(make_chunk(1)));
}

TEST_F(DeviceFaultTest, EachRunOfABatchFailsByItself) {
  std::vector<FragmentRun> runs;
  for (const uint32_t sequence : {1, 2, 3, 4}) runs.push_back({make_chunk(sequence), 0, {0, 1}});
  for (const uint32_t sequence : {1, 2, 4}) ASSERT_TRUE(write_fragment(make_chunk(sequence)));
  disk.make_unreadable(find_fragment(make_chunk(2)));
  const auto reply = call(kReadBlocks, make_read_blocks_request(DiskId{1}, runs)).value();
  EXPECT_THAT(reply.body.stored_bytes(), testing::ElementsAre(kStoredBlockBytes, 0, 0, kStoredBlockBytes));
  std::map<uint32_t, ErrorCode> codes;
  for (const auto& failure : reply.body.failures()) codes[failure.run_index()] = static_cast<ErrorCode>(failure.code());
  EXPECT_EQ(codes, (std::map<uint32_t, ErrorCode>{{1, ErrorCode::kCorrupt}, {2, ErrorCode::kNotFound}}));
  const Bytes last_block = reply.payload.front().span().last(kStoredBlockBytes);
  EXPECT_TRUE(verify_stored_blocks(runs[3].chunk, 0, {&runs[3].blocks, 1}, last_block));
}

TEST_F(DeviceFaultTest, ScrubNamesCorruptUnreadableAndAbsentFragments) {
  wire::ScrubFragmentsRequest request;
  request.set_disk(1);
  for (const uint32_t sequence : {1, 2, 3, 4}) *request.add_chunks() = to_wire(make_chunk(sequence).id);
  for (const uint32_t sequence : {1, 2, 3}) ASSERT_TRUE(write_fragment(make_chunk(sequence)));
  disk.flip_bit(find_fragment(make_chunk(1)) + kStoredBlockBytes);
  disk.make_unreadable(find_fragment(make_chunk(3)));
  const wire::ScrubFragmentsResponse response = call(kScrubFragments, request).value().body;
  std::vector<uint32_t> sequences;
  for (const wire::ChunkId& id : response.damaged_chunks()) sequences.push_back(from_wire(id).sequence);
  EXPECT_THAT(sequences, testing::ElementsAre(1, 3, 4));
  disk.set_faults({.is_missing = true});
  EXPECT_EQ(get_error_code(call(kScrubFragments, request)), ErrorCode::kIo);
}

TEST_F(DeviceFaultTest, ManyUnreadableSectorsFailTheDisk) {
  for (uint32_t sequence = 1; sequence <= DiskIo::kMaxReadErrorCount; ++sequence) {
    ASSERT_TRUE(write_fragment(make_chunk(sequence)));
    disk.make_unreadable(find_fragment(make_chunk(sequence)));
    ASSERT_FALSE(check_fragment(make_chunk(sequence)));
  }
  simulator.run_for(1s);
  EXPECT_THAT(get_report().failure(), HasSubstr("64 locations were unreadable"));
}

TEST_F(DeviceFaultTest, UnreadableSuperblockCopyIsRewrittenAtStartAndWhileOpen) {
  ASSERT_TRUE(write_fragment(make_chunk(1)));
  for (const uint64_t sector : kSuperblockSectors) {
    disk.make_unreadable(sector * kSectorBytes);
    restart_node();
    disk.make_unreadable(sector * kSectorBytes);
    simulator.run_for(1s);
  }
  EXPECT_EQ(simulator.get_event_count("disk.superblock_repaired"), 4);
  EXPECT_TRUE(check_fragment(make_chunk(1)));
}

TEST_F(DeviceFaultTest, UnreadableSectorAfterTheEndOfTheCatalogLogIsIgnored) {
  ASSERT_TRUE(write_fragment(make_chunk(1)));
  disk.make_unreadable((areas.logs[0].first_sector + 10) * kSectorBytes);
  restart_node();
  EXPECT_TRUE(check_fragment(make_chunk(1)));
  EXPECT_EQ(simulator.get_event_count("disk.sector_unreadable"), 1);
}

TEST_F(DeviceFaultTest, UnreadableCatalogIsNotLoadedWithoutItsRecords) {
  ASSERT_TRUE(write_fragment(make_chunk(1)) && write_fragment(make_chunk(2)));
  for (const DiskExtent& log : {areas.logs[0], get_mirror_area(areas, 0)}) {
    disk.make_unreadable((log.first_sector + 1) * kSectorBytes);
  }
  restart_node();
  EXPECT_THAT(get_report().failure(), HasSubstr("cannot load the catalog"));
}

// Each start replaces the damaged catalog, so the damage does not accumulate.
TEST_F(DeviceFaultTest, AnyOneDamagedSectorOfTheCatalogIsRestoredAtTheNextStart) {
  uint32_t fragment_count = 0;
  for (size_t log_commit_count = 0; fragment_count < 200 || log_commit_count != 3; ++log_commit_count) {
    const uint64_t checkpoint_count = simulator.get_event_count("catalog.checkpoint_written");
    ASSERT_TRUE(write_fragment(make_chunk(++fragment_count)));
    if (simulator.get_event_count("catalog.checkpoint_written") != checkpoint_count) log_commit_count = 0;
  }
  simulator.run_for(3s);
  node_process.crash();
  const SimulatedDisk::Snapshot snapshot = disk.take_snapshot();
  const size_t slot = simulator.get_event_count("catalog.checkpoint_written") % 2;
  const uint64_t log_sector = areas.logs[slot].first_sector;
  const uint64_t checkpoint_sector = areas.checkpoints[slot].first_sector;
  uint64_t damage_count = 0;
  for (const uint64_t sector : {log_sector, log_sector + 1, log_sector + 2, checkpoint_sector, checkpoint_sector + 1}) {
    for (const bool is_unreadable : {false, true}) {
      if (is_unreadable && sector == checkpoint_sector) continue;  // It would stay unreadable for the next case.
      node_process.crash();
      disk.restore_snapshot(snapshot);
      if (is_unreadable) {
        disk.make_unreadable(sector * kSectorBytes);
      } else {
        disk.flip_bit(sector * kSectorBytes + 700);
      }
      restart_node();
      restart_node();
      ASSERT_EQ(get_report().failure(), "") << sector;
      ASSERT_EQ(simulator.get_event_count("catalog.damage_found"), ++damage_count) << sector;
      for (uint32_t sequence = 1; sequence <= fragment_count; ++sequence)
        ASSERT_TRUE(check_fragment(make_chunk(sequence)));
    }
  }
}

// Some of the commits are written during a checkpoint.
TEST_F(DeviceFaultTest, NewestCatalogCommitIsRestoredAfterACrashAtItsAcknowledgement) {
  settings.disk.min_checkpoint_interval_bytes = 2 * kSectorBytes;
  for (uint32_t sequence = 1; sequence <= 30; ++sequence) {
    const SimulatedDisk::Snapshot previous = disk.take_snapshot();
    ASSERT_TRUE(write_fragment(make_chunk(sequence)));
    if (sequence % 3 == 0) continue;
    node_process.crash();
    size_t damaged_count = 0;
    for (const auto& [sector, content] : disk.take_snapshot()) {
      if (sector < areas.logs[0].first_sector || sector >= areas.logs[1].get_end_sector()) continue;
      if (previous.contains(sector) && std::ranges::equal(previous.at(sector), content)) continue;
      disk.flip_bit(sector * kSectorBytes + 20);
      ++damaged_count;
    }
    ASSERT_GT(damaged_count, 0);
    restart_node();
    ASSERT_EQ(get_report().failure(), "") << sequence;
  }
  for (uint32_t sequence = 1; sequence <= 30; ++sequence) EXPECT_TRUE(check_fragment(make_chunk(sequence)));
}

// An earlier release wrote neither.
TEST_F(DeviceFaultTest, MissingMirrorAndParityAreWrittenAtAStartAndByTheScrub) {
  for (const bool is_restarted : {true, false}) {
    for (const bool is_parity : {true, false}) {
      SCOPED_TRACE(fmt::format("is_restarted={} is_parity={}", is_restarted, is_parity));
      ASSERT_NO_FATAL_FAILURE(write_checkpoint_and_log());
      erase_sector(is_parity ? areas.checkpoints[get_slot_index()].first_sector + 1
                             : get_mirror_area(areas, get_slot_index()).first_sector);
      if (is_restarted) restart_node();
      simulator.run_for(is_restarted ? 5s : 130s);
      node_process.crash();
      erase_sector((is_parity ? areas.checkpoints : areas.logs)[get_slot_index()].first_sector);
      restart_node();
      ASSERT_EQ(get_report().failure(), "");
      ASSERT_TRUE(check_fragment(make_chunk(1)));
    }
  }
}

TEST_F(DeviceFaultTest, UnreadableCatalogIsReplacedFromMemoryBeforeTheNextStart) {
  ASSERT_TRUE(write_fragment(make_chunk(1)) && write_fragment(make_chunk(2)));
  for (const uint64_t sector : {areas.logs[0].first_sector + 1, areas.checkpoints[1].first_sector}) {
    disk.make_unreadable(sector * kSectorBytes);
    simulator.run_for(130s);
    restart_node();
    EXPECT_TRUE(check_fragment(make_chunk(1)));
  }
  EXPECT_EQ(simulator.get_event_count("catalog.damage_found"), 2);
}

TEST_F(DeviceFaultTest, CatalogThatIsRewrittenDuringItsScrubIsNotReportedAsDamaged) {
  settings.disk.min_checkpoint_interval_bytes = 4 * kSectorBytes;
  restart_node();
  const Chunk read_chunk = make_chunk(1, 64);
  ASSERT_TRUE(write_fragment(read_chunk));
  disk.set_faults({.bytes_per_second = kMiB});
  const auto read_forever = [&]() -> Task<> {
    const BlockRun run = get_whole_fragment_run(read_chunk);
    const auto request = make_read_request(DiskId{1}, read_chunk.id, 0, {&run, 1}, wire::TRAFFIC_CLIENT);
    while (true) (void)co_await send(kReadFragment, request);
  };
  const auto write_forever = [&]() -> Task<> {
    for (uint32_t sequence = 2;; ++sequence) {
      const Chunk chunk = make_chunk(sequence);
      (void)co_await send(kWriteFragment, make_write(chunk), {make_fragment(chunk)});
      (void)co_await send(kDeleteChunks, make_delete(chunk));
    }
  };
  // The scrub waits behind the reads, while the writes cause checkpoints.
  TaskScope clients(client_process);
  for (int index = 0; index < 4; ++index) clients.spawn(read_forever());
  clients.spawn(write_forever());
  simulator.run_for(400s);
  clients.cancel_all();
  simulator.run_for(10s);
  EXPECT_GT(simulator.get_event_count("catalog.reused_during_scrub"), 0);
  EXPECT_EQ(simulator.get_event_count("catalog.damage_found"), 0);
}

TEST_F(DeviceFaultTest, UnreadableSectorOfALaneLosesOneSliceAndMarksTheLaneIncomplete) {
  for (uint64_t sequence = 0; sequence < 3; ++sequence) ASSERT_TRUE(append_slice(1, sequence));
  disk.make_unreadable(find_on_disk(make_slice(1, 1, 64)));
  for (int start_count = 0; start_count < 2; ++start_count) {
    const RecoveredLane lane = recover_lane(1).value();
    EXPECT_THAT(lane.slices, testing::ElementsAre(testing::Key(0), testing::Key(2)));
    EXPECT_FALSE(lane.is_complete);
    restart_node();
  }
}

TEST_F(DeviceFaultTest, DiskOnAFullFileSystemIsFullAndReturnsTheSpaceOfDeletedFragments) {
  ASSERT_TRUE(write_fragment(make_chunk(1)) && write_fragment(make_chunk(2)));
  const uint64_t deleted_block = find_fragment(make_chunk(2)) / kBlockBytes;
  disk.set_faults({.is_out_of_space = true});
  EXPECT_EQ(get_error_code(write_fragment(make_chunk(3))), ErrorCode::kNoSpace);
  EXPECT_EQ(get_error_code(append_slice(1, 0)), ErrorCode::kNoSpace);
  EXPECT_TRUE(recover_lane(2));
  EXPECT_TRUE(call(kDeleteChunks, make_delete(make_chunk(2))));
  simulator.run_for(1s);
  EXPECT_FALSE(disk.take_snapshot().contains(deleted_block));
  restart_node();
  EXPECT_EQ(get_report().used_bytes(), get_report().capacity_bytes());
  EXPECT_TRUE(check_fragment(make_chunk(1)));

  disk.set_faults({});
  simulator.run_for(1s);
  EXPECT_TRUE(write_fragment(make_chunk(3)));
  EXPECT_TRUE(append_slice(1, 0));
  EXPECT_LT(get_report().used_bytes(), kMiB);
}

TEST_F(DeviceFaultTest, GrownDeviceIsUsedAtOnceAndAfterARestart) {
  const uint64_t initial_capacity_bytes = get_report().capacity_bytes();
  disk.truncate(4 * kDiskBytes);
  simulator.run_for(1s);
  EXPECT_EQ(get_report().capacity_bytes(), initial_capacity_bytes + 3 * kDiskBytes);
  for (uint32_t sequence = 1; sequence <= 40; ++sequence) ASSERT_TRUE(write_fragment(make_chunk(sequence, 128)));
  restart_node();
  for (uint32_t sequence = 1; sequence <= 40; ++sequence) EXPECT_TRUE(check_fragment(make_chunk(sequence, 128)));
}

TEST_F(DeviceFaultTest, RefusedAndFailedDevicesAreClosed) {
  node_process.crash();
  disk.erase();
  disk.write_bytes(64 * kKiB, to_bytes("a file system"));
  restart_node();
  EXPECT_TRUE(disk.open());
  EXPECT_FALSE(other_disk.open());
  other_disk.set_faults({.read_error_probability = 1});
  simulator.run_for(2s);
  EXPECT_TRUE(other_disk.open());
}

}  // namespace
}  // namespace strew
