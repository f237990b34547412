#include "placement/repair_planner.h"

#include <algorithm>
#include <limits>

#include "placement/shares.h"

namespace strew {
namespace {

// How far equal shares for machines may push a disk above its share by weight.
constexpr double kMaxShareSkew = 1.25;
// Twice a disk's share by weight, as a multiple of its skewed share.
constexpr double kMaxDiskLoad = 2 / kMaxShareSkew;
// A target can exceed its share by one piece.
constexpr double kMaxPiecePerDiskShare = 0.6;
constexpr double kMaxPiecePerMachineShare = 1.0 / 16;
// Ranges are never merged, so a small plan must not cut them far below their usual size.
constexpr double kMinPiecePerCapacity = 1.0 / 16384;
constexpr uint32_t kProbeCount = 16;
constexpr size_t kComparedMachineCount = 8;

// Cuts between chunks, into pieces of similar size that exceed max_bytes only if they have one position.
std::vector<PlannedPiece> cut_range(const MoveRequest& request, std::vector<MeasuredFragment> chunks,
                                    uint64_t max_bytes) {
  std::erase_if(chunks, [&](const MeasuredFragment& chunk) {
    return chunk.position < request.range.first || chunk.position > request.range.last;
  });
  std::vector<PlannedPiece> pieces = {{.first = request.range.first, .last = request.range.last}};
  if (request.stored_bytes <= max_bytes || chunks.empty()) {
    pieces.back().stored_bytes = request.stored_bytes;
    return pieces;
  }
  std::ranges::sort(chunks, {}, &MeasuredFragment::position);
  const uint64_t even_bytes = request.stored_bytes / divide_rounding_up(request.stored_bytes, max_bytes);
  RingPosition previous_position = chunks.front().position;
  for (const MeasuredFragment& chunk : chunks) {
    PlannedPiece& piece = pieces.back();
    const bool is_full = piece.stored_bytes >= even_bytes || piece.stored_bytes + chunk.stored_bytes > max_bytes;
    if (is_full && chunk.position != previous_position) {
      piece.last = previous_position + (chunk.position - previous_position - 1) / 2;
      pieces.push_back({.first = piece.last + 1, .last = request.range.last});
    }
    pieces.back().stored_bytes += chunk.stored_bytes;
    previous_position = chunk.position;
  }
  return pieces;
}

}  // namespace

// One fragment index of one piece.
struct RepairPlanner::Demand {
  bool allows_machine(MachineId machine) const {
    return std::ranges::count(other_machines, machine) == 0 &&
           (rack_ring == nullptr || rack_ring->has_rack_room(machine, other_machines));
  }
  bool allows_disk(DiskId disk) const {
    const auto holds_other_index = [&](const FormerHome& home) {
      return home.disk == disk && home.fragment_index != fragment_index;
    };
    return disk != request.range.layout[fragment_index] &&
           std::ranges::none_of(request.range.former_homes, holds_other_index);
  }

