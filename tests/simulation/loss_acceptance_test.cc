// An acceptance gives up only the blocks that were listed, and restores the redundancy of all others.
#include <gmock/gmock.h>

#include "chunk/cluster_view.h"
#include "tests/simulation/harness/metadata_loss.h"
#include "tests/simulation/loss_fixture.h"

namespace strew {
namespace {

using testing::HasSubstr;

class LossAcceptanceTest : public LossTest {
 protected:
  Result<std::unique_ptr<Session>> open_volume(const std::string& name) {
    return get_gateway(0).run(providers.at(get_gateway(0).name)->open_session(name));
  }

  // Returns the first byte of every eighth block, which is one per fragment of a chunk of 64 blocks.
  std::string read_fragment_values(const std::string& name) {
    const std::unique_ptr<Session> session = open_volume(name).value();
    std::string values;
    for (uint64_t block = 0; block < 64; block += 8) {
      const Result<BufferChain> data = get_gateway(0).run(session->read(block * kBlockBytes, kBlockBytes));
      values += data ? static_cast<char>(flatten(*data).data()[0]) : kError;
    }
    return values;
  }

  void create_snapshot() {
    ASSERT_TRUE(cluster.call_api("POST", "/v1/snapshots/volume0", {{"name", "golden"}}));
    simulator.run_for(1s);
  }

  void create_clone(const std::string& name) {
    ASSERT_TRUE(cluster.call_api("POST", "/v1/snapshots/volume0/golden/clones", {{"name", name}}));
  }

  void accept_all_losses() {
    ASSERT_TRUE(cluster.call_api("DELETE", "/v1/losses"));
    simulator.run_for(10s);
  }

  void crash_holder(const ChunkId& chunk, size_t fragment_index) {
    ClusterView view(cluster.get_admin(), cluster.get_admin_rpc(), cluster.get_admin_controller());
    ASSERT_TRUE(cluster.get_admin().run(view.refresh()));
    const DiskId disk = view.get_map().find_range(chunk.position)->layout[fragment_index];
    cluster.crash(
        cluster.find_member(get_process_name(cluster.call_api("GET", fmt::format("/v1/disks/{}", disk)).value())));
  }

  std::vector<ChunkId> list_written_chunks(bool has_data) const {
    std::vector<ChunkId> ids;
    for (const auto& [id, fragments] : corruptor.get_chunks()) {
      if ((corruptor.decrypt_fragment(id, 0).data()[0] >= 'a') == has_data) ids.push_back(id);
    }
    return ids;
  }
};

TEST_F(LossAcceptanceTest, ProvenLossIsListedAndAcceptedWithoutTheBlocksOfASilentDisk) {
  ASSERT_TRUE(write_blocks(0, 0, 'a', 64));
  simulator.run_for(30s);
  corrupt_chunks(true);
  crash_holder(list_written_chunks(true).front(), 6);
  ASSERT_EQ(read_value(1), kError);
  ASSERT_EQ(wait_for_loss()["lost_bytes"], 5 * 8 * kBlockBytes);
  accept_loss();
  simulator.run_for(60s);
  EXPECT_EQ(wait_for_loss()["unavailable_bytes"], 8 * kBlockBytes);
  EXPECT_THAT(get_problems(), HasSubstr("without redundancy"));
  cluster.start_all();
  expect_full_recovery();
  EXPECT_EQ(read_fragment_values("volume0"), "!!!!!aaa");
}

// The first 4 fragments of a chunk are corrupt, and the disk of the fifth is silent, so no block is proven lost.
class UnavailableBlocksTest : public LossAcceptanceTest {
 protected:
  void SetUp() override {
    LossAcceptanceTest::SetUp();
    ASSERT_TRUE(write_blocks(0, 0, 'a', 64));
    create_snapshot();
    simulator.run_for(30s);
    chunk = list_written_chunks(true).front();
    crash_holder(chunk, 4);
    simulator.run_for(5s);
    corrupt_chunks(true, 0b1111);
    report_corruption(chunk);
  }

