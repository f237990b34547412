#include "volume/index/index_maintainer.h"

#include "volume/index/checkpoint.h"
#include "volume/index/index_merge.h"

namespace strew {
namespace {

constexpr size_t kMaxConcurrentJobs = 32;
constexpr size_t kMaxConcurrentMerges = 2;
constexpr uint64_t kMaxIdleOverlayBytes = 32 * kKiB;
// An idle volume does not rewrite a base that is over this many times its overlay.
constexpr uint64_t kMaxIdleMergeRatio = 64;
constexpr Duration kInterval = 100ms;
constexpr Duration kIntervalPerVolume = 100us;  // A round visits every volume.
constexpr Duration kFailureDelay = 1s;
constexpr size_t kFreedBlocksPerStep = 1024;

Task<> free_volume(std::shared_ptr<Volume> volume) {
  VolumeState state = volume->take_state();
  co_await clear_gradually(state.get_memtable(), kFreedBlocksPerStep);
  co_await state.get_index().replace_base(nullptr).free_memory();
  co_await volume->get_shared_chunks().free_memory();
}

}  // namespace

bool IndexMaintainer::should_merge(const VolumeIndex& index, bool is_idle, uint64_t overlay_bytes) const {
  const VolumeSettings& settings = context_.settings;
  const ExtentMap& overlay = index.get_overlay();
  const uint64_t overlay_count = overlay.get_extent_count();
  const uint64_t base_count = index.get_extent_count() - overlay_count;
  if (merge_count_ >= kMaxConcurrentMerges) return false;
  if (index.is_merge_requested()) return true;
  if (overlay_count == 0) return false;
  if (overlay_count >= std::max(settings.min_merged_extents, get_merge_threshold(base_count))) return true;
  if (is_idle && overlay.get_memory_bytes() > kMaxIdleOverlayBytes && base_count < kMaxIdleMergeRatio * overlay_count)
    return true;
  // Over budget, the overlays that are at least of average size go first.
  return overlay_bytes > settings.index_memory_bytes / 2 &&
         overlay.get_memory_bytes() * volumes_.size() >= overlay_bytes;
}

bool IndexMaintainer::should_resolve(Volume& volume) const {
  const VolumeIndex& index = volume.get_state().get_index();
  return index.needs_resolution() && (!index.can_defer_resolution(context_.services.chunks.get_free_fraction()) ||
                                      volume.is_write_idle(context_.services.runtime.now()));
}

Task<> IndexMaintainer::run_job(std::shared_ptr<Volume> volume, Job job) {
  Activity& activity = activities_[volume->get_id()];
  activity.is_busy = true;
  activity.is_unloaded = job == Job::kUnload;
  const VolumeIndex& index = volume->get_state().get_index();
  VolumeBookkeeping bookkeeping = volume->get_bookkeeping();
  const auto delete_chunk = [&](const ChunkId& id) { volume->delete_chunks({&id, 1}); };
  Result<> result;
  switch (job) {
    case Job::kMerge:
      ++merge_count_;
      result = co_await merge_overlay(*volume);
      --merge_count_;
      break;
    case Job::kResolve:
      result = co_await bookkeeping.resolve_changes(delete_chunk);
      break;
    case Job::kLoadTable:
      result = co_await bookkeeping.load_chunk_table();
      break;
    case Job::kUnload:
      co_await bookkeeping.unload_index();
      break;
  }
  if (!result) {
    context_.services.runtime.count_event("index.maintenance_failed");
    co_await sleep_for(kFailureDelay);
    // Without free space for a merge, resolving is what frees space.
    if (job == Job::kMerge && index.needs_resolution()) (void)co_await bookkeeping.resolve_changes(delete_chunk);
  }
  activity.is_busy = false;
}

Task<> IndexMaintainer::run() {
  TaskScope jobs(context_.services.runtime);
  while (true) {
    co_await sleep_for(std::max<Duration>(kInterval, kIntervalPerVolume * volumes_.size()));
    std::erase_if(activities_,
                  [&](const auto& entry) { return !entry.second.is_busy && !volumes_.contains(entry.first); });
    for (std::shared_ptr<Volume>& volume : retired_volumes_) {
      if (volume.use_count() == 1) jobs.spawn(free_volume(std::move(volume)));
    }
    std::erase(retired_volumes_, nullptr);
    uint64_t overlay_bytes = 0;
    uint64_t unevictable_bytes = 0;
    co_await visit_volumes(volumes_, [&](const std::shared_ptr<Volume>& volume) {
      overlay_bytes += volume->get_state().get_index().get_overlay().get_memory_bytes();
      unevictable_bytes += volume->get_state().get_index().get_unevictable_bytes();
    });
    context_.index_cache.set_unevictable_bytes(unevictable_bytes);
    context_.index_cache.evict_excess(IndexAccess::kClient);
    const TimePoint now = context_.services.runtime.now();
    co_await visit_volumes(volumes_, [&](const std::shared_ptr<Volume>& volume) {
      const VolumeIndex& index = volume->get_state().get_index();
      Activity& activity = activities_[volume->get_id()];
      if (volume->get_bookkeeping().take_index_use_flag()) {
        activity.last_use_time = now;
        activity.is_unloaded = false;
      }
      if (activity.is_busy || volume->get_phase() != Volume::Phase::kServing ||
          jobs.get_task_count() >= kMaxConcurrentJobs) {
        return;
      }
      const bool is_idle = now - activity.last_use_time > context_.settings.idle_timeout;
      if (should_merge(index, is_idle, overlay_bytes)) {
        jobs.spawn(run_job(volume, Job::kMerge));
      } else if (should_resolve(*volume)) {
        jobs.spawn(run_job(volume, Job::kResolve));
      } else if (index.needs_resolution() && !index.has_chunk_table()) {
        jobs.spawn(run_job(volume, Job::kLoadTable));
      } else if (is_idle && !activity.is_unloaded) {
        jobs.spawn(run_job(volume, Job::kUnload));
      }
    });
  }
}

}  // namespace strew
