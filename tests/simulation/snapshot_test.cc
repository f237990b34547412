// Snapshots with a fault at a chosen step. harness/snapshot_workload.h covers random ones.
#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

using Role = ClusterMember::Role;

constexpr size_t kBlockCount = 512;
// Every chunk keeps one block in this many when the rest is overwritten.
constexpr size_t kStride = 8;

class SnapshotTest : public SessionFixture {
 protected:
  SnapshotTest() : SessionFixture({.volume_count = 1, .volume_bytes = kBlockCount * kBlockBytes}) {}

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
    ASSIGN_OR_RETURN(const BufferChain pieces, gateway.run(session->read(0, kBlockCount * kBlockBytes)));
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
  // Leaves the snapshot "old" as the only user of most blocks in its chunks, and returns the content of "new".
  std::string write_two_snapshots() {
    EXPECT_TRUE(write_blocks(0, 0, 'a', kBlockCount));
    EXPECT_TRUE(create_snapshot("old"));
    std::string expected;
    for (size_t block = 0; block < kBlockCount; block += kStride) {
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
  EXPECT_EQ(cluster.call_api("GET", "/v1/volumes/volume0").value().at("snapshot_bytes"), 0)
      << "the volume still refers to every chunk";
  ASSERT_TRUE(cluster.call_api("DELETE", "/v1/snapshots/volume0/old"));
  ASSERT_TRUE(wait_for_stored_blocks(kBlockCount));
  EXPECT_EQ(read_volume("volume0"), expected);
  EXPECT_EQ(read_snapshot("new"), expected);
}

TEST_F(SnapshotTest, ChunksOfAClonedSnapshotStayUntilTheCloneIsDeleted) {
  const std::string expected = write_two_snapshots();
  EXPECT_EQ(read_snapshot("new"), expected);
  ASSERT_TRUE(cluster.call_api("DELETE", "/v1/snapshots/volume0/old"));
  simulator.run_for(60s);
  EXPECT_EQ(simulator.get_event_count("snapshot.blocks_compacted"), 0);
  EXPECT_EQ(read_volume("new"), expected);
  ASSERT_TRUE(call_until_success("DELETE", "/v1/volumes/new"));
  EXPECT_TRUE(wait_for_stored_blocks(kBlockCount));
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
  ASSERT_TRUE(wait_for_stored_blocks(kBlockCount + kBlockCount / kStride));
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
