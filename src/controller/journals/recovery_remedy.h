// Tells the operator what ends a journal's recovery.
#pragma once

#include <string>

#include "controller/membership/disk_table.h"
#include "protocol/records.pb.h"

namespace strew {

// Returns a suffix for the journal's problem in status, or an empty string unless it has undecided batches.
std::string describe_recovery_remedy(const wire::JournalRecord& journal, const DiskTable& disks);

}  // namespace strew
