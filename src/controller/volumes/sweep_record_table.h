// The sweep records that gateways have published, and the IDs of deleted volumes, for nodes to page through.
//
// Records are soft state: a dropped one only delays the reclaiming of space, and its owner sends it again. Beyond its
// limit the table keeps a window of consecutive volume IDs, which starts at a random one and changes a few times a day.
// A node reads far less than a window in that time, so it meets every volume as often as without a limit.
// The deleted IDs are rebuilt from the volume catalog in each term.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <map>

#include "base/units.h"
#include "placement/ids.h"
#include "protocol/membership_service.pb.h"

namespace strew {

class SweepRecordTable {
 public:
  // Four times the interval at which owners send their records.
  static constexpr Duration kWindowLifetime = 8h;

  // A live chunk takes about one byte.
  explicit SweepRecordTable(size_t max_bytes = 4 * kGiB) : max_bytes_(max_bytes) {}

  // Starts the window at start_volume, if it is older than kWindowLifetime.
  void renew_window(TimePoint now, uint32_t start_volume);
  void publish_record(const wire::SweepRecord& record);
  // Adds the inclusive run of IDs, none of which was added before.
  void add_deleted_volumes(uint32_t first, uint32_t last);
  // Returns the urgent records and the deletions after the cursor. A cursor of 0 starts from the beginning.
  wire::GetSweepRecordsResponse get_page(uint64_t cursor) const;
  // Returns all records and deleted IDs from first_volume on. With has_more, the page ends at its last record.
  wire::GetSweepRecordsResponse get_rotation_page(uint32_t first_volume) const;

 private:
  struct Record {
    std::string encoded;  // A GetSweepRecordsResponse with only this record.
    uint64_t watermark = 0;
    size_t live_chunk_count = 0;
    uint64_t cursor = 0;  // 0 for a routine record.
  };
  struct Deletion {
    uint64_t cursor = 0;
    uint32_t first = 0;
    uint32_t last = 0;
  };

  void drop_record(uint32_t volume);

  size_t max_bytes_;
  uint64_t last_cursor_ = 1;
  std::map<uint32_t, Record> records_by_volume_;
  absl::btree_map<uint64_t, std::string_view> urgent_records_;  // By cursor. Each refers to a Record.
  absl::btree_set<uint32_t> routine_volumes_;
  size_t record_bytes_ = 0;
  uint32_t window_start_ = 0;
  TimePoint window_expiry_ = TimePoint::min();

  std::map<uint32_t, uint32_t> deleted_runs_;  // From first ID to last ID. Adjacent runs are merged.
  std::deque<Deletion> recent_deletions_;      // All those after forgotten_cursor_.
  uint64_t forgotten_cursor_ = 1;
};

}  // namespace strew
