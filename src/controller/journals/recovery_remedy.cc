#include "controller/journals/recovery_remedy.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <set>

#include "protocol/journal_quorums.h"

namespace strew {
namespace {

// Names the unresponsive and failed members. With is_fencing, only those of the lanes that cannot be fenced without
// them.
std::set<std::string> list_awaited_disks(const wire::JournalRecord& journal, const DiskTable& disks, bool is_fencing) {
  std::set<std::string> awaited_disks;
  for (const wire::Lane& lane : journal.lanes()) {
    std::set<std::string> lane_disks;
    size_t removed_count = 0;
    for (const wire::Lane::Member& member : lane.members()) {
      const DiskEntry& disk = *disks.find_disk(DiskId{member.disk()});
      if (disk.is_removed) ++removed_count;
      if (disk.is_removed || (!disk.is_silent && disk.state != wire::DISK_FAILED)) continue;
      lane_disks.insert(fmt::format("disk {} on {}", member.disk(), disks.get_machine(disk.machine).name));
    }
    const bool blocks_fence = lane_disks.size() + removed_count >= get_confirmation_quorum(journal);
    if (!is_fencing || blocks_fence) awaited_disks.merge(lane_disks);
  }
  return awaited_disks;
}

std::string describe_awaited_disks(const std::set<std::string>& awaited_disks) {
  return fmt::format("{}: start those machines, or run `strew disk remove ID --force` for each disk that is destroyed",
                     fmt::join(awaited_disks, ", "));
}

}  // namespace

std::string describe_recovery_remedy(const wire::JournalRecord& journal, const DiskTable& disks) {
  if (journal.needs_operator() && !journal.allows_old_data()) {
    return "; it may have lost writes, so the blocks that they may have changed are not served: restore its disks, "
           "and if this remains, run `strew loss revert` (DELETE /v1/possible-losses) to serve the latest content that "
           "the disks have";
  }
  if (journal.state() == wire::JOURNAL_RECOVERING) {
    const std::set<std::string> awaited_disks = list_awaited_disks(journal, disks, /*is_fencing=*/true);
    if (awaited_disks.empty()) return "";
    return fmt::format("; its takeover must fence {} disks of each lane, and waits for {}", get_fence_quorum(journal),
                       describe_awaited_disks(awaited_disks));
  }
  if (journal.undecided_count() == 0) return "";
  const std::set<std::string> awaited_disks = list_awaited_disks(journal, disks, /*is_fencing=*/false);
  if (awaited_disks.empty())
    return "; its last writes are undecided: check that this gateway reaches every node, and that their disks have "
           "space";
  return "; its last writes are undecided, and their blocks wait for " + describe_awaited_disks(awaited_disks);
}

}  // namespace strew
