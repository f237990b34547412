// The stream of `snapshot send`, on standard output and input. docs/formats/stream.md has the layout.
//
// Invariant: the reader returns no byte before the checksum that covers it, and all before it, has matched.
#pragma once

#include <span>

#include "cli/transfer/content_extent.h"

namespace strew {

struct StreamHeader {
  std::string snapshot_name;
  std::string origin;
  uint64_t size_bytes = 0;
  std::string base_name;  // Both are empty in a full stream.
  std::string base_origin;
};

class SnapshotStreamWriter {
 public:
  Result<> write_header(const StreamHeader& header);
  Result<> write_batch(const ExtentBatch& batch);
  Result<> write_end();

 private:
  Result<> write_frame(uint64_t type, uint64_t offset, uint64_t size_bytes, std::string_view payload);
  Result<> write_bytes(const void* data, size_t size_bytes);

  uint64_t checksum_ = 0;
};

class SnapshotStreamReader {
 public:
  Result<StreamHeader> read_header();
  // Passes all extents to sink, and succeeds only if the stream is whole and nothing follows it.
  Result<> read_extents(const ExtentSink& sink);

 private:
  // Returns the frame's type.
  Result<uint64_t> read_frame(ContentExtent& extent);
  Result<> read_bytes(void* data, size_t size_bytes);
  Result<> verify_checksum();

  uint64_t checksum_ = 0;
  uint64_t position_ = 0;
  uint64_t volume_size_bytes_ = 0;
};

}  // namespace strew
