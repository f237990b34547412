// The checks that no client uses a volume, which precede its rollback or deletion, or a receive.
//
// Invariant: a client whose handshake has ended is in the catalog, or its volume has the flag of
// gateway/ownership/client_flags.h. The catalog has the flag of each detached volume.
#pragma once

#include "controller/http/command.h"

namespace strew::api {

struct IgnoredClients {
  bool fenced = false;  // Connections from before a fence.
  // Clients that TCP has timed out. A deletion ignores them, because they cannot reconnect after it.
  bool unreachable = false;
};

// Returns kConflict if the catalog has a client or an attached host of the volume.
Result<> check_recorded_clients(const ControlState& state, const VolumeCatalog::Volume& volume, IgnoredClients ignored);

// Returns kConflict if the controller knows of a client that is connected to the volume, or has lost its connection and
// may reconnect. It first waits for reports that are on their way.
Task<Result<>> check_no_clients(const ControlState& state, VolumeId id, IgnoredClients ignored = {});

// Adds the owner's flag to the catalog. Unless is_forced, it then fails if the volume has a client, or if the owner has
// not answered. The caller must delete or fence the volume before its next suspension: the owner may admit clients
// after that.
Task<Result<>> prepare_deletion(ControlState& state, Command& command, bool is_forced);

}  // namespace strew::api