  ChunkId chunk;
};

nlohmann::json make_block_range(uint64_t first_block, uint64_t block_count) {
  return {{"offset", first_block * kBlockBytes}, {"size_bytes", block_count * kBlockBytes}};
}

TEST_F(UnavailableBlocksTest, AreListedAndSurviveAnAcceptance) {
  const nlohmann::json loss = wait_for_loss();
  ASSERT_FALSE(loss.empty());
  EXPECT_EQ(loss.at("lost_bytes"), 0);
  EXPECT_EQ(loss.at("unavailable_bytes"), 5 * 8 * kBlockBytes);
  EXPECT_EQ(loss.at("unavailable_ranges"), nlohmann::json::array({make_block_range(0, 5 * 8)}));
  EXPECT_EQ(loss.at("unavailable_snapshots"), nlohmann::json::array({"golden"}));
  EXPECT_THAT(get_problems(), HasSubstr("volume0 has 163840 unavailable bytes"));
  EXPECT_TRUE(cluster.call_api("DELETE", "/v1/losses").value().at("accepted").empty());
  simulator.run_for(60s);
  EXPECT_EQ(wait_for_loss(), loss);
  cluster.start_all();
  expect_full_recovery();
  EXPECT_TRUE(cluster.call_api("GET", "/v1/losses").value().empty());
  EXPECT_EQ(read_fragment_values("volume0"), "aaaaaaaa");
}

TEST_F(UnavailableBlocksTest, AreListedAsLostAfterTheRemovalOfTheirDisk) {
  ASSERT_EQ(wait_for_loss()["unavailable_bytes"], 5 * 8 * kBlockBytes);
  accept_loss();
  remove_failed_disks();
  simulator.run_for(40s);
  const nlohmann::json loss = wait_for_loss();
  EXPECT_EQ(loss.at("ranges"), nlohmann::json::array({make_block_range(0, 5 * 8)}));
  EXPECT_EQ(loss.at("lost_chunk_count"), 1);
  EXPECT_EQ(loss.at("snapshots"), nlohmann::json::array({"golden"}));
  EXPECT_EQ(loss.at("unavailable_bytes"), 0);
  EXPECT_TRUE(loss.at("unavailable_snapshots").empty());
}

TEST_F(UnavailableBlocksTest, LeaveTheListWhenTheyAreOverwritten) {
  ASSERT_EQ(wait_for_loss()["unavailable_bytes"], 5 * 8 * kBlockBytes);
  ASSERT_TRUE(write_blocks(0, 8, 'b', 4));
  simulator.run_for(40s);
  EXPECT_EQ(wait_for_loss()["unavailable_ranges"],
            nlohmann::json::array({make_block_range(0, 8), make_block_range(12, 28)}));
}

// Every second one of 1,024 blocks is stored, in chunks of 128 blocks.
class ManyRangesTest : public LossAcceptanceTest {
 protected:
  void SetUp() override {
    LossAcceptanceTest::SetUp();
    ASSERT_TRUE(write_blocks(0, 0, 'a', 1024));
    create_snapshot();  // It keeps GC from moving the blocks.
    const std::unique_ptr<Session> session = open_volume("volume0").value();
    for (uint64_t block = 1; block < 1024; block += 2) {
      ASSERT_TRUE(get_gateway(0).run(session->write_zeros(block * kBlockBytes, kBlockBytes)));
      if (block % 128 < 80) expected_ranges.push_back(make_block_range(block - 1, 1));
    }
    simulator.run_for(30s);
  }

  void expect_complete_list(const std::string& field) {
    const nlohmann::json loss = wait_for_loss();
    ASSERT_EQ(loss.value("truncated_fields", nlohmann::json()), nlohmann::json::array({field}));
    nlohmann::json ranges = loss.at(field);
    const uint64_t first_offset = ranges.back().at("offset").get<uint64_t>() + kBlockBytes;
    const nlohmann::json query{{"field", field}, {"first_offset", std::to_string(first_offset)}};
    const nlohmann::json page = cluster.call_api("GET", "/v1/losses/volume0", query).value();
    EXPECT_EQ(page.at("has_more"), false);
    for (const nlohmann::json& range : page.at("ranges")) ranges.push_back(range);
    EXPECT_EQ(ranges, expected_ranges);
  }

