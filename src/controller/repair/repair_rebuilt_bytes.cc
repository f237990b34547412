#include "controller/repair/repair_rebuilt_bytes.h"

#include "controller/control_state.pb.h"

namespace strew {
namespace {

constexpr std::string_view kRebuiltBytesKey = "placement/rebuilt";
// Limits the writes to the metadata store to about 100 KB/s.
constexpr Duration kFlushIntervalPerDisk = 100us;
// A disk takes at most 19 bytes of the stored page.
constexpr int kMaxStoredDiskCount = ChangeGroup::kMaxBytes / 20;
// Longer than suspect_timeout, after which a disk without a report is no target.
constexpr Duration kMaxUsageReportDelay = 3s;

}  // namespace

Task<Result<>> RebuiltBytes::load() {
  CO_ASSIGN_OR_RETURN(const auto pages, co_await store_.load<stored::ProgressPage>(std::string(kRebuiltBytesKey)));
  for (const stored::ProgressPage& page : pages) {
    for (const auto& entry : page.entries()) bytes_by_disk_[DiskId{entry.disk()}] = entry.repair_written_bytes();
  }
  co_return {};
}

uint64_t RebuiltBytes::get_bytes(DiskId disk) const {
  const auto found = bytes_by_disk_.find(disk);
  return found == bytes_by_disk_.end() ? 0 : found->second;
}

uint64_t RebuiltBytes::get_recent_bytes(DiskId disk) const {
  const auto found = recent_additions_.find(disk);
  if (found == recent_additions_.end()) return 0;
  uint64_t total_bytes = 0;
  for (const auto& [expiry_time, bytes] : found->second) total_bytes += expiry_time > runtime_.now() ? bytes : 0;
  return total_bytes;
}

void RebuiltBytes::add_bytes(DiskId disk, uint64_t bytes) {
  if (bytes == 0) return;
  bytes_by_disk_[disk] += bytes;
  auto& additions = recent_additions_[disk];
  additions.emplace_back(runtime_.now() + kMaxUsageReportDelay, bytes);
  while (additions.front().first <= runtime_.now()) additions.pop_front();
  has_unstaged_bytes_ = true;
}

void RebuiltBytes::clear() {
  if (bytes_by_disk_.empty()) return;
  bytes_by_disk_.clear();
  has_unstaged_bytes_ = false;
  store_.stage(std::move(ChangeGroup().erase(kRebuiltBytesKey)));
}

void RebuiltBytes::flush() {
  if (!has_unstaged_bytes_ || runtime_.now() < next_flush_time_) return;
  has_unstaged_bytes_ = false;
  next_flush_time_ = runtime_.now() + kFlushIntervalPerDisk * std::ssize(bytes_by_disk_);
  stored::ProgressPage page;
  for (const auto& [disk, bytes] : bytes_by_disk_) {
    if (page.entries_size() == kMaxStoredDiskCount) break;
    stored::ProgressPage::Entry& entry = *page.add_entries();
    entry.set_disk(std::to_underlying(disk));
    entry.set_repair_written_bytes(bytes);
  }
  store_.stage_put(kRebuiltBytesKey, page);
}

}  // namespace strew
