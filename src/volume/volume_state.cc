#include "volume/volume_state.h"

#include <algorithm>
#include <ranges>

#include "volume/loss/tentative_tags.h"

namespace strew {
namespace {

bool has_extents(RecordType type) { return type == RecordType::kMapping || type == RecordType::kRelocation; }

}  // namespace

BlockSet VolumeState::IndexChanges::merge_ranges() const {
  BlockSet blocks;
  for (const BlockRange range : ranges) blocks.add(range);
  return blocks;
}

void VolumeState::add_pending(const Record& record, std::shared_ptr<const void> pin, const BlockSet* excluded) {
  STREW_CHECK(!has_recovered_blocks());
  pending_.push_back({.record = record, .pin = std::move(pin)});
  if (has_extents(record.type)) pending_.back().extents = decode_extents(record.payload.span()).value();
  if (excluded == nullptr) return;
  STREW_CHECK(has_extents(record.type) || !excluded->overlaps(record.blocks));
  for (const Extent& extent : pending_.back().extents) STREW_CHECK(!excluded->overlaps(extent.blocks));
}

std::vector<ChunkId> VolumeState::apply_pending(uint64_t sequence) {
  const PendingRecord pending = std::move(pending_.front());
  pending_.pop_front();
  apply_tags(pending.record, sequence);
  remove_overwritten_undecided(pending.record, pending.extents, sequence);
  if (has_extents(pending.record.type)) return apply_extents(pending.record.type, pending.extents, sequence);
  if (pending.record.type == RecordType::kRoot) {
    return apply_root(decode_root(pending.record.payload.span()).value(), sequence);
  }
  apply_data(pending.record, sequence);
  return {};
}

Result<> VolumeState::replay(const Record& record) {
  const bool has_payload = !record.is_lost && !record.is_undecided;
  // A kept write ends the older undecided ones even if its content is unknown: a later flush may supply that.
  if (record.type == RecordType::kData && (has_payload || !record.is_tentative)) {
    remove_overwritten_undecided(record, {}, kRecoveredSequence);
  }
  if (!record.is_lost && record.sequence >= root_.first_sequence()) apply_tags(record, kRecoveredSequence);
  if (!has_payload) return {};
  if (record.type == RecordType::kData) apply_data(record, kRecoveredSequence);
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

std::vector<RecoveredBlock> VolumeState::list_recovered_blocks() const {
  std::vector<RecoveredBlock> blocks;
  for (const auto& [address, entry] : memtable_) {
    if (entry.data.empty()) blocks.push_back({address, record_locations_.at(address)});
  }
  return blocks;
}

void VolumeState::set_recovered_payloads(std::vector<std::pair<uint64_t, Buffer>> payloads) {
  for (auto& [address, payload] : payloads) memtable_.at(address).data = std::move(payload);
  STREW_CHECK(list_recovered_blocks().empty());
  record_locations_.clear();
}

void VolumeState::retain_until_next_root(uint64_t sequence) {
  index_sequence_ = std::min(index_sequence_, sequence);
  last_retained_sequence_ = sequence;
}

bool VolumeState::is_root_self_contained() const {
  return root_sequence_ && last_retained_sequence_ < root_.first_sequence() && index_changes_.ranges.empty() &&
         root_.undecided().empty() && undecided_.get_entries().empty();
}

void VolumeState::apply_tags(const Record& record, uint64_t sequence) {
  if (record.tags.empty()) return;
  const bool is_tentative = record.is_undecided && record.is_tentative;
  for (const WriteTag& tag : record.tags) {
    applied_writes_.add_tag(is_tentative ? make_tentative_tag(make_tentative_id(tag), record.epoch) : tag);
  }
  retain_until_next_root(sequence);
}

bool VolumeState::has_submitted_write(uint64_t id, uint64_t mask) const {
  const auto has_id = [&](const WriteTag& tag) { return tag.matches_id(id, mask); };
  return applied_writes_.contains_id(id, mask) || std::ranges::any_of(pending_, [&](const PendingRecord& pending) {
           return std::ranges::any_of(pending.record.tags, has_id);
         });
}

void VolumeState::remove_overwritten_undecided(const Record& record, std::span<const Extent> extents,
                                               uint64_t sequence) {
  if (record.is_rewrite || !undecided_.overlaps(record.blocks)) return;
  if (record.type == RecordType::kData) undecided_.remove_blocks(record.blocks);
  if (record.type == RecordType::kMapping) {
    for (const Extent& extent : extents) undecided_.remove_blocks(extent.blocks);
  }
  retain_until_next_root(sequence);
}

void VolumeState::erase_from_memtable(std::span<const Extent> extents) {
  for (const Extent& extent : extents) {
    const auto first = memtable_.lower_bound(extent.blocks.first);
    auto end = first;
    for (; end != memtable_.end() && end->first < extent.blocks.end; ++end) {
      new_block_count_ -= end->second.is_new ? 1 : 0;
      if (replaced_blocks_) replaced_blocks_->try_emplace(end->first, end->second.data);
    }
    memtable_.erase(first, end);
  }
}

void VolumeState::apply_data(const Record& record, uint64_t sequence) {
  STREW_CHECK(writes_.empty() || writes_.back().sequence <= sequence);
  for (uint64_t index = 0; index < record.blocks.get_count(); ++index) {
    const uint64_t block = record.blocks.first + index;
    const auto [entry, is_inserted] = memtable_.try_emplace(block);
    writes_.push_back({block, sequence});
    if (replaced_blocks_) replaced_blocks_->try_emplace(block, entry->second.data);
    bool is_new = entry->second.is_new;
    if (is_inserted) {
      is_new = index_.is_known_hole(block);
      new_block_count_ += is_new ? 1 : 0;
    }
    if (record.is_unread) record_locations_[block] = record.get_location();
    entry->second = {.data = record.is_unread ? Buffer() : record.payload.slice(index * kBlockBytes, kBlockBytes),
                     .sequence = sequence,
                     .is_new = is_new};
  }
  memtable_sequence_ = std::min(memtable_sequence_, sequence);
}

std::vector<ChunkId> VolumeState::apply_extents(RecordType type, std::span<const Extent> extents, uint64_t sequence) {
  if (type == RecordType::kMapping) erase_from_memtable(extents);
  for (const Extent& extent : extents) index_changes_.ranges.push_back(extent.blocks);
  index_changes_.extent_count += extents.size();
  retain_until_next_root(sequence);
  return index_.assign(extents);
}

std::vector<ChunkId> VolumeState::apply_root(wire::VolumeRoot root, uint64_t sequence) {
  std::vector<Chunk> kept = list_root_chunks(root);
  std::ranges::sort(kept, {}, &Chunk::id);
  std::vector<ChunkId> unreferenced;
  for (const Chunk& chunk : list_root_chunks(root_)) {
    if (!std::ranges::binary_search(kept, chunk.id, {}, &Chunk::id)) unreferenced.push_back(chunk.id);
  }
  root_bytes_ = root.ByteSizeLong();
  root_ = std::move(root);
  root_sequence_ = sequence;
  index_sequence_ = std::min(index_sequence_, sequence);
  return unreferenced;
}

void VolumeState::visit_sources(BlockRange range, absl::FunctionRef<bool(BlockSource)> visit) const {
  bool should_continue = true;
  auto next = memtable_.lower_bound(range.first);
  while (should_continue && range.first < range.end) {
    const uint64_t gap_end = next == memtable_.end() ? range.end : std::min(range.end, next->first);
    if (gap_end == range.first) {
      const Buffer& data = (next++)->second.data;
      should_continue =
          data.empty() ? visit(RecoveredBlock{range.first, record_locations_.at(range.first)}) : visit(data);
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

// A mapping changes both the memtable and the index.
BlockSet VolumeState::get_pending_changes(VolumeLayer layer) const {
  const RecordType other_type = layer == VolumeLayer::kMemtable ? RecordType::kData : RecordType::kRelocation;
  BlockSet blocks;
  for (const PendingRecord& pending : pending_) {
    if (pending.record.type != RecordType::kMapping && pending.record.type != other_type) continue;
    if (pending.record.type == RecordType::kData) blocks.add(pending.record.blocks);
    for (const Extent& extent : pending.extents) blocks.add(extent.blocks);
  }
  return blocks;
}

void VolumeState::update_memtable_sequence() {
  for (; !writes_.empty(); writes_.pop_front(), ++first_write_position_) {
    const auto entry = memtable_.find(writes_.front().address);
    if (entry != memtable_.end() && entry->second.sequence == writes_.front().sequence) break;
  }
  memtable_sequence_ = writes_.empty() ? kNoSequence : writes_.front().sequence;
}

Memtable::iterator VolumeState::find_unflushed_block(uint64_t& write_position) {
  write_position = std::max(write_position, first_write_position_);
  for (; write_position < get_next_write_position(); ++write_position) {
    const BlockWrite& write = writes_[write_position - first_write_position_];
    const auto entry = memtable_.find(write.address);
    if (entry != memtable_.end() && entry->second.sequence == write.sequence && !entry->second.is_flushing)
      return entry;
  }
  return memtable_.end();
}

void VolumeState::visit_memtable_snapshot(uint64_t first_block,
                                          absl::FunctionRef<bool(uint64_t, const Buffer&)> visit) const {
  auto current = memtable_.lower_bound(first_block);
  for (auto replaced = replaced_blocks_->lower_bound(first_block);; ++replaced) {
    const uint64_t replaced_block = replaced != replaced_blocks_->end() ? replaced->first : kBlockAddressLimit;
    for (; current != memtable_.end() && current->first <= replaced_block; ++current) {
      if (current->first < replaced_block && !visit(current->first, current->second.data)) return;
    }
    if (replaced_block == kBlockAddressLimit) return;
    if (!replaced->second.empty() && !visit(replaced_block, replaced->second)) return;
  }
}

}  // namespace strew
