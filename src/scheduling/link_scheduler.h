// The traffic schedulers of the two directions of a network link.
#pragma once

#include "scheduling/fair_order.h"
#include "scheduling/traffic_scheduler.h"

namespace strew {

// Paces the large payloads of all connections that share one network link.
struct LinkScheduler {
  // A piece is in flight for a round trip: from its grant to its arrival, or from its sending to its acknowledgement.
  // The delay is therefore shared by the queues of both links in both directions.
  static constexpr WindowSettings kDefaultSettings{.target_delay = 2500us,
                                                   .pieces_per_window = 6,
                                                   .min_piece_bytes = 32 * kKiB,
                                                   .min_window_bytes = 448 * kKiB,
                                                   .max_jitter = 25ms,
                                                   .max_thread_delay_bytes = kMiB,
                                                   .min_covered_thread_delay = 1250us,
                                                   .paced_utilization = 0.93};

  explicit LinkScheduler(Executor& executor, const WindowSettings& ingress_settings = kDefaultSettings,
                         const WindowSettings& egress_settings = kDefaultSettings)
      : ingress(executor, ingress_settings), egress(executor, egress_settings) {}

  TrafficScheduler ingress;
  TrafficScheduler egress;
  // Among the transfers of Priority::kClient.
  FairOrder ingress_order;
  FairOrder egress_order;
};

}  // namespace strew
