// A disk never reports less plaintext than it holds, and its erasure touches nothing that is in use.
#include <map>
#include <random>

#include "node/catalog/plaintext_map.h"
#include "protocol/control_log_methods.h"
#include "tests/unit/node/node_fixture.h"

namespace strew {
namespace {

constexpr uint64_t kPlaintextLane = 1;
constexpr uint64_t kEncryptedLane = 2;
constexpr uint8_t kPlaintextByte = 0xa5;

class PlaintextTest : public testing::TestWithParam<uint64_t>, public NodeHarness {
 protected:
  PlaintextTest() : NodeHarness(GetParam()) {
    settings.disk.max_segment_age = 300ms;
    next_lane = kEncryptedLane + 1;
    live_lanes = {kPlaintextLane, kEncryptedLane};
    restart_node();
  }

  static Buffer make_plaintext(size_t size_bytes) {
    Buffer content = Buffer::allocate(size_bytes);
    std::ranges::fill(content, kPlaintextByte);
    return content;
  }
  uint64_t count_plaintext_bytes() const {
    uint64_t size_bytes = 0;
    for (const auto& [index, block] : disk.take_snapshot()) {
      if (!std::ranges::search_n(block, 32, kPlaintextByte).empty()) size_bytes += kSectorBytes;
    }
    return size_bytes;
  }
  void write_plaintext_fragment() {
    Chunk chunk = make_chunk(++chunk_count, 1 + random() % 16);
    chunk.format = ChunkFormat::kVersion2;
    Buffer stored = make_plaintext(get_stored_fragment_bytes(chunk));
    write_block_checksums(chunk, 0, 0, stored.span());
    ASSERT_TRUE(call(kWriteFragment, make_write(chunk, 1, wire::TRAFFIC_REBALANCE), {stored}));
    plaintext_chunks.push_back(chunk);
  }
  void append_plaintext_slice() {
    auto request = make_lane_request<wire::AppendSliceRequest>(kPlaintextLane);
    request.set_sequence(++chunk_count);
    ASSERT_TRUE(call(kAppendSlice, request, {make_plaintext(100 + random() % 9000)}));
  }
  void delete_plaintext_fragment() {
    std::ranges::shuffle(plaintext_chunks, random);
    ASSERT_TRUE(call(kDeleteChunks, make_delete(plaintext_chunks.back())));
    plaintext_chunks.pop_back();
  }
  // Replaces the control log by a checkpoint with one value.
  void write_control_checkpoint(const Buffer& value, uint64_t retirement_id) {
    wire::OpenControlLogRequest open_request;
    open_request.set_disk(get_report().uuid());
    open_request.mutable_writer()->set_term(1);
    open_request.mutable_max_position()->set_version(++chunk_count);
    wire::AppendControlLogRequest request;
    request.set_disk(open_request.disk());
    request.set_session(call(kOpenControlLog, open_request).value().body.session());
    wire::ControlRecord& record = *request.mutable_record();
    *record.mutable_writer() = open_request.writer();
    *record.mutable_position() = open_request.max_position();
    record.set_starts_checkpoint(true);
    record.set_ends_checkpoint(true);
    record.set_reserved_bytes(random() % kMiB);
    record.set_key_retirement_id(retirement_id);
    record.add_changes()->set_value(std::string(to_string_view(value.span())));
    ASSERT_TRUE(call(kAppendControlLog, request));
  }
  // The pause is around the eraser's interval, so that writes and crashes meet its steps.
  void write_encrypted_data_and_pause() {
    encrypted_chunks.push_back(make_chunk(++chunk_count, 1 + random() % 16));
    ASSERT_TRUE(write_fragment(encrypted_chunks.back()));
    ASSERT_TRUE(append_slice(kEncryptedLane, slice_count++));
    simulator.run_for(std::chrono::milliseconds(random() % 4 == 0 ? random() % 1200 : 0));
    if (random() % 16 != 0) return;
    node_process.crash();
    spawn_node();
    simulator.run_for(200ms);
  }
  // A report can only be too high until the next plaintext is written.
  void check_report() {
    simulator.run_for(settings.heartbeat_interval + 50ms);
    ASSERT_GE(get_report().plaintext_bytes(), count_plaintext_bytes());
  }

