// The sweep records that gateways have published, and the IDs of deleted volumes, for nodes to page through.
//
// Records are soft state: a dropped one only delays the reclaiming of space. The deleted IDs are rebuilt from the
// volume catalog in each term.
#pragma once

#include <deque>
#include <map>

#include "base/units.h"
#include "placement/ids.h"
#include "protocol/membership_service.pb.h"

namespace strew {

class SweepRecordTable {
 public:
  void publish_record(const wire::SweepRecord& record);
  // Adds the inclusive run of IDs, none of which was added before.
  void add_deleted_volumes(uint32_t first, uint32_t last);
  // Returns the urgent records and the deletions after the cursor. A cursor of 0 starts from the beginning.
  wire::GetSweepRecordsResponse get_page(uint64_t cursor) const;
  // Returns all records and deleted IDs from first_volume on. With has_more, the page ends at its last record.
  wire::GetSweepRecordsResponse get_rotation_page(uint32_t first_volume) const;

 private:
  struct Record {
    wire::SweepRecord message;
    uint64_t cursor = 0;  // 0 for a routine record.
  };
  struct Deletion {
    uint64_t cursor = 0;
    uint32_t first = 0;
    uint32_t last = 0;
  };

  void drop_record(uint32_t volume);

  uint64_t last_cursor_ = 1;
  std::map<uint32_t, Record> records_by_volume_;
  std::map<uint64_t, uint32_t> urgent_volumes_by_cursor_;
  size_t record_bytes_ = 0;

  std::map<uint32_t, uint32_t> deleted_runs_;  // From first ID to last ID. Adjacent runs are merged.
  std::deque<Deletion> recent_deletions_;      // All those after forgotten_cursor_.
  uint64_t forgotten_cursor_ = 1;
};

}  // namespace strew
