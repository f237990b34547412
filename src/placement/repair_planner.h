// Chooses a target disk for each fragment index that must move, under load bounds per disk and per machine.
//
// Machines get equal shares of the bytes read, because their links are the bottleneck, as far as that keeps each disk
// near its share by weight. A range that is too large for those shares is cut into pieces, and the pieces are assigned
// in descending size: to the first probed disk within both shares, or else to the least loaded one.
//
// That greedy pass can fill a disk that is the only alternative for a later piece, which is common when few
// machines are outside each range. So while a disk exceeds 1.5 times its fair share, pieces are then reassigned along
// augmenting paths. With pieces of equal size, that minimizes the highest load. If it ends just above twice the fair
// share, the caller plans again with finer pieces.
//
// A drain gives the ranges of one machine set to one machine, so that it adds few sets. A rebuild does not: a target
// that read from only 11 machines would be as slow as the slowest of them.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "placement/ring.h"

namespace strew {

struct TargetState {
  bool is_eligible = false;
  uint64_t assigned_bytes = 0;  // Of earlier plans, and not finished.
  uint64_t rebuilt_bytes = 0;   // Of earlier plans for the same rebuild, and finished.
  // The free space before assigned_bytes is subtracted.
  uint64_t repair_free_bytes = 0;
  uint64_t rebalance_free_bytes = 0;
  uint64_t write_margin_bytes = 0;  // A rebuild exceeds the rack limit sooner than leave clients less than this.
  uint64_t headroom_bytes = 0;      // The part of repair_free_bytes that is left to client writes.
};

struct MeasuredFragment {
  RingPosition position = 0;
  uint32_t stored_bytes = 0;
};

struct MoveRequest {
  Range range;
  std::array<MachineId, kFragmentCount> machines{};  // Of range.layout.
  // By fragment index: the machine of a former home that still has the older chunks, or MachineId{}.
  std::array<MachineId, kFragmentCount> source_machines{};
  FragmentSet fragments;      // The indexes to move.
  bool is_rebalance = false;  // No fragment is lost, so the repair reserve is not available.
  bool may_take_headroom = false;
  uint64_t stored_bytes = 0;                                  // Of one fragment index.
  std::vector<MeasuredFragment> chunks;                       // Needed only above get_max_piece_bytes().
  double read_amplification = kReedSolomonReadAmplification;  // Weights the load on the target's link.
};

struct PlannedPiece {
  RingPosition first = 0;
  RingPosition last = 0;
  uint64_t stored_bytes = 0;
  Layout targets{};                // DiskId{} where the index stays or has no target.
  bool is_short_of_space = false;  // An index has no target only because no eligible disk has enough free space.
};

enum class PieceSize : uint8_t { kNormal, kFine };

// The work comes in small steps, so that the caller can interleave other work.
class RepairPlanner {
 public:
  // targets is parallel to the disks of ring, whose weights are capacities in bytes. total_bytes is the sum that the
  // requests will move. get_max_piece_bytes() is at least min_piece_bytes. ring outlives the planner.
  RepairPlanner(const Ring& ring, const std::vector<TargetState>& targets, uint64_t total_bytes,
                uint64_t min_piece_bytes, PieceSize piece_size = PieceSize::kNormal);

  uint64_t get_max_piece_bytes() const { return max_piece_bytes_; }

  // All requests are added before the first piece is assigned.
  void add_request(MoveRequest request);
  // Returns false when no piece was left.
  bool assign_next_piece();
  // Called after the last piece is assigned. Returns false when the highest load is low enough or cannot be reduced.
  bool reduce_max_load();
  // Called after reduce_max_load has returned false.
  bool needs_finer_pieces() const;
  // Returns the pieces of a request, by its order of addition. They cover its range in ascending position. A range is
  // not cut unless a piece has a target.
  std::vector<PlannedPiece> get_pieces(size_t request_index) const;

