// A volume in the trash takes no request and returns whole, and the trash gives way to writes and urgent repair.
#include <gmock/gmock.h>

#include "protocol/volume_fence.h"
#include "tests/simulation/client_fixture.h"
#include "tests/simulation/harness/metadata_loss.h"

namespace strew {
namespace {

constexpr char kForcedDeletion[] = R"({"force":true})";
constexpr char kRestorationPath[] = "/v1/trash/volume0/restore";

std::vector<std::string> list_trash_names(SimulatedCluster& cluster) {
  std::vector<std::string> names;
  const nlohmann::json entries = cluster.call_api("GET", "/v1/trash").value();
  for (const nlohmann::json& entry : entries) names.push_back(entry.at("name"));
  return names;
}

class TrashTest : public ClientTest {
 protected:
  Result<std::unique_ptr<Session>> open_export(size_t gateway_index, const std::string& name) {
    SimulatedProcess& gateway = get_gateway(gateway_index);
    return gateway.run(await_with_deadline(providers.at(gateway.name)->open_session(name), gateway.now() + 10s));
  }
  Result<char> read_export(size_t gateway_index, const std::string& name) {
    ASSIGN_OR_RETURN(const auto session, open_export(gateway_index, name));
    ASSIGN_OR_RETURN(const auto data, get_gateway(gateway_index).run(session->read(0, kBlockBytes)));
    return static_cast<char>(flatten(data).data()[0]);
  }
  std::string get_export_name(const std::string& name) {
    return cluster.call_api("GET", "/v1/volumes/" + name).value().at("export_name");
  }
  // The names of the first volume before its deletion, and those that its record has in the trash.
  void expect_no_name_opens_it(size_t gateway_index) {
    const TestVolume& volume = cluster.get_volumes()[0];
    for (const std::string& name : {volume.name, volume.export_name, volume.export_name + ".1", volume.name + "~1"})
      EXPECT_FALSE(open_export(gateway_index, name)) << name;
  }
  void crash_controllers() {
    for (ClusterMember& controller : cluster.list_members(Role::kController)) cluster.crash(controller);
  }
};

TEST_F(TrashTest, VolumeReturnsWholeAfterNameReusePowerLossRebuildAndRecovery) {
  ASSERT_TRUE(is_success(write_blocks(0, 0, 'a', 256)));
  ASSERT_TRUE(is_success(call_api("POST", "/v1/snapshots/volume0", R"({"name":"old"})")));
  ASSERT_TRUE(is_success(write_blocks(0, 0, 'b')));  // It is only in the journal.
  ASSERT_TRUE(is_success(call_api("DELETE", kVolumePath)));
  ASSERT_TRUE(is_success(call_api("POST", "/v1/volumes", R"({"name":"volume0","size_bytes":4096})")));
  EXPECT_EQ(read_export(0, "volume0").value(), 0);
  for (ClusterMember& member : cluster.get_members()) cluster.crash(member, /*is_power_loss=*/true);
  cluster.start_all();
  ASSERT_TRUE(is_success(wait_for_health(cluster, "ok")));
  // Without the rebuild of the first three disks, the next three would exceed the code.
  for (const size_t first_index : {0, 3}) {
    erase_nodes({first_index, first_index + 1, first_index + 2});
    cluster.start_all();
    remove_failed_disks();
    ASSERT_TRUE(is_success(wait_for_health(cluster, "ok")));
  }
  cluster.get_metadata().restore_snapshot({});
  ASSERT_TRUE(is_success(cluster.get_admin().run(run_recover_command(cluster, 120s))));
  ASSERT_TRUE(is_success(wait_for_health(cluster, "ok")));
  EXPECT_TRUE(has_error(call_api("POST", kRestorationPath), ErrorCode::kAlreadyExists));
  ASSERT_TRUE(is_success(call_api("POST", kRestorationPath, R"({"name":"restored"})")));
  EXPECT_EQ(read_export(1, get_export_name("restored")).value(), 'b');
  EXPECT_EQ(read_export(1, "restored@old").value(), 'a');
  EXPECT_EQ(read_export(0, "volume0").value(), 0);
  EXPECT_TRUE(is_success(cluster.wait_until([&] { return verify_chunks(cluster); }, 60s)));
}

TEST_F(TrashTest, OldClientsGetNoAnswerInTheTrashOrAfterTheRestoration) {
  const Connection local = connect(0).value();
  ASSERT_TRUE(local.write_block('a'));
  ASSERT_TRUE(is_success(call_api("POST", "/v1/snapshots/volume0", R"({"name":"old"})")));
  const Connection forwarded = connect(1).value();
  const Connection idle = connect(1).value();
  const auto snapshot = open_export(1, "volume0@old").value();
  ASSERT_TRUE(is_success(call_api("DELETE", kVolumePath, kForcedDeletion)));
  EXPECT_FALSE(local.write_block('b'));
  EXPECT_FALSE(forwarded.write_block('b'));
  EXPECT_FALSE(open_export(1, "volume0@old"));
  expect_no_name_opens_it(1);
  ASSERT_TRUE(is_success(call_api("POST", kRestorationPath)));
  EXPECT_FALSE(idle.write_block('b'));
  expect_no_name_opens_it(0);
  simulator.run_for(3s);
  EXPECT_FALSE(get_gateway(1).run(snapshot->read(0, kBlockBytes)));
  EXPECT_EQ(connect(1).value().read_block(), 'a');
}

TEST_F(TrashTest, OwnerOpensItByNoNameInAControlOutage) {
  ASSERT_TRUE(is_success(write_blocks(0, 0, 'a')));
  partition_from_controllers(get_gateway(0));  // So only the fence tells it of the deletion.
  simulator.run_for(10s);
  ASSERT_TRUE(is_success(call_api("DELETE", kVolumePath, kForcedDeletion)));
  crash_controllers();
  expect_no_name_opens_it(0);
}

TEST_F(TrashTest, OwnerOpensTheSuccessorAndTheRestoredVolumeInAControlOutage) {
  ASSERT_TRUE(is_success(write_blocks(0, 0, 'a')));
  ASSERT_TRUE(is_success(call_api("DELETE", kVolumePath)));
  ASSERT_TRUE(is_success(call_api("POST", "/v1/volumes", R"({"name":"volume0","size_bytes":4096})")));
  ASSERT_EQ(read_export(0, "volume0").value(), 0);
  ASSERT_TRUE(is_success(call_api("POST", kRestorationPath, R"({"name":"restored"})")));
  const std::string export_name = get_export_name("restored");
  crash_controllers();
  EXPECT_EQ(read_export(0, "volume0").value(), 0);
  EXPECT_EQ(read_export(0, export_name).value(), 'a');
}

TEST_F(TrashTest, WriteThatWaitsForTheAdoptionIsNotAcknowledgedAfterTheDeletion) {
  ASSERT_TRUE(is_success(write_blocks(0, 0, 'a')));
  crash_nodes({0, 1, 2});
  crash_gateway(0);
  const auto session = open_session(get_gateway(1), 0).value();
  ASSERT_TRUE(get_gateway(1).run(session->read(0, kBlockBytes)));
  std::optional<Result<>> written;
  TaskScope writer(get_gateway(1));
  writer.spawn([&]() -> Task<> { written = co_await session->write(0, make_block('b')); });
  simulator.run_for(100ms);
  ASSERT_TRUE(is_success(call_api("DELETE", kVolumePath, kForcedDeletion)));
  EXPECT_TRUE(written && !*written);
  start_nodes({0, 1, 2});
  ASSERT_TRUE(wait_for_event("volume.adopted"));
  ASSERT_TRUE(is_success(call_api("POST", kRestorationPath)));
  EXPECT_EQ(connect(1).value().read_block(), 'a');
}

TEST_F(TrashTest, ClonesKeepTheirContentAndTheLastOneFreesItsDeletedAncestors) {
  ASSERT_TRUE(is_success(write_blocks(0, 0, 'a', 256)));
  ASSERT_TRUE(is_success(call_api("POST", "/v1/snapshots/volume0", R"({"name":"old"})")));
  ASSERT_TRUE(is_success(call_api("POST", "/v1/snapshots/volume0/old/clones", R"({"name":"child"})")));
  ASSERT_TRUE(is_success(call_api("POST", "/v1/snapshots/child", R"({"name":"old"})")));
  ASSERT_TRUE(is_success(call_api("POST", "/v1/snapshots/child/old/clones", R"({"name":"grandchild"})")));
  ASSERT_TRUE(is_success(call_api("DELETE", "/v1/snapshots/volume0/old")));
  ASSERT_TRUE(is_success(write_blocks(0, 0, 'b', 256)));
  for (const char* path : {kVolumePath, "/v1/volumes/child"})
    ASSERT_TRUE(is_success(call_api("DELETE", path, R"({"permanent":true})")));
  restart_members(Role::kGateway);
  restart_members(Role::kController);
  simulator.run_for(60s);
  EXPECT_EQ(read_export(1, "grandchild").value(), 'a');
  EXPECT_TRUE(is_success(verify_chunks(cluster)));
  const auto check_flattened = [&]() -> Result<> {
    ASSIGN_OR_RETURN(const nlohmann::json reply, cluster.call_api("POST", "/v1/volumes/grandchild/flatten"));
    return reply.at("is_complete") == true ? Result<>() : make_error(ErrorCode::kBusy, "it is not complete");
  };
  ASSERT_TRUE(is_success(cluster.wait_until(check_flattened, 60s)));
  EXPECT_THAT(cluster.call_api("GET", "/v1/deleted-volumes").value(), testing::IsEmpty());
  EXPECT_TRUE(is_success(cluster.wait_until([&] { return check_no_leaked_space(cluster); }, 120s)));
  restart_members(Role::kGateway);
  EXPECT_EQ(read_export(0, "grandchild").value(), 'a');
}

TEST_F(TrashTest, ClonesOfAVolumeShareOneHiddenSnapshotUntilItIsWritten) {
  const auto clone_volume = [&](const std::string& name) {
    return call_api("POST", "/v1/volumes/volume0/clones", nlohmann::json{{"name", name}}.dump());
  };
  ASSERT_TRUE(is_success(write_blocks(0, 0, 'a')));
  for (int index = 0; index < 150; ++index) ASSERT_TRUE(is_success(clone_volume(fmt::format("a{}", index))));
  EXPECT_EQ(simulator.get_event_count("snapshot.captured"), 1);
  EXPECT_TRUE(has_error(clone_volume("a0"), ErrorCode::kAlreadyExists));
  ASSERT_TRUE(is_success(write_blocks(1, 0, 'b')));
  ASSERT_TRUE(is_success(clone_volume("b0")));
  ASSERT_TRUE(is_success(call_api("PATCH", kVolumePath, R"({"size_bytes":8388608})")));
  ASSERT_TRUE(is_success(clone_volume("b1")));
  EXPECT_EQ(open_export(0, "b1").value()->get_size_bytes(), 8 * kMiB);
  ASSERT_TRUE(is_success(write_blocks(0, 0, 'c')));
  EXPECT_THAT(cluster.call_api("GET", "/v1/snapshots/volume0").value(), testing::IsEmpty());
  ASSERT_TRUE(is_success(call_api("DELETE", kVolumePath, R"({"permanent":true})")));
  restart_members(Role::kGateway);
  simulator.run_for(30s);
  for (const char* name : {"a0", "a149", "b0", "b1"}) EXPECT_EQ(read_export(1, name).value(), name[0]);
}

class TrashSpaceTest : public SessionFixture {
 protected:
  static constexpr uint64_t kEntryBytes = 40 * kMiB;