  const MoveRequest& request;
  PlannedPiece& piece;
  size_t fragment_index;
  std::array<MachineId, kFragmentCount> other_machines;
  const Ring* rack_ring;  // Null if the rack limit does not apply.
};

RepairPlanner::RepairPlanner(const Ring& ring, const std::vector<TargetState>& targets, uint64_t total_bytes)
    : ring_(ring), disks_(targets.size()), machines_(ring.get_machine_count()) {
  for (uint32_t index = 0; index < targets.size(); ++index) {
    const TargetState& target = targets[index];
    if (!target.is_eligible) continue;
    Machine& machine = machines_[ring.get_machine_index(index)];
    machine.disk_indexes.push_back(index);
    disks_[index].state = target;
    disks_[index].assigned_bytes = static_cast<double>(target.assigned_bytes);
    machine.assigned_bytes += disks_[index].assigned_bytes;
    total_bytes += target.assigned_bytes;
    max_free_bytes_ =
        std::max(max_free_bytes_, target.repair_free_bytes - std::min(target.repair_free_bytes, target.assigned_bytes));
  }
  compute_shares(std::max<uint64_t>(1, total_bytes));
}

void RepairPlanner::compute_shares(uint64_t total_bytes) {
  const auto get_weight = [&](uint32_t disk_index) {
    return static_cast<double>(std::max<uint64_t>(1, ring_.get_disks()[disk_index].weight));
  };
  std::vector<double> weights(machines_.size());
  double total_weight = 0;
  double disk_count = 0;
  for (size_t index = 0; index < machines_.size(); ++index) {
    for (const uint32_t disk_index : machines_[index].disk_indexes) weights[index] += get_weight(disk_index);
    total_weight += weights[index];
    disk_count += static_cast<double>(machines_[index].disk_indexes.size());
  }
  if (disk_count == 0) return;

  const auto total = static_cast<double>(total_bytes);
  std::vector<double> equal_weights;
  std::vector<double> limits;
  for (const double weight : weights) {
    equal_weights.push_back(weight > 0 ? 1 : 0);
    limits.push_back(kMaxShareSkew * total * weight / total_weight);
  }
  const std::vector<double> shares = divide_with_limits(total, equal_weights, limits);
  double min_disk_share = total;
  for (uint32_t index = 0; index < machines_.size(); ++index) {
    Machine& machine = machines_[index];
    if (machine.disk_indexes.empty()) continue;
    machine.share_bytes = shares[index];
    machines_by_load_.emplace(machine.assigned_bytes / machine.share_bytes, index);
    for (const uint32_t disk_index : machine.disk_indexes) {
      disks_[disk_index].share_bytes = shares[index] * get_weight(disk_index) / weights[index];
      min_disk_share = std::min(min_disk_share, disks_[disk_index].share_bytes);
    }
  }
  const double piece_bytes = std::min({kMaxPiecePerDiskShare * min_disk_share,
                                       kMaxPiecePerMachineShare * total / static_cast<double>(machines_by_load_.size()),
                                       static_cast<double>(max_free_bytes_) / 2});
  max_piece_bytes_ =
      static_cast<uint64_t>(std::max({1.0, piece_bytes, kMinPiecePerCapacity * total_weight / disk_count}));
}

void RepairPlanner::add_request(MoveRequest request) {
  std::vector<PlannedPiece> pieces = cut_range(request, std::exchange(request.chunks, {}), max_piece_bytes_);
  for (uint32_t index = 0; index < pieces.size(); ++index) {
    unassigned_.push_back({pieces[index].stored_bytes, static_cast<uint32_t>(plans_.size()), index});
    std::ranges::push_heap(unassigned_);
  }
  const auto bytes = static_cast<double>(request.stored_bytes * request.fragments.count());
  requested_bytes_ += bytes;
  requested_read_bytes_ += bytes * request.read_amplification;
  plans_.push_back({std::move(request), std::move(pieces)});
}

bool RepairPlanner::assign_next_piece() {
  if (unassigned_.empty()) return false;
  std::ranges::pop_heap(unassigned_);
  Plan& plan = plans_[unassigned_.back().plan_index];
  PlannedPiece& piece = plan.pieces[unassigned_.back().piece_index];
  unassigned_.pop_back();

  std::array<MachineId, kFragmentCount> machines = plan.request.machines;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (!plan.request.fragments[index] || machines_by_load_.empty()) continue;
    Demand demand{plan.request, piece, index, machines, ring_.has_rack_limit() ? &ring_ : nullptr};
    demand.other_machines[index] = MachineId{};
    std::optional<uint32_t> target = probe_target(demand);
    if (!target) target = find_least_loaded_target(demand);
    // Redundancy matters more than the rack limit.
    if (!target && std::exchange(demand.rack_ring, nullptr) != nullptr) target = find_least_loaded_target(demand);
    if (!target) continue;
    piece.targets[index] = ring_.get_disks()[*target].id;
    machines[index] = ring_.get_disks()[*target].machine;
    add_load(*target, demand);
  }
  return true;
}

std::vector<PlannedPiece> RepairPlanner::get_pieces(size_t request_index) const {
  const Plan& plan = plans_[request_index];
  const auto has_target = [](const PlannedPiece& piece) { return piece.targets != Layout{}; };
  if (std::ranges::any_of(plan.pieces, has_target)) return plan.pieces;
  return {{.first = plan.request.range.first,
           .last = plan.request.range.last,
           .stored_bytes = plan.request.stored_bytes,
           .is_short_of_space = plan.pieces.front().is_short_of_space}};
}

