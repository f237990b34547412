#include "controller/http/report_coverage.h"

#include <algorithm>

#include "protocol/controller_client.h"

namespace strew {
namespace {

bool has_working_disk(const ControlState& state, const DiskRegistry::Machine& machine) {
  return std::ranges::any_of(machine.disks, [&](DiskId id) { return !state.registry.get_disks().at(id).is_failed(); });
}

}  // namespace

Duration get_max_report_age(const ControlState& state) {
  return compute_poll_interval(state.journals.get_journals().size()) + 750ms;
}

const wire::GatewayHeartbeatRequest* find_current_report(const ControlState& state,
                                                         const JournalTable::Journal& journal) {
  const bool is_recent = state.detector.get_observed_time() - journal.heartbeat_at < get_max_report_age(state);
  return journal.is_open() && journal.report && is_recent ? &*journal.report : nullptr;
}

bool has_current_clients(const ControlState& state, const JournalTable::Journal& journal) {
  return find_current_report(state, journal) != nullptr && journal.clients.is_complete();
}

std::set<std::string> list_unreported_gateways(const ControlState& state) {
  std::set<std::string> names;
  std::set<std::string_view> reported_threads;
  for (const auto& [id, journal] : state.journals.get_journals()) {
    const std::string& name = journal.record.gateway_name();
    if (has_current_clients(state, journal)) {
      reported_threads.insert(name);
    } else if (journal.is_open() && state.journals.get_gateways().contains(name) &&
               (state.journals.is_gateway_up(journal) || state.catalog.has_volumes(id))) {
      names.insert(name.substr(0, name.find('/')));
    }
  }
  // A journal is deleted after its takeover. NAME/N is a further thread of NAME, which may have restarted with fewer.
  for (const auto& [name, gateway] : state.journals.get_gateways()) {
    if (!name.contains('/') && !gateway.is_in_maintenance() && !reported_threads.contains(name)) names.insert(name);
  }
  return names;
}

bool has_reported_with_all_threads(const ControlState& state, const std::string& name) {
  bool has_first_thread = false;
  for (const JournalTable::Journal* journal : state.journals.list_thread_journals(name)) {
    if (journal->is_open() && !has_current_clients(state, *journal)) return false;
    has_first_thread |= journal->is_open() && journal->record.gateway_name() == name;
  }
  return has_first_thread;
}

bool is_awaiting_machines(const ControlState& state) {
  return state.detector.get_observed_time() < state.settings.gateway_timeout &&
         std::ranges::any_of(
             state.registry.get_machines(),
             [&](const auto& entry) {
               return !state.detector.has_reported(entry.first) && has_working_disk(state, entry.second);
             });
}

}  // namespace strew
