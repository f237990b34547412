// A gateway whose clock stops with it, as in a suspended VM, so that its lease seems valid after a takeover.
#include "protocol/gateway_methods.h"
#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

constexpr uint64_t kSuspensionChunkBlockCount = 256;

// The parameters are the blocks per read, and whether the gateway's connections are reset during the suspension.
class SuspendedGatewayTest : public SessionFixture, public testing::WithParamInterface<std::tuple<uint64_t, bool>> {
 protected:
  SuspendedGatewayTest() : SessionFixture({.machine_count = 12, .volume_count = 1}) {}

  Result<char> read_first_byte(Session& session) {
    ASSIGN_OR_RETURN(const auto data,
                     get_gateway(0).run(session.read(kBlockBytes, std::get<0>(GetParam()) * kBlockBytes)));
    return static_cast<char>(flatten(data).data()[0]);
  }
  void resume_gateway() {
    if (std::get<1>(GetParam())) simulator.get_network().reset_connections(get_gateway(0));
    get_gateway(0).resume();
  }
};

TEST_P(SuspendedGatewayTest, ReadsFromNodesUntilItIsReplaced) {
  const auto session = open_session(get_gateway(0), 0).value();
  ASSERT_TRUE(write_blocks(0, 0, 'a', kSuspensionChunkBlockCount));
  // The snapshot keeps the old chunk readable.
  ASSERT_TRUE(cluster.call_api("POST", "/v1/snapshots/volume0", {{"name", "old"}}));
  get_gateway(0).suspend();
  simulator.run_for(1s);
  resume_gateway();
  const Duration start_time = simulator.get_time();
  ASSERT_EQ(read_first_byte(*session), 'a');
  EXPECT_LT(simulator.get_time() - start_time, 100ms);

  simulator.run_for(50ms);
  get_gateway(0).suspend();
  ASSERT_TRUE(is_success(write_blocks(1, 0, 'b', kSuspensionChunkBlockCount)));
  resume_gateway();
  EXPECT_EQ(read_first_byte(*session).value_or('b'), 'b');
}

TEST_P(SuspendedGatewayTest, AnswersNothingFromMemoryAfterItIsReplaced) {
  const auto session = open_session(get_gateway(0), 0).value();
  ASSERT_TRUE(write_blocks(0, 1, 'a'));
  ASSERT_EQ(read_first_byte(*session), 'a');
  simulator.run_for(50ms);
  get_gateway(0).suspend();
  ASSERT_TRUE(is_success(write_blocks(1, 1, 'b')));
  resume_gateway();
  EXPECT_EQ(read_first_byte(*session).value_or('b'), 'b');
}

// With an outdated list, `strew verify` would check none of the chunks that the volume has now.
TEST_F(SuspendedGatewayTest, ListsNoChunksAfterItIsReplaced) {
  ASSERT_TRUE(write_blocks(0, 0, 'a', kSuspensionChunkBlockCount));
  SimulatedProcess& admin = cluster.get_admin();
  wire::LocateVolumeRequest locate_request;
  locate_request.set_volume(locate_volume(0).id());
  const auto location = admin.run(cluster.get_admin_controller().call(kLocateVolume, locate_request)).value();
  wire::ListChunksRequest request;
  request.set_volume(locate_request.volume());
  ASSERT_TRUE(admin.run(cluster.get_admin_rpc().call(kListChunks, location.serving_address(), request)));
  simulator.run_for(50ms);
  get_gateway(0).suspend();
  ASSERT_TRUE(is_success(write_blocks(1, 0, 'b', kSuspensionChunkBlockCount)));
  for (const ClusterMember& member : cluster.get_members()) {
    if (member.role != ClusterMember::Role::kGateway) simulator.get_network().partition(get_gateway(0), member.process);
  }
  get_gateway(0).resume();
  EXPECT_TRUE(has_error(admin.run(cluster.get_admin_rpc().call(kListChunks, location.serving_address(), request)),
                        ErrorCode::kNotOwner));
}

INSTANTIATE_TEST_SUITE_P(Reads, SuspendedGatewayTest, testing::Combine(testing::Values(1, 128), testing::Bool()));

}  // namespace
}  // namespace strew
