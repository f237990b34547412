// Which addresses the lost records of a recovered journal leave without a known content. No I/O.
#pragma once

#include "journal/record.h"

namespace strew {

// Returns the blocks that a lost record may have changed, and that no later record replaces. records are those of one
// volume, in journal order.
Result<BlockSet> find_lost_blocks(std::span<const Record> records);

std::vector<Extent> make_lost_extents(const BlockSet& blocks);

}  // namespace strew
