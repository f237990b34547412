// Decides how long to wait for gateways that are missing together, as after a power loss or a restart of all of them.
// The first to return would otherwise take over the volumes of all the others. No I/O. Times are observed time.
#pragma once

#include <cstdint>

#include "base/units.h"

namespace strew {

class AbsenceTracker {
 public:
  struct Counts {
    int64_t unreported_journal_count = 0;  // Open, and without a heartbeat in this term.
    // The gateway processes that have fallen silent in this term, and renew no lease either.
    int64_t silent_gateway_count = 0;
    bool has_recoverer = false;
  };

  void update_counts(Duration now, const Counts& counts);
  // A missing gateway has opened a journal or sent a heartbeat.
  void record_return(Duration now, bool has_reported);
  // Whether a missing gateway is still awaited, which depends on whether it has sent a heartbeat in this term.
  bool is_awaited(Duration now, bool has_reported) const;

 private:
  int64_t missing_count_ = 0;
  int64_t returned_count_ = 0;
  bool is_mass_silence_ = false;
  Duration start_time_{};
  Duration last_return_time_{};
};

}  // namespace strew
