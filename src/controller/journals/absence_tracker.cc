#include "controller/journals/absence_tracker.h"

#include <algorithm>

namespace strew {
namespace {

constexpr int64_t kMinMassSilenceCount = 5;
// Missing gateways are awaited while others keep returning. The more are missing, the longer the gap between two
// returns may be.
constexpr Duration kRestartGapPerGateway = 250ms;
constexpr Duration kMaxRestartGap = 30s;
// The last gateways of a large restart are alive, but wait for the view or back off from the busy leader.
constexpr Duration kRestartGapPerReturnedGateway = 5ms;
constexpr Duration kMaxRestartGapForReturnedGateways = 5s;
constexpr Duration kMaxRestartPeriod = 300s;

}  // namespace

void AbsenceTracker::update_counts(Duration now, const Counts& counts) {
  if (!is_mass_silence_ && counts.silent_gateway_count >= kMinMassSilenceCount) {
    is_mass_silence_ = true;
    start_time_ = last_return_time_ = now;
    if (counts.unreported_journal_count == 0) returned_count_ = 0;
  }
  is_mass_silence_ &= counts.silent_gateway_count > 0;
  if (!counts.has_recoverer) start_time_ = now;
  missing_count_ = counts.unreported_journal_count + (is_mass_silence_ ? counts.silent_gateway_count : 0);
}

void AbsenceTracker::record_return(Duration now, bool has_reported) {
  if (has_reported && !is_mass_silence_) return;
  last_return_time_ = now;
  ++returned_count_;
}

bool AbsenceTracker::is_awaited(Duration now, bool has_reported) const {
  if ((has_reported && !is_mass_silence_) || now - start_time_ > kMaxRestartPeriod) return false;
  const Duration max_gap = kRestartGapPerGateway * missing_count_ +
                           std::min(kRestartGapPerReturnedGateway * returned_count_, kMaxRestartGapForReturnedGateways);
  return now - last_return_time_ < std::min(max_gap, kMaxRestartGap);
}

}  // namespace strew
