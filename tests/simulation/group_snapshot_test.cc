// Group snapshots under a chain of dependent writes: number N goes to volume N modulo 3, once N - 1 is acknowledged.
// A snapshot of one instant therefore has exactly the numbers up to some N.
#include "controller/http/api_caller.h"
#include "tests/simulation/harness/fault_schedule.h"
#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

class GroupSnapshotTest : public testing::TestWithParam<uint64_t>, public SessionCluster {
 protected:
  using Role = ClusterMember::Role;
  static constexpr size_t kChainedVolumeCount = 3;
  // Another gateway repeats a write that has not been acknowledged for this long.
  static constexpr Duration kFailoverTimeout = 2s;

  struct TakenSnapshot {
    std::string name;
    uint64_t min_write_count = 0;
    uint64_t max_write_count = 0;
  };

  GroupSnapshotTest() : SessionCluster(GetParam(), {.gateway_count = 3, .volume_count = 4, .volume_bytes = kMiB}) {}

  void SetUp() override {
    cluster.add_gateway_client(std::bind_front(&GroupSnapshotTest::write_chain, this));
    ASSERT_TRUE(is_success(bring_up()));
    is_writing = true;
    last_progress_time = simulator.get_time();
    ASSERT_TRUE(wait_for_writes());
    max_write_duration = {};
  }
  void TearDown() override { EXPECT_TRUE(is_success(cluster.check_no_violation())); }

  // Each number has 8 bytes of its own, so a repeated write changes nothing.
  Task<> write_chain(SimulatedProcess& process, SessionProvider& provider) {
    std::array<std::unique_ptr<Session>, kChainedVolumeCount> sessions;
    for (;; co_await sleep_for(write_interval)) {
      const uint64_t number = write_count;
      const Duration start_time = simulator.get_time();
      const size_t gateway_index = (number + (start_time - last_progress_time) / kFailoverTimeout) % 3;
      if (!is_writing || &get_gateway(gateway_index) != &process) continue;
      std::unique_ptr<Session>& session = sessions[number % kChainedVolumeCount];
      if (!session) {
        auto opened = co_await provider.open_session(cluster.get_volumes()[number % kChainedVolumeCount].name);
        if (opened) session = std::move(*opened);
        continue;
      }
      const uint64_t offset = number / kChainedVolumeCount * sizeof(number);
      if (!co_await session->write(offset, Buffer::copy_from(to_bytes(fmt::format("{:08}", number))))) {
        session.reset();
      } else if (number == write_count) {
        ++write_count;
        last_progress_time = simulator.get_time();
        max_write_duration = std::max(max_write_duration, last_progress_time - start_time);
      }
    }
  }

  bool wait_for_writes() {
    const uint64_t expected_count = write_count + 30;
    return simulator.run_until([&] { return write_count >= expected_count; }, 120s);
  }

  Task<Result<wire::ApiResponse>> send_command(std::string path, nlohmann::json body) {
    wire::ApiRequest request;
    request.set_method("POST");
    request.set_path(std::move(path));
    request.set_json(body.dump());
    return api::call_leader(cluster.get_admin(), cluster.get_admin_controller(), request,
                            []() -> Task<bool> { co_return true; });
  }

  // volume3 stays detached.
  Task<> take_snapshot() {
    TakenSnapshot snapshot{fmt::format("s{}", command_count++), write_count};
    const nlohmann::json body = {{"name", snapshot.name}};
    const auto reply = co_await send_command("/v1/snapshots/volume0,volume1,volume2,volume3", body);
    snapshot.max_write_count = write_count + 1;
    if (reply) snapshots.push_back(snapshot);
    ++ended_command_count;
  }

  // Calls inject_fault once the command is about to be sent.
  void take_snapshot_during(const std::function<void()>& inject_fault) {
    const size_t snapshot_count = snapshots.size();
    const size_t earlier_count = ended_command_count;
    operator_tasks.spawn(take_snapshot());
    inject_fault();
    ASSERT_TRUE(simulator.run_until([&] { return ended_command_count > earlier_count; }, 60s));
    EXPECT_EQ(snapshots.size(), snapshot_count + 1);
    ASSERT_TRUE(wait_for_writes());
  }

  void wait_for_held_write() {
    const uint64_t count = simulator.get_event_count("snapshot.write_held");
    ASSERT_TRUE(simulator.run_until([&] { return simulator.get_event_count("snapshot.write_held") > count; }, 10s));
  }

  // Without a delay, the captures would be closer together than two writes.
  void delay_leader_requests(size_t gateway_index, Duration delay) {
    for (const ClusterMember& controller : cluster.list_members(Role::kController))
      simulator.get_network().set_link_delay(controller.process, get_gateway(gateway_index), delay);
  }

