#include "controller/journals/lane_allocator.h"

#include <algorithm>

#include "protocol/space_reserve.h"

namespace strew {
namespace {

constexpr uint32_t kProposalCount = 256;

// From best to worst.
enum class DiskRank : uint8_t { kUp, kUpAndFull, kSlow, kAvoided, kSuspect, kFailed };

DiskRank rank_disk(const DiskEntry& disk, const LaneRequirements& requirements) {
  if (disk.state == wire::DISK_FAILED) return DiskRank::kFailed;
  if (disk.state != wire::DISK_UP) return DiskRank::kSuspect;
  if (requirements.avoided_disks.contains(disk.id)) return DiskRank::kAvoided;
  if (disk.is_slow) return DiskRank::kSlow;
  const uint64_t reserved_bytes = get_reserved_bytes(disk.capacity_bytes, wire::TRAFFIC_GC);
  return disk.used_bytes + reserved_bytes <= disk.capacity_bytes ? DiskRank::kUp : DiskRank::kUpAndFull;
}

}  // namespace

// Sorts from best to worst.
struct LaneAllocator::Candidate {
  DiskRank rank{};
  ptrdiff_t disk_overlap_count = 0;
  ptrdiff_t machine_overlap_count = 0;
  size_t disk_lane_count = 0;
  size_t machine_lane_count = 0;
  size_t proposal_index = 0;
  DiskId disk{};

  auto operator<=>(const Candidate&) const = default;
};

std::optional<wire::Lane> LaneAllocator::draw_lane(uint64_t lane_id, const wire::JournalRecord& journal,
                                                   const LaneRequirements& requirements) {
  update_ring();
  if (ring_.get_machine_count() < kFragmentCount) return std::nullopt;
  std::vector<DiskId> proposals;
  proposals.reserve(kProposalCount);
  for (uint32_t attempt = 0; attempt < kProposalCount; ++attempt) {
    proposals.push_back(ring_.get_disks()[ring_.probe_disk(lane_id, attempt % kFragmentCount, attempt)].id);
  }
  std::vector<Candidate> members = select_members(proposals, journal, requirements);
  // The ring's sample may have missed the few good disks of a small or damaged cluster.
  if (!is_optimal(members)) {
    for (const RingDisk& disk : ring_.get_disks()) proposals.push_back(disk.id);
    members = select_members(proposals, journal, requirements);
  }
  const size_t up_count =
      std::ranges::count_if(members, [](const Candidate& member) { return member.rank < DiskRank::kAvoided; });
  const size_t fast_count =
      std::ranges::count_if(members, [](const Candidate& member) { return member.rank < DiskRank::kSlow; });
  if (up_count < requirements.min_up_count || fast_count < requirements.min_fast_count) return std::nullopt;

  wire::Lane lane;
  lane.set_id(lane_id);
  for (const Candidate& candidate : members) {
    wire::Lane::Member& member = *lane.add_members();
    member.set_disk(std::to_underlying(candidate.disk));
    member.set_incarnation(disks_.find_disk(candidate.disk)->incarnation);
  }
  if (requirements.requires_rack_limit && exceeds_rack_limit(lane)) return std::nullopt;
  return lane;
}

bool LaneAllocator::is_optimal(const std::vector<Candidate>& members) const {
  std::vector<MachineId> machines;
  for (const Candidate& member : members) {
    const MachineId machine = disks_.find_disk(member.disk)->machine;
    if (member.rank != DiskRank::kUp || member.disk_overlap_count > 0 ||
        !ring_.is_within_rack_limit(machine, machines)) {
      return false;
    }
    machines.push_back(machine);
  }
  return members.size() == kFragmentCount;
}

std::vector<LaneAllocator::Candidate> LaneAllocator::select_members(const std::vector<DiskId>& proposals,
                                                                    const wire::JournalRecord& journal,
                                                                    const LaneRequirements& requirements) {
  std::vector<DiskId> own_disks;
  std::vector<MachineId> own_machines;
  for (const wire::Lane& lane : journal.lanes()) {
    for (const wire::Lane::Member& member : lane.members()) {
      own_disks.push_back(DiskId{member.disk()});
      own_machines.push_back(disks_.find_disk(DiskId{member.disk()})->machine);
    }
  }
  std::vector<Candidate> candidates;
  candidates.reserve(proposals.size());
  for (const DiskId id : proposals) {
    const DiskEntry& disk = *disks_.find_disk(id);
    candidates.push_back({rank_disk(disk, requirements), std::ranges::count(own_disks, id),
                          std::ranges::count(own_machines, disk.machine), get_live_lanes(id).size(),
                          machine_lane_counts_[disk.machine], candidates.size(), id});
  }
  std::ranges::sort(candidates);

  std::vector<Candidate> members;
  std::vector<MachineId> used_machines;
  // A working disk matters more than the rack limit, which is raised as little as possible.
  for (size_t limit = kMaxFragmentsPerRack; limit <= kFragmentCount; ++limit) {
    for (const Candidate& candidate : candidates) {
      if (members.size() == kFragmentCount || (limit < kFragmentCount && candidate.rank >= DiskRank::kAvoided)) break;
      const MachineId machine = disks_.find_disk(candidate.disk)->machine;
      if (std::ranges::count(used_machines, machine) != 0) continue;
      if (!ring_.is_within_rack_limit(machine, used_machines, limit)) continue;
      used_machines.push_back(machine);
      members.push_back(candidate);
    }
  }
  return members;
}

void LaneAllocator::add_lane(const wire::Lane& lane) {
  for (const wire::Lane::Member& member : lane.members()) {
    if (member.disk() >= lanes_by_disk_.size()) lanes_by_disk_.resize(member.disk() + 1);
    std::vector<uint64_t>& lanes = lanes_by_disk_[member.disk()];
    lanes.insert(std::ranges::upper_bound(lanes, lane.id()), lane.id());
    ++machine_lane_counts_[disks_.find_disk(DiskId{member.disk()})->machine];
  }
}

void LaneAllocator::remove_lane(const wire::Lane& lane) {
  for (const wire::Lane::Member& member : lane.members()) {
    std::erase(lanes_by_disk_.at(member.disk()), lane.id());
    --machine_lane_counts_[disks_.find_disk(DiskId{member.disk()})->machine];
  }
}

std::span<const uint64_t> LaneAllocator::get_live_lanes(DiskId disk) const {
  if (std::to_underlying(disk) >= lanes_by_disk_.size()) return {};
  return lanes_by_disk_[std::to_underlying(disk)];
}

// Failed disks stay on the ring, because a lane needs 12 members even when only 8 machines are up.
void LaneAllocator::update_ring() {
  if (std::exchange(ring_change_count_, disks_.get_change_count()) == disks_.get_change_count()) return;
  std::vector<RingDisk> ring_disks;
  for (const auto& [id, disk] : disks_.get_disks()) ring_disks.push_back(disk.get_ring_disk());
  if (ring_disks == ring_.get_disks()) return;
  ring_ = Ring(std::move(ring_disks));
  machine_lane_counts_.clear();
  for (const RingDisk& disk : ring_.get_disks()) machine_lane_counts_[disk.machine] += get_live_lanes(disk.id).size();
}

}  // namespace strew
