// The unit in which the content of a volume is copied.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace strew {

struct ContentExtent {
  uint64_t offset = 0;
  uint64_t size_bytes = 0;
  std::string data;  // Empty if the extent is trimmed.
};

// Its extents are in ascending order, and are transferred concurrently.
using ExtentBatch = std::vector<ContentExtent>;
using ExtentSink = std::function<Result<>(const ExtentBatch&)>;

inline constexpr uint64_t kMaxDataExtentBytes = 4 * kMiB;
inline constexpr uint64_t kMaxTrimmedExtentBytes = kGiB;
inline constexpr size_t kMaxBatchExtentCount = 128;
// A batch ends with the extent whose data reaches this sum.
inline constexpr uint64_t kBatchDataBytes = 32 * kMiB;

}  // namespace strew
