// Writes the catalog of a full disk into a sparse file, without the fragments' data.
#pragma once

#include "protocol/chunk.h"
#include "runtime/runtime.h"

namespace strew {

inline constexpr uint32_t kFragmentsPerDisk = 16'000'000;
inline constexpr uint32_t kFilledVolumeCount = 200'000;

// The chunks of a disk have the indexes below kFragmentsPerDisk, and pseudorandom ring positions.
ChunkId make_filled_chunk_id(uint32_t index);

// Creates the file.
Task<Result<>> fill_catalog(Runtime& runtime, std::string path);

}  // namespace strew
