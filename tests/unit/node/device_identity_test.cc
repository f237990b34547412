// A node writes to a device only once it knows that no other Disk, process or cluster owns it.
//
// A simulated disk has one path, so a copy stands for a second path to the same storage.
#include <gtest/gtest-spi.h>

#include "tests/unit/node/node_fixture.h"

namespace strew {
namespace {

class DeviceIdentityTest : public NodeTest {
 protected:
  static constexpr char kSecondPath[] = "/second-path";

  void SetUp() override {
    ASSERT_TRUE(write_fragment(make_chunk(1)));
    ASSERT_TRUE(append_slice(1, 0));  // An opening seals its segment, which is a write.
    second_device.restore_snapshot(disk.take_snapshot());
    second_device.set_write_observer([this](uint64_t, const Buffer&) { ++second_write_count; });
  }

  void add_device(const std::string& path) {
    added_devices.emplace_back().set_path(path);
    simulator.run_for(2s);
  }
  const wire::NodeHeartbeatRequest::Disk& find_report(const std::string& path) {
    const auto report = std::ranges::find(last_heartbeat.disks(), path, &wire::NodeHeartbeatRequest::Disk::path);
    STREW_CHECK(report != last_heartbeat.disks().end());
    return *report;
  }
  void update_second_superblock(const std::function<void(Superblock&)>& modify) {
    Superblock superblock = decode_superblock(second_device.read_bytes(0, kSectorBytes)).value();
    modify(superblock);
    ++superblock.update_count;
    for (const uint64_t sector : kSuperblockSectors)
      second_device.write_bytes(sector * kSectorBytes, encode_superblock(superblock));
  }
  void simulate_use_by_another_machine() {
    for (int count = 0; count < 6; ++count) {
      update_second_superblock([](Superblock& superblock) { ++superblock.generation; });
      simulator.run_for(settings.disk.generation_interval);
    }
  }
  void fail_first_disk() {
    disk.set_faults({.is_missing = true});
    ASSERT_TRUE(simulator.run_until([&] { return !get_report().failure().empty(); }, 2s));
  }
  void restart_with_added_disk(uint32_t disk_id) {
    update_second_superblock([&](Superblock& superblock) {
      ++superblock.uuid[0];
      superblock.disk_id = DiskId{disk_id};
    });
    added_devices.emplace_back().set_path(kSecondPath);
    restart_node();
    simulator.run_for(1s);
  }
  void restart_with_disk_of_another_node() {
    update_second_superblock([](Superblock& superblock) {
      ++superblock.uuid[0];
      ++superblock.node_hash;
      superblock.disk_id = DiskId{3};
    });
    settings.disk_paths.emplace_back(kSecondPath);
    restart_node();
  }
  void expect_refusal_without_write(const std::string& path, const std::string& cause) {
    EXPECT_THAT(find_report(path).failure(), testing::HasSubstr(cause));
    EXPECT_EQ(find_report(path).uuid(), "");
    EXPECT_EQ(second_write_count, 0);
  }
  void expect_wait_for_hung_write(const std::function<void()>& offer_second_device) {
    disk.set_faults({.is_hung = true});
    client_process.spawn(send_append(1, 1, 600, 0));
    simulator.run_for(5ms);
    disk.set_faults({.is_missing = true, .is_hung = true});
    ASSERT_TRUE(simulator.run_until([&] { return !get_report().failure().empty(); }, 2s));
    ASSERT_GT(disk.get_pending_operation_count(), 0);
    offer_second_device();
    simulator.run_for(20s);
    EXPECT_EQ(second_write_count, 0);
    disk.set_faults({.is_missing = true});
    simulator.run_for(7s);
    EXPECT_TRUE(check_fragment(make_chunk(1)));
  }

