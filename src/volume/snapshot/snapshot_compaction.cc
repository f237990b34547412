#include "volume/snapshot/snapshot_compaction.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <deque>
#include <set>

#include "volume/gc/relocation.h"
#include "volume/gc/victim_scan.h"
#include "volume/index/checkpoint.h"
#include "volume/index/index_merge.h"
#include "volume/index/index_runs.h"
#include "volume/index/index_scan.h"
#include "volume/index/volume_loader.h"
#include "volume/snapshot/snapshot_index.h"

namespace strew {
namespace {

constexpr size_t kMaxConcurrentChunks = 4;
constexpr Duration kCompactionRetryDelay = 250ms;
constexpr size_t kMaxRefusalCount = 240;
constexpr Duration kDeletionTimeout = 30s;
constexpr size_t kAssignedExtentsPerStep = 1024;

using Reference = ScannedVictim::Reference;

uint64_t get_end_offset(const Reference& reference) { return reference.chunk_offset + reference.block_count; }

// Sorts by offset, and cuts off what an earlier reference covers. A stored block has the same address in every index.
void remove_overlaps(std::vector<Reference>& references) {
  std::ranges::sort(references, {}, [](const Reference& reference) -> uint64_t { return reference.chunk_offset; });
  size_t disjoint_count = 0;
  uint64_t covered_end = 0;
  for (const Reference reference : references) {
    if (get_end_offset(reference) <= covered_end) continue;
    const uint64_t offset = std::max<uint64_t>(reference.chunk_offset, covered_end);
    covered_end = get_end_offset(reference);
    references[disjoint_count++] = {reference.first_block + offset - reference.chunk_offset, covered_end - offset,
                                    offset};
  }
  references.resize(disjoint_count);
}

// Where some blocks of a victim go.
struct Move {
  Reference source;
  uint32_t target_index;  // Into Compaction::targets_.
  uint32_t target_offset;
};

struct CompactedVictim : ScannedVictim {
  std::vector<Move> moves;  // By source offset.
};

class Compaction {
 public:
  Compaction(Volume& volume, wire::SyncSnapshotsResponse listing, IndexDeleter delete_indexes)
      : volume_(volume),
        listing_(std::move(listing)),
        can_use_reserve_(true),
        delete_indexes_(std::move(delete_indexes)) {}
  Compaction(Volume& volume, wire::SyncSnapshotsResponse listing, std::vector<int> rewritten_indexes,
             UnreadableOffsets unreadable_offsets)
      : volume_(volume),
        listing_(std::move(listing)),
        can_use_reserve_(false),
        rewritten_indexes_(std::move(rewritten_indexes)),
        unreadable_offsets_(std::move(unreadable_offsets)) {}

  Task<Result<>> run(const std::vector<ChunkUsage>& victims) {
    CO_RETURN_IF_ERROR(co_await find_references(victims));
    CO_RETURN_IF_ERROR(co_await copy_victims());
    // Once some snapshots refer to the copies, giving up would leave the blocks stored twice. So later steps go on with
    // whichever snapshots exist by then.
    size_t refusal_count = 0;
    for (bool is_first_step = true;; is_first_step = false) {
      wire::SyncSnapshotsRequest request;
      CO_ASSIGN_OR_RETURN(const bool is_complete, co_await add_replacements(request));
      if (!is_first_step && request.replacements().empty()) break;
      CO_ASSIGN_OR_RETURN(const bool is_applied, co_await replace_roots(std::move(request)));
      if (!is_applied && (is_first_step || ++refusal_count > kMaxRefusalCount)) {
        co_return make_error(ErrorCode::kConflict, "the snapshots of volume {} have changed", volume_.get_id());
      }
      if (is_first_step && is_complete) break;
      if (!is_applied) co_await sleep_for(kCompactionRetryDelay);
      if (!is_complete && is_applied) co_await delete_replaced_indexes();
    }
    co_return co_await relocate_volume_extents();
  }

 private:
  bool must_rewrite(int index) const { return std::ranges::binary_search(rewritten_indexes_, index); }

