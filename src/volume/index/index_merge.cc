#include "volume/index/index_merge.h"

#include <algorithm>
#include <ranges>

#include "protocol/conversions.h"
#include "volume/index/base_builder.h"

namespace strew {
namespace {

// At 8 bytes per extent, a merge writes a fifth of a block per change (journal/design/index-segments.md).
constexpr uint64_t kMaxExtentsPerChange = 96;
constexpr uint64_t kMaxSmallIndexChanges = 1 << 20;
// In units of the time to copy one extent.
constexpr size_t kCostPerStep = 6144;
constexpr size_t kTableLookupCost = 2;
constexpr size_t kKeptSegmentCost = 32;

class IndexMerge {
 public:
  IndexMerge(IndexBase* base, ChangeSource visit_changes, const VolumeSettings& settings, IndexChunkWriter write_chunk,
             SegmentReplacements* replacements)
      : base_(base),
        visit_changes_(std::move(visit_changes)),
        builder_(settings, std::move(write_chunk)),
        replacements_(replacements) {}

  Task<Result<MergedBase>> run(bool must_rewrite_all) {
    CO_RETURN_IF_ERROR(co_await (base_ != nullptr ? merge_segments(must_rewrite_all) : merge_range(kAllBlocks)));
    CO_ASSIGN_OR_RETURN(result_.description, co_await builder_.finish_base(table_));
    co_await table_.visit_gradually([this](const ChunkUsage& usage) {
      if (usage.live_blocks == 0) result_.unreferenced.push_back(usage.chunk.id);
    });
    co_await table_.free_memory();
    co_return std::move(result_);
  }

 private:
  Task<Result<>> merge_segments(bool must_rewrite_all) {
    CO_RETURN_IF_ERROR(co_await base_->load_segments(IndexAccess::kBackground));
    const bool is_segmented = base_->get_description().is_segmented();
    if (!must_rewrite_all && is_segmented && !base_->has_lost_part()) {
      Result<ChunkTable> table = co_await base_->read_chunk_table(IndexBase::TableFilter::kAllChunks);
      is_incremental_ = !has_error(table, ErrorCode::kDataLoss);
      if (is_incremental_) {
        CO_ASSIGN_OR_RETURN(table_, std::move(table));
      }
    }
    const auto is_unchanged = [](const Extent& change) { return change.kind == Extent::Kind::kUnknown; };
    for (size_t index = 0; index < base_->get_segment_count(); ++index) {
      const wire::IndexSegment& segment = base_->get_segment(index);
      const BlockRange blocks = base_->get_segment_blocks(index);
      if (!add_cost(kKeptSegmentCost)) CO_RETURN_IF_ERROR(co_await end_step());
      if (is_incremental_ && visit_changes_(blocks, is_unchanged) && !builder_.can_join_segment(segment)) {
        CO_RETURN_IF_ERROR(co_await builder_.keep_segment(segment, std::min(blocks.end, base_->get_end_block())));
        ++result_.kept_segment_count;
        continue;
      }
      CO_RETURN_IF_ERROR(co_await (replacements_ != nullptr ? replace_segment(segment, blocks) : merge_range(blocks)));
      if (is_incremental_ && (has_wrong_count_ || base_->has_lost_part())) {
        co_return make_error(ErrorCode::kConflict, "the chunk table does not match index segment {}", index);
      }
      // In version 1 the root lists these chunks, so replacing the root releases them.
      if (!is_segmented) continue;
      for (const wire::Chunk& chunk : segment.chunks()) result_.unreferenced.push_back(from_wire(chunk.id()));
    }
    co_return {};
  }

