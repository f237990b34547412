#include "node/catalog/catalog_redundancy.h"
#include "tests/unit/node/node_fixture.h"

namespace strew {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class DiskTest : public NodeTest {
 protected:
  void expect_prompt_failure_of_first_disk() {
    EXPECT_TRUE(simulator.run_until([&] { return !get_report().failure().empty(); }, 700ms));
    EXPECT_EQ(get_error_code(write_fragment(make_chunk(1))), ErrorCode::kIo);
    EXPECT_THAT(call(kProbeNode, {}).value().body.healthy_disks(), ElementsAre(2));
  }
  void expect_failure_after_restart(const std::string& cause) {
    restart_node();
    EXPECT_THAT(get_report().failure(), HasSubstr(cause));
    EXPECT_EQ(get_report(1).failure(), "");
  }
};

TEST_F(DiskTest, RegistrationAndGenerationAreDurable) {
  EXPECT_LE(disk.take_snapshot().size(), 4);  // Two superblocks, one commit and its mirror.
  const uint64_t first_generation = get_report().generation();
  simulator.run_for(10s);
  restart_node();
  EXPECT_EQ(get_report().id(), 1);
  EXPECT_EQ(get_report().incarnation(), 0);
  EXPECT_GE(get_report().generation(), first_generation + 4);
  EXPECT_FALSE(get_report().has_start_generation());
  EXPECT_EQ(last_heartbeat.cluster_id(), cluster_id);
  EXPECT_EQ(last_heartbeat.control_version(), 77);
}

TEST_F(DiskTest, FragmentsAreReadableWhileControllersAreDown) {
  ASSERT_TRUE(write_fragment(make_chunk(1)));
  is_controller_up = false;
  EXPECT_TRUE(write_fragment(make_chunk(2)));
  restart_node();
  EXPECT_TRUE(check_fragment(make_chunk(1)));
  EXPECT_EQ(get_error_code(write_fragment(make_chunk(3))), ErrorCode::kUnavailable);
}

TEST_F(DiskTest, IdleDiskWithReadErrorsIsReported) {
  disk.set_faults({.read_error_probability = 1});
  expect_prompt_failure_of_first_disk();
}

TEST_F(DiskTest, TruncatedDiskIsReported) {
  disk.truncate(kDiskBytes / 2 + kMiB);
  expect_prompt_failure_of_first_disk();
  expect_failure_after_restart("was formatted with");
}

TEST_F(DiskTest, DiskErasedWhileOpenIsReported) {
  disk.erase();
  expect_prompt_failure_of_first_disk();
  restart_node();
  EXPECT_EQ(get_report().id(), 3);
}

TEST_F(DiskTest, MissingDiskIsReportedAndOpenedWhenItReturns) {
  disk.set_faults({.is_missing = true});
  expect_prompt_failure_of_first_disk();
  restart_node();
  EXPECT_NE(get_report().failure(), "");
  disk.set_faults({});
  simulator.run_for(3s);
  EXPECT_TRUE(write_fragment(make_chunk(1)));
}

TEST_F(DiskTest, AfterFailedWriteAllLaterOnesFail) {
  disk.set_faults({.write_error_probability = 1});
  EXPECT_EQ(get_error_code(append_slice(1, 0)), ErrorCode::kIo);
  disk.set_faults({});
  EXPECT_EQ(get_error_code(append_slice(1, 1)), ErrorCode::kIo);
  expect_prompt_failure_of_first_disk();
}

TEST_F(DiskTest, HungDiskRefusesRenewalsAndBoundsItsQueue) {
  settings.rpc.request_memory_bytes = 112 * kKiB;  // The share of one disk is 4 of the appends below.
  restart_node();
  disk.set_faults({.is_hung = true});
  for (uint64_t sequence = 0; sequence < 4; ++sequence) client_process.spawn(send_append(1, sequence, 600, 0));
  simulator.run_for(4s);
  EXPECT_EQ(get_error_code(append_slice(1, 4)), ErrorCode::kBusy);
  EXPECT_EQ(get_error_code(renew_lease(1)), ErrorCode::kBusy);
  EXPECT_TRUE(get_report().is_slow());
  disk.set_faults({});
  simulator.run_for(1s);
  EXPECT_TRUE(append_slice(1, 4));
}

TEST_F(DiskTest, DiskHungAtStartDoesNotDelayItsNeighbor) {
  other_disk.set_faults({.is_hung = true});
  restart_node();
  EXPECT_TRUE(append_slice(1, 0));
  EXPECT_EQ(get_report(1).uuid(), "");
  EXPECT_EQ(get_report(1).failure(), "");
}

TEST_F(DiskTest, ForeignDataIsFormattedOnlyWithForce) {
  node_process.crash();
  disk.erase();
  disk.write_bytes(64 * kKiB, to_bytes("a file system"));
  expect_failure_after_restart("foreign data");
  EXPECT_EQ(disk.take_snapshot().size(), 1);
  settings.force_format = true;
  restart_node();
  EXPECT_EQ(get_report().id(), 3);
  EXPECT_EQ(get_report(1).id(), 2);
}

TEST_F(DiskTest, DiskOfANewerFormatIsRefusedUnchangedEvenWithForce) {
  node_process.crash();
  const Buffer newer = encode_superblock({.format_version = kDiskFormatVersion + 1});
  // An upgrade that was interrupted between the two copies.
  disk.write_bytes(kSuperblockSectors[1] * kSectorBytes, newer);
  const Buffer image = disk.read_bytes(0, kDiskBytes);
  settings.force_format = true;
  expect_failure_after_restart(fmt::format("has format version {}", kDiskFormatVersion + 1));
  EXPECT_TRUE(std::ranges::equal(disk.read_bytes(0, kDiskBytes), image));
}

TEST_F(DiskTest, DiskOfFormatVersion1IsUpgradedWhenItOpens) {
  ASSERT_TRUE(write_fragment(make_chunk(1)));
  node_process.crash();
  Superblock superblock = decode_superblock(disk.read_bytes(0, kSectorBytes)).value();
  superblock.format_version = 1;
  for (const uint64_t sector : kSuperblockSectors)
    disk.write_bytes(sector * kSectorBytes, encode_superblock(superblock));
  is_controller_up = false;
  restart_node();
  EXPECT_TRUE(check_fragment(make_chunk(1)));
  for (const uint64_t sector : kSuperblockSectors) {
    EXPECT_EQ(decode_superblock(disk.read_bytes(sector * kSectorBytes, kSectorBytes)).value().format_version, 3);
  }
}

TEST_F(DiskTest, DiskOfAnotherClusterIsRefused) {
  node_process.crash();
  const SimulatedDisk::Snapshot snapshot = disk.take_snapshot();
  disk.erase();
  other_disk.erase();
  cluster_id = "second cluster";
  restart_node();
  node_process.crash();
  disk.restore_snapshot(snapshot);
  settings.force_format = true;
  expect_failure_after_restart("another cluster");
  EXPECT_EQ(get_report().uuid(), "");
  EXPECT_EQ(get_error_code(check_fragment(make_chunk(1))), ErrorCode::kIo);
}

TEST_F(DiskTest, CopyOfAnotherDiskIsRefused) {
  node_process.crash();
  other_disk.restore_snapshot(disk.take_snapshot());
  restart_node();
  EXPECT_THAT(get_report(0).failure() + get_report(1).failure(), HasSubstr("is a copy"));
  EXPECT_TRUE(write_fragment(make_chunk(1)));
}

TEST_F(DiskTest, OneCorruptSuperblockCopyIsRepaired) {
  ASSERT_TRUE(write_fragment(make_chunk(1)));
  for (const uint64_t sector : kSuperblockSectors) {
    disk.flip_bit(sector * kSectorBytes + 100);
    restart_node();
    disk.flip_bit(sector * kSectorBytes + 100);
    simulator.run_for(1s);
  }
  EXPECT_EQ(simulator.get_event_count("disk.superblock_repaired"), 4);
  EXPECT_TRUE(check_fragment(make_chunk(1)));
}

TEST_F(DiskTest, TwoCorruptSuperblockCopiesAreNotFormatted) {
  for (const uint64_t sector : kSuperblockSectors) disk.flip_bit(sector * kSectorBytes + 100);
  expect_failure_after_restart("corrupt superblock");
}

TEST_F(DiskTest, BitFlipInBothCopiesOfLastCatalogCommitFailsTheDisk) {
  ASSERT_TRUE(recover_lane(1));
  for (const DiskExtent& log : {areas.logs[0], get_mirror_area(areas, 0)}) {
    disk.flip_bit((log.first_sector + 1) * kSectorBytes + 20);
  }
  expect_failure_after_restart("cannot load the catalog");
  EXPECT_EQ(get_report().id(), 1);
}

TEST_F(DiskTest, ErasedEndOfCatalogLogFailsTheDisk) {
  ASSERT_TRUE(recover_lane(1));
  simulator.run_for(5s);
  for (const DiskExtent& log : {areas.logs[0], get_mirror_area(areas, 0)}) {
    disk.write_bytes((log.first_sector + 1) * kSectorBytes, Buffer::allocate_zeroed(kSectorBytes));
  }
  expect_failure_after_restart("were recorded");
}

TEST_F(DiskTest, BitFlipInCheckpointFailsTheDisk) {
  for (uint32_t sequence = 1; simulator.get_event_count("catalog.checkpoint_written") == 0; ++sequence) {
    ASSERT_TRUE(write_fragment(make_chunk(sequence)));
  }
  disk.flip_bit(areas.checkpoints[1].first_sector * kSectorBytes + 700);
  disk.flip_bit((areas.checkpoints[1].first_sector + 1) * kSectorBytes + 800);  // The parity restores only one.
  expect_failure_after_restart("cannot load the catalog");
}

TEST_F(DiskTest, RelayedProbeReturnsTheStartIdOfTheProbedNode) {
  wire::ProbeNodeRequest request;
  request.set_address(settings.listen_address);
  EXPECT_EQ(call(kProbeNode, request).value().body.start_id(), last_heartbeat.start_id());
  request.set_address("client:1");
  EXPECT_FALSE(call(kProbeNode, request));
}

}  // namespace
}  // namespace strew
