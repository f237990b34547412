#include "node/repair/repair_worker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "chunk/codec/chunk_codec.h"
#include "node/repair/repair_inventory.h"
#include "protocol/conversions.h"
#include "protocol/node_methods.h"
#include "rpc/server.h"
#include "runtime/simulator/simulator.h"

namespace strew {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr uint32_t kAllComplete = 0xfff;
constexpr uint32_t kLocalDisk = 13;
constexpr int kPageEntries = 3;

struct FakeDisk {
  std::map<ChunkId, std::map<size_t, Buffer>> fragments;
  std::set<ChunkId> tombstones;
  wire::DiskState state = wire::DISK_UP;
  uint64_t fence_version = 0;
  bool is_broken = false;
  bool is_full = false;
  bool refuses_reads = false;
  bool fails_data_writes = false;  // In start_write.
  Duration read_latency = 1ms;
  Duration collection_wait{};  // Delays a write of TRAFFIC_REPAIR_1_LOST.
  int read_count = 0;
  std::map<ChunkId, Duration> write_latencies;
  std::set<ChunkId> refused_writes;
};

// Disks 1 to 16. All but kLocalDisk are reached by RPC.
class RepairWorkerTest : public ::testing::Test, public LocalFragmentService {
 protected:
  RepairWorkerTest() {
    for (uint32_t index = 0; index < kFragmentCount; ++index) current_range.layout[index] = DiskId{index + 1};
    server.add_handler(kReadFragment, [this](auto request) { return read_fragment(std::move(request)); });
    server.add_handler(kWriteFragment, [this](auto request) { return write_fragment(std::move(request)); });
    server.add_handler(kScrubFragments, [this](auto request) { return scrub_fragments(std::move(request.body)); });
    server.add_handler(kFenceRange, [this](auto request) { return fence_range(std::move(request)); });
    EXPECT_TRUE(server.listen("node:1"));
  }

  bool has_disk(uint32_t disk_id) const override { return disk_id == kLocalDisk; }
  Task<Result<PendingWrite>> start_write(Message<wire::WriteFragmentRequest> request) override {
    if (disks[request.body.disk()].fails_data_writes) co_return make_error(ErrorCode::kIo, "broken");
    co_return PendingWrite([this, owned = std::move(request)] { return write_fragment(owned); });
  }

  Task<Result<Message<wire::Empty>>> read_fragment(Message<wire::ReadFragmentRequest> request) {
    FakeDisk& disk = disks[request.body.disk()];
    ++disk.read_count;
    if (disk.refuses_reads) co_return make_error(ErrorCode::kBusy, "no memory for the request");
    co_await sleep_for(disk.read_latency);
    std::vector<wire::ChunkId> ids(request.body.further_chunks().begin(), request.body.further_chunks().end());
    ids.insert(ids.begin(), request.body.chunk());
    Message<wire::Empty> reply;
    for (const wire::ChunkId& id : ids) {
      const Buffer stored = disk.fragments[from_wire(id)][request.body.fragment_index()];
      if (stored.empty()) co_return make_error(ErrorCode::kNotFound, "no fragment");
      for (int index = 0; index < request.body.block_runs_size(); index += 2) {
        const uint32_t block_count = request.body.block_runs(index + 1);
        reply.payload.push_back(
            stored.slice(request.body.block_runs(index) * kStoredBlockBytes, block_count * kStoredBlockBytes));
        read_block_count += block_count;
      }
    }
    co_return reply;
  }

  Task<Result<Message<wire::WriteFragmentResponse>>> write_fragment(Message<wire::WriteFragmentRequest> request) {
    FakeDisk& disk = disks[request.body.disk()];
    Message<wire::WriteFragmentResponse> response;
    if (disk.collection_wait > 0s && request.body.traffic_class() == wire::TRAFFIC_REPAIR_1_LOST) {
      co_await sleep_for(disk.collection_wait);
    }
    const ChunkId id = from_wire(request.body.chunk().id());
    if (disk.write_latencies.contains(id)) co_await sleep_for(disk.write_latencies.at(id));
    if (disk.is_full || disk.refused_writes.contains(id)) co_return make_error(ErrorCode::kNoSpace, "full");
    if (disk.fence_version > request.body.range_version()) {
      response.body.mutable_newer_range()->set_version(disk.fence_version);
      co_return response;
    }
    disk.fragments[id][request.body.fragment_index()] = flatten(request.payload);
    written_classes.push_back(request.body.traffic_class());
    co_return response;
  }

