#include <deque>
#include <ranges>

#include "chunk/cluster_view.h"
#include "controller/repair/placement_store.h"
#include "protocol/view_methods.h"
#include "protocol/volume_methods.h"
#include "tests/unit/controller/test_cluster.h"

namespace strew {
namespace {

class ViewTest : public ControllerTest {
 protected:
  static constexpr uint32_t kPageVersionCount = 4;

  ViewTest() { controller_settings.placement.ranges_per_page = kPageVersionCount; }

  int count_next_disks(ViewFeed& feed) {
    const wire::GetClusterViewResponse reply = client_process.run(feed.fetch_next_reply()).value();
    feed.advance_past(reply);
    wire::ClusterViewChanges changes;
    EXPECT_TRUE(changes.ParseFromString(reply.changes()));
    return changes.disks_size();
  }

  void expect_current_map(ClusterView& view) {
    ASSERT_TRUE(client_process.run(view.refresh()));
    const StoredState state = client_process.run(read_stored_state(metadata)).value();
    const PlacementMap expected = client_process.run(decode_placement_map(state.image)).value();
    EXPECT_TRUE(view.is_loaded());
    EXPECT_EQ(view.get_map().list_ranges(0, SIZE_MAX), expected.list_ranges(0, SIZE_MAX));
  }
};

TEST_F(ViewTest, OnlyChangedDisksAreReturnedWithinATermAndAcrossTerms) {
  start_cluster(14, 4);
  ViewFeed feed(client_rpc, leader_client);
  EXPECT_EQ(count_next_disks(feed), 56);
  nodes[1].get_disk().set_used_bytes(4096);
  nodes[2].get_disk().set_used_bytes(kGiB / 2);
  nodes[3].get_disk().set_is_slow(true);
  simulator.run_for(1s);
  EXPECT_EQ(count_next_disks(feed), 2);
  restart_controllers();
  simulator.run_for(1s);
  EXPECT_EQ(count_next_disks(feed), 0);

  nodes[4].get_disk().set_failure("broken");
  simulator.run_for(1s);
  restart_controllers();
  simulator.run_for(1s);
  EXPECT_EQ(count_next_disks(feed), nodes[4].get_disk().id() < 32 ? 31 : 25);  // One of the two pages.
  EXPECT_EQ(count_next_disks(feed), 0);
}

TEST_F(ViewTest, LeaderSendsEachPageOnceForAllGateways) {
  start_cluster(70, 1);
  size_t page_count = 0;
  for (int index = 0; index < 4; ++index) {
    ClusterView view(client_process, client_rpc, leader_client);
    expect_current_map(view);
    page_count = view.get_map().get_version() / kPageVersionCount;
  }
  EXPECT_EQ(page_count, 35);
  EXPECT_EQ(count_events("map_page_sent"), page_count);
  EXPECT_GT(simulator.get_event_count("view.page_relayed"), 4 * page_count);  // Some came through two relays.
}

TEST_F(ViewTest, MostOfAPartialLastPageIsRelayedToo) {
  controller_settings.placement.ranges_per_disk = 480;
  controller_settings.placement.ranges_per_page = 128;
  start_cluster(70, 1);
  ClusterView view(client_process, client_rpc, leader_client);
  expect_current_map(view);
  ASSERT_EQ(view.get_map().get_version(), 21 * 128 + 112);
  EXPECT_EQ(count_events("map_page_sent"), 22);
  EXPECT_EQ(call(kGetClusterView, {}).value().relayed_version(), 21 * 128 + 64);
}

TEST_F(ViewTest, OutdatedPagesAndDeadRelaysGiveTheCurrentMap) {
  start_cluster(70, 1);
  ClusterView early_view(client_process, client_rpc, leader_client);
  expect_current_map(early_view);
  const uint64_t first_version = early_view.get_map().get_version();
  nodes[0].get_disk().set_failure("broken");
  simulator.run_for(5s);
  expect_current_map(early_view);
  EXPECT_GT(early_view.get_map().get_version(), first_version);

  // These are all machines of one group of relays.
  for (ScriptedNode& node : nodes) {
    if (node.reply->machine() % 32 == 2) node.process->crash();
  }
  ClusterView late_view(client_process, client_rpc, leader_client);
  const uint64_t failure_count = simulator.get_event_count("rpc.connect_failed");
  expect_current_map(late_view);
  EXPECT_GT(simulator.get_event_count("rpc.connect_failed"), failure_count);
}

TEST_F(ViewTest, RelayedDiskTableIsSentOncePerGroupAndNeverMakesAViewOutdated) {
  controller_settings.placement.max_direct_disk_count = 20;
  start_cluster(70, 1);
  const auto expect_failed_disks = [&](ClusterView& view, int expected_count) {
    ASSERT_TRUE(client_process.run(view.refresh()));
    EXPECT_EQ(view.get_disks().size(), 70);
    EXPECT_EQ(std::ranges::count(std::views::values(view.get_disks()), wire::DISK_FAILED, &wire::DiskInfo::state),
              expected_count);
  };
  const auto shared_map = std::make_shared<SharedMap>();
  std::deque<ClusterView> views;
  while (views.size() < 96) {
    expect_failed_disks(views.emplace_back(client_process, client_rpc, leader_client, nullptr, shared_map), 0);
  }
  EXPECT_EQ(count_events("disk_table_sent"), 32);
  EXPECT_EQ(count_events("map_page_sent"), 35);
  EXPECT_LT(simulator.get_event_count("view.page_relayed"), 2 * (35 + 96));  // Only the first view loads the map.

  // The relays still have the earlier table, which is now of another term too.
  for (const bool changes_leader : {false, true}) {
    nodes[changes_leader ? 1 : 0].get_disk().set_failure("broken");
    simulator.run_for(500ms);
    if (changes_leader) restart_controllers();
    expect_failed_disks(views.emplace_back(client_process, client_rpc, leader_client), changes_leader ? 2 : 1);
    expect_failed_disks(views.front(), changes_leader ? 2 : 1);
  }
}

TEST_F(ViewTest, CarriedPollIsAppliedUnlessAFetchHasOvertakenIt) {
  start_cluster(14, 1);
  ClusterView view(client_process, client_rpc, leader_client);
  expect_current_map(view);
  const DiskId id{nodes[0].get_disk().id()};
  for (const bool is_overtaken : {false, true}) {
    const uint64_t first_bytes = is_overtaken ? kGiB / 2 : kGiB / 8;
    nodes[0].get_disk().set_used_bytes(first_bytes);
    simulator.run_for(1s);
    wire::GetClusterViewRequest request;
    const ViewFeed::Poll poll = view.begin_poll(request);
    const wire::GetClusterViewResponse reply = call(kGetClusterView, request).value();
    nodes[0].get_disk().set_used_bytes(first_bytes + kGiB / 8);
    simulator.run_for(1s);
    if (is_overtaken) ASSERT_TRUE(client_process.run(view.refresh()));
    view.finish_poll(poll, reply);
    EXPECT_EQ(view.find_disk(id)->used_bytes(), first_bytes + (is_overtaken ? kGiB / 8 : 0));
    EXPECT_EQ(view.get_refresh_time() == poll.start_time, !is_overtaken);
  }
}

TEST_F(ViewTest, GatewayOfALargeClusterPollsLessOftenAndQueuesItsVolumeCalls) {
  SimulatedProcess& process = simulator.add_process("c0");
  size_t call_count = 0;
  process.spawn([&]() -> Task<> {
    RpcServer server(process, {});
    server.add_handler(kLocateVolume, [&](auto) -> Task<Result<Message<wire::LocateVolumeResponse>>> {
      ++call_count;
      co_await sleep_for(1500ms);
      co_return {};
    });
    EXPECT_TRUE(server.listen("c0:1"));
    co_await sleep_until(kNoDeadline);
  });
  const auto count_sent_calls = [&](uint32_t journal_count) {
    leader_client.set_journal_count(journal_count);
    std::vector<Task<Result<wire::LocateVolumeResponse>>> calls;
    while (calls.size() < 10) calls.push_back(leader_client.call(kLocateVolume, wire::LocateVolumeRequest(), 2s));
    (void)client_process.run(await_all(std::move(calls)));
    return std::exchange(call_count, 0);
  };
  EXPECT_EQ(count_sent_calls(100), 10);
  EXPECT_EQ(leader_client.get_poll_interval(), 250ms);
  EXPECT_EQ(leader_client.get_volume_report_interval(), 0s);
  EXPECT_EQ(count_sent_calls(4000), 4);  // Two at a time. The others time out without being sent.
  EXPECT_EQ(leader_client.get_poll_interval(), 1s);
  EXPECT_EQ(leader_client.get_volume_report_interval(), 5s);
  process.crash();
}

}  // namespace
}  // namespace strew
