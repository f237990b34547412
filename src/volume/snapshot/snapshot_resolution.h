// Gives the undecided blocks of snapshots their final content. Only releases before root version 3 stored such
// snapshots.
//
// Invariant: as in snapshot_compaction.h. A new root only adds runs, so it retains all that the snapshot's clones read.
#pragma once

#include "protocol/volume_service.pb.h"
#include "volume/loss/undecided_resolver.h"

namespace strew {

using JournalReaders = std::map<JournalId, std::shared_ptr<UndecidedResolver::JournalReader>>;

// Opens each journal that a listed snapshot depends on.
Result<JournalReaders> open_snapshot_journals(Volume& volume, const wire::SyncSnapshotsResponse& listing,
                                              UndecidedResolver& resolver);

// Replaces the roots whose journals are all decided, and returns false if there is none. readers are those of listing.
Task<Result<bool>> resolve_snapshots(Volume& volume, const wire::SyncSnapshotsResponse& listing,
                                     const JournalReaders& readers);

}  // namespace strew
