// Decides whether the copies that a recovery has found belong to one history. It does no I/O.
//
// An unforced recovery fences a read quorum of the holders, and then takes their newest state. So no write quorum can
// have changes that it lacks, and no read quorum can be unaware of its epoch. Either shows that the epoch was started
// on other disks, or by force.
#pragma once

#include <span>
#include <string>

#include "base/result.h"
#include "protocol/control_log.pb.h"

namespace strew {

struct HolderCopy {
  std::string address;
  std::string disk;
  wire::ControlLogStatus status;
};

// Returns kConflict, naming both histories, unless source may replace the copies. They are sorted, the newest first.
Result<> check_single_history(const wire::ControlLogStatus& source, std::span<const HolderCopy> copies);

}  // namespace strew
