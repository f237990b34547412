// The leader's placement map and its repair, for one term.
#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>

#include "controller/membership/disk_table.h"
#include "controller/repair/placement_settings.h"
#include "controller/store/leader_store.h"
#include "placement/placement_map.h"
#include "protocol/chunk.h"
#include "rpc/client.h"

namespace strew {

struct PlacementSummary {
  bool has_map = false;
  // Every range has 12 complete fragments on 12 machines that answer. False from the moment that a disk fails.
  bool is_fully_redundant = false;
  // The most fragments that cannot be read in any range that may hold data. Above 4, that data is unavailable.
  uint32_t max_unavailable_count = 0;
  size_t max_lost_count = 0;        // An upper bound on the fragments that any chunk lacks, damaged ones included.
  size_t reported_lost_count = 0;   // The same, without the assumptions about pending scans and checks.
  bool has_writable_range = false;  // Some range has 10 disks that are neither failed nor silent.
  uint64_t degraded_range_count = 0;
  uint64_t over_rack_limit_range_count = 0;
  bool is_short_of_space = false;           // A repair waits because no eligible disk has enough free space.
  bool is_urgently_short_of_space = false;  // The same, for a stripe that lacks 3 or more fragments.
  bool is_short_of_machines = false;        // A repair waits because every machine with an up disk is in the layout.
};

class PlacementService {
 public:
  // Observes disks, which must not change after this object is destroyed.
  PlacementService(Runtime& runtime, LeaderStore& store, DiskTable& disks, RpcClient& client,
                   PlacementSettings settings);
  ~PlacementService();

  // Called once, after the disks are loaded and before any other method, with the decoded map of the store.
  Task<Result<>> load(PlacementMap map);
  // Builds the first map when the disk table is ready, and repairs. Returns only after the term has ended.
  Task<> run();

  // Returns the map, with all of its changes staged. Any reply from it must follow a sync().
  const PlacementMap& stage_map();
  // Stages what is new in the reports. The reply must follow a sync().
  void report_damage(const google::protobuf::RepeatedPtrField<wire::DamageReport>& reports);
  // The observer is called for the chunks that have fewer than 8 fragments although at most 2 disks have not answered.
  // It returns whether the chunk may still be needed, in which case its range keeps the former homes.
  void set_unrecoverable_chunk_observer(std::function<bool(const ChunkId&, bool is_last_report)> observer);
  // The observer is called when more than 4 members of a range were rolled back. Chunks may then have no fragment left,
  // which repair cannot notice.
  void set_mass_rollback_observer(std::function<void()> observer);
  // The estimator returns the part of the stored bytes that GC can free.
  void set_garbage_estimator(std::function<double()> estimator);
  // While the predicate is true, the checks and the cleanup of restarted disks proceed slowly.
  void set_busy_predicate(std::function<bool()> predicate);
  // Brings all disks to their shares by weight, and all ranges within the rack limit.
  void start_rebalance();
  // The same, and gives machine sets to a map without them. Fails if the cluster has too few machines for sets.
  Result<> request_machine_sets();

  bool has_map() const;
  // Its cost grows with the number of disks. Any reply from it must follow a sync().
  PlacementSummary get_summary() const;
  // Whether any range has the disk in its layout or as a former home.
  bool holds_data(DiskId disk) const;
  // The body of GET /v1/repair (docs/repair.md). The reply must follow a sync().
  nlohmann::json describe_repair() const;
  // The body of GET /v1/placement (docs/repair.md), from a pass over the map. The reply must follow a sync().
  Task<Result<nlohmann::json>> describe_machine_sets();

 private:
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace strew
