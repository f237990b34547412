#include "volume/index/index_maintainer.h"

#include "volume/index/checkpoint.h"

namespace strew {
namespace {

constexpr size_t kMaxConcurrentJobs = 32;
constexpr size_t kMaxConcurrentMerges = 2;
// Bounds the time to attach a volume, and the pause for a snapshot of the overlay.
constexpr uint64_t kMaxOverlayExtents = 262144;
constexpr uint64_t kMaxIdleOverlayBytes = 32 * kKiB;
// An idle volume does not rewrite a base that is over this many times its overlay.
constexpr uint64_t kMaxIdleMergeRatio = 64;
constexpr Duration kInterval = 100ms;
constexpr Duration kIntervalPerVolume = 100us;  // A round visits every volume.
constexpr Duration kFailureDelay = 1s;

}  // namespace

bool IndexMaintainer::should_merge(const VolumeIndex& index, bool is_idle, uint64_t overlay_bytes) const {
  const VolumeSettings& settings = context_.settings;
  const ExtentMap& overlay = index.get_overlay();
  const uint64_t overlay_count = overlay.get_extent_count();
  const uint64_t base_count = index.get_extent_count() - overlay_count;
  if (merge_count_ >= kMaxConcurrentMerges) return false;
  if (index.is_merge_requested()) return true;
  if (overlay_count == 0) return false;
  if (overlay_count >= std::max(settings.min_merged_extents, std::min(base_count / 4, kMaxOverlayExtents))) return true;
  if (is_idle && overlay.get_memory_bytes() > kMaxIdleOverlayBytes && base_count < kMaxIdleMergeRatio * overlay_count)
    return true;
  // Over budget, the overlays that are at least of average size go first.
  return overlay_bytes > settings.index_memory_bytes / 2 &&
         overlay.get_memory_bytes() * volumes_.size() >= overlay_bytes;
}

Task<> IndexMaintainer::maintain_index(std::shared_ptr<Volume> volume, bool should_merge) {
  activities_[volume->get_id()].is_busy = true;
  merge_count_ += should_merge;
  const auto delete_chunk = [&](const ChunkId& id) { volume->delete_chunks({&id, 1}); };
  const Result<> result =
      co_await (should_merge ? merge_overlay(*volume) : volume->get_state().get_index().resolve_changes(delete_chunk));
  merge_count_ -= should_merge;
  if (!result) {
    context_.services.runtime.count_event("index.maintenance_failed");
    co_await sleep_for(kFailureDelay);
    // Without free space for a merge, resolving is what frees space.
    VolumeIndex& index = volume->get_state().get_index();
    if (should_merge && index.needs_resolution()) (void)co_await index.resolve_changes(delete_chunk);
  }
  activities_[volume->get_id()].is_busy = false;
}

Task<> IndexMaintainer::run() {
  TaskScope jobs(context_.services.runtime);
  while (true) {
    co_await sleep_for(std::max<Duration>(kInterval, kIntervalPerVolume * volumes_.size()));
    std::erase_if(activities_,
                  [&](const auto& entry) { return !entry.second.is_busy && !volumes_.contains(entry.first); });
    uint64_t overlay_bytes = 0;
    uint64_t unevictable_bytes = 0;
    co_await visit_volumes(volumes_, [&](const std::shared_ptr<Volume>& volume) {
      overlay_bytes += volume->get_state().get_index().get_overlay().get_memory_bytes();
      unevictable_bytes += volume->get_state().get_index().get_unevictable_bytes();
    });
    context_.index_cache.set_unevictable_bytes(unevictable_bytes);
    const TimePoint now = context_.services.runtime.now();
    co_await visit_volumes(volumes_, [&](const std::shared_ptr<Volume>& volume) {
      VolumeIndex& index = volume->get_state().get_index();
      Activity& activity = activities_[volume->get_id()];
      if (index.take_use_flag()) activity.last_use_time = now;
      if (activity.is_busy || volume->get_phase() != Volume::Phase::kServing ||
          jobs.get_task_count() >= kMaxConcurrentJobs) {
        return;
      }
      const bool is_idle = now - activity.last_use_time > context_.settings.idle_timeout;
      const bool is_merge_due = should_merge(index, is_idle, overlay_bytes);
      if (is_merge_due || index.needs_resolution()) {
        jobs.spawn(maintain_index(volume, is_merge_due));
      } else if (is_idle) {
        index.unload();
      }
    });
  }
}

}  // namespace strew
