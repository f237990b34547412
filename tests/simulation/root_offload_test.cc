// A gateway whose volumes' roots together exceed the length limit of its journal.
#include "tests/simulation/session_fixture.h"
#include "volume/applied_writes.h"

namespace strew {
namespace {

constexpr size_t kOffloadVolumeCount = 300;
constexpr uint64_t kOffloadJournalBytes = 128 * kKiB;
constexpr size_t kDirectWriteBlocks = 2;

ClusterSettings make_offload_settings(uint64_t journal_bytes) {
  ClusterSettings settings{.machine_count = 12, .disk_bytes = 256 * kMiB, .volume_count = kOffloadVolumeCount};
  settings.gateway.volume.journal.max_length_bytes = journal_bytes;
  settings.gateway.volume.direct_write_bytes = kDirectWriteBlocks * kBlockBytes;
  return settings;
}

class RootOffloadTest : public SessionFixture {
 protected:
  explicit RootOffloadTest(uint64_t journal_bytes = kOffloadJournalBytes)
      : SessionFixture(make_offload_settings(journal_bytes)) {}

  void open_sessions(size_t volume_count) {
    for (size_t index = 0; index < volume_count; ++index)
      sessions.push_back(open_session(get_gateway(0), index).value());
  }
  void write_all_volumes(char value) {
    for (const std::unique_ptr<Session>& session : sessions) {
      ASSERT_TRUE(is_success(get_gateway(0).run(session->write(kMiB, make_block(value, kDirectWriteBlocks)))));
    }
  }
  // Each write to the first volume takes 32 KiB of the journal.
  void append_batches(size_t batch_count) {
    for (size_t index = 0; index < batch_count; ++index) {
      ASSERT_TRUE(is_success(get_gateway(0).run(sessions.front()->write(0, make_block('x')))));
    }
  }
  void offload_all_roots() {
    simulator.run_for(6s);
    ASSERT_NO_FATAL_FAILURE(append_batches(64));
    simulator.run_for(15s);
  }
  void expect_content_after_takeover(char value) {
    const size_t volume_count = std::exchange(sessions, {}).size();
    crash_gateway(0);
    for (size_t index = 0; index < volume_count; ++index) {
      const std::unique_ptr<Session> session = open_session(get_gateway(1), index).value();
      const BufferChain content = get_gateway(1).run(session->read(kMiB, kBlockBytes)).value();
      ASSERT_EQ(flatten(content).data()[0], value) << "volume " << index;
    }
  }

  std::vector<std::unique_ptr<Session>> sessions;
};

TEST_F(RootOffloadTest, IdleVolumesAreNotCarriedForwardAndSurviveATakeover) {
  open_sessions(kOffloadVolumeCount);
  ASSERT_NO_FATAL_FAILURE(write_all_volumes('a'));
  ASSERT_NO_FATAL_FAILURE(offload_all_roots());
  const uint64_t carried_count = simulator.get_event_count("checkpoint.carried");
  ASSERT_NO_FATAL_FAILURE(append_batches(64));
  EXPECT_LT(simulator.get_event_count("checkpoint.carried") - carried_count, 64);
  EXPECT_GE(simulator.get_event_count("checkpoint.root_offloaded"), kOffloadVolumeCount - 1);
  expect_content_after_takeover('a');
}

TEST_F(RootOffloadTest, RootsDoNotStopWritesInAControlOutage) {
  open_sessions(kOffloadVolumeCount);
  for (ClusterMember& member : cluster.list_members(ClusterMember::Role::kController)) cluster.crash(member);
  ASSERT_NO_FATAL_FAILURE(write_all_volumes('a'));
  ASSERT_NO_FATAL_FAILURE(offload_all_roots());
  ASSERT_NO_FATAL_FAILURE(append_batches(64));
  EXPECT_EQ(simulator.get_event_count("checkpoint.root_offloaded"), 0);
}

TEST_F(RootOffloadTest, WriteAfterAnOffloadSurvivesATakeover) {
  open_sessions(2);
  ASSERT_NO_FATAL_FAILURE(write_all_volumes('a'));
  ASSERT_NO_FATAL_FAILURE(offload_all_roots());
  ASSERT_NE(locate_volume(1).offloaded_root_sequence(), 0);
  ASSERT_NO_FATAL_FAILURE(write_all_volumes('b'));
  ASSERT_NO_FATAL_FAILURE(append_batches(64));
  expect_content_after_takeover('b');
}

TEST_F(RootOffloadTest, OwnerRestoresARootThatTheCatalogHasLost) {
  open_sessions(2);
  ASSERT_NO_FATAL_FAILURE(write_all_volumes('a'));
  ASSERT_NO_FATAL_FAILURE(offload_all_roots());
  const wire::VolumeRecord record = locate_volume(1);
  ASSERT_NE(record.offloaded_root_sequence(), 0);
  wire::MoveVolumesRequest request;
  request.set_caller_journal(record.journal());
  wire::MoveVolumesRequest::Move& move = *request.add_moves();
  move.set_volume(record.id());
  move.set_from_journal(record.journal());
  move.set_to_journal(record.journal());
  move.set_from_epoch(record.epoch());
  move.set_root("");
  const auto send_empty_root = [&](uint64_t sequence) {
    move.set_root_sequence(sequence);
    return cluster.get_admin()
        .run(cluster.get_admin_controller().call(kMoveVolumes, request))
        .value()
        .volumes(0)
        .root();
  };
  EXPECT_EQ(send_empty_root(record.offloaded_root_sequence() - 1), record.root()) << "a late offload was applied";
  ASSERT_EQ(send_empty_root(record.offloaded_root_sequence() + 1), "");
  // As after a recovery, the owner lists its volumes again.
  ASSERT_TRUE(cluster.call_api("PATCH", "/v1/volumes/volume1", {{"size_bytes", 8 * kMiB}}));
  simulator.run_for(3s);
  expect_content_after_takeover('a');
}

// Each root has kMaxRootTagCount write tags that no client has released. Together they exceed the journal's limit.
class TaggedRootOffloadTest : public RootOffloadTest {
 protected:
  static constexpr size_t kTaggedVolumeCount = 8;

