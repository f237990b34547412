// Destroys etcd's content, and plays the operator who then runs `strew recover`.
#pragma once

#include "tests/simulation/harness/cluster.h"

namespace strew {

// Erases the metadata store, deletes one of its keys, or rolls it back to old_snapshot or by up to 3 s.
void damage_metadata(SimulatedCluster& cluster, const SimulatedMetadataStore::Snapshot& old_snapshot);
// Runs in the admin's process. Returns the last refusal if the recovery is not complete after the timeout.
Task<Result<>> run_recover_command(SimulatedCluster& cluster, Duration timeout, bool force = false);

}  // namespace strew