bool RepairPlanner::has_room(uint32_t disk_index, const Demand& demand) const {
  const Disk& disk = disks_[disk_index];
  const uint64_t free_bytes =
      demand.request.is_rebalance ? disk.state.rebalance_free_bytes : disk.state.repair_free_bytes;
  const uint64_t bytes = demand.piece.stored_bytes;
  return bytes == 0 || static_cast<uint64_t>(disk.assigned_bytes) + bytes <= free_bytes;
}

std::optional<uint32_t> RepairPlanner::probe_target(const Demand& demand) const {
  const auto stored_bytes = static_cast<double>(demand.piece.stored_bytes);
  // A share is never less than one piece.
  const auto is_within_share = [](const Load& load, double bytes) {
    return bytes == 0 || load.assigned_bytes == 0 || load.assigned_bytes + bytes <= load.share_bytes;
  };
  const uint64_t key = hash_pair(demand.piece.first, demand.request.range.version);
  for (uint32_t attempt = 0; attempt < kProbeCount; ++attempt) {
    const uint32_t index = ring_.probe_disk(key, demand.fragment_index, attempt);
    const RingDisk& disk = ring_.get_disks()[index];
    if (disks_[index].state.is_eligible && is_within_share(disks_[index], stored_bytes) &&
        is_within_share(machines_[ring_.get_machine_index(index)], get_link_bytes(demand)) &&
        demand.allows_machine(disk.machine) && demand.allows_disk(disk.id) && has_room(index, demand)) {
      return index;
    }
  }
  return std::nullopt;
}

// Compares the disks of the least loaded machines. A disk's cost is its load at half the piece, which serves idle disks
// first, plus that of its machine, which weighs more because its bound is tighter. A load above kMaxDiskLoad outweighs
// both.
std::optional<uint32_t> RepairPlanner::find_least_loaded_target(Demand& demand) const {
  constexpr double kMachineCostFactor = 4;
  constexpr double kExcessCostFactor = 1000;
  const auto get_cost = [](const Load& load, double bytes) {
    return (load.assigned_bytes + bytes / 2) / load.share_bytes;
  };
  std::optional<uint32_t> best;
  double best_cost = std::numeric_limits<double>::infinity();
  bool has_full_candidate = false;
  size_t compared_count = 0;
  for (const auto& [relative_load, machine_index] : machines_by_load_) {
    const Machine& machine = machines_[machine_index];
    if (!demand.allows_machine(ring_.get_disks()[machine.disk_indexes.front()].machine)) continue;
    for (const uint32_t index : machine.disk_indexes) {
      if (!demand.allows_disk(ring_.get_disks()[index].id)) continue;
      const auto bytes = static_cast<double>(demand.piece.stored_bytes);
      const Disk& disk = disks_[index];
      const double excess = (disk.assigned_bytes + bytes) / std::max(disk.share_bytes, bytes) - kMaxDiskLoad;
      const double cost = get_cost(disk, bytes) + kMachineCostFactor * get_cost(machine, get_link_bytes(demand)) +
                          kExcessCostFactor * std::max(excess, 0.0);
      if (!has_room(index, demand)) {
        has_full_candidate = true;
      } else if (cost < best_cost) {
        best = index;
        best_cost = cost;
      }
    }
    if (best && ++compared_count == kComparedMachineCount) break;
    if (has_full_candidate && demand.piece.stored_bytes > max_free_bytes_) break;
  }
  if (!best && has_full_candidate) demand.piece.is_short_of_space = true;
  return best;
}

double RepairPlanner::get_link_bytes(const Demand& demand) const {
  if (demand.piece.stored_bytes == 0 || requested_read_bytes_ == 0) return 0;
  return static_cast<double>(demand.piece.stored_bytes) *
         (demand.request.read_amplification * requested_bytes_ / requested_read_bytes_);
}

void RepairPlanner::add_load(uint32_t disk_index, const Demand& demand) {
  const uint32_t machine_index = ring_.get_machine_index(disk_index);
  Machine& machine = machines_[machine_index];
  machines_by_load_.erase({machine.assigned_bytes / machine.share_bytes, machine_index});
  machine.assigned_bytes += get_link_bytes(demand);
  machines_by_load_.emplace(machine.assigned_bytes / machine.share_bytes, machine_index);
  disks_[disk_index].assigned_bytes += static_cast<double>(demand.piece.stored_bytes);
}

}  // namespace strew
