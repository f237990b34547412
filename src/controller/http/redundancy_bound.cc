#include "controller/http/redundancy_bound.h"

#include <algorithm>

#include "controller/http/report_coverage.h"
#include "controller/repair/repair_assessment.h"

namespace strew {
namespace {

// A write can be acknowledged without this many fragments, and only its gateway knows whether it was.
constexpr size_t kMaxUnwrittenCount = kFragmentCount - kWriteQuorum;

// Returns nothing unless the report lists the disk as needed.
std::optional<uint64_t> find_reported_start_id(const JournalTable::Journal& journal, uint32_t disk) {
  if (!journal.report) return std::nullopt;
  const auto& disks = journal.report->journal_disks();
  const auto index = static_cast<int>(std::ranges::find(disks, disk) - disks.begin());
  if (index == disks.size()) return std::nullopt;
  return index < journal.report->journal_disk_start_ids_size() ? journal.report->journal_disk_start_ids(index) : 0;
}

// Without a current report, any lane may hold a needed batch, and only an older one can show that a disk has not
// restarted.
LostFragmentCounts count_lost_slices(const DiskTable& disks, const JournalTable::Journal& journal,
                                     const wire::Lane& lane, const wire::GatewayHeartbeatRequest* report) {
  size_t unreachable_count = 0;
  size_t unverified_count = 0;  // Reopened, rolled back, or on the machine of another member.
  std::vector<MachineId> machines;
  for (const wire::Lane::Member& member : lane.members()) {
    const DiskEntry& disk = *disks.find_disk(DiskId{member.disk()});
    const std::optional<uint64_t> start_id = find_reported_start_id(journal, member.disk());
    if (report != nullptr && !start_id) return {};
    const bool is_reopened = start_id != disk.start_id;
    if (!is_reachable(disk)) {
      ++unreachable_count;
    } else if (is_reopened || disk.incarnation != member.incarnation() ||
               std::ranges::count(machines, disk.machine) != 0) {
      ++unverified_count;
    } else {
      machines.push_back(disk.machine);
    }
  }
  if (report == nullptr) return {.max_count = unreachable_count + unverified_count + kMaxUnwrittenCount};
  // The gateway's count includes the members that it knows to be unreachable.
  const size_t missing_count = std::max<size_t>(unreachable_count, report->max_missing_slice_count());
  return {missing_count, std::max<size_t>(missing_count, report->max_unconfirmed_slice_count()) + unverified_count};
}

}  // namespace

LostFragmentCounts count_lost_fragments(const ControlState& state, const PlacementSummary& summary) {
  if (!state.losses.list_damaged_volumes().empty()) return {kParityFragmentCount, kParityFragmentCount};
  if (!state.losses.list_suspected_volumes().empty()) return {summary.reported_lost_count, kParityFragmentCount};
  bool has_unchecked_chunks = !state.catalog.get_unchecked_volumes().empty();
  size_t reported_count = summary.reported_lost_count;
  size_t max_slice_count = 0;
  for (const auto& [id, journal] : state.journals.get_journals()) {
    // A decided journal without volumes exists only for the undecided blocks of adopted ones.
    if (!state.catalog.has_volumes(id) && journal.record.state() != wire::JOURNAL_DECIDED) continue;
    const wire::GatewayHeartbeatRequest* report = find_current_report(state, journal);
    has_unchecked_chunks |= report == nullptr || report->has_unchecked_chunks();
    for (const wire::Lane& lane : journal.record.lanes()) {
      const LostFragmentCounts slices = count_lost_slices(state.disks, journal, lane, report);
      reported_count = std::max(reported_count, slices.reported_count);
      max_slice_count = std::max(max_slice_count, slices.max_count);
    }
  }
  const size_t max_count =
      std::max(max_slice_count, summary.max_lost_count + (has_unchecked_chunks ? kMaxUnwrittenCount : 0));
  return {reported_count, max_count + state.detector.count_unverified_machines()};
}

}  // namespace strew