  Task<Result<Message<wire::ScrubFragmentsResponse>>> scrub_fragments(wire::ScrubFragmentsRequest request) {
    FakeDisk& disk = disks[request.disk()];
    co_await sleep_for(disk.read_latency);
    Message<wire::ScrubFragmentsResponse> response;
    for (const wire::ChunkId& id : request.chunks()) {
      const Buffer& stored = disk.fragments.at(from_wire(id)).at(request.fragment_index());
      if (verify_stored_fragment(chunks.at(from_wire(id)).first, request.fragment_index(), stored)) continue;
      *response.body.add_damaged_chunks() = id;
    }
    co_return response;
  }

  Task<Result<Message<wire::FenceRangeResponse>>> fence_range(Message<wire::FenceRangeRequest> request) {
    const wire::Range& range = request.body.range();
    FakeDisk& disk = disks[request.body.disk()];
    if (disk.is_broken) co_return make_error(ErrorCode::kIo, "broken");
    Message<wire::FenceRangeResponse> response;
    disk.fence_version = std::max(disk.fence_version, range.version());
    if (disk.fence_version > range.version()) response.body.mutable_newer_range()->set_version(disk.fence_version);
    for (const ChunkId& id : disk.tombstones) *response.body.add_deleted_chunks() = to_wire(id);
    for (const auto& [id, fragments] : disk.fragments) {
      if (id <= from_wire(request.body.list_after()) || id.position < range.first() || id.position > range.last())
        continue;
      response.body.set_has_more(response.body.entries_size() == kPageEntries);
      if (response.body.has_more()) break;
      wire::FenceRangeResponse::Entry& entry = *response.body.add_entries();
      *entry.mutable_chunk() = to_wire(chunks.at(id).first);
      for (const auto& [index, stored] : fragments) entry.set_fragment_mask(entry.fragment_mask() | 1U << index);
    }
    co_return response;
  }

  ChunkId add_chunk(uint16_t block_count = 100, RingPosition position = 1, Code code = Code::kReedSolomon) {
    const Chunk chunk{{position, VolumeId{1}, 1, static_cast<uint32_t>(chunks.size())}, block_count, code};
    const Buffer data = Buffer::allocate(block_count * kBlockBytes);
    process.fill_secure_random(data.span());
    const StoredFragments fragments = get_codec(chunk.code).encode_chunk(chunk, {data}, DataKey(Secret{}));
    chunks[chunk.id] = {chunk, fragments};
    for (size_t index = 0; index < kFragmentCount; ++index)
      get_member(index).fragments[chunk.id][index] = fragments[index];
    return chunk.id;
  }

  ChunkId add_clay_chunk() { return add_chunk(kMaxChunkBlocks, 1, Code::kClay); }

  FakeDisk& get_member(size_t index) { return disks[std::to_underlying(current_range.layout[index])]; }

  void move_member(uint8_t index, uint32_t target) {
    current_range.former_homes.push_back({index, std::exchange(current_range.layout[index], DiskId{target})});
    ++current_range.version;
  }

  void replace_failed_member(uint8_t index, uint32_t target) {
    get_member(index).is_broken = true;
    get_member(index).state = wire::DISK_FAILED;
    move_member(index, target);
  }

  void corrupt_fragment(const ChunkId& id, size_t index, size_t offset = 7) {
    Buffer& stored = get_member(index).fragments[id][index];
    stored = Buffer::copy_from(stored.span());
    stored.data()[offset] ^= 1;
  }

  wire::ReconcileRequest make_request(wire::TrafficClass traffic_class = wire::TRAFFIC_REPAIR_1_LOST) {
    wire::ReconcileRequest request;
    *request.mutable_range() = to_wire(current_range);
    request.set_traffic_class(traffic_class);
    for (const DiskId home : list_homes(current_range)) {
      wire::DiskInfo& info = *request.add_disks();
      info.set_id(std::to_underlying(home));
      info.set_machine(info.id());
      info.set_address("node:1");
      info.set_state(disks[info.id()].state);
    }
    return request;
  }

  Task<Result<wire::ReconcileResponse>> poll_until_done(wire::ReconcileRequest request) {
    while (true) {
      CO_ASSIGN_OR_RETURN(const auto reply, co_await worker.reconcile({.body = request}));
      if (!reply.body.is_running()) co_return reply.body;
    }
  }

  wire::ReconcileResponse reconcile(const wire::ReconcileRequest& request) {
    return process.run(poll_until_done(request)).value();
  }
  wire::ReconcileResponse reconcile() { return reconcile(make_request()); }

  bool is_fully_stored() {
    for (const auto& [id, entry] : chunks) {
      for (size_t index = 0; index < kFragmentCount; ++index) {
        if (!std::ranges::equal(get_member(index).fragments[id][index], entry.second[index])) return false;
      }
    }
    return true;
  }

  int get_read_count() const {
    int read_count = 0;
    for (const FakeDisk& disk : disks) read_count += disk.read_count;
    return read_count;
  }

