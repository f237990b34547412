// The code, timeouts and limits of a ChunkClient.
#pragma once

#include <vector>

#include "base/units.h"
#include "erasure/geometry.h"

namespace strew {

struct ChunkClientSettings {
  // The code of new chunks. Reed-Solomon encodes faster and has cheaper degraded reads, and its rebuild reads 2.9 times
  // as much (journal/design/codes.md).
  Code code = Code::kClay;

  // Timeouts of one fragment request. Except for small reads, they restart whenever its queue at the disk advances.
  Duration client_read_timeout = 5s;
  Duration client_write_timeout = 10s;
  Duration background_timeout = 60s;

  // The lower bounds of the two adaptive delays of chunk/read/hedge_policy.h.
  Duration min_hedge_delay = 3ms;
  Duration min_stall_delay = 30ms;
  Duration min_background_stall_delay = 500ms;

  // A disk that failed or stalled is avoided for this long, doubling with each repetition.
  Duration min_avoidance = 100ms;
  Duration max_avoidance = 2s;

  // GC treats this share of each disk's space as taken, so that garbage leaves it free for a rebuild. It is 0 because
  // it raises write amplification, and GC frees space during a rebuild anyway. Set it where a machine holds several
  // percent of the cluster and its rebuild must not wait for GC (journal/design/garbage-collection.md).
  uint32_t spare_capacity_percent = 0;

  // While more of the clients' large transfers is in flight, further ones run on the bulk threads.
  uint64_t max_main_thread_transfer_bytes = 2 * kMiB;

  size_t max_write_attempts = 4;
  // Fragments that are still being written after their write_chunk has returned. Beyond this the oldest are left to
  // repair.
  uint64_t max_straggler_bytes = 128 * kMiB;

  // Beyond this many chunks, damage is reported by intervals of the ring instead of by chunk.
  size_t max_unreported_chunks = 65536;
  // Beyond this many chunks for one disk, at 16 bytes each, deletes are left to sweep.
  size_t max_queued_deletes = 2'000'000;

  // Restricts new chunks to the ranges that contain one of these disk IDs. A benchmark can then fill a disk with 12
  // times its bytes instead of filling every disk. It ruins the balance of a real cluster
  // (journal/design/rebuild-speed.md).
  std::vector<uint32_t> benchmark_disks;
};

}  // namespace strew
