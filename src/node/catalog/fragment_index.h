// The fragments of one disk in key order, at 28 bytes each plus a few percent.
//
// A B-tree of the entries would need about 40 bytes each, because its nodes are partly empty. So the entries are in
// sorted pages that are allocated close to their size, and the B-tree holds only the pages.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <mutex>
#include <optional>
#include <vector>

#include "node/catalog/catalog_record.h"

namespace strew {

struct FragmentEntry {
  ChunkId chunk_id;
  uint32_t range_version = 0;
  uint32_t first_sector_low = 0;
  uint32_t first_sector_high : 8 = 0;
  uint32_t block_count : 11 = 0;
  uint32_t fragment_index : 4 = 0;
  uint32_t encoding : 7 = 0;
  uint32_t is_incomplete : 1 = 0;
  uint32_t is_split : 1 = 0;  // It has several extents, which are stored apart.

  FragmentKey get_key() const { return {chunk_id, static_cast<uint8_t>(fragment_index)}; }
  Chunk get_chunk() const { return Chunk::from_encoding(chunk_id, block_count, encoding); }
};
static_assert(sizeof(FragmentEntry) == 28);

class FragmentIndex {
 public:
  FragmentIndex() { pages_[FragmentKey{}]; }

  // The only call that other threads may make.
  std::optional<FragmentRecord> find(const FragmentKey& key) const;
  // Both return the extents that the key had.
  DiskExtents put(const FragmentRecord& record);
  DiskExtents erase(const FragmentKey& key);

  // Calls visit with each entry from first_key on, while it returns true. visit must not change the index. Returns the
  // key for which it returned false, where a later call can resume, or nothing at the end of the index.
  std::optional<FragmentKey> visit_from(const FragmentKey& first_key, auto visit) const {
    auto page = std::prev(pages_.upper_bound(first_key));
    for (size_t index = find_index(page->second, first_key); page != pages_.end(); ++page, index = 0) {
      for (; index < page->second.size(); ++index) {
        if (!visit(page->second[index])) return page->second[index].get_key();
      }
    }
    return std::nullopt;
  }

  FragmentRecord make_record(const FragmentEntry& entry) const;
  uint64_t get_fragment_count() const { return fragment_count_; }
  uint64_t get_plaintext_sector_count() const { return plaintext_sector_count_; }
  uint64_t get_encoded_bytes() const {
    return fragment_count_ * kFragmentRecordBytes + extent_count_ * kExtentRecordBytes;
  }

 private:
  using Page = std::vector<FragmentEntry>;
  using Pages = absl::btree_map<FragmentKey, Page>;

  static size_t find_index(const Page& page, const FragmentKey& key) {
    return std::ranges::lower_bound(page, key, {}, &FragmentEntry::get_key) - page.begin();
  }
  DiskExtents get_extents(const FragmentEntry& entry) const;
  DiskExtents take_extents(const FragmentEntry& entry);
  DiskExtents insert_entry(const FragmentEntry& entry);
  void compact_page(Pages::iterator page);

  mutable std::mutex mutex_;  // Held by find, put and erase.
  Pages pages_;  // By a lower bound of the page's keys. The first page has the lowest possible key and may be empty.
  absl::btree_map<FragmentKey, DiskExtents> split_extents_;
  uint64_t fragment_count_ = 0;
  uint64_t extent_count_ = 0;
  uint64_t plaintext_sector_count_ = 0;
};

}  // namespace strew
