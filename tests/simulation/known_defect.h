// Marks one assertion of a test as expected to fail. README.md lists the defects.
#pragma once

#include <gtest/gtest-spi.h>

#include <functional>
#include <string>

namespace strew {

// If is_known, exactly one assertion of check must fail, and its message must contain assertion_text.
inline void check_with_known_defect(bool is_known, const std::string& assertion_text,
                                    const std::function<void()>& check) {
  if (!is_known) return check();
  EXPECT_NONFATAL_FAILURE(check(), assertion_text);
}

}  // namespace strew
