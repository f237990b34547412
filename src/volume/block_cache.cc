#include "volume/block_cache.h"

#include "volume/extent_reader.h"

namespace strew {
namespace {

constexpr uint64_t kMaxReadAheadBytes = 64 * kMiB;
constexpr Duration kReadAheadLifetime = 500ms;
constexpr size_t kMaxProtectedPercent = 75;
constexpr size_t kRetainedBlocksPerYield = 256;

}  // namespace

bool BlockCache::is_cacheable(VolumeId reader, const Extent& extent) const {
  return should_retain(reader, extent.chunk.id) ||
         (!loaded_blocks_.empty() && loaded_blocks_.contains({extent.chunk.id, extent.chunk_offset}));
}

Task<std::vector<BufferChain>> BlockCache::read_extents(VolumeId reader, std::span<const Extent> extents) {
  struct AwaitedBlock {
    LoadedBlock source;
    size_t extent_index;
    size_t block_index;
  };
  std::vector<BufferChain> results(extents.size());
  std::vector<Extent> uncached;
  std::vector<AwaitedBlock> awaited;
  const auto load = std::make_shared<Load>(reader);
  size_t hit_count = 0;
  for (size_t extent_index = 0; extent_index < extents.size(); ++extent_index) {
    const Extent& extent = extents[extent_index];
    if (!is_cacheable(reader, extent)) {
      uncached.push_back(extent);
      continue;
    }
    results[extent_index].resize(extent.blocks.get_count());
    for (uint32_t block_index = 0; block_index < extent.blocks.get_count(); ++block_index) {
      const Key key{extent.chunk.id, extent.chunk_offset + block_index};
      if (const Buffer* data = find_retained_block(reader, key)) {
        results[extent_index][block_index] = *data;
        ++hit_count;
        continue;
      }
      const auto entry = loaded_blocks_.find(key);
      hit_count += entry != loaded_blocks_.end() ? 1 : 0;
      LoadedBlock source = entry != loaded_blocks_.end() ? entry->second : add_to_load(load, extent, block_index);
      if (!should_retain(reader, key.id) && source.load->reader == reader) {
        loaded_blocks_.erase(key);
        if (--source.load->unused_count == 0 && source.load != load) source.load->consumed.set();
      }
      awaited.push_back({std::move(source), extent_index, block_index});
    }
  }
  if (hit_count > 0) runtime_.count_event("cache.blocks_hit", hit_count);
  if (!load->keys.empty()) tasks_.spawn(run_load(load, 0));
  if (!uncached.empty()) {
    std::vector<BufferChain> data = co_await read_stored_extents(store_, uncached);
    for (auto next = data.begin(); BufferChain & result : results) {
      if (result.empty()) result = std::move(*next++);
    }
  }
  for (const auto& [source, extent_index, block_index] : awaited) {
    co_await source.load->finished.wait();
    const Buffer& data = source.load->blocks[source.index];
    if (data.empty()) results[extent_index].clear();
    if (!results[extent_index].empty()) results[extent_index][block_index] = data;
  }
  co_return results;
}

void BlockCache::start_read_ahead(VolumeId reader, std::span<const Extent> extents) {
  if (read_ahead_bytes_ >= kMaxReadAheadBytes) return;
  const auto load = std::make_shared<Load>(reader);
  for (const Extent& extent : extents) {
    for (uint32_t block_index = 0; block_index < extent.blocks.get_count(); ++block_index) {
      const Key key{extent.chunk.id, extent.chunk_offset + block_index};
      if (!entries_.contains(key) && !loaded_blocks_.contains(key)) add_to_load(load, extent, block_index);
    }
  }
  if (!load->keys.empty()) tasks_.spawn(run_load(load, load->keys.size() * kBlockBytes));
}

void BlockCache::remove_reader(VolumeId reader) {
  if (first_readers_.erase(reader) == 0) return;
  for (auto next = probationary_.begin(); next != probationary_.end();) {
    if (const Entry& entry = *next++; entry.first_reader == reader) entries_.erase(Key(entry.key));
  }
}

BlockCache::LoadedBlock BlockCache::add_to_load(const std::shared_ptr<Load>& load, const Extent& extent,
                                                uint32_t block_index) {
  const uint64_t address = extent.blocks.first + block_index;
  append_extent(load->extents, extent.slice({address, address + 1}));
  const Key& key = load->keys.emplace_back(extent.chunk.id, extent.chunk_offset + block_index);
  load->unused_count += should_retain(load->reader, key.id) ? 0 : 1;
  return loaded_blocks_[key] = {load, load->keys.size() - 1};
}

Task<> BlockCache::run_load(std::shared_ptr<Load> load, uint64_t read_ahead_bytes) {
  read_ahead_bytes_ += read_ahead_bytes;
  runtime_.count_event("cache.blocks_loaded", load->keys.size());
  const std::vector<BufferChain> results = co_await read_stored_extents(store_, load->extents);
  load->blocks.reserve(load->keys.size());
  for (size_t index = 0; index < results.size(); ++index) {
    if (results[index].empty()) load->blocks.resize(load->blocks.size() + load->extents[index].blocks.get_count());
    for (const Buffer& piece : results[index]) {
      for (size_t offset = 0; offset < piece.size(); offset += kBlockBytes) {
        load->blocks.push_back(piece.slice(offset, kBlockBytes));
      }
    }
  }
  STREW_CHECK(load->blocks.size() == load->keys.size());
  load->finished.set();
  for (size_t index = 0; index < load->keys.size(); ++index) {
    if (!should_retain(load->reader, load->keys[index].id)) continue;
    // The readers get their data before it is copied.
    if (index % kRetainedBlocksPerYield == 0) co_await yield_to_io();
    remove_loaded_block(*load, index);
    if (!load->blocks[index].empty()) retain_block(load->reader, load->keys[index], load->blocks[index]);
  }
  if (load->unused_count > 0 && !co_await load->consumed.wait(runtime_.now() + kReadAheadLifetime)) {
    runtime_.count_event("cache.read_ahead_expired");
    for (size_t index = 0; index < load->keys.size(); ++index) remove_loaded_block(*load, index);
  }
  read_ahead_bytes_ -= read_ahead_bytes;
}

// After the block's use, a later load may have its key.
void BlockCache::remove_loaded_block(const Load& load, size_t index) {
  const auto entry = loaded_blocks_.find(load.keys[index]);
  if (entry != loaded_blocks_.end() && entry->second.load.get() == &load) loaded_blocks_.erase(entry);
}

const Buffer* BlockCache::find_retained_block(VolumeId reader, const Key& key) {
  const auto found = entries_.find(key);
  if (found == entries_.end()) return nullptr;
  Entry& entry = found->second;
  if (reader != entry.first_reader && !std::exchange(entry.is_protected, true)) ++protected_count_;
  entry.unlink();
  (entry.is_protected ? protected_ : probationary_).push_back(entry);
  if (protected_count_ > capacity_count_ * kMaxProtectedPercent / 100) {
    Entry& demoted = protected_.front();
    protected_.pop_front();
    demoted.is_protected = false;
    --protected_count_;
    probationary_.push_back(demoted);
  }
  return &entry.data;
}

void BlockCache::retain_block(VolumeId reader, const Key& key, const Buffer& data) {
  if (entries_.contains(key)) return;
  if (entries_.size() == capacity_count_) entries_.erase(Key(probationary_.front().key));
  Entry& entry = entries_[key];
  entry.key = key;
  entry.data = Buffer::copy_from(data.span());
  entry.first_reader = reader;
  first_readers_.insert(reader);
  probationary_.push_back(entry);
}

}  // namespace strew
