// Detects a client that overwrites a large part of a volume in address order. It does no I/O and reads no clock.
//
// Every chunk that GC copies ahead of such a writer is about to die (journal/design/sequential-overwrites.md).
#pragma once

#include <algorithm>

#include "base/units.h"
#include "journal/block_set.h"

namespace strew {

class OverwriteDetector {
 public:
  void record_write(BlockRange blocks, TimePoint now) {
    if (now >= expiry_time_ || run_blocks_ == 0) {
      run_blocks_ = 0;
      first_block_ = end_block_ = blocks.first;
    }
    const uint64_t distance = std::max(blocks.first, end_block_) - std::min(blocks.first, end_block_);
    if (distance > kMaxReorderedBlocks) {
      run_blocks_ -= std::min(run_blocks_, blocks.get_count());
      return;
    }
    run_blocks_ += blocks.get_count();
    if (blocks.end > end_block_) {
      end_block_ = blocks.end;
      expiry_time_ = now + kMaxPause;
    }
    // Writes that stay in one region are no run.
    run_blocks_ = std::min(run_blocks_, end_block_ - first_block_);
  }

  bool is_overwriting(uint64_t live_blocks, TimePoint now) const {
    return now < expiry_time_ && run_blocks_ >= std::max(live_blocks / kMaxLiveBlocksPerRunBlock, kMinRunBlocks);
  }

 private:
  static constexpr uint64_t kMaxReorderedBlocks = 8 * kMiB / kBlockBytes;
  static constexpr uint64_t kMinRunBlocks = 4 * kMaxReorderedBlocks;
  static constexpr uint64_t kMaxLiveBlocksPerRunBlock = 32;
  static constexpr Duration kMaxPause = 1s;

  uint64_t first_block_ = 0;
  uint64_t end_block_ = 0;
  uint64_t run_blocks_ = 0;  // The blocks written near end_block_, less those written elsewhere.
  TimePoint expiry_time_ = TimePoint::min();
};

}  // namespace strew
