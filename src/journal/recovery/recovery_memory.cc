#include "journal/recovery/recovery_memory.h"

namespace strew {

DecodedBatch BatchCache::find_batch(JournalId journal, uint64_t sequence) {
  const auto entry = index_.find({journal, sequence});
  if (entry == index_.end()) return nullptr;
  entries_.splice(entries_.end(), entries_, entry->second);
  return entry->second->batch;
}

void BatchCache::insert_batch(JournalId journal, uint64_t sequence, DecodedBatch batch) {
  const Key key(journal, sequence);
  if (const auto entry = index_.find(key); entry != index_.end()) erase_entry(entry);
  uint64_t size_bytes = sizeof(Entry);
  // A lost record has no payload, but its part of the batch's buffer is allocated.
  for (const Record& record : *batch) {
    const bool is_data = record.type == RecordType::kData;
    size_bytes += sizeof(Record) + (is_data ? record.blocks.get_count() * kBlockBytes : record.payload.size());
  }
  while (!entries_.empty() && size_bytes_ + size_bytes > capacity_bytes_)
    erase_entry(index_.find(entries_.front().key));
  size_bytes_ += size_bytes;
  index_[key] = entries_.insert(entries_.end(), {key, std::move(batch), size_bytes});
}

void BatchCache::erase_journal(JournalId journal) {
  auto entry = index_.lower_bound({journal, 0});
  while (entry != index_.end() && entry->first.first == journal) entry = erase_entry(entry);
}

BatchCache::Index::iterator BatchCache::erase_entry(Index::iterator entry) {
  size_bytes_ -= entry->second->size_bytes;
  entries_.erase(entry->second);
  return index_.erase(entry);
}

}  // namespace strew