  Task<Result<>> replace_segment(const wire::IndexSegment& segment, BlockRange blocks) {
    // A lost page stands for all addresses up to the next segment, which may differ between bases.
    const auto make_key = [&] {
      const BlockRange lost_bounds = base_->has_lost_part()
                                         ? BlockRange{blocks.first, std::min(blocks.end, base_->get_end_block())}
                                         : BlockRange();
      return fmt::format("{}-{}:{}", lost_bounds.first, lost_bounds.end, segment.SerializeAsString());
    };
    const auto entry = replacements_->find(make_key());
    const size_t first_index = builder_.get_segments().size();
    counts_references_only_ = entry != replacements_->end();
    CO_RETURN_IF_ERROR(co_await merge_range(blocks));
    if (counts_references_only_) {
      if (entry->first != make_key()) co_return make_error(ErrorCode::kConflict, "a page was lost during the merge");
      for (const wire::IndexSegment& replacement : entry->second) {
        CO_RETURN_IF_ERROR(co_await builder_.keep_segment(replacement, std::min(blocks.end, base_->get_end_block())));
      }
      co_return {};
    }
    builder_.end_segment();
    CO_RETURN_IF_ERROR(co_await builder_.write_full_segments());
    const auto written = builder_.get_segments() | std::views::drop(first_index);
    (*replacements_)[make_key()].assign(written.begin(), written.end());
    co_return {};
  }

  Task<Result<>> merge_range(BlockRange range) {
    while (range.first < range.end) {
      bool needs_page = false;
      const bool is_done = visit_changes_(range, [&](const Extent& change) {
        const auto merge_old_extent = [&](const Extent& old_extent) {
          needs_page = old_extent.kind == Extent::Kind::kUnknown;
          if (needs_page) return false;
          merge_extent(old_extent, change);
          range.first = old_extent.blocks.end;
          return add_cost(1);
        };
        return base_ != nullptr ? base_->visit_extents(change.blocks, merge_old_extent, IndexAccess::kBackground)
                                : merge_old_extent({.blocks = change.blocks});
      });
      if (is_done) continue;
      CO_RETURN_IF_ERROR(co_await end_step());
      if (needs_page)
        CO_RETURN_IF_ERROR(co_await base_->load_pages(range.first, kScanPageCount, IndexAccess::kBackground));
    }
    co_return {};
  }

  // change covers old_extent.
  void merge_extent(const Extent& old_extent, const Extent& change) {
    if (change.kind == Extent::Kind::kUnknown) {
      if (!counts_references_only_) builder_.add_extent(old_extent);
      if (!is_incremental_) add_references(old_extent);
      return;
    }
    const Extent extent = change.slice(old_extent.blocks);
    if (!counts_references_only_) builder_.add_extent(extent);
    add_references(extent);
    if (old_extent.kind != Extent::Kind::kStored) return;
    ChunkUsage& usage = find_usage(old_extent.chunk);
    if (!is_incremental_) return;
    has_wrong_count_ = has_wrong_count_ || usage.live_blocks < old_extent.blocks.get_count();
    usage.live_blocks -= old_extent.blocks.get_count();
  }

  void add_references(const Extent& extent) {
    if (extent.kind == Extent::Kind::kStored) find_usage(extent.chunk).live_blocks += extent.blocks.get_count();
  }

  ChunkUsage& find_usage(const Chunk& chunk) {
    step_cost_ += kTableLookupCost;
    return table_.find_or_insert(chunk.id.get_serial(), chunk);
  }

  // Returns whether the step may go on.
  bool add_cost(size_t cost) { return (step_cost_ += cost) < kCostPerStep; }

  Task<Result<>> end_step() {
    step_cost_ = 0;
    co_await wait_for_next_step(base_);
    co_return co_await builder_.write_full_segments();
  }

  IndexBase* base_;
  ChangeSource visit_changes_;
  BaseBuilder builder_;
  SegmentReplacements* replacements_;
  bool counts_references_only_ = false;  // The current segment has a replacement already.
  // An incremental merge starts from the old table, and applies the changes to it. Any other counts all references.
  bool is_incremental_ = false;
  bool has_wrong_count_ = false;
  ChunkTable table_;
  size_t step_cost_ = 0;
  MergedBase result_;
};

}  // namespace

uint64_t get_changes_per_pass(uint64_t extent_count, uint64_t min_ratio) {
  return std::max(std::min(extent_count / min_ratio, kMaxSmallIndexChanges), extent_count / kMaxExtentsPerChange);
}

Task<Result<MergedBase>> merge_index(IndexBase* base, ChangeSource visit_changes, const VolumeSettings& settings,
                                     IndexChunkWriter write_chunk, bool must_rewrite_all,
                                     SegmentReplacements* replacements) {
  IndexMerge merge(base, std::move(visit_changes), settings, std::move(write_chunk), replacements);
  co_return co_await merge.run(must_rewrite_all);
}

}  // namespace strew