  std::mt19937_64 random{GetParam()};
  uint32_t chunk_count = 0;
  uint64_t slice_count = 0;
  std::vector<Chunk> plaintext_chunks;
  std::vector<Chunk> encrypted_chunks;
};

TEST_P(PlaintextTest, IsCountedUntilItIsErasedAmidWritesAndCrashes) {
  EXPECT_EQ(get_report().plaintext_bytes(), 0);
  write_plaintext_fragment();
  restart_node();  // It is now like an upgraded disk.
  for (int step = 0; step < 30; ++step) {
    write_plaintext_fragment();
    append_plaintext_slice();
    write_encrypted_data_and_pause();
    if (step % 3 == 0) delete_plaintext_fragment();
  }
  while (!plaintext_chunks.empty()) {
    check_report();
    delete_plaintext_fragment();
    write_encrypted_data_and_pause();
  }
  simulator.run_for(10s);
  EXPECT_GT(count_plaintext_bytes(), 0) << "the lane is still live";
  check_report();

  live_lanes = {kEncryptedLane};
  are_journals_encrypted = true;
  for (int step = 0; step < 10; ++step) {
    write_encrypted_data_and_pause();
    check_report();
  }
  ASSERT_TRUE(simulator.run_until([&] { return get_report().plaintext_bytes() == 0; }, 60s));
  EXPECT_EQ(count_plaintext_bytes(), 0);
  restart_node();
  EXPECT_EQ(get_report().plaintext_bytes(), 0);
  for (const Chunk& chunk : encrypted_chunks) EXPECT_TRUE(check_fragment(chunk));
  const RecoveredLane lane = recover_lane(kEncryptedLane).value();
  EXPECT_TRUE(lane.is_complete);
  EXPECT_EQ(lane.slices.size(), slice_count);

  // Repair brings plaintext to a disk that was free of it.
  write_plaintext_fragment();
  check_report();
  delete_plaintext_fragment();
  ASSERT_TRUE(simulator.run_until([&] { return get_report().plaintext_bytes() == 0; }, 60s));
  EXPECT_EQ(count_plaintext_bytes(), 0);
}

TEST_P(PlaintextTest, RetiredWrappingIsErasedAmidWritesAndCrashes) {
  are_journals_encrypted = true;
  const auto is_erased = [&] { return get_report().key_retirement_id() == key_retirement_id; };
  for (int rotation = 0; rotation < 2; ++rotation) {
    for (int step = 0; step < 8; ++step) {
      write_control_checkpoint(make_plaintext(100 + random() % 90'000), key_retirement_id);
      write_encrypted_data_and_pause();
    }
    ++key_retirement_id;
    ASSERT_FALSE(simulator.run_until(is_erased, 10s)) << "the log still has the wrapping";
    write_control_checkpoint(Buffer::allocate_zeroed(100), key_retirement_id);
    ASSERT_GT(count_plaintext_bytes(), 0);
    for (int step = 0; step < 20; ++step) {
      write_encrypted_data_and_pause();
      ASSERT_EQ(get_report().plaintext_bytes(), 0);
      ASSERT_TRUE(!is_erased() || count_plaintext_bytes() == 0);
    }
    ASSERT_TRUE(simulator.run_until(is_erased, 60s));
    restart_node();
    EXPECT_TRUE(is_erased());
    EXPECT_EQ(count_plaintext_bytes(), 0);
  }
  for (const Chunk& chunk : encrypted_chunks) EXPECT_TRUE(check_fragment(chunk));
  const RecoveredLane lane = recover_lane(kEncryptedLane).value();
  EXPECT_TRUE(lane.is_complete);
  EXPECT_EQ(lane.slices.size(), slice_count);
  wire::OpenControlLogRequest request;
  request.set_disk(get_report().uuid());
  EXPECT_EQ(call(kOpenControlLog, request).value().body.key_retirement_id(), key_retirement_id);
}

// A device counts as blank if both of its ends are zeros.
TEST_P(PlaintextTest, ReusedDiskErasesARetiredWrappingWhenItJoins) {
  node_process.crash();
  disk.erase();
  disk.write_bytes(kDiskBytes / 2, make_plaintext(kSectorBytes));
  key_retirement_id = 1;
  are_journals_encrypted = true;
  restart_node();
  EXPECT_TRUE(simulator.run_until([&] { return get_report().key_retirement_id() == 1; }, 60s));
  EXPECT_EQ(count_plaintext_bytes(), 0);
}

TEST_P(PlaintextTest, ForeignDataIsErasedAfterAForcedFormat) {
  node_process.crash();
  disk.erase();
  disk.write_bytes(0, make_plaintext(kSectorBytes));
  disk.write_bytes(kDiskBytes / 2, make_plaintext(kMiB));
  settings.force_format = true;
  restart_node();
  ASSERT_GT(get_report().plaintext_bytes(), 0);
  are_journals_encrypted = true;
  ASSERT_TRUE(simulator.run_until([&] { return get_report().plaintext_bytes() == 0; }, 60s));
  EXPECT_EQ(count_plaintext_bytes(), 0);
}

// The metadata areas of an enlarged device cover the start of its former data area.
TEST_P(PlaintextTest, ForcedFormatErasesTheMetadataAreasAlsoIfTheEndsAreZeros) {
  for (const bool has_signature : {true, false}) {
    node_process.crash();
    disk.erase();
    if (has_signature) disk.write_bytes(0, to_bytes("a signature"));
    disk.write_bytes(128 * kKiB, make_plaintext((areas.data.first_sector + 1) * kSectorBytes));
    settings.force_format = are_journals_encrypted = true;
    restart_node();
    ASSERT_TRUE(simulator.run_until([&] { return get_report().plaintext_bytes() == 0; }, 60s));
    ASSERT_TRUE(get_report().has_plaintext_bytes());
    EXPECT_EQ(count_plaintext_bytes(), 0) << "has_signature=" << has_signature;
  }
}

TEST(PlaintextMapTest, MarksAllSectorsOutsideFragmentsWhileFragmentsAreReplaced) {
  constexpr uint32_t kSlotCount = 30'000;
  const uint64_t slot_sectors = count_fragment_sectors(make_chunk(1));
  const auto get_slot_extent = [&](uint32_t slot) { return DiskExtent{slot * slot_sectors, slot_sectors}; };
  Simulator simulator{1};
  SimulatedProcess& process = simulator.add_process("node");
  std::mt19937 random{1};
  CatalogState state;
  PlaintextMap map;
  std::map<uint32_t, FragmentKey> keys_by_slot;
  uint32_t sequence = 0;
  const auto write_random_slot = [&] {
    const uint32_t slot = random() % kSlotCount;
    if (keys_by_slot.contains(slot)) map.apply_record(state, keys_by_slot[slot]);
    const FragmentRecord record{.chunk = make_chunk(++sequence), .extents = {get_slot_extent(slot)}};
    map.apply_record(state, record);
    keys_by_slot[slot] = record.get_key();
  };
  for (uint32_t count = 0; count < kSlotCount / 2; ++count) write_random_slot();
  map.set_erasing_keys(true);
  const auto mark_during_writes = [&]() -> Task<Result<>> {
    TaskScope writer(process);
    writer.spawn([&]() -> Task<> {
      for (;; co_await yield_to_io()) {
        for (int count = 0; count < 100; ++count) write_random_slot();
      }
    });
    co_return co_await map.add_non_fragment_sectors(state, {0, kSlotCount * slot_sectors});
  };
  ASSERT_TRUE(process.run(mark_during_writes()));
  EXPECT_GT(sequence, kSlotCount / 2 + 300);
  for (uint32_t slot = 0; slot < kSlotCount; ++slot) {
    const DiskExtent extent = get_slot_extent(slot);
    ASSERT_EQ(map.find_extent(extent), keys_by_slot.contains(slot) ? std::nullopt : std::optional(extent)) << slot;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, PlaintextTest, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace strew
