// Polls status, also during faults, and compares every reply with the fragments and slices that the disks hold.
//
// It reports a violation if consecutive replies overstate the redundancy of a chunk or batch that is still needed, list
// no problem although it exceeds the rack limit, or call data unreadable while no chunk is. It reads the nodes' indexes
// in memory, so it knows of corrupt blocks only from add_detected_corruption.
#pragma once

#include "tests/simulation/harness/cluster.h"

namespace strew {

class Disk;

class StatusMonitor {
 public:
  explicit StatusMonitor(SimulatedCluster& cluster);

  // The cluster has found these fragments corrupt. From now on their stored copies do not count.
  void add_detected_corruption(const ChunkId& chunk, FragmentSet indexes);

 private:
  using MachinesByFragment = std::map<size_t, std::set<size_t>>;
  using ChunkHolders = std::map<ChunkId, MachinesByFragment>;
  struct Claim {
    size_t machine_count = 0;  // The fewest machines that a stripe may be on.
    bool has_rack_limit = false;
  };
  struct MachineState {
    std::vector<Disk*> disks;  // The registered ones.
    uint64_t changed_reply_index = 0;
  };

  Task<> run();
  void observe_machines();
  Claim get_claim(const nlohmann::json& status) const;
  ChunkHolders list_chunk_holders(const std::function<bool(DiskId)>& is_included) const;
  bool is_claim_true(const Claim& claim, const MachinesByFragment& holders) const;
  Task<> check_batches(Claim claim, const nlohmann::json& status);
  Task<> check_chunks(Claim claim, const nlohmann::json& status);
  Task<> check_unreadable_data(const nlohmann::json& status);

  SimulatedCluster& cluster_;
  uint64_t reply_count_ = 0;
  std::map<size_t, MachineState> machines_;                         // By process index.
  std::set<std::tuple<ChunkId, DiskId, uint32_t>> corrupt_copies_;  // With the low part of the first sector.
  // The numbers of consecutive replies whose claim was false.
  std::map<ChunkId, size_t> false_counts_by_chunk_;
  std::map<DurabilityMonitor::BatchKey, size_t> false_counts_by_batch_;
  size_t false_unreadable_count_ = 0;
  bool was_data_unreadable_ = false;  // Since status began to say so.
  TaskScope scope_;
};

}  // namespace strew
