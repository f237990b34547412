// The highest fence at each position of the ring.
//
// Invariants: the pieces are disjoint, and the version at a position never falls.
#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "node/catalog/catalog_record.h"

namespace strew {

class FenceMap {
 public:
  // Raises the interval to the fence's version, except where it is already as high.
  void raise(const FenceRecord& fence);

  // Returns the range of the highest fence above version that overlaps the interval, or null. Valid until raise.
  const Range* find_newer(RingPosition first, RingPosition last, uint64_t version) const;
  // Returns whether every position of the range has a fence of at least its version.
  bool covers(const Range& range) const;

  const absl::btree_map<RingPosition, FenceRecord>& get_pieces() const { return pieces_; }
  uint64_t get_encoded_bytes() const { return encoded_bytes_; }

 private:
  void insert_piece(FenceRecord piece);

  absl::btree_map<RingPosition, FenceRecord> pieces_;  // By last position.
  uint64_t encoded_bytes_ = 0;
};

}  // namespace strew
