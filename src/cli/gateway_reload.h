// Replaces a gateway's program by the installed one, in the same process and with its clients' connections
// (journal/design/gateway-reload.md).
//
// Invariant: until every thread has drained its requests, a failure leaves the gateway serving as before.
#pragma once

#include "cli/gateway_threads.h"

namespace strew {

// The hidden options of `strew gateway` through which one release starts another.
inline constexpr const char* kCheckReloadOption = "--check-reload";
inline constexpr const char* kReloadStateOption = "--reload-state";

// Reads and closes descriptor. With -1, it returns the state of a first start.
Result<wire::ReloadState> load_reload_state(int descriptor);

// What the installed program does for kCheckReloadOption, once it has accepted its options and configuration.
Task<Result<>> check_reload(LinuxRuntime& runtime, const GatewaySettings& settings, ClusterVersion active_version);

// Runs on the first thread. Returns only if the gateway keeps running this program.
Task<> reload_gateway(LinuxRuntime& runtime, GatewayThreads& threads, std::string executable_path);

}  // namespace strew
