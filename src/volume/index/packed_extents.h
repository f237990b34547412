// Ascending extents as rows of bit fields, each as wide as its column needs. It is searched without being decoded.
//
// This is the form of index pages and runs, in chunks and in memory. See docs/formats/volume.md.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "journal/extent.h"

namespace strew {

// Requires ascending extents that do not overlap.
Buffer pack_extents(std::span<const Extent> extents);

class PackedExtents {
 public:
  enum Column : uint8_t { kStart, kBlockCount, kSource, kSequence, kPosition, kChunkOffset, kColumnCount };

  // Validates every extent. It also accepts the result of encode_extents, which roots of version 1 refer to.
  static Result<PackedExtents> parse(Bytes bytes);

  // Visits extents that cover the range exactly, with gap_kind for gaps. Returns false as soon as visit does.
  bool visit_extents(BlockRange range, Extent::Kind gap_kind, ExtentVisitor visit) const;
  size_t get_extent_count() const { return row_count_; }
  BlockRange get_blocks(size_t row) const;
  uint64_t get_memory_bytes() const { return rows_.capacity() + templates_.capacity() * sizeof(Chunk); }

 private:
  struct Field {
    uint64_t minimum = 0;
    uint32_t bit_offset = 0;
    uint32_t bit_count = 0;
  };

  uint64_t get_value(size_t row, Column column) const;
  Result<> validate_rows() const;
  // Returns the first row that ends after block.
  size_t find_row(uint64_t block) const;

  std::vector<Chunk> templates_;
  std::array<Field, kColumnCount> fields_;
  uint32_t row_bits_ = 0;
  uint32_t row_count_ = 0;
  BlockRange blocks_;  // From the first row to the last.
  std::string rows_;
};

}  // namespace strew
