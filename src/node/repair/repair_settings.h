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
  // The bytes that hedges may read at once. The budget refills in proportion to all bytes read.
  size_t max_hedge_budget_bytes = 12 * kMiB;
  // A disk whose read failed or was hedged is avoided for this long, doubling until a read is in time. The first period
  // is short, because a Clay repair without one survivor reads 2.9 times as much.
  Duration min_source_avoidance = 100ms;
  Duration max_source_avoidance = 5s;

  // For each traffic class, from a chunk's first read until its fragments are stored. The schedulers set the pace.
  size_t memory_bytes = 48 * kMiB;
};

}  // namespace strew
