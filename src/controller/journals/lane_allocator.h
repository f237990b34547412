// Chooses the disks of new lanes, and knows the live lanes of each disk.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <set>
#include <span>
#include <vector>

#include "controller/membership/rack_limit.h"
#include "placement/ring.h"

namespace strew {

struct LaneRequirements {
  size_t min_up_count = kDataFragmentCount;  // Of up disks that are not avoided.
  size_t min_fast_count = 0;                 // Of those that are not slow either.
  std::set<DiskId> avoided_disks;
  bool requires_rack_limit = false;
};

class LaneAllocator {
 public:
  explicit LaneAllocator(const DiskTable& disks) : disks_(disks) {}

  // Returns 12 disks on 12 machines. It prefers, in this order: up disks, the rack limit, disks with free space,
  // disks and then machines that the journal's other lanes do not use, disks and then machines with few lanes, and the
  // ring's order.
  std::optional<wire::Lane> draw_lane(uint64_t lane_id, const wire::JournalRecord& journal,
                                      const LaneRequirements& requirements);

  void add_lane(const wire::Lane& lane);
  void remove_lane(const wire::Lane& lane);
  bool exceeds_rack_limit(const wire::Lane& lane) const { return rack_limit_.is_exceeded_by(lane); }
  // In ascending order. Valid until the next add_lane() or remove_lane().
  std::span<const uint64_t> get_live_lanes(DiskId disk) const;
  bool has_live_lane(DiskId disk) const { return !get_live_lanes(disk).empty(); }

 private:
  struct Candidate;

  void update_ring();
  bool is_optimal(const std::vector<Candidate>& members) const;
  std::vector<Candidate> select_members(const std::vector<DiskId>& proposals, const wire::JournalRecord& journal,
                                        const LaneRequirements& requirements);

  const DiskTable& disks_;
  RackLimit rack_limit_{disks_};
  Ring ring_;
  uint64_t ring_change_count_ = 0;
  std::vector<std::vector<uint64_t>> lanes_by_disk_;            // The index is the disk ID.
  absl::flat_hash_map<MachineId, size_t> machine_lane_counts_;  // Counted again with each new ring, as disks may move.
};

}  // namespace strew
