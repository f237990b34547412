// What `strew placement show` prints: the machine sets of the map, and the risk that follows from them.
#pragma once

#include <nlohmann/json.hpp>

#include "controller/repair/placement_context.h"
#include "runtime/sync.h"

namespace strew {

// The machines that have a disk which accepts data.
size_t count_data_machines(const DiskTable& disks);

class PlacementReport {
 public:
  explicit PlacementReport(const PlacementContext& context) : context_(context) {}

  // Requires a map. Concurrent calls share a pass over it, and an unchanged map needs none.
  Task<nlohmann::json> describe_map();

 private:
  // The version of the map, and the change count of the disks.
  std::pair<uint64_t, uint64_t> get_input_version() const;

  const PlacementContext& context_;
  Semaphore pass_lock_{1};
  std::pair<uint64_t, uint64_t> reported_version_;  // At the start of the last complete pass.
  nlohmann::json report_;
};

}  // namespace strew
