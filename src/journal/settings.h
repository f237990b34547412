// The settings of a journal.
#pragma once

#include "base/units.h"

namespace strew {

struct JournalSettings {
  Duration get_commit_interval() const { return std::chrono::microseconds(commit_interval_us); }

  // Bounds the memtables' memory and the time of a takeover. Small disks lower it.
  uint64_t max_length_bytes = 256 * kMiB;
  uint64_t max_batch_bytes = kMiB;
  // Every slice has a copy of up to this much data, which takes no more sectors than coding it and storing a marker.
  uint64_t max_inline_data_bytes = 4 * kKiB;
  // While batches are sparse, up to this much data is coded 3+9, which saves a marker. See
  // journal/design/low-rate-batches.md.
  uint64_t max_low_rate_data_bytes = 64 * kKiB;
  size_t max_batches_in_flight = 4;
  // A smaller batch waits until no other is in flight, because the cost of a batch is mostly fixed.
  uint64_t min_pipelined_batch_bytes = 128 * kKiB;
  // Such batches are also this far apart on average, if all their records are deferrable. Unless the nodes are
  // overloaded, they then wait for the one in flight only until it is half this old.
  uint32_t commit_interval_us = 2000;
  // For the decoded batches of the journals that are being taken over. Others are read again on demand.
  uint64_t recovery_cache_bytes = 256 * kMiB;
  // For the memtables of recovered volumes, from the start of their adoption until they are flushed.
  uint64_t max_adopted_bytes = 512 * kMiB;
  // How long a batch may lack slices before its records are rewritten.
  Duration incomplete_batch_timeout = 10s;
};

}  // namespace strew
