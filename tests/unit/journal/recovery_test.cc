#include <gtest/gtest.h>

#include <boost/endian/conversion.hpp>
#include <random>

#include "erasure/checksum.h"
#include "journal/recovery/spare_slices.h"
#include "protocol/journal_quorums.h"

namespace strew {
namespace {

constexpr JournalId kJournal{7};

std::vector<Record> make_records(uint64_t seed) {
  std::mt19937 random(seed);
  const Buffer data = Buffer::allocate(3 * kBlockBytes);
  std::ranges::generate(data, [&] { return static_cast<uint8_t>(random()); });
  return {{RecordType::kData, VolumeId{1}, 2, {10, 13}, data},
          {RecordType::kRoot, VolumeId{2}, 3, kAllBlocks, data.slice(0, 5)}};
}

// The parameter is is_low_rate.
class BatchCodeTest : public testing::TestWithParam<bool> {
 protected:
  const BatchHeader header{.journal = kJournal, .sequence = 5, .is_low_rate = GetParam()};
  const size_t data_count = GetParam() ? 3 : 8;
  const std::vector<Record> records = make_records(1);
  EncodedBatch slices = encode_stored_batch(header, records);
};

INSTANTIATE_TEST_SUITE_P(IsLowRate, BatchCodeTest, testing::Bool());

TEST_P(BatchCodeTest, WrongParityIsSkippedAndNeverBecomesData) {
  // The writer has computed the first parity slice wrongly, so its checksum matches.
  const BufferChain& wrong = slices[data_count];
  wrong[2].data()[0] ^= 1;
  boost::endian::store_little_u32(wrong[0].data(),
                                  compute_checksum(wrong[2].span(), compute_checksum(wrong[1].span()) + data_count));
  BatchSlices batch;
  for (size_t index = 1; index <= data_count; ++index) {
    EXPECT_FALSE(batch.is_decodable());
    ASSERT_TRUE(batch.add_slice(kJournal, 5, index, flatten(slices[index])));
  }
  EXPECT_TRUE(batch.decode_stored_records().front().is_lost);
  ASSERT_FALSE(batch.has_all_data());
  ASSERT_TRUE(batch.add_slice(kJournal, 5, 11, flatten(slices[11])));
  EXPECT_TRUE(std::ranges::equal(batch.decode_stored_records().front().payload, records.front().payload));
}

// The generator matrix is part of the stored format.
TEST_P(BatchCodeTest, BodiesAreThoseOfTheFormat) {
  uint32_t checksum = 0;
  for (const BufferChain& slice : slices) checksum = compute_checksum(slice[2].span(), checksum);
  EXPECT_EQ(checksum, GetParam() ? 0xdb6efbf1U : 0x127c6d5aU);
}

TEST_P(BatchCodeTest, AnyDataCountOfSlicesGiveTheRecords) {
  for (uint32_t mask = 0; mask < 1U << kFragmentCount; ++mask) {
    if (FragmentSet(mask).count() != data_count) continue;
    BatchSlices batch;
    for (size_t index = 0; index < kFragmentCount; ++index) {
      if (FragmentSet(mask)[index]) ASSERT_TRUE(batch.add_slice(kJournal, 5, index, flatten(slices[index])));
    }
    const std::vector<Record> decoded = batch.decode_stored_records();
    ASSERT_EQ(decoded.size(), records.size());
    for (size_t index = 0; index < records.size(); ++index) {
      ASSERT_EQ(decoded[index].blocks, records[index].blocks);
      ASSERT_EQ(decoded[index].epoch, records[index].epoch);
      ASSERT_TRUE(std::ranges::equal(decoded[index].payload, records[index].payload));
    }
  }
}

TEST(BatchFormatTest, AnySliceGivesInlineData) {
  const std::vector<Record> records = make_records(1);
  const EncodedBatch slices =
      encode_stored_batch({.journal = kJournal, .sequence = 5, .has_inline_data = true}, records);
  for (size_t index = 0; index < kFragmentCount; ++index) {
    BatchSlices batch;
    ASSERT_TRUE(batch.add_slice(kJournal, 5, index, flatten(slices[index])));
    ASSERT_TRUE(batch.is_decodable());
    EXPECT_TRUE(std::ranges::equal(batch.decode_stored_records(), records, std::ranges::equal, &Record::payload,
                                   &Record::payload));
  }
}

// The parameters are has_inline_data and is_low_rate.
class BatchEncryptionTest : public testing::TestWithParam<std::pair<bool, bool>> {
 protected:
  BatchEncryptionTest() {
    records.push_back(records.front());
    slices = encode_batch(header, records, key);
    STREW_CHECK(keys.add_key(key).has_value());
  }

