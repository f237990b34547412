// The part of JournalTable that decides when a journal is taken over, and by which gateway.
#include <algorithm>

#include "controller/journals/journal_table.h"
#include "protocol/journal_quorums.h"

namespace strew {
namespace {

constexpr size_t kMaxAssignmentsPerTick = 64;  // Each examines all journals.
// A journal that no client waits for goes only to a recoverer with fewer takeovers in progress. One that has lasted
// kStuckRecoveryPeriod no longer counts.
constexpr size_t kMaxRecoveriesInProgress = 8;
constexpr Duration kStuckRecoveryPeriod = 30s;

// Stops once the result is known. After a power loss each tick asks this of every lane.
bool has_enough_members(const wire::Lane& lane, size_t min_count, const auto& predicate) {
  size_t count = 0;
  for (size_t remaining_count = lane.members_size(); const wire::Lane::Member& member : lane.members()) {
    if (count >= min_count || count + remaining_count-- < min_count) break;
    if (predicate(member)) ++count;
  }
  return count >= min_count;
}

}  // namespace

void JournalTable::tick() {
  update_absences();
  size_t assignment_count = 0;
  bool are_recoverers_busy = false;
  for (auto& [id, journal] : journals_) {
    if (journal.is_open()) {
      if (!is_takeover_due(journal)) continue;
    } else {
      const Journal* recoverer = find_journal(JournalId{journal.record.recoverer()});
      if (recoverer != nullptr && recoverer->record.state() != wire::JOURNAL_DECIDED) continue;
    }
    const bool is_limited = journal.is_open() && !has_waiting_client(journal);
    if (is_limited && are_recoverers_busy) continue;
    const Journal* successor = choose_recoverer();
    if (successor == nullptr) break;
    if (is_limited && count_recoveries_in_progress(*successor) >= kMaxRecoveriesInProgress) {
      runtime_.count_event("controller.takeover_deferred");
      are_recoverers_busy = true;
      continue;
    }
    assign_recoverer(journal, *successor);
    if (++assignment_count == kMaxAssignmentsPerTick) break;
  }
  for (const JournalId id : std::set(closed_journals_)) delete_if_finished(id);
}

void JournalTable::update_absences() {
  AbsenceTracker::Counts counts;
  std::set<std::string_view> silent_names;  // Without the suffix of a thread.
  for (const auto& [id, journal] : journals_) {
    if (!journal.is_open()) continue;
    counts.has_recoverer |= can_recover(journal);
    if (!journal.report) {
      ++counts.unreported_journal_count;
    } else if (get_silence(journal) >= settings_.takeover_timeout && has_lost_lease(journal)) {
      const std::string_view name = journal.record.gateway_name();
      silent_names.insert(name.substr(0, name.find('/')));
    }
  }
  counts.silent_gateway_count = std::ssize(silent_names);
  absences_.update_counts(detector_.get_observed_time(), counts);
}

// A takeover ends the connections of a gateway that is only slow, so it starts early only for a client elsewhere.
bool JournalTable::is_takeover_due(const Journal& journal) const {
  if (journal.report && has_waiting_client(journal)) {
    return get_silence(journal) >= settings_.takeover_timeout && has_lost_lease(journal);
  }
  return !is_gateway_up(journal) && !absences_.is_awaited(detector_.get_observed_time(), journal.report.has_value()) &&
         has_lost_lease(journal);
}

bool JournalTable::has_waiting_client(const Journal& journal) const {
  return journal.located_at && detector_.get_observed_time() - *journal.located_at <= kRecentPeriod;
}

size_t JournalTable::count_recoveries_in_progress(const Journal& recoverer) const {
  return std::ranges::count_if(list_recovered_journals(recoverer.get_id()), [&](JournalId id) {
    return catalog_.has_volumes(id) &&
           detector_.get_observed_time() - journals_.at(id).assigned_at < kStuckRecoveryPeriod;
  });
}

Result<> JournalTable::start_takeover(JournalId id) {
  ASSIGN_OR_RETURN(Journal * journal, get_open_journal(std::to_underlying(id)));
  const Journal* successor = choose_recoverer();
  if (successor == nullptr || successor == journal) {
    return make_error(ErrorCode::kBusy, "no gateway is up to take over from gateway {}",
                      journal->record.gateway_name());
  }
  assign_recoverer(*journal, *successor);
  return {};
}

bool JournalTable::reports_renewal(MachineId machine, JournalId journal) const {
  const auto renewals = renewals_.find(machine);
  if (renewals == renewals_.end() || !detector_.is_heartbeat_recent(machine)) return false;
  const auto renewal = renewals->second.find(journal);
  return renewal != renewals->second.end() && (!detector_.has_reported_since(machine, renewal->second) ||
                                               detector_.get_observed_time() - renewal->second <= kRecentPeriod);
}

bool JournalTable::reaches_write_quorum(const Journal& journal) const {
  const auto is_reached = [&](const wire::Lane::Member& member) {
    return reports_renewal(disks_.find_disk(DiskId{member.disk()})->machine, journal.get_id());
  };
  return std::ranges::any_of(journal.record.lanes(), [&](const wire::Lane& lane) {
    return has_enough_members(lane, kWriteQuorum, is_reached);
  });
}

// True if, in every lane, enough nodes to deny a lease send heartbeats and report no renewal. Silent nodes are no
// evidence, and a gateway that reaches only a few nodes cannot delay its takeover.
bool JournalTable::has_lost_lease(const Journal& journal) const {
  const auto denies_lease = [&](const wire::Lane::Member& member) {
    const DiskEntry& disk = *disks_.find_disk(DiskId{member.disk()});
    if (disk.is_removed) return true;
    const MachineId machine = disk.machine;
    return renewals_.contains(machine) && detector_.is_heartbeat_recent(machine) &&
           !reports_renewal(machine, journal.get_id());
  };
  return std::ranges::all_of(journal.record.lanes(), [&](const wire::Lane& lane) {
    return has_enough_members(lane, kLeaseFenceQuorum, denies_lease);
  });
}

bool JournalTable::can_recover(const Journal& journal) const {
  return is_gateway_up(journal) && journal.report && get_silence(journal) <= kRecentPeriod;
}

// Prefers a gateway that can write, and then one with few recoveries now, and then in this term.
const JournalTable::Journal* JournalTable::choose_recoverer() const {
  std::map<uint64_t, size_t> recovery_counts;
  for (const JournalId id : closed_journals_) ++recovery_counts[journals_.at(id).record.recoverer()];
  const auto get_cost = [&](const Journal& journal) {
    return std::tuple(!journal.report->is_writable(), recovery_counts[journal.record.id()], journal.takeover_count);
  };
  const Journal* best = nullptr;
  for (const auto& [id, journal] : journals_) {
    if (!can_recover(journal)) continue;
    if (best == nullptr || get_cost(journal) < get_cost(*best)) best = &journal;
  }
  return best;
}

}  // namespace strew
