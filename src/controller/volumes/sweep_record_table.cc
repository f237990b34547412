#include "controller/volumes/sweep_record_table.h"

#include <algorithm>

namespace strew {
namespace {

constexpr size_t kMaxRecordBytes = 4 * kGiB;  // A live chunk takes about one byte.
constexpr size_t kPageBytes = 16 * kKiB;
constexpr size_t kMaxRecentDeletionCount = 4096;

size_t count_live_chunks(const wire::SweepRecord& record) {
  return std::ranges::count_if(record.live_serial_deltas(), [](uint8_t byte) { return byte < 0x80; });
}

void add_deleted_run(uint32_t first, uint32_t last, wire::GetSweepRecordsResponse& response) {
  response.add_deleted_volume_runs(first);
  response.add_deleted_volume_runs(last);
}

// Returns the size of the record.
size_t add_record(const wire::SweepRecord& record, wire::GetSweepRecordsResponse& response) {
  *response.add_records() = record;
  return record.ByteSizeLong();
}

}  // namespace

void SweepRecordTable::publish_record(const wire::SweepRecord& record) {
  if (const auto found = records_by_volume_.find(record.volume()); found != records_by_volume_.end()) {
    const wire::SweepRecord& held = found->second.message;
    if (record.watermark() < held.watermark()) return;
    if (record.watermark() == held.watermark() && count_live_chunks(record) > count_live_chunks(held)) return;
    drop_record(record.volume());
  }
  if (!record.is_routine()) urgent_volumes_by_cursor_[++last_cursor_] = record.volume();
  records_by_volume_[record.volume()] = {record, record.is_routine() ? 0 : last_cursor_};
  record_bytes_ += record.ByteSizeLong();
  while (record_bytes_ > kMaxRecordBytes) drop_record(records_by_volume_.begin()->first);
}

void SweepRecordTable::add_deleted_volumes(uint32_t first, uint32_t last) {
  for (auto entry = records_by_volume_.lower_bound(first); entry != records_by_volume_.end() && entry->first <= last;) {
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
  if (cursor < forgotten_cursor_) {
    for (const auto& [first, last] : deleted_runs_) add_deleted_run(first, last, response);
  } else {
    for (auto deletion = std::ranges::upper_bound(recent_deletions_, cursor, {}, &Deletion::cursor);
         deletion != recent_deletions_.end(); ++deletion) {
      add_deleted_run(deletion->first, deletion->last, response);
    }
  }
  auto entry = urgent_volumes_by_cursor_.upper_bound(cursor);
  for (size_t page_bytes = 0; entry != urgent_volumes_by_cursor_.end() && page_bytes < kPageBytes; ++entry) {
    page_bytes += add_record(records_by_volume_.at(entry->second).message, response);
  }
  response.set_has_more(entry != urgent_volumes_by_cursor_.end());
  response.set_cursor(response.has_more() ? entry->first - 1 : last_cursor_);
  if (!records_by_volume_.empty()) response.set_last_volume(records_by_volume_.rbegin()->first);
  return response;
}

wire::GetSweepRecordsResponse SweepRecordTable::get_rotation_page(uint32_t first_volume) const {
  wire::GetSweepRecordsResponse response;
  auto entry = records_by_volume_.lower_bound(first_volume);
  for (size_t page_bytes = 0; entry != records_by_volume_.end() && page_bytes < kPageBytes; ++entry) {
    page_bytes += add_record(entry->second.message, response);
  }
  response.set_has_more(entry != records_by_volume_.end());
  const uint32_t last_volume = response.has_more() ? std::prev(entry)->first : UINT32_MAX;
  for (auto run = deleted_runs_.lower_bound(first_volume); run != deleted_runs_.end() && run->first <= last_volume;
       ++run) {
    add_deleted_run(run->first, run->second, response);
  }
  return response;
}

void SweepRecordTable::drop_record(uint32_t volume) {
  const auto record = records_by_volume_.extract(volume);
  urgent_volumes_by_cursor_.erase(record.mapped().cursor);
  record_bytes_ -= record.mapped().message.ByteSizeLong();
}

}  // namespace strew