  TaggedRootOffloadTest() : RootOffloadTest(kMiB) {}

  static WriteTag make_tag(uint64_t index) {
    return {.slot = (index + 1) * WriteTag::kSlotsPerRequest, .id = index + 1};
  }
  // Uses the indexes from 1 on.
  void add_tags(Session& session) {
    for (uint64_t index = 1; index <= AppliedWrites::kMaxRootTagCount;) {
      std::vector<Task<Result<>>> trims;
      while (trims.size() < 256) trims.push_back(session.write_once(2 * kMiB, kBlockBytes, {}, {make_tag(index++)}));
      for (const Result<>& result : get_gateway(0).run(await_all(std::move(trims)))) ASSERT_TRUE(is_success(result));
    }
  }
};

TEST_F(TaggedRootOffloadTest, LargeRootsAreNotCarriedForwardAndTheirTagsSurviveATakeover) {
  open_sessions(kTaggedVolumeCount);
  std::vector<ClientWriteAttempt> attempts;
  for (const std::unique_ptr<Session>& session : sessions) {
    ASSERT_NO_FATAL_FAILURE(add_tags(*session));
    attempts.push_back({.tag = make_tag(0), .tag_generation = session->get_tag_generation()});
    ASSERT_TRUE(
        is_success(get_gateway(0).run(session->write_once(kMiB, kBlockBytes, make_block('a'), attempts.back()))));
  }
  ASSERT_NO_FATAL_FAILURE(write_all_volumes('b'));
  ASSERT_NO_FATAL_FAILURE(offload_all_roots());
  const uint64_t carried_count = simulator.get_event_count("checkpoint.carried");
  ASSERT_NO_FATAL_FAILURE(append_batches(64));
  simulator.run_for(15s);
  EXPECT_LT(simulator.get_event_count("checkpoint.carried") - carried_count, kTaggedVolumeCount - 1);
  for (size_t index = 1; index < kTaggedVolumeCount; ++index) {
    const wire::VolumeRecord record = locate_volume(index);
    EXPECT_NE(record.offloaded_root_sequence(), 0) << "volume " << index;
    EXPECT_GE(record.root().size(), 32 * kKiB) << "volume " << index;
  }
  ASSERT_NO_FATAL_FAILURE(expect_content_after_takeover('b'));
  // Without its tag, the repeat of 'a' would fail or overwrite 'b'.
  for (size_t index = 0; index < kTaggedVolumeCount; ++index) {
    const std::unique_ptr<Session> session = open_session(get_gateway(1), index).value();
    attempts[index].is_repeat = true;
    EXPECT_TRUE(
        is_success(get_gateway(1).run(session->write_once(kMiB, kBlockBytes, make_block('a'), attempts[index]))));
    EXPECT_EQ(flatten(get_gateway(1).run(session->read(kMiB, kBlockBytes)).value()).data()[0], 'b')
        << "volume " << index;
  }
}

}  // namespace
}  // namespace strew
