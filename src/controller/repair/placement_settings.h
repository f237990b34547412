// The settings of the placement map and of repair.
#pragma once

#include <cstdint>

#include "base/units.h"

namespace strew {

struct PlacementSettings {
  uint32_t ranges_per_disk = 4800;  // An upper limit (placement/initial_map.h).

  // The ranges in one stored page, and in one reply to a gateway.
  uint32_t ranges_per_page = 4096;
  // Nodes relay the disk table if the leader would otherwise send more disks than this, were all gateways as far
  // behind.
  uint64_t max_direct_disk_count = 4'000'000;
  // The pages are rewritten once the log holds a quarter as many ranges as the map, within these limits.
  uint64_t min_log_range_count = 8192;
  uint64_t max_log_range_count = 262'144;

  // For each priority, a node runs min_tasks_per_node tasks, and up to max_tasks_per_node while their ranges hold less
  // than task_window_bytes per fragment index. That covers the latency of dispatch.
  uint32_t min_tasks_per_node = 4;
  uint32_t max_tasks_per_node = 32;
  uint64_t task_window_bytes = 16 * kMiB;
  // Multiplies min_tasks_per_node and task_window_bytes for ranges that have lost fragments. A task runs at the speed
  // of its busiest source disk, so a link needs many. In exchange, a disk that returns can cancel fewer moves.
  uint32_t repair_window_factor = 3;

  Duration measure_timeout = 1s;
  Duration reconcile_timeout = 15s;  // For one poll of a task.
  // The delay before a range is tried again doubles with each failure.
  Duration min_retry_delay = 100ms;
  Duration max_retry_delay = 10s;
  Duration replan_interval = 5s;  // For fragments that found no target.
  Duration rebalance_delay = 5s;  // After the last change of membership, so that one plan covers related changes.
  Duration cleanup_interval = 1s;
  Duration full_cleanup_period = 24h;  // For one pass over all disks, marked or not.
  Duration scrub_period = 14 * 24h;    // For one pass over all ranges.
};

}  // namespace strew