  Simulator simulator;
  SimulatedProcess& process = simulator.add_process("node");
  std::array<FakeDisk, 17> disks;
  std::map<ChunkId, std::pair<Chunk, StoredFragments>> chunks;
  Range current_range{.first = 0, .last = 99, .version = 1};
  std::vector<wire::TrafficClass> written_classes;
  size_t read_block_count = 0;
  RpcServer server{process, {}};
  RpcClient client{process, {}};
  RepairWorker worker{process, client, *this, {.memory_bytes = kMiB}};
};

TEST_F(RepairWorkerTest, FourLostFragmentsAreRebuiltFromOneSetOfReadsAndARepeatReadsNothing) {
  for (const uint16_t block_count : {1, 7, 8, 9, 100, 1023, 1024}) add_chunk(block_count);
  for (uint8_t count = 0; count < 4; ++count) replace_failed_member(3 * count, 13 + count);
  const wire::ReconcileResponse response = reconcile();
  EXPECT_EQ(response.complete_mask(), kAllComplete);
  EXPECT_THAT(response.unreachable_disks(), ElementsAre(1, 4, 7, 10));
  EXPECT_TRUE(is_fully_stored());
  EXPECT_EQ(reconcile().written_bytes(), 0);
  EXPECT_EQ(get_read_count(), 7 * 8);
}

class RepairWithoutSpareSourcesTest : public RepairWorkerTest {
 protected:
  // Members 1 to 3 are suspect during the listing and then have the given state. Member 4 is marked slow afterwards.
  wire::ReconcileRequest start_task_and_impair_source(wire::DiskState unlisted_state) {
    for (int count = 0; count < 40; ++count) add_chunk();
    replace_failed_member(0, 13);
    get_member(4).read_latency = 3s;
    const auto make_poll = [&](wire::DiskState state) {
      for (const size_t index : {1, 2, 3}) get_member(index).state = state;
      wire::ReconcileRequest request = make_request();
      request.set_optional_member_mask(kAllComplete - 1);
      return request;
    };
    EXPECT_TRUE(process.run(worker.reconcile({.body = make_poll(wire::DISK_SUSPECT)})).value().body.is_running());
    get_member(4).state = wire::DISK_SUSPECT;
    return make_poll(unlisted_state);
  }
};

TEST_F(RepairWithoutSpareSourcesTest, TaskEndsSoThatTheNextAvoidsASourceThatBecameSlow) {
  wire::ReconcileRequest request = start_task_and_impair_source(wire::DISK_UP);
  const Duration start_time = simulator.get_time();
  const wire::ReconcileResponse response = reconcile(request);
  EXPECT_EQ(response.complete_mask(), 0);
  EXPECT_THAT(response.unrecoverable_chunks(), IsEmpty());
  request.set_task_id(1);
  EXPECT_EQ(reconcile(request).complete_mask() & 1, 1);
  EXPECT_TRUE(is_fully_stored());
  EXPECT_LT(simulator.get_time() - start_time, 2s);
}

TEST_F(RepairWithoutSpareSourcesTest, SlowSourceIsReadIfNoOtherIsAvailable) {
  EXPECT_EQ(reconcile(start_task_and_impair_source(wire::DISK_SUSPECT)).complete_mask() & 1, 1);
  EXPECT_TRUE(is_fully_stored());
}

TEST_F(RepairWorkerTest, ReadThatANodeRefusesIsReplacedAndReportsNoDamage) {
  add_clay_chunk();
  replace_failed_member(9, 13);
  get_member(0).refuses_reads = true;
  const wire::ReconcileResponse response = reconcile();
  EXPECT_EQ(response.complete_mask(), kAllComplete);
  EXPECT_EQ(response.damaged_mask(), 0);
  EXPECT_TRUE(is_fully_stored());
  EXPECT_EQ(written_classes.size(), 1);
  EXPECT_EQ(get_member(0).read_count, 1);
  // The partial reads of the 10 others are under way, and are reused by the 8 sources.
  EXPECT_EQ(read_block_count, 8 * kMaxFragmentBlocks / 2 + 2 * kMaxFragmentBlocks / 4);

  get_member(0).refuses_reads = false;
  simulator.run_for(RepairSettings().min_source_avoidance * 2);
  replace_failed_member(10, 14);
  read_block_count = 0;
  EXPECT_EQ(reconcile().complete_mask(), kAllComplete);
  EXPECT_EQ(read_block_count, 11 * kMaxFragmentBlocks / 4);
}

TEST_F(RepairWorkerTest, ChunkIsNotLostWhileFourNodesRefuseItsReads) {
  add_clay_chunk();
  replace_failed_member(0, 13);
  for (const size_t index : {1, 2, 3, 4}) get_member(index).refuses_reads = true;
  const wire::ReconcileResponse response = reconcile();
  EXPECT_EQ(response.complete_mask(), kAllComplete - 1);
  EXPECT_THAT(response.unrecoverable_chunks(), IsEmpty());
  get_member(1).refuses_reads = false;
  EXPECT_EQ(reconcile().complete_mask(), kAllComplete);
  EXPECT_TRUE(is_fully_stored());
}

TEST_F(RepairWorkerTest, ReadsSpreadOverAllSurvivors) {
  for (int count = 0; count < 110; ++count) add_chunk(8);
  replace_failed_member(0, 13);
  reconcile();
  for (size_t index = 1; index < kFragmentCount; ++index) EXPECT_NEAR(get_member(index).read_count, 80, 12);
}

TEST_F(RepairWorkerTest, ClayFragmentIsRepairedFromOneRequestPerSurvivorDespiteAvoidedSources) {
  add_clay_chunk();
  replace_failed_member(9, 13);
  for (size_t index = 0; index < kDataFragmentCount; ++index) get_member(index).read_latency = 1ms * (index + 1);
  wire::ReconcileRequest request = make_request();
  request.set_avoided_source_mask(0b111);
  EXPECT_EQ(reconcile(request).complete_mask(), kAllComplete);
  EXPECT_TRUE(is_fully_stored());
  EXPECT_EQ(get_read_count(), 11);
  EXPECT_EQ(read_block_count, 11 * kMaxFragmentBlocks / 4);
}

TEST_F(RepairWorkerTest, ClayRepairWithAHungSurvivorDecodesFromTheOthers) {
  add_clay_chunk();
  replace_failed_member(0, 13);
  get_member(6).read_latency = 1h;
  const TimePoint start_time = process.now();
  EXPECT_EQ(reconcile().complete_mask(), kAllComplete);
  EXPECT_LT(process.now() - start_time, 1s);
  EXPECT_TRUE(is_fully_stored());
  EXPECT_LE(read_block_count, 8 * kMaxFragmentBlocks + 2 * kMaxFragmentBlocks / 4);
}

TEST_F(RepairWorkerTest, OneStallOfASurvivorDoesNotEndClayRepairs) {
  for (int count = 0; count < 10; ++count) add_clay_chunk();
  replace_failed_member(0, 13);
  for (FakeDisk& disk : disks) disk.read_latency = 50ms;
  get_member(6).read_latency = 1h;
  process.spawn([&]() -> Task<> {
    co_await sleep_for(500ms);
    get_member(6).read_latency = 50ms;
  });
  reconcile();
  EXPECT_TRUE(is_fully_stored());
  EXPECT_GE(simulator.get_event_count("repair.clay_repaired"), 6);
}

TEST_F(RepairWorkerTest, BusySurvivorIsReadAroundOnlyWithinTheHedgeBudget) {
  for (int count = 0; count < 12; ++count) add_clay_chunk();
  replace_failed_member(0, 13);
  get_member(6).read_latency = 2s;
  reconcile();
  EXPECT_TRUE(is_fully_stored());
  EXPECT_GE(simulator.get_event_count("repair.clay_decoded_from_fewer"), 1);
  EXPECT_LE(simulator.get_event_count("repair.clay_decoded_from_fewer"), 5);
}

TEST_F(RepairWorkerTest, SourceIsReportedAsLateUnlessItsHandshakeIsTheCause) {
  for (int count = 0; count < 4; ++count) add_clay_chunk();
  replace_failed_member(0, 13);
  get_member(6).read_latency = 2s;
  const auto silent_listener = process.listen("node:2").value();
  wire::ReconcileRequest request = make_request();
  request.set_optional_member_mask(kAllComplete - 1);
  std::ranges::find(*request.mutable_disks(), 4U, &wire::DiskInfo::id)->set_address("node:2");
  reconcile(request);
  EXPECT_EQ(simulator.get_event_count("repair.listing_abandoned"), 1);
  wire::TransferReport report;
  worker.move_observations_to(report);
  EXPECT_THAT(report.late_disks(), ElementsAre(7));
}

TEST_F(RepairWorkerTest, ClayRepairReplacesACorruptSurvivorToo) {
  corrupt_fragment(add_clay_chunk(), 5);
  replace_failed_member(0, 13);
  EXPECT_EQ(reconcile().complete_mask(), kAllComplete);
  EXPECT_TRUE(is_fully_stored());
}

// The parameters are the code and the lost fragment. The repair of either reads blocks 0 and 1 of each source.
class DeferredVerificationTest : public RepairWorkerTest,
                                 public ::testing::WithParamInterface<std::tuple<Code, uint8_t>> {
 protected:
  // Leaves exactly the sources that the repair reads.
  ChunkId add_chunk_and_fail_member() {
    const auto [code, lost_index] = GetParam();
    const ChunkId id = add_chunk(kMaxChunkBlocks, 1, code);
    for (size_t index = 9; code == Code::kReedSolomon && index < kFragmentCount; ++index) request_mask |= 1U << index;
    replace_failed_member(lost_index, kLocalDisk);
    return id;
  }

  void expect_exact_repair(uint64_t corrupt_count) {
    wire::ReconcileRequest request = make_request();
    request.set_avoided_source_mask(request_mask);
    EXPECT_EQ(reconcile(request).complete_mask(), kAllComplete);
    EXPECT_TRUE(is_fully_stored());
    EXPECT_EQ(simulator.get_event_count("repair.corrupt_fragment"), corrupt_count);
    EXPECT_EQ(simulator.get_event_count("chunk.decode_check_failed"), 0);
  }

  uint32_t request_mask = 0;
};

INSTANTIATE_TEST_SUITE_P(Targets, DeferredVerificationTest,
                         ::testing::Combine(::testing::Values(Code::kClay, Code::kReedSolomon),
                                            ::testing::Values(0, 8)));

TEST_P(DeferredVerificationTest, SourcesWithCorruptDataOrContentChecksumAreNamedAndReplaced) {
  const ChunkId id = add_chunk_and_fail_member();
  corrupt_fragment(id, 2, kStoredBlockBytes + 100);
  corrupt_fragment(id, 5, kStoredBlockBytes + kBlockBytes + 1);
  expect_exact_repair(2);
}

TEST_P(DeferredVerificationTest, DigestsThatAreCorruptInAMajorityOfTheSourcesAreNotStored) {
  const ChunkId id = add_chunk_and_fail_member();
  for (const size_t index : {1, 2}) corrupt_fragment(id, index, kBlockBytes + 3 * kChecksumBytes);
  expect_exact_repair(2);
}

TEST_P(DeferredVerificationTest, CorruptSourceIsFoundWhenALaterReadFailsOrIsLate) {
  corrupt_fragment(add_chunk_and_fail_member(), 2, kStoredBlockBytes + 100);
  get_member(6).read_latency = 1h;
  expect_exact_repair(1);
}

TEST_F(RepairWorkerTest, CopyThatIsCorruptAfterItsFirstBlockIsNotStored) {
  corrupt_fragment(add_chunk(), 5, kStoredBlockBytes + 100);
  move_member(5, 14);
  EXPECT_EQ(reconcile().complete_mask(), kAllComplete);
  EXPECT_TRUE(is_fully_stored());
}

TEST_F(RepairWorkerTest, ScrubOfAClayChunkWithALostFragmentReadsEachSurvivorOnce) {
  add_clay_chunk();
  replace_failed_member(4, 13);
  wire::ReconcileRequest request = make_request();
  request.set_scrub(true);
  EXPECT_EQ(reconcile(request).complete_mask(), kAllComplete);
  EXPECT_TRUE(is_fully_stored());
  EXPECT_EQ(get_read_count(), 11);
}

TEST_F(RepairWorkerTest, TwoLostFragmentsOfChunksOfBothCodesAreRebuiltFromEightSources) {
  add_clay_chunk();
  add_chunk(kMaxChunkBlocks);
  replace_failed_member(1, 13);
  replace_failed_member(10, 14);
  EXPECT_EQ(reconcile().complete_mask(), kAllComplete);
  EXPECT_TRUE(is_fully_stored());
  EXPECT_EQ(get_read_count(), 2 * 8);
}

TEST_F(RepairWorkerTest, DrainCopiesWithoutDecoding) {
  add_chunk();
  move_member(5, 14);
  EXPECT_EQ(reconcile().complete_mask(), kAllComplete);
  EXPECT_TRUE(is_fully_stored());
  EXPECT_EQ(get_read_count(), 1);
}

TEST_F(RepairWorkerTest, CorruptFormerHomeIsDecodedInstead) {
  corrupt_fragment(add_chunk(), 5);
  move_member(5, 14);
  EXPECT_EQ(reconcile().complete_mask(), kAllComplete);
  EXPECT_TRUE(is_fully_stored());
}

TEST_F(RepairWorkerTest, CorruptSourceIsAnErasureAndIsReplaced) {
  corrupt_fragment(add_chunk(), 4);
  for (uint8_t index = 0; index < 3; ++index) replace_failed_member(index, 13 + index);
  get_member(11).state = wire::DISK_SUSPECT;
  EXPECT_EQ(reconcile().complete_mask(), kAllComplete);
  EXPECT_TRUE(is_fully_stored());
}

TEST_F(RepairWorkerTest, ScrubReplacesCorruptFragmentsWithARepairClass) {
  const ChunkId first = add_chunk();
  corrupt_fragment(first, 11);
  corrupt_fragment(add_chunk(), 2);
  wire::ReconcileRequest request = make_request(wire::TRAFFIC_SCRUB);
  *request.add_scrub_chunks() = to_wire(first);
  reconcile(request);
  EXPECT_EQ(get_read_count(), 12);
  request.set_scrub(true);
  EXPECT_EQ(reconcile(request).complete_mask(), kAllComplete);
  EXPECT_TRUE(is_fully_stored());
  EXPECT_THAT(written_classes, ElementsAre(wire::TRAFFIC_REPAIR_1_LOST, wire::TRAFFIC_REPAIR_1_LOST));
}

TEST_F(RepairWorkerTest, ScrubOfIntactChunksTransfersNoFragmentAndNamesTheDiskThatDidNotVerify) {
  for (int count = 0; count < 20; ++count) add_chunk();
  wire::ReconcileRequest request = make_request(wire::TRAFFIC_SCRUB);
  request.set_scrub(true);
  get_member(3).read_latency = 1h;
  EXPECT_THAT(reconcile(request).unreachable_disks(), ElementsAre(4));
  EXPECT_EQ(get_read_count(), 0);
}

TEST_F(RepairWorkerTest, HungSourceIsHedged) {
  for (int count = 0; count < 20; ++count) add_chunk();
  replace_failed_member(0, 13);
  get_member(3).read_latency = 1h;
  const TimePoint start_time = process.now();
  EXPECT_EQ(reconcile().complete_mask(), kAllComplete);
  EXPECT_LT(process.now() - start_time, 1s);
  EXPECT_TRUE(is_fully_stored());
}

TEST_F(RepairWorkerTest, HungSourceThatIsNeededLeavesTheMoveIncompleteWithoutReportingLoss) {
  add_chunk();
  for (uint8_t index = 0; index < 4; ++index) replace_failed_member(index, 13 + index);
  get_member(11).read_latency = 1h;
  const wire::ReconcileResponse response = reconcile();
  EXPECT_EQ(response.complete_mask(), 0xff0);
  EXPECT_THAT(response.unrecoverable_chunks(), IsEmpty());
  EXPECT_THAT(response.unreachable_disks(), ElementsAre(1, 2, 3, 4, 12));
}

TEST_F(RepairWorkerTest, DeletedChunkIsNotRebuilt) {
  disks[2].tombstones.insert(add_chunk());
  replace_failed_member(0, 13);
  EXPECT_EQ(reconcile().complete_mask(), kAllComplete);
  EXPECT_THAT(disks[13].fragments, IsEmpty());
}

TEST_F(RepairWorkerTest, UnrecoverableChunkIsReportedAndItsFragmentsAreStillCopied) {
  const ChunkId id = add_chunk();
  for (size_t index = 0; index < 5; ++index) get_member(index).fragments.clear();
  move_member(11, 14);
  const wire::ReconcileResponse response = reconcile();
  EXPECT_EQ(response.complete_mask(), kAllComplete);
  ASSERT_EQ(response.unrecoverable_chunks_size(), 1);
  EXPECT_EQ(from_wire(response.unrecoverable_chunks(0)), id);
  EXPECT_TRUE(disks[14].fragments.contains(id));
}

TEST_F(RepairWorkerTest, FailedDiskThatStillAnswersIsReadWhenNoOthersRemain) {
  const ChunkId id = add_chunk();
  for (size_t index = 0; index < 4; ++index) get_member(index).fragments.erase(id);
  get_member(11).state = wire::DISK_FAILED;
  move_member(11, 14);
  EXPECT_THAT(reconcile().unrecoverable_chunks(), IsEmpty());
  EXPECT_TRUE(is_fully_stored());
}

TEST_F(RepairWorkerTest, SevenFencedMembersCompleteNothing) {
  add_chunk();
  for (size_t index = 0; index < 5; ++index) get_member(index).is_broken = true;
  EXPECT_EQ(reconcile().complete_mask(), 0);
}

TEST_F(RepairWorkerTest, FreshTargetsDoNotStandInForUnfencedFormerHomes) {
  std::set<DiskId> fenced(current_range.layout.begin(), current_range.layout.end());
  for (uint8_t index = 0; index < 7; ++index) current_range.former_homes.push_back({index, DiskId{20U + index}});
  EXPECT_TRUE(has_fence_quorum(current_range, fenced));
  current_range.former_homes.push_back({7, DiskId{30}});
  EXPECT_FALSE(has_fence_quorum(current_range, fenced));
}

TEST_F(RepairWorkerTest, FullTargetIsReportedAndIncomplete) {
  add_chunk();
  replace_failed_member(0, 14);
  disks[14].is_full = true;
  const wire::ReconcileResponse response = reconcile();
  EXPECT_EQ(response.complete_mask(), 0xffe);
  EXPECT_THAT(response.full_disks(), ElementsAre(14));
}

// The parameter is the seed of the write latencies. With an odd one, one write fails.
class RepairCompletionTest : public RepairWorkerTest, public ::testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Seeds, RepairCompletionTest, ::testing::Range(0, 8));

