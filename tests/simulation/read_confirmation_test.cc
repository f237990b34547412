// Reads that 5 members confirm, and takeovers that fence 8. The cluster has 12 disks, so every lane has all of them.
#include <gmock/gmock.h>

#include "protocol/journal_quorums.h"
#include "protocol/node_methods.h"
#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

ClusterSettings make_read_confirmation_settings() {
  ClusterSettings settings{.machine_count = 12, .volume_count = 1};
  settings.simulator.disk_latency = {20us, 50us};
  settings.gateway.volume.idle_timeout = 1h;
  return settings;
}

// Gateway 0 has 'a' in the memtable, so its reads need nothing but a confirmation.
class ReadConfirmationTest : public SessionFixture {
 protected:
  ReadConfirmationTest() : SessionFixture(make_read_confirmation_settings()) {}

  void SetUp() override {
    SessionFixture::SetUp();
    session = open_session(owner, 0).value();
    ASSERT_TRUE(owner.run(session->write(0, make_block('a'))));
    simulator.run_for(1s);
  }

  Result<char> read_at_owner() {
    ASSIGN_OR_RETURN(const BufferChain data, owner.run(session->read(0, kBlockBytes)));
    return static_cast<char>(flatten(data).data()[0]);
  }
  uint64_t get_renewal_count() { return cluster.get_durability_monitor().get_request_count(kRenewLease.number); }
  // The periodic probes add to some of the attempts.
  uint64_t count_min_renewals(const std::function<void()>& run_attempt) {
    uint64_t min_count = UINT64_MAX;
    for (int attempt = 0; attempt < 5; ++attempt) {
      const uint64_t initial_count = get_renewal_count();
      run_attempt();
      min_count = std::min(min_count, get_renewal_count() - initial_count);
    }
    return min_count;
  }
  uint64_t count_decisions() const {
    return simulator.get_event_count("controller.journal_decided") +
           simulator.get_event_count("controller.journal_partly_decided");
  }
  void remove_disk_of_node(size_t index) {
    const nlohmann::json disks = cluster.call_api("GET", "/v1/disks").value();
    const auto disk = std::ranges::find(disks, cluster.get_node(index).process.name, get_process_name);
    ASSERT_TRUE(cluster.call_api("DELETE", "/v1/disks/" + disk->at("id").dump(), {{"force", true}}));
  }
  // The clocks of the owner and of the first nodes stop.
  void suspend_with_owner(size_t node_count) {
    owner.suspend();
    for (size_t index = 0; index < node_count; ++index) cluster.get_node(index).process.suspend();
  }
  void resume_with_owner(size_t node_count) {
    owner.resume();
    for (size_t index = 0; index < node_count; ++index) cluster.get_node(index).process.resume();
  }
  std::string get_problems() { return cluster.call_api("GET", "/v1/status").value().at("problems").dump(); }

  SimulatedNetwork& network = simulator.get_network();
  SimulatedProcess& owner = get_gateway(0);
  std::unique_ptr<Session> session;
};

TEST_F(ReadConfirmationTest, ReadSendsFiveRenewals) {
  EXPECT_EQ(count_min_renewals([&] { EXPECT_EQ(read_at_owner(), 'a'); }), 5);
}

TEST_F(ReadConfirmationTest, ReadFromADiskSharesItsPacketWithARenewal) {
  constexpr uint64_t kWrittenBlockCount = 64;  // Written directly into a chunk, with 8 blocks on each of 8 disks.
  crash_gateway(1);
  ASSERT_TRUE(owner.run(session->write(kMiB, make_block('b', kWrittenBlockCount))));
  for (uint64_t block = 0; block < kWrittenBlockCount; block += 8) {
    uint64_t min_count = UINT64_MAX;
    for (int attempt = 0; attempt < 5; ++attempt) {
      simulator.run_for(110ms);
      const uint64_t initial_count = cluster.get_durability_monitor().get_send_count();
      ASSERT_TRUE(owner.run(session->read(kMiB + block * kBlockBytes, kBlockBytes)));
      min_count = std::min(min_count, cluster.get_durability_monitor().get_send_count() - initial_count);
    }
    EXPECT_EQ(min_count, 5) << "block " << block;
  }
}

TEST_F(ReadConfirmationTest, IdleLanesAreProbedRarelyUntilAMemberOfTheActiveLaneFails) {
  crash_gateway(1);
  const auto count_renewals_per_second = [&] {
    simulator.run_for(5s);
    const uint64_t initial_count = get_renewal_count();
    simulator.run_for(10s);
    return (get_renewal_count() - initial_count) / 10;
  };
  EXPECT_THAT(count_renewals_per_second(), testing::AllOf(testing::Ge(27), testing::Le(30)));
  crash_nodes({0});
  EXPECT_GE(count_renewals_per_second(), 3 * 11 * 2);
}

