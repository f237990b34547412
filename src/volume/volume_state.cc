#include "volume/volume_state.h"

#include <ranges>

namespace strew {
namespace {

bool has_extents(RecordType type) { return type == RecordType::kMapping || type == RecordType::kRelocation; }

}  // namespace

void VolumeState::add_pending(const Record& record, std::shared_ptr<const void> pin) {
  pending_.push_back({.record = record, .pin = std::move(pin)});
  if (has_extents(record.type)) pending_.back().extents = decode_extents(record.payload.span()).value();
}

std::vector<ChunkId> VolumeState::apply_pending(uint64_t sequence) {
  const PendingRecord pending = std::move(pending_.front());
  pending_.pop_front();
  remove_overwritten_undecided(pending.record, pending.extents, sequence);
  if (has_extents(pending.record.type)) return apply_extents(pending.record.type, pending.extents, sequence);
  if (pending.record.type == RecordType::kRoot) {
    return apply_root(decode_root(pending.record.payload.span()).value(), sequence);
  }
  apply_data(pending.record, sequence);
  return {};
}

Result<> VolumeState::replay(const Record& record) {
  if (record.type == RecordType::kData) {
    remove_overwritten_undecided(record, {}, kRecoveredSequence);
    apply_data(record, kRecoveredSequence);
  }
  if (has_extents(record.type)) {
    ASSIGN_OR_RETURN(const std::vector<Extent> extents, decode_extents(record.payload.span()));
    remove_overwritten_undecided(record, extents, kRecoveredSequence);
    if (record.sequence >= root_.first_sequence()) {
      // A chunk that loses its last reference here may regain one from a later record. Sweep deletes the others.
      apply_extents(record.type, extents, kRecoveredSequence);
    } else if (record.type == RecordType::kMapping) {
      erase_from_memtable(extents);
    }
  }
  return {};
}

void VolumeState::remove_overwritten_undecided(const Record& record, std::span<const Extent> extents,
                                               uint64_t sequence) {
  if (record.is_rewrite || !undecided_.overlaps(record.blocks)) return;
  if (record.type == RecordType::kData) undecided_.remove_blocks(record.blocks);
  if (record.type == RecordType::kMapping) {
    for (const Extent& extent : extents) undecided_.remove_blocks(extent.blocks);
  }
  index_sequence_ = std::min(index_sequence_, sequence);  // The record is needed until a root has the smaller set.
}

void VolumeState::erase_from_memtable(std::span<const Extent> extents) {
  for (const Extent& extent : extents) {
    const auto first = memtable_.lower_bound(extent.blocks.first);
    const auto end = memtable_.lower_bound(extent.blocks.end);
    new_block_count_ -= std::count_if(first, end, [](const auto& entry) { return entry.second.is_new; });
    memtable_.erase(first, end);
  }
}

void VolumeState::apply_data(const Record& record, uint64_t sequence) {
  for (uint64_t index = 0; index < record.blocks.get_count(); ++index) {
    const uint64_t block = record.blocks.first + index;
    const auto [entry, is_inserted] = memtable_.try_emplace(block);
    bool is_new = entry->second.is_new;
    if (is_inserted) {
      is_new = index_.visit_extents({block, block + 1},
                                    [](const Extent& extent) { return extent.kind == Extent::Kind::kZeros; });
      new_block_count_ += is_new ? 1 : 0;
    }
    entry->second = {
        .data = record.payload.slice(index * kBlockBytes, kBlockBytes), .sequence = sequence, .is_new = is_new};
  }
  memtable_sequence_ = std::min(memtable_sequence_, sequence);
}

std::vector<ChunkId> VolumeState::apply_extents(RecordType type, std::span<const Extent> extents, uint64_t sequence) {
  if (type == RecordType::kMapping) erase_from_memtable(extents);
  for (const Extent& extent : extents) index_changes_.blocks.add(extent.blocks);
  index_changes_.extent_count += extents.size();
  index_sequence_ = std::min(index_sequence_, sequence);
  return index_.assign(extents);
}

std::vector<ChunkId> VolumeState::apply_root(wire::VolumeRoot root, uint64_t sequence) {
  const std::vector<Chunk> kept = list_root_chunks(root);
  std::vector<ChunkId> unreferenced;
  for (const Chunk& chunk : list_root_chunks(root_)) {
    if (std::ranges::find(kept, chunk) == kept.end()) unreferenced.push_back(chunk.id);
  }
  root_ = std::move(root);
  index_sequence_ = std::min(index_sequence_, sequence);
  return unreferenced;
}

void VolumeState::visit_sources(BlockRange range, absl::FunctionRef<bool(BlockSource)> visit) const {
  bool should_continue = true;
  auto next = memtable_.lower_bound(range.first);
  while (should_continue && range.first < range.end) {
    const uint64_t gap_end = next == memtable_.end() ? range.end : std::min(range.end, next->first);
    if (gap_end == range.first) {
      should_continue = visit((next++)->second.data);
      ++range.first;
    } else {
      index_.visit_extents({range.first, gap_end},
                           [&](const Extent& extent) { return should_continue = visit(extent); });
      range.first = gap_end;
    }
  }
}

BlockSource VolumeState::find_latest(uint64_t block) const {
  const BlockRange range{block, block + 1};
  for (const PendingRecord& pending : std::views::reverse(pending_)) {
    const Record& record = pending.record;
    if (!record.blocks.overlaps(range)) continue;
    if (record.type == RecordType::kData) {
      return record.payload.slice((block - record.blocks.first) * kBlockBytes, kBlockBytes);
    }
    if (record.type != RecordType::kMapping) continue;
    for (const Extent& extent : pending.extents) {
      if (extent.blocks.overlaps(range)) return extent.slice(range);
    }
  }
  BlockSource result;
  visit_sources(range, [&](BlockSource source) {
    result = std::move(source);
    return true;
  });
  return result;
}

BlockSet VolumeState::get_pending_memtable_changes() const { return get_pending_changes(RecordType::kData); }
BlockSet VolumeState::get_pending_index_changes() const { return get_pending_changes(RecordType::kRelocation); }

// A mapping changes both the memtable and the index.
BlockSet VolumeState::get_pending_changes(RecordType other_type) const {
  BlockSet blocks;
  for (const PendingRecord& pending : pending_) {
    if (pending.record.type != RecordType::kMapping && pending.record.type != other_type) continue;
    if (pending.record.type == RecordType::kData) blocks.add(pending.record.blocks);
    for (const Extent& extent : pending.extents) blocks.add(extent.blocks);
  }
  return blocks;
}

void VolumeState::update_memtable_sequence() {
  memtable_sequence_ = kNoSequence;
  for (const auto& [block, entry] : memtable_) memtable_sequence_ = std::min(memtable_sequence_, entry.sequence);
}

}  // namespace strew