  SimulatedDisk& second_device = node_process.add_disk(kSecondPath, kDiskBytes);
  size_t second_write_count = 0;
};

TEST_F(DeviceIdentityTest, LateDeviceIsNotOpenedAgainWhenItsPathChanges) {
  disk.set_faults({.is_missing = true});
  restart_node();
  disk.set_faults({});
  simulator.run_for(3s);
  ASSERT_TRUE(check_fragment(make_chunk(1)));
  node_process.attach_disk("/disk0", second_device);
  simulator.run_for(30s);
  EXPECT_EQ(simulator.get_event_count("disk.reopened"), 0);
  EXPECT_EQ(second_write_count, 0);
}

TEST_F(DeviceIdentityTest, SecondPathOfAnOpenDiskIsRefusedUnchanged) {
  add_device(kSecondPath);
  expect_refusal_without_write(kSecondPath, "is a copy of /disk0");
}

TEST_F(DeviceIdentityTest, AddedDiskOfAnotherClusterIsRefusedUnchanged) {
  update_second_superblock([](Superblock& superblock) {
    superblock.format_version = 2;
    ++superblock.uuid[0];
    ++superblock.cluster_id[0];
  });
  add_device(kSecondPath);
  expect_refusal_without_write(kSecondPath, "another cluster");
}

TEST_F(DeviceIdentityTest, DiskOfAnotherClusterInTheArgumentsIsRefusedUnchanged) {
  update_second_superblock([](Superblock& superblock) {
    ++superblock.uuid[0];
    ++superblock.cluster_id[0];
    ++superblock.node_hash;
  });
  settings.disk_paths.emplace_back(kSecondPath);
  restart_node();
  simulator.run_for(20s);
  expect_refusal_without_write(kSecondPath, "another cluster");
}

// A row of docs/known-issues.md: the check of second_write_count is expected to fail.
TEST_F(DeviceIdentityTest, DiskOfAnotherClusterWithoutANodeHashIsRefusedUnchanged) {
  update_second_superblock([](Superblock& superblock) {
    ++superblock.uuid[0];
    ++superblock.cluster_id[0];
    superblock.node_hash = 0;
  });
  settings.disk_paths.emplace_back(kSecondPath);
  restart_node();
  EXPECT_THAT(find_report(kSecondPath).failure(), testing::HasSubstr("cluster"));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(second_write_count, 0), "second_write_count");
}

TEST_F(DeviceIdentityTest, DiskInTheArgumentsThatAnotherMachineUsesIsRefusedUnchangedWithoutAController) {
  is_controller_up = false;
  restart_with_disk_of_another_node();
  simulate_use_by_another_machine();
  is_controller_up = true;
  simulator.run_for(2s);
  expect_refusal_without_write(kSecondPath, "another process updates its superblock");
}

TEST_F(DeviceIdentityTest, DiskThatAnotherMachineIsOpeningIsRefusedUnchanged) {
  are_loading_disks_contested = true;
  restart_with_disk_of_another_node();
  simulator.run_for(10s);
  expect_refusal_without_write(kSecondPath, "another machine is opening it");
}

TEST_F(DeviceIdentityTest, MovedDiskIsObservedOnlyAtItsFirstOpening) {
  restart_with_disk_of_another_node();
  EXPECT_NE(find_report(kSecondPath).loading_uuid(), "");
  is_controller_up = false;
  simulator.run_for(6s);
  is_controller_up = true;
  restart_node();
  EXPECT_NE(find_report(kSecondPath).uuid(), "");
}

TEST_F(DeviceIdentityTest, AddedDiskThatAnotherMachineUsesIsRefusedUnchanged) {
  update_second_superblock([](Superblock& superblock) { ++superblock.uuid[0]; });
  add_device(kSecondPath);
  simulate_use_by_another_machine();
  expect_refusal_without_write(kSecondPath, "is in use");
}

TEST_F(DeviceIdentityTest, AddedDiskThatIsRecordedAtAnotherMachineIsRefusedUntilItIsAddedAgain) {
  machine_disks.emplace().add_ids(1);
  restart_with_added_disk(3);
  simulator.run_for(20s);
  expect_refusal_without_write(kSecondPath, "disk 3 is not recorded at this machine");
  added_devices.back().set_request_id(1);
  simulator.run_for(9s);
  EXPECT_EQ(find_report(kSecondPath).failure(), "");
  EXPECT_NE(find_report(kSecondPath).uuid(), "");
}

TEST_F(DeviceIdentityTest, AddedDiskThatIsRecordedAtThisMachineOpensWithoutDelay) {
  machine_disks.emplace().add_ids(3);
  restart_with_added_disk(3);
  EXPECT_NE(find_report(kSecondPath).uuid(), "");
}

TEST_F(DeviceIdentityTest, AddedDiskInUseIsRefusedUnchangedIfTheReplyHasNoDiskList) {
  restart_with_added_disk(3);
  simulate_use_by_another_machine();
  expect_refusal_without_write(kSecondPath, "is in use");
}

TEST_F(DeviceIdentityTest, FailedDiskThatAnotherMachineHasTakenIsNotReopened) {
  fail_first_disk();
  node_process.attach_disk("/disk0", second_device);
  simulate_use_by_another_machine();
  expect_refusal_without_write("/disk0", "is in use");
}

TEST_F(DeviceIdentityTest, FailedDiskIsReplacedByItsNewPath) {
  fail_first_disk();
  second_device.restore_snapshot(disk.take_snapshot());
  add_device(kSecondPath);
  EXPECT_EQ(last_heartbeat.disks_size(), 2);
  EXPECT_EQ(find_report(kSecondPath).id(), 1);
  EXPECT_EQ(find_report(kSecondPath).reopen_count(), 1);
  EXPECT_TRUE(check_fragment(make_chunk(1)));
}

TEST_F(DeviceIdentityTest, FailedDiskIsNotReplacedByAnOlderCopy) {
  simulator.run_for(10s);
  fail_first_disk();
  add_device(kSecondPath);
  expect_refusal_without_write(kSecondPath, "is a copy of /disk0");
}

TEST_F(DeviceIdentityTest, OriginalReplacesAnOlderCopyThatOpensFirst) {
  simulator.run_for(10s);
  ASSERT_TRUE(write_fragment(make_chunk(2)));
  disk.set_faults({.extra_latency = 20ms});
  settings.disk_paths.insert(settings.disk_paths.begin(), kSecondPath);
  restart_node();
  EXPECT_THAT(find_report(kSecondPath).failure(), testing::HasSubstr("is a copy of /disk0"));
  EXPECT_TRUE(check_fragment(make_chunk(2)));
}

TEST_F(DeviceIdentityTest, ReopeningWaitsForTheWritesOfTheFailedDisk) {
  expect_wait_for_hung_write([&] { node_process.attach_disk("/disk0", second_device); });
}

TEST_F(DeviceIdentityTest, AddedPathWaitsForTheWritesOfTheFailedDisk) {
  expect_wait_for_hung_write([&] { add_device(kSecondPath); });
}

TEST_F(DeviceIdentityTest, DiskWhoseFirstReadFailsIsTriedAgain) {
  disk.set_faults({.read_error_probability = 1});
  restart_node();
  simulator.run_for(400s);
  EXPECT_NE(get_report().failure(), "");
  EXPECT_FALSE(get_report().is_absent());
  EXPECT_EQ(simulator.get_event_count("disk.failed"), 1);
  disk.set_faults({});
  simulator.run_for(7s);
  EXPECT_TRUE(check_fragment(make_chunk(1)));
}

TEST_F(DeviceIdentityTest, FailedDeviceThatIsBeingErasedIsNotFormatted) {
  disk.set_faults({.read_error_probability = 1});
  restart_node();
  disk.erase();
  disk.set_faults({});
  simulator.run_for(20s);
  EXPECT_THAT(get_report().failure(), testing::HasSubstr("has no superblock"));
  EXPECT_TRUE(disk.take_snapshot().empty());
}

}  // namespace
}  // namespace strew