TEST_F(ReadConfirmationTest, AppendsThatCarryTheProbesKeepTheLease) {
  for (int count = 0; count < 500; ++count) {
    ASSERT_TRUE(owner.run(session->write(kBlockBytes, make_block('b'))));
    simulator.run_for(10ms);
  }
  EXPECT_GE(owner.get_event_count("journal.probe_carried"), 9);
  EXPECT_EQ(read_at_owner(), 'a');
  EXPECT_EQ(owner.get_event_count("journal.renewal_outside_lease"), 0);
}

TEST_F(ReadConfirmationTest, ReadThatArrivesWithAWriteSendsNoRenewal) {
  const auto write_and_read = [&]() -> Task<> {
    TaskScope write(owner);
    write.spawn(session->write(kBlockBytes, make_block('b')));
    EXPECT_TRUE(co_await session->read(0, kBlockBytes));
    co_await write.join();
    co_await sleep_for(10ms);
  };
  EXPECT_EQ(count_min_renewals([&] { owner.run(write_and_read); }), 0);
}

TEST_F(ReadConfirmationTest, PausedMembersDelayOnlyTheFirstRead) {
  for (const size_t first_index : {0, 4, 8}) {
    for (size_t index = first_index; index < first_index + 4; ++index) cluster.get_node(index).process.pause();
    const Duration start_time = simulator.get_time();
    ASSERT_EQ(read_at_owner(), 'a');
    EXPECT_LT(simulator.get_time() - start_time, 5ms);
    // A hedge also finds the paused members that the first round had not chosen.
    for (int count = 0; count < 3; ++count) ASSERT_EQ(read_at_owner(), 'a');
    const uint64_t hedge_count = simulator.get_event_count("journal.confirmation_hedged");
    for (int count = 0; count < 20; ++count) ASSERT_EQ(read_at_owner(), 'a');
    EXPECT_EQ(simulator.get_event_count("journal.confirmation_hedged"), hedge_count);
    for (size_t index = first_index; index < first_index + 4; ++index) cluster.get_node(index).process.resume();
    simulator.run_for(10ms);
  }
  EXPECT_GT(simulator.get_event_count("journal.confirmation_hedged"), 0);
}

TEST_F(ReadConfirmationTest, FourMembersConfirmNothing) {
  crash_gateway(1);
  crash_nodes({0, 1, 2, 3, 4, 5, 6});
  EXPECT_EQ(read_at_owner(), 'a');
  crash_nodes({7});
  EXPECT_FALSE(read_at_owner());
}

TEST_F(ReadConfirmationTest, OwnerWithoutALeaseNeedsEightMembers) {
  crash_gateway(1);
  crash_nodes({0, 1, 2, 3, 4});
  simulator.run_for(kLeaseDuration);
  EXPECT_FALSE(read_at_owner());
  start_nodes({4});
  EXPECT_EQ(read_at_owner(), 'a');
}

TEST_F(ReadConfirmationTest, TakeoverWaitsWhileASuspendedOwnerHasFiveUnfencedMembers) {
  suspend_with_owner(5);
  partition_from_controllers(owner);
  network.partition(owner, get_gateway(1));
  for (size_t index = 0; index < kFragmentCount; ++index) {
    network.partition(index < 5 ? get_gateway(1) : owner, cluster.get_node(index).process);
  }
  ASSERT_TRUE(wait_for_event("controller.takeover_started"));
  simulator.run_for(20s);
  resume_with_owner(5);
  EXPECT_EQ(read_at_owner(), 'a');
  suspend_with_owner(5);
  EXPECT_EQ(count_decisions(), 0);

  // The owner does not learn of the eighth fence.
  SimulatedProcess& node = cluster.get_node(0).process;
  node.resume();
  network.partition(owner, node);
  network.unblock_link(get_gateway(1), node);
  network.unblock_link(node, get_gateway(1));
  ASSERT_TRUE(wait_for_event("controller.journal_decided"));
  resume_with_owner(5);
  EXPECT_FALSE(read_at_owner());
}

TEST_F(ReadConfirmationTest, FiveRemovedDisksAreGivenUpAfterALeaseThatNoClockJumpShortens) {
  session.reset();
  crash_gateway(0);
  erase_nodes({0, 1, 2, 3, 4});
  start_nodes({0, 1, 2, 3, 4});
  ASSERT_TRUE(wait_for_event("controller.takeover_started"));
  simulator.run_for(20s);
  EXPECT_THAT(get_problems(), testing::HasSubstr("must fence 8 disks of each lane, and waits for disk "));
  EXPECT_EQ(count_decisions(), 0);

  const nlohmann::json disks = cluster.call_api("GET", "/v1/disks").value();
  for (const nlohmann::json& disk : disks) {
    if (disk.at("state") != "failed") continue;
    ASSERT_TRUE(cluster.call_api("DELETE", "/v1/disks/" + disk.at("id").dump(), {{"force", true}}));
  }
  const Duration start_time = simulator.get_time();
  simulator.run_for(1500ms);
  get_gateway(1).jump_clock_forward(kLeaseDuration);
  ASSERT_TRUE(simulator.run_until([&] { return count_decisions() > 0; }, 60s));
  EXPECT_GE(simulator.get_time() - start_time, kLeaseDuration);
}

