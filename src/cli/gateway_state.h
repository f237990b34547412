// A gateway's --state-directory: its ID, its cluster's ID, and the clients that an earlier release has stored there.
#pragma once

#include "cli/files.h"
#include "gateway/settings.h"

namespace strew {

// Sets settings.id, settings.cluster_identity and settings.stored_clients.
Result<> open_gateway_state(const Path& state_directory, GatewaySettings& settings);

}  // namespace strew
