#include "volume/snapshot/snapshot_compaction.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "volume/gc/relocation.h"
#include "volume/index/checkpoint.h"
#include "volume/index/index_merge.h"
#include "volume/index/index_scan.h"
#include "volume/snapshot/snapshot_index.h"

namespace strew {
namespace {

constexpr size_t kMaxConcurrentChunks = 4;
constexpr Duration kRetryDelay = 250ms;

// A chunk's serial and an offset in it.
using ChunkPosition = std::pair<uint64_t, uint64_t>;

ChunkPosition get_start(const Extent& extent) { return {extent.chunk.id.get_serial(), extent.chunk_offset}; }
ChunkPosition get_end(const Extent& extent) {
  return {extent.chunk.id.get_serial(), extent.chunk_offset + extent.blocks.get_count()};
}

// Sorts by position, and cuts off what an earlier extent covers. A stored block has the same address in every index.
void remove_overlaps(std::vector<LiveExtent>& live) {
  std::ranges::stable_sort(live, {}, [](const LiveExtent& entry) { return get_start(entry.extent); });
  std::vector<LiveExtent> disjoint;
  ChunkPosition covered_end;
  for (const auto& [extent, data] : live) {
    if (get_end(extent) <= covered_end) continue;
    const uint64_t covered_count = get_start(extent) < covered_end ? covered_end.second - extent.chunk_offset : 0;
    disjoint.push_back({extent.slice({extent.blocks.first + covered_count, extent.blocks.end})});
    covered_end = get_end(extent);
  }
  live = std::move(disjoint);
}

class Compaction {
 public:
  Compaction(Volume& volume, const wire::SyncSnapshotsResponse& listing, bool can_use_reserve,
             std::vector<int> rewritten_indexes = {})
      : volume_(volume),
        listing_(listing),
        can_use_reserve_(can_use_reserve),
        rewritten_indexes_(std::move(rewritten_indexes)) {}

  Task<Result<>> run(const std::vector<ChunkUsage>& victims) {
    CO_ASSIGN_OR_RETURN(const std::vector<LiveExtent> live, co_await find_live_extents(victims));
    CO_RETURN_IF_ERROR(co_await copy_extents(live));
    wire::SyncSnapshotsRequest request;
    request.set_revision(listing_.revision());
    for (const int index : affected_indexes_) {
      wire::SyncSnapshotsRequest::Replacement& replacement = *request.add_replacements();
      replacement.set_index(index);
      CO_ASSIGN_OR_RETURN(*replacement.mutable_root(),
                          co_await rewrite_index(listing_.snapshots(index), must_rewrite(index)));
    }
    CO_RETURN_IF_ERROR(co_await replace_roots(request));
    co_return co_await relocate_volume_extents();
  }

 private:
  bool must_rewrite(int index) const { return std::ranges::binary_search(rewritten_indexes_, index); }

  Task<Result<std::vector<LiveExtent>>> find_live_extents(const std::vector<ChunkUsage>& victims) {
    absl::flat_hash_set<uint64_t> serials;
    for (const ChunkUsage& victim : victims) serials.insert(victim.chunk.id.get_serial());
    std::vector<LiveExtent> live;
    for (int index = 0; index < listing_.snapshots_size(); ++index) {
      if (listing_.snapshots(index).is_cloned()) continue;
      const size_t old_count = live.size();
      VolumeIndex snapshot_index;
      CO_RETURN_IF_ERROR(
          co_await scan_snapshot(volume_, listing_.snapshots(index), snapshot_index, [&](const Extent& extent) {
            if (serials.contains(extent.chunk.id.get_serial())) live.push_back({extent});
          }));
      if (live.size() > old_count || must_rewrite(index)) affected_indexes_.push_back(index);
      remove_overlaps(live);
    }
    co_return live;
  }

  Task<Result<>> copy_extents(const std::vector<LiveExtent>& live) {
    std::vector<std::vector<LiveExtent>> groups = split_into_groups(live, volume_.get_context().settings.chunk_blocks);
    Result<> result;
    TaskScope copies(volume_.get_runtime());
    for (size_t index = 0; index < groups.size() && result; ++index) {
      copies.spawn([&, index]() -> Task<> {
        if (Result<> copied = co_await copy_to_chunk(std::move(groups[index])); !copied) result = std::move(copied);
      });
      co_await copies.join(kMaxConcurrentChunks - 1);
    }
    co_await copies.join();
    co_return result;
  }

  Task<Result<>> copy_to_chunk(std::vector<LiveExtent> group) {
    if (!can_use_reserve_)
      CO_RETURN_IF_ERROR(volume_.get_context().services.chunks.check_writable(wire::TRAFFIC_CLIENT));
    co_await read_live_extents(volume_, group);
    BufferChain data;
    for (const LiveExtent& live : group) {
      if (live.data.empty()) {
        co_return make_error(ErrorCode::kUnavailable, "chunk {} is unreadable", live.extent.chunk.id.get_serial());
      }
      data.insert(data.end(), live.data.begin(), live.data.end());
    }
    CO_ASSIGN_OR_RETURN(UncommittedChunk written, co_await volume_.write_chunk(std::move(data), wire::TRAFFIC_GC));
    volume_.get_shared_chunks().retain_chunk(written.chunk, false);
    volume_.get_runtime().count_event("snapshot.blocks_compacted", written.chunk.block_count);
    pins_[written.chunk.id.get_serial()] = std::move(written.pin);
    uint32_t chunk_offset = 0;
    for (const LiveExtent& live : group) {
      moves_[get_end(live.extent)] = {live.extent,
                                      {live.extent.blocks, Extent::Kind::kStored, written.chunk, chunk_offset}};
      chunk_offset += live.extent.blocks.get_count();
    }
    co_return {};
  }

