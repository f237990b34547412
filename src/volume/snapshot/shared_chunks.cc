#include "volume/snapshot/shared_chunks.h"

namespace strew {

void RetainedChunks::add_extent(const Extent& extent, bool is_cloned) {
  const auto [position, is_new] = entries_.try_emplace(extent.chunk.id.get_serial());
  Entry& entry = position->second;
  if (is_new) {
    entry = {.usage = {extent.chunk}, .live_flags = std::vector<bool>(extent.chunk.block_count)};
    stored_blocks_ += extent.chunk.block_count;
  }
  entry.is_cloned = entry.is_cloned || is_cloned;
  const uint64_t end_offset = std::min(extent.chunk_offset + extent.blocks.get_count(), entry.live_flags.size());
  for (uint64_t offset = extent.chunk_offset; offset < end_offset; ++offset) {
    if (!entry.live_flags[offset]) ++entry.usage.live_blocks;
    entry.live_flags[offset] = true;
  }
  if (entry.usage.live_blocks == entry.usage.chunk.block_count) entry.live_flags = std::vector<bool>();
}

void RetainedChunks::add_chunk(const Chunk& chunk, bool is_index) {
  const bool is_new = entries_.try_emplace(chunk.id.get_serial(), Entry{{chunk, chunk.block_count}, is_index}).second;
  if (is_new && !is_index) stored_blocks_ += chunk.block_count;
}

void SharedChunks::set_unknown(uint64_t end_serial) {
  unknown_end_serial_ = std::max(unknown_end_serial_, end_serial);
  ++generation_;
}

void SharedChunks::end_capture(uint64_t end_serial) {
  is_capturing_ = false;
  set_unknown(end_serial);
}

void SharedChunks::set_retained(RetainedChunks retained, uint64_t generation) {
  for (const auto& [serial, entry] : retained_.get_entries()) {
    if (!retained.contains(entry.usage.chunk.id)) add_deletion_candidate(entry.usage.chunk.id);
  }
  retained_ = std::move(retained);
  if (generation == generation_) unknown_end_serial_ = 0;
}

void SharedChunks::release_chunk(const ChunkId& id) {
  if (const auto indexed = indexed_chunks_.extract(id.get_serial())) {
    get_indexed_blocks(id) -= indexed.mapped().block_count;
  }
  // A retained chunk becomes a candidate when its last snapshot is gone.
  if (id.volume == volume_ && !retained_.contains(id)) add_deletion_candidate(id);
}

std::vector<ChunkId> SharedChunks::take_deletion_candidates(uint64_t end_serial) {
  const auto end = deletion_candidates_.lower_bound(end_serial);
  std::vector<ChunkId> ids;
  for (auto entry = deletion_candidates_.begin(); entry != end; ++entry) ids.push_back(entry->second);
  deletion_candidates_.erase(deletion_candidates_.begin(), end);
  return ids;
}

void SharedChunks::set_indexed_chunks(absl::btree_map<uint64_t, Chunk> chunks) {
  absl::erase_if(chunks, [this](const auto& entry) {
    return entry.second.id.volume == volume_ && !retained_.contains(entry.second.id);
  });
  indexed_chunks_ = std::move(chunks);
  indexed_blocks_ = inherited_blocks_ = 0;
  for (const auto& [serial, chunk] : indexed_chunks_) get_indexed_blocks(chunk.id) += chunk.block_count;
}

uint64_t SharedChunks::get_snapshot_blocks() const {
  return retained_.get_stored_blocks() - std::min(indexed_blocks_, retained_.get_stored_blocks());
}

}  // namespace strew