  Task<Result<>> find_references(std::vector<ChunkUsage> victims) {
    std::ranges::sort(victims, {}, [](const ChunkUsage& victim) { return victim.chunk.id.get_serial(); });
    for (const ChunkUsage& victim : victims) {
      victim_indexes_[victim.chunk.id.get_serial()] = victims_.size();
      victims_.push_back({{victim.chunk}});
    }
    for (int index = 0; index < listing_.snapshots_size(); ++index) {
      if (listing_.snapshots(index).is_cloned()) continue;
      bool is_affected = must_rewrite(index);
      VolumeIndex snapshot_index;
      const auto add_reference = [&](const Extent& extent) {
        const auto entry = victim_indexes_.find(extent.chunk.id.get_serial());
        if (entry == victim_indexes_.end()) return;
        victims_[entry->second].add_reference(extent, victims[entry->second].live_blocks);
        is_affected = true;
      };
      CO_RETURN_IF_ERROR(co_await scan_snapshot(volume_, listing_.snapshots(index), snapshot_index, add_reference));
      co_await snapshot_index.replace_base(nullptr).free_memory();
      if (!is_affected) final_roots_.insert(listing_.snapshots(index).root());
      for (CompactedVictim& victim : victims_) {
        co_await volume_.wait_for_step(victim.references.size());
        remove_overlaps(victim.references);
      }
    }
    co_return {};
  }

  void remove_unreadable_references(CompactedVictim& victim) const {
    const auto unreadable = unreadable_offsets_.find(victim.chunk.id.get_serial());
    if (unreadable == unreadable_offsets_.end()) return;
    for (const Reference reference : std::exchange(victim.references, {})) {
      unreadable->second.visit_gaps({reference.chunk_offset, get_end_offset(reference)}, [&](BlockRange gap) {
        victim.references.push_back(
            {reference.first_block + gap.first - reference.chunk_offset, gap.get_count(), gap.first});
      });
    }
  }

  // Fills one chunk after another with the victims' blocks, the oldest victim first.
  Task<Result<>> copy_victims() {
    const uint32_t chunk_blocks = volume_.get_context().settings.chunk_blocks;
    std::vector<LiveExtent> group;
    uint32_t group_blocks = 0;
    Result<> result;
    TaskScope copies(volume_.get_runtime());
    const auto copy_group = [&]() -> Task<> {
      group_blocks = 0;
      Result<> copied = co_await copy_to_chunk(std::exchange(group, {}), targets_.emplace_back());
      if (!copied) result = std::move(copied);
    };
    for (CompactedVictim& victim : victims_) {
      remove_unreadable_references(victim);
      for (Reference rest : std::exchange(victim.references, {})) {
        while (rest.block_count > 0 && result) {
          const uint64_t count = std::min<uint64_t>(rest.block_count, chunk_blocks - group_blocks);
          const Reference part{rest.first_block, count, rest.chunk_offset};
          rest = {rest.first_block + count, rest.block_count - count, rest.chunk_offset + count};
          victim.moves.push_back({part, static_cast<uint32_t>(targets_.size()), group_blocks});
          group.push_back({victim.make_extent(part)});
          group_blocks += count;
          if (group_blocks < chunk_blocks) continue;
          co_await copies.join(kMaxConcurrentChunks - 1);
          co_await volume_.wait_for_step(group.size());
          copies.spawn(copy_group);
        }
      }
    }
    if (!group.empty() && result) copies.spawn(copy_group);
    co_await copies.join();
    co_return result;
  }

  Task<Result<>> copy_to_chunk(std::vector<LiveExtent> group, UncommittedChunk& target) {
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
    CO_ASSIGN_OR_RETURN(target, co_await volume_.write_chunk(std::move(data), wire::TRAFFIC_GC));
    volume_.get_shared_chunks().retain_chunk(target.chunk, false);
    volume_.get_runtime().count_event("snapshot.blocks_compacted", target.chunk.block_count);
    co_return {};
  }

