#include "controller/volumes/owner_monitor.h"

#include <algorithm>

#include "protocol/controller_client.h"

namespace strew {
namespace {

// Longer than gateways take to notice the same outage of machines, or its end. With a takeover, it is still shorter
// than the timeout of a write.
constexpr Duration kStableWritabilityPeriod = 5s;

}  // namespace

void OwnerMonitor::tick() {
  const auto& journals = journals_.get_journals();
  // In a large cluster the reports change only every few ticks.
  if (++skipped_tick_count_ < compute_poll_interval(journals.size()) / FailureDetector::kTickInterval) return;
  skipped_tick_count_ = 0;
  absl::erase_if(writabilities_, [&](const auto& entry) { return journals_.find_journal(entry.first) == nullptr; });
  // Most ticks find every journal open and writable, and then need no further pass.
  bool are_all_writable = true;
  for (const auto& [id, journal] : journals) {
    // Of a silent gateway, the nodes can tell only that it cannot write.
    const bool is_reporting = journals_.is_gateway_up(journal) && journal.report;
    are_all_writable &= is_reporting && journal.report->is_writable();
    if (!is_reporting && (!journal.is_open() || journals_.reaches_write_quorum(journal))) {
      writabilities_.erase(id);
      continue;
    }
    const Writability current{is_reporting && journal.report->is_writable(), runtime_.now()};
    Writability& recorded = writabilities_.try_emplace(id, current).first->second;
    if (recorded.is_writable != current.is_writable) recorded = current;
  }
  if (are_all_writable) return;
  std::set<JournalId> unwritable_ids;
  for (const auto& [id, journal] : journals) {
    const JournalTable::Journal* serving = journals_.find_serving_journal(id);
    if (serving == nullptr || !serving->is_open() || !catalog_.has_volumes(id)) continue;
    // An owner writes without a controller, but a recoverer cannot adopt.
    const bool is_silent_recoverer = !journal.is_open() && journals_.is_gateway_silent(*serving);
    if (is_silent_recoverer && serving->report && !catalog_.has_volumes(serving->get_id())) {
      replace_stuck_recoverer(id);
    } else if (is_silent_recoverer || has_stable_writability(serving->get_id(), false)) {
      unwritable_ids.insert(serving->get_id());
    }
  }
  for (const auto& [id, journal] : journals) {
    if (unwritable_ids.empty()) return;
    if (!has_stable_writability(id, true)) continue;
    for (const auto& [volume_id, clients] : journal.clients.get_reports()) {
      const VolumeCatalog::Volume* volume = catalog_.find_volume(volume_id);
      if (volume == nullptr || clients.connection_count() == 0) continue;
      const JournalTable::Journal* owner = journals_.find_serving_journal(JournalId{volume->get_record().journal()});
      if (owner != nullptr && unwritable_ids.erase(owner->get_id()) > 0 && journals_.start_takeover(owner->get_id())) {
        runtime_.count_event("controller.unwritable_owner_replaced");
      }
    }
  }
}

void OwnerMonitor::replace_stuck_recoverer(JournalId id) {
  const JournalTable::Journal* recoverer = journals_.find_serving_journal(id);
  if (recoverer == nullptr || recoverer->get_id() == id) return;
  if (!journals_.is_gateway_silent(*recoverer) && !is_replaceable(recoverer->get_id())) return;
  if (journals_.start_takeover(recoverer->get_id())) runtime_.count_event("controller.stuck_recoverer_replaced");
}

bool OwnerMonitor::is_replaceable(JournalId id) const {
  return has_stable_writability(id, false) && std::ranges::any_of(writabilities_, [&](const auto& entry) {
           return has_stable_writability(entry.first, true);
         });
}

bool OwnerMonitor::has_stable_writability(JournalId id, bool is_writable) const {
  const auto entry = writabilities_.find(id);
  return entry != writabilities_.end() && entry->second.is_writable == is_writable &&
         runtime_.now() - entry->second.change_time >= kStableWritabilityPeriod;
}

}  // namespace strew
