// The memtable blocks of a recovered volume whose payloads are still in its former journal.
#pragma once

#include "volume/volume.h"

namespace strew {

// Makes one attempt. It fails if the volume has meanwhile been closed, or has loaded its blocks.
Task<Result<Buffer>> read_recovered_block(Volume& volume, RecoveredBlock block);
// Puts all of them into the memtable, or none if it fails. The volume then no longer needs the former journal.
Task<Result<>> load_recovered_blocks(Volume& volume);
// Returns when the journal is within its limit, or none of its current batches is needed. Until then, the memtables
// that were appended to it count against VolumeContext::adopted_bytes.
Task<> wait_until_adoptions_are_flushed(Journal& journal);

}  // namespace strew