TEST_P(RepairCompletionTest, RunningTaskReportsOnlyFragmentsWhoseWritesAreAcknowledged) {
  std::minstd_rand random(GetParam() + 1);
  const bool has_failure = GetParam() % 2 == 1;
  for (RingPosition count = 0; count < 60; ++count) {
    const ChunkId id = add_chunk(8, count / 2);
    for (const uint32_t disk : {13, 14}) disks[disk].write_latencies[id] = 1ms * (random() % 1000);
    if (has_failure && count == 30) disks[14].refused_writes.insert(id);
  }
  replace_failed_member(0, 13);
  replace_failed_member(5, 14);
  wire::ReconcileRequest request = make_request();
  request.set_max_reply_delay_ns(Duration(10ms).count());
  std::set<RingPosition> reported_ends;
  for (bool is_running = true; is_running;) {
    const wire::ReconcileResponse response = process.run(worker.reconcile({.body = request})).value().body;
    is_running = response.is_running();
    reported_ends.insert(response.completed_end());
    const FragmentSet complete(response.complete_mask());
    for (const auto& [id, entry] : chunks) {
      if (is_running && id.position >= response.completed_end()) break;
      for (size_t index = 0; index < kFragmentCount; ++index) {
        ASSERT_TRUE(!complete[index] || get_member(index).fragments.contains(id)) << id.position << " " << index;
      }
    }
    if (!is_running) EXPECT_EQ(complete, has_failure ? kAllComplete & ~(1U << 5) : kAllComplete);
  }
  EXPECT_GT(reported_ends.size(), 5);
}

