#include "node/fragments/fragment_store.h"
#include "protocol/space_reserve.h"
#include "tests/unit/node/node_fixture.h"

namespace strew {
namespace {

using FragmentTest = NodeTest;

TEST_F(FragmentTest, ReadReturnsEachRequestedRun) {
  const Chunk chunk = make_chunk(1, 128);
  EXPECT_EQ(write_fragment(chunk).value().body.machine(), 5);
  const BlockRuns runs = {{127, 1}, {3, 2}};
  const auto reply = call(kReadFragment, make_read_request(DiskId{1}, chunk.id, 0, runs, wire::TRAFFIC_REPAIR_1_LOST));
  EXPECT_TRUE(verify_stored_blocks(chunk, 0, runs, flatten(reply.value().payload)));
  simulator.run_for(1s);
  EXPECT_EQ(get_report().repair_read_bytes(), 3 * kStoredBlockBytes);
}

TEST_F(FragmentTest, GcGetsOnlyItsRunsWhateverTheirGapsAndOrder) {
  const Chunk chunk = make_chunk(1, 128);
  ASSERT_TRUE(write_fragment(chunk));
  const BlockRuns runs = {{0, 1}, {1, 2}, {5, 1}, {22, 3}, {42, 1}, {127, 1}, {3, 2}, {4, 4}, {9, 1}};
  const auto reply = call(kReadFragment, make_read_request(DiskId{1}, chunk.id, 0, runs, wire::TRAFFIC_GC));
  EXPECT_TRUE(verify_stored_blocks(chunk, 0, runs, flatten(reply.value().payload)));
}

TEST_F(FragmentTest, MalformedRequestsAreRefused) {
  const Chunk chunk = make_chunk(1);
  const Buffer stored = make_fragment(chunk);
  stored.data()[100] ^= 1;
  EXPECT_EQ(get_error_code(call(kWriteFragment, make_write(chunk), {stored})), ErrorCode::kCorrupt);
  EXPECT_EQ(get_error_code(check_fragment(chunk)), ErrorCode::kNotFound);

  auto request = make_write(chunk);
  request.set_fragment_index(256);
  EXPECT_EQ(get_error_code(call(kWriteFragment, request, {make_fragment(chunk)})), ErrorCode::kInvalidArgument);
  request = make_write(chunk);
  request.mutable_chunk()->set_code(Chunk::kEncodingCount);
  EXPECT_EQ(get_error_code(call(kWriteFragment, request, {make_fragment(chunk)})), ErrorCode::kInvalidArgument);
  request = make_write(chunk, 1, static_cast<wire::TrafficClass>(wire::TrafficClass_ARRAYSIZE));
  EXPECT_EQ(get_error_code(call(kWriteFragment, request, {make_fragment(chunk)})), ErrorCode::kInvalidArgument);
  request = make_write(chunk);
  request.set_disk(9);
  EXPECT_EQ(get_error_code(call(kWriteFragment, request, {make_fragment(chunk)})), ErrorCode::kIo);

  ASSERT_TRUE(write_fragment(chunk));
  const BlockRuns runs = {{UINT32_MAX, 2}};
  EXPECT_EQ(get_error_code(call(kReadFragment, make_read_request(DiskId{1}, chunk.id, 0, runs, wire::TRAFFIC_CLIENT))),
            ErrorCode::kInvalidArgument);
}

TEST_F(FragmentTest, MalformedBatchesAreRefused) {
  const Chunk chunk = make_chunk(1, kMaxFragmentBlocks);
  ASSERT_TRUE(write_fragment(chunk));
  const auto make_request = [&](std::initializer_list<FragmentRun> runs) {
    return make_read_blocks_request(DiskId{1}, runs);
  };
  wire::ReadBlocksRequest request = make_request({{chunk, 0, {0, kMaxFragmentBlocks}}});
  EXPECT_TRUE(call(kReadBlocks, request));
  request.mutable_runs()->RemoveLast();
  EXPECT_EQ(get_error_code(call(kReadBlocks, request)), ErrorCode::kInvalidArgument);
  request = make_request({{chunk, 0, {0, UINT32_MAX}}, {chunk, 0, {0, 1}}});
  EXPECT_EQ(get_error_code(call(kReadBlocks, request)), ErrorCode::kInvalidArgument);
  request = make_request({{chunk, 256, {0, 1}}, {chunk, 0, {UINT32_MAX, 2}}, {chunk, 0, {0, 0}}});
  EXPECT_EQ(call(kReadBlocks, request).value().body.failures_size(), 3);
}

TEST_F(FragmentTest, RepairWriteReplacesCorruptFragment) {
  const Chunk chunk = make_chunk(1);
  const uint64_t used_bytes = write_fragment(chunk).value().body.used_bytes();
  disk.flip_bit(find_on_disk(make_fragment(chunk).span().first(64)));
  ASSERT_EQ(get_error_code(check_fragment(chunk)), ErrorCode::kCorrupt);
  EXPECT_EQ(write_fragment(chunk, 1, wire::TRAFFIC_REPAIR_1_LOST).value().body.used_bytes(), used_bytes);
  simulator.run_for(1s);
  EXPECT_EQ(get_report().repair_written_bytes(), get_stored_fragment_bytes(chunk));
  restart_node();
  EXPECT_TRUE(check_fragment(chunk));
}

TEST_F(FragmentTest, TombstoneRefusesLateWriteUntilItExpires) {
  const Chunk chunk = make_chunk(1);
  ASSERT_TRUE(write_fragment(chunk));
  ASSERT_TRUE(call(kDeleteChunks, make_delete(chunk)));
  EXPECT_EQ(get_error_code(check_fragment(chunk)), ErrorCode::kNotFound);
  EXPECT_EQ(get_error_code(write_fragment(chunk)), ErrorCode::kConflict);
  EXPECT_EQ(call(kFenceRange, make_fence(make_range(0, 5000, 1))).value().body.deleted_chunks_size(), 1);
  simulator.run_for(settings.disk.tombstone_lifetime);
  EXPECT_TRUE(write_fragment(chunk));
}

TEST_F(FragmentTest, SectorsAreReusedOnlyAfterTheirDeletionIsDurable) {
  const auto write_and_locate = [&](const Chunk& chunk) {
    EXPECT_TRUE(write_fragment(chunk));
    return find_on_disk(make_fragment(chunk).span().first(64));
  };
  const uint64_t first_offset = write_and_locate(make_chunk(1));
  disk.set_faults({.extra_latency = 100ms});
  client_process.spawn(send(kDeleteChunks, make_delete(make_chunk(1))));
  simulator.run_for(10ms);
  ASSERT_EQ(get_error_code(check_fragment(make_chunk(1))), ErrorCode::kNotFound);
  EXPECT_NE(write_and_locate(make_chunk(2)), first_offset);
  EXPECT_EQ(write_and_locate(make_chunk(3)), first_offset);
}

TEST_F(FragmentTest, FenceRefusesOlderVersionsAfterRestart) {
  ASSERT_TRUE(call(kFenceRange, make_fence(make_range(1000, 2000, 7))));
  restart_node();
  EXPECT_EQ(write_fragment(make_chunk(2), 6).value().body.newer_range().version(), 7);
  EXPECT_EQ(get_error_code(check_fragment(make_chunk(2))), ErrorCode::kNotFound);
  EXPECT_FALSE(write_fragment(make_chunk(2), 7).value().body.has_newer_range());
  EXPECT_FALSE(write_fragment(make_chunk(3), 1).value().body.has_newer_range());
  EXPECT_EQ(call(kFenceRange, make_fence(make_range(0, 1000, 6))).value().body.newer_range().version(), 7);
}

TEST_F(FragmentTest, WriteInProgressDuringFenceIsRefused) {
  const Chunk chunk = make_chunk(1);
  disk.set_faults({.extra_latency = 100ms});
  Result<Message<wire::WriteFragmentResponse>> reply;
  client_process.spawn(
      [&]() -> Task<> { reply = co_await send(kWriteFragment, make_write(chunk), {make_fragment(chunk)}); });
  simulator.run_for(50ms);
  EXPECT_EQ(call(kFenceRange, make_fence(make_range(0, 5000, 2))).value().body.entries_size(), 0);
  simulator.run_for(1s);
  EXPECT_EQ(reply.value().body.newer_range().version(), 2);
  EXPECT_EQ(get_error_code(check_fragment(chunk)), ErrorCode::kNotFound);
}

TEST_F(FragmentTest, ListingAndMeasurementCoverExactlyTheInterval) {
  settings.disk.max_listing_count = 2;
  restart_node();
  for (uint32_t sequence = 1; sequence <= 7; ++sequence) ASSERT_TRUE(write_fragment(make_chunk(sequence)));
  auto second_fragment = make_write(make_chunk(3));
  second_fragment.set_fragment_index(4);
  ASSERT_TRUE(call(kWriteFragment, second_fragment, {make_fragment(make_chunk(3), 4)}));

  std::map<uint32_t, uint32_t> masks;
  auto request = make_fence(make_range(2000, 6000, 1));
  for (bool has_more = true; has_more;) {
    const auto page = call(kFenceRange, request).value().body;
    for (const auto& entry : page.entries()) {
      masks[entry.chunk().id().sequence()] += entry.fragment_mask();
      *request.mutable_list_after() = entry.chunk().id();
    }
    has_more = page.has_more();
  }
  EXPECT_EQ(masks, (std::map<uint32_t, uint32_t>{{2, 1}, {3, 17}, {4, 1}, {5, 1}, {6, 1}}));

  wire::MeasureRangesRequest measure;
  measure.set_disk(1);
  for (const uint32_t position : {0, 999, 2000, 6000}) measure.add_intervals(position);
  const auto usages = call(kMeasureRanges, measure).value().body.usages();
  ASSERT_EQ(usages.size(), 1);
  EXPECT_EQ(usages[0].interval_index(), 1);
  EXPECT_EQ(usages[0].stored_bytes(), 6 * 2 * kStoredBlockBytes);
}

TEST_F(FragmentTest, LateDropKeepsFragmentsOfNewerVersions) {
  ASSERT_TRUE(write_fragment(make_chunk(1), 1));
  ASSERT_TRUE(write_fragment(make_chunk(2), 1));
  ASSERT_TRUE(write_fragment(make_chunk(2), 9));
  ASSERT_TRUE(write_fragment(make_chunk(3), 1));
  ASSERT_TRUE(write_fragment(make_chunk(4), 1));
  ASSERT_TRUE(call(kFenceRange, make_fence(make_range(3000, 3000, 9))));
  restart_node();
  wire::DropFragmentsRequest request;
  request.set_disk(1);
  *request.add_ranges() = make_range(0, 2999, 5, 1);
  *request.add_ranges() = make_range(3000, 3999, 5, 1);
  *request.add_ranges() = make_range(4000, 4999, 5, 0);
  ASSERT_EQ(get_error_code(call(kDropFragments, request)), ErrorCode::kConflict);
  EXPECT_EQ(get_error_code(check_fragment(make_chunk(1))), ErrorCode::kNotFound);
  EXPECT_TRUE(write_fragment(make_chunk(1), 1).value().body.has_newer_range());
  for (const uint32_t sequence : {2, 3, 4}) EXPECT_TRUE(check_fragment(make_chunk(sequence)));
}

TEST_F(FragmentTest, FullCatalogRefusesNewRecordsAndKeepsTheOthers) {
  const Chunk stored_chunk = make_chunk(100);
  ASSERT_TRUE(write_fragment(stored_chunk));
  RingPosition position = 0;
  while (call(kFenceRange, make_fence(make_range(position, position, 5)))) ++position;
  restart_node();
  EXPECT_EQ(get_error_code(call(kFenceRange, make_fence(make_range(position, position, 5)))), ErrorCode::kNoSpace);
  EXPECT_EQ(get_error_code(write_fragment(make_chunk(101))), ErrorCode::kNoSpace);
  EXPECT_EQ(simulator.get_event_count("fragments.catalog_full"), 3);
  EXPECT_TRUE(check_fragment(stored_chunk));
  const wire::Range old_range = make_range(position - 1, position - 1, 4);
  EXPECT_TRUE(call(kFenceRange, make_fence(old_range)).value().body.has_newer_range());
  EXPECT_TRUE(call(kFenceRange, make_fence(make_range(0, 0, 6))));
}

TEST_F(FragmentTest, FullDiskKeepsItsReservesAndRecoversAfterDeletes) {
  uint32_t sequence = 0;
  for (const auto traffic_class : {wire::TRAFFIC_CLIENT, wire::TRAFFIC_FLUSH, wire::TRAFFIC_GC}) {
    while (write_fragment(make_chunk(++sequence, 7), 1, traffic_class)) continue;
    EXPECT_EQ(get_error_code(write_fragment(make_chunk(sequence--, 7), 1, traffic_class)), ErrorCode::kNoSpace);
    simulator.run_for(1s);
    const uint64_t free_bytes = get_report().capacity_bytes() - get_report().used_bytes();
    const uint64_t reserved_bytes = get_reserved_bytes(get_report().capacity_bytes(), traffic_class);
    EXPECT_GE(free_bytes, reserved_bytes);
    EXPECT_LT(free_bytes, reserved_bytes + 8 * kSectorBytes);
  }
  EXPECT_TRUE(append_slice(1, 0, kMiB));
  restart_node();
  for (uint32_t index = 1; index <= sequence; index += 2) {
    ASSERT_TRUE(call(kDeleteChunks, make_delete(make_chunk(index))));
  }
  simulator.run_for(1s);

  // No free extent is as large as this fragment.
  const Chunk large_chunk = make_chunk(sequence + 1, 128);
  const Chunk last_chunk = make_chunk(sequence + 4, 128);
  for (uint32_t index = 1; index <= 4; ++index) {
    ASSERT_TRUE(write_fragment(make_chunk(sequence + index, 128), 1, wire::TRAFFIC_GC));
  }
  EXPECT_GT(simulator.get_event_count("fragments.split"), 0);
  restart_node();
  EXPECT_TRUE(check_fragment(large_chunk));
  EXPECT_TRUE(check_fragment(last_chunk));
  for (uint32_t index = 2; index <= sequence; index += 2) EXPECT_TRUE(check_fragment(make_chunk(index, 7)));
}

TEST_F(FragmentTest, RepairWaitsForGcOnlyWhileTheFullDiskSeesDeletes) {
  uint32_t sequence = 0;
  while (write_fragment(make_chunk(++sequence, 7))) continue;
  const auto time_write = [&](wire::TrafficClass traffic_class) {
    const Duration start_time = simulator.get_time();
    EXPECT_TRUE(write_fragment(make_chunk(++sequence, 7), 1, traffic_class));
    return simulator.get_time() - start_time;
  };
  const Duration max_wait = settings.disk.max_collection_wait;
  EXPECT_LT(time_write(wire::TRAFFIC_REPAIR_2_LOST), max_wait / 2);
  EXPECT_GT(time_write(wire::TRAFFIC_REPAIR_1_LOST), settings.disk.collection_idle_timeout / 2);
  EXPECT_LT(time_write(wire::TRAFFIC_REPAIR_1_LOST), max_wait / 2);
  ASSERT_TRUE(call(kDeleteChunks, make_delete(make_chunk(1))));
  const Duration wait = time_write(wire::TRAFFIC_REPAIR_1_LOST);
  EXPECT_GT(wait, max_wait / 2);
  EXPECT_LT(wait, 2 * max_wait);
}

TEST_F(FragmentTest, RepairWritesThatWaitForGcDoNotBlockGcReads) {
  settings.rpc.request_memory_bytes = 4 * kMiB;
  restart_node();
  uint32_t sequence = 0;
  while (write_fragment(make_chunk(++sequence, 7))) continue;
  ++sequence;
  for (uint32_t index = 0; index <= 64; ++index) {  // Together they exceed request_memory_bytes.
    client_process.spawn([this, chunk = make_chunk(sequence + index, index == 0 ? 2 : 16)]() -> Task<> {
      (void)co_await client.call(kWriteFragment, settings.listen_address,
                                 make_write(chunk, 1, wire::TRAFFIC_REPAIR_1_LOST),
                                 {.payload = {make_fragment(chunk)}, .priority = Priority::kRepair1Lost});
    });
  }
  simulator.run_for(settings.disk.collection_idle_timeout / 2);
  ASSERT_GT(simulator.get_event_count("rpc.credit_awaited"), 0);
  EXPECT_TRUE(check_fragment(make_chunk(1, 7)));
  const auto read = make_read_request(DiskId{1}, make_chunk(1).id, 0, BlockRuns{{0, 7}}, wire::TRAFFIC_GC);
  EXPECT_TRUE(
      client_process.run(client.call(kReadFragment, settings.listen_address, read, {.priority = Priority::kGc})));
  EXPECT_EQ(get_error_code(check_fragment(make_chunk(sequence))), ErrorCode::kNotFound);
  simulator.run_for(settings.disk.collection_idle_timeout);
  EXPECT_TRUE(check_fragment(make_chunk(sequence)));
}

TEST_F(FragmentTest, DeleteReportsTheSpaceThatItFrees) {
  const uint64_t used_bytes = write_fragment(make_chunk(1)).value().body.used_bytes();
  ASSERT_TRUE(write_fragment(make_chunk(2)));
  EXPECT_EQ(call(kDeleteChunks, make_delete(make_chunk(2))).value().body.used_bytes(), used_bytes);
}

TEST_F(FragmentTest, AcknowledgedDeleteSurvivesAPowerLoss) {
  ASSERT_TRUE(write_fragment(make_chunk(1)));
  disk.set_faults({.is_hung = true});
  EXPECT_EQ(get_error_code(call(kDeleteChunks, make_delete(make_chunk(1)))), ErrorCode::kTimeout);
  disk.set_faults({});
  ASSERT_TRUE(call(kDeleteChunks, make_delete(make_chunk(1))));
  restart_node();
  EXPECT_EQ(get_error_code(check_fragment(make_chunk(1))), ErrorCode::kNotFound);
}

TEST_F(FragmentTest, DropInSeveralStepsStopsAtANewerFence) {
  constexpr int kChunkCount = 300;
  for (int sequence = 1; sequence <= kChunkCount; ++sequence) ASSERT_TRUE(write_fragment(make_chunk(sequence, 1)));
  node_process.crash();
  DiskIo io(node_process, disk.open().value(), settings.disk.scheduler, [](const Error&) {});
  SuperblockStore superblock(io);
  Catalog catalog(io, superblock, settings.disk);
  FragmentStore fragments(io, catalog, settings.disk);
  ASSERT_TRUE(node_process.run(superblock.load()).value() && node_process.run(catalog.open()));
  const FragmentIndex& index = catalog.get_state().fragments;
  wire::DropFragmentsRequest request;
  request.set_disk(1);
  *request.add_ranges() = make_range(0, UINT32_MAX, 2, 1);
  TaskScope drop(node_process);
  node_process.spawn([&]() -> Task<> { co_return drop.spawn(fragments.drop_fragments(request)); });
  ASSERT_TRUE(simulator.run_until([&] { return index.get_fragment_count() < kChunkCount; }));
  const auto listing = node_process.run(fragments.fence_range(make_fence(make_range(0, UINT32_MAX, 3)))).value();
  simulator.run_for(1s);
  EXPECT_GT(listing.entries_size(), 0);
  EXPECT_EQ(index.get_fragment_count(), listing.entries_size());

  request.mutable_ranges(0)->set_version(4);
  EXPECT_TRUE(node_process.run(fragments.drop_fragments(request)));
  EXPECT_EQ(index.get_fragment_count(), 0);
}

TEST_F(FragmentTest, FreedSpaceIsDiscardedUnlessItWasReused) {
  for (const uint32_t sequence : {1, 2, 3}) ASSERT_TRUE(write_fragment(make_chunk(sequence, 40)));
  const uint64_t first_block = find_on_disk(make_fragment(make_chunk(2, 40)).span().first(64)) / kBlockBytes;
  ASSERT_TRUE(call(kDeleteChunks, make_delete(make_chunk(2))));
  simulator.run_for(1s);
  ASSERT_TRUE(write_fragment(make_chunk(4, 10)));
  simulator.run_for(3 * settings.disk.discard_interval);
  EXPECT_TRUE(disk.take_snapshot().contains(first_block));
  EXPECT_FALSE(disk.take_snapshot().contains(first_block + 20));
  for (const Chunk& chunk : {make_chunk(1, 40), make_chunk(3, 40), make_chunk(4, 10)})
    EXPECT_TRUE(check_fragment(chunk));
}

TEST_F(FragmentTest, WriteDuringADiscardGetsOtherSectors) {
  settings.disk.discard_interval = 10ms;
  restart_node();
  for (uint32_t delay_ms = 2; delay_ms < 60; delay_ms += 2) {
    const Chunk deleted = make_chunk(delay_ms, 10);
    const Chunk kept = make_chunk(delay_ms + 1, 10);
    ASSERT_TRUE(write_fragment(deleted) && call(kDeleteChunks, make_delete(deleted)));
    simulator.run_for(1ms * delay_ms);
    ASSERT_TRUE(write_fragment(kept));
    simulator.run_for(20s);
    ASSERT_TRUE(check_fragment(kept));
  }
  EXPECT_GT(simulator.get_event_count("disk.discarded_bytes"), 0);
}

TEST_F(FragmentTest, SweepDeletesOnlyUnreferencedChunks) {
  Chunk of_deleted_volume = make_chunk(9);
  of_deleted_volume.id.volume = VolumeId{4};
  ASSERT_TRUE(write_fragment(of_deleted_volume));
  for (const uint32_t sequence : {1, 2, 3, 4}) ASSERT_TRUE(write_fragment(make_chunk(sequence)));
  wire::SweepRecord& record = *sweep_page.add_records();
  record.set_volume(1);
  record.set_watermark(make_chunk(4).id.get_serial());
  record.set_live_serial_deltas("\x81\x80\x80\x80\x10\x02");  // The varints of 2^32 + 1 and 2.
  for (const uint32_t volume : {2, 6, 3, 3}) sweep_page.add_deleted_volume_runs(volume);
  simulator.run_for(2 * settings.sweep_interval);
  for (const uint32_t sequence : {1, 3, 4}) EXPECT_TRUE(check_fragment(make_chunk(sequence)));
  EXPECT_EQ(get_error_code(check_fragment(make_chunk(2))), ErrorCode::kNotFound);
  EXPECT_EQ(get_error_code(check_fragment(of_deleted_volume)), ErrorCode::kNotFound);
}

// Repair copies the fragments that other nodes have not swept yet.
TEST_F(FragmentTest, SweepDeletesAFragmentThatArrivesAfterTheDeletionOfItsVolume) {
  const Chunk kept = make_chunk(1);
  Chunk late = make_chunk(2);
  late.id.volume = VolumeId{4};
  for (const uint32_t volume : {4, 4}) sweep_page.add_deleted_volume_runs(volume);
  simulator.run_for(2 * settings.sweep_interval);
  sweep_page.Clear();
  simulator.run_for(2 * settings.sweep_interval);
  ASSERT_TRUE(write_fragment(kept) && write_fragment(late));
  simulator.run_for(14 * settings.sweep_interval);
  EXPECT_EQ(get_error_code(check_fragment(late)), ErrorCode::kNotFound);
  EXPECT_TRUE(check_fragment(kept));
}

TEST_F(FragmentTest, SweepDoesNotRepeatADeletionThatTheNextLeaderDoesNotList) {
  for (const uint32_t volume : {1, 1}) sweep_page.add_deleted_volume_runs(volume);
  simulator.run_for(2 * settings.sweep_interval);
  sweep_page.Clear();
  sweep_page.set_term(2);
  ASSERT_TRUE(write_fragment(make_chunk(1)));
  simulator.run_for(20 * settings.sweep_interval);
  EXPECT_TRUE(check_fragment(make_chunk(1)));
}

}  // namespace
}  // namespace strew
