#include "volume/gc/garbage_collector.h"

#include <algorithm>
#include <cmath>

namespace strew {
namespace {

constexpr uint64_t kMinChunksPerPass = 1;
// A round ends at a volume whose score is below this share of the first one's.
constexpr double kMinRelativeScore = 0.8;
// A volume without victims is examined again when min_score has fallen to this share.
constexpr double kReexaminationRatio = 0.8;
// Without writes, chunks age and space is freed at these rates.
constexpr double kIdleAgingBlocksPerSecond = 4096;
constexpr double kIdleReclaimBlocksPerSecond = 16384;
constexpr double kFullClusterSpeedup = 8;
// The lower bounds of the terms of get_space_budget_blocks.
constexpr double kMinBudgetFreeFraction = 0.01;
constexpr double kMinBudgetStoredChunks = 320;
constexpr double kMinBudgetChunks = 4;
// The backlog grows by a step's size while the step takes as much space. Larger steps would delay writes.
constexpr uint64_t kStepsPerBudget = 4;
constexpr uint64_t kMaxChunksInFlight = 16;
constexpr size_t kItemsPerYield = 512;
// These keep the ranking and the index scans to a few percent of a core.
constexpr Duration kRoundDurationPerItem = 5us;
constexpr Duration kPassDurationPerExtent = 50us;
constexpr Duration kPollInterval = 10ms;
constexpr Duration kIdleInterval = 50ms;
constexpr Duration kRelaxedInterval = 500ms;
constexpr Duration kMaxWait = 1s;
constexpr Duration kRetryDelay = 3s;

// Rises without a step from 0, where the free space matches the victims' score, to kFullClusterSpeedup with none free.
double get_idle_factor(double reclaim_ratio) {
  const double shortfall = std::max(reclaim_ratio - 1, 0.0);
  return shortfall + (kFullClusterSpeedup - 1) * std::pow(shortfall, 4);
}

}  // namespace

bool GarbageCollector::can_collect(Volume& volume) const {
  const auto history = histories_.find(volume.get_id());
  const bool is_lock_held = history != histories_.end() && !history->second.lock.expired();
  return volume.get_phase() == Volume::Phase::kServing &&
         (is_lock_held ? !volume.has_base_lock_waiters() : !volume.is_base_locked()) &&
         !context_.journal.is_stalled() && context_.services.chunks.check_writable(wire::TRAFFIC_GC);
}

bool GarbageCollector::needs_examination(Volume& volume, double min_score) {
  History& history = histories_[volume.get_id()];
  if (history.epoch != volume.get_epoch()) history = {.epoch = volume.get_epoch()};
  history.timeline.add_sample(volume.get_next_serial(), clock_blocks_);
  const VolumeIndex& index = volume.get_state().get_index();
  const std::optional<Examination>& last = history.examination;
  const bool is_unchanged = last && last->chunk_change_count == volume.get_chunk_change_count() &&
                            last->live_blocks == index.get_live_blocks() &&
                            min_score >= kReexaminationRatio * last->min_score;
  return !is_unchanged && volume.get_phase() == Volume::Phase::kServing;
}

Task<Selection> GarbageCollector::select_chunks(Volume& volume, double min_score) {
  History& history = histories_[volume.get_id()];
  const VolumeIndex& index = volume.get_state().get_index();
  const Examination examination{volume.get_chunk_change_count(), index.get_live_blocks(), min_score};
  if (!index.has_chunk_table()) volume.get_bookkeeping().request_resolution();
  const TimePoint now = context_.services.runtime.now();
  absl::erase_if(history.deferrals, [&](const auto& entry) {
    return entry.second.end_time <= now &&
           (index.get_unresolved_blocks() == 0 || index.get_resolution_count() >= entry.second.resolution_count);
  });
  VictimSelector selector(kMinChunksPerPass, context_.settings.chunk_blocks, index.get_extent_count());
  selector.reserve_candidates(index.get_candidate_count());
  bool may_change = !history.deferrals.empty();
  const auto examine_chunk = [&](const ChunkUsage& usage) {
    ++examined_count_;
    const double utilization = get_utilization(usage);
    const bool is_sparse = utilization <= kMinCollectionThreshold;
    if (utilization > kMaxCollectionThreshold || (!is_sparse && get_score(usage, kMaxAgeWeight) <= min_score)) return;
    const uint64_t serial = usage.chunk.id.get_serial();
    if (volume.is_chunk_shared(usage.chunk.id) || history.deferrals.contains(serial)) return;
    const double score =
        get_score(usage, get_age_weight(history.timeline.get_age(serial, clock_blocks_), stored_blocks_));
    if (is_sparse || score > min_score) {
      selector.add_candidate({usage, score});
    } else {
      may_change = true;
    }
  };
  for (uint64_t serial = 0; serial != kSerialLimit;) {
    may_change = may_change || !index.has_chunk_table();
    serial = index.visit_chunks(serial, examine_chunk);
    if (serial != kSerialLimit) co_await yield_to_io();
  }
  for (size_t count = 1; selector.select_next(); ++count) {
    if (count % kItemsPerYield == 0) co_await yield_to_io();
  }
  Selection selection = selector.take_selection();
  history.examination.reset();
  if (selection.victims.empty() && !may_change) history.examination = examination;
  co_return selection;
}

Task<std::vector<GarbageCollector::Proposal>> GarbageCollector::rank_volumes() {
  if (histories_.size() > volumes_.size()) {
    std::erase_if(histories_, [&](const auto& entry) { return !volumes_.contains(entry.first); });
  }
  clock_blocks_ =
      context_.pacer.get_written_blocks() +
      static_cast<uint64_t>(kIdleAgingBlocksPerSecond * to_seconds(context_.services.runtime.now() - start_time_));
  const double min_score = get_min_score(context_.services.chunks.get_free_fraction());
  examined_count_ = volumes_.size();
  uint64_t stored_blocks = 0;
  const bool is_writable = !context_.journal.is_stalled() && context_.services.chunks.check_writable(wire::TRAFFIC_GC);
  std::vector<Proposal> proposals;
  if (!is_writable) co_return proposals;
  std::vector<std::shared_ptr<Volume>> examined;
  co_await visit_volumes(volumes_, [&](const std::shared_ptr<Volume>& volume) {
    stored_blocks += volume->get_state().get_index().get_stored_blocks();
    if (needs_examination(*volume, min_score)) examined.push_back(volume);
  });
  size_t last_yield_count = examined_count_;
  for (const std::shared_ptr<Volume>& volume : examined) {
    Selection selection = co_await select_chunks(*volume, min_score);
    if (!selection.victims.empty()) proposals.push_back({volume, std::move(selection)});
    if (examined_count_ - last_yield_count < kItemsPerYield) continue;
    last_yield_count = examined_count_;
    co_await yield_to_io();
  }
  stored_blocks_ = stored_blocks;
  std::ranges::stable_sort(proposals, std::greater(), [](const Proposal& entry) { return entry.selection.score; });
  co_return proposals;
}

// Half of this gateway's share of the free space. It bounds both the backlog, which is space that writes have taken
// ahead of GC, and the chunks of the steps in flight, which take space before they free any.
double GarbageCollector::get_space_budget_blocks() const {
  const double chunk_blocks = context_.settings.chunk_blocks;
  const double free_fraction = std::max(context_.services.chunks.get_free_fraction(), kMinBudgetFreeFraction);
  const double stored_blocks = std::max(static_cast<double>(stored_blocks_), kMinBudgetStoredChunks * chunk_blocks);
  return std::max(free_fraction * stored_blocks / 2, kMinBudgetChunks * chunk_blocks);
}

// Returns false at the deadline, and once the pass, if any, is finished.
Task<bool> GarbageCollector::wait_until_due(const Selection& selection, TimePoint deadline,
                                            const CollectionPass* pass) {
  const bool is_sparse = get_utilization(selection.victims.front()) <= kMinCollectionThreshold;
  while (pass == nullptr || !pass->is_finished()) {
    const TimePoint now = context_.services.runtime.now();
    const double free_fraction = context_.services.chunks.get_free_fraction();
    const double ratio = get_reclaim_ratio(selection.score, free_fraction);
    const double idle_factor = std::max(get_idle_factor(ratio), is_sparse ? 1.0 : 0.0);
    context_.pacer.set_pace({.reclaim_ratio = ratio,
                             .idle_blocks_per_second = idle_factor * kIdleReclaimBlocksPerSecond,
                             .tolerated_backlog_blocks = get_space_budget_blocks()},
                            now);
    if (context_.pacer.is_collection_due()) co_return true;
    if (now >= deadline) break;
    co_await sleep_for(kPollInterval);
  }
  co_return false;
}

void GarbageCollector::defer_chunk(const ChunkId& id) {
  const auto volume = volumes_.find(id.volume);
  if (volume == volumes_.end()) return;
  histories_[id.volume].deferrals[id.get_serial()] = {
      context_.services.runtime.now() + kRetryDelay,
      volume->second->get_state().get_index().get_resolution_count() + 2};
}

Task<> GarbageCollector::run_step(CollectionPass::Step step) {
  context_.pacer.begin_collection(step.saved_blocks);
  const uint64_t chunk_count = std::max(step.chunk_count, CollectionPass::kMinChunksPerStep);
  moving_chunk_count_ += chunk_count;
  if (chunk_count > CollectionPass::kMinChunksPerStep) context_.services.runtime.count_event("gc.large_step_started");
  for (const ChunkId& id : step.emptied_chunks) defer_chunk(id);
  co_await step.task;
  for (const ChunkId& id : step.emptied_chunks) defer_chunk(id);
  moving_chunk_count_ -= chunk_count;
  context_.pacer.end_collection(step.saved_blocks);
  if (!context_.pacer.has_excess_backlog()) context_.gc_caught_up.notify_all();
}

Task<Result<CollectionPass>> GarbageCollector::start_pass(std::shared_ptr<Volume> volume,
                                                          std::vector<ChunkUsage> victims, bool can_leave_remainder) {
  std::shared_ptr<LockedVolume> locked = histories_[volume->get_id()].lock.lock();
  if (locked == nullptr || locked->volume != volume) {
    locked = std::make_shared<LockedVolume>(volume, co_await volume->lock_base());
    histories_[volume->get_id()].lock = locked;
  }
  co_return co_await CollectionPass::start(std::move(locked), std::move(victims), can_leave_remainder);
}

Task<> GarbageCollector::run_pass(std::shared_ptr<Volume> volume, const Selection& selection, TaskScope& steps) {
  Result<CollectionPass> pass = co_await start_pass(volume, selection.victims, selection.has_more);
  if (!pass) {
    for (const ChunkUsage& usage : selection.victims) defer_chunk(usage.chunk.id);
    co_return;
  }
  const TimePoint deadline = context_.services.runtime.now() + kMaxWait +
                             kPassDurationPerExtent * volume->get_state().get_index().get_extent_count();
  while (true) {
    if (!co_await wait_until_due(selection, deadline, &*pass)) {
      if (!pass->is_finished()) break;
      const std::shared_ptr<LockedVolume> locked = co_await pass->resume_after_merge();
      if (locked == nullptr) break;
      histories_[volume->get_id()].lock = locked;
      continue;
    }
    const uint64_t budget_chunks = static_cast<uint64_t>(get_space_budget_blocks()) / context_.settings.chunk_blocks;
    const uint64_t step_chunks = std::clamp(budget_chunks / kStepsPerBudget, CollectionPass::kMinChunksPerStep,
                                            CollectionPass::kMaxChunksPerStep);
    // The steps of a short pass are smaller, so more of them fit.
    while (steps.get_task_count() > 0 &&
           moving_chunk_count_ + step_chunks > std::min(budget_chunks, kMaxChunksInFlight)) {
      co_await steps.join(steps.get_task_count() - 1);
    }
    steps.spawn(run_step(co_await pass->take_step(step_chunks)));
  }
  volume->get_bookkeeping().request_prompt_resolution();
}

Task<> GarbageCollector::merge_short_chunks() {
  while (true) {
    merger_.remove_detached_volumes(volumes_);
    migrator_.remove_detached_volumes(volumes_);
    const auto can_merge = [this](Volume& volume) {
      return can_collect(volume) && context_.services.chunks.check_writable(wire::TRAFFIC_CLIENT);
    };
    std::vector<std::shared_ptr<Volume>> merges;
    co_await visit_volumes(volumes_, [&](const std::shared_ptr<Volume>& volume) {
      if (can_merge(*volume) && (merger_.update_round(*volume) || migrator_.is_volume_due(*volume)))
        merges.push_back(volume);
    });
    for (const std::shared_ptr<Volume>& volume : merges) {
      if (!can_merge(*volume)) continue;
      std::vector<ChunkUsage> victims;
      if (migrator_.is_volume_due(*volume)) victims = co_await migrator_.find_victims(*volume);
      if (victims.empty() && merger_.update_round(*volume)) victims = co_await merger_.find_victims(*volume);
      if (victims.empty()) continue;
      Result<CollectionPass> pass = co_await start_pass(volume, std::move(victims), false);
      while (pass && !pass->is_finished()) {
        CollectionPass::Step step = co_await pass->take_step(CollectionPass::kMinChunksPerStep);
        for (const ChunkId& id : step.emptied_chunks) defer_chunk(id);
        co_await step.task;
      }
    }
    merges.clear();
    co_await sleep_for(kRelaxedInterval);
  }
}

Duration GarbageCollector::get_round_duration() const { return kRoundDurationPerItem * examined_count_; }

Task<> GarbageCollector::run() {
  Runtime& runtime = context_.services.runtime;
  TaskScope steps(runtime);
  TaskScope merges(runtime);
  merges.spawn(merge_short_chunks());
  while (true) {
    const std::vector<Proposal> proposals = co_await rank_volumes();
    const TimePoint end_time = runtime.now() + get_round_duration();
    if (proposals.empty()) {
      context_.pacer.set_pace({}, runtime.now());
      context_.gc_caught_up.notify_all();
      const bool has_ample_space =
          get_collection_threshold(context_.services.chunks.get_free_fraction()) == kMinCollectionThreshold;
      co_await sleep_for(has_ample_space ? kRelaxedInterval : kIdleInterval);
    }
    double first_score = 0;
    for (const auto& [weak_volume, selection] : proposals) {
      const bool is_leading = selection.score >= kMinRelativeScore * first_score;
      if (runtime.now() > end_time + (is_leading ? kMaxWait : Duration())) break;
      if (!co_await wait_until_due(selection, end_time + kMaxWait, nullptr)) break;
      const std::shared_ptr<Volume> volume = weak_volume.lock();
      if (volume == nullptr || !can_collect(*volume)) continue;
      first_score = std::max(first_score, selection.score);
      co_await run_pass(volume, selection, steps);
    }
    co_await sleep_until(std::max(end_time, runtime.now() + (first_score > 0 ? Duration() : kPollInterval)));
  }
}

}  // namespace strew
