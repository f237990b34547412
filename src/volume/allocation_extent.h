// The result of a query for which parts of a volume hold data.
#pragma once

#include <cstdint>

namespace strew {

struct AllocationExtent {
  uint64_t size_bytes = 0;
  bool is_allocated = false;  // If false, the bytes read as zeros.
};

}  // namespace strew
