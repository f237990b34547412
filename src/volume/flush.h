// The two ways for memtable blocks to stop needing their journal batches.
#pragma once

#include "volume/volume.h"

namespace strew {

// Writes the blocks of the batches below the target into chunks. Unless the cluster is full, it fills those up with the
// next oldest blocks.
Task<Result<>> flush_memtable(Volume& volume, uint64_t target_sequence);

using ExtentObserver = absl::FunctionRef<void(std::span<const Extent>)>;

// Flushes the whole memtable as it is before the first suspension, and reports where each of those blocks went, even
// if it is overwritten meanwhile.
Task<Result<>> copy_memtable(Volume& volume, ExtentObserver on_written);

// Appends the blocks of the batches below the target to the journal again, at the pace of the carry window.
Task<Result<>> carry_memtable_forward(Volume& volume, uint64_t target_sequence);

}  // namespace strew
