// Which reports the leader lacks, and so which of its figures are partial or unknown.
#pragma once

#include <set>
#include <string>

#include "controller/control_state.h"

namespace strew {

// A gateway's report is current for this long: 1 s, and more where the gateways send fewer heartbeats.
Duration get_max_report_age(const ControlState& state);

// Returns null unless the journal is open and its gateway's last report is current.
const wire::GatewayHeartbeatRequest* find_current_report(const ControlState& state,
                                                         const JournalTable::Journal& journal);
// Whether that report also covers all of the gateway's clients.
bool has_current_clients(const ControlState& state, const JournalTable::Journal& journal);
// Returns the gateway processes that have a thread without current clients.
std::set<std::string> list_unreported_gateways(const ControlState& state);

// If true, list_unreported_gateways lacks the name. It visits no other gateway.
bool has_reported_with_all_threads(const ControlState& state, const std::string& name);
// True in the first seconds of a term, while a machine that has a working disk has not reported.
bool is_awaiting_machines(const ControlState& state);

}  // namespace strew
