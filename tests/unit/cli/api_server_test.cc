// The HTTP bridge in front of a mock of the leader.
#include "cli/api_server.h"

#include "cli/api_client.h"
#include "cli/key_file.h"
#include "cli/metrics.h"
#include "protocol/api_methods.h"
#include "rpc/server.h"
#include "tests/unit/runtime/linux/linux_fixture.h"

namespace strew {
namespace {

class ApiServerTest : public LinuxTest {
 protected:
  ApiServerTest() {
    leader.add_handler(kApi, [this](Message<wire::ApiRequest> request) { return answer(std::move(request.body)); });
    STREW_CHECK(leader.listen(rpc_port.get_address()) && server.listen(api_port.get_address()));
  }

  Task<Result<Message<wire::ApiResponse>>> answer(wire::ApiRequest request) {
    requests.push_back(request);
    if (std::exchange(is_electing, false)) co_return make_error(ErrorCode::kNotLeader, "not the leader");
    if (request.path() == "/v1/absent") co_return make_error(ErrorCode::kNotFound, "no such \"thing\"");
    Message<wire::ApiResponse> response;
    response.body.set_json(R"({"done":true})");
    co_return response;
  }

  long post(const std::string& path, const std::string& body, const std::vector<std::string>& headers) {
    const HttpRequest request{.method = "POST", .url = api_port.get_url() + path, .headers = headers, .body = body};
    return get_value(run(run_on_thread(runtime->get_mailbox(), [request] { return HttpClient().send(request); })))
        .status;
  }

  ClusterKey key{{1}};
  std::string authorization = "Authorization: Bearer " + derive_api_token(key.fixed_key);
  ReservedPort rpc_port;
  ReservedPort api_port;
  std::vector<wire::ApiRequest> requests;
  bool is_electing = false;
  RpcServer leader{*runtime, key};
  ApiServer server{*runtime, key, {rpc_port.get_address()}};
};

TEST_F(ApiServerTest, MissingAndWrongTokensNeverReachTheLeader) {
  EXPECT_EQ(post("/v1/volumes", "{}", {}), 401);
  EXPECT_EQ(post("/v1/volumes", "{}", {"Authorization: Bearer " + derive_api_token(Secret{2})}), 401);
  EXPECT_EQ(post("/v1/volumes", "{}", {authorization + "0"}), 401);
  EXPECT_THAT(requests, testing::IsEmpty());
}

TEST_F(ApiServerTest, RefusesOversizedEncodedAndNonUtf8Requests) {
  EXPECT_EQ(post("/v1/volumes", "", {authorization, "Content-Length: 1000000"}), 413);
  EXPECT_EQ(post("/v1/volumes", "", {authorization, "Content-Encoding: gzip"}), 411);
  EXPECT_EQ(post("/v1/volumes", "\xff", {authorization}), 400);
  EXPECT_EQ(post("/v1/%FF", "{}", {authorization}), 400);
  EXPECT_THAT(requests, testing::IsEmpty());
}

TEST_F(ApiServerTest, ErrorCodeSelectsTheStatus) { EXPECT_EQ(post("/v1/absent", "{}", {authorization}), 404); }

TEST_F(ApiServerTest, ClientSkipsADeadControllerAndTheBridgeRepeatsWithTheSameId) {
  const ReservedPort closed_port;
  const Config config{.api_addresses = {closed_port.get_address(), api_port.get_address()}, .cluster_key = key};
  is_electing = true;
  const auto call = [config] { return ApiClient(config).call("PATCH", "/v1/a%20b", {{"size_bytes", 1}}); };
  EXPECT_EQ(get_field(get_value(run(run_on_thread(runtime->get_mailbox(), call))), "done"), true);
  ASSERT_THAT(requests, testing::SizeIs(3));
  for (const wire::ApiRequest& request : requests) {
    EXPECT_EQ(request.request_id(), requests[0].request_id());
    EXPECT_EQ(request.method() + request.path() + request.json(), R"(PATCH/v1/a b{"size_bytes":1})");
    EXPECT_EQ(request.binding_timeout_ms() == 0, &request == &requests.back());
  }
}

TEST(ApiClientTest, NameThatCouldSelectAnotherRouteIsNotSent) {
  const auto call = [](const char* name) {
    return ApiClient({}).call_for_volume("GET", "volumes", name).error().message;
  };
  for (const char* name : {"", "..", "a/b", "a?b", "a~", "a~1/b", "~1"}) {
    EXPECT_THAT(call(name), testing::HasSubstr("is invalid")) << name;
  }
  for (const char* name : {"a.b", "a~1-0123abcd"}) EXPECT_EQ(call(name), "cluster.api_addresses is not set");
}

TEST(VolumeMetricsTest, EachFamilyIsOneGroupWithOneHeader) {
  Json volumes = Json::array();
  std::string samples = "# TYPE strew_volume_size_bytes gauge\n";
  for (int index = 0; index < 2500; ++index) {
    volumes.push_back({{"name", std::to_string(index)}, {"size_bytes", 512}});
    samples += fmt::format("strew_volume_size_bytes{{volume=\"{}\"}} 512\n", index);
  }
  EXPECT_TRUE(format_volume_metrics(volumes.dump()).contains(samples));
}

TEST_F(ApiServerTest, SecondServerCannotShareThePort) {
  ApiServer second(*runtime, key, {rpc_port.get_address()});
  EXPECT_FALSE(second.listen(api_port.get_address()));
}

}  // namespace
}  // namespace strew
