#include "volume/index/index_scan.h"

#include "volume/index/volume_loader.h"

namespace strew {
namespace {

constexpr size_t kScannedExtentsPerStep = 2048;

Result<> check_snapshots_known(Volume& volume) {
  if (volume.get_shared_chunks().is_known()) return {};
  return make_error(ErrorCode::kBusy, "the snapshots of volume {} have not been scanned yet", volume.get_id());
}

}  // namespace

Task<Result<>> scan_all_extents(const VolumeIndex& index, absl::FunctionRef<void(const Extent&)> visit) {
  size_t visited_count = 0;
  for (uint64_t cursor = 0; cursor < kBlockAddressLimit;) {
    bool needs_page = false;
    const bool is_done = index.visit_extents(
        {cursor, kBlockAddressLimit},
        [&](const Extent& extent) {
          needs_page = extent.kind == Extent::Kind::kUnknown;
          if (needs_page) return false;
          visit(extent);
          cursor = extent.blocks.end;
          return ++visited_count % kScannedExtentsPerStep != 0;
        },
        IndexAccess::kBackground);
    if (needs_page) {
      // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): a merge may replace the base during the load.
      const std::shared_ptr<IndexBase> base = index.get_base();
      const Result<> loaded = co_await index.load_pages(cursor, kScanPageCount, IndexAccess::kBackground);
      if (!loaded && base == index.get_base()) co_return loaded;
    } else if (!is_done) {
      co_await wait_for_next_step(index.get_base().get());
    }
  }
  co_return {};
}

Task<Result<>> scan_index(const VolumeIndex& index, absl::FunctionRef<void(const Extent&)> visit) {
  co_return co_await scan_all_extents(index, [&](const Extent& extent) {
    if (extent.kind == Extent::Kind::kStored) visit(extent);
  });
}

Task<Result<ChunkMap>> list_data_chunks(const VolumeIndex& index) {
  ChunkMap chunks;
  CO_RETURN_IF_ERROR(co_await scan_index(
      index, [&](const Extent& extent) { chunks.find_or_insert(extent.chunk.id.get_serial(), extent.chunk); }));
  co_return chunks;
}

Task<Result<std::vector<Chunk>>> list_index_chunks(wire::VolumeRoot root, std::shared_ptr<IndexBase> base) {
  std::vector<Chunk> chunks = list_root_chunks(root);
  if (base == nullptr || !root.base().is_segmented()) co_return chunks;
  CO_RETURN_IF_ERROR(co_await base->load_segments(IndexAccess::kBackground));
  for (size_t index = 0; index < base->get_segment_count(); ++index) {
    append_stream_chunks(base->get_segment(index).chunks(), chunks);
  }
  co_return chunks;
}

Task<Result<std::vector<Chunk>>> list_index_chunks(Volume& volume) {
  const VolumeState& state = volume.get_state();
  const auto is_current = [&](const std::shared_ptr<IndexBase>& base) {
    return base != nullptr &&
           base->get_description().SerializeAsString() == state.get_root().base().SerializeAsString();
  };
  while (true) {
    std::shared_ptr<IndexBase> base = state.get_index().get_base();
    // The root of a merge is applied, and its chunks are unpinned, a moment before the index gets the new base.
    if (!is_current(base)) base = open_base(volume, state.get_root().base(), make_read_error_handler(volume));
    Result<std::vector<Chunk>> chunks = co_await list_index_chunks(state.get_root(), base);
    if (chunks || is_current(base)) co_return chunks;
  }
}

Task<Result<std::vector<Chunk>>> list_chunks(Volume& volume) {
  CO_RETURN_IF_ERROR(check_snapshots_known(volume));
  CO_ASSIGN_OR_RETURN(ChunkMap referenced, co_await list_data_chunks(volume.get_state().get_index()));
  CO_ASSIGN_OR_RETURN(const std::vector<Chunk> index_chunks, co_await list_index_chunks(volume));
  const auto add_chunk = [&](const Chunk& chunk) { referenced.find_or_insert(chunk.id.get_serial(), chunk); };
  for (const Chunk& chunk : index_chunks) add_chunk(chunk);
  // The snapshots come last, because one that is taken during the scan keeps chunks that the scan may miss.
  CO_RETURN_IF_ERROR(check_snapshots_known(volume));
  co_await volume.get_shared_chunks().get_retained().get_entries().visit_gradually(
      [&](const RetainedChunks::Entry& entry) { add_chunk(entry.usage.chunk); });
  std::vector<Chunk> owned;
  owned.reserve(referenced.size());
  co_await referenced.visit_gradually([&](const Chunk& chunk) {
    if (chunk.id.volume == volume.get_id()) owned.push_back(chunk);
  });
  co_await referenced.free_memory();
  co_return owned;
}

}  // namespace strew
