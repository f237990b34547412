// A full cluster can always be freed by trims and deletions.
#include <gtest/gtest-spi.h>

#include <random>

#include "protocol/node_methods.h"
#include "tests/simulation/session_fixture.h"
#include "volume/gc/victim_selection.h"

namespace strew {
namespace {

constexpr uint64_t kVolumeBytes = 512 * kMiB;  // Twice the usable capacity.
constexpr uint64_t kModeledBytes = 16 * kMiB;
constexpr uint64_t kClientSectorBytes = 512;
constexpr uint64_t kSectorsPerBlock = kBlockBytes / kClientSectorBytes;
constexpr char kUnknownValue = '?';

class FullClusterTest : public SessionFixture {
 protected:
  FullClusterTest()
      : SessionFixture({.machine_count = 12, .gateway_count = 1, .volume_count = 1, .volume_bytes = kVolumeBytes}) {}

  // A value of 0 is a trim.
  Result<> write_sectors(uint64_t first, uint64_t count, char value) {
    ASSIGN_OR_RETURN(const auto session, open_session(get_gateway(0), 0));
    const uint64_t offset = first * kClientSectorBytes;
    const std::string data(count * kClientSectorBytes, value);
    Result<> result = get_gateway(0).run(value == 0 ? session->write_zeros(offset, data.size())
                                                    : session->write(offset, Buffer::copy_from(to_bytes(data))));
    sector_values.replace(first, count, count, result ? value : kUnknownValue);
    return result;
  }

  void expect_content(const std::string& name, const std::string& expected) {
    const auto session = get_gateway(0).run(providers.at(get_gateway(0).name)->open_session(name)).value();
    const Buffer data = flatten(get_gateway(0).run(session->read(0, kModeledBytes)).value());
    for (size_t sector = 0; sector < expected.size(); ++sector) {
      if (expected[sector] == kUnknownValue) continue;
      ASSERT_EQ(data.data()[sector * kClientSectorBytes], expected[sector]) << name << " sector=" << sector;
    }
  }

  void fill_cluster() {
    const auto session = open_session(get_gateway(0), 0).value();
    const Buffer data = make_block('f', kMiB / kBlockBytes);
    for (uint64_t offset = kModeledBytes;; offset += data.size()) {
      const Result<> result = get_gateway(0).run(session->write(offset, data));
      if (result) continue;
      ASSERT_TRUE(has_error(result, ErrorCode::kNoSpace)) << result.error().message;
      return;
    }
  }

  void create_snapshot(const std::string& name) {
    ASSERT_TRUE(cluster.call_api("POST", "/v1/snapshots/volume0", {{"name", name}}));
  }

  uint64_t get_stored_bytes() { return cluster.call_api("GET", "/v1/volumes/volume0").value().at("stored_bytes"); }

  uint64_t get_settled_used_bytes() {
    simulator.run_for(60s);
    return cluster.call_api("GET", "/v1/status").value().at("used_bytes");
  }

  // Leaves the snapshot "old" as the only user of 7 blocks in 8, and the volume with 16 index segments.
  void write_sparse_chunks() {
    ASSERT_TRUE(write_sectors(0, sector_values.size(), 'a'));
    create_snapshot("old");
    write_strided_blocks(1, 8, 7, 0);
  }

  void write_strided_blocks(uint64_t first_block, uint64_t stride, uint64_t block_count, char value) {
    for (uint64_t block = first_block; block < kModeledBytes / kBlockBytes; block += stride) {
      ASSERT_TRUE(write_sectors(block * kSectorsPerBlock, block_count * kSectorsPerBlock, value));
    }
    simulator.run_for(15s);  // The idle volume merges its index.
  }