  // Visits the parts of a stored extent that have been copied, in ascending order.
  void visit_moves(const Extent& extent, absl::FunctionRef<void(const Relocation&)> visit) const {
    for (auto next = moves_.upper_bound(get_start(extent));
         next != moves_.end() && get_start(next->second.source) < get_end(extent); ++next) {
      const auto& [source, target] = next->second;
      const BlockRange blocks{std::max(source.blocks.first, extent.blocks.first),
                              std::min(source.blocks.end, extent.blocks.end)};
      if (blocks.first >= blocks.end || source.slice(blocks) != extent.slice(blocks)) continue;
      visit({source.slice(blocks), target.slice(blocks)});
    }
  }

  // Returns the encoded root of an index with the same content that refers to the copies.
  Task<Result<std::string>> rewrite_index(const wire::SnapshotRoot& snapshot, bool must_rewrite_all) {
    VolumeIndex index;
    std::vector<Extent> targets;
    CO_ASSIGN_OR_RETURN(wire::VolumeRoot root,
                        co_await scan_snapshot(volume_, snapshot, index, [&](const Extent& extent) {
                          visit_moves(extent, [&](const Relocation& move) { append_extent(targets, move.target); });
                        }));
    index.assign(targets);
    CO_ASSIGN_OR_RETURN(
        MergedBase merged,
        co_await merge_index(index.get_base().get(), std::bind_front(&ExtentMap::visit_extents, &index.get_overlay()),
                             volume_.get_context().settings, std::bind_front(&Compaction::write_base_chunk, this),
                             must_rewrite_all));
    root.clear_runs();
    *root.mutable_base() = std::move(merged.description);
    co_return std::string(to_string_view(encode_root(std::move(root)).span()));
  }

  Task<Result<Chunk>> write_base_chunk(BufferChain data) {
    CO_ASSIGN_OR_RETURN(const UncommittedChunk written,
                        co_await volume_.write_chunk(std::move(data), wire::TRAFFIC_GC));
    volume_.get_shared_chunks().retain_chunk(written.chunk, true);
    co_return written.chunk;
  }

  // Any reply ends the request's revision, so no earlier attempt can take effect after it.
  Task<Result<>> replace_roots(const wire::SyncSnapshotsRequest& request) {
    Result<wire::SyncSnapshotsResponse> reply = co_await sync_snapshots(volume_, request);
    while (!reply && volume_.get_phase() != Volume::Phase::kClosed) {
      volume_.get_runtime().count_event("snapshot.replacement_retried");
      co_await sleep_for(kRetryDelay);
      reply = co_await sync_snapshots(volume_, request);
    }
    CO_RETURN_IF_ERROR(reply);
    for (const wire::SnapshotRoot& snapshot : reply->snapshots()) {
      const auto& replacements = request.replacements();
      if (std::ranges::count(replacements, snapshot.root(), &wire::SyncSnapshotsRequest::Replacement::root) > 0) {
        co_return {};
      }
    }
    volume_.get_runtime().count_event("snapshot.replacement_refused");
    co_return make_error(ErrorCode::kConflict, "the snapshots of volume {} have changed", volume_.get_id());
  }

  // If this does not happen, the volume keeps the old chunks, which then hold a second copy of some blocks.
  Task<Result<>> relocate_volume_extents() {
    const Semaphore::Permit lock = co_await volume_.get_base_lock().acquire();
    std::map<uint64_t, std::vector<Relocation>> moves_by_target;
    CO_RETURN_IF_ERROR(co_await scan_index(volume_, [&](const Extent& extent) {
      visit_moves(extent,
                  [&](const Relocation& move) { moves_by_target[move.target.chunk.id.get_serial()].push_back(move); });
    }));
    for (const auto& [serial, moves] : moves_by_target) {
      CO_ASSIGN_OR_RETURN(const bool is_referenced, co_await commit_relocations(volume_, moves, pins_.at(serial)));
      if (is_referenced) volume_.get_runtime().count_event("snapshot.volume_relocated");
    }
    co_return {};
  }

  Volume& volume_;
  const wire::SyncSnapshotsResponse& listing_;
  bool can_use_reserve_;
  std::vector<int> rewritten_indexes_;
  std::vector<int> affected_indexes_;                     // Of the snapshots that refer to a victim.
  absl::btree_map<ChunkPosition, Relocation> moves_;      // By the end of the source.
  std::map<uint64_t, std::shared_ptr<const void>> pins_;  // By serial.
};

}  // namespace

Task<Result<>> compact_snapshots(Volume& volume, const wire::SyncSnapshotsResponse& listing,
                                 const std::vector<ChunkUsage>& victims) {
  co_return co_await Compaction(volume, listing, /*can_use_reserve=*/true).run(victims);
}

Task<Result<>> copy_inherited_chunks(Volume& volume, const wire::SyncSnapshotsResponse& listing,
                                     const std::vector<ChunkUsage>& victims, std::vector<int> rewritten_indexes) {
  co_return co_await Compaction(volume, listing, /*can_use_reserve=*/false, std::move(rewritten_indexes)).run(victims);
}

}  // namespace strew
