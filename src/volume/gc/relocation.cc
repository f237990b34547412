#include "volume/gc/relocation.h"

#include <algorithm>

#include "chunk/read/bisecting_read.h"
#include "volume/extent_group.h"

namespace strew {
namespace {

constexpr size_t kMaxConcurrentReads = 16;

// Gives each extent its part of blocks, without copying.
void distribute_blocks(std::span<LiveExtent> group, BufferChain blocks) {
  auto piece = blocks.begin();
  for (LiveExtent& live : group) {
    live.data.clear();
    for (size_t missing_bytes = live.extent.blocks.get_count() * kBlockBytes; missing_bytes > 0;) {
      if (piece->size() <= missing_bytes) {
        live.data.push_back(std::move(*piece++));
      } else {
        live.data.push_back(piece->slice(0, missing_bytes));
        *piece = piece->slice(missing_bytes, piece->size() - missing_bytes);
      }
      missing_bytes -= live.data.back().size();
    }
  }
}

// The next audit lists a loss that this finds, even if no client reads these blocks.
Task<> read_group(Volume& volume, std::span<LiveExtent> group) {
  ChunkStore& store = volume.get_context().services.chunks;
  const Chunk chunk = group.front().extent.chunk;
  std::vector<BlockRun> runs;
  runs.reserve(group.size());
  for (const LiveExtent& live : group) runs.emplace_back(live.extent.chunk_offset, live.extent.blocks.get_count());
  Result<BufferChain> blocks = co_await store.read_runs_for_gc(chunk, runs);
  if (blocks) co_return distribute_blocks(group, std::move(*blocks));
  if (!is_chunk_loss(blocks.error()) && blocks.error().code != ErrorCode::kIo) {
    volume.get_loss().handle_read_error(chunk.id, blocks.error());
    co_return;
  }
  // Some extents may be readable by themselves.
  for (size_t index = 0; index < group.size(); ++index) {
    blocks =
        co_await read_with_bisection(store, chunk, runs[index].first_block, runs[index].block_count, wire::TRAFFIC_GC);
    if (blocks) {
      group[index].data = std::move(*blocks);
      continue;
    }
    volume.get_loss().handle_read_error(chunk.id, blocks.error());
    if (!is_chunk_loss(blocks.error())) co_return;
  }
}

}  // namespace

Task<> read_live_extents(Volume& volume, std::span<LiveExtent> live) {
  TaskScope reads(volume.get_runtime());
  for (const std::span<LiveExtent> group : group_adjacent_parts(live, kMaxChunkBlocks)) {
    co_await reads.join(kMaxConcurrentReads - 1);
    reads.spawn(read_group(volume, group));
  }
  co_await reads.join();
}

std::vector<std::vector<LiveExtent>> split_into_groups(std::vector<LiveExtent> live, uint64_t group_blocks) {
  std::vector<std::vector<LiveExtent>> groups;
  uint64_t free_blocks = 0;
  for (auto& [extent, data] : live) {
    for (uint64_t done = 0; done < extent.blocks.get_count();) {
      if (free_blocks == 0) {
        groups.emplace_back();
        free_blocks = group_blocks;
      }
      const uint64_t count = std::min(free_blocks, extent.blocks.get_count() - done);
      const uint64_t first = extent.blocks.first + done;
      LiveExtent& part = groups.back().emplace_back(extent.slice({first, first + count}));
      if (count == extent.blocks.get_count()) {
        part.data.swap(data);
      } else if (!data.empty()) {
        part.data = slice_chain(data, done * kBlockBytes, count * kBlockBytes);
      }
      done += count;
      free_blocks -= count;
    }
  }
  return groups;
}

bool append_unchanged_parts(Volume& volume, const Extent& source, const Extent& target, const BlockSet& pending,
                            std::vector<Extent>& extents) {
  bool has_changed = false;
  // With the same base, a block that is not in the overlay has not changed.
  volume.get_state().get_index().get_overlay().visit_extents(source.blocks, [&](const Extent& current) {
    if (current.kind == Extent::Kind::kUnknown || current == source.slice(current.blocks)) {
      pending.visit_gaps(current.blocks, [&](BlockRange gap) { append_extent(extents, target.slice(gap)); });
    } else {
      has_changed = true;
    }
    return true;
  });
  return has_changed;
}

Task<Result<bool>> commit_relocations(Volume& volume, std::span<const Relocation> relocations,
                                      std::shared_ptr<const void> pin) {
  co_await volume.wait_for_commit_step(relocations.size());
  // A handoff needs an index that no longer changes.
  if (volume.get_phase() != Volume::Phase::kServing) co_return false;
  STREW_CHECK(volume.is_base_locked());
  const auto relocate_unchanged_blocks = [&](const BlockSet& pending) -> std::vector<Record> {
    std::vector<Extent> extents;
    extents.reserve(relocations.size());
    for (const auto& [source, target] : relocations) {
      if (append_unchanged_parts(volume, source, target, pending, extents)) {
        volume.get_runtime().count_event("gc.overwritten_extent_skipped");
      }
    }
    if (extents.empty()) return {};
    return {make_extent_record(RecordType::kRelocation, extents)};
  };
  co_return co_await volume.commit_rewrite(VolumeLayer::kIndex, relocate_unchanged_blocks, std::move(pin));
}

Task<Result<>> copy_to_own_chunk(Volume& volume, std::vector<LiveExtent> group) {
  // It frees nothing, so it must not use the reserve of GC.
  CO_RETURN_IF_ERROR(volume.get_context().services.chunks.check_writable(wire::TRAFFIC_CLIENT));
  std::ranges::sort(group, {}, [](const LiveExtent& live) {
    return std::pair(live.extent.chunk.id.get_serial(), live.extent.chunk_offset);
  });
  co_await read_live_extents(volume, group);
  std::ranges::sort(group, {}, [](const LiveExtent& live) { return live.extent.blocks.first; });
  BufferChain data;
  for (const LiveExtent& live : group) {
    if (live.data.empty()) {
      co_return make_error(ErrorCode::kUnavailable, "block {} of volume {} is unreadable", live.extent.blocks.first,
                           volume.get_id());
    }
    data.insert(data.end(), live.data.begin(), live.data.end());
  }
  CO_ASSIGN_OR_RETURN(UncommittedChunk written, co_await volume.write_chunk(std::move(data), wire::TRAFFIC_GC));
  std::vector<Relocation> relocations;
  uint32_t chunk_offset = 0;
  for (const LiveExtent& live : group) {
    relocations.push_back({live.extent, {live.extent.blocks, Extent::Kind::kStored, written.chunk, chunk_offset}});
    chunk_offset += live.extent.blocks.get_count();
  }
  CO_ASSIGN_OR_RETURN(const bool is_referenced,
                      co_await commit_relocations(volume, relocations, std::move(written.pin)));
  if (!is_referenced) volume.abandon_chunk(written.chunk);
  co_return {};
}

}  // namespace strew