  std::string sector_values = std::string(kModeledBytes / kClientSectorBytes, '\0');
};

TEST_F(FullClusterTest, DeletionFreesSpaceBesideManySnapshotsThatShareOneIndex) {
  write_sparse_chunks();
  for (uint64_t index = 0; index < 40; ++index) {
    ASSERT_TRUE(write_sectors(index * 8 * kSectorsPerBlock, kSectorsPerBlock, 'b'));
    create_snapshot(fmt::format("daily{}", index));
  }
  const uint64_t used_bytes = get_settled_used_bytes();
  ASSERT_TRUE(cluster.call_api("DELETE", "/v1/snapshots/volume0/old"));
  EXPECT_LT(get_settled_used_bytes(), used_bytes - kModeledBytes);
  expect_content("volume0@daily39", sector_values);
}

TEST_F(FullClusterTest, DeletionFreesSpaceBesideASnapshotWhoseRunsHideItsWholeBase) {
  write_sparse_chunks();
  create_snapshot("sparse");
  const std::string sparse_values = sector_values;
  ASSERT_TRUE(write_sectors(0, sector_values.size(), 0));
  create_snapshot("empty");
  const uint64_t used_bytes = get_settled_used_bytes();
  ASSERT_TRUE(cluster.call_api("DELETE", "/v1/snapshots/volume0/old"));
  EXPECT_LT(get_settled_used_bytes(), used_bytes - kModeledBytes);
  expect_content("volume0@sparse", sparse_values);
  expect_content("volume0@empty", sector_values);
}

TEST_F(FullClusterTest, DeletionFreesSpaceByReplacingDistinctIndexesInSteps) {
  write_sparse_chunks();
  std::map<std::string, std::string> contents;
  for (size_t index = 0; index < 24; ++index) {
    write_strided_blocks(1 + index % 7, 32, 1, 'b');
    create_snapshot(fmt::format("daily{}", index));
    contents[fmt::format("volume0@daily{}", index)] = contents["volume0"] = sector_values;
  }
  fill_cluster();
  const uint64_t used_bytes = get_settled_used_bytes();
  const uint64_t stored_bytes = get_stored_bytes();
  ASSERT_TRUE(cluster.call_api("DELETE", "/v1/snapshots/volume0/old"));
  EXPECT_LT(get_settled_used_bytes(), used_bytes - kModeledBytes / 2);
  EXPECT_LE(get_stored_bytes(), stored_bytes - kModeledBytes / 8 * 7);
  EXPECT_GT(simulator.get_event_count("snapshot.compaction_step_committed"), 0);
  for (const auto& [name, expected] : contents) expect_content(name, expected);
}

TEST_F(FullClusterTest, DeletionFreesSpaceBesideDistinctBasesThatShareSegments) {
  write_sparse_chunks();
  const auto session = open_session(get_gateway(0), 0).value();
  for (size_t index = 0; index < 40; ++index) {
    for (uint64_t block = 2; block < 600; block += 2) {
      ASSERT_TRUE(get_gateway(0).run(session->write(kVolumeBytes - block * kBlockBytes, make_block('b', 1))));
    }
    simulator.run_for(15s);  // The idle volume merges its index.
    create_snapshot(fmt::format("daily{}", index));
  }
  const uint64_t used_bytes = get_settled_used_bytes();
  ASSERT_TRUE(cluster.call_api("DELETE", "/v1/snapshots/volume0/old"));
  EXPECT_LT(get_settled_used_bytes(), used_bytes - kModeledBytes);
  for (size_t index = 0; index < 40; ++index) expect_content(fmt::format("volume0@daily{}", index), sector_values);
}

// The last assertion is a row of docs/known-issues.md, and is expected to fail.
TEST_F(FullClusterTest, CrashInACompactionLeavesOneCopyOfEachBlock) {
  write_sparse_chunks();
  create_snapshot("daily");
  ASSERT_TRUE(cluster.call_api("DELETE", "/v1/snapshots/volume0/old"));
  ASSERT_TRUE(wait_for_event("snapshot.roots_replaced"));
  crash_gateway(0);
  cluster.start_all();
  simulator.run_for(120s);
  for (const char* name : {"volume0", "volume0@daily"}) expect_content(name, sector_values);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(get_stored_bytes(), kModeledBytes / 8), "get_stored_bytes");
}

class RandomFullClusterTest : public FullClusterTest, public testing::WithParamInterface<uint64_t> {
 protected:
  Result<> write_random_sectors(bool is_trim) {
    const uint64_t count = 1 + generator() % (generator() % 4 == 0 ? 600 : 12);
    const uint64_t first = generator() % (sector_values.size() - count);
    return write_sectors(first, count, is_trim ? '\0' : static_cast<char>('b' + generator() % 20));
  }

