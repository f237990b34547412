#include "tests/simulation/harness/random_run.h"

#include "tests/simulation/harness/fault_schedule.h"
#include "tests/simulation/harness/recovery_checks.h"
#include "tests/simulation/harness/snapshot_workload.h"
#include "tests/simulation/harness/status_monitor.h"

namespace strew {
namespace {

constexpr uint64_t kMinRequestCount = 1000;
constexpr uint64_t kMinFaultCount = 5;
constexpr uint64_t kMaxFaultCount = 14;
// A cluster of these disks is filled during the faults.
constexpr uint64_t kSmallDiskBytes = 12 * kMiB;

// Makes queues overflow and listings span pages, which the default limits do only under far more load.
void lower_limits(ClusterSettings& settings, SeededRandom& random) {
  if (random.generate_bool(0.5)) settings.node.disk.scheduler.max_bypass_backlog_bytes = 16 * kKiB;
  if (random.generate_bool(0.5)) settings.node.rpc.request_memory_bytes = 512 * kKiB;
  if (random.generate_bool(0.5)) settings.node.rpc.max_unsent_bytes = 64 * kKiB;
  if (random.generate_bool(0.5)) settings.node.rpc.max_handshakes = 2;
  if (random.generate_bool(0.5)) settings.node.disk.max_listing_count = 3;
  if (random.generate_bool(0.5)) settings.node.disk.max_tombstone_count = 4;
  if (random.generate_bool(0.5)) settings.gateway.chunk_client.max_straggler_bytes = 256 * kKiB;
}

ClusterSettings generate_cluster_settings(SeededRandom& random) {
  ClusterSettings settings;
  settings.machine_count = random.generate_between(12, 16);
  settings.disks_per_machine = random.generate_bool(0.25) ? 2 : 1;
  settings.rack_count = random.generate_bool(0.25) ? random.generate_between(5, 8) : 0;
  settings.gateway_count = random.generate_between(2, 3);
  settings.volume_count = random.generate_between(2, 4);
  settings.volume_bytes = random.generate_between(2, 4) * kMiB;
  settings.simulator.network.latency.max = random.generate_bool(0.5) ? 200us : 3000us;
  settings.simulator.network.buffer_bytes = 16 * kKiB << random.generate_below(6);
  settings.simulator.disk_latency.max = random.generate_bool(0.5) ? 500us : 10000us;
  // 128 blocks are the smallest Clay chunk, and 408 have two sections and a remainder.
  constexpr std::array<uint32_t, 4> kChunkBlockCounts = {128, 128, 256, 408};
  settings.gateway.volume.chunk_blocks = kChunkBlockCounts[random.generate_below(kChunkBlockCounts.size())];
  settings.gateway.chunk_client.code = random.generate_bool(0.75) ? Code::kClay : Code::kReedSolomon;
  if (settings.volume_bytes != 3 * kMiB) {
    // Merges then leave many segments unchanged, which bases and snapshots share.
    settings.gateway.volume.index_page_extents = 4;
    settings.gateway.volume.index_segment_extents = 8;
  }
  if (settings.volume_count == 2) {
    settings.gateway.bulk_thread_count = 2;
    settings.gateway.chunk_client.max_main_thread_transfer_bytes = 0;
    settings.gateway.volume.cache_memory_bytes = 256 * kKiB;
  }
  if (settings.gateway_count == 2) {
    settings.gateway.volume.journal.max_inline_data_bytes = JournalSettings().max_inline_data_bytes;
  }
  if (settings.volume_count != 3) {
    settings.gateway.volume.journal.max_low_rate_data_bytes = JournalSettings().max_low_rate_data_bytes;
  }
  if (random.generate_bool(0.25)) lower_limits(settings, random);
  if (settings.disks_per_machine == 1 && random.generate_bool(0.15)) settings.disk_bytes = kSmallDiskBytes;
  return settings;
}

WorkloadSettings generate_workload_settings(SeededRandom& random, size_t volume_count) {
  WorkloadSettings settings;
  settings.queue_depth = random.generate_between(2, 5);
  settings.think_time.max = 50ms * settings.queue_depth * volume_count;
  settings.large_request_probability = random.generate_bool(0.5) ? 0.005 : 0.03;
  settings.hot_block_probability = random.generate_bool(0.5) ? 0.1 : 0.6;
  settings.session_duration.max = random.generate_bool(0.5) ? 4s : 40s;
  settings.abandon_probability = random.generate_bool(0.5) ? 0.1 : 0.6;
  settings.has_fences = random.generate_bool(0.3);
  return settings;
}

Result<> run_phases(SimulatedCluster& cluster, Workload& workload, SnapshotWorkload* snapshots, FaultSchedule& faults,
                    SeededRandom& random) {
  RETURN_IF_ERROR(workload.start());
  const bool is_filled = cluster.get_settings().disk_bytes == kSmallDiskBytes;
  do {
    workload.resume();
    if (snapshots != nullptr) snapshots->resume();
    if (is_filled) RETURN_IF_ERROR(workload.create_filler_volume());
    faults.run_phase(random.generate_between(kMinFaultCount, kMaxFaultCount));
    if (is_filled) RETURN_IF_ERROR(workload.delete_filler_volume());
    RETURN_IF_ERROR(faults.finish_membership_changes());
    RETURN_IF_ERROR(faults.finish_slow_clients());
    if (snapshots != nullptr) RETURN_IF_ERROR(snapshots->suspend_and_check());
    RETURN_IF_ERROR(check_recovery(cluster, workload));
  } while (workload.get_counts().get_request_count() < kMinRequestCount || random.generate_bool(0.1));
  Simulator& simulator = cluster.get_simulator();
  if (simulator.get_event_count("loss.recorded") + simulator.get_event_count("recovery.possible_loss") == 0) return {};
  return make_error(ErrorCode::kDataLoss, "a loss was reported within the fault bound");
}

}  // namespace

RunReport make_run_report(Result<> result, Simulator& simulator) {
  RunReport report{std::move(result), simulator.get_trace_hash(), to_seconds(simulator.get_time())};
  for (const auto& [name, count] : simulator.get_event_counts()) report.event_counts.emplace(name, count);
  return report;
}

RunReport run_random_simulation(uint64_t seed, const RandomRunSettings& settings) {
  SeededRandom random(seed);
  ClusterSettings cluster_settings = generate_cluster_settings(random);
  cluster_settings.simulator.is_logging_enabled = settings.is_logging_enabled;
  // Bit rot and dropped damage reports need a scrub within the run. The other seeds have none, because it would hide a
  // repair that was never queued.
  std::set<std::string> excluded_kinds = settings.excluded_fault_kinds;
  if (random.generate_bool(0.4)) {
    cluster_settings.controller.placement.scrub_period = 40s;
    if (random.generate_bool(0.25)) cluster_settings.gateway.chunk_client.max_unreported_chunks = 2;
  } else {
    excluded_kinds.insert("fault.bit_rot");
    excluded_kinds.insert("fault.unreadable_sectors");
  }
  SimulatedCluster cluster(random.generate(), cluster_settings);
  const auto snapshots = random.generate_bool(0.5) ? std::make_unique<SnapshotWorkload>(cluster) : nullptr;
  Workload workload(cluster, generate_workload_settings(random, cluster_settings.volume_count));
  FaultSchedule faults(cluster, excluded_kinds, settings.fault_density);
  // A random draw would change the faults of every recorded seed.
  if (seed % 3 == 0 && !excluded_kinds.contains("fault.alternating_outages")) faults.request_alternating_outages();
  StatusMonitor status_monitor(cluster);

  Result<> result = run_phases(cluster, workload, snapshots.get(), faults, random);
  return make_run_report(std::move(result), cluster.get_simulator());
}

}  // namespace strew
