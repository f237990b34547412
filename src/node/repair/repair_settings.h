// The timeouts and limits of the repair tasks of one node.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/units.h"

namespace strew {

struct RepairSettings {
  // A reconcile request is answered after this long even if its task is still running.
  Duration reply_interval = 2s;
  // A task is cancelled when no request has asked for it for this long.
  Duration poll_timeout = 15s;
  size_t max_task_count = 4096;

  Duration fence_timeout = 5s;
  Duration suspect_fence_timeout = 1s;
  // Lets writes and deletes in progress finish before a chunk with fewer than 8 fragments is listed again.
  Duration relist_delay = 500ms;
  // A read waits behind the whole read budget, which this allows on a link of 140 KB/s, and behind more urgent ones.
  // Hedging and the RPC layer detect failures sooner.
  Duration transfer_timeout = 180s;
  // Once half of a chunk's reads have finished, the others get twice that time plus this before they are hedged.
  Duration hedge_delay = 200ms;
  // A disk whose read failed or was hedged is avoided for this long, doubling until a read is in time. The first period
  // is short, because a Clay repair without one survivor reads 2.9 times as much.
  Duration min_source_avoidance = 100ms;
  Duration max_source_avoidance = 5s;

  // These bound memory. The disk and link schedulers set the pace.
  size_t read_budget_bytes = 24 * kMiB;  // Per traffic class.
  // Multiplies it while clients saturate the link. Each of a read's four trips then waits in their queues.
  size_t overload_read_budget_factor = 4;
  size_t write_budget_bytes = 64 * kMiB;  // For stripes with several lost fragments, and again for the others.
  size_t max_chunks_per_task = 32;

  // A fixed limit on a node's repair reads, on top of the schedulers. It lowers client latency at the price of a longer
  // rebuild, so it is off (0). Set it only for a link that other services share (journal/rebuild-speed.md).
  uint64_t max_read_bytes_per_second = 0;
  // A node whose event loop lags slows its repair reads down to this rate, at which Clay still rebuilds 8 TB on 200
  // machines in 15 minutes. 0 never slows them.
  uint64_t min_read_bytes_per_second = 128 * kMiB;
};

}  // namespace strew
