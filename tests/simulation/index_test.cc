// A volume's index in a whole cluster.
#include "protocol/gateway_methods.h"
#include "tests/simulation/session_fixture.h"
#include "tests/unit/volume/version_1_base.h"

namespace strew {
namespace {

class IndexTest : public SessionFixture {
 protected:
  IndexTest() : SessionFixture({.machine_count = 12, .gateway_count = 2, .volume_count = 1}) {}

  // Returns the first byte of each block.
  Result<std::string> read_values(const std::string& name, size_t block_count) {
    SimulatedProcess& gateway = get_gateway(0);
    ASSIGN_OR_RETURN(const auto session, gateway.run(providers.at(gateway.name)->open_session(name)));
    ASSIGN_OR_RETURN(const BufferChain pieces, gateway.run(session->read(0, block_count * kBlockBytes)));
    const Buffer data = flatten(pieces);
    std::string values(block_count, 0);
    for (size_t block = 0; block < block_count; ++block)
      values[block] = static_cast<char>(data.data()[block * kBlockBytes]);
    return values;
  }

  // Makes an extent of each of 128 blocks, and waits until those are in the base.
  void write_fragmented(uint64_t first_block, char value, std::string& expected) {
    ASSERT_TRUE(write_blocks(0, first_block, value, 128));
    expected.replace(first_block, 128, 128, value);
    const std::unique_ptr<Session> session = open_session(get_gateway(0), 0).value();
    for (uint64_t block = first_block; block < first_block + 128; block += 2) {
      ASSERT_TRUE(get_gateway(0).run(session->write_zeros(block * kBlockBytes, kBlockBytes)));
      expected[block] = 0;
    }
    simulator.run_for(1s);
  }

  void restart_gateway() {
    crash_gateway(0);
    cluster.start_all();
    simulator.run_for(10s);
  }

  void expect_exactly_the_referenced_chunks() {
    EXPECT_TRUE(is_success(cluster.wait_until([&] { return check_no_leaked_space(cluster); }, 120s)));
    EXPECT_TRUE(is_success(verify_chunks(cluster)));
  }
};

TEST_F(IndexTest, AllocationQueryVisitsOnlyTheExtentsOfItsReply) {
  const std::unique_ptr<Session> local = open_session(get_gateway(0), 0).value();
  for (uint64_t block = 0; block < 40; block += 2) ASSERT_TRUE(write_blocks(0, block, 'a'));
  const std::unique_ptr<Session> remote = open_session(get_gateway(1), 0).value();
  EXPECT_EQ(get_gateway(0).run(local->get_allocation(0, 40 * kBlockBytes, 1)).value().size(), 1);
  EXPECT_EQ(get_gateway(1).run(remote->get_allocation(0, 40 * kBlockBytes, 3)).value().size(), 3);
  EXPECT_EQ(simulator.get_event_count("volume.allocation_sources_visited"), 4);
  EXPECT_EQ(get_gateway(0).run(local->get_allocation(0, 40 * kBlockBytes, 100)).value().size(), 40);
}

TEST_F(IndexTest, SegmentsThatAVolumeAndItsSnapshotsShareLiveUntilTheLastReferenceEnds) {
  std::string expected(1024, 0);
  for (uint64_t block = 0; block < 1024; block += 128) write_fragmented(block, 'a', expected);
  ASSERT_TRUE(cluster.call_api("POST", "/v1/snapshots/volume0", {{"name", "first"}}));
  const uint64_t kept_count = simulator.get_event_count("index.segments_kept");
  write_fragmented(128, 'b', expected);
  ASSERT_GT(simulator.get_event_count("index.segments_kept"), kept_count + 8);
  ASSERT_TRUE(cluster.call_api("POST", "/v1/snapshots/volume0", {{"name", "second"}}));
  const std::string second = expected;
  write_fragmented(512, 'c', expected);
  ASSERT_TRUE(cluster.call_api("DELETE", "/v1/snapshots/volume0/first"));
  expect_exactly_the_referenced_chunks();
  restart_gateway();
  ASSERT_TRUE(cluster.call_api("POST", "/v1/snapshots/volume0/second/clones", {{"name", "clone"}}));
  EXPECT_EQ(read_values("clone", 1024), second);
  simulator.run_for(5s);
  ASSERT_TRUE(cluster.call_api("DELETE", "/v1/volumes/clone", {{"force", true}, {"permanent", true}}));
  ASSERT_TRUE(cluster.call_api("DELETE", "/v1/snapshots/volume0/second"));
  simulator.run_for(30s);
  restart_gateway();
  EXPECT_EQ(read_values("volume0", 1024), expected);
  expect_exactly_the_referenced_chunks();
}

TEST_F(IndexTest, RunsDoNotAccumulateOverGenerationsOfClones) {
  std::string name = "volume0";
  for (size_t generation = 0; generation < 40; ++generation) {
    const auto session = get_gateway(0).run(providers.at(get_gateway(0).name)->open_session(name)).value();
    ASSERT_TRUE(get_gateway(0).run(session->write(generation * kBlockBytes, make_block('a'))));
    const std::string path = "/v1/snapshots/" + std::exchange(name, fmt::format("clone{}", generation));
    ASSERT_TRUE(cluster.call_api("POST", path, {{"name", "parent"}}));
    ASSERT_TRUE(cluster.call_api("POST", path + "/parent/clones", {{"name", name}}));
  }
  simulator.run_for(10s);
  const uint64_t loaded_count = simulator.get_event_count("checkpoint.runs_loaded");
  EXPECT_EQ(read_values(name, 40), std::string(40, 'a'));
  EXPECT_LE(simulator.get_event_count("checkpoint.runs_loaded") - loaded_count, 16);
}

// A nearly full cluster, so that GC is running whenever a merge ends.
class GcDuringMergeTest : public SessionFixture {
 protected:
  static constexpr uint64_t kBlockCount = 32768;

