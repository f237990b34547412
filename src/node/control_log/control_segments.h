// The space of one disk's control log: an ordered list of segments from the data area, and a reserve for more.
//
// Invariants:
// - A segment is written only after its catalog record is durable.
// - Every segment but the last is cut to its commits, so a missing commit in it is damage.
// - The caller runs one operation at a time.
#pragma once

#include <functional>

#include "node/catalog/catalog.h"

namespace strew {

class ControlSegments {
 public:
  ControlSegments(DiskIo& io, Catalog& catalog) : io_(io), catalog_(catalog) {}

  // Passes the segment's commits to visit. After a start, the last segment must be read before an append.
  Task<Result<>> read_segment(size_t index, std::function<Result<>(const Commit&)> visit);
  // Returns kNoSpace if neither the reserve nor the free space suffices.
  Task<Result<>> append_payload(Bytes payload, bool starts_segment);
  Task<Result<>> delete_segments(size_t first_index, size_t end_index);
  // Withholds free space from other writers, until the segments and the reserve together have size_bytes.
  Task<> reserve_space(uint64_t size_bytes);

  // Removes the written sectors from the map of plaintext, and returns the first run of the others that is in it.
  std::optional<DiskExtent> find_unwritten_plaintext();

  size_t get_segment_count() const { return catalog_.get_state().control_segments.size(); }
  uint64_t get_size_bytes() const;
  uint64_t get_reserve_bytes() const { return count_sectors(reserve_) * kSectorBytes; }

 private:
  ControlSegmentRecord get_segment(size_t index) const;
  Task<> extend_reserve(uint64_t sector_count);
  Task<Result<>> add_segment(uint64_t min_sector_count);

  DiskIo& io_;
  Catalog& catalog_;
  uint64_t end_sector_ = 0;  // Of the commits in the last segment.
  uint64_t reserved_bytes_ = 0;
  DiskExtents reserve_;  // Has no catalog record. It is backed by storage also on a sparse device.
};

}  // namespace strew
