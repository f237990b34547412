#include "gateway/routing/client_registry.h"

#include <gtest/gtest.h>

#include "protocol/volume_methods.h"
#include "rpc/server.h"
#include "runtime/simulator/simulator.h"

namespace strew {
namespace {

class ClientRegistryTest : public testing::Test {
 protected:
  ClientRegistryTest() {
    server.add_handler(kReportClients, [this](auto request) -> Task<Result<Message<wire::Empty>>> {
      sequences.insert(request.body.sequence());
      if (simulator.get_time() < refusal_end_time) co_return make_error(refusal_code, "the test refuses it");
      co_return Message<wire::Empty>();
    });
    EXPECT_TRUE(server.listen("leader:1"));
  }

  bool record_client(ErrorCode code, Duration refusal_duration) {
    refusal_code = code;
    refusal_end_time = simulator.get_time() + refusal_duration;
    const ClientKey key{.volume = 1, .identity = "host"};
    registry.add_connection(key);
    return gateway.run(registry.wait_until_reported(key, gateway.now()));
  }

  Simulator simulator{1};
  SimulatedProcess& leader = simulator.add_process("leader");
  SimulatedProcess& gateway = simulator.add_process("gateway");
  ErrorCode refusal_code = ErrorCode::kBusy;
  Duration refusal_end_time{};
  std::set<uint64_t> sequences;
  RpcServer server{leader, {}};
  RpcClient rpc{gateway, {}};
  ControllerClient controller{rpc, {"leader:1"}};
  GatewaySettings settings;
  ClientRegistry registry{gateway, controller, settings};
};

// A client without a record costs its volume a fence, which a power loss must not do to every volume.
TEST_F(ClientRegistryTest, ClientWaitsForAnOverloadedLeader) {
  EXPECT_TRUE(record_client(ErrorCode::kBusy, 20s));
  EXPECT_EQ(sequences.size(), 1) << "the leader would stage the record again";
}

TEST_F(ClientRegistryTest, WaitForAnOverloadedLeaderIsBounded) {
  EXPECT_FALSE(record_client(ErrorCode::kBusy, 1h));
  EXPECT_LT(simulator.get_time(), 31s);
}

TEST_F(ClientRegistryTest, ClientWaitsForAMissingLeaderOnlyAsLongAsAnElectionTakes) {
  EXPECT_FALSE(record_client(ErrorCode::kNotLeader, 20s));
  EXPECT_LT(simulator.get_time(), 6s);
}

}  // namespace
}  // namespace strew
