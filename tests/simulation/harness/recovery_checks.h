// What must become true, unaided, once the faults have stopped.
#pragma once

#include "tests/simulation/harness/workload.h"

namespace strew {

// The fragment index and the disk ID of each stored fragment.
using FragmentHolders = std::map<ChunkId, std::set<std::pair<size_t, uint32_t>>>;

Task<Result<>> list_referenced_chunks(SimulatedCluster& cluster, VolumeId volume, std::set<ChunkId>& chunks);
// Adds the disk's fragments to holders, and checks that they account for its used space.
Task<Result<>> list_fragments(SimulatedCluster& cluster, const nlohmann::json& disk, FragmentHolders& holders);

// Requires progress on every volume. Then suspends the workload, and requires health "ok", 12 valid fragments for each
// referenced chunk, no other fragment on any disk, no further retries, and a linearizable history that ends with a read
// of every byte.
Result<> check_recovery(SimulatedCluster& cluster, Workload& workload);

Result<> wait_for_health(SimulatedCluster& cluster, std::string_view expected_health);
// Requires that no disk holds a fragment beyond the 12 of each referenced chunk.
Result<> check_no_leaked_space(SimulatedCluster& cluster);
// Requires 12 valid fragments of every chunk, on 12 machines.
Result<> verify_chunks(SimulatedCluster& cluster);

}  // namespace strew
