// A changing API request acts once, on the object that it named, and never after a later request on that object.
#include <absl/strings/str_replace.h>

#include "controller/http/api_caller.h"
#include "controller/http/command_routes.h"
#include "protocol/api_methods.h"
#include "protocol/journal_methods.h"
#include "protocol/volume_methods.h"
#include "tests/unit/controller/test_cluster.h"

namespace strew {
namespace {

class CommandTest : public ControllerTest {
 protected:
  CommandTest() {
    start_cluster();
    create_volume("db");
    STREW_CHECK(run_command("POST", "/v1/snapshots/db", R"({"name":"nightly"})"));
  }

  static wire::ApiRequest make_request(std::string_view method, const std::string& path, const std::string& body) {
    wire::ApiRequest request;
    request.set_method(std::string(method));
    request.set_path(path);
    request.set_json(body);
    return request;
  }

  Result<wire::ApiResponse> run_command(std::string_view method, const std::string& path, const std::string& body = "",
                                        bool is_client_waiting = true) {
    const auto probe_client = [&]() -> Task<bool> { co_return is_client_waiting; };
    return client_process.run(
        api::call_leader(client_process, leader_client, make_request(method, path, body), probe_client));
  }

  // Returns the attempt that an HTTP server sends once it has confirmed its client.
  wire::ApiRequest bind_request(std::string_view method, const std::string& path, const std::string& body = "") {
    wire::ApiRequest request = make_request(method, path, body);
    request.set_request_id(client_process.generate_random());
    renew_binding(request);
    return request;
  }

