#include "volume/index/volume_index.h"

#include "base/scope_exit.h"

namespace strew {
namespace {

constexpr size_t kRangesPerYield = 4096;
constexpr uint64_t kTableEntryBytes = 48;

}  // namespace

std::vector<ChunkId> VolumeIndex::assign(std::span<const Extent> extents) {
  is_used_ = true;
  is_resolution_requested_ = true;
  for (size_t index = 0; changes_since_snapshot_ && index < extents.size(); ++index) {
    changes_since_snapshot_->add(extents[index].blocks);
  }
  return overlay_.assign(extents, [this](BlockRange covered) {
    if (table_) unresolved_.push_back(covered);
  });
}

bool VolumeIndex::visit_extents(BlockRange range, ExtentVisitor visit) const {
  is_used_ = true;
  return overlay_.visit_extents(range, [&](const Extent& extent) {
    if (extent.kind != Extent::Kind::kUnknown) return visit(extent);
    return base_ != nullptr ? base_->visit_extents(extent.blocks, visit) : visit({.blocks = extent.blocks});
  });
}

Task<Result<>> VolumeIndex::load_pages(uint64_t block, size_t page_count) const {
  const std::shared_ptr<IndexBase> base = base_;
  if (base == nullptr) co_return {};
  co_return co_await base->load_pages(block, page_count);
}

std::vector<Extent> VolumeIndex::begin_merge() {
  changes_since_snapshot_.emplace();
  return overlay_.list_extents();
}

void VolumeIndex::replace_base(std::shared_ptr<IndexBase> base) {
  const std::vector<Extent> kept = overlay_.list_extents(changes_since_snapshot_.value_or(BlockSet()));
  changes_since_snapshot_.reset();
  overlay_ = {};
  overlay_.assign(kept, [](BlockRange /*covered*/) {});
  base_ = std::move(base);
  is_merge_requested_ = false;
  table_.reset();
  unresolved_.clear();
  reset_base_usage();
}

void VolumeIndex::reset_base_usage() {
  base_live_blocks_ = base_ != nullptr ? base_->get_description().live_blocks() : 0;
  base_stored_blocks_ = base_ != nullptr ? base_->get_description().stored_blocks() : 0;
}

void VolumeIndex::release_base_extent(const Extent& extent, absl::FunctionRef<void(const ChunkId&)> on_unreferenced) {
  const auto entry =
      table_->try_emplace(extent.chunk.id.get_serial(), ChunkUsage{extent.chunk, extent.chunk.block_count}).first;
  entry->second.live_blocks -= extent.blocks.get_count();
  base_live_blocks_ -= extent.blocks.get_count();
  if (entry->second.live_blocks > 0) return;
  table_->erase(entry);
  base_stored_blocks_ -= extent.chunk.block_count;
  on_unreferenced(extent.chunk.id);
}

Task<Result<>> VolumeIndex::resolve_changes(absl::FunctionRef<void(const ChunkId&)> on_unreferenced) {
  if (!table_) {
    CO_ASSIGN_OR_RETURN(table_, co_await base_->read_chunk_table());
    reset_base_usage();
    for (const Extent& extent : overlay_.list_extents()) unresolved_.push_back(extent.blocks);
  }
  std::vector<BlockRange> ranges = std::exchange(unresolved_, {});
  const ScopeExit keep_remainder([&] { unresolved_.insert(unresolved_.end(), ranges.begin(), ranges.end()); });
  std::ranges::sort(ranges, std::greater(), &BlockRange::first);
  // Adjacent pages are read together when most pages will be needed.
  const size_t page_count =
      ranges.size() * kMaxChunkBlocks > base_->get_description().extent_count() ? kScanPageCount : 1;
  for (size_t step = 1; !ranges.empty(); ++step) {
    BlockRange& range = ranges.back();
    const bool is_done = base_->visit_extents(range, [&](const Extent& extent) {
      if (extent.kind == Extent::Kind::kUnknown) return false;
      if (extent.kind == Extent::Kind::kStored) release_base_extent(extent, on_unreferenced);
      range.first = extent.blocks.end;
      return true;
    });
    if (is_done) {
      ranges.pop_back();
    } else {
      CO_RETURN_IF_ERROR(co_await base_->load_pages(range.first, page_count));
    }
    if (is_done && step % kRangesPerYield == 0) co_await yield_to_io();
  }
  co_return {};
}

void VolumeIndex::visit_chunks(absl::FunctionRef<void(const ChunkUsage&)> visit) const {
  overlay_.visit_chunks(visit);
  if (!table_) return;
  for (const auto& [serial, usage] : *table_) visit(usage);
}

void VolumeIndex::unload() {
  if (base_ == nullptr) return;
  base_->unload();
  table_.reset();
  unresolved_ = std::vector<BlockRange>();
  is_resolution_requested_ = false;
}

uint64_t VolumeIndex::get_extent_count() const {
  return overlay_.get_extent_count() + (base_ != nullptr ? base_->get_description().extent_count() : 0);
}

uint64_t VolumeIndex::get_unevictable_bytes() const {
  return overlay_.get_memory_bytes() + (base_ != nullptr ? base_->get_directory_bytes() : 0) +
         (table_ ? table_->size() * kTableEntryBytes : 0);
}

}  // namespace strew
