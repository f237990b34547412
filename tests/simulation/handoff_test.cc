// Races between a volume's change of owner and its sessions, which random faults are too coarse to hit.
#include "protocol/gateway_methods.h"
#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

using HandoffTest = SessionFixture;

class PauseDuringReleaseTest : public HandoffTest, public testing::WithParamInterface<Duration> {};

TEST_P(PauseDuringReleaseTest, BufferedWriteDoesNotReplaceNewerData) {
  SimulatedProcess& old_owner = get_gateway(0);
  SimulatedProcess& new_owner = get_gateway(1);
  const std::unique_ptr<Session> old_session = open_session(old_owner, 0).value();
  ASSERT_TRUE(old_owner.run(old_session->write(0, make_block('a'))));
  const uint64_t old_journal = locate_volume(0).journal();
  for (const ClusterMember& controller : cluster.list_members(ClusterMember::Role::kController)) {
    simulator.get_network().set_link_delay(controller.process, old_owner, 100ms);
  }
  simulator.run_for(2s);

  // The forwarded read starts the handoff. The old owner is paused before it learns that its release has committed.
  const std::unique_ptr<Session> new_session = open_session(new_owner, 0).value();
  ASSERT_TRUE(new_owner.run(new_session->read(0, kBlockBytes)));
  ASSERT_TRUE(cluster.wait_until(
      [&]() -> Result<> {
        if (locate_volume(0).journal() != old_journal) return {};
        return make_error(ErrorCode::kBusy, "the volume was not released");
      },
      5s, 5ms));
  ASSERT_EQ(simulator.get_event_count("volume.released"), 0);
  old_owner.pause();
  simulator.run_for(GetParam());
  ASSERT_TRUE(new_owner.run(new_session->write(0, make_block('c'))));

  old_owner.resume();
  EXPECT_TRUE(has_error(old_owner.run(old_session->write(0, make_block('b'))), ErrorCode::kSessionEnded));
  EXPECT_EQ(flatten(new_owner.run(new_session->read(0, kBlockBytes)).value()).data()[0], 'c');
}

INSTANTIATE_TEST_SUITE_P(PauseDuration, PauseDuringReleaseTest, testing::Values(4500ms, 40s));

// The parameter shifts the partition against the owner's renewals and the forwarder's refreshes of its route.
class ReplacedOwnerTest : public SessionFixture, public testing::WithParamInterface<int> {
 protected:
  ReplacedOwnerTest() : SessionFixture({.gateway_count = 3}) {}
};

TEST_P(ReplacedOwnerTest, ForwardedWriteGoesToTheNewOwnerBeforeTheFormerLeaseExpires) {
  ASSERT_TRUE(write_blocks(0, 0, 'a'));
  const std::array sessions{open_session(get_gateway(1), 0).value(), open_session(get_gateway(2), 0).value()};
  const uint64_t old_journal = locate_volume(0).journal();
  simulator.run_for(std::chrono::milliseconds(GetParam()));
  partition_from_controllers(get_gateway(0));
  for (const ClusterMember& node : cluster.list_members(ClusterMember::Role::kNode))
    simulator.get_network().partition(get_gateway(0), node.process);
  while (locate_volume(0).journal() == old_journal) simulator.run_for(20ms);
  for (size_t index = 0; index < sessions.size(); ++index)
    EXPECT_TRUE(is_success(get_gateway(index + 1).run(sessions[index]->write(0, make_block('b')))));
}

INSTANTIATE_TEST_SUITE_P(DelayMilliseconds, ReplacedOwnerTest, testing::Range(0, 1000, 200));

// The client continues on a session that is already open, as multipath does.
class DeadForwarderTest : public HandoffTest {
 protected:
  void SetUp() override {
    HandoffTest::SetUp();
    owner_session = open_session(get_gateway(0), 0).value();
    ASSERT_TRUE(get_gateway(0).run(owner_session->write(0, make_block('a'))));
  }

  void start_forwarded_write(size_t block_count, Duration link_delay) {
    std::shared_ptr<Session> session = open_session(get_gateway(1), 0).value();
    ASSERT_TRUE(get_gateway(1).run(session->write(0, make_block('a'))));  // Opens the connections.
    simulator.get_network().set_link_delay(get_gateway(1), get_gateway(0), link_delay);
    get_gateway(1).spawn(
        [session, block_count]() -> Task<> { (void)co_await session->write(0, make_block('b', block_count)); });
  }

  void expect_overwrite_to_persist() {
    get_gateway(1).pause();
    ASSERT_TRUE(get_gateway(0).run(owner_session->write(0, make_block('c'))));
    simulator.run_for(2s);
    EXPECT_EQ(flatten(get_gateway(0).run(owner_session->read(0, kBlockBytes)).value()).data()[0], 'c');
  }

  std::unique_ptr<Session> owner_session;
};

