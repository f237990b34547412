// When fragments are synced, and what a power loss or a cancellation leaves at each instant of a write.
#include "node/fragments/fragment_store.h"
#include "tests/unit/node/node_fixture.h"

namespace strew {
namespace {

using SyncTest = NodeTest;

TEST_F(SyncTest, RepairSyncsOncePerFragmentAndLessForConcurrentOnes) {
  uint64_t sync_count = simulator.get_event_count("disk.synced");
  ASSERT_TRUE(write_fragment(make_chunk(1, kMaxFragmentBlocks), 1, wire::TRAFFIC_REPAIR_1_LOST));
  EXPECT_EQ(simulator.get_event_count("disk.synced"), ++sync_count);

  TaskScope writes(client_process);
  for (uint32_t sequence = 2; sequence < 18; ++sequence) {
    const Chunk chunk = make_chunk(sequence, 8);
    writes.spawn(send(kWriteFragment, make_write(chunk, 1, wire::TRAFFIC_REPAIR_1_LOST), {make_fragment(chunk)}));
  }
  ASSERT_TRUE(simulator.run_until([&] { return writes.get_task_count() == 0; }));
  EXPECT_LT(simulator.get_event_count("disk.synced"), sync_count + 16);
  for (uint32_t sequence = 2; sequence < 18; ++sequence) EXPECT_TRUE(check_fragment(make_chunk(sequence, 8)));
}

TEST_F(SyncTest, CancelledWriteKeepsItsSectorsUntilTheDeviceIsDone) {
  node_process.crash();
  DiskIo io(node_process, disk.open().value(), settings.disk.scheduler, [](const Error&) {});
  SuperblockStore superblock(io);
  Catalog catalog(io, superblock, settings.disk);
  FragmentStore fragments(io, catalog, settings.disk);
  ASSERT_TRUE(node_process.run(superblock.load()).value() && node_process.run(catalog.open()));
  const uint64_t free_bytes = catalog.get_free_bytes();
  disk.set_faults({.is_hung = true});
  const Chunk chunk = make_chunk(1);
  ASSERT_FALSE(node_process.run(
      await_with_deadline(fragments.write(make_write(chunk), make_fragment(chunk)), node_process.now() + 1s)));
  EXPECT_LT(catalog.get_free_bytes(), free_bytes);
  disk.set_faults({});
  simulator.run_for(1s);
  EXPECT_EQ(catalog.get_free_bytes(), free_bytes);
}

class PowerLossTest : public NodeTest {
 protected:
  static constexpr uint32_t kRoundCount = 300;

  // The second power loss interrupts the recovery from the first.
  void cut_power_during_repair(const Chunk& chunk) {
    ASSERT_TRUE(call(kProbeNode, {}));  // Connects.
    TaskScope writes(client_process);
    writes.spawn(send(kWriteFragment, make_write(chunk, 1, wire::TRAFFIC_REPAIR_1_LOST), {make_fragment(chunk)}));
    simulator.run_for(std::chrono::microseconds(client_process.generate_random() % 2000));
    node_process.crash();
    ASSERT_TRUE(simulator.run_until([&] { return writes.get_task_count() == 0; }));
    spawn_node();
    simulator.run_for(std::chrono::microseconds(client_process.generate_random() % 4000));
    restart_node();
  }
  bool is_listed(const Chunk& chunk) {
    auto request = make_fence(make_range(chunk.id.position, chunk.id.position, 1));
    request.set_list_only(true);
    return call(kFenceRange, request).value().body.entries_size() == 1;
  }
};

TEST_F(PowerLossTest, TornFragmentIsNotListedAndARetryReplacesIt) {
  for (uint32_t sequence = 1; sequence <= kRoundCount; ++sequence) {
    const Chunk chunk = make_chunk(sequence);
    cut_power_during_repair(chunk);
    ASSERT_EQ(is_listed(chunk), check_fragment(chunk).has_value());
    ASSERT_TRUE(write_fragment(chunk));
    ASSERT_TRUE(is_listed(chunk) && check_fragment(chunk));
  }
  EXPECT_GT(simulator.get_event_count("fragments.found_incomplete"), 0);
}

TEST_F(PowerLossTest, ReplacementNeverDamagesTheAcknowledgedFragment) {
  for (uint32_t sequence = 1; sequence <= kRoundCount; ++sequence) {
    const Chunk chunk = make_chunk(sequence);
    ASSERT_TRUE(write_fragment(chunk));
    cut_power_during_repair(chunk);
    ASSERT_TRUE(is_listed(chunk) && check_fragment(chunk));
  }
}

}  // namespace
}  // namespace strew
