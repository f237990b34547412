// The immutable, merged part of a volume's index. Its directory and pages are read from chunks on demand.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "chunk/chunk_store.h"
#include "journal/format.pb.h"
#include "runtime/sync.h"
#include "volume/index/index_page.h"

namespace strew {

inline constexpr uint32_t kMaxPageExtents = 32768;
// The number of pages that a scan reads with one request.
inline constexpr size_t kScanPageCount = 32;

// By serial.
using ChunkTable = absl::btree_map<uint64_t, ChunkUsage>;

// Gets each failed read of an index chunk, and returns the error for it. With kDataLoss, the addresses that the
// unreadable part describes are lost, and the operation goes on.
using ReadErrorHandler = std::function<Error(const ChunkId&, Error)>;

// A caller that awaits one of its methods holds a shared pointer to it.
class IndexBase {
 public:
  // Requires a description from a valid root.
  IndexBase(
      ChunkStore& store, IndexCache& cache, wire::IndexBase description,
      ReadErrorHandler handle_error = [](const ChunkId&, Error error) { return error; });

  const wire::IndexBase& get_description() const { return description_; }

  // Visits extents that cover the range exactly, with kUnknown where a page is not loaded. Returns false as soon as
  // visit does.
  bool visit_extents(BlockRange range, ExtentVisitor visit) const;
  // Loads the page of the block and up to page_count - 1 following ones. They stay until the caller next suspends.
  Task<Result<>> load_pages(uint64_t block, size_t page_count);
  Task<Result<ChunkTable>> read_chunk_table();

  // Frees the directory and the pages, unless a load is in progress.
  void unload();
  uint64_t get_directory_bytes() const { return pages_.size() * sizeof(PageSlot); }

 private:
  struct PageSlot {
    uint64_t first_block = 0;  // The page covers all addresses up to the next one's.
    uint64_t offset = 0;
    uint32_t size_bytes = 0;
    std::unique_ptr<IndexPage> page;
  };

  size_t find_page(uint64_t block) const;
  Task<Result<Buffer>> read_bytes(uint64_t offset, uint64_t end_offset);
  Result<> set_directory(const wire::IndexDirectory& directory);
  Task<Result<>> load_directory();
  void set_page_lost(size_t index);

  ChunkStore& store_;
  IndexCache& cache_;
  wire::IndexBase description_;
  ReadErrorHandler handle_error_;
  bool is_directory_lost_ = false;  // Then there is one page, which is lost.
  std::vector<PageSlot> pages_;     // Empty until the directory is loaded. It never grows, because pages refer to it.
  Semaphore directory_lock_{1};
  size_t load_count_ = 0;
};

}  // namespace strew
