#include "node/repair/repair_ledger.h"

#include <gtest/gtest.h>

namespace strew {
namespace {

constexpr FragmentSet kAllMembers(0xfff);

ChunkId make_chunk_id(RingPosition position, uint32_t sequence = 0) { return {position, VolumeId{1}, 1, sequence}; }

TEST(RepairLedgerTest, NothingIsCompleteWithoutAListingOrWithAPendingChunk) {
  RepairLedger ledger;
  EXPECT_EQ(ledger.get_complete_members(), 0);
  EXPECT_FALSE(ledger.find_completed_part());
  ledger.add_listing(kAllMembers, {make_chunk_id(1), make_chunk_id(2)});
  ledger.finish_chunk(make_chunk_id(1), {.present = kAllMembers});
  EXPECT_EQ(ledger.get_complete_members(), 0);
  ledger.finish_chunk(make_chunk_id(2), {.present = 0xff0, .acknowledged = 0b001, .unobtainable = 0b010});
  EXPECT_EQ(ledger.get_complete_members(), 0xff3);
}

TEST(RepairLedgerTest, CompletedPartEndsAtTheFirstPendingChunkInAnyOrderOfCompletion) {
  RepairLedger ledger;
  ledger.add_listing(kAllMembers, {make_chunk_id(1), make_chunk_id(5, 0), make_chunk_id(5, 1), make_chunk_id(9)});
  const auto get_end = [&] { return ledger.find_completed_part().value_or(RepairLedger::CompletedPart()).end; };
  ledger.finish_chunk(make_chunk_id(9), {.acknowledged = kAllMembers});
  EXPECT_EQ(get_end(), 1);
  ledger.finish_chunk(make_chunk_id(5, 0), {.acknowledged = kAllMembers});
  ledger.finish_chunk(make_chunk_id(1), {.acknowledged = kAllMembers});
  EXPECT_EQ(get_end(), 5);
}

TEST(RepairLedgerTest, LaterListingRestoresNoMemberThatWasUnfencedExcludedOrIncomplete) {
  RepairLedger ledger;
  ledger.add_listing(0xffe, {make_chunk_id(1)});
  ledger.finish_chunk(make_chunk_id(1), {.present = 0xffd});
  ledger.exclude_members(0b100);
  ledger.add_listing(kAllMembers, {make_chunk_id(1)});
  ledger.finish_chunk(make_chunk_id(1), {.present = kAllMembers});
  EXPECT_EQ(ledger.get_complete_members(), 0xff8);
}

TEST(RepairLedgerDeathTest, ChunkOrFragmentIsNotCountedTwice) {
  RepairLedger ledger;
  ledger.add_listing(kAllMembers, {make_chunk_id(1), make_chunk_id(2)});
  ledger.finish_chunk(make_chunk_id(1), {});
  EXPECT_DEATH(ledger.finish_chunk(make_chunk_id(1), {}), "erased_count");
  EXPECT_DEATH(ledger.finish_chunk(make_chunk_id(2), {.present = 1, .acknowledged = 1}), "counted");
}

}  // namespace
}  // namespace strew
