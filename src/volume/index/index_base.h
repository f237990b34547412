// The immutable, merged part of a volume's index: a list of segments and a chunk table, read from chunks on demand.
//
// A base of format version 1 is read as one segment.
#pragma once

#include <deque>

#include "volume/index/index_segment.h"
#include "volume/index/serial_map.h"

namespace strew {

// The number of pages that a scan reads with one request.
inline constexpr size_t kScanPageCount = 64;

using ChunkTable = SerialMap<ChunkUsage>;

// A caller that awaits one of its methods holds a shared pointer to it.
class IndexBase {
 public:
  // Requires a description from a valid root.
  IndexBase(
      ChunkStore& store, IndexCache& cache, wire::IndexBase description,
      ReadErrorHandler handle_error = [](const ChunkId&, Error error) { return error; });

  const wire::IndexBase& get_description() const { return description_; }
  // All addresses from it on are zeros.
  uint64_t get_end_block() const {
    return description_.end_block() == 0 ? kBlockAddressLimit : description_.end_block();
  }
  StepScheduler& get_steps() const { return reader_.cache.get_steps(); }
  // False if the base is too large for background access to leave its pages in memory.
  bool is_cacheable() const { return reader_.is_cacheable; }
  // Whether a part has been read as lost. The chunk table may then count references that no page shows.
  bool has_lost_part() const { return reader_.has_lost_part; }

  // Visits extents that cover the range exactly, with kUnknown where a page is not loaded. Returns false as soon as
  // visit does.
  bool visit_extents(BlockRange range, ExtentVisitor visit, IndexAccess access) const;
  // Loads the page of the block and up to page_count - 1 following ones. They stay until the caller next suspends.
  Task<Result<>> load_pages(uint64_t block, size_t page_count, IndexAccess access);

  enum class TableFilter : uint8_t {
    kAllChunks,
    kCollectableChunks,  // Leaves out those that are full, wholly live and of the current format.
  };
  Task<Result<ChunkTable>> read_chunk_table(TableFilter filter);

  // The four functions after it require its success, and no unload since.
  Task<Result<>> load_segments(IndexAccess access);
  size_t get_segment_count() const {
    STREW_CHECK(!segments_.empty());
    return segments_.size();
  }
  const wire::IndexSegment& get_segment(size_t index) const { return segments_[index].get_description(); }
  // The segments cover all addresses.
  size_t find_segment(uint64_t block) const;
  BlockRange get_segment_blocks(size_t index) const { return {boundaries_[index], boundaries_[index + 1]}; }

  // Frees all that it has read, except what a load_pages in progress needs. It must not run concurrently with itself, a
  // merge or read_chunk_table.
  Task<> unload();
  uint64_t get_directory_bytes() const { return reader_.directory_bytes + segments_.size() * sizeof(IndexSegment); }

 private:
  Task<Result<wire::SegmentList>> read_segment_list(IndexAccess access);

  wire::IndexBase description_;
  IndexReader reader_;
  DirectoryLock list_lock_;
  wire::SegmentList list_;  // Without its segments.
  std::deque<IndexSegment> segments_;
  std::vector<uint64_t> boundaries_;
  size_t load_count_ = 0;
};

// Ends a step of a pass over an index with this base, which may be null.
Task<> wait_for_next_step(const IndexBase* base);

}  // namespace strew