TEST_F(RepairWorkerTest, NewerFenceBeforeOrDuringTheTaskGivesConflict) {
  add_chunk();
  replace_failed_member(0, 13);
  get_member(1).read_latency = get_member(2).read_latency = get_member(3).read_latency = get_member(4).read_latency =
      100ms;
  process.spawn([this]() -> Task<> {
    co_await sleep_for(50ms);
    disks[13].fence_version = 99;
  });
  EXPECT_TRUE(has_error(process.run(poll_until_done(make_request())), ErrorCode::kConflict));
  EXPECT_TRUE(has_error(process.run(poll_until_done(make_request())), ErrorCode::kConflict));
  EXPECT_EQ(get_read_count(), 8);
}

TEST_F(RepairWorkerTest, UrgentTaskPreemptsARunningOneAtAChunkBoundary) {
  for (int count = 0; count < 40; ++count) add_chunk(8, count % 2 == 0 ? 1 : 100);
  for (FakeDisk& disk : disks) disk.read_latency = 100ms;
  replace_failed_member(0, 13);
  TaskScope scope(process);
  scope.spawn(poll_until_done(make_request(wire::TRAFFIC_REPAIR_1_LOST)));
  simulator.run_for(50ms);
  current_range.first = current_range.last = 100;
  reconcile(make_request(wire::TRAFFIC_REPAIR_3_LOST));
  EXPECT_EQ(std::ranges::count(written_classes, wire::TRAFFIC_REPAIR_1_LOST), 4);  // Those that had started.
  process.run(scope.join());
  EXPECT_TRUE(is_fully_stored());
}

