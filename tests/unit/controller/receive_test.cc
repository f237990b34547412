// Each step of a receive is checked against its record in the catalog when it commits.
#include "controller/keys/token_table.h"
#include "protocol/api_methods.h"
#include "protocol/volume_methods.h"
#include "tests/unit/controller/test_cluster.h"

namespace strew {
namespace {

using nlohmann::json;

class ReceiveTest : public ControllerTest {
 protected:
  ReceiveTest() {
    start_cluster();
    create_volume("db");
    STREW_CHECK(call_api("POST", "/v1/snapshots/db", {{"name", "monday"}, {"origin", "first"}}));
  }

  static json make_start(const std::string& id) {
    return {{"id", id},           {"name", "db"},           {"snapshot", "tuesday"},
            {"origin", "second"}, {"size_bytes", 2 * kGiB}, {"base_origin", "first"}};
  }
  Result<json> start_receive(const std::string& id) { return call_api("POST", "/v1/receives/db", make_start(id)); }
  Result<json> commit_receive(const std::string& id) {
    return call_api("POST", "/v1/receives/db.receiving/commit", {{"id", id}});
  }
  bool abort_receive(const json& body = {}) {
    return call_api("DELETE", "/v1/receives/db", body).value().at("was_interrupted");
  }

  wire::ApiRequest bind_request(const std::string& method, const std::string& path, const json& body) {
    wire::ApiRequest request;
    request.set_method(method);
    request.set_path(path);
    request.set_json(body.dump());
    request.set_request_id(client_process.generate_random());
    request.set_binding_timeout_ms(20'000);
    request.set_binding(call(kApi, request).value().binding());
    return request;
  }
  // Renews the binding first, as an HTTP server does for a client that still waits.
  Result<wire::ApiResponse> send_delayed(wire::ApiRequest request) {
    ASSIGN_OR_RETURN(const wire::ApiResponse bound, call(kApi, request));
    request.set_binding(bound.binding());
    request.clear_binding_timeout_ms();
    return call(kApi, request);
  }

  std::vector<std::string> list_names(const std::string& path) {
    std::vector<std::string> names;
    for (const json& entry : get_json(path)) names.push_back(entry.at("name"));
    return names;
  }
};

TEST_F(ReceiveTest, CommitAndAbortEachEndTheReceiveInALaterTerm) {
  ASSERT_TRUE(start_receive("a"));
  restart_controllers();
  EXPECT_EQ(get_json("/v1/volumes/db.receiving").at("size_bytes"), 2 * kGiB);
  EXPECT_TRUE(abort_receive());
  EXPECT_EQ(get_json("/v1/volumes/db").at("size_bytes"), kGiB);
  EXPECT_THAT(list_names("/v1/snapshots/db"), testing::ElementsAre("monday"));

  ASSERT_TRUE(start_receive("b"));
  restart_controllers();
  ASSERT_TRUE(commit_receive("b"));
  EXPECT_FALSE(abort_receive());
  EXPECT_THAT(list_names("/v1/snapshots/db"), testing::ElementsAre("monday", "tuesday"));
  EXPECT_EQ(get_json("/v1/snapshots/db/tuesday").at("origin"), "second");
}

TEST_F(ReceiveTest, DelayedStepsOfAnAbortedReceiveDoNotActOnTheNextOne) {
  const wire::ApiRequest start = bind_request("POST", "/v1/receives/db", make_start("a"));
  ASSERT_TRUE(send_delayed(start));
  const wire::ApiRequest commit = bind_request("POST", "/v1/receives/db.receiving/commit", {{"id", "a"}});
  ASSERT_TRUE(abort_receive());
  for (const bool has_successor : {false, true}) {
    if (has_successor) ASSERT_TRUE(start_receive("b"));
    EXPECT_THAT(send_delayed(start), has_error_code(ErrorCode::kConflict));
    EXPECT_THAT(send_delayed(commit), has_error_code(ErrorCode::kConflict));
    EXPECT_FALSE(abort_receive({{"id", "a"}}));
  }
  EXPECT_TRUE(commit_receive("b"));
}

TEST_F(ReceiveTest, AbortCancelsAStartThatIsStillWaiting) {
  const wire::ApiRequest start = bind_request("POST", "/v1/receives/db", make_start("a"));
  EXPECT_FALSE(abort_receive());
  restart_controllers();
  EXPECT_THAT(send_delayed(start), has_error_code(ErrorCode::kConflict));
  EXPECT_THAT(list_names("/v1/volumes"), testing::ElementsAre("db"));
}

TEST_F(ReceiveTest, DelayedRequestsNeitherPublishNorChangeAReceivingVolume) {
  create_volume("other");
  const std::vector<wire::ApiRequest> requests = {
      bind_request("POST", "/v1/volumes/db/clones", {{"name", "copy"}}),
      bind_request("POST", "/v1/volumes/db/rename", {{"name", "copy"}}),
      bind_request("POST", "/v1/volumes/db/fence", json::object()),
      bind_request("POST", "/v1/snapshots/other,db", {{"name", "nightly"}}),
      bind_request("POST", "/v1/snapshots/db/monday/rollback", {{"force", true}}),
      bind_request("POST", "/v1/attachments/db", {{"host_nqn", "nqn.2014-08.org.example:host"}}),
      bind_request("PATCH", "/v1/volumes/db", {{"size_bytes", 4 * kGiB}}),
      bind_request("DELETE", "/v1/volumes/db", {{"force", true}})};
  // The repetition of a fence that has taken effect must not reveal the receiver's export name.
  const wire::ApiRequest fence = bind_request("POST", "/v1/volumes/db/fence", json::object());
  ASSERT_TRUE(send_delayed(fence));
  ASSERT_TRUE(start_receive("a"));
  EXPECT_THAT(send_delayed(fence), has_error_code(ErrorCode::kConflict));
  for (const wire::ApiRequest& request : requests)
    EXPECT_THAT(send_delayed(request), has_error_code(ErrorCode::kConflict)) << request.path();
  EXPECT_THAT(call_api("DELETE", "/v1/snapshots/db.receiving/before-receive"), has_error_code(ErrorCode::kConflict));
  EXPECT_THAT(call_api("POST", "/v1/volumes/other/rename", {{"name", "db"}}),
              has_error_code(ErrorCode::kAlreadyExists));
  EXPECT_TRUE(call_api("POST", "/v1/snapshots/db.receiving/monday/clones", {{"name", "copy"}}));
  EXPECT_TRUE(commit_receive("a"));
}

TEST_F(ReceiveTest, StartIsRefusedWhileTheVolumeHasAClientEvenAnUnreachableOne) {
  const json export_name = get_json("/v1/volumes/db").at("export_name");
  wire::ReportClientsRequest report;
  report.add_clients()->set_volume(1);
  for (const bool is_unreachable : {false, true}) {
    report.set_sequence(report.sequence() + 1);
    report.mutable_clients(0)->set_is_unreachable(is_unreachable);
    ASSERT_TRUE(call(kReportClients, report));
    EXPECT_THAT(start_receive("a"), has_error_code(ErrorCode::kConflict));
  }
  EXPECT_EQ(get_json("/v1/volumes/db").at("export_name"), export_name);
}

TEST_F(ReceiveTest, PermanentDeletionEndsTheReceiveAndFreesItsName) {
  ASSERT_TRUE(call_api("POST", "/v1/snapshots/db/monday/clones", {{"name", "copy"}}));
  ASSERT_TRUE(start_receive("a"));
  ASSERT_TRUE(call_api("DELETE", "/v1/volumes/db.receiving", {{"permanent", true}}));
  restart_controllers();
  create_volume("db");
  EXPECT_FALSE(abort_receive());
}

TEST_F(ReceiveTest, RoutesRespectRolesTenantsAndQuotasAndAreAudited) {
  ASSERT_TRUE(call_api("POST", "/v1/tenants", {{"name", "acme"}, {"size_limit_bytes", kGiB}}));
  const auto call_with_role = [&](const std::string& role, const std::string& method, const std::string& path,
                                  const json& body) -> Result<wire::ApiResponse> {
    const std::string token = fmt::format("{}{}", role, client_process.generate_random());
    wire::ApiRequest request;
    request.set_method("POST");
    request.set_path("/v1/tokens");
    request.set_json(json{{"name", token}, {"role", role}, {"tenant", "acme"}}.dump());
    request.set_random_secret(token + std::string(Secret().size() - token.size(), 'x'));
    const std::string text = json::parse(call(kApi, request).value().json()).at("token");
    request.set_method(method);
    request.set_path(path);
    request.set_json(body.dump());
    request.mutable_sender()->set_token_hash(hash_token(text).value());
    return call(kApi, request);
  };
  EXPECT_THAT(call_with_role("volumes", "POST", "/v1/receives/db", make_start("a")),
              has_error_code(ErrorCode::kNotFound));
  ASSERT_TRUE(start_receive("a"));
  EXPECT_THAT(call_with_role("volumes", "POST", "/v1/receives/db.receiving/commit", {{"id", "a"}}),
              has_error_code(ErrorCode::kNotFound));
  ASSERT_TRUE(call_with_role("volumes", "DELETE", "/v1/receives/db", json::object()));
  EXPECT_TRUE(commit_receive("a"));

  json start = {{"id", "b"}, {"name", "new"}, {"snapshot", "monday"}, {"size_bytes", 2 * kGiB}};
  EXPECT_THAT(call_with_role("volumes", "POST", "/v1/receives", start), has_error_code(ErrorCode::kConflict));
  start["size_bytes"] = kGiB;
  EXPECT_THAT(call_with_role("read", "POST", "/v1/receives", start), has_error_code(ErrorCode::kPermissionDenied));
  ASSERT_TRUE(call_with_role("volumes", "POST", "/v1/receives", start));
  EXPECT_EQ(get_json("/v1/volumes/new.receiving.new").at("tenant"), "acme");
  ASSERT_TRUE(call_with_role("volumes", "DELETE", "/v1/receives/new", json::object()));
  EXPECT_THAT(list_names("/v1/volumes"), testing::ElementsAre("db"));
  EXPECT_EQ(call_api("GET", "/v1/audit", {{"volume", "new"}}).value().size(), 2);
}

TEST_F(ControllerTest, ReceiveIsRefusedBeforeTheSecondClusterVersion) {
  for (const char* name : {"c0", "c1", "c2"}) {
    ScriptedController& controller = controllers.emplace_back(&simulator.add_process(name));
    controller.process->get_version_gate().reset({kFirstClusterVersion, kFirstClusterVersion});
    start_controller(controller);
  }
  start_cluster();
  const json start = {{"id", "a"}, {"name", "db"}, {"snapshot", "monday"}, {"size_bytes", kGiB}};
  EXPECT_THAT(call_api("POST", "/v1/receives", start).error().message, testing::HasSubstr("upgrade finalize"));
  EXPECT_TRUE(call_api("DELETE", "/v1/receives/db"));
}

}  // namespace
}  // namespace strew
