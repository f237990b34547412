// snapshot_bytes equals the blocks that only snapshots hold, according to a model of each block's versions.
#include <map>
#include <random>
#include <set>

#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

constexpr size_t kModeledBlockCount = 512;

ClusterSettings make_usage_settings() {
  ClusterSettings settings{.volume_count = 1, .volume_bytes = kModeledBlockCount * kBlockBytes};
  settings.gateway.volume.idle_timeout = 5s;
  return settings;
}

class SnapshotUsageTest : public SessionFixture {
 protected:
  // The number of the write that each block has, or 0 for a hole.
  using BlockVersions = std::vector<size_t>;

  SnapshotUsageTest() : SessionFixture(make_usage_settings()) {}

  void SetUp() override {
    SessionFixture::SetUp();
    change_blocks(0, kModeledBlockCount, /*is_trim=*/false);
  }

  void change_blocks(size_t first_block, size_t block_count, bool is_trim) {
    const auto session = open_session(get_gateway(0), 0).value();
    const uint64_t offset = first_block * kBlockBytes;
    ASSERT_TRUE(is_success(get_gateway(0).run(is_trim ? session->write_zeros(offset, block_count * kBlockBytes)
                                                      : session->write(offset, make_block('a', block_count)))));
    std::ranges::fill(std::span(versions).subspan(first_block, block_count), is_trim ? 0 : ++write_count);
  }
  void change_random_blocks() {
    for (size_t count = 0; count < 40; ++count) {
      const size_t first_block = random() % (kModeledBlockCount - 8);
      const size_t block_count = 1 + random() % 8;
      change_blocks(first_block, block_count, /*is_trim=*/random() % 4 == 0);
    }
  }
  void create_snapshot(const std::string& name) {
    ASSERT_TRUE(cluster.call_api("POST", "/v1/snapshots/volume0", {{"name", name}}));
    snapshots[name] = versions;
  }
  void delete_snapshot(const std::string& name) {
    ASSERT_TRUE(cluster.call_api("DELETE", "/v1/snapshots/volume0/" + name));
    snapshots.erase(name);
  }
  void roll_back_volume(const std::string& name) {
    ASSERT_TRUE(cluster.call_api("POST", "/v1/snapshots/volume0/" + name + "/rollback"));
    versions = snapshots.at(name);
  }

  uint64_t compute_expected_bytes() const {
    std::set<std::pair<size_t, size_t>> held_versions;
    for (const auto& [name, snapshot] : snapshots) {
      for (size_t block = 0; block < kModeledBlockCount; ++block) {
        if (snapshot[block] != 0 && snapshot[block] != versions[block]) held_versions.emplace(block, snapshot[block]);
      }
    }
    return held_versions.size() * kBlockBytes;
  }
  uint64_t get_snapshot_bytes() { return cluster.call_api("GET", "/v1/volumes/volume0").value().at("snapshot_bytes"); }
  uint64_t get_snapshot_bytes_when_idle() {
    simulator.run_for(30s);
    return get_snapshot_bytes();
  }

  BlockVersions versions = BlockVersions(kModeledBlockCount);
  std::map<std::string, BlockVersions> snapshots;
  size_t write_count = 0;
  std::mt19937 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is deterministic.
};

TEST_F(SnapshotUsageTest, CountFollowsWritesAndTrimsWithoutAnotherSnapshot) {
  create_snapshot("first");
  EXPECT_EQ(get_snapshot_bytes_when_idle(), 0);
  for (size_t round = 0; round < 6; ++round) {
    if (round == 3) create_snapshot("second");
    change_random_blocks();
    EXPECT_EQ(get_snapshot_bytes_when_idle(), compute_expected_bytes()) << "round " << round;
  }
  delete_snapshot("first");
  EXPECT_EQ(get_snapshot_bytes_when_idle(), compute_expected_bytes());
  delete_snapshot("second");
  EXPECT_EQ(get_snapshot_bytes_when_idle(), 0);
}

// The volume and the remaining snapshot then refer to different blocks of the same chunks.
TEST_F(SnapshotUsageTest, CountIsExactAfterARollbackToASnapshotThatIsThenDeleted) {
  create_snapshot("first");
  change_random_blocks();
  create_snapshot("second");
  roll_back_volume("first");
  EXPECT_EQ(get_snapshot_bytes_when_idle(), compute_expected_bytes());
  delete_snapshot("first");
  for (size_t round = 0; round < 4; ++round) {
    EXPECT_EQ(get_snapshot_bytes_when_idle(), compute_expected_bytes()) << "round " << round;
    change_random_blocks();
  }
}

TEST_F(SnapshotUsageTest, CountNeverDropsDuringATakeover) {
  create_snapshot("first");
  change_random_blocks();
  ASSERT_EQ(get_snapshot_bytes_when_idle(), compute_expected_bytes());
  crash_gateway(0);
  for (size_t count = 0; count < 400; ++count) {
    simulator.run_for(50ms);
    ASSERT_EQ(get_snapshot_bytes(), compute_expected_bytes());
  }
  EXPECT_EQ(cluster.call_api("GET", "/v1/volumes/volume0").value().at("gateway"), "gateway1");
}

}  // namespace
}  // namespace strew