  GcDuringMergeTest() : SessionFixture(make_settings()) {}

  static ClusterSettings make_settings() {
    ClusterSettings settings{.machine_count = 12,
                             .disk_bytes = 26 * kMiB,
                             .gateway_count = 1,
                             .volume_count = 1,
                             .volume_bytes = kBlockCount * kBlockBytes};
    settings.gateway.volume.index_page_extents = 512;
    settings.gateway.volume.index_segment_extents = 8192;
    return settings;
  }
};

TEST_F(GcDuringMergeTest, ResumedPassMovesNoOverwrittenBlock) {
  SimulatedProcess& gateway = get_gateway(0);
  const std::unique_ptr<Session> session = open_session(gateway, 0).value();
  std::string expected(kBlockCount, 'a');
  for (uint64_t block = 0; block < kBlockCount; block += 1024) {
    ASSERT_TRUE(gateway.run(session->write(block * kBlockBytes, make_block('a', 1024))));
  }
  constexpr uint64_t kWriterCount = 32;
  TaskScope writers(gateway);
  for (uint64_t writer = 0; writer < kWriterCount; ++writer) {
    writers.spawn([&, writer]() -> Task<> {
      for (size_t count = 0; count < kBlockCount / kWriterCount / 4; ++count) {
        const uint64_t block = gateway.generate_random() % kBlockCount / kWriterCount * kWriterCount + writer;
        co_await sleep_for(10ms);  // GC follows the writes, so a pass can then outlast a whole merge.
        // A trim changes the index at once, and a write only with its flush.
        expected[block] = count % 3 == 0 ? 0 : 'b';
        EXPECT_TRUE(co_await (count % 3 == 0 ? session->write_zeros(block * kBlockBytes, kBlockBytes)
                                             : session->write(block * kBlockBytes, make_block('b'))));
      }
    });
  }
  gateway.run(writers.join());
  EXPECT_GT(simulator.get_event_count("gc.pass_resumed"), 2);
  EXPECT_GT(simulator.get_event_count("gc.victim_deleted_early"), 5);
  for (uint64_t first = 0; first < kBlockCount; first += 1024) {
    const Buffer data = flatten(gateway.run(session->read(first * kBlockBytes, 1024 * kBlockBytes)).value());
    for (uint64_t offset = 0; offset < 1024; ++offset) {
      ASSERT_EQ(data.data()[offset * kBlockBytes], expected[first + offset]) << "block=" << first + offset;
    }
  }
}

// The parameter is the time from the start of the migration to a crash.
class IndexMigrationTest : public IndexTest, public testing::WithParamInterface<int> {
 protected:
  // The volume's own writes store the data chunk and the bytes of the base. A release then replaces its root.
  void store_version_1_root(std::string& expected) {
    ASSERT_TRUE(write_blocks(0, 0, 'a', 128));
    const Chunk data_chunk = find_newest_chunk();
    std::vector<Extent> extents;
    for (uint32_t offset = 0; offset < 128; ++offset) {
      const uint64_t block = uint64_t{2} * offset;
      extents.push_back({{block, block + 1}, Extent::Kind::kStored, data_chunk, offset});
      expected[block] = 'a';
    }
    std::unique_ptr<Session> session = open_session(get_gateway(0), 0).value();
    const auto write_chunk = [&](BufferChain data) -> Task<Result<Chunk>> {
      data.resize(128, make_block(0));
      CO_RETURN_IF_ERROR(co_await session->write(kMiB, flatten(data)));
      co_return Chunk();
    };
    wire::VolumeRoot root;
    root.set_format_version(1);
    *root.mutable_base() = get_gateway(0).run(write_version_1_base(extents, 128, write_chunk)).value();
    *root.mutable_base()->mutable_chunks(0) = to_wire(find_newest_chunk());
    session.reset();
    simulator.run_for(100ms);
    const wire::VolumeRecord volume = locate_volume(0);
    crash_gateway(0);
    wire::MoveVolumesRequest request;
    request.set_caller_journal(volume.journal());
    wire::MoveVolumesRequest::Move& move = *request.add_moves();
    move.set_volume(volume.id());
    move.set_from_journal(volume.journal());
    move.set_from_epoch(volume.epoch());
    move.set_root(root.SerializeAsString());
    ASSERT_TRUE(cluster.get_admin().run(cluster.get_admin_controller().call(kMoveVolumes, request)));
    cluster.start_all();
    simulator.run_for(500ms);
  }

