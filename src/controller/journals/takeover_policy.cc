// The part of JournalTable that decides when a journal is taken over, and by which gateway.
#include <algorithm>

#include "controller/journals/journal_table.h"
#include "protocol/journal_quorums.h"

namespace strew {
namespace {

constexpr size_t kMaxAssignmentsPerTick = 64;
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
  std::optional<std::set<RecovererRank>> ranks;
  for (auto& [id, journal] : journals_) {
    if (journal.is_open()) {
      // A gateway that renews its lease at this leader's nodes is not that of an original beside a rehearsal.
      if (!journal.record.unconfirmed_address().empty() && reaches_write_quorum(journal)) {
        swap_addresses(journal.record);
      }
      if (!is_takeover_due(journal)) continue;
    } else {
      const Journal* recoverer = find_journal(JournalId{journal.record.recoverer()});
      if (recoverer != nullptr && recoverer->record.state() != wire::JOURNAL_DECIDED) continue;
    }
    const bool is_limited = journal.is_open() && !has_waiting_client(journal);
    if (is_limited && are_recoverers_busy) continue;
    if (!ranks) ranks = rank_recoverers();
    if (can_recover(journal)) ranks->erase(rank_recoverer(journal));
    if (ranks->empty()) break;
    const Journal& successor = *find_journal(ranks->begin()->journal);
    if (is_limited && count_recoveries_in_progress(successor) >= kMaxRecoveriesInProgress) {
      runtime_.count_event("controller.takeover_deferred");
      are_recoverers_busy = true;
      continue;
    }
    ranks->erase(ranks->begin());
    assign_recoverer(journal, successor);
    ranks->insert(rank_recoverer(successor));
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

void JournalTable::record_heartbeat_arrival(JournalId id) {
  const auto found = journals_by_id_.find(id);
  if (found != journals_by_id_.end()) found->second->arrival_at = detector_.get_observed_time();
}

Duration JournalTable::get_time_since_arrival(const Journal& journal) const {
  return detector_.get_observed_time() - std::max(journal.heartbeat_at, journal.arrival_at);
}

bool JournalTable::is_gateway_silent(const Journal& journal) const {
  return !journal.is_open() || get_time_since_arrival(journal) >= settings_.gateway_timeout;
}

// A takeover ends the connections of a gateway that is only slow, so it starts early only for a client elsewhere.
bool JournalTable::is_takeover_due(const Journal& journal) const {
  if (journal.report && has_waiting_client(journal)) {
    return get_time_since_arrival(journal) >= settings_.takeover_timeout && has_lost_lease(journal);
  }
  return is_gateway_silent(journal) &&
         !absences_.is_awaited(detector_.get_observed_time(), journal.report.has_value()) && has_lost_lease(journal);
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
  const std::set<RecovererRank> ranks = rank_recoverers();
  if (ranks.empty() || ranks.begin()->journal == id) {
    return make_error(ErrorCode::kBusy, "no gateway is up to take over from gateway {}",
                      journal->record.gateway_name());
  }
  assign_recoverer(*journal, *find_journal(ranks.begin()->journal));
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

JournalTable::RecovererRank JournalTable::rank_recoverer(const Journal& journal) const {
  return {.is_unwritable = !journal.report->is_writable(),
          .recovery_count = list_recovered_journals(journal.get_id()).size(),
          .takeover_count = journal.takeover_count,
          .journal = journal.get_id()};
}

std::set<JournalTable::RecovererRank> JournalTable::rank_recoverers() const {
  std::set<RecovererRank> ranks;
  for (const auto& [id, journal] : journals_) {
    if (can_recover(journal)) ranks.insert(rank_recoverer(journal));
  }
  return ranks;
}

}  // namespace strew
