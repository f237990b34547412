#include "volume/index/extent_map.h"

#include "volume/index/gradual_clear.h"

namespace strew {

std::vector<ChunkId> ExtentMap::assign(std::span<const Extent> extents,
                                       absl::FunctionRef<void(BlockRange)> on_covered) {
  std::vector<uint32_t> emptied_slots;
  for (const Extent& extent : extents) {
    const auto position = erase(extent.blocks, emptied_slots, [&](BlockRange covered) {
      covered_blocks_ += covered.get_count();
      on_covered(covered);
    });
    const uint32_t slot = extent.kind == Extent::Kind::kStored ? add_reference(extent) : 0;
    entries_.emplace_hint(position, extent.blocks.first,
                          Entry{extent.blocks.end, slot, static_cast<uint16_t>(extent.chunk_offset), extent.kind});
  }
  std::vector<ChunkId> unreferenced;
  for (const uint32_t slot : emptied_slots) {
    const ChunkUsage& usage = chunks_[slot];
    // A later extent of the same call may have referred to the chunk again.
    if (usage.live_blocks > 0 || slots_by_serial_.erase(usage.chunk.id.get_serial()) == 0) continue;
    unreferenced.push_back(usage.chunk.id);
    stored_blocks_ -= usage.chunk.block_count;
    free_slots_.push_back(slot);
  }
  return unreferenced;
}

ExtentMap::Entries::iterator ExtentMap::erase(BlockRange range, std::vector<uint32_t>& emptied_slots,
                                              absl::FunctionRef<void(BlockRange)> on_covered) {
  const bool is_append = entries_.empty() || entries_.rbegin()->first <= range.first;
  auto next = is_append ? entries_.end() : entries_.upper_bound(range.first);
  if (next != entries_.begin() && std::prev(next)->second.end > range.first) --next;
  uint64_t cursor = range.first;
  while (next != entries_.end() && next->first < range.end) {
    const auto [first, entry] = *next;
    if (cursor < first) on_covered({cursor, first});
    cursor = entry.end;
    if (entry.kind == Extent::Kind::kStored) {
      const uint64_t erased_count = std::min(entry.end, range.end) - std::max(first, range.first);
      live_blocks_ -= erased_count;
      chunks_[entry.slot].live_blocks -= erased_count;
      if (chunks_[entry.slot].live_blocks == 0) emptied_slots.push_back(entry.slot);
    }
    if (first < range.first) {
      (next++)->second.end = range.first;
    } else {
      next = entries_.erase(next);
    }
    if (entry.end > range.end) {
      const Entry tail{entry.end, entry.slot, static_cast<uint16_t>(entry.chunk_offset + range.end - first),
                       entry.kind};
      return entries_.emplace_hint(next, range.end, tail);
    }
  }
  if (cursor < range.end) on_covered({cursor, range.end});
  return next;
}

uint32_t ExtentMap::add_reference(const Extent& extent) {
  const auto [entry, is_new] = slots_by_serial_.try_emplace(extent.chunk.id.get_serial(), 0);
  if (is_new) {
    if (free_slots_.empty()) {
      free_slots_.push_back(chunks_.size());
      chunks_.emplace_back();
    }
    entry->second = free_slots_.back();
    free_slots_.pop_back();
    chunks_[entry->second] = {extent.chunk};
    stored_blocks_ += extent.chunk.block_count;
  }
  chunks_[entry->second].live_blocks += extent.blocks.get_count();
  live_blocks_ += extent.blocks.get_count();
  return entry->second;
}

bool ExtentMap::visit_extents(BlockRange range, ExtentVisitor visit) const {
  auto next = entries_.upper_bound(range.first);
  if (next != entries_.begin() && std::prev(next)->second.end > range.first) --next;
  for (; next != entries_.end() && next->first < range.end; ++next) {
    const auto& [first, entry] = *next;
    if (range.first < first && !visit({{range.first, first}, Extent::Kind::kUnknown})) return false;
    Extent extent{{first, entry.end}, entry.kind};
    if (entry.kind == Extent::Kind::kStored)
      extent = {extent.blocks, entry.kind, chunks_[entry.slot].chunk, entry.chunk_offset};
    if (!visit(extent.slice({std::max(first, range.first), std::min(entry.end, range.end)}))) return false;
    range.first = entry.end;
  }
  return range.first >= range.end || visit({range, Extent::Kind::kUnknown});
}

void ExtentMap::append_known_extents(BlockRange range, std::vector<Extent>& extents) const {
  visit_extents(range, [&](const Extent& extent) {
    if (extent.kind != Extent::Kind::kUnknown) append_extent(extents, extent);
    return true;
  });
}

std::vector<Extent> ExtentMap::list_extents(const BlockSet& blocks) const {
  std::vector<Extent> extents;
  for (const auto& [first, end] : blocks.get_intervals()) append_known_extents({first, end}, extents);
  return extents;
}

std::vector<Extent> ExtentMap::list_extents() const {
  std::vector<Extent> extents;
  extents.reserve(entries_.size());
  append_known_extents(kAllBlocks, extents);
  return extents;
}

uint64_t ExtentMap::visit_chunks(uint64_t first_serial, uint64_t end_serial, size_t max_count,
                                 ChunkVisitor visit) const {
  for (auto next = slots_by_serial_.lower_bound(first_serial);
       next != slots_by_serial_.end() && next->first < end_serial; ++next) {
    if (max_count-- == 0) return next->first;
    visit(chunks_[next->second]);
  }
  return end_serial;
}

Task<> ExtentMap::free_memory() {
  co_await clear_gradually(entries_);
  co_await clear_gradually(slots_by_serial_);
  *this = {};
}

}  // namespace strew
