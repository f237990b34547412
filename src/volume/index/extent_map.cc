#include "volume/index/extent_map.h"

#include <algorithm>

#include "volume/index/step_scheduler.h"

namespace strew {
namespace {

constexpr size_t kCacheLineBytes = 64;
constexpr size_t kFreedLeavesPerStep = 512;

}  // namespace

void ExtentMap::Leaf::prefetch_entries() const {
  for (size_t offset = 0; offset < sizeof(Leaf); offset += kCacheLineBytes) {
    __builtin_prefetch(reinterpret_cast<const char*>(this) + offset);
  }
}

void ExtentMap::prefetch_block(uint64_t block) const {
  if (!leaves_.empty()) leaves_.upper_bound(block)->second->prefetch_entries();
}

size_t ExtentMap::Leaf::find_entry(uint64_t block) const {
  prefetch_entries();
  if (size == 0 || entries[size - 1].get_end() <= block) return size;
  return std::ranges::upper_bound(get_entries(), block, {}, &Entry::get_end) - get_entries().begin();
}

std::vector<ChunkId> ExtentMap::assign(std::span<const Extent> extents,
                                       absl::FunctionRef<void(BlockRange)> on_covered) {
  Replacement replacement{on_covered};
  for (size_t index = 0; index < extents.size(); ++index) {
    if (index + kPrefetchDistance < extents.size()) prefetch_block(extents[index + kPrefetchDistance].blocks.first);
    assign_extent(extents[index], replacement);
  }
  std::vector<ChunkId> unreferenced;
  for (const uint32_t slot : replacement.emptied_slots) {
    const ChunkUsage& usage = chunks_[slot];
    // A later extent of the same call may have referred to the chunk again.
    if (usage.live_blocks > 0 || !slots_by_serial_.erase(usage.chunk.id.get_serial())) continue;
    unreferenced.push_back(usage.chunk.id);
    stored_blocks_ -= usage.chunk.block_count;
    free_slots_.push_back(slot);
  }
  return unreferenced;
}

void ExtentMap::assign_extent(const Extent& extent, Replacement& replacement) {
  const BlockRange range = extent.blocks;
  if (leaves_.empty()) leaves_.emplace(kBlockAddressLimit, std::make_unique<Leaf>());
  replacement.cursor = range.first;
  // The extent goes into the leaf of its last block. The earlier ones then end where it starts.
  auto next = leaves_.upper_bound(range.first);
  for (; next->first < range.end; next = leaves_.upper_bound(range.first)) {
    std::unique_ptr<Leaf> earlier = std::move(leaves_.extract(next).mapped());
    erase_range(*earlier, range, replacement);
    if (earlier->size > 0) leaves_.emplace(range.first, std::move(earlier));
  }
  Leaf& leaf = *next->second;
  const size_t index = erase_range(leaf, range, replacement);
  cover_gap(range.end, replacement);
  const uint32_t slot = extent.kind == Extent::Kind::kStored ? add_reference(extent) : 0;
  insert_entry(leaf, index, {range.first, extent.chunk_offset, std::to_underlying(extent.kind), slot, range.end});
  // An assignment adds up to two entries. Ascending ones, as in an attach, leave the leaves nearly full.
  if (leaf.size + 2 > Leaf::kCapacity) split_leaf(leaf, index + 1 == leaf.size ? leaf.size / 8 * 7 : leaf.size / 2);
}

// Returns the index at which the range belongs.
size_t ExtentMap::erase_range(Leaf& leaf, BlockRange range, Replacement& replacement) {
  size_t first_index = leaf.find_entry(range.first);
  size_t end_index = first_index;
  for (; end_index < leaf.size && leaf.entries[end_index].get_first() < range.end; ++end_index) {
    const Entry& entry = leaf.entries[end_index];
    cover_gap(entry.get_first(), replacement);
    replacement.cursor = entry.get_end();
    if (static_cast<Extent::Kind>(entry.kind) != Extent::Kind::kStored) continue;
    const uint64_t erased_count = std::min(entry.get_end(), range.end) - std::max(entry.get_first(), range.first);
    live_blocks_ -= erased_count;
    chunks_[entry.slot].live_blocks -= erased_count;
    if (chunks_[entry.slot].live_blocks == 0) replacement.emptied_slots.push_back(entry.slot);
  }
  if (end_index == first_index) return first_index;
  Entry tail = leaf.entries[end_index - 1];
  if (leaf.entries[first_index].get_first() < range.first) leaf.entries[first_index++].end_block = range.first;
  std::shift_left(&leaf.entries[first_index], &leaf.entries[leaf.size],
                  static_cast<ptrdiff_t>(end_index - first_index));
  leaf.size -= end_index - first_index;
  entry_count_ -= end_index - first_index;
  if (tail.get_end() > range.end) {
    tail.chunk_offset += range.end - tail.get_first();
    tail.first_block = range.end;
    insert_entry(leaf, first_index, tail);
  }
  return first_index;
}

void ExtentMap::cover_gap(uint64_t end_block, Replacement& replacement) {
  if (replacement.cursor >= end_block) return;
  covered_blocks_ += end_block - replacement.cursor;
  replacement.on_covered({replacement.cursor, end_block});
}

void ExtentMap::insert_entry(Leaf& leaf, size_t index, Entry entry) {
  std::shift_right(leaf.entries.begin() + index, leaf.entries.begin() + ++leaf.size, 1);
  leaf.entries[index] = entry;
  ++entry_count_;
}

void ExtentMap::split_leaf(Leaf& leaf, size_t lower_count) {
  auto lower = std::make_unique<Leaf>(leaf);
  lower->size = lower_count;
  std::ranges::copy(leaf.get_entries().subspan(lower_count), leaf.entries.begin());
  leaf.size -= lower_count;
  leaves_.emplace(leaf.entries[0].get_first(), std::move(lower));
}

uint32_t ExtentMap::add_reference(const Extent& extent) {
  uint32_t& slot = slots_by_serial_.find_or_insert(extent.chunk.id.get_serial(), UINT32_MAX);
  if (slot == UINT32_MAX) {
    if (free_slots_.empty()) {
      free_slots_.push_back(chunks_.size());
      chunks_.emplace_back();
    }
    slot = free_slots_.back();
    free_slots_.pop_back();
    chunks_[slot] = {extent.chunk};
    stored_blocks_ += extent.chunk.block_count;
  }
  chunks_[slot].live_blocks += extent.blocks.get_count();
  live_blocks_ += extent.blocks.get_count();
  return slot;
}

bool ExtentMap::visit_extents(BlockRange range, ExtentVisitor visit) const {
  for (auto next = leaves_.upper_bound(range.first); next != leaves_.end(); ++next) {
    const Leaf& leaf = *next->second;
    const size_t first_index = leaf.find_entry(range.first);
    for (const Entry& entry : leaf.get_entries().subspan(first_index)) {
      const uint64_t first = entry.get_first();
      if (first >= range.end) break;
      if (range.first < first && !visit({{range.first, first}, Extent::Kind::kUnknown})) return false;
      Extent extent{{std::max(first, range.first), std::min(entry.get_end(), range.end)},
                    static_cast<Extent::Kind>(entry.kind)};
      if (extent.kind == Extent::Kind::kStored) {
        extent.chunk = chunks_[entry.slot].chunk;
        extent.chunk_offset = entry.chunk_offset + extent.blocks.first - first;
      }
      if (!visit(extent)) return false;
      range.first = entry.get_end();
    }
    if (next->first >= range.end) break;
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
  extents.reserve(entry_count_);
  append_known_extents(kAllBlocks, extents);
  return extents;
}

uint64_t ExtentMap::visit_chunks(uint64_t first_serial, uint64_t end_serial, size_t max_count,
                                 ChunkVisitor visit) const {
  return slots_by_serial_.visit_values(first_serial, end_serial, max_count,
                                       [&](uint32_t slot) { visit(chunks_[slot]); });
}

Task<> ExtentMap::free_memory() {
  co_await clear_gradually(leaves_, kFreedLeavesPerStep);
  co_await slots_by_serial_.free_memory();
  *this = {};
}

}  // namespace strew
