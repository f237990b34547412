// The pages of a base for one range of addresses, in chunks of their own. Its directory and pages are read on demand.
#pragma once

#include <array>
#include <memory>

#include "journal/format.pb.h"
#include "runtime/sync.h"
#include "volume/index/index_stream.h"

namespace strew {

// Lets one task per kind of access load a directory, so that a client never waits for a background read.
class DirectoryLock {
 public:
  Semaphore::Awaiter acquire(IndexAccess access) {
    return (access == IndexAccess::kClient ? client_lock_ : background_lock_).acquire();
  }

 private:
  Semaphore client_lock_{1};
  Semaphore background_lock_{1};
};

class IndexSegment {
 public:
  // Requires a valid description. One without chunks stands for a lost segment.
  IndexSegment(IndexReader& reader, wire::IndexSegment description)
      : reader_(reader), description_(std::move(description)) {}

  const wire::IndexSegment& get_description() const { return description_; }

  // These two are as in IndexBase, for addresses of the segment.
  bool visit_extents(BlockRange range, ExtentVisitor visit, IndexAccess access) const;
  Task<Result<>> load_pages(uint64_t block, size_t page_count, IndexAccess access);

  // Frees the directory and the pages, unless a load is in progress. Returns whether it freed anything.
  bool unload();

 private:
  struct PageSlot {
    uint64_t first_block = 0;  // The page covers all addresses up to the next one's.
    uint64_t offset = 0;
    std::unique_ptr<IndexPage> page;
  };

  size_t find_page(uint64_t block) const;
  uint64_t get_page_offset(size_t index) const;
  Result<std::vector<PageSlot>> parse_directory(Bytes bytes) const;
  Task<Result<>> load_directory(IndexAccess access);
  Result<> add_page(size_t index, Bytes bytes, IndexAccess access);

  IndexReader& reader_;
  wire::IndexSegment description_;
  bool is_directory_lost_ = false;  // Then there is one page, which is lost.
  std::vector<PageSlot> pages_;     // Empty until the directory is loaded. It never grows, because pages refer to it.
  DirectoryLock directory_lock_;
  size_t load_count_ = 0;
};

}  // namespace strew