  uint64_t measure_fragment_bytes() {
    uint64_t size_bytes = 0;
    const nlohmann::json disks = cluster.call_api("GET", "/v1/disks").value();
    for (const nlohmann::json& disk : disks) {
      wire::MeasureRangesRequest request;
      request.set_disk(disk.at("id"));
      request.add_intervals(0);
      request.add_intervals(UINT32_MAX);
      const std::string address = disk.at("address");
      const auto reply = cluster.get_admin().run(cluster.get_admin_rpc().call(kMeasureRanges, address, request));
      size_bytes += reply.value().body.usages().at(0).stored_bytes();
    }
    return size_bytes;
  }

  void restart_gateway_sometimes() {
    if (generator() % 2 == 0) return;
    crash_gateway(0);
    cluster.start_all();
    simulator.run_for(10s);
  }

  // The disk space of one flushed chunk and its index run.
  static uint64_t get_flush_bytes(uint64_t block_count) {
    if (block_count == 0) return 0;
    return (get_footprint(block_count) + get_footprint(1)) * kBlockBytes * kFragmentCount / kDataFragmentCount;
  }

  std::mt19937_64 generator{GetParam()};
};

TEST_P(RandomFullClusterTest, TrimsAndDeletionsLetWritesResume) {
  ASSERT_TRUE(write_sectors(0, sector_values.size(), 'a'));
  for (size_t index = 0; index < 4; ++index) {
    for (size_t count = 0; count < 60; ++count) ASSERT_TRUE(write_random_sectors(generator() % 4 == 0));
    create_snapshot(fmt::format("daily{}", index));
    restart_gateway_sometimes();
  }
  const std::string cloned_values = sector_values;
  ASSERT_TRUE(cluster.call_api("POST", "/v1/snapshots/volume0/daily3/clones", {{"name", "clone"}}));
  fill_cluster();
  restart_gateway_sometimes();
  ASSERT_TRUE(is_success(write_random_sectors(true)));
  {
    // Each of these stores a block and frees nothing, so they may be refused in the end.
    const auto session = open_session(get_gateway(0), 0).value();
    for (uint64_t offset = kModeledBytes; offset < 128 * kMiB; offset += kBlockBytes) {
      const uint64_t block = generator() % (112 * kMiB / kBlockBytes);
      if (!get_gateway(0).run(session->write_zeros(kModeledBytes + block * kBlockBytes, kClientSectorBytes))) break;
    }
  }
  restart_gateway_sometimes();
  for (size_t index = 0; index < 3; ++index) {
    const uint64_t used_bytes = get_settled_used_bytes();
    const uint64_t stored_bytes = get_stored_bytes();
    const uint64_t flushed_count = simulator.get_event_count("flush.blocks_written");
    const uint64_t batch_count = simulator.get_event_count("journal.batch_sealed");
    const uint64_t fragment_bytes = measure_fragment_bytes();
    ASSERT_TRUE(cluster.call_api("DELETE", fmt::format("/v1/snapshots/volume0/daily{}", index)));
    const uint64_t new_used_bytes = get_settled_used_bytes();
    // Earlier writes stay in the journal while the cluster is full, so the deletion may let their flush run.
    const uint64_t flush_bytes = get_flush_bytes(simulator.get_event_count("flush.blocks_written") - flushed_count);
    EXPECT_LE(measure_fragment_bytes() - flush_bytes, fragment_bytes);
    // Merges of short chunks go on meanwhile, and each of their batches takes a sector on 12 disks.
    const uint64_t appended_bytes =
        (simulator.get_event_count("journal.batch_sealed") - batch_count) * kFragmentCount * kBlockBytes;
    EXPECT_LE(new_used_bytes - flush_bytes - appended_bytes, used_bytes);
    EXPECT_LE(get_stored_bytes(), stored_bytes);
  }
  const auto session = open_session(get_gateway(0), 0).value();
  ASSERT_TRUE(is_success(get_gateway(0).run(session->write_zeros(kModeledBytes + kClientSectorBytes, 64 * kMiB))));
  EXPECT_TRUE(is_success(write_random_sectors(false)));
  expect_content("volume0", sector_values);
  expect_content("clone", cloned_values);
}

INSTANTIATE_TEST_SUITE_P(, RandomFullClusterTest, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace strew