TEST_F(DeadForwarderTest, WriteThatIsSlowAtTheOwnerDoesNotReplaceNewerData) {
  start_forwarded_write(128, 0s);  // It goes into a chunk, which takes longer than the next write's batch.
  ASSERT_TRUE(wait_for_event("volume.blocks_written_directly"));
  expect_overwrite_to_persist();
}

TEST_F(DeadForwarderTest, WriteThatIsStillInTheNetworkDoesNotReplaceNewerData) {
  start_forwarded_write(1, 900ms);
  simulator.run_for(950ms);
  expect_overwrite_to_persist();
  EXPECT_EQ(simulator.get_event_count("forward.stale_token_refused"), 1);
}

TEST_F(HandoffTest, AttachThatArrivesAfterItsTimeoutLeavesTheVolumeUsable) {
  ASSERT_TRUE(open_session(get_gateway(0), 0));
  simulator.run_for(2s);

  // The first gateway's request, as the network would deliver it after the gateway has given up.
  wire::MoveVolumesRequest request;
  request.set_caller_journal(locate_volume(0).journal());
  wire::MoveVolumesRequest::Move& move = *request.add_moves();
  move.set_volume(locate_volume(1).id());
  move.set_from_epoch(locate_volume(1).epoch());
  move.set_to_journal(request.caller_journal());
  ASSERT_TRUE(cluster.get_admin().run(cluster.get_admin_controller().call(kMoveVolumes, request)));
  ASSERT_EQ(locate_volume(1).journal(), request.caller_journal());

  const Result<std::unique_ptr<Session>> session = open_session(get_gateway(1), 1);
  ASSERT_TRUE(session) << session.error().message;
  EXPECT_TRUE(get_gateway(1).run((*session)->write(0, make_block('a'))));
}

TEST_F(HandoffTest, RequestToADeletedVolumeEndsItsSession) {
  const std::array sessions{open_session(get_gateway(0), 0).value(), open_session(get_gateway(1), 0).value()};
  ASSERT_TRUE(cluster.call_api("DELETE", "/v1/volumes/volume0", {{"force", true}}));
  simulator.run_for(2s);
  for (size_t index = 0; index < sessions.size(); ++index) {
    EXPECT_TRUE(has_error(get_gateway(index).run(sessions[index]->read(0, kBlockBytes)), ErrorCode::kSessionEnded));
    EXPECT_TRUE(sessions[index]->get_end_event().is_set());
  }
}

TEST_F(HandoffTest, UnknownForwardedOperationIsRefused) {
  ASSERT_TRUE(write_blocks(0, 0, 'a'));
  wire::LocateVolumeRequest lookup;
  lookup.set_name(cluster.get_volumes()[0].name);
  const wire::LocateVolumeResponse location =
      cluster.get_admin().run(cluster.get_admin_controller().call(kLocateVolume, lookup)).value();
  wire::ForwardRequest request;
  request.set_volume(location.volume().id());
  request.set_operation(wire::ForwardRequest::Operation{99});
  request.set_size_bytes(kBlockBytes);
  EXPECT_TRUE(
      has_error(cluster.get_admin().run(cluster.get_admin_rpc().call(kForward, location.serving_address(), request)),
                ErrorCode::kInvalidArgument));
}

TEST_F(HandoffTest, HandoffsWithoutAFaultKeepHealthOk) {
  ASSERT_TRUE(write_blocks(0, 0, 'a', 128));
  for (size_t index = 1; index <= 4; ++index) {
    simulator.run_for(10s);
    ASSERT_TRUE(write_blocks(index % 2, 0, 'b'));
    for (int poll_count = 0; poll_count < 40; ++poll_count) {
      simulator.run_for(50ms);
      ASSERT_EQ(cluster.call_api("GET", "/v1/status").value().at("health"), "ok");
    }
    ASSERT_EQ(simulator.get_event_count("volume.released"), index);
  }
}

TEST_F(HandoffTest, ReleaseBeforeAllFragmentsAreWrittenHasTheChunksChecked) {
  ASSERT_TRUE(write_blocks(0, 0, 'a'));
  simulator.run_for(2s);
  simulator.get_network().set_link_delay(get_gateway(0), cluster.get_node(0).process, 1500ms);
  simulator.get_network().set_link_delay(get_gateway(0), cluster.get_node(1).process, 1500ms);
  ASSERT_TRUE(write_blocks(1, 0, 'b', 128));
  ASSERT_TRUE(wait_for_event("volume.released"));
  EXPECT_TRUE(locate_volume(0).has_unchecked_chunks());
  const uint64_t report_count = simulator.get_event_count("chunk.damage_reported");
  crash_gateway(0);
  EXPECT_EQ(read_block(1, 0).value(), 'b');
  EXPECT_TRUE(
      simulator.run_until([&] { return simulator.get_event_count("chunk.damage_reported") > report_count; }, 2s));
}