  // Returns the number of writes that the exports have, which must be a prefix of the chain.
  Result<uint64_t> count_chained_writes(const std::string& export_suffix) {
    std::vector<std::string> contents;
    SimulatedProcess& gateway = get_gateway(0);
    for (size_t index = 0; index < kChainedVolumeCount; ++index) {
      const std::string name = locate_volume(index).export_name() + export_suffix;
      ASSIGN_OR_RETURN(const auto session, gateway.run(providers.at(gateway.name)->open_session(name)));
      ASSIGN_OR_RETURN(const BufferChain data, gateway.run(session->read(0, (write_count + 1) * sizeof(uint64_t))));
      contents.emplace_back(to_string_view(flatten(data).span()));
    }
    uint64_t count = 0;
    for (uint64_t number = 0; number <= write_count; ++number) {
      const std::string actual = contents[number % kChainedVolumeCount].substr(number / kChainedVolumeCount * 8, 8);
      if (actual == std::string(8, '\0')) continue;
      if (actual != fmt::format("{:08}", count++))
        return make_error(ErrorCode::kCorrupt, "{} has write {} without write {}", export_suffix, actual, count - 1);
    }
    return count;
  }

  void check_snapshots() {
    is_writing = false;
    for (const TakenSnapshot& snapshot : snapshots) {
      const Result<uint64_t> count = count_chained_writes("@" + snapshot.name);
      ASSERT_TRUE(count) << count.error().message;
      EXPECT_GE(*count, snapshot.min_write_count) << snapshot.name;
      EXPECT_LE(*count, snapshot.max_write_count) << snapshot.name;
    }
  }

  bool is_writing = false;
  Duration write_interval = 1ms;
  uint64_t write_count = 0;
  Duration last_progress_time{};
  Duration max_write_duration{};
  size_t command_count = 0;
  size_t ended_command_count = 0;
  std::vector<TakenSnapshot> snapshots;
  TaskScope operator_tasks{cluster.get_admin()};
};

TEST_P(GroupSnapshotTest, HasOneInstantAlthoughTheOwnersAreAskedAtDifferentTimes) {
  for (size_t index = 0; index < 6; ++index) {
    delay_leader_requests(index % 3, 60ms);
    take_snapshot_during([] {});
    delay_leader_requests(index % 3, 0ms);
  }
  EXPECT_GT(simulator.get_event_count("snapshot.write_held"), 0);
  EXPECT_EQ(simulator.get_event_count("snapshot.group_attempt_failed"), 0);
  EXPECT_LT(max_write_duration, 200ms);
  check_snapshots();
}

TEST_P(GroupSnapshotTest, ExpiredHoldDelaysNoWriteForASecondAndRepeatsTheCapture) {
  for (size_t index = 0; index < 3; ++index) {
    delay_leader_requests(index, 60ms);
    take_snapshot_during([&] {
      wait_for_held_write();
      delay_leader_requests(index, 1500ms);
      simulator.run_for(300ms);
      delay_leader_requests(index, 0ms);
    });
  }
  EXPECT_GT(simulator.get_event_count("snapshot.hold_expired"), 0);
  EXPECT_LT(max_write_duration, 1s);
  check_snapshots();
}

TEST_P(GroupSnapshotTest, CrashOfTheLeaderDelaysNoWriteForASecond) {
  ClusterMember& leader = cluster.find_leader();
  delay_leader_requests(1, 60ms);
  take_snapshot_during([&] {
    wait_for_held_write();
    cluster.crash(leader);
  });
  EXPECT_GT(simulator.get_event_count("snapshot.hold_expired"), 0);
  EXPECT_LT(max_write_duration, 1s);
  check_snapshots();
}

TEST_P(GroupSnapshotTest, WaitsForTheTakeoverOfAnOwnerThatCrashesOrPausesDuringItsHold) {
  delay_leader_requests(1, 60ms);
  take_snapshot_during([&] {
    wait_for_held_write();
    get_gateway(2).pause();
  });
  get_gateway(2).resume();
  take_snapshot_during([&] {
    wait_for_held_write();
    crash_gateway(1);
  });
  EXPECT_GE(simulator.get_event_count("controller.takeover_started"), 2);
  check_snapshots();
}

TEST_P(GroupSnapshotTest, RollbackRestoresThatInstantInAllVolumes) {
  take_snapshot_during([] {});
  check_snapshots();
  const uint64_t expected_count = count_chained_writes("@s0").value();
  ASSERT_LT(expected_count, count_chained_writes("").value());
  crash_gateway(1);
  const auto reply = cluster.get_admin().run(
      send_command("/v1/snapshots/volume0,volume1,volume2,volume3/s0/rollback", {{"force", true}}));
  ASSERT_TRUE(reply) << reply.error().message;
  EXPECT_EQ(count_chained_writes("").value(), expected_count);
}

TEST_P(GroupSnapshotTest, HasOneInstantUnderRandomFaults) {
  write_interval = 15ms;
  delay_leader_requests(1, 100ms);
  bool is_taking_snapshots = true;
  operator_tasks.spawn([&]() -> Task<> {
    for (; is_taking_snapshots && command_count < 90; co_await sleep_for(700ms)) co_await take_snapshot();
  });
  FaultSchedule faults(cluster, {"fault.bit_rot", "fault.unreadable_sectors", "fault.slow_clients",
                                 "fault.membership_change", "fault.full_disk", "fault.permanent_partition"});
  faults.run_phase(10);
  ASSERT_TRUE(wait_for_writes());
  is_taking_snapshots = false;
  ASSERT_TRUE(simulator.run_until([&] { return ended_command_count == command_count; }, 60s));
  take_snapshot_during([] {});
  check_snapshots();
}

INSTANTIATE_TEST_SUITE_P(Seeds, GroupSnapshotTest, testing::Range(get_test_seed(), get_test_seed() + 3));

}  // namespace
}  // namespace strew
