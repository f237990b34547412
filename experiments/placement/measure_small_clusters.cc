// Prints the balance of 20 rebuilds for each small cluster, fill and kind of weights, against the optimum.
#include <fmt/format.h>

#include "tests/unit/placement/disk_failure.h"

namespace strew {
namespace {

void print_cell(uint32_t machine_count, uint32_t disks_per_machine, Weights weights, double fragments_per_disk) {
  double max_ratio = 0;
  int missed_count = 0;
  int infeasible_count = 0;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    const Ring ring = make_weighted_ring(machine_count, disks_per_machine, weights, seed);
    const auto fragment_count = static_cast<uint64_t>(fragments_per_disk * machine_count * disks_per_machine);
    const DiskFailure failure(ring, fragment_count, seed);
    const double ratio = failure.compute_max_ratio(failure.plan_rebuild());
    max_ratio = std::max(max_ratio, ratio);
    missed_count += ratio > 2 ? 1 : 0;
    infeasible_count += failure.is_ratio_feasible(2) ? 0 : 1;
  }
  fmt::print(" | {:.2f}, {:2} above 2, {:2} infeasible", max_ratio, missed_count, infeasible_count);
}

}  // namespace
}  // namespace strew

int main() {
  using strew::Weights;
  for (const Weights weights : {Weights::kEqual, Weights::kAlternating, Weights::kRandom}) {
    for (uint32_t machine_count = 12; machine_count <= 16; ++machine_count) {
      for (const uint32_t disks_per_machine : {1, 2, 4, 12}) {
        if (disks_per_machine == 1 && (machine_count == 12 || weights == Weights::kAlternating)) continue;
        fmt::print("weights={} {} x {:2}", std::to_underlying(weights), machine_count, disks_per_machine);
        for (const double fragments_per_disk : {1.4, 4.0, 10.0, 200.0}) {
          strew::print_cell(machine_count, disks_per_machine, weights, fragments_per_disk);
        }
        fmt::print("\n");
      }
    }
  }
}
