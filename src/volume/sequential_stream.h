// Recognizes one sequential stream in the reads of a volume, and chooses what to read ahead. It does no I/O.
#pragma once

#include "journal/block_set.h"

namespace strew {

class SequentialStream {
 public:
  // Returns the blocks to read ahead now, which are usually none. They end at most max_window_blocks after the read.
  BlockRange record_read(BlockRange blocks, uint64_t max_window_blocks);

 private:
  BlockRange run_;  // What the consecutive reads have covered.
  uint64_t read_count_ = 0;
  uint64_t ahead_end_ = 0;
};

}  // namespace strew
