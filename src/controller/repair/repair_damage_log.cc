#include "controller/repair/repair_damage_log.h"

#include <algorithm>

#include "protocol/conversions.h"

namespace strew {
namespace {

constexpr std::string_view kDamagePrefix = "placement/damage/";
// With full lists of corrupt chunks, a record stays below ChangeGroup::kMaxBytes.
constexpr int kMaxIntervalCount = 512;

}  // namespace

void RangeDamage::merge(const RangeDamage& other) {
  fragments |= other.fragments;
  needs_check |= other.needs_check;
  restarted |= other.restarted;
  corrupt_chunks.insert(corrupt_chunks.end(), other.corrupt_chunks.begin(), other.corrupt_chunks.end());
  std::ranges::sort(corrupt_chunks);
  corrupt_chunks.erase(std::unique(corrupt_chunks.begin(), corrupt_chunks.end()), corrupt_chunks.end());
  needs_scrub |= other.needs_scrub || corrupt_chunks.size() > kMaxCorruptChunkCount;
  if (needs_scrub) corrupt_chunks.clear();
}

RangeDamage decode_damage(uint32_t fragment_mask,
                          const google::protobuf::RepeatedPtrField<wire::ChunkId>& corrupt_chunks) {
  RangeDamage reported{.fragments = fragment_mask};
  reported.needs_check = reported.fragments.none();
  for (const wire::ChunkId& chunk : corrupt_chunks) reported.corrupt_chunks.push_back(from_wire(chunk));
  RangeDamage normalized;
  normalized.merge(reported);
  return normalized;
}

Task<Result<std::vector<stored::DamageRecord>>> DamageLog::load() {
  CO_ASSIGN_OR_RETURN(auto records, co_await store_.load<stored::DamageRecord>(std::string(kDamagePrefix)));
  if (!records.empty()) next_id_ = records.back().id() + 1;
  co_return records;
}

uint64_t DamageLog::append(const Range& range, const RangeDamage& damage) {
  if (open_record_.intervals_size() == kMaxIntervalCount) flush();
  if (open_record_.id() == 0) open_record_.set_id(next_id_++);
  stored::DamageRecord::Interval& interval = *open_record_.add_intervals();
  interval.set_first(range.first);
  interval.set_last(range.last);
  interval.set_fragment_mask(damage.fragments.to_ulong());
  interval.set_needs_check(damage.needs_check);
  interval.set_needs_scrub(damage.needs_scrub);
  for (const ChunkId& chunk : damage.corrupt_chunks) *interval.add_corrupt_chunks() = to_wire(chunk);
  retain(open_record_.id());
  return open_record_.id();
}

void DamageLog::flush() {
  if (open_record_.id() == 0) return;
  store_.stage_put(make_numbered_key(kDamagePrefix, open_record_.id()), open_record_);
  open_record_.Clear();
}

void DamageLog::release(uint64_t id) {
  if (--reference_counts_[id] != 0) return;
  reference_counts_.erase(id);
  if (id == open_record_.id()) flush();
  store_.stage_erase(make_numbered_key(kDamagePrefix, id));
}

}  // namespace strew