// The owner and nodes 0 to 4 are cut off from all others.
class CutOffDiskRemovalTest : public ReadConfirmationTest {
 protected:
  static constexpr size_t kCutOffCount = 5;

  void cut_off_owner() {
    std::set<const SimulatedProcess*> minority{&owner};
    for (size_t index = 0; index < kCutOffCount; ++index) minority.insert(&cluster.get_node(index).process);
    for (const ClusterMember& member : cluster.get_members()) {
      if (minority.contains(&member.process)) continue;
      for (const SimulatedProcess* process : minority) network.partition(*process, member.process);
    }
    ASSERT_TRUE(wait_for_event("controller.takeover_started"));
  }
  // Returns whether another gateway then decides the journal.
  bool remove_disks(size_t disk_count) {
    for (size_t index = 0; index < disk_count; ++index) remove_disk_of_node(index);
    return simulator.run_until([&] { return count_decisions() > 0; }, 60s);
  }
};

TEST_F(CutOffDiskRemovalTest, AllowsNoStaleRead) {
  ASSERT_NO_FATAL_FAILURE(cut_off_owner());
  ASSERT_TRUE(remove_disks(kCutOffCount));
  EXPECT_FALSE(read_at_owner());
}

TEST_F(CutOffDiskRemovalTest, AllowsNoStaleReadAtASuspendedOwner) {
  owner.suspend();
  ASSERT_NO_FATAL_FAILURE(cut_off_owner());
  ASSERT_TRUE(remove_disks(kCutOffCount));
  owner.resume();
  EXPECT_FALSE(read_at_owner());
}

TEST_F(CutOffDiskRemovalTest, OneRunningClockEndsTheLease) {
  suspend_with_owner(kCutOffCount - 1);
  ASSERT_NO_FATAL_FAILURE(cut_off_owner());
  ASSERT_TRUE(remove_disks(kCutOffCount));
  resume_with_owner(kCutOffCount - 1);
  EXPECT_FALSE(read_at_owner());
}

TEST_F(CutOffDiskRemovalTest, FourRemovalsNeedNoClock) {
  suspend_with_owner(kCutOffCount);
  ASSERT_NO_FATAL_FAILURE(cut_off_owner());
  EXPECT_FALSE(remove_disks(kCutOffCount - 1));
  EXPECT_THAT(get_problems(), testing::HasSubstr("must fence 8 disks of each lane, and waits for disk "));
  resume_with_owner(kCutOffCount);
  EXPECT_EQ(read_at_owner(), 'a');
}

TEST_F(ReadConfirmationTest, RepliesToAnEarlierAppendConfirmNoRead) {
  const auto for_each_node = [&](const auto& function) {
    for (size_t index = 0; index < kFragmentCount; ++index) function(cluster.get_node(index).process);
  };
  for_each_node([&](const SimulatedProcess& node) { network.block_link(node, owner); });
  TaskScope requests(owner);
  requests.spawn(session->write(kBlockBytes, make_block('x')));
  simulator.run_for(2ms);
  owner.suspend();
  partition_from_controllers(owner);
  ASSERT_TRUE(is_success(write_blocks(1, 0, 'b')));

  // The nodes get no further request, so only the delayed replies arrive.
  for_each_node([&](const SimulatedProcess& node) { network.block_link(owner, node); });
  owner.resume();
  bool has_stale_result = false;
  requests.spawn([&]() -> Task<> {
    const Result<BufferChain> data = co_await session->read(0, kBlockBytes);
    has_stale_result = data && flatten(*data).data()[0] != 'b';
  });
  simulator.run_for(100us);
  for_each_node([&](const SimulatedProcess& node) { network.unblock_link(node, owner); });
  simulator.run_for(5s);
  EXPECT_FALSE(has_stale_result);
}

TEST_F(ReadConfirmationTest, TakeoverWaitsForNoLease) {
  session.reset();
  cluster.get_node(0).process.pause();
  crash_gateway(0);
  ASSERT_TRUE(wait_for_event("controller.takeover_started"));
  const Duration start_time = simulator.get_time();
  ASSERT_TRUE(wait_for_event("controller.journal_decided"));
  // The recoverer learns of its role from a heartbeat, and then waits briefly for the paused member.
  EXPECT_LT(simulator.get_time() - start_time, 1500ms);
}

}  // namespace
}  // namespace strew
