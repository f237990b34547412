#include "base/result.h"

#include <cstdio>
#include <cstdlib>

namespace strew {

void abort_on_violation(std::string_view condition, std::source_location location) {
  fmt::print(stderr, "{}:{}: invariant violated: {}\n", location.file_name(), location.line(), condition);
  std::abort();
}

}  // namespace strew