  // Visits the parts of a stored extent that have been copied, in ascending order, each with its index in targets_.
  void visit_moves(const Extent& extent, absl::FunctionRef<void(const Relocation&, size_t)> visit) const {
    const auto entry = victim_indexes_.find(extent.chunk.id.get_serial());
    if (entry == victim_indexes_.end()) return;
    const CompactedVictim& victim = victims_[entry->second];
    const uint64_t end_offset = extent.chunk_offset + extent.blocks.get_count();
    auto next = std::ranges::upper_bound(victim.moves, extent.chunk_offset, {},
                                         [](const Move& move) { return get_end_offset(move.source); });
    for (; next != victim.moves.end() && next->source.chunk_offset < end_offset; ++next) {
      const Extent source = victim.make_extent(next->source);
      const Extent target{source.blocks, Extent::Kind::kStored, targets_[next->target_index].chunk,
                          next->target_offset};
      const BlockRange blocks{std::max(source.blocks.first, extent.blocks.first),
                              std::min(source.blocks.end, extent.blocks.end)};
      if (blocks.first >= blocks.end || source.slice(blocks) != extent.slice(blocks)) continue;
      visit({source.slice(blocks), target.slice(blocks)}, next->target_index);
    }
  }

  // Loads the root's index, and points it at the copies in its overlay. Returns whether that has changed anything.
  Task<Result<bool>> load_with_moves(const wire::VolumeRoot& root, VolumeIndex& index) {
    CO_RETURN_IF_ERROR(co_await load_index(volume_, root, index, make_read_error_handler(volume_)));
    std::deque<Extent> targets;
    CO_RETURN_IF_ERROR(co_await scan_index(index, [&](const Extent& extent) {
      // All readable blocks of a victim have moves, which replace this.
      if (unreadable_offsets_.contains(extent.chunk.id.get_serial())) {
        targets.push_back({extent.blocks, Extent::Kind::kLost});
      }
      visit_moves(extent, [&](const Relocation& move, size_t) { targets.push_back(move.target); });
    }));
    const bool is_changed = !targets.empty();
    for (; !targets.empty(); targets.pop_front()) {
      if (targets.size() % kAssignedExtentsPerStep == 0) co_await volume_.wait_for_step(kAssignedExtentsPerStep);
      index.assign({&targets.front(), 1});
    }
    co_return is_changed;
  }

  // Gives the root one base with the same content that refers to the copies, unless it refers to no victim.
  Task<Result<>> merge_moves(wire::VolumeRoot& root, bool must_rewrite_all) {
    // Without runs, the changes of a segment follow from its content alone.
    SegmentReplacements* replacements = root.runs().empty() ? &segment_replacements_ : nullptr;
    VolumeIndex index;
    CO_ASSIGN_OR_RETURN(const bool is_changed, co_await load_with_moves(root, index));
    if (is_changed || must_rewrite_all) {
      CO_ASSIGN_OR_RETURN(
          MergedBase merged,
          co_await merge_index(index.get_base().get(), std::bind_front(&ExtentMap::visit_extents, &index.get_overlay()),
                               volume_.get_context().settings, std::bind_front(&Compaction::write_base_chunk, this),
                               must_rewrite_all, replacements));
      root.clear_runs();
      root.clear_split_end_serial();
      *root.mutable_base() = std::move(merged.description);
    }
    co_await index.replace_base(nullptr).free_memory();
    co_return {};
  }

  // layer has a base or one run. All snapshots that share it get the same result.
  Task<Result<wire::VolumeRoot>> rewrite_layer(wire::VolumeRoot layer) {
    const std::string key = layer.SerializeAsString();
    if (const auto entry = rewritten_layers_.find(key); entry != rewritten_layers_.end()) co_return entry->second;
    if (layer.runs().empty()) {
      CO_RETURN_IF_ERROR(co_await merge_moves(layer, false));
      co_return rewritten_layers_[key] = layer;
    }
    VolumeIndex index;
    CO_ASSIGN_OR_RETURN(const bool is_changed, co_await load_with_moves(layer, index));
    if (is_changed) {
      layer.clear_runs();
      BlockSet blocks;
      blocks.add(kAllBlocks);
      CO_RETURN_IF_ERROR(co_await write_runs(index.get_overlay(), blocks, volume_.get_context().settings.chunk_blocks,
                                             std::bind_front(&Compaction::write_base_chunk, this), layer));
    }
    co_return rewritten_layers_[key] = layer;
  }

