// Which addresses depend on the lost, undecided or tentative records of a recovered journal. No I/O.
//
// In each function, records are those of one volume and epoch, in journal order.
#pragma once

#include "journal/record.h"

namespace strew {

// Returns the blocks that a lost record may have changed, and that no later record replaces.
Result<BlockSet> find_lost_blocks(std::span<const Record> records);
// Returns the blocks whose content depends on an undecided record.
Result<BlockSet> find_undecided_blocks(std::span<const Record> records);
// Returns the blocks whose content the tentative records change.
Result<BlockSet> find_tentative_blocks(std::span<const Record> records);
// Returns the records that restore those of the blocks whose last record is a data record. The blocks of a lost one are
// mapped as lost.
Result<std::vector<Record>> extract_last_writes(std::span<const Record> records, BlockSet blocks);

std::vector<Extent> make_lost_extents(const BlockSet& blocks);

}  // namespace strew
