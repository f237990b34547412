// Builds an index from a root, and a volume from its root and its recovered records.
#pragma once

#include "volume/volume.h"

namespace strew {

// Passes read errors to the volume's loss state.
ReadErrorHandler make_read_error_handler(Volume& volume);

// Returns null for an empty base.
std::shared_ptr<IndexBase> open_base(Volume& volume, const wire::IndexBase& base, ReadErrorHandler handle_error);

// Loads a root's base and runs into an empty index. Unreadable runs are handled as in load_runs.
Task<Result<>> load_index(Volume& volume, const wire::VolumeRoot& root, VolumeIndex& index,
                          ReadErrorHandler handle_error, IndexAccess access = IndexAccess::kBackground);

// Builds the state from the last root among the records, or else from root_bytes, and from the records. It retries
// until each run is read or accepted as lost, or the volume closes. Meanwhile the other addresses are readable.
// source is that of the undecided records, all of which are data records.
Task<Result<>> load_volume(Volume& volume, Buffer root_bytes, std::vector<Record> records, UndecidedSource source = {});

}  // namespace strew
