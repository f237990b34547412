// Fragment writes whose data is written by the bulk thread of their connection.
#include "protocol/space_reserve.h"
#include "tests/unit/node/node_fixture.h"

namespace strew {
namespace {

class BulkWriteTest : public testing::Test, public NodeHarness {
 protected:
  BulkWriteTest() {
    settings.bulk_thread_count = 2;
    restart_node();
  }

  Task<Result<Message<wire::WriteFragmentResponse>>> send_write(wire::WriteFragmentRequest request, Buffer stored) {
    co_return co_await client.call(kWriteFragment, settings.listen_address, request,
                                   {.channel = Channel::kBulk, .payload = {std::move(stored)}});
  }
  Result<Message<wire::WriteFragmentResponse>> write_on_bulk_channel(
      const Chunk& chunk, wire::TrafficClass traffic_class = wire::TRAFFIC_CLIENT) {
    return client_process.run(send_write(make_write(chunk, 1, traffic_class), make_fragment(chunk)));
  }
  uint64_t count_bulk_writes() { return simulator.get_event_count("fragments.written_on_calling_thread"); }
  uint64_t measure_used_bytes() {
    simulator.run_for(1s);
    return get_report().used_bytes();
  }
};

TEST_F(BulkWriteTest, AcknowledgedWriteSurvivesACrashAndItsRepeatWritesNoData) {
  const Chunk chunk = make_chunk(1, 128);
  ASSERT_TRUE(write_on_bulk_channel(chunk));
  restart_node();
  EXPECT_TRUE(check_fragment(chunk));
  EXPECT_TRUE(write_on_bulk_channel(chunk));
  EXPECT_EQ(count_bulk_writes(), 1);
}

TEST_F(BulkWriteTest, WriteInProgressDuringFenceIsRefusedAndFreesItsSectors) {
  const uint64_t used_bytes = measure_used_bytes();
  const Chunk chunk = make_chunk(1, 16);
  disk.set_faults({.extra_latency = 100ms});
  Result<Message<wire::WriteFragmentResponse>> reply;
  client_process.spawn([&]() -> Task<> { reply = co_await send_write(make_write(chunk), make_fragment(chunk)); });
  simulator.run_for(50ms);
  ASSERT_EQ(count_bulk_writes(), 1);
  EXPECT_EQ(call(kFenceRange, make_fence(make_range(0, 5000, 2))).value().body.entries_size(), 0);
  simulator.run_for(1s);
  EXPECT_EQ(reply.value().body.newer_range().version(), 2);
  EXPECT_EQ(get_error_code(check_fragment(chunk)), ErrorCode::kNotFound);
  EXPECT_EQ(measure_used_bytes(), used_bytes);
}

TEST_F(BulkWriteTest, CorruptAndDeletedFragmentsAreRefusedAndFreeTheirSectors) {
  const uint64_t used_bytes = measure_used_bytes();
  const Chunk chunk = make_chunk(1, 16);
  const Buffer stored = make_fragment(chunk);
  stored.data()[100] ^= 1;
  EXPECT_EQ(get_error_code(client_process.run(send_write(make_write(chunk), stored))), ErrorCode::kCorrupt);
  ASSERT_TRUE(call(kDeleteChunks, make_delete(chunk)));
  EXPECT_EQ(get_error_code(write_on_bulk_channel(chunk)), ErrorCode::kConflict);
  EXPECT_EQ(count_bulk_writes(), 2);
  EXPECT_EQ(measure_used_bytes(), used_bytes);
}

TEST_F(BulkWriteTest, EachClassLeavesItsReserve) {
  uint32_t sequence = 0;
  for (const auto traffic_class : {wire::TRAFFIC_CLIENT, wire::TRAFFIC_FLUSH, wire::TRAFFIC_GC}) {
    while (write_on_bulk_channel(make_chunk(++sequence, 15), traffic_class)) continue;
    EXPECT_EQ(count_bulk_writes(), --sequence);
    const uint64_t used_bytes = measure_used_bytes();
    const uint64_t reserved_bytes = get_reserved_bytes(get_report().capacity_bytes(), traffic_class);
    EXPECT_GE(get_report().capacity_bytes() - used_bytes, reserved_bytes);
    EXPECT_LT(get_report().capacity_bytes() - used_bytes, reserved_bytes + 16 * kSectorBytes);
  }
}

}  // namespace
}  // namespace strew
