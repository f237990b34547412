#include "journal/commit_state.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "journal/recovery/spare_slices.h"

namespace strew {
namespace {

constexpr JournalId kRandomJournalId{7};
constexpr size_t kLaneCount = 2;

DurableSlices make_durable_slices(size_t slice_count, size_t machine_count = kFragmentCount) {
  DurableSlices slices;
  for (size_t index = 0; index < slice_count; ++index) slices.add_slice(index, index % machine_count);
  return slices;
}

TEST(CommitStateTest, QuorumNeedsTenDistinctMachines) {
  CommitState state;
  state.seal_batch(CommitRule::kQuorum, true);
  state.record_durable_slices(1, make_durable_slices(9));
  state.record_durable_slices(1, make_durable_slices(12, 9));
  EXPECT_FALSE(state.acknowledge_next_batch());
  state.record_durable_slices(1, make_durable_slices(10));
  EXPECT_TRUE(state.acknowledge_next_batch());
  EXPECT_FALSE(state.is_marker_due());
}

TEST(CommitStateTest, OnlyABatchThatIsSealedAfterTheQuorumIsAMarker) {
  CommitState state;
  state.seal_batch(CommitRule::kMarker, false);
  state.seal_batch(CommitRule::kQuorum, true);
  for (const uint64_t sequence : {1, 2}) state.record_durable_slices(sequence, make_durable_slices(12));
  EXPECT_FALSE(state.acknowledge_next_batch());
  EXPECT_TRUE(state.is_marker_urgent());
  EXPECT_EQ(state.count_batches_in_flight(), 0);
  EXPECT_EQ(state.seal_batch(CommitRule::kQuorum, true).quorum_end, 3);
  EXPECT_FALSE(state.is_marker_due());
  state.record_durable_slices(3, make_durable_slices(10));
  while (state.acknowledge_next_batch()) {
  }
  EXPECT_EQ(state.get_first_unacknowledged(), 4);
}

TEST(CommitStateTest, TwelveMachinesReplaceTheMarkerOfALowRateBatch) {
  CommitState state;
  state.seal_batch(CommitRule::kAllSlicesOrMarker, false);
  state.record_durable_slices(1, make_durable_slices(12, 11));
  EXPECT_FALSE(state.acknowledge_next_batch());
  EXPECT_FALSE(state.is_marker_due());
  state.record_durable_slices(1, make_durable_slices(12));
  EXPECT_TRUE(state.acknowledge_next_batch());
}

TEST(CommitStateTest, LateLowRateBatchNeedsNoFurtherMarkerIfOneIsSealed) {
  CommitState state;
  for (const uint64_t sequence : {1, 2}) {
    state.seal_batch(CommitRule::kAllSlicesOrMarker, false);
    state.record_durable_slices(sequence, make_durable_slices(11));
  }
  state.request_marker(1);
  EXPECT_FALSE(state.is_marker_due());
  state.request_marker(2);
  EXPECT_TRUE(state.is_marker_urgent());
}

// A CommitState and the disks of its two lanes. Member i of each lane is on machine i.
class RandomJournal {
 public:
  explicit RandomJournal(uint64_t seed) : random_(seed) {}

  const CommitState& get_state() const { return state_; }

  void run_random_step() {
    const uint64_t unacknowledged_count = state_.get_sealed_end() - state_.get_first_unacknowledged();
    if (unacknowledged_count == 0 || sample_below(state_.count_batches_in_flight() == 0 ? 4 : 60) == 0) {
      seal_batch(std::array{CommitRule::kQuorum, CommitRule::kMarker, CommitRule::kAllSlicesOrMarker}[sample_below(3)]);
      return;
    }
    const uint64_t sequence = state_.get_first_unacknowledged() + sample_below(unacknowledged_count);
    if (sample_below(50) == 0) state_.request_marker(sequence);
    store_slice(sequence, sample_below(8) == 0 ? 1 : 0, sample_below(kFragmentCount));
  }

  // Stores 10 slices of each batch, and seals a batch only when the state asks for a marker.
  void drain() {
    for (uint64_t sequence = state_.get_first_unacknowledged(); sequence <= state_.get_sealed_end(); ++sequence) {
      if (sequence == state_.get_sealed_end() && state_.is_marker_due()) seal_batch(CommitRule::kQuorum);
      if (sequence == state_.get_sealed_end()) break;
      for (size_t index = 0; index < kWriteQuorum; ++index) store_slice(sequence, 0, index);
      state_.request_marker(sequence);
    }
  }

