// A gateway's --state-directory: its ID, and the clients that no controller may know of.
#pragma once

#include "cli/files.h"
#include "gateway/settings.h"

namespace strew {

// Sets settings.id and settings.unreported_clients, and starts a thread that stores the changes of the latter.
Result<> open_gateway_state(const Path& state_directory, GatewaySettings& settings);

}  // namespace strew