  BatchSlices collect_slices(FragmentSet indexes) const {
    BatchSlices batch;
    for (size_t index = 0; index < kFragmentCount; ++index) {
      if (indexes[index]) EXPECT_TRUE(batch.add_slice(kJournal, 5, index, flatten(slices[index])));
    }
    return batch;
  }

  const DataKey key{Secret{1}};
  DataKeyRing keys;
  BatchHeader header{
      .journal = kJournal, .sequence = 5, .has_inline_data = GetParam().first, .is_low_rate = GetParam().second};
  std::vector<Record> records = make_records(1);
  EncodedBatch slices;
};

INSTANTIATE_TEST_SUITE_P(Codings, BatchEncryptionTest,
                         testing::Values(std::pair(false, false), std::pair(true, false), std::pair(false, true)));

TEST_P(BatchEncryptionTest, EqualRecordsHaveOtherCiphertextInEachRecordBatchAndJournal) {
  std::set<std::string> units;
  const auto expect_new_units = [&](const Buffer& payload) {
    for (size_t offset = 0; offset < payload.size(); offset += 16) {
      ASSERT_TRUE(units.emplace(to_string_view(payload.span().subspan(offset, 16))).second);
    }
  };
  expect_new_units(records.front().payload);
  for (const auto& [journal, sequence] :
       {std::pair(kJournal, 5), std::pair(kJournal, 6), std::pair(JournalId{99}, 5)}) {
    header.journal = journal;
    header.sequence = sequence;
    BatchSlices batch;
    for (size_t index = 0; const BufferChain& slice : encode_batch(header, records, key)) {
      ASSERT_TRUE(batch.add_slice(journal, sequence, index++, flatten(slice)));
    }
    for (const Record& record : batch.decode_stored_records()) {
      if (record.type == RecordType::kData) expect_new_units(record.payload);
    }
  }
}

TEST_P(BatchEncryptionTest, OnlyTheWritersKeyGivesTheRecordsAndSparesNeedNoKey) {
  const BatchSlices batch = collect_slices(0xff0);
  DataKeyRing other_keys;
  ASSERT_TRUE(other_keys.set_current_key(DataKey(Secret{2})));
  EXPECT_TRUE(has_error(batch.decode_records(other_keys), ErrorCode::kUnavailable));
  for (int count = 0; count < 2; ++count) {
    EXPECT_TRUE(std::ranges::equal(batch.decode_records(keys).value(), records, std::ranges::equal, &Record::payload,
                                   &Record::payload));
  }
  const EncodedBatch spares = encode_stored_batch(batch.get_header(), batch.decode_stored_records());
  EXPECT_TRUE(std::ranges::equal(spares, slices, std::ranges::equal, flatten, flatten));
}

TEST(BatchFormatTest, RecordAfterALostOneIsDecrypted) {
  std::vector<Record> records = make_records(1);
  records.push_back(make_records(2).front());
  const DataKey key(Secret{1});
  DataKeyRing keys;
  ASSERT_TRUE(keys.add_key(key));
  const EncodedBatch slices = encode_batch({.journal = kJournal, .sequence = 5}, records, key);
  BatchSlices batch;
  for (size_t index = 4; index < kDataFragmentCount; ++index) {
    ASSERT_TRUE(batch.add_slice(kJournal, 5, index, flatten(slices[index])));
  }
  const std::vector<Record> decoded = batch.decode_records(keys).value();
  EXPECT_TRUE(decoded.front().is_lost);
  EXPECT_TRUE(std::ranges::equal(decoded.back().payload, records.back().payload));
}

TEST(BatchFormatTest, FlippedOrMisplacedSliceIsRejected) {
  const Buffer slice = flatten(encode_stored_batch({kJournal, 5, 4, 2}, make_records(1))[3]);
  EXPECT_FALSE(BatchSlices().add_slice(kJournal, 5, 4, slice));
  EXPECT_FALSE(BatchSlices().add_slice(kJournal, 6, 3, slice));
  EXPECT_FALSE(BatchSlices().add_slice(JournalId{8}, 5, 3, slice));
  for (uint8_t& byte : slice) {
    byte ^= 1;
    ASSERT_FALSE(BatchSlices().add_slice(kJournal, 5, 3, slice));
    byte ^= 1;
  }
}

// The batches have format version 2, which has no markers.
class RecoveryDecisionTest : public testing::Test {
 public:
  RecoveryDecisionTest() {
    evidence.lanes.resize(2);
    for (auto& lane : evidence.lanes) lane.fill({.is_fenced = true, .is_final = true, .is_complete = true});
  }

