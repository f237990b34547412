#include "protocol/control_log.h"
#include "controller/control_log/record_stream.h"
#include "protocol/control_epoch.h"
#include "protocol/control_log_methods.h"
#include "tests/unit/node/node_fixture.h"

namespace strew {
namespace {

// Plays a leader, with the real encoder of records, against the first disk.
class ControlLogHarness : public NodeHarness {
 public:
  explicit ControlLogHarness(uint64_t seed = 1) : NodeHarness(seed) { restart_node(); }

  Result<wire::ControlLogStatus> open_log(uint64_t term, uint64_t writer_id = 1) {
    wire::OpenControlLogRequest request;
    request.set_disk(get_report().uuid());
    writer.set_term(term);
    writer.set_id(writer_id);
    *request.mutable_writer() = writer;
    *request.mutable_max_position() = position;
    ASSIGN_OR_RETURN(const auto reply, call(kOpenControlLog, request));
    return reply.body;
  }

  void commit_changes(size_t change_count, size_t max_value_bytes) {
    SeededRandom& random = simulator.get_random();
    stored::HistoryEntry entry;
    *entry.mutable_previous_position() = position;
    for (size_t index = 0; index < change_count; ++index) {
      const std::string key = fmt::format("key{}", random.generate_below(60));
      std::optional<std::string> value(
          to_string_view(make_content(random.generate(), random.generate_between(32, max_value_bytes))));
      if (index > 0 && random.generate_bool(0.2)) value.reset();
      state.image.set_value(key, std::move(value));
      entry.add_keys(key);
    }
    position.set_version(position.version() + 1);
    position.set_digest(state.image.get_digest());
    *entry.mutable_position() = position;
    state.history.add_entry(entry);
  }

  Task<Result<>> send_records(RecordStream& stream, uint64_t session) {
    while (const std::optional<wire::ControlRecord> record = stream.make_record(state, position)) {
      wire::AppendControlLogRequest request;
      request.set_disk(get_report().uuid());
      request.set_session(session);
      *request.mutable_record() = *record;
      *request.mutable_record()->mutable_writer() = writer;
      request.mutable_record()->set_reserved_bytes(kMiB);
      CO_RETURN_IF_ERROR(co_await send(kAppendControlLog, request));
      if (record->has_position()) acknowledged_version = record->position().version();
      if (simulator.get_random().generate_bool(0.5)) commit_changes(3, 2000);
    }
    co_return {};
  }

  Result<> copy_state(const wire::ControlLogStatus& status) {
    RecordStream stream(status);
    return client_process.run(send_records(stream, status.session()));
  }

  Result<StateImage> read_state(const wire::ControlLogStatus& status) {
    wire::ReadControlLogRequest request;
    request.set_disk(get_report().uuid());
    request.set_session(status.session());
    RecordReplay replay;
    for (bool has_more = true; has_more; request.set_segment_index(request.segment_index() + 1)) {
      ASSIGN_OR_RETURN(const auto page, call(kReadControlLog, request));
      for (const wire::ControlRecord& record : page.body.records()) replay.apply_record(record);
      has_more = page.body.has_more();
    }
    return replay.take_image(status.position());
  }

  StoredState state;
  wire::ControlPosition position;
  wire::ControlWriter writer;
  uint64_t acknowledged_version = 0;
};

class ControlLogTest : public testing::Test, public ControlLogHarness {
 protected:
  void SetUp() override {
    commit_changes(20, 2000);
    ASSERT_TRUE(copy_state(open_log(1).value()));
  }
};

TEST(ControlLogCrashTest, PowerLossDuringChangesAndCheckpointsKeepsEveryAcknowledgedVersion) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    ControlLogHarness harness(seed);
    SeededRandom& random = harness.simulator.get_random();
    for (uint64_t term = 1; term <= 40; ++term) {
      const wire::ControlLogStatus status = harness.open_log(term).value();
      ASSERT_GE(status.position().version(), harness.acknowledged_version) << "seed " << seed;
      ASSERT_TRUE(!status.has_position() || harness.read_state(status)) << "seed " << seed;
      harness.commit_changes(random.generate_bool(0.2) ? 120 : 2, 60 * kKiB);
      RecordStream stream(status);
      if (stream.is_idle() && random.generate_bool(0.5)) stream.start_checkpoint();
      {
        TaskScope sender(harness.client_process);
        sender.spawn(harness.send_records(stream, status.session()));
        harness.simulator.run_for(random.generate_duration({0s, random.generate_bool(0.5) ? 5ms : 60ms}));
        harness.node_process.cut_power();
      }
      harness.simulator.get_network().reset_connections(harness.client_process);
      harness.restart_node();
    }
    EXPECT_GT(harness.acknowledged_version, 40);
    EXPECT_EQ(harness.simulator.get_event_count("control_log.damaged"), 0);
  }
}

TEST_F(ControlLogTest, LaterWriterEndsTheSessionAndIsRememberedAfterARestart) {
  const wire::ControlLogStatus first_status = open_log(1).value();
  EXPECT_NE(open_log(5).value().session(), 0);
  commit_changes(1, 100);
  EXPECT_EQ(get_error_code(copy_state(first_status)), ErrorCode::kFenced);
  restart_node();
  EXPECT_EQ(open_log(4).value().session(), 0);
  EXPECT_EQ(open_log(5, 2).value().session(), 0);
  EXPECT_NE(open_log(5).value().session(), 0);
}

TEST_F(ControlLogTest, WriterOfAnotherHistoryIsRefusedWhileTheLeaderAppends) {
  EXPECT_EQ(get_error_code(open_log(kControlEpochStride)), ErrorCode::kConflict);
  simulator.run_for(kLiveLeaderTimeout);
  EXPECT_NE(open_log(kControlEpochStride).value().session(), 0);
}

TEST_F(ControlLogTest, WriterWithAnOlderStateChangesNothing) {
  position.set_version(position.version() - 1);
  const wire::ControlLogStatus status = open_log(9).value();
  EXPECT_EQ(status.session(), 0);
  EXPECT_EQ(status.writer().term(), 1);
}

TEST_F(ControlLogTest, DamagedLogIsDeletedWithoutFailingTheDisk) {
  for (const auto& [block_index, block] : disk.take_snapshot()) {
    if (to_string_view(block).contains("key")) disk.flip_bit(block_index * kBlockBytes + 100);
  }
  restart_node();
  const wire::ControlLogStatus status = open_log(2).value();
  EXPECT_FALSE(status.has_position());
  ASSERT_TRUE(copy_state(status));
  EXPECT_EQ(read_state(open_log(2).value()).value().get_values(), state.image.get_values());
}

TEST_F(ControlLogTest, DiskThatJournalsHaveFilledStillTakesChanges) {
  restart_node();
  uint64_t sequence = 0;
  for (const size_t size_bytes : {256 * kKiB, kKiB}) {
    while (append_slice(1, sequence++, size_bytes)) {
    }
  }
  commit_changes(20, 40 * kKiB);
  EXPECT_TRUE(copy_state(open_log(2).value()));
}

}  // namespace
}  // namespace strew
