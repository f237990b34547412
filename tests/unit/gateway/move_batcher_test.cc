#include "gateway/ownership/move_batcher.h"

#include <gmock/gmock.h>

#include "protocol/volume_methods.h"
#include "rpc/server.h"
#include "runtime/simulator/simulator.h"

namespace strew {
namespace {

class MoveBatcherTest : public testing::Test {
 protected:
  MoveBatcherTest() {
    server.add_handler(kMoveVolumes, [this](auto request) -> Task<Result<Message<wire::MoveVolumesResponse>>> {
      move_counts.push_back(request.body.moves_size());
      Message<wire::MoveVolumesResponse> response;
      for (const auto& move : request.body.moves()) response.body.add_volumes()->set_id(move.volume());
      co_return response;
    });
    EXPECT_TRUE(server.listen("leader:1"));
  }

  void start_move(uint32_t volume, size_t root_bytes = 0) {
    wire::MoveVolumesRequest::Move move;
    move.set_volume(volume);
    move.set_root(std::string(root_bytes, 'r'));
    callers.spawn([this, volume, move]() -> Task<> { results[volume] = co_await batcher->request_move(move); });
  }

  Simulator simulator{1};
  SimulatedProcess& leader = simulator.add_process("leader");
  SimulatedProcess& gateway = simulator.add_process("gateway");
  std::vector<int> move_counts;  // By request.
  std::map<uint32_t, Result<wire::VolumeRecord>> results;
  RpcServer server{leader, {}};
  RpcClient rpc{gateway, {}};
  ControllerClient controller{rpc, {"leader:1"}};
  std::optional<MoveBatcher> batcher{std::in_place, gateway, controller, JournalId{1}};
  TaskScope callers{gateway};
};

TEST_F(MoveBatcherTest, FirstMoveIsSentAtOnceAndThoseOfTheNextMillisecondsShareARequest) {
  for (uint32_t volume = 1; volume <= 8; ++volume) {
    start_move(volume);
    simulator.run_for(1ms);
  }
  simulator.run_for(1s);
  EXPECT_THAT(move_counts, testing::ElementsAre(1, 7));
  for (uint32_t volume = 1; volume <= 8; ++volume) EXPECT_EQ(results.at(volume).value().id(), volume);
}

TEST_F(MoveBatcherTest, LargeRootsAreDividedAmongRequests) {
  for (uint32_t volume = 1; volume <= 5; ++volume) start_move(volume, 200 * kKiB);
  simulator.run_for(1s);
  EXPECT_THAT(move_counts, testing::UnorderedElementsAre(2, 2, 1));
}

TEST_F(MoveBatcherTest, CallerGetsAnErrorWhenTheJournalIsClosed) {
  start_move(1);
  batcher.reset();
  simulator.run_for(1s);
  EXPECT_TRUE(has_error(results.at(1), ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace strew
