// Many gateways or volumes return at once.
#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

class MassRestartTest : public SessionFixture {
 protected:
  static constexpr size_t kGatewayCount = 12;

  MassRestartTest() : SessionFixture({.gateway_count = kGatewayCount, .volume_count = kGatewayCount}) {}
};

TEST_F(MassRestartTest, GatewaysThatReturnOneByOneKeepTheirVolumes) {
  for (size_t index = 0; index < kGatewayCount; ++index) {
    const std::unique_ptr<Session> session = open_session(get_gateway(index), index).value();
    ASSERT_TRUE(get_gateway(index).run(session->write(0, make_block('a'))));
  }
  for (size_t index = 0; index < kGatewayCount; ++index) crash_gateway(index);
  simulator.run_for(5s);
  for (size_t index = 0; index < kGatewayCount; ++index) {
    cluster.start(cluster.get_member(ClusterMember::Role::kGateway, index));
    simulator.run_for(200ms);
  }
  simulator.run_for(5s);
  for (size_t index = 0; index < kGatewayCount; ++index) {
    EXPECT_EQ(get_gateway(index).get_event_count("volume.adopted"), 1) << "gateway " << index;
  }
}

// Gateway 0 owns all volumes, and their clients are at the others.
class MassHandoffTest : public SessionFixture {
 protected:
  static constexpr size_t kForwarderCount = 4;
  static constexpr size_t kVolumeCount = 200;
  static constexpr uint64_t kWriteBlocks = 128;
  static constexpr size_t kDepth = 2;

  MassHandoffTest()
      : SessionFixture({.disk_bytes = 4 * kGiB,
                        .gateway_count = kForwarderCount + 1,
                        .volume_count = kVolumeCount,
                        .node = {},
                        .gateway = {}}) {}
};

// The owner's link would need 50 s for the first writes of all clients.
TEST_F(MassHandoffTest, OverloadedOwnerReturnsItsVolumesWithoutFailingAWrite) {
  for (size_t index = 0; index < kVolumeCount; ++index) {
    const std::unique_ptr<Session> session = open_session(get_gateway(0), index).value();
    ASSERT_TRUE(get_gateway(0).run(session->write(0, make_block('a'))));
  }
  simulator.get_network().set_link_conditions(get_gateway(0), {.bytes_per_second = 6 * kMiB});
  std::vector<std::unique_ptr<Session>> sessions;
  sessions.reserve(kVolumeCount);
  const auto get_forwarder = [&](size_t index) -> SimulatedProcess& {
    return get_gateway(1 + index % kForwarderCount);
  };
  for (size_t index = 0; index < kVolumeCount; ++index)
    sessions.push_back(open_session(get_forwarder(index), index).value());
  simulator.run_for(2s);

  const Buffer data = make_block('b', kWriteBlocks);
  const Duration start_time = simulator.get_time();
  size_t ended_count = 0;
  std::map<std::string, size_t> error_counts;
  std::deque<TaskScope> clients;
  for (size_t index = 0; index < kVolumeCount * kDepth; ++index) {
    clients.emplace_back(get_forwarder(index / kDepth)).spawn([&, index]() -> Task<> {
      const Result<> written = co_await sessions[index / kDepth]->write(index % kDepth * data.size(), data);
      if (!written) ++error_counts[written.error().message];
      ++ended_count;
    });
  }
  ASSERT_TRUE(simulator.run_until([&] { return ended_count == clients.size(); }, 300s));
  EXPECT_LT(simulator.get_time() - start_time, 10s);
  EXPECT_EQ(error_counts, (std::map<std::string, size_t>{}));
  EXPECT_EQ(simulator.get_event_count("volume.released"), kVolumeCount);
}

}  // namespace
}  // namespace strew