  Chunk find_newest_chunk() {
    wire::LocateVolumeRequest location;
    location.set_name("volume0");
    const auto owner = cluster.get_admin().run(cluster.get_admin_controller().call(kLocateVolume, location)).value();
    wire::ListChunksRequest request;
    request.set_volume(owner.volume().id());
    const auto reply =
        cluster.get_admin().run(cluster.get_admin_rpc().call(kListChunks, owner.serving_address(), request)).value();
    return from_wire(*reply.body.chunks().rbegin()).value();
  }
};

TEST_P(IndexMigrationTest, Version1BaseMigratesUnderWritesThroughACrash) {
  std::string expected(256, 0);
  store_version_1_root(expected);
  ASSERT_EQ(simulator.get_event_count("checkpoint.run_written"), 0);
  size_t next_block = 0;
  get_gateway(0).spawn([&]() -> Task<> {
    const auto session = (co_await providers.at(get_gateway(0).name)->open_session("volume0")).value();
    for (; co_await session->write(next_block * kBlockBytes, make_block('b')); next_block = (next_block + 7) % 210) {
      expected[next_block] = 'b';
    }
  });
  ASSERT_TRUE(wait_for_event("checkpoint.run_written"));
  simulator.run_for(GetParam() * 1ms);
  restart_gateway();
  // The crash has left the outcome of this write open.
  ASSERT_TRUE(write_blocks(0, next_block, 'b'));
  expected[next_block] = 'b';
  simulator.run_for(10s);
  const uint64_t migration_count = simulator.get_event_count("index.migrated");
  expect_exactly_the_referenced_chunks();
  restart_gateway();
  EXPECT_EQ(read_values("volume0", 256), expected);
  simulator.run_for(1s);
  EXPECT_EQ(simulator.get_event_count("index.migrated"), migration_count);
}

INSTANTIATE_TEST_SUITE_P(CrashDelayMs, IndexMigrationTest, testing::Range(0, 12));

}  // namespace
}  // namespace strew
