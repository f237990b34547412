// Balances the reads of a rebuild across machines.
//
// Layouts are random, so some machines share more ranges with a failed disk than others. Each task decodes from the 8
// that have been asked for the least.
#pragma once

#include <map>

#include "controller/repair/repair_assessment.h"

namespace strew {

class SourceBalancer {
 public:
  // Also counts the task's reads. stored_bytes is the size of one fragment index of range.
  FragmentSet choose_avoided_sources(const Range& range, const DiskIndex& disks, uint64_t stored_bytes,
                                     double read_amplification);
  void clear() { source_bytes_.clear(); }

 private:
  std::map<MachineId, uint64_t> source_bytes_;  // The reads asked of each machine since clear().
};

}  // namespace strew
