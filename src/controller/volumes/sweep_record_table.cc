#include "controller/volumes/sweep_record_table.h"

#include <algorithm>

namespace strew {
namespace {

constexpr size_t kMaxRecordBytes = 4 * kGiB;  // A live chunk takes about one byte.
constexpr size_t kPageBytes = 16 * kKiB;
constexpr size_t kMaxRecentDeletionCount = 4096;

}  // namespace

void SweepRecordTable::publish_record(const wire::SweepRecord& record) {
  uint64_t cursor = last_cursor_ + 1;
  if (const auto found = cursors_by_volume_.find(record.volume()); found != cursors_by_volume_.end()) {
    const Record& held = records_by_cursor_.at(found->second);
    if (record.watermark() < held.watermark) return;
    if (record.watermark() == held.watermark && record.live_serial_deltas_size() > held.live_count) return;
    if (record.is_routine()) cursor = found->second;
    drop_record(record.volume());
  }
  last_cursor_ = std::max(last_cursor_, cursor);
  cursors_by_volume_[record.volume()] = cursor;
  const Record& added = records_by_cursor_[cursor] = {record.volume(), record.watermark(),
                                                      record.live_serial_deltas_size(), record.SerializeAsString()};
  record_bytes_ += added.serialized.size();
  while (record_bytes_ > kMaxRecordBytes) drop_record(records_by_cursor_.begin()->second.volume);
}

void SweepRecordTable::add_deleted_volumes(uint32_t first, uint32_t last) {
  for (auto entry = cursors_by_volume_.lower_bound(first); entry != cursors_by_volume_.end() && entry->first <= last;) {
    drop_record((entry++)->first);
  }
  recent_deletions_.push_back({++last_cursor_, first, last});
  if (recent_deletions_.size() > kMaxRecentDeletionCount) {
    forgotten_cursor_ = recent_deletions_.front().cursor;
    recent_deletions_.pop_front();
  }
  if (const auto following = deleted_runs_.extract(last + 1)) last = following.mapped();
  const auto next = deleted_runs_.lower_bound(first);
  if (next != deleted_runs_.begin() && std::prev(next)->second + 1 == first) first = std::prev(next)->first;
  deleted_runs_[first] = last;
}

wire::GetSweepRecordsResponse SweepRecordTable::get_page(uint64_t cursor) const {
  wire::GetSweepRecordsResponse response;
  const auto add_run = [&](uint32_t first, uint32_t last) {
    response.add_deleted_volume_runs(first);
    response.add_deleted_volume_runs(last);
  };
  if (cursor < forgotten_cursor_) {
    for (const auto& [first, last] : deleted_runs_) add_run(first, last);
  } else {
    for (auto deletion = std::ranges::upper_bound(recent_deletions_, cursor, {}, &Deletion::cursor);
         deletion != recent_deletions_.end(); ++deletion) {
      add_run(deletion->first, deletion->last);
    }
  }
  auto entry = records_by_cursor_.upper_bound(cursor);
  for (size_t page_bytes = 0; entry != records_by_cursor_.end() && page_bytes < kPageBytes; ++entry) {
    response.add_records()->ParseFromString(entry->second.serialized);
    page_bytes += entry->second.serialized.size();
  }
  response.set_has_more(entry != records_by_cursor_.end());
  response.set_cursor(response.has_more() ? entry->first - 1 : last_cursor_);
  return response;
}

void SweepRecordTable::drop_record(uint32_t volume) {
  const auto record = records_by_cursor_.extract(cursors_by_volume_.extract(volume).mapped());
  record_bytes_ -= record.mapped().serialized.size();
}

}  // namespace strew
