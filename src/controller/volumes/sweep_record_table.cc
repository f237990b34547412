#include "controller/volumes/sweep_record_table.h"

#include <algorithm>

namespace strew {
namespace {

constexpr size_t kPageBytes = 16 * kKiB;
constexpr size_t kMaxRecentDeletionCount = 4096;

size_t count_live_chunks(const wire::SweepRecord& record) {
  return std::ranges::count_if(record.live_serial_deltas(), [](uint8_t byte) { return byte < 0x80; });
}

void add_deleted_run(uint32_t first, uint32_t last, wire::GetSweepRecordsResponse& response) {
  response.add_deleted_volume_runs(first);
  response.add_deleted_volume_runs(last);
}

// Returns the entry of a container, which is not empty, that is last in cyclic order from start.
auto find_last_from(const auto& container, uint32_t start) {
  const auto first = container.lower_bound(start);
  return std::prev(first == container.begin() ? container.end() : first);
}

}  // namespace

void SweepRecordTable::renew_window(TimePoint now, uint32_t start_volume) {
  if (now < window_expiry_) return;
  window_expiry_ = now + kWindowLifetime;
  window_start_ = start_volume;
}

void SweepRecordTable::publish_record(const wire::SweepRecord& record) {
  const size_t live_chunk_count = count_live_chunks(record);
  if (const auto found = records_by_volume_.find(record.volume()); found != records_by_volume_.end()) {
    const Record& held = found->second;
    if (record.watermark() < held.watermark) return;
    if (record.watermark() == held.watermark && live_chunk_count > held.live_chunk_count) return;
    drop_record(record.volume());
  }
  wire::GetSweepRecordsResponse page;
  *page.add_records() = record;
  const Record& stored = records_by_volume_[record.volume()] = {
      page.SerializeAsString(), record.watermark(), live_chunk_count, record.is_routine() ? 0 : ++last_cursor_};
  if (record.is_routine()) {
    routine_volumes_.insert(record.volume());
  } else {
    urgent_records_[stored.cursor] = stored.encoded;
  }
  for (record_bytes_ += stored.encoded.size(); record_bytes_ > max_bytes_;) {
    drop_record(routine_volumes_.empty() ? find_last_from(records_by_volume_, window_start_)->first
                                         : *find_last_from(routine_volumes_, window_start_));
  }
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
  std::string& records = *response.mutable_encoded_records();
  auto entry = urgent_records_.upper_bound(cursor);
  while (entry != urgent_records_.end() && records.size() < kPageBytes) records += (entry++)->second;
  response.set_has_more(entry != urgent_records_.end());
  response.set_cursor(response.has_more() ? entry->first - 1 : last_cursor_);
  if (!records_by_volume_.empty()) response.set_last_volume(records_by_volume_.rbegin()->first);
  return response;
}

wire::GetSweepRecordsResponse SweepRecordTable::get_rotation_page(uint32_t first_volume) const {
  wire::GetSweepRecordsResponse response;
  std::string& records = *response.mutable_encoded_records();
  auto entry = records_by_volume_.lower_bound(first_volume);
  while (entry != records_by_volume_.end() && records.size() < kPageBytes) records += (entry++)->second.encoded;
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
  urgent_records_.erase(record.mapped().cursor);
  routine_volumes_.erase(volume);
  record_bytes_ -= record.mapped().encoded.size();
}

}  // namespace strew
