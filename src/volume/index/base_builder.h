// Turns ascending extents and unchanged segments into the chunks of a base.
#pragma once

#include <deque>

#include "volume/index/index_base.h"
#include "volume/settings.h"

namespace strew {

class BaseBuilder {
 public:
  BaseBuilder(const VolumeSettings& settings, IndexChunkWriter write_chunk)
      : settings_(settings), write_chunk_(std::move(write_chunk)) {}

  void add_extent(const Extent& extent);
  void end_segment();
  // Writes the segments that have ended.
  Task<Result<>> write_full_segments();
  // Those that have been written or kept.
  const auto& get_segments() const { return list_.segments(); }
  // Whether the segment fits into the open one. Joining them keeps short segments from accumulating.
  bool can_join_segment(const wire::IndexSegment& segment) const;
  // No extent of the segment ends after end_block.
  Task<Result<>> keep_segment(const wire::IndexSegment& segment, uint64_t end_block);
  // table has the references of all segments. Entries without live blocks are left out.
  Task<Result<wire::IndexBase>> finish_base(const ChunkTable& table);

 private:
  struct Segment {
    wire::IndexSegment description;
    wire::IndexDirectory directory;
    uint64_t last_page_block = 0;
    IndexStreamWriter stream;
  };

  void end_page();
  Task<Result<>> write_table(const ChunkTable& table, IndexStreamWriter& stream, wire::IndexBase& base);

  const VolumeSettings& settings_;
  IndexChunkWriter write_chunk_;
  std::vector<Extent> page_;
  Segment open_segment_;
  std::deque<Segment> full_segments_;
  wire::SegmentList list_;
  uint64_t end_block_ = 0;
};

}  // namespace strew