  void renew_binding(wire::ApiRequest& request) {
    request.set_binding_timeout_ms(20'000);
    request.set_binding(call(kApi, request).value().binding());
    request.clear_binding_timeout_ms();
  }

  // Creates the tenant too, and returns the token's hash.
  std::string create_tenant_token(const std::string& name) {
    STREW_CHECK(run_command("POST", "/v1/tenants", nlohmann::json{{"name", name}}.dump()));
    const nlohmann::json body = {{"name", name}, {"role", "volumes"}, {"tenant", name}};
    const nlohmann::json reply = nlohmann::json::parse(run_command("POST", "/v1/tokens", body.dump()).value().json());
    return hash_token(reply.at("token").get<std::string>()).value_or("");
  }

  bool is_refused_as_stale(const wire::ApiRequest& request) { return call(kApi, request).value().is_binding_stale(); }
  nlohmann::json get_iops_limit(const std::string& name = "db") {
    return get_json("/v1/volumes/" + name)["iops_limit"];
  }

  static std::string make_path(const api::CommandRoute& route) {
    const char* name = route.pattern.starts_with("/v1/disks") ? "1" : "n0";
    return absl::StrReplaceAll(std::string(route.pattern),
                               {{"VOLUME", "db"}, {"SNAPSHOT", "nightly"}, {"ENTRY", "old"}, {"NAME", name}});
  }

  std::map<std::string, std::string> read_stored_values() {
    std::map<std::string, std::string> values;
    for (const auto& [key, entry] : metadata.take_snapshot().entries) {
      if (key.starts_with(kStateKeyPrefix) && !key.contains("/progress/")) values[key] = entry.value;
    }
    return values;
  }
};

TEST_F(CommandTest, EveryChangingRouteRefusesAnInvalidBody) {
  simulator.run_for(10s);
  const auto expected_values = read_stored_values();
  std::vector<api::CommandRoute> routes = api::get_command_routes();
  routes.push_back({"POST", "/v1/recovery"});
  for (const api::CommandRoute& route : routes) {
    for (const char* body : {R"({"volume":"db"})", R"({"force": tru)", "[]", R"({"force":false,"force":true})"}) {
      EXPECT_THAT(run_command(route.method, make_path(route), body), has_error_code(ErrorCode::kInvalidArgument))
          << route.method << ' ' << route.pattern << ' ' << body;
    }
  }
  EXPECT_EQ(read_stored_values(), expected_values);
}

TEST_F(CommandTest, EveryChangingRouteRefusesAnExpiredBindingAndOneOfAnEarlierTerm) {
  create_volume("old");
  ASSERT_TRUE(run_command("DELETE", "/v1/volumes/old"));
  for (const bool should_restart : {false, true}) {
    std::vector<wire::ApiRequest> requests;
    for (const api::CommandRoute& route : api::get_command_routes())
      requests.push_back(bind_request(route.method, make_path(route)));
    should_restart ? restart_controllers() : simulator.run_for(21s);
    for (const wire::ApiRequest& request : requests) EXPECT_TRUE(is_refused_as_stale(request)) << request.path();
  }
}

TEST_F(CommandTest, RequestOfATenantIsRefusedOnceItsVolumeBelongsToAnother) {
  ASSERT_TRUE(run_command("POST", "/v1/tenants", R"({"name":"acme"})"));
  ASSERT_TRUE(run_command("POST", "/v1/volumes/db/assign", R"({"tenant":"acme"})"));
  const auto created = run_command("POST", "/v1/tokens", R"({"name":"acme","role":"volumes","tenant":"acme"})");
  const std::string token = nlohmann::json::parse(created.value().json()).at("token");
  wire::ApiRequest request = make_request("POST", "/v1/snapshots/db/nightly/clones", R"({"name":"copy"})");
  request.mutable_sender()->set_token_hash(hash_token(token).value());
  renew_binding(request);
  ASSERT_TRUE(run_command("POST", "/v1/volumes/db/assign", R"({"tenant":""})"));
  EXPECT_THAT(call(kApi, request), has_error_code(ErrorCode::kNotFound));
  ASSERT_TRUE(run_command("POST", "/v1/volumes/db/assign", R"({"tenant":"acme"})"));

  // Nor can a tenant delay the requests for a volume that it does not see.
  create_volume("other");
  const wire::ApiRequest fence = bind_request("POST", "/v1/volumes/other/fence");
  wire::ApiRequest refused = make_request("DELETE", "/v1/volumes/other", "");
  *refused.mutable_sender() = request.sender();
  EXPECT_THAT(call(kApi, refused), has_error_code(ErrorCode::kNotFound));
  EXPECT_FALSE(is_refused_as_stale(fence));
  EXPECT_FALSE(is_refused_as_stale(request));
  EXPECT_EQ(get_json("/v1/volumes/copy").at("tenant"), "acme");
}

TEST_F(CommandTest, RequestsOfATenantDelayNoRestorationOfAnother) {
  const auto run_as_tenant = [&](const std::string& hash, const char* method, const char* path, const char* body) {
    wire::ApiRequest request = make_request(method, path, body);
    request.mutable_sender()->set_token_hash(hash);
    return client_process.run(
        api::call_leader(client_process, leader_client, request, []() -> Task<bool> { co_return true; }));
  };
  const std::string acme_hash = create_tenant_token("acme");
  const std::string beta_hash = create_tenant_token("beta");
  ASSERT_TRUE(run_command("POST", "/v1/volumes/db/assign", R"({"tenant":"acme"})"));
  ASSERT_TRUE(run_as_tenant(beta_hash, "POST", "/v1/volumes", R"({"name":"old","size_bytes":512})"));
  ASSERT_TRUE(run_command("DELETE", "/v1/volumes/old"));
  wire::ApiRequest restoration = make_request("POST", "/v1/trash/old/restore", R"({"name":"old"})");
  restoration.mutable_sender()->set_token_hash(beta_hash);

  renew_binding(restoration);
  EXPECT_FALSE(run_as_tenant(beta_hash, "DELETE", "/v1/volumes/old", ""));
  EXPECT_TRUE(is_refused_as_stale(restoration));

  renew_binding(restoration);
  EXPECT_FALSE(run_as_tenant(acme_hash, "POST", "/v1/trash/old/restore", ""));
  EXPECT_TRUE(run_as_tenant(acme_hash, "POST", "/v1/snapshots/db", R"({"name":"old"})"));
  (void)run_as_tenant(acme_hash, "DELETE", "/v1/receives/old", "");
  EXPECT_FALSE(is_refused_as_stale(restoration));
  EXPECT_EQ(get_json("/v1/volumes/old").at("tenant"), "beta");
}

TEST_F(CommandTest, NamedTokenIsRefusedUntilTheHoldersHaveConfirmedTheState) {
  wire::ApiRequest request = make_request("GET", "/v1/tenants", "");
  request.mutable_sender()->set_token_hash(create_tenant_token("acme"));
  simulator.run_for(2s);
  for (ScriptedNode& node : nodes) node.process->pause();
  restart_controllers();
  EXPECT_TRUE(call_api("GET", "/v1/tenants"));
  EXPECT_THAT(call(kApi, request), has_error_code(ErrorCode::kUnavailable));
  for (ScriptedNode& node : nodes) node.process->resume();
  simulator.run_for(10s);
  EXPECT_TRUE(call(kApi, request));
}

TEST_F(CommandTest, RequestOfAClientThatHasClosedItsConnectionChangesNothing) {
  EXPECT_FALSE(run_command("DELETE", "/v1/volumes/db", "", /*is_client_waiting=*/false));
  EXPECT_TRUE(call_api("GET", "/v1/volumes/db"));
}

TEST_F(CommandTest, DelayedAttemptIsRefusedAfterItsClientHasRepeatedTheRequest) {
  const std::vector<std::array<const char*, 3>> commands = {
      {"POST", "/v1/snapshots/db/nightly/rollback", R"({"force":true})"},
      {"POST", "/v1/volumes/db/fence", ""},
      {"PATCH", "/v1/volumes/db", R"({"iops_limit":100})"},
      {"DELETE", "/v1/credentials/db", ""},
      {"DELETE", "/v1/losses", ""},
      {"DELETE", "/v1/losses/db", ""},
      {"DELETE", "/v1/possible-losses", ""},
      {"PATCH", "/v1/disks/1", R"({"is_draining":true})"},
      {"POST", "/v1/volumes", R"({"name":"new","size_bytes":512})"}};
  for (const auto& [method, path, body] : commands) {
    const wire::ApiRequest delayed = bind_request(method, path, body);
    ASSERT_TRUE(run_command(method, path, body)) << path;
    EXPECT_TRUE(is_refused_as_stale(delayed)) << path;
  }
}

TEST_F(CommandTest, DelayedRollbackIsRefusedAfterAClientHasUsedTheVolume) {
  const wire::ApiRequest delayed = bind_request("POST", "/v1/snapshots/db/nightly/rollback");
  wire::ReportClientsRequest report;
  report.add_clients()->set_volume(1);
  for (const bool has_disconnected : {false, true}) {
    report.set_sequence(report.sequence() + 1);
    report.mutable_clients(0)->set_has_disconnected(has_disconnected);
    ASSERT_TRUE(call(kReportClients, report));
  }
  EXPECT_TRUE(is_refused_as_stale(delayed));
}

TEST_F(CommandTest, DelayedCreationIsRefusedAfterADeletionHasFoundNothing) {
  const wire::ApiRequest snapshot = bind_request("POST", "/v1/snapshots/db", R"({"name":"new"})");
  const wire::ApiRequest clone = bind_request("POST", "/v1/snapshots/db/nightly/clones", R"({"name":"new"})");
  EXPECT_THAT(run_command("DELETE", "/v1/snapshots/db/new"), has_error_code(ErrorCode::kNotFound));
  EXPECT_TRUE(is_refused_as_stale(snapshot));
  EXPECT_THAT(run_command("DELETE", "/v1/volumes/new"), has_error_code(ErrorCode::kNotFound));
  EXPECT_TRUE(is_refused_as_stale(clone));
}

TEST_F(CommandTest, NextLeaderCompletesADeletionThatItsGatewayHasNotConfirmed) {
  const std::string key = "strew/state/unconfirmed-deletion/0000000000000001";
  const ScriptedGateway& owner = start_gateway("g0");
  ASSERT_TRUE(move_volume(1, 1, 0, 0, 1));
  owner.process->pause();
  wire::ApiRequest deletion = bind_request("DELETE", "/v1/volumes/db", R"({"force":true})");
  EXPECT_THAT(call(kApi, deletion), has_error_code(ErrorCode::kBusy));
  restart_controllers();
  renew_binding(deletion);
  EXPECT_THAT(call(kApi, deletion), has_error_code(ErrorCode::kBusy));
  EXPECT_TRUE(read_stored_values().contains(key));
  owner.process->resume();
  simulator.run_for(5s);
  EXPECT_FALSE(read_stored_values().contains(key));
  EXPECT_TRUE(call(kApi, deletion));
}

TEST_F(CommandTest, AddedCopyDoesNotReplaceTheDiskOfAStoppedMachine) {
  wire::NodeHeartbeatRequest::Disk copy = nodes[0].get_disk();
  copy.set_path("/copy");
  ASSERT_TRUE(run_command("POST", "/v1/devices", R"({"machine":"n1","path":"/copy"})"));
  simulator.run_for(30s);
  nodes[0].process->crash();
  simulator.run_for(6s);
  *nodes[1].heartbeat.add_disks() = copy;
  simulator.run_for(3s);
  EXPECT_EQ(get_disk(copy.id()).at("machine"), "n0");
}

TEST_F(CommandTest, RepetitionInALaterTermDoesNotUndoALaterChange) {
  wire::ApiRequest limit = bind_request("PATCH", "/v1/volumes/db", R"({"iops_limit":100})");
  ASSERT_FALSE(is_refused_as_stale(limit));
  wire::ApiRequest drain = bind_request("PATCH", "/v1/disks/1", R"({"is_draining":true})");
  ASSERT_FALSE(is_refused_as_stale(drain));
  ASSERT_TRUE(run_command("PATCH", "/v1/volumes/db", R"({"iops_limit":200})"));
  ASSERT_TRUE(run_command("PATCH", "/v1/disks/1", R"({"is_draining":false})"));
  restart_controllers();
  for (wire::ApiRequest* request : {&limit, &drain}) {
    renew_binding(*request);
    EXPECT_FALSE(is_refused_as_stale(*request));
  }
  EXPECT_EQ(get_iops_limit(), 200);
  EXPECT_EQ(get_disk(1).at("is_draining"), false);
}

TEST_F(CommandTest, DeletionThatIsRepeatedInALaterTermGetsItsFirstReply) {
  for (const char* path : {"/v1/snapshots/db/nightly", "/v1/losses", "/v1/volumes/db"}) {
    wire::ApiRequest request = bind_request("DELETE", path);
    const std::string first_reply = call(kApi, request).value().json();
    restart_controllers();
    renew_binding(request);
    const Result<wire::ApiResponse> repeated = call(kApi, request);
    ASSERT_TRUE(repeated) << path << ": " << repeated.error().message;
    EXPECT_EQ(repeated->json(), first_reply);
  }
}

TEST_F(CommandTest, RequestThatIsStillRepeatedStaysInTheLog) {
  constexpr uint64_t kRequestId = 1000;
  for (int count = 0; count < 100; ++count, simulator.run_for(2s)) {
    ASSERT_TRUE(call_api("POST", "/v1/credentials/db", {}, kRequestId));
    ASSERT_TRUE(run_command("PATCH", "/v1/volumes/db", R"({"iops_limit":200})"));
  }
  EXPECT_EQ(get_json("/v1/credentials/db").at("usernames").size(), 1);
}

TEST_F(CommandTest, RequestWhoseIdWasErasedIsNotBoundAgain) {
  wire::ApiRequest request = bind_request("PATCH", "/v1/volumes/db", R"({"iops_limit":100})");
  ASSERT_FALSE(is_refused_as_stale(request));
  for (int count = 0; count < 100; ++count, simulator.run_for(2s))
    ASSERT_TRUE(run_command("PATCH", "/v1/volumes/db", R"({"iops_limit":200})"));
  request.set_binding_timeout_ms(1000);
  EXPECT_FALSE(call(kApi, request));
  EXPECT_FALSE(read_stored_values().contains("strew/state/command/0000000000000000"));
}

TEST_F(CommandTest, RequestDoesNotActOnASuccessorWithTheSameName) {
  wire::ApiRequest snapshot_deletion = bind_request("DELETE", "/v1/snapshots/db/nightly");
  ASSERT_TRUE(run_command("DELETE", "/v1/snapshots/db/nightly"));
  ASSERT_TRUE(run_command("POST", "/v1/snapshots/db", R"({"name":"nightly"})"));
  renew_binding(snapshot_deletion);
  EXPECT_THAT(call(kApi, snapshot_deletion), has_error_code(ErrorCode::kNotFound));
  EXPECT_TRUE(call_api("GET", "/v1/snapshots/db/nightly"));

  wire::ApiRequest volume_deletion = bind_request("DELETE", "/v1/volumes/db");
  ASSERT_TRUE(run_command("DELETE", "/v1/volumes/db"));
  create_volume("db");
  renew_binding(volume_deletion);
  EXPECT_THAT(call(kApi, volume_deletion), has_error_code(ErrorCode::kNotFound));
  EXPECT_TRUE(call_api("GET", "/v1/volumes/db"));
}

TEST_F(CommandTest, AcceptanceDoesNotCoverALaterLoss) {
  start_gateway("g0");
  ASSERT_TRUE(move_volume(1, 1, 0, 0, 1));
  wire::ReportLossRequest loss;
  loss.set_volume(1);
  loss.set_journal(1);
  loss.set_epoch(1);
  loss.set_next_serial(100);
  const auto report_loss = [&] { loss.set_revision(call(kReportLoss, loss).value().loss().revision()); };
  loss.mutable_report()->add_lost_serials(1);
  loss.mutable_report()->add_damage()->set_serial(1);
  report_loss();
  wire::ApiRequest acceptance = bind_request("DELETE", "/v1/losses/db");
  loss.mutable_report()->mutable_damage(0)->set_unreadable_block_count(8);
  report_loss();
  ASSERT_THAT(call(kApi, acceptance), has_error_code(ErrorCode::kConflict));

  acceptance = bind_request("DELETE", "/v1/losses");
  loss.mutable_report()->add_lost_serials(2);
  report_loss();
  restart_controllers();
  renew_binding(acceptance);
  ASSERT_THAT(call(kApi, acceptance), has_error_code(ErrorCode::kConflict));
  EXPECT_EQ(get_json("/v1/losses").at(0).at("lost_chunk_count"), 2);
  EXPECT_TRUE(run_command("DELETE", "/v1/losses"));
  EXPECT_TRUE(get_json("/v1/losses").empty());
}

TEST_F(CommandTest, RevertDoesNotCoverAJournalThatIsBlockedLater) {
  start_gateway("g0").process->crash();
  ASSERT_TRUE(move_volume(1, 1, 0, 0, 1));
  start_gateway("g1");
  simulator.run_for(10s);
  const wire::ApiRequest revert = bind_request("DELETE", "/v1/possible-losses");
  wire::DecideJournalRequest decision;
  decision.set_journal(1);
  decision.set_caller_journal(2);
  decision.set_end_sequence(5);
  decision.set_undecided_count(1);
  decision.set_needs_operator(true);
  ASSERT_TRUE(call(kDecideJournal, decision));
  EXPECT_THAT(call(kApi, revert), has_error_code(ErrorCode::kConflict));
  EXPECT_FALSE(call(kDecideJournal, decision).value().allows_old_data());
  EXPECT_TRUE(run_command("DELETE", "/v1/possible-losses"));
  EXPECT_TRUE(call(kDecideJournal, decision).value().allows_old_data());
}

TEST_F(CommandTest, MachineRequestFollowsItsMachineThroughARename) {
  const wire::ApiRequest request =
      bind_request("PATCH", "/v1/machines/n0", R"({"is_in_maintenance":true,"force":true})");
  for (const int index : {0, 1}) nodes[index].process->crash();
  simulator.run_for(3s);
  nodes[0].heartbeat.set_machine_name("n1");
  nodes[1].heartbeat.set_machine_name("n0");
  for (const int index : {0, 1}) restart_node(nodes[index]);
  simulator.run_for(3s);
  ASSERT_TRUE(call(kApi, request));
  EXPECT_EQ(get_json("/v1/machines/n1").at("is_in_maintenance"), true);
  EXPECT_EQ(get_json("/v1/machines/n0").at("is_in_maintenance"), false);
}

TEST_F(CommandTest, OnlyARollbackOrItsOwnNameStopsASlowSnapshot) {
  const wire::ApiRequest first = bind_request("POST", "/v1/snapshots/db", R"({"name":"first"})");
  const wire::ApiRequest second = bind_request("POST", "/v1/snapshots/db", R"({"name":"second"})");
  ASSERT_TRUE(run_command("POST", "/v1/volumes/db/fence"));
  ASSERT_TRUE(run_command("POST", "/v1/credentials/db"));
  ASSERT_FALSE(run_command("DELETE", "/v1/snapshots/db/other"));
  EXPECT_FALSE(is_refused_as_stale(first));
  EXPECT_TRUE(call_api("GET", "/v1/snapshots/db/first"));
  ASSERT_TRUE(run_command("POST", "/v1/snapshots/db/nightly/rollback"));
  EXPECT_THAT(call(kApi, second), has_error_code(ErrorCode::kConflict));
}

TEST_F(CommandTest, VolumeListIsJoinedFromPages) {
  constexpr size_t kVolumeCount = 5100;
  for (size_t index = 1; index < kVolumeCount; ++index) create_volume(fmt::format("volume{:04}", index));
  EXPECT_LT(get_json("/v1/volumes").size(), kVolumeCount);
  const auto volumes = nlohmann::json::parse(run_command("GET", "/v1/volumes").value().json());
  ASSERT_EQ(volumes.size(), kVolumeCount);
  for (size_t index = 0; index < kVolumeCount; ++index) ASSERT_EQ(volumes[index].at("id"), index + 1);
}

// The operator gives up after 2 s. Each limit is higher than all earlier ones, and its parity tells which volume had
// the name when the operator sent it.
TEST_F(CommandTest, CommandsThatTimeOutAtPausedProcessesKeepTheirOrderAndTheirVolume) {
  create_volume("standby");
  const std::array<std::string, 2> export_names = {get_json("/v1/volumes/db").at("export_name"),
                                                   get_json("/v1/volumes/standby").at("export_name")};
  std::array<uint64_t, 2> min_limits{};
  std::vector<SimulatedProcess*> servers;
  SeededRandom random(1);
  size_t named_index = 0;
  uint64_t awaited_limit = 0;
  for (uint64_t step = 1; step <= 300; ++step) {
    SimulatedProcess* server = servers.emplace_back(&simulator.add_process(fmt::format("server{}", step)));
    awaited_limit = 100 + 2 * step + named_index;
    server->spawn([&, server, limit = awaited_limit]() -> Task<> {
      RpcClient rpc(*server, {});
      ControllerClient controller(rpc, controller_settings.controller_addresses);
      const auto probe_client = [&]() -> Task<bool> {
        const bool is_waiting = awaited_limit == limit;
        if (random.generate_bool(0.3)) server->pause();
        co_await sleep_for(1ms);
        co_return is_waiting;
      };
      const auto request = make_request("PATCH", "/v1/volumes/db", fmt::format(R"({{"iops_limit":{}}})", limit));
      if (!co_await api::call_leader(*server, controller, request, probe_client) || awaited_limit != limit) co_return;
      min_limits[limit % 2] = std::exchange(awaited_limit, 0);
    });
    if (random.generate_bool(0.2)) server->pause();
    SimulatedProcess* paused_leader = random.generate_bool(0.1) ? wait_for_leader().process : nullptr;
    simulator.run_for(step % 30 * 100us);
    if (paused_leader != nullptr) paused_leader->pause();
    if (!simulator.run_until([&] { return awaited_limit == 0; }, 2s)) awaited_limit = 0;
    if (paused_leader != nullptr) {
      simulator.run_for(2s);
      paused_leader->resume();
    }
    if (random.generate_bool(0.2)) {
      ASSERT_TRUE(run_command("POST", "/v1/volumes/db/rename", fmt::format(R"({{"name":"old{}"}})", step)));
      named_index = 1 - named_index;
      ASSERT_TRUE(run_command("POST", "/v1/volumes/" + export_names[named_index] + "/rename", R"({"name":"db"})"));
    }
    for (SimulatedProcess* earlier_server : servers) {
      if (random.generate_bool(0.3)) earlier_server->resume();
    }
    simulator.run_for(100ms);
    for (size_t index = 0; index < export_names.size(); ++index) {
      const nlohmann::json stored_limit = get_iops_limit(export_names[index]);
      const uint64_t limit = stored_limit.is_null() ? index : stored_limit.get<uint64_t>();
      EXPECT_EQ(limit % 2, index) << "step " << step;
      EXPECT_GE(limit, std::exchange(min_limits[index], limit)) << "step " << step;
    }
  }
  for (SimulatedProcess* server : servers) server->crash();
  EXPECT_GT(count_events("stale_binding_refused"), 10);
  EXPECT_GT(simulator.get_event_count("api.abandoned_request_dropped"), 10);
}

}  // namespace
}  // namespace strew
