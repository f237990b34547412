#include "volume/snapshot/shared_usage.h"

namespace strew {

SharedUsage::Entry& SharedUsage::Counts::find_or_insert(const Chunk& chunk, bool is_inherited) {
  const size_t previous_count = entries.size();
  Entry& entry = entries.find_or_insert(chunk.id.get_serial(), chunk.block_count, is_inherited);
  if (entries.size() != previous_count) get_chunk_blocks(entry) += chunk.block_count;
  return entry;
}

void SharedUsage::Counts::release_chunk(const ChunkId& id) {
  const Entry* entry = entries.find(id.get_serial());
  if (entry == nullptr) return;
  // The other layer of the index may still refer to a split chunk.
  if (entry->is_split) {
    needs_scan = true;
    return;
  }
  get_chunk_blocks(*entry) -= entry->chunk_blocks;
  common_blocks -= entry->common_blocks;
  if (!entry->is_cloned) uncloned_common_blocks -= entry->common_blocks;
  if (entry->is_inherited) inherited_live_blocks -= entry->live_blocks;
  entries.erase(id.get_serial());
}

Task<> SharedUsage::begin_scan() {
  Counts abandoned = std::exchange(scanned_counts_, {});
  co_await abandoned.entries.free_memory();
}

void SharedUsage::add_retained_extent(const Extent& extent, uint32_t retained_count, bool is_split, bool is_cloned) {
  Entry& entry = scanned_counts_.find_or_insert(extent.chunk, /*is_inherited=*/false);
  entry.is_split |= is_split;
  entry.is_cloned = is_cloned;
  entry.live_blocks += extent.blocks.get_count();
  entry.common_blocks += retained_count;
  scanned_counts_.common_blocks += retained_count;
  if (!is_cloned) scanned_counts_.uncloned_common_blocks += retained_count;
}

void SharedUsage::add_inherited_extent(const Extent& extent) {
  scanned_counts_.find_or_insert(extent.chunk, /*is_inherited=*/true).live_blocks += extent.blocks.get_count();
  scanned_counts_.inherited_live_blocks += extent.blocks.get_count();
}

Task<> SharedUsage::end_scan() {
  Counts previous = std::exchange(counts_, std::exchange(scanned_counts_, {}));
  co_await previous.entries.free_memory();
}

void SharedUsage::release_chunk(const ChunkId& id) {
  counts_.release_chunk(id);
  scanned_counts_.release_chunk(id);
}

void SharedUsage::update_chunk(const ChunkUsage& usage) {
  Entry* entry = counts_.entries.find(usage.chunk.id.get_serial());
  if (entry == nullptr || usage.live_blocks >= entry->live_blocks) return;
  if (entry->is_inherited) {
    counts_.inherited_live_blocks -= std::exchange(entry->live_blocks, usage.live_blocks) - usage.live_blocks;
    return;
  }
  if (entry->common_blocks != entry->live_blocks) {
    counts_.needs_scan = true;
    return;
  }
  counts_.common_blocks -= entry->live_blocks - usage.live_blocks;
  if (!entry->is_cloned) counts_.uncloned_common_blocks -= entry->live_blocks - usage.live_blocks;
  entry->common_blocks = entry->live_blocks = usage.live_blocks;
}

Task<> SharedUsage::free_memory() {
  co_await counts_.entries.free_memory();
  co_await scanned_counts_.entries.free_memory();
}

}  // namespace strew
