#include "protocol/conversions.h"
#include "protocol/journal_methods.h"
#include "protocol/membership_methods.h"
#include "protocol/truncation.h"
#include "protocol/volume_methods.h"
#include "tests/unit/controller/test_cluster.h"

namespace strew {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

class JournalTableTest : public ControllerTest {
 protected:
  JournalTableTest() { start_cluster(14, 3); }

  // Starts a gateway that has one volume, named like it.
  ScriptedGateway& start_owner(const std::string& name) {
    ScriptedGateway& gateway = start_gateway(name);
    EXPECT_TRUE(move_volume(gateway.journal.id(), create_volume(name), 0, 0, gateway.journal.id()));
    return gateway;
  }

  Result<wire::JournalRecord> decide(uint64_t journal, uint64_t caller, uint64_t end_sequence,
                                     const std::string& possible_loss = "") {
    wire::DecideJournalRequest request;
    request.set_journal(journal);
    request.set_caller_journal(caller);
    request.set_end_sequence(end_sequence);
    request.set_possible_loss(possible_loss);
    return call(kDecideJournal, request);
  }

  std::vector<uint64_t> get_recoveries(const ScriptedGateway& gateway) {
    const wire::GatewayHeartbeatResponse reply = call(kGatewayHeartbeat, gateway.heartbeat).value();
    std::vector<uint64_t> ids;
    for (const wire::JournalRecord& record : reply.journals_to_recover()) ids.push_back(record.id());
    return ids;
  }

  void look_up_volume_for(const std::string& name, Duration duration) {
    wire::LocateVolumeRequest request;
    request.set_name(name);
    for (const Duration end_time = simulator.get_time() + duration; simulator.get_time() < end_time;) {
      ASSERT_TRUE(call(kLocateVolume, request));
      simulator.run_for(100ms);
    }
  }

  // Starts gateways g0, g1 and so on with a volume each, and kills them together.
  void kill_owners(size_t gateway_count) {
    std::vector<SimulatedProcess*> processes;
    processes.reserve(gateway_count);
    for (size_t index = 0; index < gateway_count; ++index)
      processes.push_back(&*start_owner(fmt::format("g{}", index)).process);
    simulator.run_for(1s);
    for (SimulatedProcess* process : processes) process->cut_power();
  }

