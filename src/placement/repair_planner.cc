#include "placement/repair_planner.h"

#include <algorithm>
#include <bit>
#include <limits>

#include "placement/machine_sets.h"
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
// Above kTargetShareRatio times its fair share, a disk's pieces are reassigned to machines that stay within
// kMaxMachineLoad times their shares. Above kMaxShareRatio, they are reassigned to any machine.
constexpr double kTargetShareRatio = 1.5;
constexpr double kMaxShareRatio = 1.75;
constexpr double kMaxMachineLoad = 1.1;
// Between these multiples of a fair share, the size of the pieces may be all that keeps a plan above the first.
constexpr double kPromisedShareRatio = 2;
constexpr double kMaxRefinedShareRatio = 2.5;
constexpr uint64_t kFinePieceDivisor = 4;
// Bounds the time of all reassignments of a plan.
constexpr uint64_t kMaxExaminedDiskCount = 4'000'000;
constexpr uint64_t kMaxFineExaminedDiskCount = 40'000'000;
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

uint64_t subtract_headroom(const TargetState& target) {
  return target.repair_free_bytes - std::min(target.repair_free_bytes, target.headroom_bytes);
}

}  // namespace

// One fragment index of one piece.
struct RepairPlanner::Demand {
  bool allows_machine(MachineId machine) const {
    const bool has_other_source =
        request.source_machines[fragment_index] != machine && std::ranges::count(request.source_machines, machine) != 0;
    return std::ranges::count(other_machines, machine) == 0 && !(avoids_sources && has_other_source) &&
           (rack_ring == nullptr || rack_ring->is_within_rack_limit(machine, other_machines));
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
  bool avoids_sources = true;
};

RepairPlanner::RepairPlanner(const Ring& ring, const std::vector<TargetState>& targets, uint64_t total_bytes,
                             uint64_t min_piece_bytes, PieceSize piece_size)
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
    const uint64_t free_bytes = subtract_headroom(target);
    max_free_bytes_above_headroom_ =
        std::max(max_free_bytes_above_headroom_, free_bytes - std::min(free_bytes, target.assigned_bytes));
  }
  compute_shares(std::max<uint64_t>(1, total_bytes));
  max_examined_disk_count_ = piece_size == PieceSize::kFine ? kMaxFineExaminedDiskCount : kMaxExaminedDiskCount;
  if (piece_size == PieceSize::kFine) max_piece_bytes_ /= kFinePieceDivisor;
  max_piece_bytes_ = std::max({uint64_t{1}, max_piece_bytes_, min_piece_bytes});
}

void RepairPlanner::compute_shares(uint64_t total_bytes) {
  const auto get_weight = [&](uint32_t disk_index) {
    return static_cast<double>(std::max<uint64_t>(1, ring_.get_disks()[disk_index].weight));
  };
  std::vector<double> weights(machines_.size());
  double total_weight = 0;
  double rebuilt_bytes = 0;
  for (size_t index = 0; index < machines_.size(); ++index) {
    for (const uint32_t disk_index : machines_[index].disk_indexes) {
      weights[index] += get_weight(disk_index);
      rebuilt_bytes += static_cast<double>(disks_[disk_index].state.rebuilt_bytes);
    }
    total_weight += weights[index];
  }
  if (total_weight == 0) return;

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
      disks_[disk_index].fair_share_bytes = (total + rebuilt_bytes) * get_weight(disk_index) / total_weight;
      min_disk_share = std::min(min_disk_share, disks_[disk_index].share_bytes);
    }
  }
  // Without space above the headroom, only requests that may take it get targets.
  const uint64_t free_bytes = max_free_bytes_above_headroom_ > 0 ? max_free_bytes_above_headroom_ : max_free_bytes_;
  max_piece_bytes_ =
      static_cast<uint64_t>(std::min({kMaxPiecePerDiskShare * min_disk_share,
                                      kMaxPiecePerMachineShare * total / static_cast<double>(machines_by_load_.size()),
                                      static_cast<double>(free_bytes) / 2}));
}

void RepairPlanner::add_request(MoveRequest request) {
  for (const MeasuredFragment& chunk : request.chunks) {
    max_fragment_bytes_ = std::max(max_fragment_bytes_, chunk.stored_bytes);
  }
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
  const PieceReference piece = unassigned_.back();
  unassigned_.pop_back();

  const MoveRequest& request = plans_[piece.plan_index].request;
  std::array<MachineId, kFragmentCount> machines = request.machines;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (!request.fragments[index] || machines_by_load_.empty()) continue;
    Demand demand = make_demand(piece, index, machines);
    std::optional<uint32_t> target = choose_target(demand);
    // Redundancy matters more than the rack limit.
    if (!target && std::exchange(demand.rack_ring, nullptr) != nullptr) target = find_least_loaded_target(demand);
    // A second fragment on the machine of a copy's source counts once that copy is complete.
    if (!target && !request.is_rebalance && request.source_machines != decltype(request.source_machines){}) {
      demand.avoids_sources = false;
      target = find_least_loaded_target(demand);
    }
    if (!target) continue;
    machines[index] = ring_.get_disks()[*target].machine;
    set_target(piece, demand, *target);
  }
  return true;
}

