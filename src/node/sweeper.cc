#include "node/sweeper.h"

#include <algorithm>

namespace strew {
namespace {

constexpr size_t kMaxBatchSerials = 4'000'000;
// Scans take at most about 1% of the time.
constexpr int kIdleToScanRatio = 100;
// A full sweep that needs many batches is in progress for at most about a tenth of the time.
constexpr int kIdleToFullSweepRatio = 10;

}  // namespace

Task<> Sweeper::run() {
  std::vector<Disk*> previous_disks;
  TimePoint next_full_time{};
  Duration full_sweep_time{};  // The sum of the delays after its batches.
  for (Duration delay = settings_.sweep_interval;; delay = std::max(delay, settings_.sweep_interval)) {
    co_await sleep_for(std::exchange(delay, {}));
    std::vector<Disk*> ready_disks;
    for (const auto& disk : disks_.get_disks()) {
      if (disk->check_registered()) ready_disks.push_back(disk.get());
    }
    if (ready_disks.empty()) continue;
    if (ready_disks != previous_disks || runtime_.now() >= next_full_time) {
      position_.Clear();
      next_full_time = kNoDeadline;
      full_sweep_time = {};
    }
    previous_disks = ready_disks;

    SweepBatch batch;
    const bool is_up_to_date = co_await pull_batch(batch);
    if (is_up_to_date && next_full_time == kNoDeadline) {
      next_full_time =
          runtime_.now() + std::max(settings_.full_sweep_interval, full_sweep_time * kIdleToFullSweepRatio);
    }
    if (batch.is_empty()) continue;
    const TimePoint start_time = runtime_.now();
    for (Disk* disk : ready_disks) {
      co_await disk->get_fragments().sweep(batch);
    }
    delay = std::min((runtime_.now() - start_time) * kIdleToScanRatio, settings_.full_sweep_interval);
    full_sweep_time += delay;
  }
}

// Returns whether the batch reaches the controller's newest record.
Task<bool> Sweeper::pull_batch(SweepBatch& batch) {
  while (batch.get_serial_count() < kMaxBatchSerials) {
    const auto page = co_await controller_.call(kGetSweepRecords, position_);
    if (!page) break;
    position_.set_term(page->term());
    position_.set_cursor(page->cursor());
    batch.add_page(*page);
    if (!page->has_more()) co_return true;
  }
  co_return false;
}

}  // namespace strew
