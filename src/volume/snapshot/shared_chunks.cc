#include "volume/snapshot/shared_chunks.h"

#include "volume/index/gradual_clear.h"

namespace strew {
namespace {

constexpr size_t kChunksPerYield = 2048;

}  // namespace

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

Task<> SharedChunks::replace_retained(RetainedChunks retained) {
  auto old_entries = std::exchange(retained_, std::move(retained)).take_entries();
  size_t visited_count = 0;
  for (auto next = old_entries.begin(); next != old_entries.end(); next = old_entries.erase(next)) {
    if (!retained_.contains(next->second.usage.chunk.id)) add_deletion_candidate(next->second.usage.chunk.id);
    if (++visited_count % kChunksPerYield == 0) co_await yield_to_io();
  }
}

void SharedChunks::set_known(uint64_t generation) {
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

Task<> SharedChunks::set_indexed_chunks(absl::btree_map<uint64_t, Chunk> chunks) {
  uint64_t indexed_blocks = 0;
  uint64_t inherited_blocks = 0;
  size_t visited_count = 0;
  for (auto next = chunks.begin(); next != chunks.end();) {
    const Chunk& chunk = next->second;
    if (chunk.id.volume == volume_ && !retained_.contains(chunk.id)) {
      next = chunks.erase(next);
    } else {
      (chunk.id.volume == volume_ ? indexed_blocks : inherited_blocks) += chunk.block_count;
      ++next;
    }
    if (++visited_count % kChunksPerYield == 0) co_await yield_to_io();
  }
  indexed_chunks_.swap(chunks);
  indexed_blocks_ = indexed_blocks;
  inherited_blocks_ = inherited_blocks;
  co_await clear_gradually(chunks);
}

uint64_t SharedChunks::get_snapshot_blocks() const {
  return retained_.get_stored_blocks() - std::min(indexed_blocks_, retained_.get_stored_blocks());
}

}  // namespace strew