// Searches breadth first for a path: the busiest disk passes a piece to another disk, which may pass one on, and so
// forth, so that every disk whose load grows stays below the load that the busiest has now.
bool RepairPlanner::reduce_max_load() {
  const auto busiest =
      std::ranges::max_element(disks_, {}, [this](const Disk& disk) { return get_movable_ratio(disk); });
  if (busiest == disks_.end() || get_movable_ratio(*busiest) <= kTargetShareRatio) return false;
  examined_disk_count_ += disks_.size();
  std::vector<PathStep> steps;
  for (const PieceReference& piece : busiest->movable_pieces) {
    steps.push_back({piece, static_cast<uint32_t>(busiest - disks_.begin()), std::nullopt, piece.stored_bytes});
  }
  std::vector<bool> is_visited(disks_.size());
  for (size_t index = 0; index < steps.size() && examined_disk_count_ < max_examined_disk_count_; ++index) {
    if (const std::optional<uint32_t> last_disk_index = extend_path(steps, index, is_visited)) {
      apply_path(steps, index, *last_disk_index);
      return true;
    }
  }
  return false;
}

bool RepairPlanner::needs_finer_pieces() const {
  double max_ratio = 0;
  for (const Disk& disk : disks_) max_ratio = std::max(max_ratio, get_movable_ratio(disk));
  return max_ratio > kPromisedShareRatio && max_ratio <= kMaxRefinedShareRatio;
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

RepairPlanner::Demand RepairPlanner::make_demand(const PieceReference& piece, size_t fragment_index,
                                                 std::array<MachineId, kFragmentCount> machines) {
  Plan& plan = plans_[piece.plan_index];
  machines[fragment_index] = MachineId{};
  return {plan.request, plan.pieces[piece.piece_index], fragment_index, machines,
          ring_.has_rack_limit() ? &ring_ : nullptr};
}

RepairPlanner::Demand RepairPlanner::make_movable_demand(const PieceReference& piece) {
  const MoveRequest& request = plans_[piece.plan_index].request;
  return make_demand(piece, std::countr_zero(request.fragments.to_ulong()), request.machines);
}

bool RepairPlanner::has_free_space(uint32_t disk_index, const Demand& demand, uint64_t released_bytes) const {
  const Disk& disk = disks_[disk_index];
  uint64_t free_bytes = demand.request.is_rebalance ? disk.state.rebalance_free_bytes : disk.state.repair_free_bytes;
  if (!demand.request.is_rebalance && !demand.request.may_take_headroom) free_bytes = subtract_headroom(disk.state);
  if (demand.rack_ring != nullptr && !demand.request.is_rebalance && disk.state.write_margin_bytes > 0) {
    free_bytes = std::min(free_bytes, disk.state.rebalance_free_bytes -
                                          std::min(disk.state.rebalance_free_bytes, disk.state.write_margin_bytes));
  }
  const uint64_t bytes = demand.piece.stored_bytes;
  return bytes == 0 || static_cast<uint64_t>(disk.assigned_bytes) - released_bytes + bytes <= free_bytes;
}

std::optional<uint32_t> RepairPlanner::choose_target(Demand& demand) {
  if (!demand.request.is_rebalance || ring_.get_machine_count() < kMinMachineCountForSets) {
    return probe_target(demand).or_else([&] { return find_least_loaded_target(demand); });
  }
  std::array<MachineId, kFragmentCount> key = demand.other_machines;
  std::ranges::sort(key);
  const auto found = drain_machines_.find(key);
  std::optional<uint32_t> target;
  if (found != drain_machines_.end()) target = find_target_of_set(demand, found->second);
  // Empty pieces add no load, so only a probe spreads them.
  if (!target && demand.piece.stored_bytes == 0) target = probe_target(demand);
  if (!target) target = find_least_loaded_target(demand);
  if (target) drain_machines_[key] = ring_.get_machine_index(*target);
  return target;
}

std::optional<uint32_t> RepairPlanner::find_target_of_set(const Demand& demand, uint32_t machine_index) const {
  const Machine& machine = machines_[machine_index];
  if (!demand.allows_machine(ring_.get_disks()[machine.disk_indexes.front()].machine) ||
      !machine.is_within_share(get_link_bytes(demand), kTargetShareRatio)) {
    return std::nullopt;
  }
  const auto get_load = [&](uint32_t index) {
    const auto bytes = static_cast<double>(demand.piece.stored_bytes);
    return bytes == 0 ? 0 : (disks_[index].assigned_bytes + bytes / 2) / disks_[index].share_bytes;
  };
  std::optional<uint32_t> best;
  const size_t offset = hash_pair(demand.piece.first, 0) % machine.disk_indexes.size();
  for (size_t count = 0; count < machine.disk_indexes.size(); ++count) {
    const uint32_t index = machine.disk_indexes[(offset + count) % machine.disk_indexes.size()];
    if (!demand.allows_disk(ring_.get_disks()[index].id) || !has_free_space(index, demand)) continue;
    if (!best || get_load(index) < get_load(*best)) best = index;
  }
  return best;
}

std::optional<uint32_t> RepairPlanner::probe_target(const Demand& demand) const {
  const auto stored_bytes = static_cast<double>(demand.piece.stored_bytes);
  const uint64_t key = hash_pair(demand.piece.first, demand.request.range.version);
  for (uint32_t attempt = 0; attempt < kProbeCount; ++attempt) {
    const uint32_t index = ring_.probe_disk(key, demand.fragment_index, attempt);
    const RingDisk& disk = ring_.get_disks()[index];
    if (disks_[index].state.is_eligible && disks_[index].is_within_share(stored_bytes) &&
        machines_[ring_.get_machine_index(index)].is_within_share(get_link_bytes(demand)) &&
        demand.allows_machine(disk.machine) && demand.allows_disk(disk.id) && has_free_space(index, demand)) {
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
      if (!has_free_space(index, demand)) {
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

void RepairPlanner::set_target(const PieceReference& piece, const Demand& demand, uint32_t disk_index) {
  demand.piece.targets[demand.fragment_index] = ring_.get_disks()[disk_index].id;
  if (piece.stored_bytes != 0 && demand.request.fragments.count() == 1) {
    disks_[disk_index].movable_pieces.push_back(piece);
  }
  add_load(disk_index, demand, 1);
}

void RepairPlanner::add_load(uint32_t disk_index, const Demand& demand, double sign) {
  const uint32_t machine_index = ring_.get_machine_index(disk_index);
  Machine& machine = machines_[machine_index];
  machines_by_load_.erase({machine.assigned_bytes / machine.share_bytes, machine_index});
  machine.assigned_bytes += sign * get_link_bytes(demand);
  machines_by_load_.emplace(machine.assigned_bytes / machine.share_bytes, machine_index);
  disks_[disk_index].assigned_bytes += sign * static_cast<double>(demand.piece.stored_bytes);
}

double RepairPlanner::get_share_ratio(const Disk& disk, double added_bytes) const {
  return (static_cast<double>(disk.state.rebuilt_bytes) + disk.assigned_bytes + added_bytes) /
         std::max<double>(disk.fair_share_bytes, max_fragment_bytes_);
}

// A path visits a disk once, except that it may end on the busiest disk with a smaller piece than the one that left.
std::optional<uint32_t> RepairPlanner::extend_path(std::vector<PathStep>& steps, size_t step_index,
                                                   std::vector<bool>& is_visited) {
  const PathStep step = steps[step_index];
  const Demand demand = make_movable_demand(step.piece);
  const uint32_t busiest_index = steps.front().disk_index;
  const double max_ratio = get_share_ratio(disks_[busiest_index]);
  const auto accepts_piece = [&](uint32_t index, uint64_t released_bytes) {
    const double added_bytes = static_cast<double>(step.piece.stored_bytes) - static_cast<double>(released_bytes);
    const bool is_below_max = get_share_ratio(disks_[index], added_bytes) < max_ratio;
    return (is_below_max || (added_bytes <= 0 && index != busiest_index)) &&
           has_free_space(index, demand, released_bytes);
  };
  for (const auto& [relative_load, machine_index] : machines_by_load_) {
    const Machine& machine = machines_[machine_index];
    examined_disk_count_ += machine.disk_indexes.size();
    if (!demand.allows_machine(ring_.get_disks()[machine.disk_indexes.front()].machine)) continue;
    const bool may_end_path = max_ratio > kMaxShareRatio || machine_index == ring_.get_machine_index(busiest_index) ||
                              machine.is_within_share(get_link_bytes(demand), kMaxMachineLoad);
    for (const uint32_t index : machine.disk_indexes) {
      if (is_visited[index] || !demand.allows_disk(ring_.get_disks()[index].id)) continue;
      if (may_end_path && accepts_piece(index, index == busiest_index ? step.first_piece_bytes : 0)) return index;
      if (index == busiest_index) continue;
      for (const PieceReference& piece : disks_[index].movable_pieces) {
        if (!accepts_piece(index, piece.stored_bytes)) continue;
        is_visited[index] = true;
        steps.push_back({piece, index, step_index, step.first_piece_bytes});
      }
    }
  }
  return std::nullopt;
}

void RepairPlanner::apply_path(const std::vector<PathStep>& steps, size_t last_step_index, uint32_t last_disk_index) {
  uint32_t target_index = last_disk_index;
  for (std::optional<size_t> index = last_step_index; index; index = steps[*index].previous_step_index) {
    const PathStep& step = steps[*index];
    const Demand demand = make_movable_demand(step.piece);
    std::erase(disks_[step.disk_index].movable_pieces, step.piece);
    add_load(step.disk_index, demand, -1);
    set_target(step.piece, demand, std::exchange(target_index, step.disk_index));
  }
}

}  // namespace strew
