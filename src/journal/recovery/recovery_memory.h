// What the takeovers of one gateway thread share, so that their memory does not grow with the size of the journals.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <vector>

#include "journal/record.h"
#include "runtime/sync.h"

namespace strew {

using DecodedBatch = std::shared_ptr<const std::vector<Record>>;

// The decoded batches of former journals. It evicts the least recently used, but never the last one inserted.
class BatchCache {
 public:
  explicit BatchCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Returns null if the batch is absent.
  DecodedBatch find_batch(JournalId journal, uint64_t sequence);
  void insert_batch(JournalId journal, uint64_t sequence, DecodedBatch batch);
  void erase_journal(JournalId journal);
  uint64_t get_size_bytes() const { return size_bytes_; }

 private:
  using Key = std::pair<JournalId, uint64_t>;
  struct Entry {
    Key key;
    DecodedBatch batch;
    uint64_t size_bytes = 0;
  };
  using Index = std::map<Key, std::list<Entry>::iterator>;

  Index::iterator erase_entry(Index::iterator entry);

  uint64_t capacity_bytes_;
  uint64_t size_bytes_ = 0;
  std::list<Entry> entries_;  // From the least recently used on.
  Index index_;
};

struct RecoveryMemory {
  explicit RecoveryMemory(uint64_t cache_bytes) : cache(cache_bytes), max_idle_slice_bytes(cache_bytes / 64) {}

  BatchCache cache;
  uint64_t max_idle_slice_bytes;  // Of the undecodable batches of each journal that waits for disks.
  Semaphore scan_slots{2};        // For more than one page per member. Its holder may have all slices of a journal.
  Semaphore fetch_slots{32};      // For the slices of one batch.
};

}  // namespace strew
