// Stores a volume's index.
//
// A root names the batch up to which it holds the index changes, and the journal keeps every batch from there on.
#pragma once

#include "volume/volume.h"

namespace strew {

using ChunkPins = std::vector<std::shared_ptr<const void>>;

// As write_runs, into chunks of the volume. Null blocks stand for all addresses.
Task<Result<>> append_runs(Volume& volume, const ExtentMap& map, const BlockSet* blocks, wire::VolumeRoot& root,
                           ChunkPins& pins);

// Tries a checkpoint if a snapshot would otherwise copy many index changes or runs. Requires the checkpoint lock.
Task<> prepare_capture(Volume& volume);

// Writes the index changes as a new run, or the whole overlay if the runs have grown too many, and commits the root.
Task<Result<>> write_checkpoint(Volume& volume);

// Replaces all runs with the overlay. Returns kBusy during a merge.
Task<Result<>> rewrite_checkpoint(Volume& volume);

// Appends the root and the index changes to the journal again.
Task<Result<>> carry_index_forward(Volume& volume);
// The same for background work, which waits for the carry window first.
Task<Result<>> carry_index_within_window(Volume& volume);
// Estimate what the index changes and the root each add to the journal's length. Each slice has a copy of them.
uint64_t estimate_carried_change_bytes(const Volume& volume);
uint64_t estimate_carried_root_bytes(const Volume& volume);
// The same for the root, or 0 if the journal need not keep the index.
uint64_t estimate_retained_root_bytes(const Volume& volume);

// Merges the overlay into a new base. Checkpoints go on meanwhile. It must not run concurrently with
// VolumeIndex::resolve_changes or with itself.
Task<Result<>> merge_overlay(Volume& volume);

}  // namespace strew
