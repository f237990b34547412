// Checks that the history of each 4 KiB block is linearizable (promise P3).
//
// A block is a register of eight sectors. A sector's value is the ID of the write that set it, or 0 for zeros.
// A failed write may take effect at any later time, or never, but not after an acknowledged write to one of its sectors
// that started after the failure. A write whose connection closed instead of answering has failed.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace strew {

inline constexpr uint64_t kTestSectorBytes = 512;
inline constexpr size_t kSectorsPerBlock = kBlockBytes / kTestSectorBytes;

using SectorValues = std::array<uint32_t, kSectorsPerBlock>;

// The part of one client request that falls into one block.
struct BlockOperation {
  enum class Kind : uint8_t { kRead, kAcknowledgedWrite, kFailedWrite };

  Kind kind = Kind::kRead;
  uint64_t start = 0;  // start and end are positions in the total order of all invocations and responses.
  uint64_t end = 0;
  uint8_t sector_mask = 0xff;
  SectorValues values{};  // Those written or read. Only the sectors in sector_mask count.
  uint32_t request_id = 0;
};

// The error lists the operations at which no order was found. The block starts as zeros.
Result<> check_block_history(std::vector<BlockOperation> history);

}  // namespace strew
