#include "chunk/read/fetched_blocks.h"

#include <algorithm>
#include <array>

namespace strew {

BlockRuns FetchedBlocks::find_missing(const BlockRuns& runs) const {
  if (replies_.empty()) return runs;
  if (replies_.front().runs == runs) return {};
  BlockMask missing = to_block_mask(runs);
  for (const Reply& reply : replies_) missing &= ~to_block_mask(reply.runs);
  return to_block_runs(missing);
}

Buffer FetchedBlocks::gather(const BlockRuns& runs) const {
  if (const auto* reply = std::ranges::find(replies_, runs, &Reply::runs); reply != replies_.end()) {
    return reply->stored;
  }
  std::array<Buffer, kMaxFragmentBlocks> blocks;
  for (const Reply& reply : replies_) {
    const size_t stride = reply.stored.size() / count_blocks(reply.runs);
    size_t offset = 0;
    for (const BlockRun& run : reply.runs) {
      for (uint32_t block = 0; block < run.block_count; ++block, offset += stride) {
        blocks[run.first_block + block] = reply.stored.slice(offset, stride);
      }
    }
  }
  BufferChain selected;
  for (const BlockRun& run : runs) {
    std::copy_n(blocks.begin() + run.first_block, run.block_count, std::back_inserter(selected));
  }
  STREW_CHECK(std::ranges::none_of(selected, &Buffer::empty));
  return flatten(selected);
}

}  // namespace strew