  // Stores the first slice_count slices on lane 0.
  void store_batch(uint64_t sequence, uint64_t commit, size_t slice_count) {
    store_slices({kJournal, sequence, commit, 1, 2}, make_records(sequence), slice_count);
  }
  void store_slices(const BatchHeader& header, std::span<const Record> records, size_t slice_count) {
    const uint64_t sequence = header.sequence;
    const EncodedBatch slices = encode_stored_batch(header, records);
    for (size_t index = 0; index < slice_count; ++index) {
      evidence.lanes[0][index].sequences.insert(sequence);
      ASSERT_TRUE(evidence.batches[sequence].add_slice(kJournal, sequence, index, flatten(slices[index])));
    }
  }

  static MemberEvidence make_restarted_member() {
    return {.is_fenced = true, .is_final = true, .is_complete = true, .first_sequence_since_open = 2};
  }

  void replace_last_members(size_t lane_index, size_t count, const MemberEvidence& member) {
    std::fill_n(evidence.lanes[lane_index].rbegin(), count, member);
  }

  // Returns the number of spare slices.
  size_t store_spare_slices() {
    for (auto& lane : evidence.lanes) {
      for (size_t index = 0; index < kFragmentCount; ++index) lane[index].machine = index;
    }
    size_t count = 0;
    while (const std::optional<SpareWrite> write = choose_spare_write(evidence, decide_recovery(evidence))) {
      evidence.lanes[write->lane_index][write->member_index].spare_indexes[write->slice.sequence].set(
          write->slice.index);
      ++count;
    }
    return count;
  }

