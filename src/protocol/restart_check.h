// The division of work between a chunk's writer and the controller's check of a restarted disk.
#pragma once

#include "base/units.h"

namespace strew {

// The controller compares a disk with its peers this long after the disk has registered a restart. That covers every
// write that has ended by then. A write that ends later requests a check, unless a view of at most this age shows that
// none of its disks has restarted since it began.
inline constexpr Duration kRestartCheckDelay = 1s;

}  // namespace strew
