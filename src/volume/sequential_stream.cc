#include "volume/sequential_stream.h"

#include <algorithm>

namespace strew {
namespace {

constexpr uint64_t kMinSequentialReads = 4;

}  // namespace

BlockRange SequentialStream::record_read(BlockRange blocks, uint64_t max_window_blocks) {
  if (blocks.first != run_.end) *this = {};
  run_ = {read_count_++ == 0 ? blocks.first : run_.first, blocks.end};
  // A reader of larger requests has enough in flight by itself.
  if (read_count_ < kMinSequentialReads || blocks.get_count() > max_window_blocks / 4) return {};
  // The window is as long as the run, so at most half of what is read is wasted.
  const uint64_t window_blocks = std::min(run_.get_count(), max_window_blocks);
  const uint64_t first = std::max(ahead_end_, blocks.end);
  if (first - blocks.end > window_blocks / 2) return {};
  // Whole requests, so that none waits for two loads.
  ahead_end_ = std::min(blocks.end + window_blocks / blocks.get_count() * blocks.get_count(), kBlockAddressLimit);
  return {first, ahead_end_};
}

}  // namespace strew
