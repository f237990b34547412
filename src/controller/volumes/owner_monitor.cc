#include "controller/volumes/owner_monitor.h"

#include <algorithm>

namespace strew {
namespace {

// Longer than gateways take to notice the same outage of machines, or its end. With a takeover, it is still shorter
// than the timeout of a write.
constexpr Duration kStableWritabilityPeriod = 5s;

}  // namespace

void OwnerMonitor::tick() {
  const auto& journals = journals_.get_journals();
  const auto is_reporting = [&](JournalId id) {
    const auto entry = journals.find(id);
    return entry != journals.end() && journals_.is_gateway_up(entry->second) && entry->second.report;
  };
  std::erase_if(writabilities_, [&](const auto& entry) { return !is_reporting(entry.first); });
  std::set<JournalId> unwritable_ids;
  for (const auto& [id, journal] : journals) {
    if (!is_reporting(id)) continue;
    const Writability current{journal.report->is_writable(), runtime_.now()};
    Writability& recorded = writabilities_.try_emplace(id, current).first->second;
    if (recorded.is_writable != current.is_writable) recorded = current;
    if (has_stable_writability(id, false) && catalog_.has_volumes(id)) unwritable_ids.insert(id);
  }
  for (const auto& [id, journal] : journals) {
    if (unwritable_ids.empty()) return;
    if (!has_stable_writability(id, true)) continue;
    for (const auto& [volume_id, clients] : journal.clients.get_clients()) {
      const VolumeCatalog::Volume* volume = catalog_.find_volume(volume_id);
      if (volume == nullptr) continue;
      const JournalId owner{volume->get_record().journal()};
      if (unwritable_ids.erase(owner) > 0 && journals_.start_takeover(owner)) {
        runtime_.count_event("controller.unwritable_owner_replaced");
      }
    }
  }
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
