// Checks the coding and checksum kernels that this processor and these libraries select.
#pragma once

#include "base/result.h"

namespace strew {

// Encodes and decodes fixed data with both codes, and returns kCorrupt unless the results are the known ones.
Result<> run_coding_self_test();

}  // namespace strew