  TrashSpaceTest()
      : SessionFixture({.machine_count = 16,
                        .disk_bytes = 64 * kMiB,
                        .gateway_count = 1,
                        .volume_count = 4,
                        .volume_bytes = kGiB}) {}

  // The first three volumes go to the trash, in the order 1, 0, 2.
  void fill_trash() {
    for (const size_t index : {1, 0, 2}) {
      ASSERT_TRUE(is_success(write_volume(index, 0, kEntryBytes)));
      simulator.run_for(1s);
      ASSERT_TRUE(cluster.call_api("DELETE", "/v1/volumes/" + cluster.get_volumes()[index].name));
    }
  }
  Result<> write_volume(size_t index, uint64_t offset, uint64_t size_bytes) {
    ASSIGN_OR_RETURN(const auto session, open_session(get_gateway(0), index));
    for (const uint64_t end = offset + size_bytes; offset < end; offset += kMiB)
      RETURN_IF_ERROR(get_gateway(0).run(session->write(offset, make_block('f', kMiB / kBlockBytes))));
    return {};
  }
  void fill_until_free_bytes(uint64_t free_bytes) {
    for (uint64_t offset = 0; get_status().at("free_bytes") > free_bytes; offset += 4 * kMiB) {
      ASSERT_TRUE(is_success(write_volume(3, offset, 4 * kMiB)));
      simulator.run_for(500ms);
    }
  }
  nlohmann::json get_status() { return cluster.call_api("GET", "/v1/status").value(); }
  uint64_t count_ranges_short_of_space() {
    return cluster.call_api("GET", "/v1/repair").value().at("ranges_short_of_space");
  }
};

TEST_F(TrashSpaceTest, WritesGetTheSpaceOfOneEntryAtATimeOldestFirst) {
  fill_trash();
  EXPECT_EQ(get_status().at("trash_bytes"), 3 * kEntryBytes * kFragmentCount / kDataFragmentCount);
  std::vector<std::string> expected_names = {"volume1", "volume0", "volume2"};
  uint64_t previous_purge_offset = 0;
  for (uint64_t offset = 0; !expected_names.empty(); offset += kMiB) {
    ASSERT_TRUE(is_success(write_volume(3, offset, kMiB))) << "offset=" << offset;
    const std::vector<std::string> names = list_trash_names(cluster);
    if (names == expected_names) continue;
    expected_names.erase(expected_names.begin());
    ASSERT_EQ(names, expected_names);
    EXPECT_GT(offset - std::exchange(previous_purge_offset, offset), kEntryBytes / 2);
  }
}

TEST_F(TrashSpaceTest, FirstPurgeCoversAllWaitingWrites) {
  fill_trash();
  fill_until_free_bytes(16 * kMiB);
  const auto session = open_session(get_gateway(0), 3).value();
  size_t success_count = 0;
  constexpr size_t kWriteCount = 80;
  TaskScope writes(get_gateway(0));
  for (size_t index = 0; index < kWriteCount; ++index) {
    writes.spawn([&, index]() -> Task<> {
      if (co_await session->write(kGiB - (index + 1) * kMiB, make_block('w', kMiB / kBlockBytes))) ++success_count;
    });
  }
  simulator.run_for(20s);
  EXPECT_EQ(success_count, kWriteCount);
}

TEST_F(TrashSpaceTest, DeletionOnAFullClusterMakesItWritableAndOnlyAWritePurges) {
  ASSERT_TRUE(is_success(write_volume(0, 0, 3 * kEntryBytes)));
  ASSERT_TRUE(has_error(write_volume(3, 0, kGiB), ErrorCode::kNoSpace));
  simulator.run_for(10s);
  ASSERT_EQ(get_status().at("health"), "read_only");
  ASSERT_TRUE(cluster.call_api("DELETE", "/v1/volumes/volume0", {{"force", true}}));
  simulator.run_for(30s);
  const nlohmann::json status = get_status();
  EXPECT_EQ(status.at("health"), "ok") << status;
  EXPECT_EQ(status.at("is_writable"), true);
  EXPECT_THAT(status.at("problems").dump(), testing::HasSubstr("strew trash purge"));
  EXPECT_EQ(list_trash_names(cluster).size(), 1);
  EXPECT_TRUE(is_success(write_volume(1, 0, kEntryBytes)));
  EXPECT_THAT(list_trash_names(cluster), testing::IsEmpty());
}

// The parameter is the snapshot that has the clone. The other one has blocks of its own only if it is the older one.
class ClonedEntryTest : public TrashSpaceTest, public testing::WithParamInterface<std::string> {};

TEST_P(ClonedEntryTest, EntryIsPurgedOnlyIfASnapshotWithoutClonesHasBlocksOfItsOwn) {
  for (const auto& [name, size_bytes] : {std::pair("older", 2 * kEntryBytes), {"newer", kEntryBytes}}) {
    ASSERT_TRUE(is_success(write_volume(0, 0, size_bytes)));
    ASSERT_TRUE(cluster.call_api("POST", "/v1/snapshots/volume0", {{"name", name}}));
  }
  ASSERT_TRUE(cluster.call_api("POST", "/v1/snapshots/volume0/" + GetParam() + "/clones", {{"name", "clone"}}));
  ASSERT_TRUE(cluster.call_api("DELETE", "/v1/volumes/volume0", {{"force", true}}));
  simulator.run_for(2s);
  uint64_t gained_bytes = 0;
  for (uint64_t offset = 0; write_volume(3, offset, kMiB); offset += kMiB) {
    if (list_trash_names(cluster).empty()) gained_bytes += kMiB;
  }
  EXPECT_EQ(gained_bytes > kEntryBytes / 2, GetParam() == "newer") << gained_bytes;
  EXPECT_EQ(list_trash_names(cluster).empty(), GetParam() == "newer");
}

INSTANTIATE_TEST_SUITE_P(Snapshots, ClonedEntryTest, testing::Values("older", "newer"));

TEST_F(TrashSpaceTest, OverwritesThatGcKeepsUpWithPurgeNothing) {
  fill_trash();
  constexpr uint64_t kLiveBytes = 320 * kMiB;
  ASSERT_TRUE(is_success(write_volume(3, 0, kLiveBytes)));
  const auto session = open_session(get_gateway(0), 3).value();
  for (int count = 0; count < 1500; ++count) {
    const uint64_t offset = simulator.get_random().generate_below(kLiveBytes / kBlockBytes - 64) * kBlockBytes;
    ASSERT_TRUE(is_success(get_gateway(0).run(session->write(offset, make_block('g', 64)))));
  }
  EXPECT_EQ(list_trash_names(cluster).size(), 3);
}

TEST_F(TrashSpaceTest, DrainOrWeightThatWouldFillTheOtherDisksIsRefused) {
  // Up to the clients' reserve, 15 disks could still take the data.
  const uint64_t usable_bytes = get_status().at("free_bytes");
  fill_until_free_bytes(usable_bytes / 16 + 16 * kMiB);
  for (const nlohmann::json& change : {nlohmann::json{{"is_draining", true}}, nlohmann::json{{"weight_bytes", kMiB}}}) {
    const Result<nlohmann::json> reply = cluster.call_api("PATCH", "/v1/disks/1", change);
    EXPECT_THAT(reply ? "" : reply.error().message, testing::HasSubstr("add a disk")) << change;
  }
  EXPECT_TRUE(cluster.call_api("PATCH", "/v1/disks/1", {{"weight_bytes", 62 * kMiB}}));
  EXPECT_TRUE(cluster.call_api("PATCH", "/v1/disks/1", {{"weight_bytes", nullptr}}));
}

TEST_F(TrashSpaceTest, RebuildThatDoesNotFitPurgesNothingUntilAStripeLacksThreeFragments) {
  fill_trash();
  fill_until_free_bytes(80 * kMiB);
  erase_nodes({0, 1});
  simulator.run_for(120s);
  ASSERT_GT(count_ranges_short_of_space(), 0);
  EXPECT_EQ(list_trash_names(cluster).size(), 3);
  // A silent disk may return, also after repair has begun to replace it. It fails after 12 s.
  for (const Duration pause : {4s, 11s}) {
    const uint64_t free_bytes = get_status().at("free_bytes");
    cluster.get_node(2).process.pause();
    simulator.run_for(pause);
    cluster.get_node(2).process.resume();
    simulator.run_for(30s);
    EXPECT_EQ(list_trash_names(cluster).size(), 3);
    if (pause == 4s) EXPECT_GE(get_status().at("free_bytes"), free_bytes * 9 / 10);
  }
  erase_nodes({2, 3});
  ASSERT_TRUE(wait_for_event("trash.purged_for_space")) << get_status();
  const auto check_tolerance = [&]() -> Result<> {
    return get_status().at("tolerated_failure_count") >= 2 ? Result<>()
                                                           : make_error(ErrorCode::kBusy, "{}", get_status().dump());
  };
  EXPECT_TRUE(is_success(cluster.wait_until(check_tolerance, 120s)));
}

}  // namespace
}  // namespace strew