  nlohmann::json expected_ranges;
};

TEST_F(ManyRangesTest, LostRangesAreListedCompletelyAlsoByALaterOwner) {
  corrupt_chunks(true);
  for (const ChunkId& chunk : list_written_chunks(true)) report_corruption(chunk);
  simulator.run_for(60s);
  expect_complete_list("ranges");
  restart_gateway();
  simulator.run_for(10s);
  expect_complete_list("ranges");
}

TEST_F(ManyRangesTest, QueryNamesAGatewayThatHasNotReportedSinceTheRecovery) {
  corrupt_chunks(true);
  for (const ChunkId& chunk : list_written_chunks(true)) report_corruption(chunk);
  simulator.run_for(60s);
  expect_complete_list("ranges");
  for (ClusterMember& member : cluster.get_members()) cluster.crash(member);
  simulator.get_network().reset_connections(cluster.get_admin());  // Its requests are not retried.
  simulator.run_for(10ms);
  cluster.get_metadata().restore_snapshot({});
  for (const auto role : {ClusterMember::Role::kController, ClusterMember::Role::kNode}) {
    for (ClusterMember& member : cluster.list_members(role)) cluster.start(member);
  }
  ASSERT_TRUE(is_success(cluster.get_admin().run(run_recover_command(cluster, 30s))));
  const Result<nlohmann::json> page = cluster.call_api("GET", "/v1/losses/volume0");
  ASSERT_FALSE(page);
  EXPECT_THAT(page.error().message, HasSubstr("its gateway has not reported since the recovery"));
}

TEST_F(ManyRangesTest, InvalidQueryIsRefused) {
  for (const char* name : {"field", "first_offset"}) {
    EXPECT_TRUE(has_error(cluster.call_api("GET", "/v1/losses/volume0", {{name, ""}}), ErrorCode::kInvalidArgument));
  }
  EXPECT_TRUE(has_error(cluster.call_api("GET", "/v1/losses/volume0"), ErrorCode::kNotFound));
}

// The volume and its snapshot golden have lost the first 40 of 64 blocks, and that is accepted.
class DamagedSnapshotTest : public LossAcceptanceTest {
 protected:
  void SetUp() override {
    LossAcceptanceTest::SetUp();
    ASSERT_TRUE(write_blocks(0, 0, 'a', 64));
    create_snapshot();
    simulator.run_for(30s);
    corrupt_chunks(true);
    ASSERT_EQ(read_value(1), kError);
    ASSERT_EQ(wait_for_loss()["snapshots"], nlohmann::json::array({"golden"}));
    accept_loss();
    expect_full_recovery();
  }

  bool create_and_check_snapshot(const std::string& name) {
    EXPECT_TRUE(cluster.call_api("POST", "/v1/snapshots/volume0", {{"name", name}}));
    simulator.run_for(5s);
    return cluster.call_api("GET", "/v1/snapshots/volume0/" + name).value().at("is_damaged");
  }