TEST_F(RepairWorkerTest, UrgentWriteDoesNotQueueBehindWritesThatWaitForGc) {
  add_chunk(8, 1);
  add_chunk(8, 100);
  replace_failed_member(0, 13);
  disks[13].collection_wait = 3s;
  RepairWorker small_worker(process, client, *this, {.memory_bytes = kBlockBytes});
  TaskScope scope(process);
  scope.spawn(small_worker.reconcile({.body = make_request(wire::TRAFFIC_REPAIR_1_LOST)}));
  simulator.run_for(500ms);
  current_range.first = current_range.last = 100;
  scope.spawn(small_worker.reconcile({.body = make_request(wire::TRAFFIC_REPAIR_2_LOST)}));
  simulator.run_for(4s);
  EXPECT_THAT(written_classes, ElementsAre(wire::TRAFFIC_REPAIR_2_LOST, wire::TRAFFIC_REPAIR_1_LOST));
}

TEST_F(RepairWorkerTest, FastNodeMergesTheReadsOfAHelperAndAnAbsentFragmentAffectsOnlyItsChunk) {
  constexpr int kChunkCount = 16;
  RepairWorker fast_worker(process, client, *this);
  const auto rebuild_member = [&](uint8_t index) {
    replace_failed_member(index, 13 + index);
    const int initial_count = get_read_count();
    EXPECT_TRUE(process.run(fast_worker.reconcile({.body = make_request()})));
    EXPECT_TRUE(is_fully_stored());
    return get_read_count() - initial_count;
  };
  add_clay_chunk();
  const ChunkId damaged = add_clay_chunk();
  for (int count = 2; count < kChunkCount; ++count) add_clay_chunk();
  EXPECT_EQ(rebuild_member(0), 11 * kChunkCount);  // The node's rate is not known yet.
  EXPECT_EQ(rebuild_member(1), 11 * kChunkCount / 2);

  get_member(5).fragments[damaged][5] = {};
  rebuild_member(2);
  EXPECT_EQ(written_classes.size(), 3 * kChunkCount + 1);
}

