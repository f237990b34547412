#include "volume/write_pacer.h"

#include <algorithm>

namespace strew {
namespace {

// Flushes begin at a journal_fill of 0.5, and writes are refused at 1.
constexpr double kToleratedJournalFill = 0.75;
// The time between blocks halfway from the first delay to the limit. It is 400 MB/s.
constexpr Duration kMidpointBlockInterval = 10us;
constexpr double kMaxPressure = 0.99;
// A shorter delay starts no timer. It is added to the delay of the following writes.
constexpr Duration kMinDelay = 500us;
constexpr Duration kMaxDelay = 250ms;

}  // namespace

void WritePacer::set_pace(Pace pace, TimePoint now) {
  const double idle_blocks = pace_.idle_blocks_per_second * to_seconds(now - pace_time_);
  pace_ = pace;
  pace_time_ = now;
  // The idle rate alone never delays a write.
  add_backlog(std::clamp(pace_.tolerated_backlog_blocks / 2 - backlog_blocks_, 0.0, idle_blocks));
}

void WritePacer::record_chunk(uint64_t block_count, bool is_relocation) {
  written_blocks_ += block_count;
  if (!is_relocation) add_backlog(pace_.reclaim_ratio * static_cast<double>(block_count));
}

void WritePacer::end_collection(double saved_blocks) {
  collecting_blocks_ -= saved_blocks;
  add_backlog(-saved_blocks);
}

void WritePacer::add_backlog(double block_count) {
  backlog_blocks_ =
      std::clamp(backlog_blocks_ + block_count, -pace_.tolerated_backlog_blocks, 2 * pace_.tolerated_backlog_blocks);
}

double WritePacer::get_pressure(double journal_fill) const {
  const double journal_pressure = (journal_fill - kToleratedJournalFill) / (1 - kToleratedJournalFill);
  const double backlog_pressure = backlog_blocks_ > 0 ? backlog_blocks_ / pace_.tolerated_backlog_blocks - 1 : 0;
  return std::min(std::max(journal_pressure, backlog_pressure), kMaxPressure);
}

Duration WritePacer::reserve_write(uint64_t block_count, double journal_fill, TimePoint now) {
  const double pressure = get_pressure(journal_fill);
  if (pressure <= 0) {
    next_write_time_ = now;
    return {};
  }
  const Duration delay = std::clamp<Duration>(next_write_time_ - now, {}, kMaxDelay);
  const double interval_count = static_cast<double>(block_count) * pressure / (1 - pressure);
  next_write_time_ = now + delay + std::chrono::duration_cast<Duration>(interval_count * kMidpointBlockInterval);
  return delay < kMinDelay ? Duration() : delay;
}

}  // namespace strew
