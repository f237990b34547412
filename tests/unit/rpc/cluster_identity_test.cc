#include "rpc/cluster_identity.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "protocol/controller_client.h"
#include "protocol/membership_methods.h"
#include "rpc/server.h"
#include "runtime/simulator/simulator.h"

namespace strew {
namespace {

constexpr ClusterKey kSharedKey{{1, 2, 3}};

// Answers kGetSweepRecords after 10 ms with its own number as last_volume, and refuses every heartbeat.
struct NumberedServer {
  NumberedServer(Simulator& simulator, uint32_t number, const std::string& cluster_id)
      : process(simulator.add_process(fmt::format("server{}", number))), address(process.name + ":1") {
    settings.identity->set_id(cluster_id);
    process.spawn([this, number]() -> Task<> {
      RpcServer server(process, kSharedKey, settings);
      server.add_handler(kGetSweepRecords, [&](auto) -> Task<Result<Message<wire::GetSweepRecordsResponse>>> {
        ++handled_count;
        co_await sleep_for(10ms);
        Message<wire::GetSweepRecordsResponse> response;
        response.body.set_last_volume(number);
        co_return response;
      });
      server.add_handler(kNodeHeartbeat, [&](auto) -> Task<Result<Message<wire::NodeHeartbeatResponse>>> {
        ++handled_count;
        co_return make_error(ErrorCode::kInvalidArgument, "refused by server {}", number);
      });
      EXPECT_TRUE(server.listen(address));
      co_await sleep_until(kNoDeadline);
    });
  }
  NumberedServer(const NumberedServer&) = delete;
  NumberedServer& operator=(const NumberedServer&) = delete;
  ~NumberedServer() { process.crash(); }

  SimulatedProcess& process;
  std::string address;
  RpcSettings settings = add_missing_identity({});
  int handled_count = 0;
};

class ClusterIdentityTest : public ::testing::Test {
 protected:
  Result<Message<wire::GetSweepRecordsResponse>> call_server(const NumberedServer& server) {
    return process.run(client.call(kGetSweepRecords, server.address, request));
  }

  Simulator simulator;
  NumberedServer production{simulator, 1, "\xaa"};
  NumberedServer staging{simulator, 2, "\xbb"};
  SimulatedProcess& process = simulator.add_process("client");
  std::vector<std::string> adopted_ids;
  std::shared_ptr<ClusterIdentity> identity =
      std::make_shared<ClusterIdentity>([this](const std::string& id) { adopted_ids.push_back(id); });
  RpcClient client{process, kSharedKey, {.identity = identity}};
  wire::GetSweepRecordsRequest request;
};

TEST_F(ClusterIdentityTest, CallToAnotherClusterRunsNoHandlerAndNamesBothClusters) {
  identity->set_id("\xaa");
  EXPECT_TRUE(call_server(production));
  const auto reply = call_server(staging);
  ASSERT_TRUE(has_error(reply, ErrorCode::kUnavailable));
  EXPECT_EQ(reply.error().message, "the caller belongs to cluster aa, but the called process to cluster bb");
  EXPECT_EQ(staging.handled_count, 0);
}

TEST_F(ClusterIdentityTest, OpenConnectionFollowsTheIdsOfBothEnds) {
  EXPECT_TRUE(call_server(staging));
  identity->set_id("\xaa");
  EXPECT_FALSE(call_server(staging));
  EXPECT_EQ(staging.handled_count, 1);
  staging.settings.identity->set_id("");
  EXPECT_TRUE(call_server(staging));
}

TEST_F(ClusterIdentityTest, ResponseIsDroppedIfTheCallerHasJoinedAnotherClusterMeanwhile) {
  process.spawn([&]() -> Task<> {
    co_await sleep_for(5ms);
    identity->set_id("\xaa");
  });
  EXPECT_TRUE(has_error(call_server(staging), ErrorCode::kUnavailable));
  EXPECT_EQ(staging.handled_count, 1);
}

TEST_F(ClusterIdentityTest, ProcessKeepsTheClusterOfTheFirstLeaderThatServesIt) {
  ASSERT_TRUE(call_server(staging));  // It is not known to be a leader.
  ControllerClient controller(client, {production.address, staging.address});
  EXPECT_EQ(process.run(controller.call(kGetSweepRecords, request)).value().last_volume(), 1);
  production.process.crash();
  EXPECT_TRUE(has_error(process.run(controller.call(kGetSweepRecords, request)), ErrorCode::kUnavailable));
  EXPECT_THAT(adopted_ids, testing::ElementsAre("\xaa"));
}

TEST_F(ClusterIdentityTest, HeartbeatReachesALeaderOfAnotherClusterAndGoesOnAfterItsRefusal) {
  identity->set_id("\xaa");
  ControllerClient controller(client, {staging.address, production.address});
  EXPECT_EQ(process.run(controller.call(kNodeHeartbeat, {})).error().message, "refused by server 1");
  EXPECT_EQ(staging.handled_count, 1);
}

TEST_F(ClusterIdentityTest, FinalizationEndsTheConnectionsThatNameNoCluster) {
  identity->set_id("\xaa");
  for (const auto& [new_process, old_process] : {std::pair(&process, &staging.process), {&staging.process, &process}}) {
    new_process->get_version_gate().reset({kFirstClusterVersion, kSecondClusterVersion});
    old_process->get_version_gate().reset({kFirstClusterVersion, kFirstClusterVersion});
    simulator.run_for(1s);
    EXPECT_TRUE(call_server(staging));
    new_process->get_version_gate().record_active_version(kSecondClusterVersion);
    EXPECT_TRUE(has_error(call_server(staging), ErrorCode::kUnavailable));
  }
}

}  // namespace
}  // namespace strew