  Result<nlohmann::json> roll_back(const std::string& name, bool force = false) {
    return cluster.call_api("POST", fmt::format("/v1/snapshots/volume0/{}/rollback", name), {{"force", force}});
  }
};

TEST_F(DamagedSnapshotTest, RollbackIsRefusedAfterTheVolumeIsRestored) {
  EXPECT_TRUE(create_and_check_snapshot("marked"));
  ASSERT_TRUE(write_blocks(0, 0, 'b', 64));
  EXPECT_FALSE(create_and_check_snapshot("restored"));
  restart_gateway();
  for (const char* name : {"golden", "marked"}) {
    const Result<nlohmann::json> reply = roll_back(name);
    ASSERT_FALSE(reply);
    EXPECT_THAT(reply.error().message, HasSubstr("has lost blocks"));
  }
  EXPECT_EQ(read_fragment_values("volume0"), "bbbbbbbb");

  ASSERT_TRUE(cluster.call_api("DELETE", "/v1/snapshots/volume0/marked"));
  EXPECT_FALSE(create_and_check_snapshot("marked"));
  ASSERT_TRUE(roll_back("restored", true));
  EXPECT_TRUE(wait_for_loss().empty());
  expect_full_recovery();
}

TEST_F(DamagedSnapshotTest, ForcedRollbackIsListedAsALoss) {
  ASSERT_TRUE(write_blocks(0, 0, 'b', 64));
  ASSERT_TRUE(roll_back("golden", true));
  EXPECT_EQ(wait_for_loss()["ranges"], nlohmann::json::array({make_block_range(0, 5 * 8)}));
  accept_loss();
  expect_full_recovery();
}

TEST_F(DamagedSnapshotTest, CloneIsListedAsALoss) {
  create_clone("clone");
  nlohmann::json loss = wait_for_loss();
  EXPECT_EQ(loss["volume"], "clone");
  EXPECT_EQ(loss["ranges"], nlohmann::json::array({make_block_range(0, 5 * 8)}));
}

TEST_F(LossAcceptanceTest, OnlySnapshotsAndClonesWithALostWriteAreListed) {
  ASSERT_TRUE(write_blocks(0, 0, 'a', 64));
  ASSERT_TRUE(cluster.call_api("POST", "/v1/snapshots/volume0", {{"name", "intact"}}));
  ASSERT_TRUE(write_blocks(0, 8, 'b'));
  ASSERT_TRUE(write_blocks(0, 200, 'c'));
  corrupt_batches(RecordType::kData, {8, 9});
  restart_gateway();
  ASSERT_EQ(wait_for_loss()["has_lost_writes"], true);
  create_snapshot();
  create_clone("clone");
  ASSERT_TRUE(cluster.call_api("POST", "/v1/snapshots/volume0/intact/clones", {{"name", "intact-clone"}}));
  ASSERT_EQ(read_fragment_values("clone"), "a!aaaaaa");
  ASSERT_EQ(read_fragment_values("intact-clone"), "aaaaaaaa");
  simulator.run_for(35s);
  const nlohmann::json losses = cluster.call_api("GET", "/v1/losses").value();
  ASSERT_EQ(losses.size(), 2) << losses;
  EXPECT_EQ(losses[0].at("snapshots"), nlohmann::json::array({"golden"}));
  EXPECT_EQ(losses[1].at("volume"), "clone");
  EXPECT_EQ(losses[1].at("lost_bytes"), kBlockBytes);
  accept_all_losses();
  expect_full_recovery();
}

TEST_F(LossAcceptanceTest, ListedLossStaysWhenADiskThatProvedItFallsSilent) {
  ASSERT_TRUE(write_blocks(0, 0, 'a', 64));
  simulator.run_for(30s);
  corrupt_chunks(true);
  ASSERT_EQ(read_value(1), kError);
  const nlohmann::json loss = wait_for_loss();
  ASSERT_EQ(loss["lost_bytes"], 5 * 8 * kBlockBytes);
  crash_holder(list_written_chunks(true).front(), 0);
  simulator.run_for(120s);
  EXPECT_EQ(wait_for_loss(), loss);
}

TEST_F(LossAcceptanceTest, AcceptanceWithoutDamageEntriesCoversNoBlock) {
  ASSERT_TRUE(write_blocks(0, 0, 'a', 64));
  create_snapshot();
  corrupt_chunks(true, 0b1111'0000'0001);
  ASSERT_EQ(read_value(1), kError);
  ASSERT_EQ(wait_for_loss()["lost_bytes"], 8 * kBlockBytes);
  simulator.run_for(5s);
  // The record gets the form that an earlier release stored.
  const wire::VolumeRecord record = locate_volume(0);
  wire::ReportLossRequest request;
  request.set_volume(record.id());
  request.set_journal(record.journal());
  request.set_epoch(record.epoch());
  request.set_revision(record.loss().revision());
  (*request.mutable_report() = record.loss().report()).clear_damage();
  crash_gateway(0);
  ASSERT_TRUE(cluster.get_admin().run(cluster.get_admin_controller().call(kReportLoss, request)));
  accept_loss();
  corrupt_chunks(true, 0b10);
  cluster.start_all();
  ASSERT_EQ(wait_for_loss()["lost_bytes"], 2 * 8 * kBlockBytes);
  accept_loss();
  expect_full_recovery();
  EXPECT_EQ(read_fragment_values("volume0"), "!!aaaaaa");
}

TEST_F(LossAcceptanceTest, CloneKeepsTheChunksThatOnlyTheLostIndexOfItsSnapshotLists) {
  ASSERT_TRUE(write_blocks(0, 0, 'a', 64));
  merge_index();
  create_snapshot();
  const std::vector<ChunkId> index_chunks = list_written_chunks(false);
  create_clone("clone");
  std::unique_ptr<Session> session = open_volume("clone").value();
  for (uint64_t block = 0; block < 200; block += 2) {
    ASSERT_TRUE(get_gateway(0).run(session->write_zeros((block + 1) * kBlockBytes, kBlockBytes)));
  }
  session.reset();
  ASSERT_TRUE(write_blocks(0, 0, 'b', 64));
  simulator.run_for(60s);
  ASSERT_GT(simulator.get_event_count("checkpoint.merged"), 1);
  // The clone's merge has replaced the base that it inherited, and so only the snapshot is damaged.
  for (const ChunkId& id : index_chunks) corruptor.corrupt_chunk(id, FragmentSet().set());
  restart_gateway();
  ASSERT_EQ(wait_for_loss()["snapshots"], nlohmann::json::array({"golden"}));
  ASSERT_EQ(read_fragment_values("clone"), "aaaaaaaa");
  accept_loss();
  restart_gateway();
  simulator.run_for(120s);
  EXPECT_EQ(read_fragment_values("clone"), "aaaaaaaa");

  ASSERT_TRUE(cluster.call_api("DELETE", "/v1/volumes/clone", {{"force", true}, {"permanent", true}}));
  expect_full_recovery();
}

TEST_F(LossAcceptanceTest, RemainingBlocksOfTheVolumeAndItsSnapshotRegainTheirRedundancy) {
  ASSERT_TRUE(write_blocks(0, 0, 'a', 64));
  create_snapshot();
  const ChunkId id = list_written_chunks(true).front();
  corrupt_chunks(true);
  ASSERT_EQ(read_fragment_values("volume0"), "!!!!!aaa");
  ASSERT_FALSE(wait_for_loss().empty());
  accept_loss();
  expect_full_recovery();
  corruptor.corrupt_chunk(id, FragmentSet().set(5));
  EXPECT_EQ(read_fragment_values("volume0"), "!!!!!aaa");
  create_clone("clone");
  EXPECT_EQ(read_fragment_values("clone"), "!!!!!aaa");
}

TEST_F(LossAcceptanceTest, CloneAndItsSnapshotAreFlattenedAfterTheAcceptance) {
  ASSERT_TRUE(write_blocks(0, 0, 'a', 64));
  create_snapshot();
  create_clone("clone");
  ASSERT_TRUE(cluster.call_api("POST", "/v1/snapshots/clone", {{"name", "nightly"}}));
  corrupt_chunks(true);
  ASSERT_EQ(read_fragment_values("clone"), "!!!!!aaa");
  simulator.run_for(30s);
  accept_all_losses();
  const auto flatten_clone = [&]() -> Result<> {
    ASSIGN_OR_RETURN(const nlohmann::json reply,
                     cluster.call_api("POST", "/v1/volumes/clone/flatten", nlohmann::json::object()));
    if (reply.at("is_complete") == true) return {};
    return make_error(ErrorCode::kTimeout, "the clone is not flattened");
  };
  ASSERT_TRUE(is_success(cluster.wait_until(flatten_clone, 60s)));
  expect_full_recovery();
  EXPECT_EQ(read_fragment_values("clone"), "!!!!!aaa");
}

TEST_F(LossAcceptanceTest, ChunkOfAClonedSnapshotKeepsHealthDegradedAndItsFurtherLossIsListed) {
  ASSERT_TRUE(write_blocks(0, 0, 'a', 64));
  create_snapshot();
  create_clone("clone");
  const ChunkId id = list_written_chunks(true).front();
  corrupt_chunks(true);
  ASSERT_EQ(read_fragment_values("volume0"), "!!!!!aaa");
  simulator.run_for(30s);
  accept_all_losses();
  simulator.run_for(60s);
  const nlohmann::json status = cluster.call_api("GET", "/v1/status").value();
  EXPECT_EQ(status.at("health"), "degraded");
  EXPECT_EQ(status.at("tolerated_failure_count"), 0);
  EXPECT_THAT(get_problems(), HasSubstr("volume volume0 refers to 1 chunks without redundancy"));
  ASSERT_TRUE(cluster.call_api("GET", "/v1/losses").value().empty());

  ASSERT_TRUE(corruptor.corrupt_chunk(id, FragmentSet().set(5)));
  EXPECT_EQ(wait_for_loss()["snapshots"], nlohmann::json::array({"golden"}));
  EXPECT_EQ(read_fragment_values("volume0"), "!!!!!aaa");
  EXPECT_EQ(read_fragment_values("clone"), "!!!!!aaa");
}

TEST_F(LossAcceptanceTest, SegmentListAndDirectorySurviveWithOneDataFragment) {
  ASSERT_TRUE(write_blocks(0, 0, 'a', 64));
  merge_index();
  simulator.run_for(100ms);
  corrupt_chunks(false, FragmentSet().set().reset(6));
  restart_gateway();
  EXPECT_EQ(read_fragment_values("volume0"), "aaaaaaaa");
  ASSERT_TRUE(wait_for_event("loss.merge_requested"));
  expect_full_recovery();
  EXPECT_EQ(simulator.get_event_count("loss.recorded"), 0);
}

TEST_F(LossAcceptanceTest, AddressesBeyondALostBaseReadAsZeros) {
  ASSERT_TRUE(write_blocks(0, 0, 'a', 64));
  merge_index();
  simulator.run_for(100ms);
  corrupt_chunks(false, FragmentSet().set());
  restart_gateway();
  ASSERT_EQ(read_value(63), kError);
  ASSERT_FALSE(wait_for_loss().empty());
  accept_loss();
  expect_full_recovery();
  const uint64_t volume_bytes = cluster.get_settings().volume_bytes;
  ASSERT_TRUE(cluster.call_api("PATCH", "/v1/volumes/volume0", {{"size_bytes", 2 * volume_bytes}}));
  simulator.run_for(2s);
  EXPECT_EQ(read_value(volume_bytes / kBlockBytes), 0);
  EXPECT_EQ(read_value(63), kError);
}

}  // namespace
}  // namespace strew
