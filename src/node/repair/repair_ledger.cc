#include "node/repair/repair_ledger.h"

#include "base/result.h"

namespace strew {

void RepairLedger::add_listing(FragmentSet fenced_members, absl::btree_set<ChunkId> chunks) {
  STREW_CHECK(is_finished());
  fenced_members_ = fenced_members & fenced_members_.value_or(fenced_members);
  listed_count_ += chunks.size();
  pending_chunks_ = std::move(chunks);
}

void RepairLedger::exclude_members(FragmentSet members) {
  STREW_CHECK(fenced_members_.has_value());
  fenced_members_ = fenced_members_.value_or(FragmentSet()) & ~members;
}

void RepairLedger::finish_chunk(const ChunkId& id, const ChunkOutcome& outcome) {
  const size_t erased_count = pending_chunks_.erase(id);
  STREW_CHECK(erased_count == 1);
  const FragmentSet counted = outcome.present | outcome.acknowledged | outcome.unobtainable;
  STREW_CHECK(counted.count() == outcome.present.count() + outcome.acknowledged.count() + outcome.unobtainable.count());
  ++finished_count_;
  for (size_t index = 0; index < kFragmentCount; ++index) fragment_counts_[index] += counted[index] ? 1 : 0;
}

std::optional<RepairLedger::CompletedPart> RepairLedger::find_completed_part() const {
  if (is_finished()) return std::nullopt;
  return CompletedPart{pending_chunks_.begin()->position, find_fully_counted_members()};
}

FragmentSet RepairLedger::find_fully_counted_members() const {
  STREW_CHECK(finished_count_ + pending_chunks_.size() == listed_count_);
  FragmentSet members;
  for (size_t index = 0; index < kFragmentCount; ++index) members[index] = fragment_counts_[index] == finished_count_;
  return members & fenced_members_.value_or(FragmentSet());
}

}  // namespace strew
