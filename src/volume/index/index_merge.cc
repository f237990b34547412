#include "volume/index/index_merge.h"

#include <absl/container/flat_hash_map.h>

#include "journal/serialization.h"
#include "protocol/conversions.h"

namespace strew {
namespace {

constexpr size_t kExtentsPerStep = 4096;

// Turns ascending extents into the byte stream of a base.
class BaseBuilder {
 public:
  BaseBuilder(MergeSettings settings, BaseChunkWriter write_chunk)
      : settings_(settings), write_chunk_(std::move(write_chunk)) {}

  void add_extent(const Extent& extent) {
    if (extent.kind == Extent::Kind::kZeros) return;
    if (page_.size() == settings_.page_extents) end_page();
    append_extent(page_, extent);
    if (extent.kind != Extent::Kind::kStored) return;
    ChunkUsage& usage = find_usage(extent.chunk);
    if (usage.live_blocks == 0)
      result_.description.set_stored_blocks(result_.description.stored_blocks() + extent.chunk.block_count);
    usage.live_blocks += extent.blocks.get_count();
    result_.description.set_live_blocks(result_.description.live_blocks() + extent.blocks.get_count());
    // A full chunk that is wholly live needs no entry, and no later extent can refer to it.
    if (usage.live_blocks == extent.chunk.block_count && usage.live_blocks >= settings_.chunk_blocks) {
      usages_.erase(extent.chunk.id.get_serial());
    }
  }

  // For an extent of the old base that a change replaces.
  void drop_extent(const Extent& extent) {
    if (extent.kind == Extent::Kind::kStored) find_usage(extent.chunk);
  }

  // Writes the whole chunks of the stream so far, or all of it.
  Task<Result<>> write_chunks(bool is_final) {
    const uint64_t chunk_bytes = settings_.chunk_blocks * kBlockBytes;
    while (unwritten_.size() >= (is_final ? 1 : chunk_bytes)) {
      const size_t size_bytes = std::min<size_t>(unwritten_.size(), chunk_bytes);
      const Buffer data = Buffer::allocate_zeroed(round_up(size_bytes, kBlockBytes));
      std::copy_n(unwritten_.begin(), size_bytes, data.data());
      unwritten_.erase(0, size_bytes);
      CO_ASSIGN_OR_RETURN(const Chunk chunk, co_await write_chunk_(data));
      *result_.description.add_chunks() = to_wire(chunk);
    }
    co_return {};
  }

  Task<Result<MergedBase>> finish() {
    if (!page_.empty()) end_page();
    std::vector<ChunkUsage> usages;
    usages.reserve(usages_.size());
    for (const auto& [serial, usage] : usages_) usages.push_back(usage);
    std::ranges::sort(usages, {}, [](const ChunkUsage& usage) { return usage.chunk.id.get_serial(); });
    wire::ChunkTable table;
    for (const ChunkUsage& usage : usages) {
      if (usage.live_blocks == 0) {
        result_.unreferenced.push_back(usage.chunk.id);
        continue;
      }
      *table.add_chunks() = to_wire(usage.chunk);
      table.add_live_blocks(usage.live_blocks);
    }
    result_.description.set_directory_offset(size_bytes_);
    append_bytes(serialize_message(directory_));
    result_.description.set_table_offset(size_bytes_);
    append_bytes(serialize_message(table));
    result_.description.set_end_offset(size_bytes_);
    CO_RETURN_IF_ERROR(co_await write_chunks(true));
    co_return std::move(result_);
  }

 private:
  ChunkUsage& find_usage(const Chunk& chunk) {
    return usages_.try_emplace(chunk.id.get_serial(), ChunkUsage{chunk}).first->second;
  }

  void append_bytes(const Buffer& bytes) {
    unwritten_ += to_string_view(bytes.span());
    size_bytes_ += bytes.size();
  }

  void end_page() {
    const Buffer encoded = encode_extents(page_);
    const uint64_t first_block = directory_.page_sizes().empty() ? 0 : page_.front().blocks.first;
    directory_.add_first_block_deltas(first_block - last_page_block_);
    last_page_block_ = first_block;
    directory_.add_page_sizes(encoded.size());
    append_bytes(encoded);
    result_.description.set_extent_count(result_.description.extent_count() + page_.size());
    page_.clear();
  }

  MergeSettings settings_;
  BaseChunkWriter write_chunk_;
  MergedBase result_;
  std::vector<Extent> page_;
  uint64_t last_page_block_ = 0;
  wire::IndexDirectory directory_;
  absl::flat_hash_map<uint64_t, ChunkUsage> usages_;
  std::string unwritten_;
  uint64_t size_bytes_ = 0;
};

// Passes the base's extents of the range to the builder, as kept or as dropped.
Task<Result<>> read_base(IndexBase* base, BlockRange range, bool is_kept, BaseBuilder& builder, size_t& extent_count) {
  while (base != nullptr && range.first < range.end) {
    bool needs_page = false;
    const bool is_done = base->visit_extents(range, [&](const Extent& extent) {
      needs_page = extent.kind == Extent::Kind::kUnknown;
      if (needs_page) return false;
      is_kept ? builder.add_extent(extent) : builder.drop_extent(extent);
      range.first = extent.blocks.end;
      return ++extent_count % kExtentsPerStep != 0;
    });
    if (needs_page) {
      CO_RETURN_IF_ERROR(co_await base->load_pages(range.first, kScanPageCount));
    } else if (!is_done) {
      CO_RETURN_IF_ERROR(co_await builder.write_chunks(false));
      co_await yield_to_io();
    }
  }
  co_return {};
}

}  // namespace

Task<Result<MergedBase>> merge_index(IndexBase* base, std::vector<Extent> changes, MergeSettings settings,
                                     BaseChunkWriter write_chunk) {
  BaseBuilder builder(settings, std::move(write_chunk));
  size_t extent_count = 0;
  uint64_t cursor = 0;
  for (size_t index = 0; index < changes.size(); ++index) {
    const Extent& change = changes[index];
    CO_RETURN_IF_ERROR(co_await read_base(base, {cursor, change.blocks.first}, true, builder, extent_count));
    CO_RETURN_IF_ERROR(co_await read_base(base, change.blocks, false, builder, extent_count));
    builder.add_extent(change);
    cursor = change.blocks.end;
    if ((index + 1) % kExtentsPerStep != 0) continue;
    CO_RETURN_IF_ERROR(co_await builder.write_chunks(false));
    co_await yield_to_io();
  }
  CO_RETURN_IF_ERROR(co_await read_base(base, {cursor, kBlockAddressLimit}, true, builder, extent_count));
  co_return co_await builder.finish();
}

}  // namespace strew
