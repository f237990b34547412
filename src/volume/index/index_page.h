// A loaded page of an index base, and the cache that bounds the memory of all such pages.
//
// Invariant: background access evicts no page that a client has used, and keeps none from being evicted.
#pragma once

#include <memory>

#include "runtime/executor.h"
#include "volume/index/packed_extents.h"
#include "volume/index/step_scheduler.h"

namespace strew {

// Decides the traffic class of an index's reads, and how its pages are cached.
enum class IndexAccess : uint8_t { kClient, kBackground };

class IndexCache;

class IndexPage : public ListHook {
 public:
  IndexPage(IndexCache& cache, std::unique_ptr<IndexPage>& slot, PackedExtents extents)
      : cache_(cache), slot_(slot), extents_(std::move(extents)) {}
  IndexPage(const IndexPage&) = delete;
  IndexPage& operator=(const IndexPage&) = delete;
  ~IndexPage();

  // Visits extents that cover the range exactly, with zeros for gaps. Returns false as soon as visit does.
  bool visit_extents(BlockRange range, ExtentVisitor visit, IndexAccess access);

 private:
  friend class IndexCache;

  uint64_t get_memory_bytes() const { return sizeof(IndexPage) + extents_.get_memory_bytes(); }

  IndexCache& cache_;
  std::unique_ptr<IndexPage>& slot_;
  PackedExtents extents_;
  bool is_referenced_ = false;
  bool is_in_scan_buffer_ = false;
};

// Evicts by the CLOCK algorithm. It outlives its pages.
class IndexCache {
 public:
  explicit IndexCache(uint64_t budget_bytes) : budget_bytes_(budget_bytes) {}

  // The indexes that share memory also share the event loop.
  StepScheduler& get_steps() { return steps_; }

  // The index memory that is not in pages. It reduces the memory for pages, down to a quarter of the budget.
  void set_unevictable_bytes(uint64_t size_bytes) { unevictable_bytes_ = size_bytes; }
  uint64_t get_page_bytes() const { return cached_bytes_ + scan_buffer_bytes_; }
  // Whether background access should leave a base of this size in free memory.
  bool can_cache_base(uint64_t extent_count) const;

  // Called before pages are added, so that a reader finds the pages that it has just loaded.
  void evict_excess(IndexAccess access);
  // Stores the page in slot, which owns it. Eviction resets slot. A background page takes free memory if is_cacheable,
  // and otherwise goes through a small FIFO buffer.
  void add_page(std::unique_ptr<IndexPage>& slot, PackedExtents extents, IndexAccess access, bool is_cacheable);

 private:
  friend class IndexPage;

  uint64_t get_scan_buffer_limit() const;
  uint64_t get_cache_limit() const;

  uint64_t budget_bytes_;
  uint64_t unevictable_bytes_ = 0;
  uint64_t cached_bytes_ = 0;
  uint64_t scan_buffer_bytes_ = 0;
  IntrusiveList<IndexPage> cached_pages_;
  IntrusiveList<IndexPage> scan_buffer_;
  StepScheduler steps_;
};

}  // namespace strew
