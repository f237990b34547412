#include "node/catalog/fragment_index.h"

namespace strew {
namespace {

constexpr size_t kMaxPageEntries = 256;
constexpr size_t kPageGrowthEntries = 8;
// Leaves space for the log's records. Full pages would all be split at a start, which doubles the memory in use.
constexpr size_t kLoadedPageEntries = 240;
constexpr size_t kMaxUnusedEntries = 24;

}  // namespace

std::optional<FragmentRecord> FragmentIndex::find(const FragmentKey& key) const {
  const std::scoped_lock lock(mutex_);
  const Page& page = std::prev(pages_.upper_bound(key))->second;
  const size_t index = find_index(page, key);
  if (index == page.size() || page[index].get_key() != key) return std::nullopt;
  return make_record(page[index]);
}

DiskExtents FragmentIndex::put(const FragmentRecord& record) {
  const uint64_t first_sector = record.extents.front().first_sector;
  const FragmentEntry entry{.chunk_id = record.chunk.id,
                            .range_version = record.range_version,
                            .first_sector_low = static_cast<uint32_t>(first_sector),
                            .first_sector_high = static_cast<uint8_t>(first_sector >> 32),
                            .block_count = record.chunk.block_count,
                            .fragment_index = record.fragment_index,
                            .encoding = record.chunk.get_encoding(),
                            .is_incomplete = record.is_incomplete,
                            .is_split = record.extents.size() > 1};
  const std::scoped_lock lock(mutex_);
  DiskExtents previous;
  Page& last_page = pages_.rbegin()->second;
  if (last_page.empty() || entry.get_key() <= last_page.back().get_key()) {
    previous = insert_entry(entry);
  } else {  // A checkpoint is in key order, so loading it fills the pages without a search.
    Page& page = last_page.size() < kLoadedPageEntries ? last_page : pages_[entry.get_key()];
    page.reserve(kMaxPageEntries);
    page.push_back(entry);
  }
  if (entry.is_split) split_extents_[entry.get_key()] = record.extents;
  ++fragment_count_;
  extent_count_ += record.extents.size();
  if (!record.chunk.is_encrypted()) plaintext_sector_count_ += count_fragment_sectors(record.chunk);
  return previous;
}

DiskExtents FragmentIndex::erase(const FragmentKey& key) {
  const std::scoped_lock lock(mutex_);
  const auto page = std::prev(pages_.upper_bound(key));
  Page& entries = page->second;
  const size_t index = find_index(entries, key);
  if (index == entries.size() || entries[index].get_key() != key) return {};
  DiskExtents extents = take_extents(entries[index]);
  entries.erase(entries.begin() + index);
  compact_page(page);
  return extents;
}

FragmentRecord FragmentIndex::make_record(const FragmentEntry& entry) const {
  return {entry.get_chunk(), entry.get_key().fragment_index, entry.range_version, get_extents(entry),
          entry.is_incomplete != 0};
}

DiskExtents FragmentIndex::get_extents(const FragmentEntry& entry) const {
  if (entry.is_split) return split_extents_.at(entry.get_key());
  return {
      {uint64_t{entry.first_sector_high} << 32 | entry.first_sector_low, count_fragment_sectors(entry.get_chunk())}};
}

// Removes the extents of an entry that is about to be removed or overwritten, and returns them.
DiskExtents FragmentIndex::take_extents(const FragmentEntry& entry) {
  DiskExtents extents = get_extents(entry);
  if (entry.is_split) split_extents_.erase(entry.get_key());
  --fragment_count_;
  extent_count_ -= extents.size();
  if (!entry.get_chunk().is_encrypted()) plaintext_sector_count_ -= count_fragment_sectors(entry.get_chunk());
  return extents;
}

// Returns the extents of the entry that it replaces.
DiskExtents FragmentIndex::insert_entry(const FragmentEntry& entry) {
  Page& page = std::prev(pages_.upper_bound(entry.get_key()))->second;
  const size_t index = find_index(page, entry.get_key());
  if (index < page.size() && page[index].get_key() == entry.get_key()) {
    return take_extents(std::exchange(page[index], entry));
  }
  if (page.size() == page.capacity()) page.reserve(page.size() + kPageGrowthEntries);
  page.insert(page.begin() + index, entry);
  if (page.size() <= kMaxPageEntries) return {};
  Page upper_half(page.begin() + kMaxPageEntries / 2, page.end());
  page = Page(page.begin(), page.begin() + kMaxPageEntries / 2);
  const FragmentKey upper_key = upper_half.front().get_key();
  pages_.emplace(upper_key, std::move(upper_half));
  return {};
}

void FragmentIndex::compact_page(Pages::iterator page) {
  Page& entries = page->second;
  if (entries.capacity() - entries.size() > kMaxUnusedEntries) entries = Page(entries);
  if (page == pages_.begin()) return;
  Page& previous = std::prev(page)->second;
  if (!entries.empty() && previous.size() + entries.size() > kMaxPageEntries / 2) return;
  previous.reserve(previous.size() + entries.size());
  previous.insert(previous.end(), entries.begin(), entries.end());
  pages_.erase(page);
}

}  // namespace strew