TEST_F(RepairWorkerTest, LocalTargetThatFailsToWriteTheDataIsReportedAndIncomplete) {
  add_chunk();
  replace_failed_member(0, kLocalDisk);
  disks[kLocalDisk].fails_data_writes = true;
  const wire::ReconcileResponse response = reconcile();
  EXPECT_EQ(response.complete_mask(), 0xffe);
  EXPECT_THAT(response.unreachable_disks(), ::testing::Contains(kLocalDisk));
  EXPECT_EQ(response.written_bytes(), 0);
}

TEST_F(RepairWorkerTest, TaskThatIsNotPolledStops) {
  for (int count = 0; count < 40; ++count) add_chunk(8);
  for (FakeDisk& disk : disks) disk.read_latency = 4s;
  replace_failed_member(0, 13);
  EXPECT_TRUE(process.run(worker.reconcile({.body = make_request()}))->body.is_running());
  simulator.run_for(60s);
  EXPECT_EQ(written_classes.size(), 12);
  EXPECT_EQ(reconcile().complete_mask(), kAllComplete);
  EXPECT_TRUE(is_fully_stored());
}

TEST_F(RepairWorkerTest, TaskOfANewLeaderReplacesTheRunningOne) {
  for (int count = 0; count < 40; ++count) add_chunk(8);
  for (FakeDisk& disk : disks) disk.read_latency = 1s;
  replace_failed_member(0, 13);
  wire::ReconcileRequest request = make_request();
  EXPECT_TRUE(process.run(worker.reconcile({.body = request}))->body.is_running());
  request.set_task_id(request.task_id() + 1000);
  EXPECT_EQ(reconcile(request).complete_mask(), kAllComplete);
  simulator.run_for(60s);
  EXPECT_EQ(written_classes.size(), 40);
  EXPECT_TRUE(is_fully_stored());
  EXPECT_EQ(simulator.get_event_count("repair.task_replaced"), 1);
  EXPECT_EQ(simulator.get_event_count("repair.task_expired"), 0);
}

