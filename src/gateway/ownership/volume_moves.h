// The three ways in which a volume changes its owner: attach, release and adoption.
#pragma once

#include "gateway/ownership/adoption_scheduler.h"
#include "gateway/ownership/move_batcher.h"
#include "gateway/ownership/write_order.h"

namespace strew {

// One attempt to attach a detached volume to the journal. Returns its current record, whoever owns it.
Task<Result<wire::VolumeRecord>> attach_volume(MoveBatcher& batcher, JournalId journal,
                                               const wire::VolumeRecord& record);

// Fails if the catalog cannot store a root of this size: with kBusy after requesting a merge that will make it fit, and
// otherwise with kConflict.
Result<> check_released_root_size(Volume& volume, size_t root_bytes);

// Stops the volume's writes, stores all of its state in chunks, and detaches it. On success the caller must close the
// volume. On an error it is serving again. It never resumes while the outcome of the detach is unknown.
Task<Result<>> release_volume(Volume& volume, MoveBatcher& batcher, const WriteOrder& order);

// Carries a recovered volume into this journal and records that. The volume's epoch is one above the record's.
// Returns the new record.
Task<Result<wire::VolumeRecord>> adopt_volume(Volume& volume, const wire::VolumeRecord& record, bool has_records,
                                              AdoptionScheduler& scheduler, MoveBatcher& batcher);

}  // namespace strew
