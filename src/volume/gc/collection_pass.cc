#include "volume/gc/collection_pass.h"

#include <algorithm>

#include "volume/gc/victim_selection.h"

namespace strew {
namespace {

bool is_full_for(Volume& volume, wire::TrafficClass traffic_class) {
  return has_error(volume.get_context().services.chunks.check_writable(traffic_class), ErrorCode::kNoSpace);
}

// The chunks that a step reads or writes at once. Unless GC is behind, a large step delays clients like a small one.
uint64_t get_burst_chunks(Volume& volume) {
  if (volume.has_base_lock_waiters()) return CollectionPass::kMaxChunksPerStep;
  const VolumeContext& context = volume.get_context();
  const double backlog_chunks = std::max(context.pacer.get_backlog_blocks(), 0.0) / context.settings.chunk_blocks;
  return CollectionPass::kMinChunksPerStep + static_cast<uint64_t>(backlog_chunks);
}

Task<> read_in_bursts(Volume& volume, std::span<LiveExtent> live) {
  while (!live.empty() && volume.get_phase() == Volume::Phase::kServing) {
    const uint64_t max_blocks = get_burst_chunks(volume) * volume.get_context().settings.chunk_blocks;
    size_t count = 0;
    for (uint64_t block_count = 0; count < live.size() && block_count < max_blocks; ++count) {
      block_count += live[count].extent.blocks.get_count();
    }
    co_await volume.wait_for_step(count / 2);
    co_await read_live_extents(volume, live.first(count));
    live = live.subspan(count);
  }
}

// Returns the extents that have data, by address. Sorting them in place would hold the event loop for a millisecond.
Task<std::vector<LiveExtent>> sort_readable_extents(Volume& volume, std::vector<LiveExtent> live) {
  constexpr uint64_t kIndexLimit = CollectionPass::kMaxChunksPerStep * kMaxChunkBlocks;
  static_assert(kBlockAddressLimit <= UINT64_MAX / kIndexLimit);
  STREW_CHECK(live.size() <= kIndexLimit);
  co_await volume.wait_for_step(live.size() / 4);
  std::vector<uint64_t> keys;
  keys.reserve(live.size());
  for (size_t index = 0; index < live.size(); ++index) {
    if (!live[index].data.empty()) keys.push_back(live[index].extent.blocks.first * kIndexLimit + index);
  }
  std::ranges::sort(keys);
  co_await volume.wait_for_step(live.size() / 4);
  std::vector<LiveExtent> sorted;
  sorted.reserve(keys.size());
  for (const uint64_t key : keys) sorted.push_back(std::move(live[key % kIndexLimit]));
  co_return sorted;
}

// Writes one chunk, and moves to it the blocks that are still where they were read from.
Task<Result<>> relocate_extents(Volume& volume, std::vector<LiveExtent> moved, bool can_use_reserve) {
  co_await volume.wait_for_step(moved.size());
  BufferChain data;
  data.reserve(volume.get_context().settings.chunk_blocks);
  for (LiveExtent& live : moved) std::ranges::move(live.data, std::back_inserter(data));
  volume.get_runtime().count_event("gc.blocks_written", get_total_size(data) / kBlockBytes);
  CO_ASSIGN_OR_RETURN(UncommittedChunk written, co_await volume.write_chunk(std::move(data), wire::TRAFFIC_GC));
  if (!can_use_reserve && is_full_for(volume, wire::TRAFFIC_FLUSH)) {
    volume.get_runtime().count_event("gc.reserve_returned");
    volume.abandon_chunk(written.chunk);
    co_return {};
  }

  co_await volume.wait_for_step(moved.size() / 2);
  std::vector<Relocation> relocations;
  relocations.reserve(moved.size());
  uint32_t chunk_offset = 0;
  for (const LiveExtent& live : moved) {
    const Extent target{live.extent.blocks, Extent::Kind::kStored, written.chunk, chunk_offset};
    chunk_offset += live.extent.blocks.get_count();
    if (!volume.is_chunk_shared(live.extent.chunk.id)) relocations.push_back({live.extent, target});
  }
  CO_ASSIGN_OR_RETURN(const bool is_referenced,
                      co_await commit_relocations(volume, relocations, std::move(written.pin)));
  if (!is_referenced) volume.abandon_chunk(written.chunk);
  co_return {};
}

// Returns the blocks that have not been overwritten since the scan, by descending offset.
std::vector<Extent> refresh_extents(Volume& volume, const ScannedVictim& victim) {
  std::vector<Extent> unchanged;
  unchanged.reserve(victim.references.size());
  for (const ScannedVictim::Reference& reference : victim.references) {
    const Extent extent = victim.make_extent(reference);
    append_unchanged_parts(volume, extent, extent, {}, unchanged);
  }
  std::ranges::sort(unchanged, std::greater(), &Extent::chunk_offset);
  return unchanged;
}

// The index finds the dead chunks of its base only much later if the base is large, or is being merged.
Task<> delete_dead_victims(Volume& volume, std::span<const ScannedVictim> victims) {
  const VolumeIndex& index = volume.get_state().get_index();
  if (index.get_base() == nullptr || (index.get_base()->is_cacheable() && !index.is_merging())) co_return;
  if (index.get_base()->has_lost_part()) co_return;  // The scan may have missed references.
  for (const ScannedVictim& victim : victims) {
    co_await volume.wait_for_step(victim.references.size());
    if (volume.get_phase() != Volume::Phase::kServing || !refresh_extents(volume, victim).empty()) continue;
    volume.delete_chunks({&victim.chunk.id, 1});
    volume.get_runtime().count_event("gc.victim_deleted_early");
  }
}

uint64_t count_extent_blocks(std::span<const Extent> extents) {
  uint64_t block_count = 0;
  for (const Extent& extent : extents) block_count += extent.blocks.get_count();
  return block_count;
}

}  // namespace

Task<Result<CollectionPass>> CollectionPass::start(std::shared_ptr<LockedVolume> locked,
                                                   std::vector<ChunkUsage> victims, bool can_leave_remainder) {
  CollectionPass pass;
  pass.can_leave_remainder_ = can_leave_remainder;
  pass.locked_ = locked;
  std::ranges::sort(victims.begin(), victims.end() - (can_leave_remainder ? 1 : 0), {},
                    [](const ChunkUsage& usage) { return usage.chunk.id.get_serial(); });
  CO_ASSIGN_OR_RETURN(std::vector<ScannedVictim> scanned,
                      co_await scan_victims(locked->volume->get_state().get_index(), victims));
  for (ScannedVictim& victim : scanned) pass.victims_.emplace_back(std::move(victim));
  co_return pass;
}

bool CollectionPass::is_finished() const {
  Volume& volume = *locked_->volume;
  return victims_.empty() || has_remainder_only_ || volume.get_phase() != Volume::Phase::kServing ||
         (has_stepped_ && volume.has_base_lock_waiters());
}

// A merge of a large index ends more often than a scan, so a pass that started again each time would move nothing.
Task<std::shared_ptr<LockedVolume>> CollectionPass::resume_after_merge() {
  const std::shared_ptr<Volume> volume = locked_->volume;
  const VolumeIndex& index = volume->get_state().get_index();
  if (victims_.empty() || has_remainder_only_ || volume->get_phase() != Volume::Phase::kServing ||
      !index.is_merging()) {
    co_return nullptr;
  }
  const uint64_t merge_count = index.get_begun_merge_count();
  live_extents_.clear();
  for (ScannedVictim& victim : victims_) {
    co_await volume->wait_for_step(victim.references.size());
    const std::vector<Extent> extents = refresh_extents(*volume, victim);
    victim.references.clear();
    for (const Extent& extent : extents) victim.add_reference(extent, 0);
  }
  locked_ = nullptr;
  locked_ = std::make_shared<LockedVolume>(volume, co_await volume->lock_base());
  if (index.get_base_merge_count() > merge_count) co_return nullptr;
  volume->get_runtime().count_event("gc.pass_resumed");
  co_return locked_;
}

// Lists the live extents of enough victims for a step.
Task<> CollectionPass::refresh_victims(uint64_t max_blocks) {
  Volume& volume = *locked_->volume;
  for (uint64_t index = 0, live_blocks = 0; index < victims_.size() && live_blocks < max_blocks; ++index) {
    if (index == live_extents_.size()) {
      co_await volume.wait_for_step(victims_[index].references.size());
      live_extents_.push_back(refresh_extents(volume, victims_[index]));
    }
    live_blocks += count_extent_blocks(live_extents_[index]);
  }
}

// Half a chunk is the shortest that a rebuild reads no more for than for a full one.
uint64_t CollectionPass::choose_step_blocks(uint64_t max_blocks, bool can_use_reserve) {
  const uint32_t chunk_blocks = locked_->volume->get_context().settings.chunk_blocks;
  uint64_t live_blocks = 0;
  for (const std::vector<Extent>& extents : live_extents_) {
    const uint64_t previous_blocks = std::exchange(live_blocks, live_blocks + count_extent_blocks(extents));
    if (can_use_reserve && previous_blocks > 0 && live_blocks > chunk_blocks) return previous_blocks;
    if (live_blocks >= max_blocks) return max_blocks;
  }
  has_remainder_only_ = true;
  const bool should_round =
      !can_use_reserve && can_leave_remainder_ && (has_stepped_ || live_blocks >= chunk_blocks / 2);
  if (!should_round) return live_blocks;
  // A victim with a remainder frees nothing, so the step must not write more blocks than the others free.
  const uint64_t rounded_blocks = live_blocks - live_blocks % (chunk_blocks / 2);
  uint64_t freed_blocks = 0;
  for (uint64_t index = 0, moved_blocks = 0; index < live_extents_.size(); ++index) {
    moved_blocks += count_extent_blocks(live_extents_[index]);
    if (moved_blocks <= rounded_blocks) freed_blocks += victims_[index].chunk.block_count;
  }
  return freed_blocks >= rounded_blocks ? rounded_blocks : live_blocks;
}

Task<CollectionPass::Step> CollectionPass::take_step(uint64_t max_chunk_count) {
  const uint32_t chunk_blocks = locked_->volume->get_context().settings.chunk_blocks;
  co_await refresh_victims(max_chunk_count * chunk_blocks);
  const bool can_use_reserve = is_full_for(*locked_->volume, wire::TRAFFIC_CLIENT);
  const uint64_t moved_blocks = choose_step_blocks(max_chunk_count * chunk_blocks, can_use_reserve);
  has_stepped_ = true;
  std::vector<LiveExtent> live;
  live.reserve(moved_blocks);
  std::vector<ChunkId> emptied_chunks;
  std::vector<ScannedVictim> emptied;
  double saved_blocks = moved_blocks > 0 ? -static_cast<double>(get_footprint(moved_blocks)) : 0;
  for (uint64_t missing_blocks = moved_blocks; !live_extents_.empty();) {
    std::vector<Extent>& extents = live_extents_.front();
    if (extents.empty()) {
      emptied_chunks.push_back(victims_.front().chunk.id);
      saved_blocks += static_cast<double>(get_footprint(victims_.front().chunk.block_count));
      emptied.push_back(std::move(victims_.front()));
      victims_.pop_front();
      live_extents_.pop_front();
      continue;
    }
    if (missing_blocks == 0) break;
    Extent& extent = extents.back();
    const uint64_t end_block = std::min(extent.blocks.end, extent.blocks.first + missing_blocks);
    missing_blocks -= end_block - extent.blocks.first;
    live.push_back({extent.slice({extent.blocks.first, end_block})});
    extent = extent.slice({end_block, extent.blocks.end});
    if (extent.blocks.get_count() == 0) extents.pop_back();
  }
  locked_->volume->get_runtime().count_event("gc.chunks_collected", emptied_chunks.size());
  co_return Step{std::move(emptied_chunks), saved_blocks, divide_rounding_up(moved_blocks, chunk_blocks),
                 move_extents(locked_, std::move(live), std::move(emptied), can_use_reserve)};
}

// A victim whose blocks cannot all be moved is selected again later.
Task<> CollectionPass::move_extents(std::shared_ptr<LockedVolume> locked, std::vector<LiveExtent> live,
                                    std::vector<ScannedVictim> emptied, bool can_use_reserve) {
  Volume& volume = *locked->volume;
  co_await read_in_bursts(volume, live);
  live = co_await sort_readable_extents(volume, std::move(live));
  co_await volume.wait_for_step(live.size() / 4);
  TaskScope relocations(volume.get_runtime());
  for (std::vector<LiveExtent>& moved :
       split_into_groups(std::move(live), volume.get_context().settings.chunk_blocks)) {
    co_await relocations.join(get_burst_chunks(volume) - 1);
    if (volume.get_phase() != Volume::Phase::kServing) break;
    relocations.spawn(relocate_extents(volume, std::move(moved), can_use_reserve));
  }
  co_await relocations.join();
  co_await delete_dead_victims(volume, emptied);
}

}  // namespace strew