  // As merge_moves, but the base and the runs stay separate, so that snapshots go on sharing them.
  Task<Result<>> rewrite_layers(wire::VolumeRoot& root) {
    wire::VolumeRoot layer;
    *layer.mutable_base() = root.base();
    CO_ASSIGN_OR_RETURN(wire::VolumeRoot rewritten, co_await rewrite_layer(layer));
    for (const wire::VolumeRoot::Run& run : root.runs()) {
      layer.Clear();
      *layer.add_runs() = run;
      CO_ASSIGN_OR_RETURN(layer, co_await rewrite_layer(layer));
      rewritten.mutable_runs()->MergeFrom(layer.runs());
    }
    *root.mutable_base() = rewritten.base();
    *root.mutable_runs() = rewritten.runs();
    if (root.runs().empty() || root.base().chunks().empty()) co_return {};
    // A target holds the blocks of several victims, whichever layers they were in.
    for (const UncommittedChunk& target : targets_) {
      root.set_split_end_serial(std::max(root.split_end_serial(), target.chunk.id.get_serial() + 1));
    }
    co_return {};
  }

  Task<Result<Chunk>> write_base_chunk(BufferChain data) {
    Result<UncommittedChunk> written = co_await volume_.write_chunk(data, wire::TRAFFIC_GC);
    while (has_error(written, ErrorCode::kNoSpace) && volume_.get_runtime().now() < deletion_deadline_) {
      co_await sleep_for(kCompactionRetryDelay);
      written = co_await volume_.write_chunk(data, wire::TRAFFIC_GC);
    }
    CO_RETURN_IF_ERROR(written);
    volume_.get_shared_chunks().retain_chunk(written->chunk, true);
    index_chunks_.push_back(written->chunk);
    uncommitted_index_blocks_ += written->chunk.block_count;
    co_return written->chunk;
  }

  // On a full cluster, the new indexes may take as much of the reserve as the copied blocks do.
  bool needs_intermediate_commit() const {
    VolumeContext& context = volume_.get_context();
    return delete_indexes_ != nullptr && !targets_.empty() &&
           uncommitted_index_blocks_ >= targets_.size() * context.settings.chunk_blocks &&
           has_error(context.services.chunks.check_writable(wire::TRAFFIC_CLIENT), ErrorCode::kNoSpace);
  }

  // Returns false if it has left snapshots for a later step.
  Task<Result<bool>> add_replacements(wire::SyncSnapshotsRequest& request) {
    for (int index = 0; index < listing_.snapshots_size(); ++index) {
      const wire::SnapshotRoot& snapshot = listing_.snapshots(index);
      if (snapshot.is_cloned() || (final_roots_.contains(snapshot.root()) && !must_rewrite(index))) continue;
      // The indexes of a refused step take space already, so its repeat must commit all of them.
      const bool is_rewritten = rewritten_roots_.contains(snapshot.root());
      if (!is_rewritten && !request.replacements().empty() && needs_intermediate_commit()) co_return false;
      rewritten_roots_.insert(snapshot.root());
      CO_ASSIGN_OR_RETURN(wire::VolumeRoot root, decode_root(to_bytes(snapshot.root())));
      // After a flatten or a loss, not even an extent that a run hides may refer to a victim.
      CO_RETURN_IF_ERROR(co_await (can_use_reserve_ ? rewrite_layers(root) : merge_moves(root, must_rewrite(index))));
      wire::SyncSnapshotsRequest::Replacement& replacement = *request.add_replacements();
      replacement.set_index(index);
      replacement.set_root(std::string(to_string_view(encode_root(std::move(root)).span())));
    }
    co_return true;
  }

