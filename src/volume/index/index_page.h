// A decoded page of an index base, and the cache that bounds the memory of all such pages.
#pragma once

#include <memory>
#include <vector>

#include "journal/extent.h"
#include "runtime/executor.h"

namespace strew {

class IndexCache;

class IndexPage : public ListHook {
 public:
  // Stores the page in slot, which owns it. The cache evicts the page by resetting slot.
  static void create(IndexCache& cache, std::unique_ptr<IndexPage>& slot, std::span<const Extent> extents);
  IndexPage(IndexCache& cache, std::unique_ptr<IndexPage>& slot) : cache_(cache), slot_(slot) {}
  IndexPage(const IndexPage&) = delete;
  IndexPage& operator=(const IndexPage&) = delete;
  ~IndexPage();

  // Visits extents that cover the range exactly, with zeros for gaps. Returns false as soon as visit does.
  bool visit_extents(BlockRange range, ExtentVisitor visit);

 private:
  friend class IndexCache;
  static constexpr uint16_t kLostChunkIndex = UINT16_MAX;
  struct Entry {
    uint64_t end;
    uint32_t block_count;
    uint16_t chunk_index;
    uint16_t chunk_offset;
  };

  uint64_t get_memory_bytes() const;
  // Returns the first entry that ends after block.
  std::vector<Entry>::const_iterator find_entry(uint64_t block) const;

  IndexCache& cache_;
  std::unique_ptr<IndexPage>& slot_;
  BlockRange blocks_;  // From the first entry to the last.
  std::vector<Entry> entries_;
  std::vector<Chunk> chunks_;
  bool is_referenced_ = true;
};

// Evicts by the CLOCK algorithm. It outlives its pages.
class IndexCache {
 public:
  explicit IndexCache(uint64_t budget_bytes) : budget_bytes_(budget_bytes) {}

  // The index memory that is not in pages. It reduces the memory for pages, down to a quarter of the budget.
  void set_unevictable_bytes(uint64_t size_bytes) { unevictable_bytes_ = size_bytes; }
  uint64_t get_page_bytes() const { return page_bytes_; }
  // Called before pages are added, so that a reader finds the pages that it has just loaded.
  void evict_excess();

 private:
  friend class IndexPage;

  uint64_t budget_bytes_;
  uint64_t unevictable_bytes_ = 0;
  uint64_t page_bytes_ = 0;
  IntrusiveList<IndexPage> pages_;
};

}  // namespace strew