  // What a takeover finds when some machines do not respond, and others have lost all slices in a hidden rollback.
  JournalEvidence collect_evidence(size_t unresponsive_count, size_t rollback_count) {
    std::array<size_t, kFragmentCount> indexes{};
    std::iota(indexes.begin(), indexes.end(), 0);
    std::ranges::shuffle(indexes, random_);
    JournalEvidence evidence;
    evidence.lanes.resize(kLaneCount);
    for (size_t position = unresponsive_count; position < kFragmentCount; ++position) {
      for (size_t lane_index = 0; lane_index < kLaneCount; ++lane_index) {
        add_member(evidence, lane_index, indexes[position], position < unresponsive_count + rollback_count);
      }
    }
    return evidence;
  }

 private:
  struct Batch {
    EncodedBatch slices;
    std::array<DurableSlices, kLaneCount> durable;
  };

  uint64_t sample_below(uint64_t limit) { return random_() % limit; }

  void seal_batch(CommitRule rule) {
    const CommitState::SealedBatch sealed = state_.seal_batch(rule, sample_below(2) == 0);
    const Buffer block = Buffer::copy_from(to_bytes(std::string(kBlockBytes, static_cast<char>(sealed.sequence))));
    const std::vector<Record> records{{RecordType::kData, VolumeId{1}, 1, {0, 1}, block}};
    batches_[sealed.sequence].slices = encode_stored_batch({.journal = kRandomJournalId,
                                                            .sequence = sealed.sequence,
                                                            .commit = sealed.commit,
                                                            .quorum_end = sealed.quorum_end,
                                                            .has_inline_data = rule == CommitRule::kQuorum,
                                                            .is_low_rate = rule == CommitRule::kAllSlicesOrMarker},
                                                           records);
  }

  void store_slice(uint64_t sequence, size_t lane_index, size_t index) {
    DurableSlices& durable = batches_.at(sequence).durable[lane_index];
    if (durable.get_indexes()[index]) return;
    durable.add_slice(index, index);
    state_.record_durable_slices(sequence, durable);
    while (state_.acknowledge_next_batch()) {
    }
  }

  void add_member(JournalEvidence& evidence, size_t lane_index, size_t index, bool is_rolled_back) const {
    MemberEvidence& member = evidence.lanes[lane_index][index];
    member = {.is_fenced = true, .is_final = true, .is_complete = true, .machine = static_cast<uint32_t>(index)};
    if (is_rolled_back) member.first_sequence_since_open = UINT64_MAX;
    for (const auto& [sequence, batch] : batches_) {
      if (is_rolled_back || !batch.durable[lane_index].get_indexes()[index]) continue;
      member.sequences.insert(sequence);
      ASSERT_TRUE(
          evidence.batches[sequence].add_slice(kRandomJournalId, sequence, index, flatten(batch.slices[index])));
    }
  }

  std::mt19937_64 random_;
  CommitState state_;
  std::map<uint64_t, Batch> batches_;
};

constexpr uint64_t kSeedCount = 100;
constexpr int kStepCount = 300;

TEST(CommitStatePropertyTest, TakeoverDiscardsNoAcknowledgedBatch) {
  uint64_t acknowledgement_count = 0;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    RandomJournal journal(seed);
    for (int step = 0; step < kStepCount; ++step) {
      const uint64_t previous_end = journal.get_state().get_first_unacknowledged();
      journal.run_random_step();
      const uint64_t acknowledged_end = journal.get_state().get_first_unacknowledged();
      if (acknowledged_end == previous_end) continue;
      ++acknowledgement_count;
      SCOPED_TRACE(fmt::format("seed={} step={}", seed, step));
      // 2 faults leave every acknowledged batch decodable.
      const RecoveryDecision decision = decide_recovery(journal.collect_evidence(1, 1));
      ASSERT_GE(decision.end_sequence, acknowledged_end);
      ASSERT_EQ(decision.lost_batch_count, 0);
      for (const auto& [unresponsive_count, rollback_count] : {std::pair(0, 5), std::pair(4, 0), std::pair(4, 5)}) {
        const JournalEvidence evidence = journal.collect_evidence(unresponsive_count, rollback_count);
        ASSERT_GE(discard_unprotected_batches(evidence, decide_recovery(evidence)).get_max_end(), acknowledged_end);
      }
    }
  }
  EXPECT_GT(acknowledgement_count, 2 * kSeedCount);
}

TEST(CommitStatePropertyTest, QuorumsAndRequestedMarkersAcknowledgeEveryBatch) {
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    RandomJournal journal(seed);
    for (int step = 0; step < kStepCount; ++step) journal.run_random_step();
    journal.drain();
    ASSERT_EQ(journal.get_state().get_first_unacknowledged(), journal.get_state().get_sealed_end()) << "seed " << seed;
  }
}

}  // namespace
}  // namespace strew