 private:
  struct Load {
    // A share is never less than one piece.
    bool is_within_share(double added_bytes, double share_factor = 1) const {
      return added_bytes == 0 || assigned_bytes == 0 || assigned_bytes + added_bytes <= share_factor * share_bytes;
    }

    double share_bytes = 0;
    double assigned_bytes = 0;
  };
  struct PieceReference {
    uint64_t stored_bytes;
    uint32_t plan_index;
    uint32_t piece_index;

    auto operator<=>(const PieceReference&) const = default;
  };
  struct Disk : Load {
    TargetState state;
    double fair_share_bytes = 0;                 // By weight alone, and of the whole rebuild.
    std::vector<PieceReference> movable_pieces;  // They hold data, and only one of their fragment indexes moves.
  };
  struct Machine : Load {
    std::vector<uint32_t> disk_indexes;  // The eligible ones.
  };
  struct Plan {
    MoveRequest request;
    std::vector<PlannedPiece> pieces;
  };
  // A piece that leaves a disk, which then receives the piece of the previous step of its path.
  struct PathStep {
    PieceReference piece;
    uint32_t disk_index;
    std::optional<size_t> previous_step_index;
    uint64_t first_piece_bytes;  // Of the path's first step.
  };
  struct Demand;

  void compute_shares(uint64_t total_bytes);
  // machines are those of the piece's layout, with the targets that it has so far.
  Demand make_demand(const PieceReference& piece, size_t fragment_index,
                     std::array<MachineId, kFragmentCount> machines);
  Demand make_movable_demand(const PieceReference& piece);
  bool has_free_space(uint32_t disk_index, const Demand& demand, uint64_t released_bytes = 0) const;
  std::optional<uint32_t> choose_target(Demand& demand);
  // Returns the least loaded disk of the machine, if that may take the piece for the sake of its set.
  std::optional<uint32_t> find_target_of_set(const Demand& demand, uint32_t machine_index) const;
  std::optional<uint32_t> probe_target(const Demand& demand) const;
  std::optional<uint32_t> find_least_loaded_target(Demand& demand) const;
  void set_target(const PieceReference& piece, const Demand& demand, uint32_t disk_index);
  // sign is 1 or -1.
  void add_load(uint32_t disk_index, const Demand& demand, double sign);
  // The piece's load on a machine, scaled so that all requests together have the same load as on the disks.
  double get_link_bytes(const Demand& demand) const;

  // The disk's bytes in this rebuild plus added_bytes, over its fair share, which is at least one fragment.
  double get_share_ratio(const Disk& disk, double added_bytes = 0) const;
  // 0 for a disk without a movable piece.
  double get_movable_ratio(const Disk& disk) const { return disk.movable_pieces.empty() ? 0 : get_share_ratio(disk); }
  // Appends the steps that can follow steps[step_index]. Returns a disk that ends the path, if there is one.
  std::optional<uint32_t> extend_path(std::vector<PathStep>& steps, size_t step_index, std::vector<bool>& is_visited);
  void apply_path(const std::vector<PathStep>& steps, size_t last_step_index, uint32_t last_disk_index);

  const Ring& ring_;
  std::vector<Disk> disks_;
  std::vector<Machine> machines_;
  absl::btree_set<std::pair<double, uint32_t>> machines_by_load_;  // Those with a share.
  uint64_t max_piece_bytes_ = UINT64_MAX;
  uint64_t max_free_bytes_ = 0;
  uint64_t max_free_bytes_above_headroom_ = 0;
  uint32_t max_fragment_bytes_ = 0;
  uint64_t examined_disk_count_ = 0;  // By reduce_max_load().
  uint64_t max_examined_disk_count_ = 0;
  double requested_bytes_ = 0;
  double requested_read_bytes_ = 0;
  std::vector<Plan> plans_;
  // By the sorted machines that stay in a drained range: the machine that took the last such piece. Never iterated.
  absl::flat_hash_map<std::array<MachineId, kFragmentCount>, uint32_t> drain_machines_;
  std::vector<PieceReference> unassigned_;  // A max-heap.
};

}  // namespace strew
