// Runs the real placement service against model nodes on the simulator, and times a rebuild of 4 GiB.
// Wall times are the CPU cost of the leader and of all model nodes together. Simulated times exclude CPU.
#include <sys/resource.h>

#include <chrono>

#include "placement/ring.h"
#include "tests/unit/controller/repair/repair_cluster.h"

namespace strew {
namespace {

double get_wall_seconds() { return to_seconds(std::chrono::steady_clock::now().time_since_epoch()); }

void measure_cluster(uint32_t machine_count) {
  constexpr size_t kLostCount = 4 * kGiB / RepairCluster::kFragmentBytes;
  double start_seconds = get_wall_seconds();
  const auto print_step = [&](std::string_view step) {
    fmt::print("{} x 12: {} wall_seconds={:.3f}\n", machine_count, step, get_wall_seconds() - start_seconds);
    start_seconds = get_wall_seconds();
  };
  RepairCluster cluster(machine_count, 12);
  print_step("create_store_and_fetch_map");
  cluster.restart_leader();
  STREW_CHECK(cluster.run_until_redundant());
  print_step("load_map");

  std::vector<Range> ranges;
  for (uint64_t position = 0; position < kRingPositionCount;) {
    for (const Range& range : cluster.fetch_map().list_ranges(position, 65536)) {
      if (std::ranges::count(range.layout, DiskId{1}) != 0) ranges.push_back(range);
      position = uint64_t{range.last} + 1;
    }
  }
  for (size_t index = 0; index < kLostCount; ++index) {
    const Range& range = ranges[hash_pair(index, 0) % ranges.size()];
    cluster.write_chunk(range.first + hash_pair(index, 1) % (range.last - range.first));
  }
  Simulator& simulator = cluster.get_simulator();
  const Duration failure_time = simulator.get_time();
  start_seconds = get_wall_seconds();
  cluster.fail_disk(1);
  STREW_CHECK(simulator.run_until([&] { return !cluster.get_task_starts().empty(); }));
  print_step("failure_to_first_task");
  STREW_CHECK(cluster.run_until_redundant() && cluster.count_degraded_chunks() == 0);
  print_step("rest_of_rebuild");
  fmt::print("  read_imbalance={:.3f}\n", cluster.compute_read_imbalance());
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print("  simulated: first_task_seconds={:.3f} rebuild_seconds={:.3f} roofline_seconds={:.3f} peak_mib={}\n",
             to_seconds(cluster.get_task_starts().front().time - failure_time),
             to_seconds(simulator.get_time() - failure_time), 8.0 * 4 * kGiB / 125e6 / machine_count,
             usage.ru_maxrss / 1024);
}

}  // namespace
}  // namespace strew

int main() {
  for (const uint32_t machine_count : {24, 200, 1000}) strew::measure_cluster(machine_count);
}
