#include "controller/journals/recovery_remedy.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <set>

namespace strew {

std::string describe_recovery_remedy(const wire::JournalRecord& journal, const DiskTable& disks) {
  if (journal.needs_operator() && !journal.allows_old_data()) {
    return "; it may have lost writes, so the blocks that they may have changed are not served: restore its disks, or "
           "run `strew loss revert` (DELETE /v1/possible-losses) to serve their earlier content";
  }
  if (journal.undecided_count() == 0) return "";
  std::set<std::string> awaited_disks;
  for (const wire::Lane& lane : journal.lanes()) {
    for (const wire::Lane::Member& member : lane.members()) {
      const DiskEntry& disk = *disks.find_disk(DiskId{member.disk()});
      if (disk.is_removed || (!disk.is_silent && disk.state != wire::DISK_FAILED)) continue;
      awaited_disks.insert(fmt::format("disk {} on {}", member.disk(), disks.get_machine(disk.machine).name));
    }
  }
  if (awaited_disks.empty()) return "; its last writes are undecided: check that this gateway reaches every node";
  return fmt::format(
      "; its last writes are undecided, and their blocks wait for {}: start those machines, or run "
      "`strew disk remove ID --force` for each disk that is destroyed",
      fmt::join(awaited_disks, ", "));
}

}  // namespace strew
