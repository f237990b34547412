// What the owner of a volume and the controller both derive from its loss report.
#pragma once

#include "protocol/records.pb.h"

namespace strew {

// Whether the last audit found blocks of the volume or of a snapshot that are neither readable nor proven lost.
inline bool has_unavailable_data(const wire::LossReport& report) {
  return report.unavailable_bytes() > 0 || !report.unavailable_snapshots().empty();
}

// Whether the last audit found lost blocks in the volume or in a snapshot. An acceptance does not change that.
inline bool has_lost_blocks(const wire::LossReport& report) {
  return report.lost_bytes() > 0 || !report.snapshots().empty();
}

}  // namespace strew
