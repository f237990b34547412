// A takeover fences only the recorded lanes, so no round may start on a lane that has left the set.
#include "journal/lane_prober.h"

#include <gtest/gtest.h>

#include <set>

#include "chunk/chunk_client.h"
#include "protocol/node_methods.h"
#include "rpc/server.h"
#include "runtime/simulator/simulator.h"

namespace strew {
namespace {

constexpr uint32_t kProbedLaneCount = kPreferredLaneCount + 1;

uint32_t get_disk_id(uint64_t lane_id, size_t index) { return lane_id * kFragmentCount + index; }

wire::JournalRecord make_journal_record() {
  wire::JournalRecord record;
  for (uint64_t lane_id = 1; lane_id <= kProbedLaneCount; ++lane_id) {
    wire::Lane& lane = *record.add_lanes();
    lane.set_id(lane_id);
    for (size_t index = 0; index < kFragmentCount; ++index) lane.add_members()->set_disk(get_disk_id(lane_id, index));
  }
  return record;
}

class LaneProberTest : public testing::Test {
 protected:
  LaneProberTest() {
    server.add_handler(kRenewLease, [this](auto request) { return renew_lease(std::move(request)); });
    EXPECT_TRUE(server.listen("node:1"));
    for (const std::shared_ptr<Lane>& lane : lanes.get_all()) {
      for (Lane::Member& member : lane->members) {
        wire::DiskInfo& disk = disks[member.target.disk()];
        disk.set_id(member.target.disk());
        disk.set_machine(member.target.disk());
        disk.set_state(wire::DISK_UP);
        disk.set_address("node:1");
        member.cached_disk = &disk;
      }
    }
    tasks.spawn(prober.run());
  }

  Task<Result<Message<wire::RenewLeaseResponse>>> renew_lease(Message<wire::RenewLeaseRequest> request) {
    if (unreachable_disks.contains(request.body.target().disk())) co_await sleep_for(10s);
    Message<wire::RenewLeaseResponse> response;
    response.body.set_open_id(1);
    response.body.set_clock_ns(process.now().time_since_epoch().count());
    co_return response;
  }

  Simulator simulator{1};
  SimulatedProcess& process = simulator.add_process("node");
  std::map<uint32_t, wire::DiskInfo> disks;
  std::set<uint32_t> unreachable_disks;
  RpcServer server{process, {}};
  RpcClient rpc{process, {}};
  ControllerClient controller{rpc, {"controller:1"}};
  ClusterView view{process, rpc, controller};
  ChunkClient chunks{process, rpc, controller, view};
  ClusterServices services{process, rpc, controller, view, chunks};
  LaneSet lanes{services, make_journal_record(), [] {}};
  ReadBarrier barrier{process, lanes, kConfirmationQuorum};
  LaneProber prober{services, lanes, barrier};
  TaskScope tasks{process};
};

TEST_F(LaneProberTest, RetiredLaneConfirmsNoLaterRead) {
  simulator.run_for(2200ms);
  const std::shared_ptr<Lane> second_lane = lanes.get_all()[1];
  ASSERT_TRUE(second_lane->is_probe_skipped);

  // One member delays the first probe after the switch by kRenewalTimeout.
  unreachable_disks.insert(get_disk_id(2, 0));
  lanes.report_failure(*lanes.get_active(), 0, ErrorCode::kUnavailable);
  ASSERT_EQ(lanes.get_active(), second_lane);
  simulator.run_for(50ms);
  for (const size_t index : {0, 1}) lanes.report_failure(*second_lane, index, ErrorCode::kTimeout);
  ASSERT_EQ(lanes.remove_surplus_lanes(), std::vector{second_lane->id});

  // A takeover may now fence the recorded lanes without this owner's knowledge.
  for (const std::shared_ptr<Lane>& lane : lanes.get_all()) {
    for (const Lane::Member& member : lane->members) unreachable_disks.insert(member.target.disk());
  }
  EXPECT_FALSE(process.run(barrier.confirm_ownership(process.now() + 2 * kRenewalTimeout)));
}

}  // namespace
}  // namespace strew
