// Turns a Result into an assertion that prints its error.
#pragma once

#include <gtest/gtest.h>

#include "base/result.h"

namespace strew {

inline testing::AssertionResult is_success(const Result<>& result) {
  return result ? testing::AssertionSuccess() : testing::AssertionFailure() << result.error().message;
}

}  // namespace strew
