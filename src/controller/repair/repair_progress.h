// The progress of repair and the estimate of its end, from a series of measurements of the remaining work.
//
// Invariants:
// - The fraction falls only through restart(). A drop of the remaining work by some ratio advances it by that ratio of
//   what it lacks, and a rise leaves it unchanged.
// - A fraction that report_fraction() has returned is staged, so a later leader continues from it.
#pragma once

#include <optional>

#include "controller/repair/placement_state.pb.h"
#include "controller/store/leader_store.h"

namespace strew {

class RepairProgress {
 public:
  RepairProgress(Runtime& runtime, LeaderStore& store) : runtime_(runtime), store_(store) {}

  Task<Result<>> load();
  // Called for a new failure.
  void restart();
  // remaining_work covers all ranges, in any fixed unit. is_running is false while no task can run.
  void record_work(double remaining_work, bool is_running);

  // True from a failure until a measurement shows that no work remains.
  bool has_work() const { return is_measurement_pending_ || record_.remaining_work() > 0; }
  // Requires that work remains. The reply must follow a sync().
  double report_fraction();
  // Returns nothing without a rate.
  std::optional<double> estimate_remaining_seconds() const;

 private:
  struct Sample {
    TimePoint time;
    double completed_work = 0;
  };
  // The rate is measured from window_start, which advances so that the window covers the last third to five ninths
  // of the time since start_time. That leaves out the start-up, and follows a change of the client load.
  struct RateWindow {
    TimePoint start_time;
    TimePoint shift_time;  // When window_start last advanced.
    Sample window_start;
    Sample next_window_start;
    Sample last_advance;
  };

  void update_rate(double completed_work);
  void stage_record();

  Runtime& runtime_;
  LeaderStore& store_;
  stored::RepairProgress record_;
  bool is_measurement_pending_ = false;
  std::optional<double> staged_fraction_;  // A record is stored while work remains.
  TimePoint next_stage_time_ = TimePoint::min();
  std::optional<RateWindow> rate_;
};

}  // namespace strew
