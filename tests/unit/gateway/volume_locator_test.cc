#include "gateway/routing/volume_locator.h"

#include <gtest/gtest.h>

#include "protocol/conversions.h"
#include "protocol/journal_methods.h"
#include "protocol/view_methods.h"
#include "protocol/volume_methods.h"
#include "rpc/server.h"
#include "runtime/simulator/simulator.h"

namespace strew {
namespace {

// A gateway that has its view and a waiting guest, and whose requests for a journal fail with open_error.
class StartingGatewayTest : public testing::Test {
 protected:
  StartingGatewayTest() {
    server.add_handler(kGetClusterView, [](auto) -> Task<Result<Message<wire::GetClusterViewResponse>>> {
      wire::ClusterViewChanges changes;
      *changes.add_ranges() = to_wire(Range{.first = 0, .last = kRingPositionCount - 1, .version = 1});
      Message<wire::GetClusterViewResponse> response;
      response.body.set_changes(changes.SerializeAsString());
      co_return response;
    });
    server.add_handler(kOpenJournal, [this](auto) -> Task<Result<Message<wire::JournalRecord>>> {
      co_return make_error(open_error, "no journal");
    });
    server.add_handler(kLocateVolume, [](auto) -> Task<Result<Message<wire::LocateVolumeResponse>>> { co_return {}; });
    EXPECT_TRUE(server.listen("leader:1"));
    gateway.spawn(view.run());
    gateway.spawn([this]() -> Task<> {
      for (;; co_await sleep_for(100ms)) (void)co_await controller.call(kOpenJournal, {});
    });
    gateway.spawn([this]() -> Task<> {
      is_resolved = (co_await locator.find_record("volume", gateway.now() + kOpenSessionTimeout, nullptr)).has_value();
    });
  }
  ~StartingGatewayTest() override { gateway.crash(); }

  Simulator simulator{1};
  SimulatedProcess& leader = simulator.add_process("leader");
  SimulatedProcess& gateway = simulator.add_process("gateway");
  ErrorCode open_error = ErrorCode::kBusy;
  bool is_resolved = false;
  RpcServer server{leader, {}};
  RpcClient rpc{gateway, {}};
  ControllerClient controller{rpc, {"leader:1"}};
  ClusterView view{gateway, rpc, controller};
  TakeoverListings listings;
  VolumeLocator locator{gateway, rpc, controller, view, listings};
};

TEST_F(StartingGatewayTest, GuestWaitsForTheListingWhileTheLeaderIsBusy) {
  simulator.run_for(30s);
  ASSERT_FALSE(is_resolved);
  TakeoverListings::Listing listing(listings);
  wire::VolumeRecord record;
  record.set_name("volume");
  listing.set_volumes({&record, 1}, gateway.now());
  simulator.run_for(1ms);
  EXPECT_TRUE(is_resolved);
  EXPECT_EQ(gateway.get_event_count("gateway.volume_lookup"), 0);
}

TEST_F(StartingGatewayTest, GuestLooksItsVolumeUpIfTheJournalFailsForAnotherCause) {
  open_error = ErrorCode::kTooFewHomes;
  EXPECT_TRUE(simulator.run_until([&] { return is_resolved; }, 6s));
  EXPECT_EQ(gateway.get_event_count("gateway.volume_lookup"), 1);
}

}  // namespace
}  // namespace strew
