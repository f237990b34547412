#include "volume/snapshot/shared_chunks.h"

namespace strew {
namespace {

constexpr size_t kChunksPerStep = 1024;

}  // namespace

void RetainedChunks::add_extents(std::span<const Extent> extents, bool is_cloned) {
  for (const Extent& extent : extents) {
    const Entry* entry = entries_.find(extent.chunk.id.get_serial());
    if (entry == nullptr) continue;
    __builtin_prefetch(entry);
    __builtin_prefetch(entry + 1);
  }
  for (const Extent& extent : extents) {
    const Entry* entry = entries_.find(extent.chunk.id.get_serial());
    if (entry != nullptr && !entry->live_bits.empty()) __builtin_prefetch(&entry->live_bits[extent.chunk_offset / 8]);
  }
  for (const Extent& extent : extents) add_extent(extent, is_cloned);
}

void RetainedChunks::add_extent(const Extent& extent, bool is_cloned) {
  Entry& entry = entries_.find_or_insert(extent.chunk.id.get_serial());
  if (entry.usage.chunk.block_count == 0) {
    entry = {.usage = {extent.chunk},
             .live_bits = std::vector<uint8_t>(divide_rounding_up(extent.chunk.block_count, 8))};
    stored_blocks_ += extent.chunk.block_count;
  }
  if (!entry.is_cloned) uncloned_live_blocks_ -= entry.usage.live_blocks;
  entry.is_cloned = entry.is_cloned || is_cloned;
  const uint64_t end_offset = std::min(extent.chunk_offset + extent.blocks.get_count(), 8 * entry.live_bits.size());
  const uint32_t previous_count = entry.usage.live_blocks;
  for (uint64_t offset = extent.chunk_offset; offset < end_offset; ++offset) {
    uint8_t& bits = entry.live_bits[offset / 8];
    entry.usage.live_blocks += 1 - (bits >> offset % 8 & 1);
    bits |= 1 << offset % 8;
  }
  live_blocks_ += entry.usage.live_blocks - previous_count;
  if (!entry.is_cloned) uncloned_live_blocks_ += entry.usage.live_blocks;
  if (entry.usage.live_blocks == entry.usage.chunk.block_count) entry.live_bits = std::vector<uint8_t>();
}

std::optional<uint32_t> RetainedChunks::count_live_blocks(const Extent& extent) {
  const Entry* entry = entries_.find(extent.chunk.id.get_serial());
  if (entry == nullptr) return std::nullopt;
  if (entry->live_bits.empty()) return extent.blocks.get_count();
  const uint64_t end_offset = std::min(extent.chunk_offset + extent.blocks.get_count(), 8 * entry->live_bits.size());
  uint32_t count = 0;
  for (uint64_t offset = extent.chunk_offset; offset < end_offset; ++offset) {
    count += entry->live_bits[offset / 8] >> offset % 8 & 1;
  }
  return count;
}

bool RetainedChunks::is_cloned(const ChunkId& id) {
  const Entry* entry = entries_.find(id.get_serial());
  return entry != nullptr && entry->is_cloned;
}

void RetainedChunks::add_chunk(const Chunk& chunk, bool is_index) {
  if (!is_index && !entries_.contains(chunk.id.get_serial())) {
    stored_blocks_ += chunk.block_count;
    live_blocks_ += chunk.block_count;
    uncloned_live_blocks_ += chunk.block_count;
  }
  entries_.find_or_insert(chunk.id.get_serial(), ChunkUsage{chunk, chunk.block_count}, is_index);
}

void SharedChunks::set_unknown(uint64_t end_serial) {
  unknown_end_serial_ = std::max(unknown_end_serial_, end_serial);
  ++generation_;
}

void SharedChunks::end_capture(uint64_t end_serial) {
  is_capturing_ = false;
  set_unknown(end_serial);
}

Task<> SharedChunks::replace_retained(RetainedChunks retained) {
  auto old_entries = std::exchange(retained_, std::move(retained)).take_entries();
  co_await old_entries.visit_gradually([this](const RetainedChunks::Entry& entry) {
    if (!retained_.contains(entry.usage.chunk.id)) add_deletion_candidate(entry.usage.chunk.id);
  });
  co_await old_entries.free_memory();
}

void SharedChunks::set_known(uint64_t generation) {
  if (generation == generation_) unknown_end_serial_ = 0;
}

void SharedChunks::release_chunk(const ChunkId& id) {
  usage_.release_chunk(id);
  // A retained chunk becomes a candidate when its last snapshot is gone.
  if (id.volume == volume_ && !retained_.contains(id)) add_deletion_candidate(id);
}

Task<std::vector<ChunkId>> SharedChunks::take_deletion_candidates(uint64_t end_serial) {
  std::vector<ChunkId> ids;
  ids.reserve(deletion_candidates_.size());
  for (uint64_t serial = 0; serial < end_serial;) {
    if (!ids.empty()) co_await yield_to_io();
    const size_t old_count = ids.size();
    serial = deletion_candidates_.visit_values(serial, end_serial, kChunksPerStep,
                                               [&](const ChunkId& id) { ids.push_back(id); });
    for (const ChunkId& id : std::span(ids).subspan(old_count)) deletion_candidates_.erase(id.get_serial());
  }
  co_return ids;
}

Task<> SharedChunks::free_memory() {
  set_unknown(kSerialLimit);
  co_await std::exchange(retained_, {}).take_entries().free_memory();
  co_await deletion_candidates_.free_memory();
  co_await usage_.free_memory();
}

}  // namespace strew
