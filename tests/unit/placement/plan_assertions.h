#pragma once

#include <gtest/gtest.h>

#include "tests/unit/placement/rebuild_model.h"

namespace strew {

// The pieces cover the range, and each moves the requested fragments to other disks, on 12 machines in all.
inline void expect_valid_plan(const Ring& ring, const MoveRequest& request, const std::vector<PlannedPiece>& pieces) {
  uint64_t next_position = request.range.first;
  for (const PlannedPiece& piece : pieces) {
    ASSERT_EQ(piece.first, next_position);
    next_position = uint64_t{piece.last} + 1;
    Layout layout = request.range.layout;
    for (size_t index = 0; index < kFragmentCount; ++index) {
      ASSERT_EQ(piece.targets[index] != DiskId{}, request.fragments[index]);
      EXPECT_NE(piece.targets[index], request.range.layout[index]);
      if (request.fragments[index]) layout[index] = piece.targets[index];
    }
    EXPECT_TRUE(has_distinct_machines(ring, layout));
    const auto is_inside = [&](const MeasuredFragment& chunk) {
      return chunk.position >= piece.first && chunk.position <= piece.last;
    };
    EXPECT_EQ(piece.stored_bytes, std::ranges::count_if(request.chunks, is_inside) * kFullFragmentBytes);
  }
  EXPECT_EQ(next_position, uint64_t{request.range.last} + 1);
}

}  // namespace strew
