// Compares ways to choose rebuild targets, and numbers of ranges per disk. Prints the tables of
// journal/design/placement.md.
#include <fmt/format.h>

#include <map>

#include "placement/initial_map.h"
#include "tests/unit/placement/rebuild_model.h"

namespace strew {
namespace {

constexpr uint32_t kSeedCount = 3;
constexpr uint64_t kFullDiskBytes = 8'000'000'000'000;

enum class Strategy { kSuccessor, kProbe, kBoundedLoad };

bool is_valid_target(const MoveRequest& request, const RingDisk& disk) {
  return disk.id != request.range.layout.back() &&
         std::count(request.machines.begin(), request.machines.end() - 1, disk.machine) == 0;
}

// Each range goes to the next valid disk after one of the failed disk's 48 points.
std::vector<double> assign_to_successors(const Ring& ring, DiskId failed, const std::vector<MoveRequest>& requests) {
  std::map<uint64_t, uint32_t> points;
  for (uint32_t index = 0; index < ring.get_disks().size(); ++index) {
    for (uint32_t point = 0; point < 48; ++point) points[hash_pair(index + 1, point)] = index;
  }
  std::vector<double> bytes(ring.get_disks().size());
  for (const MoveRequest& request : requests) {
    auto next = points.find(hash_pair(std::to_underlying(failed), request.range.version % 48));
    while (!is_valid_target(request, ring.get_disks()[next->second])) {
      if (++next == points.end()) next = points.begin();
    }
    bytes[next->second] += static_cast<double>(request.stored_bytes);
  }
  return bytes;
}

std::vector<double> assign_by_probes(const Ring& ring, DiskId failed, const std::vector<MoveRequest>& requests) {
  std::vector<double> bytes(ring.get_disks().size());
  for (const MoveRequest& request : requests) {
    uint32_t attempt = 0;
    uint32_t index = 0;
    do {
      index = ring.probe_disk(request.range.first, std::to_underlying(failed), attempt++);
    } while (!is_valid_target(request, ring.get_disks()[index]));
    bytes[index] += static_cast<double>(request.stored_bytes);
  }
  return bytes;
}

// Gives the busiest machine's reads over the mean, if every survivor serves an equal part of each range.
double compute_read_ratio(const Ring& ring, const std::vector<MoveRequest>& requests) {
  std::vector<double> bytes(ring.get_machine_count());
  for (const MoveRequest& request : requests) {
    for (size_t index = 0; index + 1 < kFragmentCount; ++index) {
      bytes[std::to_underlying(request.machines[index]) - 1] += static_cast<double>(request.stored_bytes);
    }
  }
  return std::ranges::max(bytes) * static_cast<double>(bytes.size()) / std::accumulate(bytes.begin(), bytes.end(), 0.0);
}

void print_rebuild(const Ring& ring, std::string_view label, uint32_t range_count, uint64_t lost_bytes,
                   Strategy strategy) {
  RebuildBalance worst;
  double read_ratio = 0;
  size_t piece_count = range_count;
  for (uint32_t seed = 1; seed <= kSeedCount; ++seed) {
    const DiskId failed{seed * 17};
    const auto requests = make_failure(ring, failed, range_count, lost_bytes / kFullFragmentBytes, seed);
    std::vector<double> bytes;
    if (strategy == Strategy::kBoundedLoad) {
      const auto plans = plan_moves(ring, make_targets(ring, failed), requests);
      bytes = sum_bytes_by_disk(ring, plans);
      piece_count = 0;
      for (const std::vector<PlannedPiece>& pieces : plans) piece_count += pieces.size();
    } else {
      bytes = (strategy == Strategy::kProbe ? assign_by_probes : assign_to_successors)(ring, failed, requests);
    }
    const RebuildBalance balance = compute_balance(ring, failed, bytes);
    worst = {std::max(worst.max_disk_ratio, balance.max_disk_ratio),
             std::max(worst.max_machine_ratio, balance.max_machine_ratio),
             std::max(worst.idle_disk_count, balance.idle_disk_count)};
    read_ratio = std::max(read_ratio, compute_read_ratio(ring, requests));
  }
  constexpr std::array kNames = {"ring successor", "hash probe", "bounded load"};
  fmt::print("| {} | {} | {} | {:.2f} | {:.2f} | {} | {:.2f} | {} |\n", label, range_count,
             kNames[std::to_underlying(strategy)], worst.max_disk_ratio, worst.max_machine_ratio, worst.idle_disk_count,
             read_ratio, piece_count);
}

// Counts the trials in which disks that fail at the same instant include 5 of one range of the real initial map.
void print_loss(const Ring& ring, uint32_t ranges_per_disk) {
  constexpr uint32_t kTrialCount = 4000;
  const uint32_t disk_count = ring.get_disks().size();
  const uint32_t range_count = ranges_per_disk * disk_count / kFragmentCount;
  std::vector<std::vector<uint32_t>> ranges_by_disk(disk_count);
  for (InitialMapBuilder builder(ring, range_count); !builder.is_finished();) {
    const Range range = builder.build_next_range();
    for (const DiskId disk : range.layout) ranges_by_disk[get_disk_index(disk)].push_back(range.version - 1);
  }
  const auto [smallest, largest] = std::ranges::minmax_element(ranges_by_disk, {}, &std::vector<uint32_t>::size);
  fmt::print("| {} | {} | {:.3f} to {:.3f} |", ranges_per_disk, range_count, 1.0 * smallest->size() / ranges_per_disk,
             1.0 * largest->size() / ranges_per_disk);
  std::mt19937_64 random(1);
  std::vector<uint32_t> order(disk_count);
  std::iota(order.begin(), order.end(), 0);
  for (const uint32_t failure_count : {12, 24, 48}) {
    uint32_t loss_count = 0;
    for (uint32_t trial = 0; trial < kTrialCount; ++trial) {
      std::ranges::shuffle(order, random);
      std::vector<uint8_t> lost_counts(range_count);
      bool has_loss = false;
      for (uint32_t index = 0; index < failure_count; ++index) {
        for (const uint32_t range : ranges_by_disk[order[index]]) has_loss |= ++lost_counts[range] == 5;
      }
      loss_count += has_loss ? 1 : 0;
    }
    fmt::print(" {:.2f}% |", 100.0 * loss_count / kTrialCount);
  }
  fmt::print("\n");
}

void print_tables() {
  const Ring full = make_ring(200, 12, [](uint32_t) { return kFullDiskBytes; });
  const Ring small = make_ring(200, 12);
  const Ring mixed = make_ring(200, 12, [](uint32_t index) { return (1 + hash_pair(index, 0) % 2) * 4 * kGiB; });
  fmt::print("| Cluster | Ranges | Choice | Disk | Machine | Idle disks | Reads | Pieces |\n");
  for (const Strategy strategy : {Strategy::kSuccessor, Strategy::kProbe, Strategy::kBoundedLoad}) {
    print_rebuild(full, "200 x 12, 8 TB", 4800, kFullDiskBytes, strategy);
    print_rebuild(small, "200 x 12, 4 GiB", 4800, 4 * kGiB, strategy);
  }
  print_rebuild(small, "200 x 12, 2 fragments a disk", 4800, uint64_t{4798} * kFullFragmentBytes,
                Strategy::kBoundedLoad);
  print_rebuild(mixed, "200 x 12, 4 GiB, weights 1 and 2", 4800, 4 * kGiB, Strategy::kBoundedLoad);
  print_rebuild(make_ring(24, 12), "24 x 12, 4 GiB", 576, 4 * kGiB, Strategy::kBoundedLoad);
  print_rebuild(make_ring(1000, 12), "1,000 x 12, 4 GiB", 4800, 4 * kGiB, Strategy::kBoundedLoad);
  for (const uint32_t range_count : {200, 1200, 19200}) {
    print_rebuild(full, "200 x 12, 8 TB", range_count, kFullDiskBytes, Strategy::kProbe);
    print_rebuild(full, "200 x 12, 8 TB", range_count, kFullDiskBytes, Strategy::kBoundedLoad);
  }
  fmt::print("\n| Ranges per disk | Ranges | Fill | 12 disks fail | 24 | 48 |\n");
  for (const uint32_t ranges_per_disk : {200, 1200, 4800, 19200}) print_loss(full, ranges_per_disk);
}

}  // namespace
}  // namespace strew

int main() { strew::print_tables(); }
