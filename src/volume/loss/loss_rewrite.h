// Removes a volume's references to lost chunks, so that all that remains of it has full redundancy again.
#pragma once

#include "volume/loss/loss_audit.h"
#include "volume/snapshot/snapshot_maintainer.h"

namespace strew {

// Whether rewrite_lost_chunks has work.
bool needs_rewrite(const LossFindings& findings);

// Rewrites lost runs from the overlay, which loses nothing. For the chunks that are readable or whose loss is accepted,
// it marks the unreadable blocks as lost, moves the others into new chunks, and requests a merge that replaces the
// base. It does the same for the snapshots that have no clones.
Task<Result<>> rewrite_lost_chunks(std::shared_ptr<Volume> volume, SnapshotMaintainer& snapshots,
                                   const LossFindings& findings);

}  // namespace strew
