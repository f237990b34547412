#include "gateway/io_meter.h"

#include <gtest/gtest.h>

#include "runtime/simulator/simulator.h"
#include "tests/unit/gateway/memory_session.h"

namespace strew {
namespace {

TEST(IoMeterTest, RatesWaitForTheirHeartbeatButConnectionsAndFailuresDoNot) {
  Simulator simulator;
  SimulatedProcess& process = simulator.add_process("gateway");
  MemoryVolume volume(kBlockBytes);
  IoMeter meter(process);
  const auto report_clients = [&](bool includes_rates) {
    simulator.run_for(1s);
    wire::GatewayHeartbeatRequest request;
    meter.fill_heartbeat(request, includes_rates);
    return request.clients();
  };
  ASSERT_TRUE(report_clients(false).empty());
  std::unique_ptr<Session> session = meter.meter_session(VolumeId{1}, std::make_unique<MemorySession>(volume));
  EXPECT_EQ(report_clients(false).at(0).connection_count(), 1);

  ASSERT_TRUE(process.run(session->read(0, kBlockBytes)));
  EXPECT_TRUE(report_clients(false).empty());
  ASSERT_TRUE(process.run(session->read(0, kBlockBytes)));
  EXPECT_GT(report_clients(true).at(0).reads().requests_per_second(), 0);

  volume.error = Error{ErrorCode::kNoSpace, "the cluster is full"};
  ASSERT_FALSE(process.run(session->read(0, kBlockBytes)));
  EXPECT_EQ(report_clients(false).at(0).reads().recent_failure_count(), 1);
  simulator.run_for(5s);
  EXPECT_EQ(report_clients(false).at(0).reads().recent_failure_count(), 0);
  session.reset();
  EXPECT_EQ(report_clients(false).at(0).connection_count(), 0);
}

}  // namespace
}  // namespace strew
