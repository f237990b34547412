#include "chunk/read/verifier.h"

#include <gmock/gmock.h>

#include "chunk/codec/fragment_format.h"
#include "tests/unit/chunk/fake_cluster.h"

namespace strew {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class VerifierTest : public testing::Test {
 protected:
  VerifierTest() {
    for (const size_t block_count : {1, 9, 16, 40, 3}) {
      cluster.listed_chunks.push_back(cluster.write_completely(make_random_blocks(block_count, block_count)));
    }
    id = cluster.listed_chunks[2].id;
  }

  VerifyReport verify(VerifierSettings settings = {}) {
    return cluster.process.run(
        verify_volumes(cluster.process, cluster.rpc, cluster.controller, {FakeCluster::kVolume}, std::move(settings)));
  }
  void schedule_change(Duration delay, std::function<void()> change) {
    cluster.process.spawn([delay, change]() -> Task<> {
      co_await sleep_for(delay);
      change();
    });
  }

  FakeCluster cluster{13};
  ChunkId id;
};

TEST_F(VerifierTest, ShardsTogetherVerifyEachChunkOnce) {
  size_t progress_count = 0;
  VerifyReport report;
  for (uint32_t shard = 0; shard < 3; ++shard) {
    report.merge(
        verify({.shard_index = shard, .shard_count = 3, .report_progress = [&](const auto&) { ++progress_count; }}));
  }
  EXPECT_EQ(report.problem_count, 0);
  EXPECT_EQ(report.verified_chunk_count, 5);
  EXPECT_EQ(progress_count, 5);
  EXPECT_EQ(cluster.count_reads(), 5 * 12);
}

TEST_F(VerifierTest, FindsMissingParity) {
  cluster.nodes[11].fragments.erase({id, 11});
  const VerifyReport report = verify();
  EXPECT_THAT(report.problems, ElementsAre(HasSubstr("fragment 11 on disk 12")));
  EXPECT_EQ(report.verified_chunk_count, 4);
  EXPECT_EQ(report.damaged_chunk_count, 1);
}

TEST_F(VerifierTest, FindsFlippedBit) {
  cluster.nodes[3].fragments[{id, 3}].data()[5000] ^= 1;
  EXPECT_THAT(verify().problems, ElementsAre(HasSubstr("block 1 of fragment 3 fails its checksum")));
}

TEST_F(VerifierTest, FindsWrongParityWithValidChecksums) {
  const Buffer& fragment = cluster.nodes[9].fragments[{id, 9}];
  fragment.data()[0] ^= 1;
  write_block_checksums({.id = id}, 9, 0, fragment.span());
  EXPECT_THAT(verify().problems, ElementsAre(HasSubstr("fragment 9 is inconsistent")));
}

TEST_F(VerifierTest, FindsTwoFragmentsOnOneMachine) {
  cluster.nodes[1].info.set_machine(1);
  EXPECT_EQ(verify().damaged_chunk_count, 5);
}

TEST_F(VerifierTest, ChunkDroppedByGcIsNoProblem) {
  cluster.client.delete_chunk(id);
  schedule_change(500ms, [this] { cluster.listed_chunks.erase(cluster.listed_chunks.begin() + 2); });
  const VerifyReport report = verify();
  EXPECT_EQ(report.problem_count, 0);
  EXPECT_EQ(report.dropped_chunk_count, 1);
}

TEST_F(VerifierTest, MovedFragmentsAreRecheckedWithAFreshMap) {
  std::swap(cluster.nodes[0].fragments, cluster.nodes[12].fragments);
  schedule_change(500ms, [this] { cluster.record_move(0, 12); });
  const VerifyReport report = verify();
  EXPECT_EQ(report.problem_count, 0);
  EXPECT_EQ(report.verified_chunk_count, 5);
}

TEST_F(VerifierTest, FragmentsOfAnUnfinishedMoveAreReadFromTheirFormerHome) {
  cluster.record_move(0, 12);
  EXPECT_EQ(verify().verified_chunk_count, 5);
  cluster.nodes[0].fragments.erase({id, 0});
  EXPECT_THAT(verify().problems, ElementsAre(HasSubstr("fragment 0 on disk 13")));
}

TEST_F(VerifierTest, FormerHomeCountsForTheMachineCheck) {
  cluster.record_move(0, 12);
  cluster.nodes[1].info.set_machine(cluster.nodes[0].info.machine());
  EXPECT_THAT(verify().problems, testing::Contains(HasSubstr("disks 1 and 2 are both on machine")));
}

TEST_F(VerifierTest, DetachedVolumeIsAwaitedOnlyIfItHasARoot) {
  const wire::LocateVolumeResponse attached = std::exchange(cluster.location, {});
  const VerifyReport empty_report = verify();
  EXPECT_EQ(empty_report.problem_count + empty_report.listed_chunk_count, 0);

  cluster.location.mutable_volume()->set_root("root");
  EXPECT_THAT(verify().problems, ElementsAre(HasSubstr("no gateway serves it")));
  schedule_change(10s, [&] { cluster.location = attached; });
  EXPECT_EQ(verify().verified_chunk_count, 5);
}

}  // namespace
}  // namespace strew
