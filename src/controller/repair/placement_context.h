// What the parts of repair share.
#pragma once

#include <vector>

#include "controller/membership/disk_table.h"
#include "controller/repair/placement_store.h"
#include "controller/repair/repair_assessment.h"
#include "placement/repair_planner.h"
#include "protocol/chunk.h"
#include "rpc/client.h"

namespace strew {

struct PlacementContext {
  const std::string& get_address(DiskId disk) const {
    return disk_table.get_machine(disks.get_disk(disk).machine).address;
  }
  // Ends a step of work that no client waits for. After a power loss that work is minutes of the leader's time.
  [[nodiscard]] auto yield_to_requests() const { return sleep_for(is_leader_busy() ? 100ms : 0ms); }

  Runtime& runtime;
  LeaderStore& store;
  const DiskTable& disk_table;
  RpcClient& client;
  const PlacementSettings& settings;
  PlacementStore& placement;
  const DiskIndex& disks;
  std::function<bool(const ChunkId&, bool is_last_report)> observe_unrecoverable_chunk = [](const ChunkId&, bool) {
    return true;
  };
  std::function<void()> observe_mass_rollback = [] {};
  std::function<double()> estimate_garbage_fraction = [] { return 0.0; };
  std::function<bool()> is_leader_busy = [] { return false; };
};

struct Interval {
  RingPosition first = 0;
  RingPosition last = 0;
};

struct IntervalUsage {
  uint64_t stored_bytes = 0;
  double read_amplification = kReedSolomonReadAmplification;
  std::vector<MeasuredFragment> chunks;
  uint64_t chunk_digest = 0;
  FragmentSet fragment_indexes;
};

// Returns the ranges that overlap the interval, which was a range before any splits.
std::vector<Range> list_ranges_in(const PlacementMap& map, Interval interval);

// Returns what a disk of the table holds in each interval. node.proto describes vacated_version.
Task<Result<std::vector<IntervalUsage>>> measure_intervals(const PlacementContext& context, DiskId disk,
                                                           std::vector<Interval> intervals, bool includes_chunks,
                                                           Duration timeout, uint64_t vacated_version = 0);

}  // namespace strew
