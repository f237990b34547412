#include "protocol/membership_methods.h"
#include "protocol/volume_methods.h"
#include "tests/unit/controller/test_cluster.h"

namespace strew {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class TrashApiTest : public ControllerTest {
 protected:
  void SetUp() override {
    controller_settings.trash_retention = 160s;
    start_cluster();
  }

  std::vector<std::string> list_entries(const std::string& path = "/v1/trash") {
    std::vector<std::string> entries;
    for (const nlohmann::json& entry : get_json(path)) entries.push_back(entry.at("entry"));
    return entries;
  }
  void create_and_delete(const std::string& name) {
    create_volume(name);
    ASSERT_TRUE(call_api("DELETE", "/v1/volumes/" + name));
  }
  void create_clone(const std::string& volume, const std::string& name) {
    ASSERT_TRUE(call_api("POST", "/v1/snapshots/" + volume, {{"name", "base"}}));
    ASSERT_TRUE(call_api("POST", "/v1/snapshots/" + volume + "/base/clones", {{"name", name}}));
  }
  Result<nlohmann::json> delete_permanently(const std::string& name) {
    return call_api("DELETE", "/v1/volumes/" + name, {{"permanent", true}});
  }
  uint32_t create_attached_volume(const ScriptedGateway& gateway, const std::string& name, const std::string& tenant) {
    const nlohmann::json fields = {{"name", name}, {"size_bytes", kGiB}, {"tenant", tenant}};
    const uint32_t id = call_api("POST", "/v1/volumes", fields).value().at("id");
    EXPECT_TRUE(move_volume(gateway.journal.id(), id, 0, 0, gateway.journal.id()));
    return id;
  }
  void delete_attached_volume(const std::string& name) {
    ASSERT_TRUE(call_api("DELETE", "/v1/volumes/" + name, {{"force", true}}));
  }
  void report_stored_bytes(ScriptedGateway& gateway, uint32_t volume, uint64_t stored_bytes) {
    wire::GatewayHeartbeatRequest::VolumeUsage& usage = *gateway.heartbeat.add_usages();
    usage.set_volume(volume);
    usage.set_stored_bytes(stored_bytes);
    simulator.run_for(1s);
  }
  // For duration, the gateway finds the cluster full, and has a write that is wait_time old.
  void report_waiting_write(ScriptedGateway& gateway, Duration wait_time, Duration duration) {
    wire::GatewayHeartbeatRequest& heartbeat = gateway.heartbeat;
    heartbeat.set_is_full(true);
    heartbeat.set_has_all_clients(true);
    heartbeat.set_client_report_number(heartbeat.client_report_number() + 1);
    wire::VolumeClients& clients =
        heartbeat.clients().empty() ? *heartbeat.add_clients() : *heartbeat.mutable_clients(0);
    clients.set_volume(UINT16_MAX);
    clients.set_connection_count(1);
    clients.mutable_writes()->set_longest_wait_seconds(to_seconds(wait_time));
    simulator.run_for(duration);
  }
  // Each takes 150 MiB of raw space, and the first step of a purge is 287 MiB.
  void create_entries(ScriptedGateway& gateway, int count) {
    for (int index = 0; index < count; ++index) {
      const std::string name = fmt::format("v{}", index);
      report_stored_bytes(gateway, create_attached_volume(gateway, name, ""), 100 * kMiB);
      delete_attached_volume(name);
    }
  }
  void report_waiting_bytes(ScriptedGateway& gateway, uint64_t waiting_bytes, Duration duration) {
    report_waiting_write(gateway, 10s, 0s);
    gateway.heartbeat.mutable_clients(0)->mutable_writes()->set_pending_bytes(waiting_bytes);
    simulator.run_for(duration);
  }
  std::vector<uint32_t> list_swept_runs() {
    const auto runs = call(kGetSweepRecords, {}).value().deleted_volume_runs();
    return {runs.begin(), runs.end()};
  }
};

TEST_F(TrashApiTest, EntryExpiresAfterItsRetentionWithoutTheTimeOfAnOutage) {
  create_and_delete("a");
  simulator.run_for(100s);
  create_and_delete("b");
  for (const ScriptedController& controller : controllers) controller.process->pause();
  simulator.run_for(1000s);
  for (const ScriptedController& controller : controllers) controller.process->resume();
  restart_controllers();
  simulator.run_for(45s);
  EXPECT_THAT(list_entries(), ElementsAre("a~1", "b~2"));
  EXPECT_THAT(list_swept_runs(), IsEmpty());
  simulator.run_for(30s);
  EXPECT_THAT(list_entries(), ElementsAre("b~2"));
  EXPECT_THAT(list_swept_runs(), ElementsAre(1, 1));
}

TEST_F(TrashApiTest, NameSelectsTheNewestEntryForARestorationAndNoneOfSeveralForAPurge) {
  for (const char* name : {"a", "a", "a", "a.b"}) create_and_delete(name);
  EXPECT_THAT(call_api("DELETE", "/v1/trash/a").error().message, HasSubstr("a~3, a~2, a~1"));
  EXPECT_EQ(call_api("POST", "/v1/trash/a/restore").value().at("id"), 3);
  EXPECT_THAT(call_api("POST", "/v1/trash/a/restore").error().message, HasSubstr("--as"));
  EXPECT_THAT(call_api("POST", "/v1/trash/a/restore", {{"name", "x~1"}}), has_error_code(ErrorCode::kInvalidArgument));
  EXPECT_EQ(call_api("POST", "/v1/trash/a~1/restore", {{"name", "b"}}).value().at("id"), 1);
  for (const char* name : {"a~", "a~1", "a~22", "b", ""})
    EXPECT_THAT(call_api("DELETE", std::string("/v1/trash/") + name), has_error_code(ErrorCode::kNotFound)) << name;
  EXPECT_EQ(call_api("DELETE", "/v1/trash/a").value().at("entry"), "a~2");
  EXPECT_THAT(list_entries(), ElementsAre("a.b~4"));
}

TEST_F(TrashApiTest, NoOtherCommandReachesAnEntry) {
  create_volume("a");
  ASSERT_TRUE(call_api("POST", "/v1/snapshots/a", {{"name", "base"}}));
  const std::string export_name = call_api("POST", "/v1/credentials/a").value().at("export_name");
  ASSERT_EQ(call_api("DELETE", "/v1/volumes/a").value().at("trash_entry"), "a~1");
  for (const std::string& name : {std::string("a"), std::string("a~1"), export_name, export_name + ".1"}) {
    for (const auto& [method, path] : {std::pair("GET", "/v1/volumes/" + name),
                                       {"DELETE", "/v1/volumes/" + name},
                                       {"POST", "/v1/volumes/" + name + "/flatten"},
                                       {"POST", "/v1/credentials/" + name},
                                       {"POST", "/v1/snapshots/" + name + "/base/rollback"}}) {
      EXPECT_THAT(call_api(method, path), has_error_code(ErrorCode::kNotFound)) << method << ' ' << path;
    }
  }
  EXPECT_TRUE(call_api("DELETE", "/v1/losses/a~1"));
  EXPECT_EQ(get_json("/v1/status").at("volume_count"), 0);
  EXPECT_EQ(get_json("/v1/status").at("trash_volume_count"), 1);
  EXPECT_EQ(call_api("POST", "/v1/trash/a/restore").value().at("snapshot_count"), 1);
  EXPECT_THAT(get_json("/v1/credentials/a").at("usernames"), IsEmpty());
}

TEST_F(TrashApiTest, RepeatedPurgeOfAllKeepsALaterEntry) {
  for (int index = 0; index < 250; ++index) create_and_delete(fmt::format("v{}", index));
  EXPECT_EQ(call_api("DELETE", "/v1/trash", {}, 7).value().at("purged_count"), 250);
  create_and_delete("later");
  restart_controllers();
  EXPECT_EQ(call_api("DELETE", "/v1/trash", {}, 7).value().at("purged_count"), 250);
  EXPECT_THAT(list_entries(), ElementsAre("later~251"));
}

TEST_F(TrashApiTest, ChainOfClonesIsErasedWithItsLastMemberInEveryOrder) {
  std::vector<std::string> names = {"a", "b", "c"};
  uint32_t last_id = 0;
  do {
    create_volume("a");
    create_clone("a", "b");
    create_clone("b", "c");
    std::set<std::string> remaining(names.begin(), names.end());
    for (const std::string& name : names) {
      ASSERT_TRUE(delete_permanently(name));
      remaining.erase(name);
      restart_controllers();
      const size_t needed_count = remaining.empty() ? 0 : remaining.rbegin()->front() - 'a' + 1;
      EXPECT_EQ(list_entries("/v1/deleted-volumes").size(), needed_count - remaining.size());
      EXPECT_THAT(list_entries(), IsEmpty());
    }
    EXPECT_THAT(list_swept_runs(), ElementsAre(1, last_id += 3));
  } while (std::ranges::next_permutation(names).found);
}

TEST_F(TrashApiTest, CloneInTheTrashKeepsItsPurgedParentAndBlocksItsParentsFlattening) {
  create_volume("a");
  create_clone("a", "b");
  create_clone("b", "c");
  ASSERT_TRUE(call_api("DELETE", "/v1/volumes/c"));
  EXPECT_THAT(call_api("POST", "/v1/volumes/b/flatten").error().message, HasSubstr("has clones (c~3)"));
  ASSERT_TRUE(delete_permanently("b"));
  EXPECT_THAT(call_api("POST", "/v1/trash/b/restore"), has_error_code(ErrorCode::kNotFound));
  EXPECT_THAT(list_swept_runs(), IsEmpty());
  EXPECT_EQ(call_api("POST", "/v1/trash/c/restore").value().at("parent_volume"), "b~2");
}

TEST_F(TrashApiTest, ShortageSparesAnEntryUntilItsLastCloneIsPurgedAndABriefOnePurgesNothing) {
  create_volume("image");
  create_clone("image", "vm");
  create_volume("parent");
  create_clone("parent", "child");
  ScriptedGateway& gateway = start_gateway("g0");
  for (const uint32_t id : {1, 3}) {
    ASSERT_TRUE(move_volume(gateway.journal.id(), id, 0, 0, gateway.journal.id()));
    report_stored_bytes(gateway, id, kMiB);
  }
  for (const std::string name : {"image", "parent", "child"}) delete_attached_volume(name);
  for (int count = 0; count < 10; ++count) {
    report_waiting_write(gateway, count % 2 == 0 ? 10s : 0s, 500ms);
  }
  EXPECT_EQ(list_entries().size(), 3);
  report_waiting_write(gateway, 10s, 30s);
  EXPECT_THAT(list_entries(), ElementsAre("image~1"));
}

TEST_F(TrashApiTest, ShortagePurgesOnlyForAWriteThatHasUsedHalfOfItsTimeout) {
  ScriptedGateway& gateway = start_gateway("g0");
  create_and_delete("empty");
  report_stored_bytes(gateway, create_attached_volume(gateway, "old", ""), kGiB);
  delete_attached_volume("old");
  report_waiting_write(gateway, 9s, 30s);
  EXPECT_THAT(list_entries(), ElementsAre("empty~1", "old~2"));
  report_waiting_write(gateway, 10s, 30s);
  EXPECT_THAT(list_entries(), ElementsAre("empty~1"));
}

TEST_F(TrashApiTest, ShortageFirstTakesTheEntriesOfTheTenantThatGrows) {
  ScriptedGateway& gateway = start_gateway("g0");
  for (const std::string tenant : {"idle", "growing"}) {
    ASSERT_TRUE(call_api("POST", "/v1/tenants", {{"name", tenant}}));
    report_stored_bytes(gateway, create_attached_volume(gateway, tenant, tenant), 1024 * kGiB);
    delete_attached_volume(tenant);
    simulator.run_for(1s);  // The first sample of the tenants' sizes follows the first deletion.
  }
  report_waiting_write(gateway, 10s, 3s);
  EXPECT_THAT(list_entries(), ElementsAre("idle~1"));
}

TEST_F(TrashApiTest, SecondPurgeStepDoesNotDoubleTheWaitingBytesOfTheFirst) {
  ScriptedGateway& gateway = start_gateway("g0");
  create_entries(gateway, 20);
  report_waiting_bytes(gateway, 750 * kMiB, 3s);
  EXPECT_EQ(list_entries().size(), 10);
  report_waiting_bytes(gateway, kMiB, 6s);
  EXPECT_EQ(list_entries().size(), 6);
}

TEST_F(TrashApiTest, PurgeStepDoublesForWritesThatHaveWaitedThroughThePreviousOne) {
  ScriptedGateway& gateway = start_gateway("g0");
  create_entries(gateway, 20);
  report_waiting_bytes(gateway, 300 * kMiB, 3s);
  EXPECT_EQ(list_entries().size(), 16);
  simulator.run_for(6s);
  EXPECT_EQ(list_entries().size(), 8);
}

TEST_F(TrashApiTest, PurgeStepDoesNotGrowWhileNothingCanBePurged) {
  ScriptedGateway& gateway = start_gateway("g0");
  report_stored_bytes(gateway, create_attached_volume(gateway, "empty", ""), 0);
  delete_attached_volume("empty");
  std::vector<std::string> names;
  for (int index = 0; index < 20; ++index) {
    names.push_back(fmt::format("v{}", index));
    report_stored_bytes(gateway, create_attached_volume(gateway, names.back(), ""), 100 * kMiB);
  }
  report_waiting_bytes(gateway, kMiB, 60s);
  ASSERT_EQ(list_entries().size(), 1);
  for (const std::string& name : names) delete_attached_volume(name);
  ASSERT_TRUE(simulator.run_until([&] { return list_entries().size() < 21; }, 10s));
  EXPECT_EQ(list_entries().size(), 19);
}

TEST_F(TrashApiTest, FailedWriteOfADeletedVolumePurgesNothing) {
  ScriptedGateway& gateway = start_gateway("g0");
  create_entries(gateway, 1);
  report_waiting_write(gateway, 0s, 0s);
  gateway.heartbeat.set_is_writable(true);
  wire::VolumeClients& clients = *gateway.heartbeat.mutable_clients(0);
  clients.mutable_writes()->set_recent_failure_count(1);
  clients.set_volume(1);
  simulator.run_for(5s);
  EXPECT_EQ(list_entries().size(), 1);
  clients.set_volume(UINT16_MAX);
  report_waiting_write(gateway, 0s, 5s);
  EXPECT_THAT(list_entries(), IsEmpty());
}

TEST_F(TrashApiTest, NextPurgeStepFollowsSoonAfterOtherWritesHaveUsedTheSpace) {
  ScriptedGateway& gateway = start_gateway("g0");
  create_entries(gateway, 8);
  report_waiting_bytes(gateway, kMiB, 2s);
  EXPECT_EQ(list_entries().size(), 6);
  gateway.heartbeat.mutable_io_totals()->mutable_writes()->set_size_bytes(200 * kMiB);
  simulator.run_for(1500ms);
  EXPECT_EQ(list_entries().size(), 6);
  simulator.run_for(1500ms);
  EXPECT_EQ(list_entries().size(), 2);
}

TEST_F(TrashApiTest, ShortageIgnoresSnapshotBytesThatWereCountedBeforeAClone) {
  ScriptedGateway& gateway = start_gateway("g0");
  create_volume("image");
  ASSERT_TRUE(call_api("POST", "/v1/snapshots/image", {{"name", "old"}}));
  create_clone("image", "vm");
  const uint64_t revision =
      move_volume(gateway.journal.id(), 1, 0, 0, gateway.journal.id()).value().snapshot_revision();
  delete_attached_volume("image");
  wire::GatewayHeartbeatRequest::VolumeUsage& usage = *gateway.heartbeat.add_usages();
  usage.set_volume(1);
  usage.set_uncloned_snapshot_bytes(kGiB);
  usage.set_snapshot_revision(revision - 1);
  report_waiting_write(gateway, 10s, 10s);
  EXPECT_THAT(list_entries(), ElementsAre("image~1"));
}

TEST_F(TrashApiTest, FullClusterIsReadOnlyUnlessTheTrashCanMakeRoom) {
  ScriptedGateway& gateway = start_gateway("g0");
  for (ScriptedNode& node : nodes) {
    for (auto& disk : *node.heartbeat.mutable_disks()) disk.set_used_bytes(kGiB - 25 * kMiB);
  }
  gateway.heartbeat.set_is_full(true);
  create_entries(gateway, 1);
  nlohmann::json status = get_json("/v1/status");
  EXPECT_EQ(status.at("health"), "read_only");
  EXPECT_EQ(status.at("is_full"), true);
  EXPECT_THAT(status.at("problems").dump(), HasSubstr("run `strew trash purge`"));
  create_entries(gateway, 3);
  simulator.run_for(30s);
  status = get_json("/v1/status");
  EXPECT_EQ(status.at("health"), "ok");
  EXPECT_EQ(status.at("is_full"), false);
  EXPECT_EQ(status.at("free_bytes"), 0);
  EXPECT_THAT(status.at("problems").dump(), HasSubstr("the trash holds all remaining space"));
  EXPECT_EQ(list_entries().size(), 4);
}

TEST_F(TrashApiTest, DeletedSnapshotsFreeTheirNameAndTheirShareOfTheLimit) {
  create_volume("image");
  for (int index = 0; index < 150; ++index) {
    create_clone("image", fmt::format("vm{}", index));
    ASSERT_TRUE(call_api("DELETE", "/v1/snapshots/image/base"));
  }
  restart_controllers();
  EXPECT_THAT(get_json("/v1/snapshots/image"), IsEmpty());
  const uint64_t journal = start_gateway("g0").journal.id();
  wire::SyncSnapshotsRequest request;
  request.set_volume(1);
  request.set_journal(journal);
  request.set_epoch(move_volume(journal, 1, 0, 0, journal).value().epoch());
  for (int index = 0; index < 150; index += 2) ASSERT_TRUE(delete_permanently(fmt::format("vm{}", index)));
  const wire::SyncSnapshotsResponse listing = call(kSyncSnapshots, request).value();
  EXPECT_EQ(listing.snapshots_size(), 75);
  EXPECT_TRUE(std::ranges::all_of(listing.snapshots(), &wire::SnapshotRoot::is_cloned));
}

}  // namespace
}  // namespace strew