TEST_F(RepairWorkerTest, InvalidRequestDoesNotReplaceTheRunningTask) {
  add_chunk(8);
  for (FakeDisk& disk : disks) disk.read_latency = 5s;
  replace_failed_member(0, 13);
  wire::ReconcileRequest request = make_request();
  EXPECT_TRUE(process.run(worker.reconcile({.body = request}))->body.is_running());
  request.set_task_id(request.task_id() + 1);
  request.mutable_range()->clear_layout();
  EXPECT_TRUE(has_error(process.run(worker.reconcile({.body = request})), ErrorCode::kInvalidArgument));
  simulator.run_for(10s);
  EXPECT_TRUE(is_fully_stored());
}

TEST_F(RepairWorkerTest, MemberWhoseFragmentAScrubCannotReadIsNotComplete) {
  const ChunkId id = add_chunk();
  corrupt_fragment(id, 3);
  get_member(3).read_latency = 1h;
  wire::ReconcileRequest request = make_request();
  *request.add_scrub_chunks() = to_wire(id);
  EXPECT_EQ(reconcile(request).complete_mask(), kAllComplete & ~0b1000U);
  request.clear_scrub_chunks();
  request.set_scrub(true);
  EXPECT_EQ(reconcile(request).complete_mask(), kAllComplete & ~0b1000U);
}

TEST_F(RepairWorkerTest, DamageThatAScrubCannotRewriteIsReported) {
  corrupt_fragment(add_chunk(), 3);
  get_member(5).fragments.erase(add_chunk());
  get_member(3).is_full = get_member(5).is_full = true;
  wire::ReconcileRequest request = make_request(wire::TRAFFIC_SCRUB);
  request.set_scrub(true);
  const wire::ReconcileResponse response = reconcile(request);
  EXPECT_EQ(response.damaged_mask(), 0b10'1000);
  EXPECT_TRUE(response.has_corrupt_fragment());
  get_member(3).is_full = get_member(5).is_full = false;
  EXPECT_EQ(reconcile(request).damaged_mask(), 0);
}

}  // namespace
}  // namespace strew