  // The pins of the targets keep them, and the newer index chunks, from being deleted meanwhile.
  Task<> delete_replaced_indexes() {
    co_await delete_indexes_();
    for (const UncommittedChunk& target : targets_) volume_.get_shared_chunks().retain_chunk(target.chunk, false);
    for (const Chunk& chunk : index_chunks_) volume_.get_shared_chunks().retain_chunk(chunk, true);
    uncommitted_index_blocks_ = 0;
    deletion_deadline_ = volume_.get_runtime().now() + kDeletionTimeout;
    volume_.get_runtime().count_event("snapshot.compaction_step_committed");
  }

  // Any reply ends the request's revision, so no earlier attempt can take effect after it.
  // Returns whether a snapshot has one of the new roots.
  Task<Result<bool>> replace_roots(wire::SyncSnapshotsRequest request) {
    request.set_revision(listing_.revision());
    CO_ASSIGN_OR_RETURN(listing_, co_await replace_snapshot_roots(volume_, request));
    bool is_applied = false;
    for (const auto& replacement : request.replacements()) {
      final_roots_.insert(replacement.root());
      is_applied =
          is_applied || std::ranges::count(listing_.snapshots(), replacement.root(), &wire::SnapshotRoot::root) > 0;
    }
    if (!is_applied) volume_.get_runtime().count_event("snapshot.replacement_refused");
    co_return is_applied;
  }

  // If this does not happen, the volume keeps the old chunks, which then hold a second copy of some blocks.
  Task<Result<>> relocate_volume_extents() {
    const Semaphore::Permit lock = co_await volume_.lock_base();
    std::vector<std::deque<Relocation>> moves_by_target(targets_.size());
    CO_RETURN_IF_ERROR(co_await scan_index(volume_, [&](const Extent& extent) {
      visit_moves(extent, [&](const Relocation& move, size_t index) { moves_by_target[index].push_back(move); });
    }));
    for (size_t index = 0; index < targets_.size(); ++index) {
      const std::vector moves(moves_by_target[index].begin(), moves_by_target[index].end());
      moves_by_target[index].clear();
      CO_ASSIGN_OR_RETURN(const bool is_referenced, co_await commit_relocations(volume_, moves, targets_[index].pin));
      if (is_referenced) volume_.get_runtime().count_event("snapshot.volume_relocated");
    }
    co_return {};
  }

  Volume& volume_;
  wire::SyncSnapshotsResponse listing_;
  bool can_use_reserve_;
  IndexDeleter delete_indexes_;
  SegmentReplacements segment_replacements_;
  std::map<std::string, wire::VolumeRoot> rewritten_layers_;
  uint64_t uncommitted_index_blocks_ = 0;
  TimePoint deletion_deadline_ = TimePoint::min();  // Until then, the last step may still free space.
  std::vector<int> rewritten_indexes_;
  UnreadableOffsets unreadable_offsets_;
  std::set<std::string> final_roots_;      // Those that need no replacement.
  std::set<std::string> rewritten_roots_;  // Those whose replacement has been written.
  std::vector<Chunk> index_chunks_;
  std::vector<CompactedVictim> victims_;
  absl::flat_hash_map<uint64_t, size_t> victim_indexes_;  // By serial.
  std::deque<UncommittedChunk> targets_;
};

}  // namespace

Task<Result<>> compact_snapshots(Volume& volume, const wire::SyncSnapshotsResponse& listing,
                                 const std::vector<ChunkUsage>& victims, IndexDeleter delete_indexes) {
  co_return co_await Compaction(volume, listing, std::move(delete_indexes)).run(victims);
}

Task<Result<>> copy_snapshot_chunks(Volume& volume, const wire::SyncSnapshotsResponse& listing,
                                    const std::vector<ChunkUsage>& victims, std::vector<int> rewritten_indexes,
                                    UnreadableOffsets unreadable_offsets) {
  Compaction compaction(volume, listing, std::move(rewritten_indexes), std::move(unreadable_offsets));
  co_return co_await compaction.run(victims);
}

}  // namespace strew
