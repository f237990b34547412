#include "controller/volumes/volume_catalog.h"

#include "controller/http/api_caller.h"
#include "protocol/api_methods.h"
#include "protocol/membership_methods.h"
#include "protocol/volume_methods.h"
#include "tests/unit/controller/test_cluster.h"

namespace strew {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class VolumeCatalogTest : public ControllerTest {
 protected:
  VolumeCatalogTest() { start_cluster(12, 1); }

  Result<wire::LocateVolumeResponse> locate(const std::string& name) {
    wire::LocateVolumeRequest request;
    request.set_name(name);
    return call(kLocateVolume, request);
  }
};

wire::SweepRecord make_sweep_record(uint32_t volume, uint64_t watermark, int live_count = 0) {
  wire::SweepRecord record;
  record.set_volume(volume);
  record.set_watermark(watermark);
  record.mutable_live_serial_deltas()->resize(live_count, 1);
  return record;
}

TEST_F(VolumeCatalogTest, InvalidBodiesAreRefused) {
  using Json = nlohmann::json;
  std::vector<Json> bodies = {Json::array(), "text", {{"size_bytes", 512}}, {{"name", "a"}, {"size", 512}}};
  for (const Json& name : std::vector<Json>{"", "-a", "a~1", "a/b", "a b", "é", std::string(65, 'a'), 1}) {
    bodies.push_back({{"name", name}, {"size_bytes", 512}});
  }
  for (const Json& size : std::vector<Json>{0, -512, 513, 512.5, "1G", kMaxVolumeBytes + 512, 1e30}) {
    bodies.push_back({{"name", "a"}, {"size_bytes", size}});
  }
  for (const Json& body : bodies) {
    EXPECT_THAT(call_api("POST", "/v1/volumes", body), has_error_code(ErrorCode::kInvalidArgument)) << body;
  }
  EXPECT_THAT(call_api("PUT", "/v1/status"), has_error_code(ErrorCode::kNotFound));
  EXPECT_TRUE(get_json("/v1/volumes").empty());
}

TEST_F(VolumeCatalogTest, ExportNameNeverResolvesToALaterVolume) {
  create_volume("a");
  EXPECT_THAT(call_api("POST", "/v1/volumes", {{"name", "a"}, {"size_bytes", kGiB}}),
              has_error_code(ErrorCode::kAlreadyExists));
  const std::string export_name = get_json("/v1/volumes/a").at("export_name");
  EXPECT_EQ(locate(export_name).value().volume().id(), 1);
  ASSERT_TRUE(call_api("DELETE", "/v1/volumes/a"));
  restart_controllers();
  EXPECT_EQ(create_volume("a"), 2);
  EXPECT_THAT(locate(export_name), has_error_code(ErrorCode::kNotFound));
}

TEST_F(VolumeCatalogTest, VolumeOnlyGrowsAndItsOwnerIsTold) {
  const ScriptedGateway& owner = start_gateway("g0");
  const ScriptedGateway& other = start_gateway("g1");
  ASSERT_TRUE(move_volume(1, create_volume("a"), 0, 0, 1));
  EXPECT_THAT(call_api("PATCH", "/v1/volumes/a", {{"size_bytes", 512}}), has_error_code(ErrorCode::kInvalidArgument));
  // The scripted owner confirms nothing.
  EXPECT_THAT(call_api("PATCH", "/v1/volumes/a", {{"size_bytes", 2 * kGiB}}), has_error_code(ErrorCode::kBusy));
  EXPECT_EQ(call_api("GET", "/v1/volumes/a").value().at("size_bytes"), 2 * kGiB);
  simulator.run_for(1s);
  EXPECT_EQ(owner.catalog_change_count, 2);
  EXPECT_EQ(other.catalog_change_count, 1);
  wire::ListJournalVolumesRequest request;
  request.set_journal(1);
  EXPECT_EQ(call(kListJournalVolumes, request).value().volumes(0).size_bytes(), 2 * kGiB);
}

TEST_F(VolumeCatalogTest, LateAttachCannotReapplyAfterARelease) {
  const ScriptedGateway& gateway = start_gateway("g0");
  const uint32_t id = create_volume("a");
  EXPECT_EQ(move_volume(1, id, 0, 0, 1).value().epoch(), 1);
  EXPECT_THAT(move_volume(1, id, 1, 1, 0), has_error_code(ErrorCode::kInvalidArgument)) << "a release needs a root";
  EXPECT_EQ(move_volume(1, id, 1, 1, 0, "root").value().root(), "root");
  EXPECT_EQ(move_volume(1, id, 0, 0, 1).value().journal(), 0);
  EXPECT_EQ(move_volume(1, id + 1, 0, 0, 1).value().id(), 0);
  simulator.run_for(9s);
  EXPECT_THAT(gateway.offered_volumes, IsEmpty());
  simulator.run_for(2s);
  EXPECT_THAT(gateway.offered_volumes, ElementsAre(id));
}

TEST_F(VolumeCatalogTest, DetachedVolumeIsOfferedOnceWithoutDelayOnRequest) {
  const ScriptedGateway& gateway = start_gateway("g0");
  const uint32_t id = create_volume("a");
  ASSERT_TRUE(move_volume(1, id, 0, 0, 1));
  ASSERT_TRUE(move_volume(1, id, 1, 1, 0, "root"));
  wire::LocateVolumeRequest request;
  request.set_volume(id);
  request.set_should_attach(true);
  for (int count = 0; count < 3; ++count) {
    ASSERT_TRUE(call(kLocateVolume, request));
    simulator.run_for(1s);
    EXPECT_THAT(gateway.offered_volumes, ElementsAre(id));
  }
}

TEST_F(VolumeCatalogTest, RepeatedCredentialRequestsTakeEffectOnce) {
  create_volume("a");
  const auto list_after = [&](const std::string& method, const nlohmann::json& body, uint64_t request_id) {
    return call_api(method, "/v1/credentials/a", body, request_id).value().at("usernames");
  };
  const nlohmann::json issued = list_after("POST", {}, 1);
  restart_controllers();
  EXPECT_EQ(list_after("POST", {}, 1), issued);
  for (int count = 0; count < 2; ++count) EXPECT_TRUE(list_after("DELETE", {{"username", issued.at(0)}}, 2).empty());
  EXPECT_TRUE(list_after("DELETE", {}, 3).empty());
  const nlohmann::json reissued = list_after("POST", {}, 4);
  EXPECT_EQ(reissued.size(), 1);
  EXPECT_EQ(list_after("DELETE", {}, 3), reissued);
}

TEST_F(VolumeCatalogTest, RepeatedDeletionKeepsASuccessorOfTheSameName) {
  const std::string snapshot_path = "/v1/snapshots/a/first";
  const auto create_snapshot = [&] { return call_api("POST", "/v1/snapshots/a", {{"name", "first"}}); };
  create_volume("a");
  ASSERT_TRUE(call_api("DELETE", "/v1/volumes/a", {}, 1));
  create_volume("a");
  ASSERT_TRUE(create_snapshot());
  ASSERT_TRUE(call_api("DELETE", snapshot_path, {}, 2));
  ASSERT_TRUE(create_snapshot());
  restart_controllers();
  EXPECT_EQ(call_api("DELETE", "/v1/volumes/a", {}, 1).value().at("id"), 1);
  EXPECT_TRUE(call_api("DELETE", snapshot_path, {}, 2));
  EXPECT_EQ(get_json("/v1/volumes/a").at("id"), 2);
  EXPECT_TRUE(call_api("GET", snapshot_path));
  EXPECT_TRUE(call_api("DELETE", snapshot_path, {}, 3));
  EXPECT_TRUE(call_api("DELETE", "/v1/volumes/a", {}, 4));
}

TEST_F(VolumeCatalogTest, DeletionThatIsRepeatedBecauseOfSlowHoldersSucceeds) {
  create_volume("a");
  ASSERT_TRUE(call_api("POST", "/v1/snapshots/a", {{"name", "first"}}));
  uint64_t request_id = 0;
  for (const std::string path : {"/v1/snapshots/a/first", "/v1/volumes/a"}) {
    for (const ScriptedNode& node : nodes) node.process->pause();
    EXPECT_THAT(call_api("DELETE", path, {}, ++request_id), has_error_code(ErrorCode::kUnavailable));
    for (const ScriptedNode& node : nodes) node.process->resume();
    EXPECT_TRUE(call_api("DELETE", path, {}, request_id)) << path;
    EXPECT_THAT(call_api("DELETE", path), has_error_code(ErrorCode::kNotFound));
  }
}

TEST_F(VolumeCatalogTest, StatusIsFullWhileAGatewayReportsNoSpace) {
  ScriptedGateway& gateway = start_gateway("g0");
  for (const bool is_full : {true, false}) {
    gateway.heartbeat.set_is_full(is_full);
    simulator.run_for(1s);
    const nlohmann::json status = call_api("GET", "/v1/status").value();
    EXPECT_EQ(status.at("is_full"), is_full);
    EXPECT_EQ(status.at("health"), is_full ? "read_only" : "ok");
  }
}

TEST_F(VolumeCatalogTest, DeletedVolumeRunsSurviveFailover) {
  for (const char* name : {"a", "b", "c", "d", "e"}) create_volume(name);
  for (const char* name : {"c", "b", "e"})
    ASSERT_TRUE(call_api("DELETE", std::string("/v1/volumes/") + name, {{"permanent", true}}));
  restart_controllers();
  const wire::GetSweepRecordsResponse start = call(kGetSweepRecords, {}).value();
  EXPECT_THAT(start.deleted_volume_runs(), ElementsAre(2, 3, 5, 5));
  ASSERT_TRUE(call_api("DELETE", "/v1/volumes/d", {{"permanent", true}}));
  wire::GetSweepRecordsRequest request;
  request.set_term(start.term());
  request.set_cursor(start.cursor());
  EXPECT_THAT(call(kGetSweepRecords, request).value().deleted_volume_runs(), ElementsAre(4, 4));
  EXPECT_THAT(call(kGetSweepRecords, {}).value().deleted_volume_runs(), ElementsAre(2, 5));
}

TEST_F(VolumeCatalogTest, RotationPageHasTheTermByWhichNodesCheckTheEpoch) {
  wire::GetSweepRecordsRequest request;
  request.set_first_volume(1);
  EXPECT_EQ(call(kGetSweepRecords, request).value().term(), call(kGetSweepRecords, {}).value().term());
}

TEST_F(VolumeCatalogTest, NewLeaderLoadsAndListsALargeCatalog) {
  constexpr uint32_t kVolumeCount = 20'000;
  TaskScope creators(client_process);
  for (uint32_t index = 0; index < kVolumeCount; ++index) {
    wire::ApiRequest request;
    request.set_method("POST");
    request.set_path("/v1/volumes");
    request.set_json(fmt::format(R"({{"name": "v{}", "size_bytes": 512}})", index));
    creators.spawn(leader_client.call(kApi, request));
    if (index % 1000 == 999) client_process.run(creators.join());
  }
  restart_controllers();
  wire::ApiRequest request;
  request.set_method("GET");
  request.set_path("/v1/volumes");
  const auto reply = client_process.run(api::call_leader(client_process, leader_client, request, nullptr));
  EXPECT_EQ(nlohmann::json::parse(reply.value().json()).size(), kVolumeCount);
}

wire::GetSweepRecordsResponse decode_page(wire::GetSweepRecordsResponse page) {
  EXPECT_TRUE(page.MergeFromString(std::string(page.encoded_records())));
  return page;
}

TEST(SweepRecordTableTest, TableBeyondItsLimitOffersEveryVolumeInTurnAndKeepsUrgentRecords) {
  constexpr uint32_t kVolumeCount = 100;
  SweepRecordTable table(3'100);
  TimePoint now;
  for (const uint32_t start_volume : {1, 90, 40}) {
    table.renew_window(now += SweepRecordTable::kWindowLifetime, start_volume);
    table.renew_window(now + 1h, 70);
    for (uint32_t volume = 1; volume <= kVolumeCount; ++volume) {
      wire::SweepRecord record = make_sweep_record(volume, 5, 90);
      record.set_is_routine(volume != 80);
      table.publish_record(record);
    }
    std::set<uint32_t> volumes;
    const wire::GetSweepRecordsResponse page = decode_page(table.get_rotation_page(1));
    for (const wire::SweepRecord& record : page.records()) volumes.insert(record.volume());
    EXPECT_LE(volumes.size(), 31);
    EXPECT_TRUE(volumes.contains(80));
    for (uint32_t offset = 0; offset < 25; ++offset) {
      EXPECT_TRUE(volumes.contains((start_volume + offset - 1) % kVolumeCount + 1)) << start_volume << " + " << offset;
    }
  }
}

TEST(SweepRecordTableTest, PagesReturnTheNewestRecordOfEachVolumeOnce) {
  SweepRecordTable table;
  for (uint32_t volume = 1; volume <= 10; ++volume) table.publish_record(make_sweep_record(volume, 5, 6'250));
  table.publish_record(make_sweep_record(1, 6));
  table.publish_record(make_sweep_record(2, 4));
  table.add_deleted_volumes(3, 8);
  std::vector<std::pair<uint32_t, uint64_t>> watermarks;
  wire::GetSweepRecordsResponse page;
  int page_count = 0;
  do {
    page = decode_page(table.get_page(page.cursor()));
    ++page_count;
    for (const wire::SweepRecord& record : page.records()) watermarks.emplace_back(record.volume(), record.watermark());
  } while (page.has_more());
  using testing::Pair;
  EXPECT_THAT(watermarks, ElementsAre(Pair(2, 5), Pair(9, 5), Pair(10, 5), Pair(1, 6)));
  EXPECT_EQ(page_count, 2);
}

TEST(SweepRecordTableTest, RoutineRecordIsOnlyInTheRotation) {
  SweepRecordTable table;
  table.publish_record(make_sweep_record(1, 5));
  EXPECT_EQ(decode_page(table.get_page(0)).records_size(), 1);
  wire::SweepRecord routine = make_sweep_record(1, 6);
  routine.set_is_routine(true);
  table.publish_record(routine);
  EXPECT_EQ(decode_page(table.get_page(0)).records_size(), 0);
  EXPECT_EQ(decode_page(table.get_rotation_page(1)).records().at(0).watermark(), 6);
}

TEST(SweepRecordTableTest, RotationPagesCoverEachRecordAndDeletedRunOnce) {
  SweepRecordTable table;
  for (uint32_t volume = 1; volume <= 12; ++volume) table.publish_record(make_sweep_record(volume, 5, 6'250));
  table.add_deleted_volumes(1, 1);
  table.add_deleted_volumes(5, 8);
  table.add_deleted_volumes(11, 12);
  const wire::GetSweepRecordsResponse first = decode_page(table.get_rotation_page(1));
  ASSERT_TRUE(first.has_more());
  EXPECT_EQ(first.records().rbegin()->volume(), 4);
  EXPECT_THAT(first.deleted_volume_runs(), ElementsAre(1, 1));
  const wire::GetSweepRecordsResponse second = decode_page(table.get_rotation_page(5));
  EXPECT_FALSE(second.has_more());
  EXPECT_EQ(second.records_size(), 2);
  EXPECT_THAT(second.deleted_volume_runs(), ElementsAre(5, 8, 11, 12));
}

TEST(SweepRecordTableTest, CursorOlderThanTheDeletionLogGetsAllRuns) {
  SweepRecordTable table;
  const uint64_t cursor = table.get_page(0).cursor();
  for (uint32_t volume = 1; volume <= 10'000; ++volume) table.add_deleted_volumes(volume, volume);
  EXPECT_THAT(table.get_page(cursor).deleted_volume_runs(), ElementsAre(1, 10'000));
}

}  // namespace
}  // namespace strew
