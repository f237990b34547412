// The settings of a journal's volumes.
#pragma once

#include "base/units.h"
#include "erasure/geometry.h"
#include "journal/settings.h"
#include "protocol/volume_constants.h"

namespace strew {

struct VolumeSettings {
  JournalSettings journal;
  // The size of the chunks that flush, GC and large writes aim for.
  uint32_t chunk_blocks = kMaxChunkBlocks;
  // A write of this size goes straight into chunks.
  uint64_t direct_write_bytes = 512 * kKiB;
  // While a volume has this much of such writes in flight, further ones wait to fill a chunk together.
  uint64_t merge_threshold_bytes = 4 * kMiB;
  // How far a volume reads ahead of a sequential reader.
  uint64_t read_ahead_bytes = kMiB;
  // The same in inherited blocks, for which many clones may wait. A whole chunk keeps 8 disks busy.
  uint64_t clone_read_ahead_bytes = 4 * kMiB;
  // The memory for blocks that the clones of a journal inherit.
  uint64_t cache_memory_bytes = 256 * kMiB;
  // A memtable or a set of index changes up to this size is carried forward in the journal instead of flushed.
  uint64_t max_carried_bytes = 256 * kKiB;
  // Short chunks of at least this age are merged into full ones, at up to this rate for all volumes. 0 disables it.
  Duration merge_age = 1min;
  uint64_t merge_bytes_per_second = 16 * kMiB;
  // The memory for the indexes of all volumes of a journal.
  uint64_t index_memory_bytes = kGiB;
  // The extents in a page and in a segment of an index, and the fewest changes that are merged into pages.
  uint32_t index_page_extents = 512;
  uint32_t index_segment_extents = 768 * 512;
  uint64_t min_merged_extents = 8192;
  // A volume with a larger root is not handed off. Other gateways go on forwarding to its owner.
  size_t max_released_root_bytes = kMaxCatalogRootBytes;
  // After this long without a request, a volume flushes its memtable and frees the memory of its index.
  Duration idle_timeout = 5min;
  // The least interval between sweep records of a volume that changes, after a missed delete and otherwise. An urgent
  // record becomes routine after sweep_interval.
  Duration prompt_sweep_interval = 10s;
  Duration sweep_interval = 2h;
};

}  // namespace strew
