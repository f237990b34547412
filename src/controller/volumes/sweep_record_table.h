// The sweep records that gateways have published, and the IDs of deleted volumes, for nodes to page through.
//
// Records are soft state: a dropped one only delays the reclaiming of space. The deleted IDs are rebuilt from the
// volume catalog in each term.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "base/units.h"
#include "placement/ids.h"
#include "protocol/controller.pb.h"

namespace strew {

class SweepRecordTable {
 public:
  // A routine record keeps its predecessor's cursor, so a node that has pulled that one does not get it.
  void publish_record(const wire::SweepRecord& record);
  // Adds the inclusive run of IDs, none of which was added before.
  void add_deleted_volumes(uint32_t first, uint32_t last);
  // A cursor of 0 starts from the beginning.
  wire::GetSweepRecordsResponse get_page(uint64_t cursor) const;

 private:
  struct Record {
    uint32_t volume = 0;
    uint64_t watermark = 0;
    int live_count = 0;
    std::string serialized;
  };
  struct Deletion {
    uint64_t cursor = 0;
    uint32_t first = 0;
    uint32_t last = 0;
  };

  void drop_record(uint32_t volume);

  uint64_t last_cursor_ = 1;
  std::map<uint64_t, Record> records_by_cursor_;
  std::map<uint32_t, uint64_t> cursors_by_volume_;
  size_t record_bytes_ = 0;

  std::map<uint32_t, uint32_t> deleted_runs_;  // From first ID to last ID. Adjacent runs are merged.
  std::deque<Deletion> recent_deletions_;      // All those after forgotten_cursor_.
  uint64_t forgotten_cursor_ = 1;
};

}  // namespace strew