  JournalEvidence evidence;
};

TEST_F(RecoveryDecisionTest, KeepsCommittedEightSlicesAndEndsAtAnAbsentBatch) {
  store_batch(1, 1, 8);
  store_batch(2, 1, 9);
  store_batch(3, 2, 7);
  store_batch(4, 2, 12);
  const RecoveryDecision decision = decide_recovery(evidence);
  EXPECT_TRUE(decision.is_decided);
  EXPECT_EQ(decision.end_sequence, 3);
  EXPECT_FALSE(decision.needs_operator);
}

TEST_F(RecoveryDecisionTest, BatchWithEightSlicesIsKeptAndGetsSpareSlices) {
  store_batch(1, 1, 8);
  EXPECT_EQ(decide_recovery(evidence).end_sequence, 2);
  EXPECT_EQ(store_spare_slices(), 2);
}

// Covers every split of a lane into disks that hold the batch, are unanswered, have restarted, or prove its absence.
TEST_F(RecoveryDecisionTest, RestartedDisksNeitherDiscardADecodableBatchNorReportALoss) {
  const JournalEvidence initial_evidence = evidence;
  for (size_t present_count = 0; present_count <= kFragmentCount; ++present_count) {
    const size_t missing_count = kFragmentCount - present_count;
    for (size_t unanswered_count = 0; unanswered_count <= std::min<size_t>(missing_count, 7); ++unanswered_count) {
      for (size_t proof_count = 0; proof_count <= missing_count - unanswered_count; ++proof_count) {
        SCOPED_TRACE(fmt::format("present={} unanswered={} proofs={}", present_count, unanswered_count, proof_count));
        evidence = initial_evidence;
        store_batch(1, 1, present_count);
        replace_last_members(0, missing_count - proof_count, make_restarted_member());
        replace_last_members(0, unanswered_count, {});
        const RecoveryDecision decision = decide_recovery(evidence);
        ASSERT_EQ(decision.end_sequence, present_count >= 8 ? 2 : 1);
        // Without a slice the version is unknown, so the rule for markers applies.
        const bool needs_proofs = present_count == 0 ? unanswered_count > 4 : present_count + unanswered_count >= 8;
        ASSERT_EQ(decision.is_decided, present_count >= 8 || !needs_proofs || proof_count >= 3);
        ASSERT_FALSE(decision.needs_operator);
      }
    }
  }
}

TEST_F(RecoveryDecisionTest, UnansweredDisksOfDifferentLanesDoNotAddUp) {
  for (auto& lane : evidence.lanes) lane.fill(make_restarted_member());
  replace_last_members(0, 4, {});
  std::fill_n(evidence.lanes[1].begin(), 4, MemberEvidence());
  EXPECT_TRUE(decide_recovery(evidence).is_decided);
}

TEST_F(RecoveryDecisionTest, RecordedBoundsLimitTheUndecidedBatches) {
  store_batch(1, 1, 8);
  store_batch(2, 1, 6);
  store_batch(3, 1, 6);
  replace_last_members(0, 4, {});
  EXPECT_EQ(decide_recovery(evidence).end_sequence, 2);
  EXPECT_EQ(decide_recovery(evidence).undecided_end, 4);
  evidence.recorded_kept_end = 1;
  evidence.recorded_end = 3;
  EXPECT_EQ(decide_recovery(evidence).undecided_end, 3);
  EXPECT_FALSE(is_decision_recorded(evidence, decide_recovery(evidence)));
  evidence.recorded_kept_end = 2;
  EXPECT_TRUE(is_decision_recorded(evidence, decide_recovery(evidence)));
}

TEST_F(RecoveryDecisionTest, LastBatchOnALaneWithFiveDamagedDisksIsLost) {
  store_batch(1, 1, 7);
  replace_last_members(0, 5, {.is_fenced = true, .is_final = true});
  const RecoveryDecision decision = decide_recovery(evidence);
  EXPECT_EQ(decision.end_sequence, 2);
  EXPECT_EQ(decision.lost_batch_count, 1);
  EXPECT_EQ(store_spare_slices(), 0);
}

TEST_F(RecoveryDecisionTest, OnlyAKeptBatchWithoutAKnownQuorumGetsSpareSlices) {
  store_batch(1, 1, 8);
  store_batch(2, 2, 10);
  store_batch(3, 2, 8);
  replace_last_members(0, 2, {});
  EXPECT_EQ(store_spare_slices(), 2);
  EXPECT_EQ(evidence.lanes[0][8].spare_indexes.at(3).count(), 1);
  EXPECT_EQ(evidence.lanes[0][9].spare_indexes.at(3).count(), 1);
}

TEST_F(RecoveryDecisionTest, BatchOnTheOnlyEightMachinesGetsAllTwelveSlices) {
  store_batch(1, 1, 8);
  replace_last_members(0, 4, {});
  replace_last_members(1, 4, {});
  EXPECT_EQ(store_spare_slices(), 4);
  for (size_t index = 0; index < 4; ++index) {
    EXPECT_EQ(evidence.lanes[0][index].spare_indexes.at(1), FragmentSet().set(kDataFragmentCount + index));
  }
}

TEST_F(RecoveryDecisionTest, FullDisksDoNotBlockTheDecision) {
  store_batch(1, 1, 9);
  for (auto& lane : evidence.lanes) {
    for (MemberEvidence& member : lane) member.is_full = true;
  }
  EXPECT_EQ(store_spare_slices(), 0);
}

TEST_F(RecoveryDecisionTest, RecordedBatchIsNotLostWhileASilentDiskMayHoldSpareSlices) {
  store_batch(1, 1, 6);
  replace_last_members(0, 1, {});
  evidence.recorded_end = evidence.recorded_kept_end = 2;
  EXPECT_FALSE(decide_recovery(evidence).is_decided);
}

TEST_F(RecoveryDecisionTest, BatchThatSilentDisksMayHoldIsUndecided) {
  store_batch(1, 1, 8);
  store_batch(2, 2, 6);
  replace_last_members(0, 4, {});
  const RecoveryDecision decision = decide_recovery(evidence);
  EXPECT_FALSE(decision.is_decided);
  EXPECT_EQ(decision.end_sequence, 2);
  EXPECT_EQ(decision.undecided_end, 3);
}

TEST_F(RecoveryDecisionTest, AbsenceIsNeededInEveryLane) {
  store_batch(1, 1, 5);
  replace_last_members(1, 7, {});
  for (size_t index = 0; index < 3; ++index) evidence.lanes[1][index].sequences.insert(1);
  EXPECT_FALSE(decide_recovery(evidence).is_decided);
}

TEST_F(RecoveryDecisionTest, DamagedDisksDoNotCountAsAbsent) {
  store_batch(1, 1, 7);
  replace_last_members(0, 4, {.is_fenced = true, .is_final = true});
  evidence.lanes[0][7] = {};
  EXPECT_FALSE(decide_recovery(evidence).is_decided);
  evidence.lanes[0][7] = {.is_fenced = true, .is_final = true, .is_complete = true};
  const RecoveryDecision decision = decide_recovery(evidence);
  EXPECT_TRUE(decision.needs_operator);
  EXPECT_EQ(decision.undecided_end, 2);
  evidence.allows_old_data = true;
  for (const bool is_recorded : {false, true}) {
    if (is_recorded) evidence.recorded_end = evidence.recorded_kept_end = 2;
    EXPECT_EQ(decide_recovery(evidence).get_max_end(), 2);
    EXPECT_EQ(decide_recovery(evidence).reverted_sequences, std::set<uint64_t>{1});
    EXPECT_EQ(decide_recovery(evidence).lost_batch_count, 0);
  }
}

TEST_F(RecoveryDecisionTest, RolledBackDisksDoNotCountAsAbsent) {
  const MemberEvidence rolled_back{
      .is_fenced = true, .is_final = true, .is_rolled_back = true, .first_uncorrupted_sequence = 0};
  store_batch(1, 1, 7);
  replace_last_members(0, 4, rolled_back);
  EXPECT_TRUE(decide_recovery(evidence).needs_operator);
  EXPECT_EQ(decide_recovery(evidence).undecided_end, 2);
  evidence.lanes[0][7] = {};
  EXPECT_EQ(decide_recovery(evidence).undecided_end, 2);
  evidence.lanes[0][7] = rolled_back;
  EXPECT_EQ(decide_recovery(evidence).lost_batch_count, 1);
}

TEST_F(RecoveryDecisionTest, CorruptionOfEarlierBatchesLeavesTheEndKnown) {
  replace_last_members(0, kFragmentCount, {.is_fenced = true, .is_final = true, .first_uncorrupted_sequence = 2});
  store_batch(1, 1, 8);
  EXPECT_EQ(decide_recovery(evidence).get_max_end(), 2);
  for (MemberEvidence& member : evidence.lanes[0]) member.first_uncorrupted_sequence = 3;
  EXPECT_TRUE(decide_recovery(evidence).needs_operator);
}

TEST_F(RecoveryDecisionTest, CommittedBatchWithoutSlicesNeedsAllAnswersAndAnOperator) {
  store_batch(2, 2, 12);
  EXPECT_TRUE(decide_recovery(evidence).needs_operator);
  EXPECT_EQ(decide_recovery(evidence).get_max_end(), UINT64_MAX);
  evidence.allows_old_data = true;
  EXPECT_EQ(decide_recovery(evidence).get_max_end(), 3);
  replace_last_members(1, 1, {});
  EXPECT_FALSE(decide_recovery(evidence).is_decided);
}

// Covers every split of a lane into disks that hold the batch, are damaged, are unanswered, or prove its absence.
TEST_F(RecoveryDecisionTest, LastBatchAfterALostOneIsLostIfItMayHaveBeenAcknowledged) {
  const JournalEvidence initial_evidence = evidence;
  for (size_t present_count = 1; present_count < 8; ++present_count) {
    for (size_t damaged_count = 0; present_count + damaged_count <= kFragmentCount; ++damaged_count) {
      const size_t other_count = kFragmentCount - present_count - damaged_count;
      for (size_t unanswered_count = 0; unanswered_count <= std::min<size_t>(other_count, 7); ++unanswered_count) {
        SCOPED_TRACE(
            fmt::format("present={} damaged={} unanswered={}", present_count, damaged_count, unanswered_count));
        evidence = initial_evidence;
        store_batch(1, 1, present_count);
        store_batch(2, 2, present_count);
        replace_last_members(0, damaged_count + unanswered_count, {.is_fenced = true, .is_final = true});
        replace_last_members(0, unanswered_count, {});
        const RecoveryDecision decision = decide_recovery(evidence);
        const bool is_lost = present_count + damaged_count >= 10 && present_count + unanswered_count < 8;
        ASSERT_EQ(decision.lost_batch_count == 2, is_lost);
        ASSERT_EQ(decision.get_max_end() == 2, other_count - unanswered_count >= 3);
      }
    }
  }
}

TEST_F(RecoveryDecisionTest, LaneWithTenDamagedDisksIsAPossibleLoss) {
  replace_last_members(0, 10, {.is_fenced = true, .is_final = true});
  const RecoveryDecision decision = decide_recovery(evidence);
  EXPECT_EQ(decision.get_max_end(), UINT64_MAX);
  EXPECT_TRUE(decision.needs_operator);
}

TEST_F(RecoveryDecisionTest, CommittedBatchBelowEightSlicesIsLostAndLaterOnesAreKept) {
  store_batch(1, 1, 7);
  store_batch(2, 2, 12);
  const RecoveryDecision decision = decide_recovery(evidence);
  EXPECT_TRUE(decision.is_decided);
  EXPECT_EQ(decision.end_sequence, 3);
  EXPECT_EQ(decision.lost_batch_count, 1);
}

TEST_F(RecoveryDecisionTest, StartsAtTheHighestTruncationAndObeysARecordedEnd) {
  for (uint64_t sequence = 3; sequence < 7; ++sequence) store_batch(sequence, sequence, 12);
  evidence.lanes[1][4].truncation = 3;
  evidence.recorded_end = evidence.recorded_kept_end = 6;
  const RecoveryDecision decision = decide_recovery(evidence);
  EXPECT_EQ(decision.first_sequence, 3);
  EXPECT_EQ(decision.end_sequence, 6);
}

TEST_F(RecoveryDecisionTest, EachLaneNeedsTheFenceQuorumOfItsRecord) {
  // The record of an earlier release has no confirmation_quorum.
  for (const auto& [confirmation_quorum, expected_count] : {std::pair(0U, 5U), std::pair(kConfirmationQuorum, 8U)}) {
    wire::JournalRecord record;
    record.set_confirmation_quorum(confirmation_quorum);
    for (size_t fenced_count = 0; fenced_count <= kFragmentCount; ++fenced_count) {
      for (size_t removed_count = 0; fenced_count + removed_count <= kFragmentCount; ++removed_count) {
        evidence.lanes[1].fill({});
        replace_last_members(1, fenced_count + removed_count, {.is_final = true});
        replace_last_members(1, fenced_count, {.is_fenced = true, .is_final = true});
        SCOPED_TRACE(fmt::format("fenced_count={} removed_count={}", fenced_count, removed_count));
        ASSERT_EQ(evidence.is_fenced(get_fence_quorum(record)), fenced_count >= expected_count);
        ASSERT_EQ(evidence.is_fenced_after_lease(get_fence_quorum(record)),
                  fenced_count >= expected_count || fenced_count + removed_count == kFragmentCount);
      }
    }
  }
}

TEST_F(RecoveryDecisionTest, MinEndPassesOnlyUndecodableBatchesThatHaveAMarker) {
  replace_last_members(0, 3, {});
  store_slices({kJournal, 1, 1, 1}, make_records(1), 7);
  store_slices({kJournal, 2, 1, 1, kBatchFormatVersion, 2}, make_records(2), 8);
  store_slices({kJournal, 3, 1, 1, kBatchFormatVersion, 2}, make_records(3), 7);
  store_slices({kJournal, 4, 1, 1, kBatchFormatVersion, 2}, make_records(4), 9);
  const RecoveryDecision decision = decide_recovery(evidence);
  EXPECT_FALSE(decision.is_decided);
  EXPECT_EQ(decision.end_sequence, 1);
  EXPECT_EQ(decision.min_end, 3);
  EXPECT_EQ(store_spare_slices(), 2);

  // The next recoverer finds too few slices of batch 2, and no marker for it.
  evidence.batches.erase(2);
  store_slices({kJournal, 2, 1, 1, kBatchFormatVersion, 2}, make_records(2), 7);
  EXPECT_EQ(decide_recovery(evidence).undecided_end, 2);
  evidence.recorded_min_end = 3;
  EXPECT_EQ(decide_recovery(evidence).undecided_end, 3);
}

class MarkerDecisionTest : public RecoveryDecisionTest {
 public:
  void store_write(size_t slice_count) { store_slices({kJournal, 1, 1, 1}, make_records(1), slice_count); }
  void store_marker(size_t slice_count) { store_slices({kJournal, 2, 1, 1, kBatchFormatVersion, 2}, {}, slice_count); }
  void fill_disks() {
    store_spare_slices();
    for (auto& lane : evidence.lanes) {
      for (MemberEvidence& member : lane) {
        member.is_full = true;
        member.spare_indexes.clear();
      }
    }
  }
  // All disks of lane 0 have restarted. Its last members are silent, and those before them destroyed.
  void reset_evidence(size_t silent_count, size_t destroyed_count) {
    evidence.batches.clear();
    evidence.lanes[0].fill(
        {.is_fenced = true, .is_final = true, .is_complete = true, .first_sequence_since_open = UINT64_MAX});
    replace_last_members(0, silent_count + destroyed_count, {.is_final = true});
    replace_last_members(0, silent_count, {});
  }
};

TEST_F(MarkerDecisionTest, AcknowledgedBatchIsNotDiscardedAfterFiveRollbacksOrLosses) {
  for (size_t fault_count = 0; fault_count <= 5; ++fault_count) {
    for (size_t destroyed_count = 0; destroyed_count <= fault_count; ++destroyed_count) {
      for (size_t silent_count = 0; silent_count + fault_count <= kWriteQuorum; ++silent_count) {
        SCOPED_TRACE(fmt::format("faults={} destroyed={} silent={}", fault_count, destroyed_count, silent_count));
        const size_t slice_count = kWriteQuorum - fault_count - silent_count;
        reset_evidence(silent_count, destroyed_count);
        store_write(slice_count);
        store_marker(slice_count);
        ASSERT_GT(decide_recovery(evidence).get_max_end(), 1);
        reset_evidence(silent_count, destroyed_count);
        store_slices({kJournal, 1, 1, 1}, std::array{make_records(1).back()}, slice_count);
        ASSERT_GT(decide_recovery(evidence).get_max_end(), 1);
      }
    }
  }
}

TEST_F(MarkerDecisionTest, BatchWithoutAMarkerIsDecidedWithinTheFaultBound) {
  for (size_t silent_count = 0; silent_count <= 4; ++silent_count) {
    for (size_t destroyed_count = 0; silent_count + destroyed_count <= 7; ++destroyed_count) {
      for (size_t slice_count = 0; slice_count + silent_count + destroyed_count <= kFragmentCount; ++slice_count) {
        SCOPED_TRACE(fmt::format("slices={} destroyed={} silent={}", slice_count, destroyed_count, silent_count));
        reset_evidence(silent_count, destroyed_count);
        store_write(slice_count);
        const RecoveryDecision decision = decide_recovery(evidence);
        ASSERT_TRUE(decision.is_decided);
        ASSERT_EQ(decision.end_sequence, slice_count >= 8 ? 2 : 1);
      }
    }
  }
}

TEST_F(MarkerDecisionTest, CorruptSliceMayBeAMarker) {
  store_write(7);
  for (size_t index = 0; index < kWriteQuorum; ++index) evidence.lanes[0][index].sequences.insert(2);
  EXPECT_TRUE(decide_recovery(evidence).needs_operator);
}

TEST_F(MarkerDecisionTest, KeptMarkerWithOneSliceIsCopiedToFiveMachines) {
  store_write(10);
  store_marker(1);
  EXPECT_EQ(decide_recovery(evidence).get_max_end(), 3);
  EXPECT_EQ(store_spare_slices(), 4);
}

TEST_F(MarkerDecisionTest, BatchWithoutSpaceForSparesIsKeptOnlyIfItMayHaveBeenAcknowledged) {
  store_write(8);
  fill_disks();
  EXPECT_EQ(discard_unprotected_batches(evidence, decide_recovery(evidence)).get_max_end(), 1);
  store_marker(8);
  EXPECT_EQ(discard_unprotected_batches(evidence, decide_recovery(evidence)).get_max_end(), 3);
}

class LowRateDecisionTest : public MarkerDecisionTest {
 public:
  void store_low_rate_write(size_t slice_count) {
    store_slices({.journal = kJournal, .sequence = 1, .commit = 1, .is_low_rate = true}, make_records(1), slice_count);
  }
};

TEST_F(LowRateDecisionTest, TwelveSlicesAreNotDiscardedAfterFiveRollbacksOrLosses) {
  for (size_t fault_count = 0; fault_count <= 5; ++fault_count) {
    for (size_t destroyed_count = 0; destroyed_count <= fault_count; ++destroyed_count) {
      for (size_t silent_count = 0; silent_count + fault_count <= kFragmentCount; ++silent_count) {
        SCOPED_TRACE(fmt::format("faults={} destroyed={} silent={}", fault_count, destroyed_count, silent_count));
        reset_evidence(silent_count, destroyed_count);
        store_low_rate_write(kFragmentCount - fault_count - silent_count);
        fill_disks();
        const RecoveryDecision decision = discard_unprotected_batches(evidence, decide_recovery(evidence));
        ASSERT_GT(decision.get_max_end(), 1);
        if (silent_count <= 4) ASSERT_EQ(decision.end_sequence, 2);
      }
    }
  }
}

TEST_F(LowRateDecisionTest, PartialBatchIsDecidedWithFourSilentDisks) {
  for (size_t slice_count = 0; slice_count <= 8; ++slice_count) {
    reset_evidence(4, 0);
    store_low_rate_write(slice_count);
    const RecoveryDecision decision = decide_recovery(evidence);
    ASSERT_TRUE(decision.is_decided);
    ASSERT_EQ(decision.end_sequence, slice_count >= 3 ? 2 : 1) << "slice_count=" << slice_count;
  }
}

TEST_F(LowRateDecisionTest, CorruptSlicesDoNotCountAsAMissingMarker) {
  store_low_rate_write(2);
  for (MemberEvidence& member : evidence.lanes[0]) member.sequences.insert(1);
  EXPECT_TRUE(decide_recovery(evidence).needs_operator);
}

TEST_F(LowRateDecisionTest, CommittedBatchWaitsForASilentDiskWithItsThirdSlice) {
  reset_evidence(1, 9);
  store_low_rate_write(2);
  store_slices({kJournal, 2, 2, 1}, {}, 2);
  const RecoveryDecision decision = decide_recovery(evidence);
  EXPECT_FALSE(decision.is_decided);
  EXPECT_EQ(decision.end_sequence, 1);
  EXPECT_EQ(decision.lost_batch_count, 0);
}

TEST_F(LowRateDecisionTest, KeptBatchGetsSevenIndexesOnSevenMachines) {
  store_low_rate_write(3);
  // The batch was also sent on lane 1, whose members are on other machines.
  for (size_t index = 0; index < kFragmentCount; ++index) {
    evidence.lanes[0][index].machine = index;
    evidence.lanes[1][index].machine = kFragmentCount + index;
    if (index < 3) evidence.lanes[1][index].sequences.insert(1);
  }
  std::set<uint32_t> machines{0, 1, 2};
  FragmentSet indexes(0b111);
  while (const std::optional<SpareWrite> write = choose_spare_write(evidence, decide_recovery(evidence))) {
    MemberEvidence& member = evidence.lanes[write->lane_index][write->member_index];
    member.spare_indexes[1].set(write->slice.index);
    ASSERT_TRUE(machines.insert(member.machine).second);
    indexes.set(write->slice.index);
  }
  EXPECT_EQ(machines.size(), 7);
  EXPECT_EQ(indexes.count(), 7);
}

TEST_F(LowRateDecisionTest, BatchWithoutSpaceForSparesIsDiscardedOnlyWithThreeProofs) {
  store_low_rate_write(3);
  fill_disks();
  EXPECT_EQ(discard_unprotected_batches(evidence, decide_recovery(evidence)).get_max_end(), 1);
  replace_last_members(0, 7, make_restarted_member());
  fill_disks();
  EXPECT_EQ(discard_unprotected_batches(evidence, decide_recovery(evidence)).get_max_end(), 2);
}

}  // namespace
}  // namespace strew