  std::set<uint64_t> get_live_lanes() {
    simulator.run_for(1s);
    std::set<uint64_t> lanes;
    for (const ScriptedNode& node : nodes) {
      for (const auto& disk : node.reply.value().disks())
        lanes.insert(disk.live_lanes().begin(), disk.live_lanes().end());
    }
    return lanes;
  }
};

TEST_F(JournalTableTest, LanesSpanTwelveMachinesAndAvoidEachOtherAndSuspectDisks) {
  nodes[0].get_disk().set_is_slow(true);
  simulator.run_for(1s);
  const wire::JournalRecord& journal = start_gateway("g0").journal;
  std::set<uint32_t> disks;
  for (const wire::Lane& lane : journal.lanes()) {
    std::set<std::string> machines;
    for (const wire::Lane::Member& member : lane.members()) {
      machines.insert(get_disk(member.disk()).at("machine").get<std::string>());
      disks.insert(member.disk());
    }
    EXPECT_EQ(machines.size(), 12);
  }
  EXPECT_EQ(disks.size(), 36);
  EXPECT_THAT(disks, Not(Contains(nodes[0].get_disk().id())));
}

TEST_F(JournalTableTest, OpenNeedsEightUpMachinesAndIsIdempotent) {
  for (int index = 0; index < 7; ++index) nodes[index].process->crash();
  simulator.run_for(3s);
  wire::OpenJournalRequest request;
  *request.mutable_cluster_versions() = to_wire(ClusterVersionInterval());
  request.set_gateway_name("g0");
  request.set_request_id(7);
  EXPECT_THAT(call(kOpenJournal, request), has_error_code(ErrorCode::kTooFewHomes));
  restart_node(nodes[0]);
  simulator.run_for(1s);
  const wire::JournalRecord record = call(kOpenJournal, request).value();
  EXPECT_EQ(record.lanes(2).members_size(), 12);
  for (const int index : {1, 2}) restart_node(nodes[index]);  // A new leader needs 8 holders of the control state.
  restart_controllers();
  EXPECT_EQ(call(kOpenJournal, request).value().SerializeAsString(), record.SerializeAsString());
}

TEST_F(JournalTableTest, TruncationThatFailsItsChecksumIsNotRecorded) {
  const wire::JournalRecord& journal = start_gateway("g0").journal;
  wire::UpdateLanesRequest request;
  request.set_journal(journal.id());
  request.set_revision(journal.revision());
  request.set_truncation(34);
  request.set_truncation_checksum(compute_truncation_checksum(journal.id(), 2));
  EXPECT_TRUE(has_error(call(kUpdateLanes, request), ErrorCode::kCorrupt));
  request.set_truncation(2);
  EXPECT_EQ(call(kUpdateLanes, request).value().truncation(), 2);
}

TEST_F(JournalTableTest, RepeatedLaneUpdateAppliesOnce) {
  const wire::JournalRecord& journal = start_gateway("g0").journal;
  wire::UpdateLanesRequest request;
  request.set_journal(journal.id());
  request.set_revision(journal.revision());
  request.add_retired_lanes(1);
  request.set_truncation(50);
  request.set_min_up_count(12);
  request.add_avoided_disks(journal.lanes(0).members(0).disk());
  const wire::JournalRecord updated = call(kUpdateLanes, request).value();
  EXPECT_EQ(updated.truncation(), 50);
  for (const auto& member : updated.lanes(2).members()) EXPECT_NE(member.disk(), request.avoided_disks(0));
  restart_controllers();
  EXPECT_EQ(call(kUpdateLanes, request).value().SerializeAsString(), updated.SerializeAsString());
  EXPECT_THAT(get_live_lanes(), ElementsAre(2, 3, 4));
  EXPECT_EQ(nodes[0].reply.value().next_lane(), 5);
}

TEST_F(JournalTableTest, AdoptedVolumeStaysUncheckedUnderANewLeaderUntilAHeartbeatCoversIt) {
  start_owner("g0");
  ScriptedGateway& restarted = start_gateway("g0");
  ASSERT_TRUE(decide(1, 2, 0));
  ASSERT_EQ(move_volume(2, 1, 1, 1, 2).value().journal(), 2);
  restart_controllers();
  simulator.run_for(5s);
  EXPECT_THAT(get_problems(), HasSubstr("the last writes of volume g0 may lack fragments"));
  restarted.heartbeat.add_usages()->set_volume(1);
  simulator.run_for(2s);
  EXPECT_THAT(get_problems(), Not(HasSubstr("the last writes")));
}

TEST_F(JournalTableTest, RestartedGatewayRecoversDecidesAndAdoptsItsFormerJournal) {
  ScriptedGateway& former = start_owner("g0");
  const ScriptedGateway& other = start_gateway("g1");
  const ScriptedGateway& restarted = start_gateway("g0");
  EXPECT_THAT(get_recoveries(restarted), ElementsAre(1));
  EXPECT_THAT(call(kGatewayHeartbeat, former.heartbeat), has_error_code(ErrorCode::kFenced));
  EXPECT_THAT(move_volume(1, 1, 1, 1, 0, "root"), has_error_code(ErrorCode::kFenced));
  EXPECT_EQ(get_health(), "degraded");

  EXPECT_EQ(move_volume(3, 1, 1, 1, 3).value().journal(), 1) << "the journal is not decided";
  EXPECT_THAT(decide(1, other.journal.id(), 9), has_error_code(ErrorCode::kFenced));
  EXPECT_EQ(decide(1, 3, 10).value().end_sequence(), 10);
  restart_controllers();
  EXPECT_EQ(decide(1, 3, 11).value().end_sequence(), 10);
  EXPECT_EQ(move_volume(2, 1, 1, 1, 2).value().journal(), 1) << "the caller is not the recoverer";
  EXPECT_EQ(move_volume(3, 1, 1, 1, 3).value().epoch(), 2);
  EXPECT_EQ(move_volume(3, 1, 1, 1, 3).value().epoch(), 2);

  EXPECT_THAT(get_recoveries(restarted), IsEmpty());
  EXPECT_EQ(decide(1, 3, 10).value().state(), wire::JOURNAL_DECIDED);
  EXPECT_THAT(get_live_lanes(), ElementsAre(4, 5, 6, 7, 8, 9));
  EXPECT_EQ(get_health(), "degraded") << "no heartbeat has covered the adopted volume";
  wire::GatewayHeartbeatRequest heartbeat = restarted.heartbeat;
  heartbeat.add_usages()->set_volume(1);
  ASSERT_TRUE(call(kGatewayHeartbeat, heartbeat));
  EXPECT_EQ(get_health(), "ok") << get_problems();
}

TEST_F(JournalTableTest, RangeOfUndecidedBatchesOnlyNarrows) {
  start_owner("g0");
  start_gateway("g0");
  const auto record_range = [&](uint64_t first_sequence, uint64_t end_sequence) {
    wire::DecideJournalRequest request;
    request.set_journal(1);
    request.set_caller_journal(2);
    request.set_end_sequence(end_sequence);
    request.set_undecided_count(end_sequence - first_sequence);
    const wire::JournalRecord record = call(kDecideJournal, request).value();
    return std::vector{record.end_sequence() - record.undecided_count(), record.end_sequence()};
  };
  EXPECT_THAT(record_range(5, UINT64_MAX), ElementsAre(5, UINT64_MAX));
  EXPECT_THAT(record_range(3, 9), ElementsAre(5, 9));
  restart_controllers();
  EXPECT_THAT(record_range(6, 12), ElementsAre(6, 9));
  EXPECT_THAT(record_range(2, 2), ElementsAre(6, 6));
  EXPECT_THAT(record_range(8, 8), ElementsAre(6, 6));
}

TEST_F(JournalTableTest, DecisionThatIgnoresTheMinimumEndChangesNothing) {
  start_owner("g0");
  start_gateway("g0");
  const auto record_bounds = [&](uint64_t kept_end, uint64_t min_end, uint64_t end_sequence) {
    wire::DecideJournalRequest request;
    request.set_journal(1);
    request.set_caller_journal(2);
    request.set_end_sequence(end_sequence);
    request.set_undecided_count(end_sequence - kept_end);
    request.set_min_end_sequence(min_end);
    const wire::JournalRecord record = call(kDecideJournal, request).value();
    return std::vector{record.end_sequence() - record.undecided_count(), record.min_end_sequence(),
                       record.end_sequence()};
  };
  EXPECT_THAT(record_bounds(5, 0, 9), ElementsAre(5, 0, 9));
  EXPECT_THAT(record_bounds(5, 7, 9), ElementsAre(5, 7, 9));
  restart_controllers();
  EXPECT_THAT(record_bounds(6, 0, 6), ElementsAre(5, 7, 9));
  EXPECT_THAT(record_bounds(5, 12, 12), ElementsAre(5, 9, 9));
}

TEST_F(JournalTableTest, ReopenedDiskLearnsItsFencesOnlyFromAConfirmedLeader) {
  start_owner("g0");
  start_gateway("g0");
  wire::NodeHeartbeatRequest request = nodes[0].heartbeat;
  request.mutable_disks(0)->set_start_generation(request.disks(0).generation());
  EXPECT_TRUE(call(kNodeHeartbeat, request));
  metadata.set_faults({.is_unavailable = true});
  EXPECT_FALSE(call(kNodeHeartbeat, request));
}

TEST_F(JournalTableTest, SilentGatewayIsTakenOverAfterFourSeconds) {
  start_owner("g0").process->cut_power();
  const ScriptedGateway& survivor = start_gateway("g1");
  simulator.run_for(3s);
  EXPECT_THAT(get_recoveries(survivor), IsEmpty());
  simulator.run_for(1500ms);
  EXPECT_THAT(get_recoveries(survivor), ElementsAre(1));
  wire::LocateVolumeRequest request;
  request.set_name("g0");
  EXPECT_EQ(call(kLocateVolume, request).value().serving_address(), "g1:1");
  EXPECT_FALSE(get_json("/v1/gateways").at(0).at("is_up"));
}

TEST_F(JournalTableTest, LookupOfAVolumeStartsItsTakeoverAfterTwoSeconds) {
  const ScriptedGateway& survivor = start_gateway("survivor");
  kill_owners(20);
  look_up_volume_for("g0", 1500ms);
  EXPECT_THAT(get_recoveries(survivor), IsEmpty());
  look_up_volume_for("g0", 1s);
  EXPECT_THAT(get_recoveries(survivor), ElementsAre(2));
}

TEST_F(JournalTableTest, GatewaysThatDieTogetherAndReturnOneByOneGetTheirOwnJournals) {
  constexpr size_t kGatewayCount = 40;
  kill_owners(kGatewayCount);
  simulator.run_for(400s);
  for (size_t index = 0; index < kGatewayCount; ++index) {
    const ScriptedGateway& gateway = start_gateway(fmt::format("g{}", index));
    simulator.run_for(200ms);
    ASSERT_THAT(get_recoveries(gateway), ElementsAre(index + 1));
  }
}

TEST_F(JournalTableTest, RecovererGetsEightJournalsAtATimeUnlessAClientWaits) {
  const ScriptedGateway& survivor = start_gateway("survivor");
  kill_owners(20);
  simulator.run_for(6s);
  EXPECT_THAT(get_recoveries(survivor), IsEmpty());
  simulator.run_for(10s);
  EXPECT_EQ(get_recoveries(survivor).size(), 8);
  look_up_volume_for("g19", 500ms);
  EXPECT_EQ(get_recoveries(survivor).size(), 9);
  simulator.run_for(60s);  // No takeover ends.
  EXPECT_EQ(get_recoveries(survivor).size(), 20);
}

TEST_F(JournalTableTest, SilentGatewayIsTakenOverOnlyOnceTooFewNodesRenewItsLease) {
  for (ScriptedNode& node : nodes) node.heartbeat.add_renewed_journals(1);
  start_owner("g0").process->cut_power();
  const ScriptedGateway& survivor = start_gateway("g1");
  simulator.run_for(20s);
  EXPECT_THAT(get_recoveries(survivor), IsEmpty());
  for (size_t index = 2; index < nodes.size(); ++index) nodes[index].heartbeat.clear_renewed_journals();
  simulator.run_for(3s);
  EXPECT_THAT(get_recoveries(survivor), ElementsAre(1));
}

TEST_F(JournalTableTest, SilenceOfTheNodesTooStartsNoTakeover) {
  start_owner("g0").process->cut_power();
  start_gateway("g1");
  for (size_t index = 4; index < nodes.size(); ++index) nodes[index].process->cut_power();
  simulator.run_for(20s);
  EXPECT_EQ(count_events("takeover_started"), 0);
}

TEST_F(JournalTableTest, RecovererIsReplacedOnlyAfterItsOwnJournalIsDecided) {
  start_owner("g0");
  start_gateway("g0");
  start_gateway("g0").process->crash();
  const ScriptedGateway& survivor = start_gateway("g1");
  simulator.run_for(10s);
  EXPECT_THAT(get_recoveries(survivor), ElementsAre(3));
  EXPECT_THAT(decide(1, 2, 0), has_error_code(ErrorCode::kFenced));
  ASSERT_TRUE(decide(3, 4, 0));
  EXPECT_THAT(get_recoveries(survivor), ElementsAre(2));
  ASSERT_TRUE(decide(2, 4, 0));
  EXPECT_THAT(get_recoveries(survivor), ElementsAre(1));
}

TEST_F(JournalTableTest, DeletingTheLastVolumeDeletesTheDecidedJournalAndTellsItsRecoverer) {
  start_owner("g0");
  const ScriptedGateway& recoverer = start_gateway("g0");
  ASSERT_TRUE(decide(1, 2, 5, "batch 5 is unreadable"));
  const int previous_change_count = recoverer.catalog_change_count;
  ASSERT_TRUE(call_api("DELETE", "/v1/volumes/g0", {{"permanent", true}}));
  simulator.run_for(1s);
  EXPECT_THAT(get_recoveries(recoverer), IsEmpty());
  EXPECT_GT(recoverer.catalog_change_count, previous_change_count);

  restart_controllers();
  EXPECT_THAT(get_problems(), HasSubstr("batch 5 is unreadable"));
  ASSERT_TRUE(call_api("DELETE", "/v1/possible-losses"));
  simulator.run_for(1s);
  EXPECT_EQ(get_health(), "ok") << get_problems();
}

TEST_F(JournalTableTest, HealthIsDegradedWhileAJournalDependsOnAFailedDisk) {
  ScriptedGateway& gateway = start_owner("g0");
  gateway.heartbeat.add_journal_disks(nodes[0].get_disk().id());
  nodes[0].get_disk().set_failure("EIO");
  simulator.run_for(10s);
  EXPECT_THAT(get_problems(), HasSubstr("still depends on disk"));
  gateway.heartbeat.clear_journal_disks();
  gateway.heartbeat.set_is_degraded(true);
  simulator.run_for(1s);
  EXPECT_EQ(get_health(), "degraded");
  gateway.heartbeat.set_is_degraded(false);
  simulator.run_for(1s);
  EXPECT_EQ(get_health(), "ok") << get_problems();
}

}  // namespace
}  // namespace strew
