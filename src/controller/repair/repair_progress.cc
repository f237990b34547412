#include "controller/repair/repair_progress.h"

#include <algorithm>

namespace strew {
namespace {

constexpr std::string_view kKey = "placement/progress";
constexpr Duration kStageInterval = 5s;
// A higher fraction would be printed as 1.00.
constexpr double kMaxReportedFraction = 0.99;
// The first reports are too few for a rate.
constexpr double kMinCompletedRatio = 0.05;
// A longer time without an advance lowers the rate.
constexpr Duration kMaxReportGap = 500ms;

}  // namespace

Task<Result<>> RepairProgress::load() {
  CO_ASSIGN_OR_RETURN(const auto records, co_await store_.load<stored::RepairProgress>(std::string(kKey)));
  if (records.empty()) co_return {};
  record_ = records.front();
  is_measurement_pending_ = true;
  staged_fraction_ = record_.fraction();
  co_return {};
}

void RepairProgress::restart() {
  record_.Clear();
  rate_.reset();
  is_measurement_pending_ = true;
  stage_record();
}

void RepairProgress::record_work(double remaining_work, bool is_running) {
  is_measurement_pending_ = false;
  if (remaining_work == 0) record_.Clear();
  const double completed_work = std::max(0.0, record_.remaining_work() - remaining_work);
  if (completed_work > 0) {
    record_.set_fraction(record_.fraction() + (1 - record_.fraction()) * completed_work / record_.remaining_work());
  }
  record_.set_remaining_work(remaining_work);
  if (is_running && remaining_work > 0) {
    update_rate(completed_work);
  } else {
    rate_.reset();
  }
  if (remaining_work == 0 || runtime_.now() >= next_stage_time_) stage_record();
}

void RepairProgress::update_rate(double completed_work) {
  const TimePoint now = runtime_.now();
  if (!rate_) {
    rate_ = RateWindow{
        .start_time = now, .shift_time = now, .window_start = {now}, .next_window_start = {now}, .last_advance = {now}};
    return;
  }
  if (completed_work == 0) return;
  // Reports come in bursts. A window that began at the start of one would count work from before its time.
  if (2 * (now - rate_->start_time) >= 3 * (rate_->shift_time - rate_->start_time)) {
    rate_->shift_time = now;
    rate_->window_start = std::exchange(rate_->next_window_start, rate_->last_advance);
  }
  rate_->last_advance = {now, rate_->last_advance.completed_work + completed_work};
}

double RepairProgress::report_fraction() {
  stage_record();
  return std::min(record_.fraction(), kMaxReportedFraction);
}

std::optional<double> RepairProgress::estimate_remaining_seconds() const {
  if (!rate_) return std::nullopt;
  const double window_work = rate_->last_advance.completed_work - rate_->window_start.completed_work;
  if (window_work <= 0 || rate_->last_advance.completed_work < kMinCompletedRatio * record_.remaining_work())
    return std::nullopt;
  const TimePoint window_end = std::max(rate_->last_advance.time, runtime_.now() - kMaxReportGap);
  return record_.remaining_work() / window_work * to_seconds(window_end - rate_->window_start.time);
}

void RepairProgress::stage_record() {
  next_stage_time_ = runtime_.now() + kStageInterval;
  const std::optional<double> fraction = has_work() ? std::optional(record_.fraction()) : std::nullopt;
  if (std::exchange(staged_fraction_, fraction) == fraction) return;
  if (!fraction) return store_.stage_erase(kKey);
  store_.stage_put(kKey, record_);
}

}  // namespace strew
