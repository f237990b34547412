// Blocks of chunks in a gateway thread's memory: those that clones inherit, and those that were read ahead.
//
// Chunks are immutable, and a reader asks for a block only after its own index lookup. So a write invalidates nothing.
// A hit says nothing about the disks, so only clients' reads use the cache: no audit, verification or GC.
//
// Invariants:
// - A block that is being loaded is not requested again, and a load outlives the reader that started it.
// - A retained block has a buffer of its own, so the capacity bounds the memory.
// - A block that only one volume has read cannot displace one that several have (journal/design/block-cache.md).
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include "chunk/chunk_store.h"
#include "journal/extent.h"
#include "runtime/runtime.h"
#include "runtime/task_scope.h"

namespace strew {

class BlockCache {
 public:
  // A block, the allocator's rounding of its buffer, and its entry.
  static constexpr uint64_t kEntryBytes = 5 * kKiB + 128;

  // capacity_bytes is for inherited blocks. With 0, they are read like any others.
  BlockCache(Runtime& runtime, ChunkStore& store, uint64_t capacity_bytes)
      : runtime_(runtime), store_(store), capacity_count_(capacity_bytes / kEntryBytes), tasks_(runtime) {}

  // A volume's own chunk has one reader, whose guest has a cache of its own.
  bool should_retain(VolumeId reader, const ChunkId& id) const { return id.volume != reader && capacity_count_ > 0; }

  // All extents are stored ones of the volume reader.
  // If this is false, read_extents would only pass the extent on.
  bool is_cacheable(VolumeId reader, const Extent& extent) const;
  // As read_stored_extents.
  Task<std::vector<BufferChain>> read_extents(VolumeId reader, std::span<const Extent> extents);
  // Does nothing while too much that was read ahead is unused.
  void start_read_ahead(VolumeId reader, std::span<const Extent> extents);
  // Frees the blocks that only the volume reader has read.
  void remove_reader(VolumeId reader);

  uint64_t get_retained_bytes() const { return entries_.size() * kEntryBytes; }

 private:
  struct Key {
    template <typename State>
    friend State AbslHashValue(State state, const Key& key) {  // NOLINT(readability-identifier-naming)
      return State::combine(std::move(state), key.id.get_serial(),
                            uint64_t{std::to_underlying(key.id.volume)} << 32 | key.chunk_offset);
    }
    bool operator==(const Key&) const = default;

    ChunkId id;
    uint32_t chunk_offset;
  };
  struct Load {
    VolumeId reader;
    std::vector<Extent> extents;
    std::vector<Key> keys;
    std::vector<Buffer> blocks;  // For each key, once it has finished. Empty if the read failed.
    size_t unused_count = 0;     // Of the blocks that are not retained.
    Event finished;
    Event consumed;
  };
  struct LoadedBlock {
    std::shared_ptr<Load> load;
    size_t index = 0;
  };
  struct Entry : ListHook {
    Key key;
    Buffer data;
    VolumeId first_reader{};
    bool is_protected = false;
  };

  LoadedBlock add_to_load(const std::shared_ptr<Load>& load, const Extent& extent, uint32_t block_index);
  Task<> run_load(std::shared_ptr<Load> load, uint64_t read_ahead_bytes);
  void remove_loaded_block(const Load& load, size_t index);
  const Buffer* find_retained_block(VolumeId reader, const Key& key);
  void retain_block(VolumeId reader, const Key& key, const Buffer& data);

  Runtime& runtime_;
  ChunkStore& store_;
  size_t capacity_count_;
  absl::flat_hash_map<Key, LoadedBlock> loaded_blocks_;
  uint64_t read_ahead_bytes_ = 0;
  // A segmented LRU. Both lists have the least recently used entry first.
  IntrusiveList<Entry> probationary_;
  IntrusiveList<Entry> protected_;
  size_t protected_count_ = 0;
  absl::node_hash_map<Key, Entry> entries_;
  absl::flat_hash_set<VolumeId> first_readers_;  // Spares remove_reader the scan for most volumes.
  TaskScope tasks_;
};

}  // namespace strew