TEST_F(HandoffTest, ForwarderWithoutAControllerOpensAVolumeByEitherName) {
  const std::unique_ptr<Session> owner_session = open_session(get_gateway(0), 0).value();
  ASSERT_TRUE(get_gateway(0).run(owner_session->write(0, make_block('a'))));
  const std::unique_ptr<Session> forwarded_session = open_session(get_gateway(1), 0).value();
  partition_from_controllers(get_gateway(0));
  partition_from_controllers(get_gateway(1));
  for (const std::string& name : {cluster.get_volumes()[0].name, cluster.get_volumes()[0].export_name}) {
    const auto session = get_gateway(1).run(providers.at(get_gateway(1).name)->open_session(name));
    ASSERT_TRUE(session) << name << ": " << session.error().message;
    EXPECT_EQ(flatten(get_gateway(1).run((*session)->read(0, kBlockBytes)).value()).data()[0], 'a');
  }
}

TEST_F(HandoffTest, ForwarderWithoutAControllerAcceptsAReconnectAfterItsLastSession) {
  const std::unique_ptr<Session> owner_session = open_session(get_gateway(0), 0).value();
  ASSERT_TRUE(get_gateway(0).run(owner_session->write(0, make_block('a'))));
  ASSERT_TRUE(open_session(get_gateway(1), 0));
  partition_from_controllers(get_gateway(0));
  partition_from_controllers(get_gateway(1));
  simulator.run_for(60s);
  ASSERT_TRUE(write_blocks(1, 0, 'b'));
  EXPECT_EQ(read_block(0, 0).value(), 'b');
}

class OversizedRootTest : public SessionFixture {
 protected:
  explicit OversizedRootTest(size_t max_root_bytes = 1) : SessionFixture(make_settings(max_root_bytes)) {}

  static ClusterSettings make_settings(size_t max_root_bytes) {
    ClusterSettings settings;
    settings.gateway.volume.max_released_root_bytes = max_root_bytes;
    settings.gateway.volume.min_merged_extents = VolumeSettings().min_merged_extents;
    settings.gateway.volume.index_memory_bytes = VolumeSettings().index_memory_bytes;
    settings.gateway.volume.merge_bytes_per_second = 0;
    return settings;
  }
};

TEST_F(OversizedRootTest, RefusedRollbackNamesTheLimit) {
  ASSERT_TRUE(write_blocks(0, 0, 'a'));
  ASSERT_TRUE(cluster.call_api("POST", "/v1/snapshots/volume0", {{"name", "old"}}));
  ASSERT_TRUE(write_blocks(0, 0, 'b'));
  simulator.run_for(2s);
  const Result<nlohmann::json> reply = cluster.call_api("POST", "/v1/snapshots/volume0/old/rollback");
  ASSERT_FALSE(reply);
  EXPECT_TRUE(reply.error().message.contains("the limit for a handoff is 1")) << reply.error().message;
  EXPECT_EQ(read_block(0, 0).value(), 'b');
}

TEST_F(OversizedRootTest, OwnerKeepsServingInsteadOfReleasing) {
  ASSERT_TRUE(write_blocks(0, 0, 'a'));
  const uint64_t journal = locate_volume(0).journal();
  simulator.run_for(2s);
  EXPECT_EQ(read_block(1, 0).value(), 'a');  // Starts the handoff.
  ASSERT_TRUE(wait_for_event("volume.root_too_large"));
  ASSERT_TRUE(write_blocks(1, 0, 'b'));
  EXPECT_EQ(read_block(0, 0).value(), 'b');
  EXPECT_EQ(locate_volume(0).journal(), journal);
}

// The limit has space for a base or for two runs.
class RootWithManyRunsTest : public OversizedRootTest {
 protected:
  RootWithManyRunsTest() : OversizedRootTest(90) {}
};

TEST_F(RootWithManyRunsTest, MergeMakesAHandoffPossible) {
  constexpr uint64_t kHandoffCount = 12;  // Each adds a run.
  for (uint64_t index = 0; index < kHandoffCount; ++index) {
    ASSERT_TRUE(write_blocks(index % 2, 2 * index, 'a'));
    const uint64_t journal = locate_volume(0).journal();
    for (int attempt = 0; attempt < 10 && locate_volume(0).journal() == journal; ++attempt) {
      simulator.run_for(2s);
      ASSERT_EQ(read_block((index + 1) % 2, 0).value(), 'a');  // Starts the handoff.
      simulator.run_for(1s);
    }
    ASSERT_NE(locate_volume(0).journal(), journal) << index;
  }
  EXPECT_GT(simulator.get_event_count("volume.root_too_large"), 0);
  for (uint64_t index = 0; index < kHandoffCount; ++index) EXPECT_EQ(read_block(0, 2 * index).value(), 'a');
}

}  // namespace
}  // namespace strew
