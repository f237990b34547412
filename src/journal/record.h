// One change to a volume, as the journal stores it.
//
// Every record is unconditional, and records take effect in journal order, both live and in replay.
#pragma once

#include <span>
#include <vector>

#include "base/buffer.h"
#include "journal/block_set.h"
#include "journal/extent.h"
#include "journal/write_tag.h"
#include "placement/ids.h"

namespace strew {

// The values are part of the journal format.
enum class RecordType : uint8_t {
  kData = 0,        // Puts the payload's blocks into the memtable.
  kMapping = 1,     // Assigns the payload's extents in the index, and removes their blocks from the memtable.
  kRelocation = 2,  // Assigns the payload's extents in the index only.
  kRoot = 3,        // Replaces the checkpoint with the payload.
};

// Where a data record is in a recovered journal.
struct RecordLocation {
  auto operator<=>(const RecordLocation&) const = default;

  uint64_t sequence = 0;
  uint32_t index = 0;  // Among the records of the batch.
};

struct Record {
  RecordLocation get_location() const { return {sequence, batch_index}; }

  RecordType type = RecordType::kData;
  VolumeId volume{};
  uint32_t epoch = 0;
  BlockRange blocks;  // Contains every address whose content depends on this record.
  Buffer payload;
  bool is_deferrable = true;  // It may wait up to the commit interval for further records. Not stored.
  // It is no new write, so undecided blocks stay undecided: a flush, a carry-forward, or a restored carry-forward.
  bool is_rewrite = false;
  std::vector<WriteTag> tags;  // Of the client writes that it commits.
  // Only recovery sets the rest.
  uint64_t sequence = 0;  // Of its batch.
  uint32_t batch_index = 0;
  bool is_unread = false;     // Its payload is empty, and JournalScanner reads it on demand.
  bool is_lost = false;       // Its payload cannot be restored, and is empty.
  bool is_undecided = false;  // The same, but that may change once more disks answer.
  bool is_tentative = false;  // Its batch may be discarded. No known record was submitted after it was applied.
};

// Requires one or more ascending extents. The volume and epoch are left unset.
inline Record make_extent_record(RecordType type, std::span<const Extent> extents) {
  return {.type = type,
          .blocks = {extents.front().blocks.first, extents.back().blocks.end},
          .payload = encode_extents(extents)};
}

}  // namespace strew
