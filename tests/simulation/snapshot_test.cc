// Snapshots with a fault at a chosen step. harness/snapshot_workload.h covers random ones.
#include "protocol/api_methods.h"
#include "tests/simulation/session_fixture.h"
#include "volume/index/volume_root.h"

namespace strew {
namespace {

using Role = ClusterMember::Role;

constexpr size_t kSnapshotBlockCount = 512;
// Every chunk keeps one block in this many when the rest is overwritten.
constexpr size_t kStride = 8;

class SnapshotTest : public SessionFixture {
 protected:
  SnapshotTest() : SessionFixture({.volume_count = 1, .volume_bytes = kSnapshotBlockCount * kBlockBytes}) {}

  Result<> call_until_success(const std::string& method, const std::string& path, const nlohmann::json& body = {}) {
    return cluster.wait_until(
        [&]() -> Result<> {
          const Result<nlohmann::json> reply = cluster.call_api(method, path, body);
          if (reply || has_error(reply, ErrorCode::kAlreadyExists)) return {};
          return std::unexpected(reply.error());
        },
        60s);
  }
  Result<> create_snapshot(const std::string& name) {
    return call_until_success("POST", "/v1/snapshots/volume0", {{"name", name}});
  }
  // Returns the first byte of each block.
  Result<std::string> read_volume(const std::string& name) {
    SimulatedProcess& gateway = get_gateway(1);
    ASSIGN_OR_RETURN(const auto session, gateway.run(providers.at(gateway.name)->open_session(name)));
    return read_session(*session);
  }
  Result<std::string> read_session(Session& session) {
    ASSIGN_OR_RETURN(const BufferChain pieces, get_gateway(1).run(session.read(0, kSnapshotBlockCount * kBlockBytes)));
    const Buffer data = flatten(pieces);
    std::string values;
    for (size_t offset = 0; offset < data.size(); offset += kBlockBytes)
      values += static_cast<char>(data.data()[offset]);
    return values;
  }
  Result<std::string> read_snapshot(const std::string& name) {
    RETURN_IF_ERROR(call_until_success("POST", "/v1/snapshots/volume0/" + name + "/clones", {{"name", name}}));
    return read_volume(name);
  }
  Result<> flatten_volume(const std::string& name) {
    const auto continue_flattening = [&]() -> Result<> {
      ASSIGN_OR_RETURN(const nlohmann::json reply,
                       cluster.call_api("POST", "/v1/volumes/" + name + "/flatten", nlohmann::json::object()));
      if (reply.at("is_complete") == true) return {};
      return make_error(ErrorCode::kTimeout, "{} is not flattened", name);
    };
    return cluster.wait_until(continue_flattening, 60s);
  }
  void restart_second_gateway() {
    crash_gateway(1);
    cluster.start(cluster.get_member(Role::kGateway, 1));
    simulator.run_for(1s);
  }
  // Leaves the snapshot "old" as the only user of most blocks in its chunks, and returns the content of "new".
  std::string write_two_snapshots() {
    EXPECT_TRUE(write_blocks(0, 0, 'a', kSnapshotBlockCount));
    EXPECT_TRUE(create_snapshot("old"));
    std::string expected;
    for (size_t block = 0; block < kSnapshotBlockCount; block += kStride) {
      EXPECT_TRUE(write_blocks(0, block + 1, 'b', kStride - 1));
      expected += 'a' + std::string(kStride - 1, 'b');
    }
    EXPECT_TRUE(create_snapshot("new"));
    return expected;
  }
  Result<> wait_for_stored_blocks(size_t max_count) {
    const auto check_usage = [&]() -> Result<> {
      ASSIGN_OR_RETURN(const nlohmann::json volume, cluster.call_api("GET", "/v1/volumes/volume0"));
      const uint64_t stored_bytes = volume.at("stored_bytes");
      if (stored_bytes > 0 && stored_bytes <= max_count * kBlockBytes) return {};
      return make_error(ErrorCode::kTimeout, "stored_bytes={}", stored_bytes);
    };
    return cluster.wait_until(check_usage, 120s);
  }
};

TEST_F(SnapshotTest, CompactionKeepsOneCopyForTheVolumeAndItsSnapshot) {
  const std::string expected = write_two_snapshots();
  simulator.run_for(30s);
  EXPECT_EQ(cluster.call_api("GET", "/v1/volumes/volume0").value().at("snapshot_bytes"),
            (kSnapshotBlockCount - kSnapshotBlockCount / kStride) * kBlockBytes);
  ASSERT_TRUE(cluster.call_api("DELETE", "/v1/snapshots/volume0/old"));
  ASSERT_TRUE(wait_for_stored_blocks(kSnapshotBlockCount));
  EXPECT_EQ(read_volume("volume0"), expected);
  EXPECT_EQ(read_snapshot("new"), expected);
}

TEST_F(SnapshotTest, OpenExportAndItsBitmapSurviveCompaction) {
  std::string expected = write_two_snapshots();
  ASSERT_TRUE(write_blocks(0, kStride, 'c', 2));
  expected.replace(kStride, 2, "cc");
  ASSERT_TRUE(create_snapshot("newest"));
  SimulatedProcess& gateway = get_gateway(1);
  const auto session = gateway.run(providers.at(gateway.name)->open_session("volume0@newest")).value();
  const auto check_export = [&] {
    EXPECT_EQ(read_session(*session), expected);
    std::string states;
    const auto extents =
        gateway.run(session->get_dirty_extents("new", 0, kSnapshotBlockCount * kBlockBytes, 100)).value();
    for (const auto& extent : extents) states.append(extent.size_bytes / kBlockBytes, extent.is_allocated ? '1' : '0');
    EXPECT_EQ(states, std::string(kSnapshotBlockCount, '0').replace(kStride, 2, "11"));
  };
  check_export();
  ASSERT_TRUE(cluster.call_api("DELETE", "/v1/snapshots/volume0/old"));
  ASSERT_TRUE(wait_for_event("snapshot.compacted"));
  simulator.run_for(30s);
  check_export();
  EXPECT_GT(simulator.get_event_count("snapshot.export_root_changed"), 0);
  EXPECT_FALSE(gateway.run(session->get_dirty_extents("old", 0, kBlockBytes, 1)));
}

TEST_F(SnapshotTest, FlattenedClonesOutliveTheirParentDespiteWritesAndCrashes) {
  const std::string inherited = write_two_snapshots();
  std::map<std::string, std::string> contents;
  // Each clone's owner crashes at another time after the flattening has started, and again after its end.
  for (size_t write_count = 0; write_count < 256; write_count = 2 * write_count + 1) {
    const std::string name = fmt::format("clone{}", write_count);
    std::string& expected = contents[name] = inherited;
    ASSERT_TRUE(call_until_success("POST", "/v1/snapshots/volume0/new/clones", {{"name", name}}));
    if (contents.size() % 3 != 0) {
      ASSERT_TRUE(call_until_success("POST", "/v1/snapshots/" + name, {{"name", "own"}}));
      contents[name + "@own"] = inherited;
    }
    SimulatedProcess& gateway = get_gateway(1);
    auto session = gateway.run(providers.at(gateway.name)->open_session(name)).value();
    wire::ApiRequest request;
    request.set_method("POST");
    request.set_path("/v1/volumes/" + name + "/flatten");
    (void)cluster.get_admin().run(cluster.get_admin_controller().call(kApi, request, 2ms));
    for (size_t index = 0; index < write_count; ++index) {
      const size_t block = index * 37 % kSnapshotBlockCount;
      const bool is_trim = index % 2 == 0;
      ASSERT_TRUE(gateway.run(is_trim ? session->write_zeros(block * kBlockBytes, kBlockBytes)
                                      : session->write(block * kBlockBytes, make_block('c'))));
      expected[block] = is_trim ? '\0' : 'c';
    }
    session.reset();
    restart_second_gateway();
    ASSERT_TRUE(is_success(flatten_volume(name)));
    restart_second_gateway();
  }
  const auto parent = get_gateway(0).run(providers.at(get_gateway(0).name)->open_session("volume0@new")).value();
  ASSERT_TRUE(call_until_success("DELETE", "/v1/volumes/volume0", {{"force", true}, {"permanent", true}}));
  simulator.run_for(120s);
  EXPECT_FALSE(get_gateway(0).run(parent->read(0, kBlockBytes))) << "the parent's chunks are gone";
  restart_second_gateway();
  for (const auto& [name, expected] : contents) EXPECT_EQ(read_volume(name), expected) << name;
}

TEST_F(SnapshotTest, RootOfAFlattenedCloneHasOnlyItsOwnChunks) {
  ASSERT_TRUE(write_blocks(0, 0, 'a'));  // Too few extents for a merge to become due.
  ASSERT_TRUE(create_snapshot("new"));
  ASSERT_TRUE(read_snapshot("new"));
  ASSERT_TRUE(is_success(flatten_volume("new")));
  ASSERT_TRUE(call_until_success("POST", "/v1/snapshots/new", {{"name", "own"}}));
  wire::LocateSnapshotsRequest request;
  request.set_name("new");
  const auto listing = cluster.get_admin().run(cluster.get_admin_controller().call(kLocateSnapshots, request)).value();
  const std::vector<Chunk> chunks = list_root_chunks(decode_root(to_bytes(listing.snapshots(0).root())).value());
  ASSERT_FALSE(chunks.empty());
  for (const Chunk& chunk : chunks) EXPECT_EQ(chunk.id.volume, VolumeId{listing.volume().id()});
}

TEST_F(SnapshotTest, ChunksOfAClonedSnapshotStayUntilTheCloneIsDeleted) {
  const std::string expected = write_two_snapshots();
  EXPECT_EQ(read_snapshot("new"), expected);
  ASSERT_TRUE(cluster.call_api("DELETE", "/v1/snapshots/volume0/old"));
  simulator.run_for(60s);
  EXPECT_EQ(simulator.get_event_count("snapshot.blocks_compacted"), 0);
  EXPECT_EQ(read_volume("new"), expected);
  ASSERT_TRUE(call_until_success("DELETE", "/v1/volumes/new", {{"permanent", true}}));
  EXPECT_TRUE(wait_for_stored_blocks(kSnapshotBlockCount));
}

TEST_F(SnapshotTest, SessionThatTheControllerDidNotSeeEndsWithARollback) {
  ASSERT_TRUE(write_blocks(0, 0, 'a'));
  ASSERT_TRUE(create_snapshot("old"));
  ASSERT_TRUE(write_blocks(0, 0, 'b'));
  const auto session = open_session(get_gateway(1), 0).value();
  partition_from_controllers(get_gateway(1));
  ASSERT_TRUE(call_until_success("POST", "/v1/snapshots/volume0/old/rollback"));
  EXPECT_EQ(read_block(0, 0), 'a');
  simulator.get_network().heal();
  EXPECT_TRUE(has_error(get_gateway(1).run(session->write(0, make_block('c'))), ErrorCode::kSessionEnded));
  EXPECT_EQ(read_block(0, 0), 'a');
}

// The parameters are the role that crashes, and the time from the start of the step.
class SnapshotCrashTest : public SnapshotTest, public testing::WithParamInterface<std::tuple<Role, int>> {
 protected:
  void crash_and_restart_role() {
    simulator.run_for(std::get<1>(GetParam()) * 1ms);
    for (ClusterMember& member : cluster.get_members()) {
      if (member.role != std::get<0>(GetParam())) continue;
      cluster.crash(member, true);
      cluster.start(member);
    }
  }
};

TEST_P(SnapshotCrashTest, CrashDuringCompactionChangesNoContent) {
  const std::string expected = write_two_snapshots();
  ASSERT_TRUE(cluster.call_api("DELETE", "/v1/snapshots/volume0/old"));
  ASSERT_TRUE(wait_for_event("snapshot.blocks_compacted"));
  crash_and_restart_role();
  // A crash between the snapshot's move and the volume's leaves each with a copy of the moved blocks.
  ASSERT_TRUE(wait_for_stored_blocks(kSnapshotBlockCount + kSnapshotBlockCount / kStride));
  EXPECT_EQ(read_volume("volume0"), expected);
  EXPECT_EQ(read_snapshot("new"), expected);
  EXPECT_TRUE(wait_for_health(cluster, "ok"));
  EXPECT_TRUE(verify_chunks(cluster));
}

INSTANTIATE_TEST_SUITE_P(Steps, SnapshotCrashTest,
                         testing::Combine(testing::Values(Role::kGateway, Role::kController),
                                          testing::Values(0, 3, 6, 12, 24)));

}  // namespace
}  // namespace strew
